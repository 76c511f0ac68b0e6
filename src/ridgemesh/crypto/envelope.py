"""Deterministic authenticated encryption between two members or within a group, with 8 bytes of overhead.

The construction is SIV: the truncated HMAC of the plaintext is both the tag and the CTR IV. There is no
nonce to store, so a crash or a restored backup cannot repeat a keystream. `AESSIV` is not used because its
tag is fixed at 16 bytes.
"""

import hmac
from collections.abc import Callable, Iterable, Iterator
from copy import copy
from enum import Enum
from typing import NamedTuple

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import KEY_BYTES, Identity, compute_address, exchange_keys

TAG_BYTES = 8

_KEY_DOMAIN = b"ridgemesh envelope 1"
_MESSAGE_KEY_DOMAIN = b"ridgemesh envelope 2"
_GROUP_KEY_DOMAIN = b"ridgemesh group envelope 1"
_BLOCK_BYTES = 16
_ABBREVIATION_LABEL = b"\3"
_UNSALTED_MARKER = b"\xbf"  # No abbreviation starts with it.


class Label(Enum):
    """A byte that the tag covers but that is not transmitted. The recipient tries each value."""

    PROMPT = b"\0"  # The message was written shortly before this attempt.
    DELAYED = b"\1"
    UNSALTED = b"\2"  # It was pending in a database of schema 2 or earlier, and keeps the id it had there.


class MessageKey:
    """Encrypts the messages from the address `sender` to the address `recipient`, and salts their ids."""

    def __init__(self, secret: bytes, sender: bytes, recipient: bytes) -> None:
        self.addresses = sender + recipient
        keys = HKDF(SHA256(), 3 * KEY_BYTES, None, _MESSAGE_KEY_DOMAIN + self.addresses).derive(secret)
        self._key, self.salt = keys[: 2 * KEY_BYTES], keys[2 * KEY_BYTES :]

    def replace_salt(self, salt: bytes) -> "MessageKey":
        """Return a copy that salts message ids with `salt`."""
        key = copy(self)
        key.salt = salt
        return key

    def encrypt_envelope(self, plaintext: bytes, label: Label) -> bytes:
        tag = _compute_tag(self._key, label.value + plaintext)
        marker = _UNSALTED_MARKER if label is Label.UNSALTED else b""
        return tag + _apply_keystream(self._key, tag, marker + plaintext)

    def encrypt_abbreviation(self, plaintext: bytes, abbreviation: bytes) -> bytes:
        """Authenticate `plaintext` with `Label.PROMPT`, but transmit only its `abbreviation`."""
        tag = _compute_tag(self._key, _encode_abbreviation(plaintext, abbreviation))
        return tag + _apply_keystream(self._key, tag, abbreviation)

    def decrypt_envelope(
        self, envelope: bytes, expand_abbreviation: Callable[[bytes], bytes | None] = lambda body: None
    ) -> tuple[bytes, Label] | None:
        """Return None if `envelope` fails authentication. It is compared with at most three tags."""
        tag = envelope[:TAG_BYTES]
        body = _apply_keystream(self._key, tag, envelope[TAG_BYTES:])
        for plaintext, label, data in _generate_candidates(body, expand_abbreviation):
            if hmac.compare_digest(tag, _compute_tag(self._key, data)):
                return plaintext, label
        return None


def _encode_abbreviation(plaintext: bytes, abbreviation: bytes) -> bytes:
    """The tag covers both, so that two forms of one `plaintext` never share a keystream."""
    return _ABBREVIATION_LABEL + len(abbreviation).to_bytes(4) + abbreviation + plaintext


def _generate_candidates(
    body: bytes, expand_abbreviation: Callable[[bytes], bytes | None]
) -> Iterator[tuple[bytes, Label, bytes]]:
    """Yield each plaintext and label that the decrypted `body` can stand for, and the input of its tag."""
    for label in Label.PROMPT, Label.DELAYED:
        yield body, label, label.value + body
    if body.startswith(_UNSALTED_MARKER):
        yield body[1:], Label.UNSALTED, Label.UNSALTED.value + body[1:]
    elif plaintext := expand_abbreviation(body):
        yield plaintext, Label.PROMPT, _encode_abbreviation(plaintext, body)


class PairwiseKeys(NamedTuple):
    send_key: MessageKey
    receive_key: MessageKey


def derive_pairwise_keys(identity: Identity, peer_public_key: bytes) -> PairwiseKeys:
    secret, peer = exchange_keys(identity.exchange_key, peer_public_key), compute_address(peer_public_key)
    return PairwiseKeys(
        MessageKey(secret, identity.address, peer), MessageKey(secret, peer, identity.address)
    )


class EnvelopeCipher:
    """Encrypts keys and roster updates between `identity` and the holder of `peer_public_key`."""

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
