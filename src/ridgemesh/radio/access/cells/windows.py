"""A relay's cell: each cell frame has the downward packets, and opens a window of slots for the handhelds."""

import math
from typing import NamedTuple

from ridgemesh.core.radio_packet import NEARBY_ADDRESS
from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.packets import Candidate, estimate_answer_bytes, measure_bytes
from ridgemesh.radio.access.cells.station import Station, measure_beacon_bytes
from ridgemesh.radio.access.cells.timing import CELL_HEADER_BYTES, SLOT_HEADER_BYTES, SlotTiming
from ridgemesh.radio.link.layer import needs_ack
from ridgemesh.radio.link.queue import REPEATED_FLAG, EntryState, QueueEntry, compute_age_s, create_stamp
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.cell_headers import (
    CELL_SEQUENCE_MODULUS,
    GRANT_BYTES,
    GRANT_BYTES_MAX,
    GRANT_COUNT_MAX,
    SLOT_COUNT_MAX,
    SLOT_PAYLOAD_BYTES,
    SLOT_SEQUENCE_MODULUS,
    TIMESTAMP_MODULUS,
    TIMESTAMP_STEP_S,
    CellHeader,
    Grant,
    SlotHeader,
)
from ridgemesh.radio.wire.frame import ACK_BYTES, Frame, measure_feedback_bytes
from ridgemesh.radio.wire.proofs import list_recipients

WINDOW_MIN_S = 1.1  # Of random access.

_WINDOW_S = 3.1  # From the start of a cell frame. A shorter one costs more headers, and a longer one delay.
_IDLE_WINDOW_S = 5.0
_REMAINDER_MIN_S = WINDOW_MIN_S + 0.6  # A shorter rest of the available time joins the window.
# Random access keeps this many small slots, up to a share of the available time.
_RESERVED_SLOT_COUNT = 1.7
_RESERVED_SLOT_COUNT_PER_LEVEL = 1.2
_RESERVED_SHARE_MAX = 0.24
# Above these utilizations, a slot has room only for a location, and then only for a request.
_MEDIUM_UTILIZATION = 0.35
_HIGH_UTILIZATION = 0.8
_HIGH_LEVEL = 2.5
# A decoded slot needs this much of the window, with the collisions and empty slots around it.
_ACCESS_WORK_S = 0.6
_ACCESS_PACKET_WORK_S = 0.35
_REQUEST_COUNT = 24
_GRANT_ATTEMPT_COUNT_MAX = 5
_WEAK_HANDHELD_COUNT = 24
_WEAK_MARGIN_DB = 6.0
_STRONG_MARGIN_DB = 9.0
_STAMP_ERROR_S = 0.2
_PROMPT_ATTEMPT_COUNT = 2  # After these, a teammate's packet also goes to the root.
_ATTEMPT_COUNT_MAX = 6  # Of a message at a root, which then retains it.
_TURNED_FLAG = REPEATED_FLAG  # The link layer uses it only for upward packets.


class _Request(NamedTuple):
    address: int
    payload_bytes: int
    is_emergency: bool
    queued_stamp: int
    ack: bytes  # Of the request's frame, if that had no packets. A prompt grant replaces it.
    attempt_count: int = 0


class _WeakHandheld(NamedTuple):
    """It confirms each proof in a slot of its own, because an inquiry would be likely and cost more."""

    address: int
    owes_confirmation: bool = False


class _FrameBudget:
    """Collects the packets and grants of a cell frame while the frame and their slots fit `available_s`."""

    def __init__(self, timing: SlotTiming, size_bytes: int, available_s: float) -> None:
        self._timing, self._available_s = timing, available_s
        self.size_bytes, self.granted_s = size_bytes, 0.0
        self.grants: dict[int, int] = {}

    def add_item(self, size_bytes: int, handhelds: list[int], grant_bytes: int) -> bool:
        """Add `size_bytes`, and `grant_bytes` to the one slot of each of `handhelds`, or return False."""
        grants, granted_s, compute_slot_s = {}, self.granted_s, self._timing.compute_slot_s
        grant_bytes_max = min(GRANT_BYTES_MAX, self._timing.frame_bytes_max - SLOT_HEADER_BYTES)
        for handheld in handhelds:
            previous_bytes = self.grants.get(handheld)
            grants[handheld] = min((previous_bytes or 0) + grant_bytes, grant_bytes_max)
            granted_s += compute_slot_s(grants[handheld])
            if previous_bytes is None:
                size_bytes += GRANT_BYTES
            else:
                granted_s -= compute_slot_s(previous_bytes)
        size_bytes += self.size_bytes
        if (
            size_bytes > self._timing.frame_bytes_max
            or len(self.grants | grants) > GRANT_COUNT_MAX
            or self._timing.get_airtime_s(size_bytes) + granted_s > self._available_s
        ):
            return False
        self.size_bytes, self.granted_s = size_bytes, granted_s
        self.grants |= grants
        return True


class CellServer:
    """The last cell frame was written at `sent_s`, and its window ends at `window_end_s`."""

    def __init__(self, station: Station) -> None:
        arena = station.context.arena
        self._station = station
        self._requests = AddressTable(arena, "cell_requests", _REQUEST_COUNT, f"H?H{ACK_BYTES}sB", _Request)
        self._weak_handhelds = AddressTable(
            arena, "cell_weak_handhelds", _WEAK_HANDHELD_COUNT, "?", _WeakHandheld
        )
        self._sequence = 0
        self.sent_s = self.grants_end_s = self.window_end_s = -math.inf

    def measure_wait_s(self, entries: list[QueueEntry], now_s: float) -> float:
        """Return how long the oldest request, or the oldest of `entries`, has waited for its first turn."""
        stamps = [entry.queued_stamp for entry in entries if not entry.attempt_count]
        stamps += (request.queued_stamp for request in self._requests if not request.attempt_count)
        return max((compute_age_s(stamp, now_s) for stamp in stamps), default=0.0)

    def has_emergency(self, entries: list[QueueEntry]) -> bool:
        return any(entry.is_emergency for entry in entries) or any(r.is_emergency for r in self._requests)

    def repeat_unconfirmed_proofs(self, now_s: float) -> None:
        """Call this when the slots of the last frame's grants have been received."""
        for handheld in self._weak_handhelds:
            if handheld.owes_confirmation:
                self._weak_handhelds.put_record(_WeakHandheld(handheld.address))
                self._station.link.repeat_proofs(
                    handheld.address, now_s - self.sent_s + _STAMP_ERROR_S, now_s
                )

    def handle_unanswered_packets(self, now_s: float) -> None:
        """Give a message whose handheld has probably left this cell a way to the next one."""
        station, queue = self._station, self._station.link.queue
        entries = [
            entry
            for entry in station.link.list_entries(EntryState.WAITING)
            if entry.attempt_count >= _PROMPT_ATTEMPT_COUNT and entry.next_hop == entry.destination
        ]
        station.retain_messages(
            [entry for entry in entries if entry.attempt_count >= _ATTEMPT_COUNT_MAX], now_s
        )
        turned_entries = [entry for entry in entries if entry.flags & _TURNED_FLAG]
        for entry in turned_entries:
            queue.store_entry(entry._replace(flags=entry.flags & ~_TURNED_FLAG))
        for hop in list(map(queue.read_hop, turned_entries)):
            station.link.enqueue_hops(
                [hop._replace(is_upward=True, relay=station.context.own_address)], now_s
            )

    def send_frame(
        self,
        entries: list[QueueEntry],
        frequency: int,
        is_full: bool,
        starved_s: float,
        limit_s: float,
        now_s: float,
    ) -> tuple[bytes, bool]:
        """Send a cell frame whose window ends by `limit_s`. Return it, and whether it has a beacon.

        Grants for emergencies, and for one request older than `starved_s`, precede the downward `entries`.
        """
        station, timing, feedback = self._station, self._station.timing, self._station.link.feedback
        beacon = station.transceiver.create_due_beacon(now_s)
        requests = [request for request in self._requests if request.attempt_count < _GRANT_ATTEMPT_COUNT_MAX]
        acks, indications = feedback.list_acks(now_s), feedback.list_indications()
        ack_count = len(acks) + sum(any(request.ack) for request in requests)
        size_bytes = CELL_HEADER_BYTES + measure_beacon_bytes(beacon)
        size_bytes += measure_feedback_bytes(ack_count, len(indications))
        slot_count = (
            _RESERVED_SLOT_COUNT + _RESERVED_SLOT_COUNT_PER_LEVEL * station.load.get_congestion_level(now_s)
        )
        reserved_s = min(
            slot_count * timing.compute_slot_s(SLOT_PAYLOAD_BYTES[0]), _RESERVED_SHARE_MAX * (limit_s - now_s)
        )
        available_s = limit_s - now_s - timing.turnaround_s - reserved_s
        budget = _FrameBudget(timing, size_bytes, available_s)
        granted: set[int] = set()
        for request in requests:
            is_starved = not (request.attempt_count or is_full or granted)
            is_starved = is_starved and compute_age_s(request.queued_stamp, now_s) > starved_s
            if (request.is_emergency or is_starved) and budget.add_item(
                0, [request.address], request.payload_bytes
            ):
                granted.add(request.address)
        selected = [
            item for item in station.list_candidates(entries, now_s) if self._add_packet(item, budget)
        ]
        for request in () if is_full else requests:
            if request.address not in granted and budget.add_item(
                0, [request.address], request.payload_bytes
            ):
                granted.add(request.address)
        self._requests.clear()
        for request in requests:
            is_granted = request.address in granted
            acks += [request.ack] * (any(request.ack) and not is_granted)
            self._requests.put_record(
                request._replace(ack=b"", attempt_count=request.attempt_count + is_granted)
            )
        payload_bytes = measure_bytes(selected) - (len(selected) == 1)
        size_bytes = CELL_HEADER_BYTES + measure_beacon_bytes(beacon) + payload_bytes
        size_bytes += measure_feedback_bytes(len(acks), len(indications)) + GRANT_BYTES * len(budget.grants)
        is_idle = not (selected or budget.grants or acks)
        header = self._create_header(budget, frequency, size_bytes, is_idle, is_full, limit_s, now_s)
        data = station.seal_frame(header, selected, beacon, now_s, acks, indications)
        station.modem.send_frame(data, now_s)
        station.transceiver.record_beacon(beacon, now_s)
        self._record_frame(header, selected, len(data), payload_bytes, now_s)
        return data, beacon is not None

    def _add_packet(self, candidate: Candidate, budget: _FrameBudget) -> bool:
        """A packet that needs a confirmation brings a grant, whose use confirms it."""
        entry, packet = candidate.entry, candidate.hop.packet
        if needs_ack(entry):
            grant_bytes = estimate_answer_bytes(packet, entry.attempt_count)
            return budget.add_item(candidate.size_bytes, [entry.destination], grant_bytes)
        recipients = [] if entry.destination == NEARBY_ADDRESS else list_recipients(packet)
        handhelds = [
            handheld
            for handheld in dict.fromkeys(recipients)
            if entry.is_emergency or self._weak_handhelds.get_record(handheld)
        ]
        if is_added := budget.add_item(candidate.size_bytes, handhelds, 0):
            for handheld in handhelds:
                self._weak_handhelds.put_record(_WeakHandheld(handheld, owes_confirmation=True))
        return is_added

    def _create_header(
        self,
        budget: _FrameBudget,
        frequency: int,
        size_bytes: int,
        is_idle: bool,
        is_full: bool,
        limit_s: float,
        now_s: float,
    ) -> CellHeader:
        timing, load = self._station.timing, self._station.load
        start_s = now_s + timing.get_airtime_s(size_bytes) + timing.turnaround_s + budget.granted_s
        end_s = max(now_s + (_IDLE_WINDOW_S if is_idle else _WINDOW_S), start_s + WINDOW_MIN_S)
        end_s = limit_s if limit_s - end_s < _REMAINDER_MIN_S else end_s
        payload_bytes = SLOT_PAYLOAD_BYTES[-1]
        if is_full or load.utilization > _HIGH_UTILIZATION or load.get_congestion_level(now_s) > _HIGH_LEVEL:
            payload_bytes = SLOT_PAYLOAD_BYTES[0]
        elif load.utilization > _MEDIUM_UTILIZATION:
            payload_bytes = SLOT_PAYLOAD_BYTES[1]
        slot_count = math.floor((end_s - start_s) / timing.compute_slot_s(payload_bytes))
        self._sequence = (self._sequence + 1) % CELL_SEQUENCE_MODULUS
        return CellHeader(
            self._sequence,
            timestamp=round(now_s / TIMESTAMP_STEP_S) % TIMESTAMP_MODULUS,
            price=load.compute_cell_price(now_s),
            frequency=frequency,
            slot_payload_bytes=payload_bytes,
            slot_count=min(max(slot_count, 0), SLOT_COUNT_MAX),
            grants=tuple(Grant(*item) for item in budget.grants.items()),
        )

    def _record_frame(
        self, header: CellHeader, selected: list[Candidate], size_bytes: int, payload_bytes: int, now_s: float
    ) -> None:
        station, timing, link = self._station, self._station.timing, self._station.link
        airtime_s, granted_s = timing.get_airtime_s(size_bytes), timing.compute_grants_s(header.grants)
        access_s = header.slot_count * timing.compute_slot_s(header.slot_payload_bytes)
        grants_end_s = now_s + airtime_s + timing.turnaround_s + granted_s
        self.sent_s, self.grants_end_s, self.window_end_s = now_s, grants_end_s, grants_end_s + access_s
        link.feedback.record_frame()
        granted_handhelds = {grant.handheld for grant in header.grants}
        for item in selected:
            if not (needs_ack(item.entry) or item.entry.attempt_count):
                for handheld in set(list_recipients(item.hop.packet)) - granted_handhelds:
                    link.feedback.add_indication(handheld)
        link.record_attempts(
            [self._mark_turned_entry(item.entry) for item in selected],
            (header.sequence % SLOT_SEQUENCE_MODULUS).to_bytes(),
            lambda _: grants_end_s + timing.latency_max_s,
            now_s,
        )
        activity_s, header_s = station.load.activity_s, timing.get_airtime_s(size_bytes - payload_bytes)
        activity_s[Activity.CELL_PAYLOAD] += airtime_s - header_s
        activity_s[Activity.CELL_HEADERS] += header_s
        activity_s[Activity.TURNAROUND] += timing.turnaround_s
        activity_s[Activity.GRANTED_SLOTS] += granted_s
        activity_s[Activity.ACCESS_SLOTS] += access_s
        station.load.record_work(airtime_s - timing.get_airtime_s(CELL_HEADER_BYTES) + granted_s, now_s)

    def _mark_turned_entry(self, entry: QueueEntry) -> QueueEntry:
        """A packet that has turned at this relay was queued without the id of a frame."""
        router = self._station.router
        is_turned = not entry.frame_ids and router.parent and self._station.context.is_handheld(entry.source)
        return entry._replace(flags=entry.flags | _TURNED_FLAG) if is_turned else entry

    def receive_slot(self, frame: Frame, header: SlotHeader, margin_db: float | None, now_s: float) -> None:
        station, link, handheld = self._station, self._station.link, frame.sender
        if not header.is_granted:
            station.load.record_access(header.access, now_s)
            station.load.record_work(_ACCESS_WORK_S + _ACCESS_PACKET_WORK_S * bool(frame.hops), now_s)
        self._record_margin(handheld, header, margin_db)
        if link.queue.contains_bytes(handheld.to_bytes(2)):
            entries = [
                e for e in station.list_sent_entries(handheld) if e.frame_ids == header.sequence.to_bytes()
            ]
            link.settle_entries(entries, [], handheld, now_s)
        if header.inquiry_age_s:
            link.repeat_proofs(handheld, header.inquiry_age_s, now_s)
        is_accepted = station.accept_hops(frame, now_s)
        if is_accepted and (frame.hops or header.inquiry_age_s):
            link.feedback.add_ack(handheld, frame.frame_id, math.inf, now_s)
        previous = self._requests.get_record(handheld)
        if not (header.request_bytes and previous and not previous.attempt_count):
            self._requests.remove_record(handheld)  # Only a request that still waits keeps its position.
            previous = None
        if header.request_bytes and (header.is_emergency or previous or not self._requests.is_full):
            stamp = previous.queued_stamp if previous else create_stamp(now_s)
            ack = b"" if frame.hops or header.inquiry_age_s else frame.frame_id
            self._requests.put_record(
                _Request(handheld, header.request_bytes, header.is_emergency, stamp, ack)
            )

    def _record_margin(self, handheld: int, header: SlotHeader, margin_db: float | None) -> None:
        """This also takes the confirmation that `handheld` owes."""
        was_weak = self._weak_handhelds.get_record(handheld) is not None
        self._weak_handhelds.remove_record(handheld)
        limit_db = _STRONG_MARGIN_DB if was_weak else _WEAK_MARGIN_DB
        if header.inquiry_age_s or (margin_db is not None and margin_db < limit_db):
            self._weak_handhelds.put_record(_WeakHandheld(handheld))
