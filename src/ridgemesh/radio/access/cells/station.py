"""The state shared by a relay's three activities: its cell, its polls, and its visits."""

import math
from collections.abc import Sequence

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.radio.access.cells.backpressure import compute_root_limits
from ridgemesh.radio.access.cells.load import CellLoad
from ridgemesh.radio.access.cells.modem import TunedModem
from ridgemesh.radio.access.cells.packets import Candidate, create_candidate
from ridgemesh.radio.access.cells.timing import SlotTiming
from ridgemesh.radio.access.cells.updates import UpdateOutbox
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.link.queue import EntryState, QueueEntry
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.cell_headers import RelayHeader
from ridgemesh.radio.wire.frame import UNKNOWN_SEQUENCE, Frame
from ridgemesh.radio.wire.routing_items import Beacon, encode_beacon

# Payload that waits for the parent. With more, new messages get no grants.
_RELAY_BACKLOG_BYTES_MAX = 1100
_FULL_QUEUE_SHARE = 0.42  # In both directions. The link layer refuses upward packets at half.
_BEACON_ITEM_BYTES = 2
_RETENTION_S = 180.0  # By then, the sender has retried.


def measure_beacon_bytes(beacon: Beacon | None) -> int:
    return _BEACON_ITEM_BYTES + len(encode_beacon(beacon)) if beacon else 0


class Station:
    def __init__(self, parts: RadioParts, modem: TunedModem) -> None:
        assert isinstance(parts.router, RelayRouter)
        self.context, self.link, self.router = parts.context, parts.link, parts.router
        self.forwarder, self.transceiver = parts.forwarder, parts.transceiver
        self.modem = modem
        self.timing = SlotTiming(parts.context.parameters)
        self.updates = UpdateOutbox(parts.context, parts.transceiver)
        self.load = CellLoad(parts.context.parameters)
        self.period_s = 1.0  # Set by the root. Any other relay copies it from each poll.
        self.quota_bytes = math.inf  # Limits the upward backlog while the parent does not accept all of it.

    def list_candidates(self, entries: list[QueueEntry], now_s: float) -> list[Candidate]:
        return sorted(create_candidate(self.context, self.link, entry, now_s) for entry in entries)

    def list_link_candidates(
        self, entries: list[QueueEntry], next_hop: int, is_upward: bool, now_s: float
    ) -> list[Candidate]:
        """A frame states one direction, so a packet of the other would arrive with its addresses swapped."""
        entries = [entry for entry in entries if entry.next_hop == next_hop and entry.is_upward == is_upward]
        return self.list_candidates(entries, now_s)

    def list_sent_entries(self, next_hop: int) -> list[QueueEntry]:
        return [entry for entry in self.link.list_entries(EntryState.SENT) if entry.next_hop == next_hop]

    def retain_messages(self, entries: list[QueueEntry], now_s: float) -> list[QueueEntry]:
        """Return those of the downward `entries` that need not stay queued after their last attempt.

        A handheld hears only one cell, so after a move it misses the packets in transit to the previous cell.
        A root therefore retains each message until it forwards a proof, and routing redirects it after a
        move.
        """
        messages = [e for e in entries if e.kind == PacketKind.MESSAGE and self.router.has_own_uplink]
        for entry in messages:
            self.link.queue.store_entry(entry._replace(state=EntryState.RETAINED, due_s=now_s + _RETENTION_S))
        if messages:
            self.link.update_timers(now_s)
        return [entry for entry in entries if entry not in messages]

    def accept_hops(self, frame: Frame, now_s: float) -> bool:
        """Queue the upward packets of `frame`, and return whether all were accepted."""
        for hop in frame.hops if self.router.has_own_uplink else ():
            if hop.packet.kind is PacketKind.PROOF:
                entries = self.link.list_entries(EntryState.RETAINED)
                messages = [
                    e for e in entries if e.is_retained_message and e.destination == hop.packet.source
                ]
                self.link.remove_entries(messages[:1], now_s)
        return self.forwarder.accept_hops(frame, now_s)

    def is_full(self, sendable_entries: list[QueueEntry]) -> bool:
        """A relay that would refuse upward packets counts as full, or its children would repeat them all."""
        queue = self.link.queue
        if not self.router.parent:
            limits = compute_root_limits(queue.capacity_bytes)
            return queue.measure_backlog_bytes(self._is_unroutable) > limits.upward_message_bytes
        if queue.measure_backlog_bytes(lambda _: False) > _FULL_QUEUE_SHARE * queue.capacity_bytes:
            return True
        backlog_bytes = sum(entry.payload_bytes for entry in sendable_entries if entry.is_upward)
        return backlog_bytes > min(_RELAY_BACKLOG_BYTES_MAX, self.quota_bytes)

    def _is_unroutable(self, entry: QueueEntry) -> bool:
        """At a root, an upward packet waits for the uplink."""
        return entry.is_upward or self.link.is_stalled(entry)

    def seal_frame(
        self,
        header: RelayHeader | None,
        candidates: Sequence[Candidate],
        beacon: Beacon | None,
        now_s: float,
        acks: Sequence[bytes] = (),
        indications: bytes = b"",
        level_min: float = 0.0,
    ) -> bytes:
        frame = Frame(
            self.context.own_address,
            [candidate.hop for candidate in candidates],
            acks,
            indications,
            advertisement=self.router.create_advertisement(
                max(self.load.get_congestion_level(now_s), level_min), now_s
            ),
            sequence=UNKNOWN_SEQUENCE if header else 0,
            beacon=beacon,
            header=header,
        )
        return self.transceiver.seal_frame(frame, now_s)
