"""Message ids and the signed proofs that members return for them."""

import hmac
import struct
from hashlib import sha256
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import SIGNATURE_BYTES
from ridgemesh.crypto.bls import BLS_SIGNATURE_BYTES
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.identity import Identity

PROOF_BYTES = 1 + SIGNATURE_BYTES
SHARE_ID_BYTES = 16

_MESSAGE_DOMAIN = b"ridgemesh message 1"
_PROOF_DOMAIN = b"ridgemesh proof 1"
SINGLE_COPY_DOMAIN = b"ridgemesh single copy proof 1"
_SHARE_DOMAIN = b"ridgemesh proof share 1"
_REFERENCE_MASK = 0xFE
# The padding byte makes its length differ from `PROOF_BYTES`.
_SHARE = struct.Struct(f"{BLS_SIGNATURE_BYTES}sB{SHARE_ID_BYTES}sx")


class SignedShare(NamedTuple):
    """A coordinator's BLS proof of one message, on its way to the gateway that may merge it with others."""

    signature: bytes
    signer_id: int
    id_prefix: bytes

    def encode(self) -> bytes:
        return _SHARE.pack(*self)


def parse_signed_share(payload: bytes) -> SignedShare | None:
    """Return None for the `payload` of any other proof."""
    return SignedShare._make(_SHARE.unpack(payload)) if len(payload) == _SHARE.size else None


def get_share_signed_bytes(message_id: bytes) -> bytes:
    return _SHARE_DOMAIN + message_id[:SHARE_ID_BYTES]


def compute_message_id(key: MessageKey, canonical_message: bytes, label: Label = Label.PROMPT) -> bytes:
    """Hash both 16-byte addresses and the uncompressed message, which includes its time and sequence.

    The hash is keyed with a secret of the two ends, so that a proof confirms no guess at the content.
    """
    data = _MESSAGE_DOMAIN + key.addresses + canonical_message
    return sha256(data).digest() if label is Label.UNSALTED else hmac.digest(key.salt, data, "sha256")


def get_proof_subject(key: MessageKey, message_id: bytes, label: Label) -> bytes:
    """Return what stands for `message_id` in a proof: the id, after its salted hash if it is unsalted."""
    return hmac.digest(key.salt, message_id, "sha256") + message_id if label is Label.UNSALTED else message_id


def get_signed_bytes(message_id: bytes) -> bytes:
    return _PROOF_DOMAIN + message_id


def get_proof_reference(message_id: bytes) -> int:
    """Return the 7 bits that select the messages against which a proof is verified."""
    return message_id[0] & _REFERENCE_MASK


def create_proof(identity: Identity, message_id: bytes, variant: int = 0) -> bytes:
    """Sign `message_id`. The low bit of `variant` lets a repeated proof pass radio duplicate filters."""
    reference = get_proof_reference(message_id) | variant & 1
    return bytes([reference]) + identity.sign(get_signed_bytes(message_id))


def create_single_copy_proof(identity: Identity, message_id: bytes, variant: int) -> bytes:
    """Return a proof which also states that only its signer's disk has the message to `command`."""
    reference = get_proof_reference(message_id) | variant & 1
    return bytes([reference]) + identity.sign(SINGLE_COPY_DOMAIN + message_id)


def parse_proof(payload: bytes) -> tuple[int, bytes]:
    """Return the reference and the unverified signature of an Ed25519 proof."""
    if len(payload) != PROOF_BYTES:
        raise MalformedPacketError(f"proof has {len(payload)} bytes, expected {PROOF_BYTES}")
    return payload[0] & _REFERENCE_MASK, payload[1:]
