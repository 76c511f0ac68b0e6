"""The priority of queued packets for a frame, and the grant sizes that their answers need."""

from typing import NamedTuple

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.fragments import get_whole_kind
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import QueueEntry, compute_age_s
from ridgemesh.radio.traffic import is_lookup_part
from ridgemesh.radio.wire.frame import Hop, encode_hop

# The age bonus of an answer, and of a packet whose exchange crosses the radio four times.
_PRIORITY_S = 17.0
_PLAN_PRIORITY_S = 300.0
_MEMBER_KINDS = PacketKind.MESSAGE, PacketKind.PROOF
ANSWER_KINDS = PacketKind.PROOF, PacketKind.OUTSIDER_PROOF, PacketKind.LINK
# As items of a handheld's frame.
_PROOF_BYTES = 52
_OUTSIDER_PROOF_BYTES = 82
_FRAGMENT_BYTES = 230
_ANSWERED_ATTEMPT_COUNT = 2  # In a busy cell, later attempts get an empty slot: the handheld may have left.


class Candidate(NamedTuple):
    """A waiting packet. `entry` has its next hop, and `size_bytes` includes its header and length."""

    rank: tuple[bool, float]
    entry: QueueEntry
    hop: Hop
    size_bytes: int


def create_candidate(context: RadioContext, link: LinkLayer, entry: QueueEntry, now_s: float) -> Candidate:
    """Emergencies have the lowest ranks, and then the oldest packets."""
    hop, is_handheld = link.queue.read_hop(entry), context.is_handheld
    has_long_path = entry.kind not in _MEMBER_KINDS or (
        is_handheld(entry.source) and is_handheld(entry.destination)
    )
    age_s = compute_age_s(entry.queued_stamp, now_s)
    age_s += _PRIORITY_S * ((entry.kind in ANSWER_KINDS) + has_long_path)
    if get_whole_kind(hop.packet) == PacketKind.PLAN:  # A plan may end the overload that would delay it.
        age_s += _PLAN_PRIORITY_S
    size_bytes = len(encode_hop(hop, context.own_address, is_handheld(context.own_address), True))
    return Candidate((not entry.is_emergency, -age_s), entry, hop, size_bytes)


def fill_frame(candidates: list[Candidate], limit_bytes: int) -> tuple[list[Candidate], list[Candidate]]:
    """Return the `candidates` that fit `limit_bytes` in their order, and the others."""
    selected: list[Candidate] = []
    omitted = []
    for candidate in candidates:
        if candidate.size_bytes - (not selected) <= limit_bytes:  # A single packet has no length.
            selected.append(candidate)
            limit_bytes -= candidate.size_bytes
        else:
            omitted.append(candidate)
    return selected, omitted


def measure_bytes(candidates: list[Candidate]) -> int:
    return sum(candidate.size_bytes for candidate in candidates)


def estimate_answer_bytes(packet: Packet, attempt_count: int, is_busy: bool) -> int:
    """Return the grant that a handheld probably needs after it has received `packet`."""
    if is_busy and attempt_count >= _ANSWERED_ATTEMPT_COUNT:
        return 0
    if is_lookup_part(packet):
        return 0 if attempt_count and is_busy else _FRAGMENT_BYTES
    if packet.kind is PacketKind.FRAGMENT and (position := packet.payload[3:4]):
        index, last_index = divmod(position[0], 16)
        if index != last_index:
            return 0
    answers: dict[int, int] = {
        PacketKind.MESSAGE: _PROOF_BYTES,
        PacketKind.OUTSIDER_DATA: _OUTSIDER_PROOF_BYTES,
    }
    return answers.get(get_whole_kind(packet), 0)
