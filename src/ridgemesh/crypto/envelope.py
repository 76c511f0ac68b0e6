"""Deterministic authenticated encryption between two members or within a group, with 8 bytes of overhead.

The construction is SIV: the truncated HMAC of the plaintext is both the tag and the CTR IV. There is no
nonce to store, so a crash or a restored backup cannot repeat a keystream. `AESSIV` is not used because its
tag is fixed at 16 bytes.
"""

import hmac
from collections.abc import Iterable

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import KEY_BYTES, Identity, exchange_keys

TAG_BYTES = 8

_KEY_DOMAIN = b"ridgemesh envelope 1"
_GROUP_KEY_DOMAIN = b"ridgemesh group envelope 1"
_BLOCK_BYTES = 16


class EnvelopeCipher:
    """The two directional keys that `identity` shares with the holder of `peer_public_key`."""

    def __init__(self, identity: Identity, peer_public_key: bytes, domain: bytes = _KEY_DOMAIN) -> None:
        secret = exchange_keys(identity.exchange_key, peer_public_key)
        self._send_key = _derive_key(secret, domain, identity.public_key, peer_public_key)
        self._receive_key = _derive_key(secret, domain, peer_public_key, identity.public_key)

    def encrypt_envelope(self, plaintext: bytes) -> bytes:
        return _encrypt_envelope(self._send_key, plaintext)

    def decrypt_envelope(self, envelope: bytes) -> bytes:
        """Return the non-empty plaintext of the peer's `envelope`, or raise `MalformedPacketError`."""
        return _decrypt_envelope([self._receive_key], envelope)


def encrypt_group_envelope(group_key: bytes, plaintext: bytes) -> bytes:
    """Encrypt for all holders of `group_key`. Any of them can forge the result, so `plaintext` is signed."""
    return _encrypt_envelope(_derive_key(group_key, _GROUP_KEY_DOMAIN, b"", b""), plaintext)


def decrypt_group_envelope(group_keys: Iterable[bytes], envelope: bytes) -> bytes:
    return _decrypt_envelope((_derive_key(key, _GROUP_KEY_DOMAIN, b"", b"") for key in group_keys), envelope)


def _encrypt_envelope(key: bytes, plaintext: bytes) -> bytes:
    tag = _compute_tag(key, plaintext)
    return tag + _apply_keystream(key, tag, plaintext)


def _decrypt_envelope(keys: Iterable[bytes], envelope: bytes) -> bytes:
    if len(envelope) <= TAG_BYTES:
        raise MalformedPacketError(f"envelope has {len(envelope)} bytes, expected more than {TAG_BYTES}")
    tag = envelope[:TAG_BYTES]
    for key in keys:
        plaintext = _apply_keystream(key, tag, envelope[TAG_BYTES:])
        if hmac.compare_digest(tag, _compute_tag(key, plaintext)):
            return plaintext
    raise MalformedPacketError("envelope failed authentication")


def _derive_key(secret: bytes, domain: bytes, sender_public_key: bytes, recipient_public_key: bytes) -> bytes:
    """Return an HMAC key followed by an AES-256 key."""
    info = domain + sender_public_key + recipient_public_key
    return HKDF(SHA256(), 2 * KEY_BYTES, salt=None, info=info).derive(secret)


def _compute_tag(key: bytes, plaintext: bytes) -> bytes:
    return hmac.digest(key[:KEY_BYTES], plaintext, "sha256")[:TAG_BYTES]


def _apply_keystream(key: bytes, tag: bytes, data: bytes) -> bytes:
    cipher = Cipher(algorithms.AES(key[KEY_BYTES:]), modes.CTR(tag.ljust(_BLOCK_BYTES, b"\0")))
    return cipher.encryptor().update(data)
