"""Merges coordinators' proof shares for one cell while they wait for an attempt. It delays none."""

from hashlib import blake2s
from typing import NamedTuple

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.bls import Statement, add_signatures, verify_aggregate
from ridgemesh.crypto.proof import SHARE_ID_BYTES, SignedShare, get_share_signed_bytes
from ridgemesh.crypto.roster import Roster
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.whitelist.handheld_cache import ATTRIBUTE_BYTES_MAX
from ridgemesh.gateway.whitelist.hash_table import HashTable
from ridgemesh.radio.wire.proofs import (
    SHARE_COUNT_MAX,
    AggregateProof,
    ProofShare,
    encode_aggregate_proof,
    parse_aggregate_proof,
    xor_ids,
)

_KEY_BYTES = 14  # A record then has exactly two table rows.
_RECORD_BYTES = _KEY_BYTES + SHARE_ID_BYTES
_RECORD_COUNT = 64  # As many single shares take 25 s of airtime.
FIRST_ID_BYTES_MAX = _RECORD_COUNT * _RECORD_BYTES


class FirstIdCache:
    """Maps a valid aggregate's radio payload to the id prefix of its first share, which it omits.

    It borrows the unused rows of `table` below the `HandheldCache`. New addresses overwrite old records.
    """

    def __init__(self, table: HashTable) -> None:
        self._table = table

    def get_first_id(self, payload: bytes) -> bytes | None:
        rows, (start, end) = self._table.rows, self._get_bounds()
        offset = rows.rfind(_compute_key(payload), start, end)
        is_record = offset >= 0 and (end - offset) % _RECORD_BYTES == 0
        return bytes(rows[offset + _KEY_BYTES : offset + _RECORD_BYTES]) if is_record else None

    def set_first_id(self, payload: bytes, first_id: bytes) -> None:
        rows, (start, end) = self._table.rows, self._get_bounds()
        rows[start:end] = (rows[start:end] + _compute_key(payload) + first_id)[_RECORD_BYTES:]

    def _get_bounds(self) -> tuple[int, int]:
        used_bytes = self._table.end_offset
        end = max(used_bytes, len(self._table.rows) - ATTRIBUTE_BYTES_MAX)
        return max(used_bytes, end - FIRST_ID_BYTES_MAX), end


class _QueuedAggregate(NamedTuple):
    packet: Packet
    proof: AggregateProof
    first_id: bytes


class ProofAggregator:
    def __init__(
        self, roster: Roster, attachments: Attachments, first_ids: FirstIdCache, mtu_bytes: int
    ) -> None:
        self._roster = roster
        self._attachments = attachments
        self._first_ids = first_ids
        self._payload_bytes_max = mtu_bytes // 2  # Fragments would reach only the first handheld.

    def send_share(self, handheld: int, share: SignedShare, is_emergency: bool, now_s: float) -> bool:
        """Queue `share` for the whitelisted `handheld`. Return False if the radio refuses it.

        A share that this gateway cannot verify travels alone: the handheld may have a newer roster.
        """
        radio, key = self._attachments.radio, self._roster.get_proof_key(share.signer_id)
        first_share = ProofShare(handheld, share.signer_id, bytes(SHARE_ID_BYTES))
        packet = _create_packet(AggregateProof(share.signature, [first_share]), is_emergency)
        signed_bytes = get_share_signed_bytes(share.id_prefix)
        if key and verify_aggregate(share.signature, [Statement(key.public_key, signed_bytes)]):
            aggregates = self._list_aggregates(handheld, is_emergency)
            for queued in aggregates:
                if _create_share(queued, handheld, share) in queued.proof.shares:
                    # The earlier transmission may still be acknowledged, and this copy must have its own.
                    return queued.packet in radio.list_waiting_packets() or radio.send_packet(
                        queued.packet, now_s
                    )
            if any(self._merge_share(queued, handheld, share, now_s) for queued in aggregates):
                return True
            self._first_ids.set_first_id(packet.payload, share.id_prefix)
        return radio.send_packet(packet, now_s)

    def _list_aggregates(self, handheld: int, is_emergency: bool) -> list[_QueuedAggregate]:
        """Return the verified aggregates for the cell of `handheld` whose recipients are all attached."""
        radio, get_entry = self._attachments.radio, self._attachments.get_entry
        return [
            _QueuedAggregate(packet, proof, first_id)
            for packet in radio.list_mergeable_packets()
            if packet.is_emergency == is_emergency
            and (proof := parse_aggregate_proof(packet))
            and (first_id := self._first_ids.get_first_id(packet.payload))
            and radio.find_last_relay(packet.destination) == radio.find_last_relay(handheld)
            and all((entry := get_entry(share.handheld)) and entry.is_attached for share in proof.shares)
        ]

    def _merge_share(self, queued: _QueuedAggregate, handheld: int, share: SignedShare, now_s: float) -> bool:
        """Replace `queued` by an aggregate that includes `share`, or return False and change nothing."""
        radio, (packet, proof, first_id) = self._attachments.radio, queued
        if len(proof.shares) >= SHARE_COUNT_MAX:
            return False
        new_share = _create_share(queued, handheld, share)
        merged_proof = AggregateProof(
            add_signatures(proof.signature, share.signature), [*proof.shares, new_share]
        )
        merged_packet = _create_packet(merged_proof, packet.is_emergency)
        if len(merged_packet.payload) > self._payload_bytes_max or not radio.replace_packet(
            packet, merged_packet, now_s
        ):
            return False
        self._first_ids.set_first_id(merged_packet.payload, first_id)
        return True


def _create_share(queued: _QueuedAggregate, handheld: int, share: SignedShare) -> ProofShare:
    return ProofShare(handheld, share.signer_id, xor_ids(queued.first_id, share.id_prefix))


def _compute_key(payload: bytes) -> bytes:
    return blake2s(payload, digest_size=_KEY_BYTES).digest()


def _create_packet(proof: AggregateProof, is_emergency: bool) -> Packet:
    return Packet(
        PacketKind.PROOF,
        UPLINK_ADDRESS,
        proof.shares[0].handheld,
        encode_aggregate_proof(proof),
        is_emergency,
    )
