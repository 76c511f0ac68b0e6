"""The payload of a PROOF packet whose BLS signature proves the messages of up to five handhelds.

The packet's destination is the first of them. Each further one adds its short address, its signer and the
exclusive or of its message id with the first's. A handheld knows its own id, and so recovers all the others.
"""

from typing import NamedTuple

from ridgemesh.core.radio_packet import Packet, PacketKind

SIGNATURE_BYTES = 48
MESSAGE_ID_BYTES = 16
SHARE_COUNT_MAX = 5

_FIRST_BYTES = SIGNATURE_BYTES + 1
_SHARE_BYTES = 3 + MESSAGE_ID_BYTES


class ProofShare(NamedTuple):
    handheld: int
    signer_id: int
    id_difference: bytes


class AggregateProof(NamedTuple):
    signature: bytes
    shares: list[ProofShare]


def xor_ids(first: bytes, second: bytes) -> bytes:
    return (int.from_bytes(first) ^ int.from_bytes(second)).to_bytes(MESSAGE_ID_BYTES)


def encode_aggregate_proof(proof: AggregateProof) -> bytes:
    first, *others = proof.shares
    parts = (
        share.handheld.to_bytes(2) + share.signer_id.to_bytes() + share.id_difference for share in others
    )
    return proof.signature + first.signer_id.to_bytes() + b"".join(parts)


def parse_aggregate_proof(packet: Packet) -> AggregateProof | None:
    """Return None for any other packet. No Ed25519 proof has the length of an aggregate."""
    payload = packet.payload
    if (
        packet.kind is not PacketKind.PROOF
        or len(payload) < _FIRST_BYTES
        or (len(payload) - _FIRST_BYTES) % _SHARE_BYTES
    ):
        return None
    shares = [ProofShare(packet.destination, payload[SIGNATURE_BYTES], bytes(MESSAGE_ID_BYTES))]
    for offset in range(_FIRST_BYTES, len(payload), _SHARE_BYTES):
        part = payload[offset : offset + _SHARE_BYTES]
        shares.append(ProofShare(int.from_bytes(part[:2]), part[2], part[3:]))
    return AggregateProof(payload[:SIGNATURE_BYTES], shares)


def list_recipients(packet: Packet) -> list[int]:
    proof = parse_aggregate_proof(packet)
    return [share.handheld for share in proof.shares] if proof else [packet.destination]
