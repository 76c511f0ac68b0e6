"""Key pairs, and the addresses derived from them."""

from functools import cached_property
from hashlib import sha256
from random import Random

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.core.sizes import ADDRESS_BYTES

KEY_BYTES = 32
PRIVATE_KEY_BYTES = 2 * KEY_BYTES
NAME_HASH_BYTES = 10
DELIVERY_NAME_HASH = sha256(b"lxmf.delivery").digest()[:NAME_HASH_BYTES]


def compute_identity_hash(public_key: bytes) -> bytes:
    return sha256(public_key).digest()[:ADDRESS_BYTES]


def compute_address(public_key: bytes, name_hash: bytes = DELIVERY_NAME_HASH) -> bytes:
    return sha256(name_hash + compute_identity_hash(public_key)).digest()[:ADDRESS_BYTES]


@cache_in_simulation(4096)
def verify_signature(public_key: bytes, signature: bytes, signed_bytes: bytes) -> bool:
    """Check `signature` against the Ed25519 key in the last 32 bytes of `public_key`."""
    try:
        Ed25519PublicKey.from_public_bytes(public_key[-KEY_BYTES:]).verify(signature, signed_bytes)
    except (InvalidSignature, ValueError):
        return False
    return True


def exchange_keys(private_key: X25519PrivateKey, public_key: bytes) -> bytes:
    """Return the secret shared with the X25519 key in the first 32 bytes of `public_key`."""
    try:
        return private_key.exchange(X25519PublicKey.from_public_bytes(public_key[:KEY_BYTES]))
    except ValueError as error:
        raise MalformedPacketError(f"invalid X25519 public key {public_key[:KEY_BYTES].hex()}") from error


class Identity:
    """An X25519 key followed by an Ed25519 key, in both `private_key` and `public_key`."""

    def __init__(self, private_key: bytes) -> None:
        if len(private_key) != PRIVATE_KEY_BYTES:
            raise InputError(f"private key has {len(private_key)} bytes, expected {PRIVATE_KEY_BYTES}")
        self.private_key = private_key
        self.exchange_key = X25519PrivateKey.from_private_bytes(private_key[:KEY_BYTES])
        self._signing_key = Ed25519PrivateKey.from_private_bytes(private_key[KEY_BYTES:])
        self.public_key = (
            self.exchange_key.public_key().public_bytes_raw()
            + self._signing_key.public_key().public_bytes_raw()
        )

    @cached_property
    def address(self) -> bytes:
        return compute_address(self.public_key)

    def sign(self, signed_bytes: bytes) -> bytes:
        return self._signing_key.sign(signed_bytes)


def generate_identity(random: Random) -> Identity:
    """Create an identity. Outside simulations, `random` must be a `SystemRandom`."""
    return Identity(random.randbytes(PRIVATE_KEY_BYTES))
