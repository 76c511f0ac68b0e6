"""Selects the packets of one frame."""

import math

from ridgemesh.core.radio_packet import PROBE_BYTES_MAX, PacketKind
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.layer import LinkLayer, needs_ack, rank_entry
from ridgemesh.radio.link.queue import QueueEntry, compute_age_s
from ridgemesh.radio.traffic import PayloadClass, get_payload_class
from ridgemesh.radio.wire.frame import encode_hop

_PAYLOAD_BYTES_MAX = 140  # A longer frame saves little, and a hidden node is more likely to break it.
_FIRMWARE_PAYLOAD_BYTES_MAX = 210  # With a firmware's own CSMA, each frame also costs a long wait.
_OVERDUE_AGE_S = 60.0
_STARVED_AGE_S = 120.0  # The node gets too few frames, usually because of its duty cycle.


def _is_starved(context: RadioContext, entry: QueueEntry, now_s: float) -> bool:
    age_max_s = _STARVED_AGE_S * context.time_scale
    is_awaited = entry.is_unsent_downward and not entry.is_bulk
    return is_awaited and compute_age_s(entry.queued_stamp, now_s) > age_max_s


def has_starved_reply(context: RadioContext, link: LinkLayer, now_s: float) -> bool:
    """Return whether a routable packet, other than a probe, has long awaited its first transmission."""
    return any(
        entry.payload_bytes > PROBE_BYTES_MAX and _is_starved(context, entry, now_s)
        for entry in link.list_sendable_entries(now_s)
    )


def measure_starved_bytes(context: RadioContext, link: LinkLayer, now_s: float) -> int:
    """Return the bytes that the next frame must reserve for the first of the starved packets, or 0."""
    entries = [entry for entry in link.list_sendable_entries(now_s) if _is_starved(context, entry, now_s)]
    first = min(entries, key=lambda entry: _rank_with_age(context, link, entry, now_s), default=None)
    return _measure_entry_bytes(context, link, first) if first else 0


def _measure_entry_bytes(context: RadioContext, link: LinkLayer, entry: QueueEntry) -> int:
    is_handheld = context.is_handheld(context.own_address)
    return len(encode_hop(link.queue.read_hop(entry), context.own_address, is_handheld, True))


def _rank_with_age(
    context: RadioContext, link: LinkLayer, entry: QueueEntry, now_s: float
) -> tuple[int, float]:
    """Old downward packets that were never transmitted precede proofs and retries, the oldest first.

    A flood's backlog is that old, so link packets precede them too, in their order of arrival.
    So does the first transmission of an outsider's proof or a path response, for which an outbox waits.
    A request to close a link precedes even those, or new links would fill the table first.
    The retry of an outsider's fragment keeps its turn, or later fragments evict the rest from reassembly.
    Starved probes follow all other old packets, because there can be one for each handheld.
    So do all old probes under a low duty cycle, where the next frame is minutes away.
    """
    age_max_s = _OVERDUE_AGE_S * context.time_scale
    if entry.is_bulk:  # It has already waited, so it ranks as a routine packet.
        return 2, 0.0
    payload_class = get_payload_class(link.queue.read_packet(entry))
    is_downward_fragment = entry.kind == PacketKind.FRAGMENT and not entry.is_upward
    if payload_class is PayloadClass.LINK and (entry.kind == PacketKind.LINK or is_downward_fragment):
        return min(rank_entry(entry), 1), -math.inf
    is_aging = entry.is_unsent_downward
    if context.parameters.allows_overtaking:
        if is_aging and payload_class is PayloadClass.CLOSE_REQUEST:
            return 0, 0.0
        if is_aging and (payload_class is PayloadClass.LOOKUP or entry.kind == PacketKind.OUTSIDER_PROOF):
            return min(rank_entry(entry), 1), -math.inf
        is_aging |= is_downward_fragment and payload_class is PayloadClass.OUTSIDER_DATA
    if is_aging and (age_s := compute_age_s(entry.queued_stamp, now_s)) > age_max_s:
        is_last = entry.payload_bytes <= PROBE_BYTES_MAX and (
            _is_starved(context, entry, now_s) or not context.parameters.allows_overtaking
        )
        return min(rank_entry(entry), 1), -age_max_s if is_last else -age_s
    return rank_entry(entry), 0.0


def _is_stalled_retry(link: LinkLayer, entry: QueueEntry) -> bool:
    return entry.attempt_count > 0 and not entry.is_emergency and link.is_stalled(entry)


def _get_group(context: RadioContext, entry: QueueEntry) -> tuple[int, bool]:
    """Packets of one group can share a frame. Those for a relay's own cell are one group."""
    is_for_cell = not entry.is_upward and context.is_handheld(entry.next_hop)
    return 0 if is_for_cell else entry.next_hop, entry.is_upward


def select_entries(context: RadioContext, link: LinkLayer, free_bytes: int, now_s: float) -> list[QueueEntry]:
    """Return the first due entry, and those that may share its frame, with their next hops."""
    entries = link.list_sendable_entries(now_s)
    entries.sort(
        key=lambda entry: (
            entry.due_s > now_s,
            _is_stalled_retry(link, entry),
            _rank_with_age(context, link, entry, now_s),
        )
    )
    if not entries or entries[0].due_s > now_s:
        return []
    if link.is_expedited(entries[0].is_emergency, now_s):  # A short frame is more likely to arrive.
        entries = [entry for entry in entries if entry.is_emergency]
    selected_entries: list[QueueEntry] = []
    answering_nodes: set[int] = set()
    group = _get_group(context, entries[0])
    used_bytes = 0
    bytes_max = (
        _PAYLOAD_BYTES_MAX if context.parameters.is_persistence_honored else _FIRMWARE_PAYLOAD_BYTES_MAX
    )
    for entry in entries:
        if _get_group(context, entry) != group:
            continue
        size_bytes = _measure_entry_bytes(context, link, entry)
        limit_bytes = min(free_bytes, bytes_max) if selected_entries else free_bytes
        nodes = answering_nodes | {entry.next_hop} if needs_ack(entry) else answering_nodes
        # Two answers may collide, but a starved node cannot afford a frame for each.
        may_join = len(nodes) <= 1 or (entry.is_unsent_downward and _is_starved(context, entries[0], now_s))
        if used_bytes + size_bytes <= limit_bytes and may_join:
            selected_entries.append(entry)
            used_bytes, answering_nodes = used_bytes + size_bytes, nodes
    return selected_entries
