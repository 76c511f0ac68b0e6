"""Deterministic authenticated encryption between two members, with 8 bytes of overhead.

The construction is SIV: the truncated HMAC of the plaintext is both the tag and the CTR IV. There is no
nonce to store, so a crash or a restored backup cannot repeat a keystream. `AESSIV` is not used because its
tag is fixed at 16 bytes.
"""

import hmac

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import KEY_BYTES, Identity, exchange_keys

TAG_BYTES = 8

_KEY_DOMAIN = b"ridgemesh envelope 1"
_BLOCK_BYTES = 16


class EnvelopeCipher:
    """The two directional keys that `identity` shares with the holder of `peer_public_key`."""

    def __init__(self, identity: Identity, peer_public_key: bytes, domain: bytes = _KEY_DOMAIN) -> None:
        secret = exchange_keys(identity.exchange_key, peer_public_key)
        self._send_key = _derive_key(secret, domain, identity.public_key, peer_public_key)
        self._receive_key = _derive_key(secret, domain, peer_public_key, identity.public_key)

    def encrypt_envelope(self, plaintext: bytes) -> bytes:
        tag = _compute_tag(self._send_key, plaintext)
        return tag + _apply_keystream(self._send_key, tag, plaintext)

    def decrypt_envelope(self, envelope: bytes) -> bytes:
        """Return the non-empty plaintext of the peer's `envelope`, or raise `MalformedPacketError`."""
        if len(envelope) <= TAG_BYTES:
            raise MalformedPacketError(f"envelope has {len(envelope)} bytes, expected more than {TAG_BYTES}")
        tag = envelope[:TAG_BYTES]
        plaintext = _apply_keystream(self._receive_key, tag, envelope[TAG_BYTES:])
        if not hmac.compare_digest(tag, _compute_tag(self._receive_key, plaintext)):
            raise MalformedPacketError("envelope failed authentication")
        return plaintext


def _derive_key(secret: bytes, domain: bytes, sender_public_key: bytes, recipient_public_key: bytes) -> bytes:
    """Return an HMAC key followed by an AES-256 key."""
    info = domain + sender_public_key + recipient_public_key
    return HKDF(SHA256(), 2 * KEY_BYTES, salt=None, info=info).derive(secret)


def _compute_tag(key: bytes, plaintext: bytes) -> bytes:
    return hmac.digest(key[:KEY_BYTES], plaintext, "sha256")[:TAG_BYTES]


def _apply_keystream(key: bytes, tag: bytes, data: bytes) -> bytes:
    cipher = Cipher(algorithms.AES(key[KEY_BYTES:]), modes.CTR(tag.ljust(_BLOCK_BYTES, b"\0")))
    return cipher.encryptor().update(data)
