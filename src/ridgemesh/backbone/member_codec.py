"""The two cryptographic layers of a packet between gateways and coordinators.

    version 1, tag 12, masked stamp 28, ciphertext

The outer layer uses the district key. It rejects a stranger's packet for the cost of one hash, and hides the
stamp from hubs: the tag covers the plain stamp and is the nonce of its mask, as in SIV. The inner layer is
AES-SIV under the key of the two ends, with the version, destination and stamp as associated data.
"""

import hmac
import struct
from collections.abc import Sequence
from enum import IntEnum
from hashlib import blake2s, sha256
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from ridgemesh.core.protocol import PROTOCOL_VERSION
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.crypto.identity import Identity, exchange_keys

NONCE_BYTES = 12
PAIRWISE_KEY_BYTES = 16
CLOCK_TICKS_PER_S = 20
UINT32_RANGE = 1 << 32

_FORMAT_PREFIX = 0xD  # The high 4 bits of the first byte. The others are the protocol version.
MEMBER_FORMAT = bytes([_FORMAT_PREFIX << 4 | PROTOCOL_VERSION])
_TAG_BYTES = 12
_STAMP = struct.Struct(f">HIII{NONCE_BYTES}sBB")
_STAMP_OFFSET = len(MEMBER_FORMAT) + _TAG_BYTES
_CIPHERTEXT_OFFSET = _STAMP_OFFSET + _STAMP.size


class BodyType(IntEnum):
    MESSAGE = 0
    CHALLENGE = 1  # A returned message. Session, counter and clock are those of its recipient.
    PROBE = 2  # For a handheld's address, so its reader is unknown and it has no ciphertext.
    UPDATE = 3  # A message about the roster or the keys, whose tag uses a key that all epochs share.


class Stamp(NamedTuple):
    """The sender of a packet, and the fields that its recipient checks for replay."""

    origin: int
    session_id: int
    counter: int
    clock_ticks: int
    nonce: bytes = bytes(NONCE_BYTES)
    body_type: int = BodyType.MESSAGE
    age_ticks_max: int = 0  # Of a challenged message that may be sent again.


class DistrictCodec:
    """The outer layer."""

    def __init__(self, district_keys: Sequence[bytes]) -> None:
        self.set_district_keys(district_keys)

    def set_district_keys(self, district_keys: Sequence[bytes]) -> None:
        """Encode with the first of `district_keys`, and accept any of them."""
        self._keys = [hmac.digest(key, b"ridgemesh member channel 2", "sha256") for key in district_keys]

    def encode_body(self, destination: bytes, stamp: Stamp, ciphertext: bytes) -> bytes:
        header = _STAMP.pack(*stamp)
        tag = _compute_tag(self._keys[0], destination + header + ciphertext)
        return MEMBER_FORMAT + tag + _apply_mask(self._keys[0], tag, header) + ciphertext

    def decode_body(self, destination: bytes, body: bytes) -> tuple[Stamp, bytes] | None:
        """Return the stamp and the ciphertext, or None unless `body` has a valid tag for `destination`."""
        return self._verify_body(destination, body) if body.startswith(MEMBER_FORMAT) else None

    def is_other_version(self, destination: bytes, body: bytes) -> bool:
        """Return whether `body` is from this district's release of another protocol version.

        Every version must therefore keep the outer layer, whose tag does not cover the first byte.
        """
        is_candidate = body and body[0] >> 4 == _FORMAT_PREFIX and not body.startswith(MEMBER_FORMAT)
        return bool(is_candidate and self._verify_body(destination, body))

    def _verify_body(self, destination: bytes, body: bytes) -> tuple[Stamp, bytes] | None:
        for key in self._keys if len(body) >= _CIPHERTEXT_OFFSET else ():
            if decoded := _decode_body(key, destination, body):
                return decoded
        return None


@cache_in_simulation(4096)
def _decode_body(key: bytes, destination: bytes, body: bytes) -> tuple[Stamp, bytes] | None:
    tag, ciphertext = body[len(MEMBER_FORMAT) : _STAMP_OFFSET], body[_CIPHERTEXT_OFFSET:]
    header = _apply_mask(key, tag, body[_STAMP_OFFSET:_CIPHERTEXT_OFFSET])
    if not hmac.compare_digest(tag, _compute_tag(key, destination + header + ciphertext)):
        return None
    return tuple.__new__(Stamp, _STAMP.unpack(header)), ciphertext


@cache_in_simulation(131_072)
def derive_pairwise_key(identity: Identity, peer_public_key: bytes) -> bytes:
    secret = exchange_keys(identity.exchange_key, peer_public_key)
    return hmac.digest(b"ridgemesh member channel pair 2", secret, "sha256")[:PAIRWISE_KEY_BYTES]


def encrypt_message(pairwise_key: bytes, destination: bytes, stamp: Stamp, plaintext: bytes) -> bytes:
    return _create_cipher(pairwise_key).encrypt(
        plaintext, [MEMBER_FORMAT + destination + _STAMP.pack(*stamp)]
    )


@cache_in_simulation(4096)
def decrypt_message(pairwise_key: bytes, destination: bytes, stamp: Stamp, ciphertext: bytes) -> bytes:
    """Return the plaintext, which is empty only if `ciphertext` is not authentic."""
    try:
        return _create_cipher(pairwise_key).decrypt(
            ciphertext, [MEMBER_FORMAT + destination + _STAMP.pack(*stamp)]
        )
    except (InvalidTag, ValueError):
        return b""


def convert_to_ticks(time_s: float) -> int:
    return int(time_s * CLOCK_TICKS_PER_S) % UINT32_RANGE


def _create_cipher(pairwise_key: bytes) -> AESSIV:
    return AESSIV(sha256(pairwise_key).digest())


def _compute_tag(key: bytes, content: bytes) -> bytes:
    return blake2s(content, key=key, digest_size=_TAG_BYTES).digest()


def _apply_mask(key: bytes, tag: bytes, header: bytes) -> bytes:
    mask = blake2s(tag, key=key, digest_size=_STAMP.size, person=b"mask").digest()
    return (int.from_bytes(header) ^ int.from_bytes(mask)).to_bytes(_STAMP.size)
