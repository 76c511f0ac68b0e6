"""Reticulum tokens: AES-CBC then HMAC-SHA256, with keys from X25519 and HKDF."""

import hmac
from collections.abc import Iterable
from enum import IntEnum
from random import Random

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from cryptography.hazmat.primitives.padding import PKCS7

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import KEY_BYTES, Identity, compute_identity_hash, exchange_keys

BLOCK_BYTES = 16
MAC_BYTES = 32

_TRUNCATED_MAC_BYTES = 8
_IV_DOMAIN = b"ridgemesh iv 1"


class TokenMode(IntEnum):
    """The AES key length. The values are the mode numbers of link signalling."""

    AES_128 = 0
    AES_256 = 1


def derive_token_key(secret: bytes, salt: bytes, mode: TokenMode) -> bytes:
    """Return the HMAC key followed by the AES key, which have equal length."""
    return HKDF(SHA256(), 64 if mode == TokenMode.AES_256 else 32, salt, b"").derive(secret)


def encrypt_token(key: bytes, plaintext: bytes, random: Random) -> bytes:
    return _encrypt_token(key, plaintext, random.randbytes(BLOCK_BYTES))


def _encrypt_token(key: bytes, plaintext: bytes, initialization_vector: bytes) -> bytes:
    padder = PKCS7(8 * BLOCK_BYTES).padder()
    encryptor = _create_cipher(key, initialization_vector).encryptor()
    ciphertext = encryptor.update(padder.update(plaintext) + padder.finalize()) + encryptor.finalize()
    return initialization_vector + ciphertext + _compute_mac(key, initialization_vector + ciphertext)


def decrypt_token(key: bytes, token: bytes) -> bytes:
    """Return the plaintext of `token`, or raise `MalformedPacketError`."""
    if not _verify_mac(key, token):
        raise MalformedPacketError(f"token of {len(token)} bytes failed authentication")
    decryptor = _create_cipher(key, token[:BLOCK_BYTES]).decryptor()
    padded = decryptor.update(token[BLOCK_BYTES:-MAC_BYTES])
    # microReticulum pads with zeros and a final length, so only that byte is read. The MAC covers the rest.
    if len(token) % BLOCK_BYTES or not 1 <= padded[-1] <= BLOCK_BYTES:
        raise MalformedPacketError(f"token of {len(token)} bytes has invalid padding")
    return padded[: -padded[-1]]


def encrypt_to_identity(
    public_key: bytes,
    plaintext: bytes,
    mode: TokenMode,
    random: Random,
    ratchet: bytes | None = None,
    iv_key: bytes | None = None,
) -> bytes:
    """Return the body of a single DATA packet for the 64-byte `public_key` or its announced `ratchet`.

    With an `iv_key`, its holders can undo `omit_iv`. To all others, the IV is random.
    """
    ephemeral_key = X25519PrivateKey.from_private_bytes(random.randbytes(KEY_BYTES))
    secret = exchange_keys(ephemeral_key, ratchet or public_key)
    key = derive_token_key(secret, compute_identity_hash(public_key), mode)
    ephemeral_public_key = ephemeral_key.public_key().public_bytes_raw()
    iv = _derive_iv(iv_key, ephemeral_public_key) if iv_key else random.randbytes(BLOCK_BYTES)
    return ephemeral_public_key + _encrypt_token(key, plaintext, iv)


def omit_iv(body: bytes) -> bytes:
    return body[:KEY_BYTES] + body[KEY_BYTES + BLOCK_BYTES :]


def restore_iv(iv_key: bytes, body: bytes) -> bytes:
    return body[:KEY_BYTES] + _derive_iv(iv_key, body[:KEY_BYTES]) + body[KEY_BYTES:]


def _derive_iv(iv_key: bytes, ephemeral_public_key: bytes) -> bytes:
    """Each ephemeral key encrypts one token, so the IV need not be secret or independent of it."""
    return hmac.digest(iv_key, _IV_DOMAIN + ephemeral_public_key, "sha256")[:BLOCK_BYTES]


def truncate_mac(body: bytes) -> bytes:
    """Shorten the MAC of a single DATA packet. Only its recipient can undo this, with `restore_mac`."""
    return body[: _TRUNCATED_MAC_BYTES - MAC_BYTES]


def restore_mac(identity: Identity, truncated_body: bytes) -> bytes:
    """Verify the result of `truncate_mac` and return the original body, or raise `MalformedPacketError`."""
    key, _ = _find_token_key(identity, truncated_body, _TRUNCATED_MAC_BYTES, ())
    content = truncated_body[:-_TRUNCATED_MAC_BYTES]
    return content + _compute_mac(key, content[KEY_BYTES:])


def decrypt_with_identity(
    identity: Identity, body: bytes, ratchet_keys: Iterable[X25519PrivateKey] = ()
) -> tuple[bytes, TokenMode]:
    """Return the plaintext of a single DATA packet and its sender's mode, or raise `MalformedPacketError`."""
    key, mode = _find_token_key(identity, body, MAC_BYTES, ratchet_keys)
    return decrypt_token(key, body[KEY_BYTES:]), mode


def _find_token_key(
    identity: Identity, body: bytes, mac_bytes: int, ratchet_keys: Iterable[X25519PrivateKey]
) -> tuple[bytes, TokenMode]:
    salt = compute_identity_hash(identity.public_key)
    for private_key in (*ratchet_keys, identity.exchange_key):
        secret = exchange_keys(private_key, body)
        for mode in TokenMode:
            key = derive_token_key(secret, salt, mode)
            if _verify_mac(key, body[KEY_BYTES:], mac_bytes):
                return key, mode
    raise MalformedPacketError(f"body of {len(body)} bytes is not encrypted to {identity.address.hex()}")


def _create_cipher(key: bytes, initialization_vector: bytes) -> Cipher[modes.CBC]:
    return Cipher(algorithms.AES(key[len(key) // 2 :]), modes.CBC(initialization_vector))


def _compute_mac(key: bytes, data: bytes) -> bytes:
    return hmac.digest(key[: len(key) // 2], data, "sha256")


def _verify_mac(key: bytes, token: bytes, mac_bytes: int = MAC_BYTES) -> bool:
    return len(token) >= 2 * BLOCK_BYTES + mac_bytes and hmac.compare_digest(
        token[-mac_bytes:], _compute_mac(key, token[:-mac_bytes])[:mac_bytes]
    )
