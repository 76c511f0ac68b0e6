"""Message ids and the signed proofs that members return for them."""

from hashlib import sha256

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import SIGNATURE_BYTES, Identity

PROOF_BYTES = 1 + SIGNATURE_BYTES

_MESSAGE_DOMAIN = b"ridgemesh message 1"
_PROOF_DOMAIN = b"ridgemesh proof 1"
_REFERENCE_MASK = 0xFE


def compute_message_id(sender: bytes, recipient: bytes, canonical_message: bytes) -> bytes:
    """Hash both 16-byte addresses and the uncompressed message, which includes its time and sequence."""
    return sha256(_MESSAGE_DOMAIN + sender + recipient + canonical_message).digest()


def get_signed_bytes(message_id: bytes) -> bytes:
    return _PROOF_DOMAIN + message_id


def get_proof_reference(message_id: bytes) -> int:
    """Return the 7 bits that select the messages against which a proof is verified."""
    return message_id[0] & _REFERENCE_MASK


def create_proof(identity: Identity, message_id: bytes, variant: int = 0) -> bytes:
    """Sign `message_id`. The low bit of `variant` lets a repeated proof pass radio duplicate filters."""
    reference = get_proof_reference(message_id) | variant & 1
    return bytes([reference]) + identity.sign(get_signed_bytes(message_id))


def parse_proof(payload: bytes) -> tuple[int, bytes]:
    """Return the reference and the unverified signature."""
    if len(payload) != PROOF_BYTES:
        raise MalformedPacketError(f"proof has {len(payload)} bytes, expected {PROOF_BYTES}")
    return payload[0] & _REFERENCE_MASK, payload[1:]
