"""District keys by epoch, and their encryption for one device.

Each key is the hash of the next, and only the authority holds the end of the chain. A member can therefore
derive every earlier key and verify a later one, whoever sent it, but cannot compute a later one.
"""

import hmac
import struct
from hashlib import sha256
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.envelope import TAG_BYTES, EnvelopeCipher
from ridgemesh.crypto.identity import KEY_BYTES, Identity, exchange_keys

KEY_EPOCH_MAX = 4095
UNKNOWN_EPOCH = 0xFFFF  # As a base epoch: the offline authority cannot know which earlier keys are in use.

KeyAges = tuple[tuple[int, int], ...]  # Ascending epochs, each with the seconds since its publication.

_GRANT = struct.Struct(f">{KEY_BYTES}sHHH")
_KEY_AGE = struct.Struct(">HH")
_GRANT_DOMAIN = b"ridgemesh key grant 1"
WRAPPED_GRANT_BYTES = TAG_BYTES + _GRANT.size


class KeyGrant(NamedTuple):
    """The key of `epoch`, which was published at least `age_s` ago. Keys before `base_epoch` are retired."""

    key: bytes
    epoch: int
    base_epoch: int = 0
    age_s: int = 0
    intermediate_ages: KeyAges = ()  # Of the keys that were published between those two.


def encode_key_ages(ages: KeyAges) -> bytes:
    return b"".join(_KEY_AGE.pack(*item) for item in ages)


def parse_key_ages(data: bytes) -> KeyAges:
    if len(data) % _KEY_AGE.size:
        raise MalformedPacketError(f"key ages have {len(data)} bytes, expected a multiple of {_KEY_AGE.size}")
    return tuple(_KEY_AGE.iter_unpack(data))


def derive_earlier_key(key: bytes, epoch_count: int) -> bytes:
    for _ in range(epoch_count):
        key = sha256(b"ridgemesh key chain 1" + key).digest()
    return key


def derive_district_key(authority: Identity, epoch: int) -> bytes:
    assert 0 <= epoch <= KEY_EPOCH_MAX
    last_key = hmac.digest(authority.private_key, b"ridgemesh district key 1", "sha256")
    return derive_earlier_key(last_key, KEY_EPOCH_MAX - epoch)


def derive_group_secret(authority: Identity) -> bytes:
    return hmac.digest(authority.private_key, b"ridgemesh group secret 1", "sha256")


def mask_key(key: bytes, epoch: int, identity: Identity, peer_public_key: bytes) -> bytes:
    """Encrypt or decrypt the `key` of `epoch` between two devices. The chain, not a tag, authenticates it."""
    secret = exchange_keys(identity.exchange_key, peer_public_key)
    pad = hmac.digest(secret, b"ridgemesh key preview 1" + epoch.to_bytes(2), "sha256")
    return (int.from_bytes(key) ^ int.from_bytes(pad)).to_bytes(KEY_BYTES)


def wrap_grant(sender: Identity, recipient_public_key: bytes, grant: KeyGrant, nonce: bytes = b"") -> bytes:
    """Encrypt `grant` for one device, as the answer to its request with `nonce`."""
    cipher = EnvelopeCipher(sender, recipient_public_key, _GRANT_DOMAIN + nonce)
    return cipher.encrypt_envelope(_GRANT.pack(*grant[:-1]) + encode_key_ages(grant.intermediate_ages))


def unwrap_grant(recipient: Identity, sender_public_key: bytes, data: bytes, nonce: bytes = b"") -> KeyGrant:
    if len(data) < WRAPPED_GRANT_BYTES:
        raise MalformedPacketError(f"key grant has {len(data)} bytes, expected {WRAPPED_GRANT_BYTES}")
    cipher = EnvelopeCipher(recipient, sender_public_key, _GRANT_DOMAIN + nonce)
    plaintext = cipher.decrypt_envelope(data)
    return KeyGrant._make((*_GRANT.unpack_from(plaintext), parse_key_ages(plaintext[_GRANT.size :])))
