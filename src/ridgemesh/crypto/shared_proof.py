"""One signature for several messages with the same recipient. docs/messaging.md gives the layout.

A shared proof is a plain proof followed by a record for each further message. The records hold XOR
differences between id prefixes, so the sender of any one message recovers all prefixes from its own.
"""

import struct
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.proof import PROOF_BYTES, get_proof_reference, get_signed_bytes

SHARED_MESSAGE_COUNT_MAX = 4  # The most that fit one frame item.

_DOMAIN = b"ridgemesh shared proof 1"
_ID_PREFIX_BYTES = 16
_RECORD = struct.Struct(f">H{_ID_PREFIX_BYTES}s")  # sender's short address, difference from the first prefix
_PAYLOAD_SIZES = tuple(PROOF_BYTES + count * _RECORD.size for count in range(SHARED_MESSAGE_COUNT_MAX))
REPLACED_PREFIX_BYTES = 8


class SavedMessage(NamedTuple):
    sender: int
    message_id: bytes


class ProofClaim(NamedTuple):
    """The unverified proof of one message. `differences` is empty in a plain proof."""

    reference: int
    signature: bytes
    differences: tuple[bytes, ...]

    def compute_signed_bytes(self, message_id: bytes) -> bytes:
        """Return what the recipient has signed if this is the proof of `message_id`."""
        if not self.differences:
            return get_signed_bytes(message_id)
        return _join_id_prefixes(
            [message_id, *(_xor_prefixes(message_id, other) for other in self.differences)]
        )


class ProofOffer(NamedTuple):
    """A shared proof that also proves every message of the proof that starts with `replaced_prefix`."""

    replaced_prefix: bytes
    payload: bytes


def create_shared_proof(identity: Identity, messages: Sequence[SavedMessage]) -> bytes:
    """Return the payload of a packet to the sender of the first of `messages`."""
    assert 2 <= len(messages) <= SHARED_MESSAGE_COUNT_MAX
    first_id = messages[0].message_id
    signature = identity.sign(_join_id_prefixes(message.message_id for message in messages))
    records = (_RECORD.pack(sender, _xor_prefixes(first_id, other_id)) for sender, other_id in messages[1:])
    return bytes([get_proof_reference(first_id)]) + signature + b"".join(records)


def parse_proof(payload: bytes, destination: int, sender: int) -> list[ProofClaim]:
    """Return the claims for the messages of `sender` in a plain or shared proof sent to `destination`."""
    if len(payload) not in _PAYLOAD_SIZES:
        raise MalformedPacketError(f"proof has {len(payload)} bytes, expected one of {_PAYLOAD_SIZES}")
    records = [(destination, bytes(_ID_PREFIX_BYTES)), *_RECORD.iter_unpack(payload[PROOF_BYTES:])]
    return [
        ProofClaim(
            get_proof_reference(payload) ^ get_proof_reference(difference),
            payload[1:PROOF_BYTES],
            tuple(_xor_prefixes(difference, other) for _, other in records[:index] + records[index + 1 :]),
        )
        for index, (address, difference) in enumerate(records)
        if address == sender
    ]


def list_further_senders(payload: bytes) -> list[int]:
    """Return the sender of each message after the first. A plain or malformed proof has none."""
    if len(payload) not in _PAYLOAD_SIZES:
        return []
    return [sender for sender, _ in _RECORD.iter_unpack(payload[PROOF_BYTES:])]


def encode_offers(plain_proof: bytes, offers: Iterable[ProofOffer]) -> bytes:
    """Append `offers`, which cover 2, 3, ... messages in that order, to `plain_proof`."""
    return plain_proof + b"".join(prefix[:REPLACED_PREFIX_BYTES] + payload for prefix, payload in offers)


def split_offers(payload: bytes) -> tuple[bytes, list[ProofOffer]]:
    """Return the plain proof and the complete offers in the backbone `payload`."""
    offers, offset = [], PROOF_BYTES
    for size_bytes in _PAYLOAD_SIZES[1:]:
        start = offset + REPLACED_PREFIX_BYTES
        if start + size_bytes > len(payload):
            break
        offers.append(ProofOffer(payload[offset:start], payload[start : start + size_bytes]))
        offset = start + size_bytes
    return payload[:PROOF_BYTES], offers


def _join_id_prefixes(message_ids: Iterable[bytes]) -> bytes:
    return _DOMAIN + b"".join(sorted(message_id[:_ID_PREFIX_BYTES] for message_id in message_ids))


def _xor_prefixes(left: bytes, right: bytes) -> bytes:
    value = int.from_bytes(left[:_ID_PREFIX_BYTES]) ^ int.from_bytes(right[:_ID_PREFIX_BYTES])
    return value.to_bytes(_ID_PREFIX_BYTES)
