"""Direct slots: one booking for a message to a handheld in range, and for the proof that returns at once."""

import math

from ridgemesh.radio.frame import ACK_ITEM_BYTES
from ridgemesh.radio.link import LinkLayer
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import EntryState, QueueEntry
from ridgemesh.radio.schedule.base import measure_item_bytes
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.demands import PROOF_ITEM_BYTES
from ridgemesh.radio.schedule.executor import HANDHELD_SLOT_BYTES

_COMMIT_S = 0.02  # For the recipient to save and sign.


def may_use_direct_slot(entry: QueueEntry) -> bool:
    """Only a first attempt waits for a slot, because the recipient may have left."""
    return entry.kind == PacketKind.MESSAGE and not (entry.attempt_count or entry.is_emergency)


def find_direct_entry(link: LinkLayer) -> QueueEntry | None:
    """Return the oldest message that waits for a direct slot."""
    entries = filter(may_use_direct_slot, link.list_entries(EntryState.WAITING))
    return next((entry for entry in entries if link.get_next_hop(entry) == entry.destination), None)


def measure_exchange_bytes(entry: QueueEntry, cycle: Cycle) -> int:
    """Return the item size that lasts as long as `entry`, the turnaround and the proof's frame."""
    gap_s = cycle.turnaround_s + _COMMIT_S + cycle.parameters.preamble_s
    reply_bytes = HANDHELD_SLOT_BYTES + ACK_ITEM_BYTES + PROOF_ITEM_BYTES
    return measure_item_bytes(entry) + math.ceil(gap_s * cycle.parameters.bitrate_bps / 8) + reply_bytes
