"""A relay's cell: each cell frame has the downward packets, and opens a window of slots for the handhelds."""

import math
from typing import NamedTuple

from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.access.cells.alignment import AlignedBudget
from ridgemesh.radio.access.cells.budget import FrameBudget
from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.packets import Candidate, estimate_answer_bytes, measure_bytes
from ridgemesh.radio.access.cells.requests import RequestQueue
from ridgemesh.radio.access.cells.station import Station, measure_beacon_bytes
from ridgemesh.radio.access.cells.timing import BACKOFF_SLOT_COUNT, CELL_HEADER_BYTES
from ridgemesh.radio.link.layer import needs_ack
from ridgemesh.radio.link.queue import REPEATED_FLAG, EntryState, QueueEntry, compute_age_s
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.addresses import encode_addresses
from ridgemesh.radio.wire.cell_headers import (
    CELL_SEQUENCE_MODULUS,
    GRANT_BYTES,
    SLOT_COUNT_MAX,
    SLOT_PAYLOAD_BYTES,
    SLOT_SEQUENCE_MODULUS,
    TIMESTAMP_MODULUS,
    TIMESTAMP_STEP_S,
    CellHeader,
    Grant,
    Pace,
    SlotHeader,
)
from ridgemesh.radio.wire.frame import ATTEMPT_ID_COUNT, Frame, Hop, measure_feedback_bytes
from ridgemesh.radio.wire.proofs import SHARE_COUNT_MAX, list_recipients, parse_aggregate_proof

WINDOW_MIN_S = 1.1  # The minimum time for random access.

_WINDOW_S = 3.1  # From the start of a cell frame. It trades header overhead against latency.
_IDLE_WINDOW_S = 5.0
_WINDOW_JITTER_S = 0.6
_REMAINDER_MIN_S = WINDOW_MIN_S + 0.6  # A shorter remainder of the available time is added to the window.
_RESERVED_SHARE_MAX = 0.5  # Of the available time, for the random access slots that are due.
_ACCESS_DEBT_MAX_S = 20.0  # Slots are due for the arrivals of at most this time.
_LARGE_SLOT_MARGIN = 1.2  # Slots get smaller if those that are due would overrun the window by this factor.
# Above these utilizations, a slot fits only a location, and then only a request.
_MEDIUM_UTILIZATION = 0.35
_HIGH_UTILIZATION = 0.8
_HIGH_LEVEL = 2.5
# A decoded slot needs this much of the window, with the collisions and empty slots around it.
_ACCESS_WORK_S = 0.6
_ACCESS_PACKET_WORK_S = 0.35
_STARVED_S = 25.0  # One request with this age or slack precedes the packets, to prevent starvation.
_HOLD_WAIT_S, _HOLD_S = 8.0, 10.0
_UPDATE_WAIT_S = 8.0  # With a shorter wait, a new handheld's own packets soon tell the root where it is.
_STARVED_SHARE = 0.4  # The share of the reserved time that has priority over the packets.
_WAIT_MAX_S = 100.0
_MERGED_LEAD_S = 12.0
_WEAK_HANDHELD_COUNT = 24
_WEAK_MARGIN_DB = 6.0
_STRONG_MARGIN_DB = 9.0
_BUSY_WEAK_MARGIN_DB = 4.0  # Above `_HIGH_UTILIZATION`.
_CONFIRMED_ATTEMPT_COUNT = 3  # After this many attempts of a proof, its handheld has probably left.
_STAMP_ERROR_S = 0.2
_PROMPT_ATTEMPT_COUNT = 2  # After these, a teammate's packet also goes to the root.
_RETRY_DELAY_STEP_S = 4.0  # For each further attempt.
_ATTEMPT_COUNT_MAX = 6  # For a message at a root, which then retains it.
_TURNED_FLAG = REPEATED_FLAG  # The link layer uses it only for upward packets.


class _WeakHandheld(NamedTuple):
    """A handheld that confirms each proof in its own slot, which is cheaper than its likely inquiries."""

    address: int
    is_confirmation_due: bool = False


def measure_packet_wait_s(entries: list[QueueEntry], now_s: float) -> float:
    """Return how long the oldest of `entries` has waited for its first attempt."""
    return max((compute_age_s(e.queued_stamp, now_s) for e in entries if not e.attempt_count), default=0.0)


def _omit_silent_handhelds(entries: list[QueueEntry]) -> list[QueueEntry]:
    """Return `entries` with only one routine packet for each handheld that has stopped answering."""
    routine = [entry for entry in entries if needs_ack(entry) and not entry.is_emergency]
    probes = {e.next_hop: e for e in reversed(routine) if e.attempt_count >= _PROMPT_ATTEMPT_COUNT}
    return [entry for entry in entries if entry not in routine or probes.get(entry.next_hop, entry) == entry]


class CellServer:
    """The last cell frame was written at `sent_s`, and its window ends at `window_end_s`."""

    def __init__(self, station: Station) -> None:
        arena = station.context.arena
        self._station = station
        self._requests = RequestQueue(arena)
        self._weak_handhelds = AddressTable(
            arena, "cell_weak_handhelds", _WEAK_HANDHELD_COUNT, "?", _WeakHandheld
        )
        self._sequence = 0
        self.sent_s = self.grants_end_s = self.window_end_s = -math.inf
        self._access_served_s = -math.inf  # Random access has had the slots for the arrivals until then.

    @property
    def _is_busy(self) -> bool:
        return self._station.load.utilization > _HIGH_UTILIZATION

    def measure_wait_s(self, entries: list[QueueEntry], now_s: float) -> float:
        """Return how long the oldest request or item of `entries` has waited for its first attempt."""
        return max(self._requests.measure_wait_s(now_s), measure_packet_wait_s(entries, now_s))

    def has_emergency(self, entries: list[QueueEntry]) -> bool:
        return any(entry.is_emergency for entry in entries) or any(r.is_emergency for r in self._requests)

    def repeat_unconfirmed_proofs(self, now_s: float) -> None:
        """Call this when the slots of the last frame's grants have been received."""
        for handheld in self._weak_handhelds:
            if handheld.is_confirmation_due:
                self._weak_handhelds.put_record(_WeakHandheld(handheld.address))
                self._station.link.repeat_proofs(
                    handheld.address, now_s - self.sent_s + _STAMP_ERROR_S, now_s
                )

    def handle_unanswered_packets(self, now_s: float) -> None:
        """Reroute or retain the messages of handhelds that have probably left this cell."""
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
        is_aligned: bool,
        limit_s: float,
        now_s: float,
    ) -> tuple[bytes, bool]:
        """Send a cell frame whose window ends by `limit_s`. Return it, and whether it has a beacon."""
        station, timing, feedback = self._station, self._station.timing, self._station.link.feedback
        beacon = station.transceiver.create_due_beacon(now_s)
        acks, indications = feedback.list_acks(now_s), feedback.list_indications()
        ack_count = len(acks) + sum(request.needs_ack for request in self._requests)
        size_bytes = CELL_HEADER_BYTES + measure_beacon_bytes(beacon)
        size_bytes += measure_feedback_bytes(ack_count, len(indications))
        self._access_served_s = max(self._access_served_s, now_s - _ACCESS_DEBT_MAX_S)
        slot_rate_per_s = station.load.compute_slot_rate_per_s(now_s)
        slot_count = slot_rate_per_s * (min(limit_s, now_s + _WINDOW_S) - self._access_served_s)
        reserved_s = min(
            slot_count * timing.compute_slot_s(SLOT_PAYLOAD_BYTES[0]), _RESERVED_SHARE_MAX * (limit_s - now_s)
        )
        budget_type = AlignedBudget if is_aligned else FrameBudget
        budget = budget_type(timing, size_bytes, limit_s - now_s - timing.turnaround_s)
        due_entries = [e for e in _omit_silent_handhelds(entries) if not self._is_held(e, now_s)]
        candidates = station.list_candidates(due_entries, now_s)
        selected = self._fill_budget(budget, candidates, is_full, reserved_s, now_s)
        acks += self._requests.record_grants(budget.requesters, self._is_busy, now_s)
        omitted = [item.entry for item in candidates if item not in selected]
        station.load.record_wait(min(self.measure_wait_s(omitted, now_s), _WAIT_MAX_S), now_s)
        payload_bytes = measure_bytes(selected) - (len(selected) == 1)
        size_bytes = CELL_HEADER_BYTES + measure_beacon_bytes(beacon) + payload_bytes
        size_bytes += measure_feedback_bytes(len(acks), len(indications)) + GRANT_BYTES * len(budget.grants)
        size_bytes = budget.finish_grants(size_bytes)
        is_long = is_aligned or not (selected or budget.grants or acks)
        header = self._create_header(
            budget, frequency, size_bytes, slot_count, is_long, is_full, limit_s, now_s
        )
        # If the window lacks some of the slots that are due, the attempts must spread over all of them.
        level_min = math.log2(max(slot_count / BACKOFF_SLOT_COUNT, 1)) * (header.slot_count < slot_count)
        data = station.seal_frame(header, selected, beacon, now_s, acks, indications, level_min)
        station.modem.send_frame(data, now_s)
        station.transceiver.record_beacon(beacon, now_s)
        self._record_frame(header, selected, len(data), payload_bytes, now_s)
        served_s = self._access_served_s + header.slot_count / slot_rate_per_s
        self._access_served_s = min(served_s, self.window_end_s)
        return data, beacon is not None

    def _is_held(self, entry: QueueEntry, now_s: float) -> bool:
        """Return whether to delay `entry`, so that its attempts outlast a handheld's fade or search.

        A root with a backlog also delays an aggregate proof to merge more shares, which saves airtime.
        """
        if needs_ack(entry) and entry.attempt_count and not entry.is_emergency:
            delay_s = _RETRY_DELAY_STEP_S * (entry.attempt_count - _PROMPT_ATTEMPT_COUNT)
            return compute_age_s(entry.sent_stamp, now_s) < delay_s
        return (
            self._station.load.wait_s > _HOLD_WAIT_S
            and self._station.router.has_own_uplink
            and not (entry.attempt_count or entry.is_emergency)
            and compute_age_s(entry.queued_stamp, now_s) < _HOLD_S
            and (proof := parse_aggregate_proof(self._station.link.queue.read_packet(entry))) is not None
            and len(proof.shares) < SHARE_COUNT_MAX - 1
        )

    def _fill_budget(
        self,
        budget: FrameBudget,
        candidates: list[Candidate],
        is_full: bool,
        reserved_s: float,
        now_s: float,
    ) -> list[Candidate]:
        """Return the `candidates` that fit.

        They complete messages, so they precede `reserved_s` and grants.
        """
        requests = [r for r in self._requests.list_requests(now_s) if r.is_emergency or not is_full]
        budget.add_requests(request for request in requests if request.is_emergency)
        proofs = [item.entry for item in candidates if item.entry.kind == PacketKind.PROOF]
        if measure_packet_wait_s(proofs, now_s) < _STARVED_S:  # Otherwise a grant would add to their backlog.
            budget.add_requests(
                request
                for request in requests[:1]
                if request.measure_age_s(now_s) > _STARVED_S or request.measure_slack_s(now_s) < _STARVED_S
            )
        selected = [item for item in candidates[:1] if self._add_packet(item, budget)]
        budget.available_s -= _STARVED_SHARE * reserved_s
        selected += (item for item in candidates[1:] if self._add_packet(item, budget))
        budget.add_requests(  # A longer slot costs less than a further one.
            request
            for request in requests
            if request.address in budget.grants and request.measure_age_s(now_s) > -_MERGED_LEAD_S
        )
        budget.available_s -= (1 - _STARVED_SHARE) * reserved_s
        budget.add_requests(request for request in requests if request.measure_age_s(now_s) >= 0)
        return selected

    def _add_packet(self, candidate: Candidate, budget: FrameBudget) -> bool:
        """A packet that needs a confirmation also gets a grant, whose use confirms it."""
        entry, packet = candidate.entry, candidate.hop.packet
        if needs_ack(entry):
            grant_bytes = estimate_answer_bytes(packet, entry.attempt_count, self._is_busy)
            return budget.add_item(candidate.size_bytes, [entry.destination], grant_bytes)
        recipients = [] if entry.destination == NEARBY_ADDRESS else list_recipients(packet)
        handhelds = [
            handheld
            for handheld in dict.fromkeys(recipients)
            if entry.is_emergency
            or (entry.attempt_count < _CONFIRMED_ATTEMPT_COUNT and self._weak_handhelds.get_record(handheld))
        ]
        if is_added := budget.add_item(candidate.size_bytes, handhelds, 0):
            for handheld in handhelds:
                self._weak_handhelds.put_record(_WeakHandheld(handheld, is_confirmation_due=True))
        return is_added

    def _create_header(
        self,
        budget: FrameBudget,
        frequency: int,
        size_bytes: int,
        due_slot_count: float,
        is_long: bool,
        is_full: bool,
        limit_s: float,
        now_s: float,
    ) -> CellHeader:
        timing, load = self._station.timing, self._station.load
        start_s = now_s + timing.get_airtime_s(size_bytes) + timing.turnaround_s + budget.granted_s
        payload_bytes = SLOT_PAYLOAD_BYTES[-1]
        if is_full or self._is_busy or load.get_congestion_level(now_s) > _HIGH_LEVEL:
            payload_bytes = SLOT_PAYLOAD_BYTES[0]
        elif load.utilization > _MEDIUM_UTILIZATION:
            payload_bytes = SLOT_PAYLOAD_BYTES[1]
        access_s = max(due_slot_count * timing.compute_slot_s(payload_bytes), WINDOW_MIN_S)
        # Jitter prevents two relays whose frames have collided once from colliding in every window.
        window_s = _IDLE_WINDOW_S if is_long else _WINDOW_S
        window_s += self._station.context.random.uniform(-_WINDOW_JITTER_S, _WINDOW_JITTER_S)
        end_s = max(now_s + window_s, start_s + access_s)
        end_s = limit_s if limit_s - end_s < _REMAINDER_MIN_S else end_s
        while (index := SLOT_PAYLOAD_BYTES.index(payload_bytes)) and (
            due_slot_count * timing.compute_slot_s(payload_bytes) > _LARGE_SLOT_MARGIN * (end_s - start_s)
        ):
            payload_bytes = SLOT_PAYLOAD_BYTES[index - 1]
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
            pace=Pace(self._station.period_s, load.wait_s),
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
        for item in selected:
            if not needs_ack(item.entry) and item.entry.attempt_count in (0, _CONFIRMED_ATTEMPT_COUNT):
                for handheld in dict.fromkeys(list_recipients(item.hop.packet)):
                    if not ((weak := self._weak_handhelds.get_record(handheld)) and weak.is_confirmation_due):
                        link.feedback.add_indication(handheld, keeps_acks=True)
        link.record_attempts(
            [self._prepare_attempt(item.entry) for item in selected],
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

    def _prepare_attempt(self, entry: QueueEntry) -> QueueEntry:
        """A packet that has turned at this relay was queued without the id of a frame.

        A proof's count stays below the link layer's limits, because only its handheld causes more attempts.
        """
        if not needs_ack(entry):
            entry = entry._replace(attempt_count=min(entry.attempt_count, _CONFIRMED_ATTEMPT_COUNT - 1))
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
            self._resume_attempts(handheld, now_s)
        if header.inquiry_age_s:
            link.repeat_proofs(handheld, header.inquiry_age_s, now_s)
        is_accepted = station.accept_hops(frame, now_s)
        if is_accepted and (frame.hops or header.inquiry_age_s):
            link.feedback.add_ack(handheld, frame.frame_id, math.inf, now_s)
        self._requests.receive_slot(frame, header, now_s)
        if not frame.hops and station.load.wait_s > _UPDATE_WAIT_S:
            self._report_arrival(frame, now_s)

    def _report_arrival(self, frame: Frame, now_s: float) -> None:
        """Send the update of a new handheld that waits for a grant. Its packets would go to its last cell."""
        station, own_address = self._station, self._station.context.own_address
        if station.router.get_working_relay(frame.sender) != own_address:
            packet = Packet(PacketKind.ATTACH, frame.sender, UPLINK_ADDRESS, encode_addresses([frame.sender]))
            hop = Hop(packet, own_address, True, own_address, self._sequence % ATTEMPT_ID_COUNT)
            station.accept_hops(frame._replace(hops=[hop]), now_s)

    def _resume_attempts(self, handheld: int, now_s: float) -> None:
        """Restart the attempts of the unanswered packets for `handheld`, which is in range again."""
        link = self._station.link
        for entry in link.queue.list_entries():
            is_paused = entry.state == EntryState.WAITING or entry.is_retained_message
            is_last_hop = entry.next_hop == entry.destination == handheld
            if is_paused and is_last_hop and needs_ack(entry) and entry.attempt_count > 1:
                link.queue.store_entry(entry._replace(state=EntryState.WAITING, due_s=now_s, attempt_count=1))
                link.update_timers(now_s)

    def _record_margin(self, handheld: int, header: SlotHeader, margin_db: float | None) -> None:
        """Record the link's margin, and clear any confirmation that is due from `handheld`."""
        was_weak = self._weak_handhelds.get_record(handheld) is not None
        self._weak_handhelds.remove_record(handheld)
        limit_db = _STRONG_MARGIN_DB if was_weak else _WEAK_MARGIN_DB
        if self._is_busy:
            limit_db = _BUSY_WEAK_MARGIN_DB
        if header.inquiry_age_s or (margin_db is not None and margin_db < limit_db):
            self._weak_handhelds.put_record(_WeakHandheld(handheld))
