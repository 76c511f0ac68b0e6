"""Message ids and the signed proofs that members return for them."""

import hmac
from hashlib import sha256

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.crypto.identity import SIGNATURE_BYTES, Identity

PROOF_BYTES = 1 + SIGNATURE_BYTES  # For one message. Each further one adds a byte.
MESSAGE_COUNT_MAX = 3

_MESSAGE_DOMAIN = b"ridgemesh message 1"
_PROOF_DOMAIN = b"ridgemesh proof 1"
_REFERENCE_MASK = 0xFE


def compute_message_id(key: MessageKey, canonical_message: bytes, label: Label = Label.PROMPT) -> bytes:
    """Hash both 16-byte addresses and the uncompressed message, which includes its time and sequence.

    The hash is keyed with a secret of the two ends, so that a proof confirms no guess at the content.
    """
    data = _MESSAGE_DOMAIN + key.addresses + canonical_message
    return sha256(data).digest() if label is Label.UNSALTED else hmac.digest(key.salt, data, "sha256")


def get_proof_subject(key: MessageKey, message_id: bytes, label: Label) -> bytes:
    """Return what stands for `message_id` in a proof: the id, after its salted hash if it is unsalted."""
    return hmac.digest(key.salt, message_id, "sha256") + message_id if label is Label.UNSALTED else message_id


def get_signed_bytes(*message_ids: bytes) -> bytes:
    return _PROOF_DOMAIN + b"".join(message_ids)


def get_proof_reference(message_id: bytes) -> int:
    """Return the 7 bits that select the messages against which a proof is verified."""
    return message_id[0] & _REFERENCE_MASK


def create_proof(identity: Identity, *message_ids: bytes, variant: int = 0) -> bytes:
    """Sign `message_ids`. The low bit of `variant` lets a repeated proof pass radio duplicate filters."""
    references = bytes(get_proof_reference(message_id) | variant & 1 for message_id in message_ids)
    return references + identity.sign(get_signed_bytes(*message_ids))


def count_proven_messages(payload: bytes) -> int:
    return max(0, len(payload) - SIGNATURE_BYTES)


def parse_proof(payload: bytes) -> tuple[list[int], bytes]:
    """Return the references and the unverified signature."""
    count = count_proven_messages(payload)
    if not 1 <= count <= MESSAGE_COUNT_MAX:
        raise MalformedPacketError(
            f"proof has {len(payload)} bytes, expected {PROOF_BYTES} to {SIGNATURE_BYTES + MESSAGE_COUNT_MAX}"
        )
    return [byte & _REFERENCE_MASK for byte in payload[:count]], payload[count:]
