"""A handheld in one cell: it follows the relay's windows, and sends in granted and random access slots."""

import math
from typing import NamedTuple

from ridgemesh.core.radio_packet import NEARBY_ADDRESS, PacketKind
from ridgemesh.radio.access.cells.deadlines import TIMELY_SLACK_MAX_S, Deadline, compute_deadline, get_grace_s
from ridgemesh.radio.access.cells.demand import DemandEstimator
from ridgemesh.radio.access.cells.modem import TunedModem
from ridgemesh.radio.access.cells.packets import Candidate, create_candidate, fill_frame, measure_bytes
from ridgemesh.radio.access.cells.selection import KnownCell
from ridgemesh.radio.access.cells.timing import (
    BACKOFF_SLOT_COUNT,
    GUARD_S,
    SLOT_HEADER_BYTES,
    OffsetFilter,
    SlotTiming,
)
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.link.feedback import INDICATION_COPY_COUNT, create_indication
from ridgemesh.radio.link.queue import EntryState
from ridgemesh.radio.wire.cell_headers import (
    CELL_SEQUENCE_MODULUS,
    REQUEST_BYTES,
    REQUEST_BYTES_MAX,
    SLOT_PAYLOAD_BYTES,
    SLOT_SEQUENCE_MODULUS,
    TIMESTAMP_MODULUS,
    TIMESTAMP_STEP_S,
    CellHeader,
    Pace,
    SlotAccess,
    SlotHeader,
    create_slot_id,
)
from ridgemesh.radio.wire.frame import Frame

_BLOCK_COUNT = 12
# A retry has priority over new attempts, until the failure count suggests that the relay decodes nothing.
_LEVEL_PER_FAILURE = 0.4
_FREE_FAILURE_COUNT = 5
_OWN_LEVEL_MAX = 5.5
_LOSSY_LEVEL_MAX = 1.0  # If it also misses cell frames, its link explains the failures.
_LATE_FAILURE_COUNT = 3
_CONGESTED_LEVEL = 1.0
_OVERDUE_LEVEL = 1.5
_BACKLOG_WAIT_S = 24.0
_OVERLOAD_WAIT_S = 60.0  # Most requests then miss their deadlines.
_GRANT_TIMEOUT_S = 50.0  # Plus a period, and twice the wait that the cell advertises.
_OVERLOAD_GRANT_TIMEOUT_S = 600.0
_ACK_TIMEOUT_S = 60.0  # The next cell frame nearly always acknowledges a packet sooner.
_LATENESS_MAX_S = 0.03  # A host that wakes later leaves its slot unused.
_EMERGENCY_BYTES_MAX = 70
_EMERGENCY_COPY_COUNT = 3  # Copies of a request, in the slots of one window.
_GAP_DELAY_S = 0.09  # By then, the relay's next frame has started, and a modem senses it.
_STANDING_EXCESS_BYTES = 20
_MISS_COUNT_MAX = 8
_INQUIRY_AGE_MAX_S = 150
_INDICATION_MASK = (1 << INDICATION_COPY_COUNT) - 1


def _classify_attempt(failure_count: int) -> SlotAccess:
    if failure_count >= _LATE_FAILURE_COUNT:
        return SlotAccess.LATE_RETRY
    return SlotAccess.RETRY if failure_count else SlotAccess.FIRST_ATTEMPT


class _Window(NamedTuple):
    """The random access slots of a cell frame."""

    sequence: int
    start_s: float
    slot_s: float
    slot_count: int
    payload_bytes: int
    congestion_level: float

    @property
    def end_s(self) -> float:
        return self.start_s + self.slot_s * self.slot_count

    @property
    def gap_s(self) -> float:
        """When an emergency's last request is due. Carrier sense holds it until the relay's next frame ends.

        Every answer to that frame waits for the modem's latency, so the request collides with none.
        """
        return self.end_s + _GAP_DELAY_S


class _SentFrame(NamedTuple):
    frame_id: bytes
    received_s: float  # The latest time at which it reaches the relay's host.
    header: SlotHeader


class SlotClient:
    """The state of one attachment to a cell. A frame is due at `slot_s`."""

    def __init__(
        self,
        parts: RadioParts,
        modem: TunedModem,
        timing: SlotTiming,
        relay: int,
        cell: KnownCell,
        failure_count: int,
        demand: DemandEstimator,
    ) -> None:
        self._context, self._link, self._transceiver = parts.context, parts.link, parts.transceiver
        self._modem, self._timing = modem, timing
        self.relay, self.cell = relay, cell
        self._filter = OffsetFilter(
            TIMESTAMP_MODULUS * TIMESTAMP_STEP_S, _BLOCK_COUNT, parts.context.parameters.jitter_s
        )
        self.window = _Window(0, -math.inf, 1.0, 0, 0, 0.0)
        self.slot_s = math.inf
        self._grant_bytes: int | None = None  # The size of the slot at `slot_s`, or None for random access.
        self._sent_frames: list[_SentFrame] = []  # The frames that await feedback.
        self._may_contend = False  # In the current window.
        self.failure_count = failure_count  # The frames since the last acknowledged one.
        self._skip_count: int | None = None  # The slots that remain of a backoff.
        self._request: SlotHeader | None = None  # The request that the relay has yet to grant.
        self._requested_s = -math.inf  # When the relay acknowledged `_request`.
        self._pace = Pace()
        self.wait_max_s = 0.0  # A message that has waited longer is overdue.
        self._demand = demand
        self.was_absent = False  # Since the last cell frame. Missed frames are then no sign of a weak link.
        self._copy_count = 0  # The copies of an emergency's request in the current window.
        self._miss_mask = 0  # Bit i is set if the cell frame `window.sequence - 1 - i` was missed.
        self._received_s = self._missed_since_s = self._inquiry_since_s = math.inf

    @property
    def is_congested(self) -> bool:
        """Whether collisions explain this handheld's failures."""
        return self.window.congestion_level >= _CONGESTED_LEVEL

    @property
    def _is_cell_busy(self) -> bool:
        return self.window.payload_bytes == SLOT_PAYLOAD_BYTES[0]

    @property
    def is_cell_overloaded(self) -> bool:
        """A further request would then only collide, so each handheld keeps one for all of its packets."""
        return self._pace.wait_s >= _OVERLOAD_WAIT_S

    @property
    def awaits_grant(self) -> bool:
        return self._request is not None

    @property
    def contention_due_s(self) -> float:
        """When `select_slot` is due. A new packet makes it earlier."""
        if not self._may_contend:
            return math.inf
        due_s = -math.inf if self._inquiry_since_s < math.inf else self._link.due_s
        due_s = min(due_s, self._transceiver.update_due_s)
        if request := self._request:
            # A backlog delays a grant until its deadline, and a standing request is not due at once.
            timeout_s = _GRANT_TIMEOUT_S + self._pace.period_s + 2 * self._pace.wait_s
            if self.is_cell_overloaded and not request.is_emergency:
                timeout_s = _OVERLOAD_GRANT_TIMEOUT_S
            is_delayed = request.is_standing or self._pace.wait_s >= _BACKLOG_WAIT_S
            due_s = max(due_s, self._requested_s + max(timeout_s, request.slack_s * is_delayed))
        return due_s if request and request.is_emergency else min(due_s, self._link.emergency_due_s)

    def receive_cell_frame(self, frame: Frame, header: CellHeader, frame_bytes: int, now_s: float) -> None:
        """Call this after the frame's packets have been delivered."""
        timing, own_address = self._timing, self._context.own_address
        assert frame.advertisement is not None
        written_s = timing.compute_write_time_s(frame_bytes, now_s)
        written_s -= self._filter.add_sample(written_s - header.timestamp * TIMESTAMP_STEP_S, False)
        miss_count = self._count_misses(header.sequence, now_s)
        start_s = written_s + timing.get_airtime_s(frame_bytes) + timing.turnaround_s
        self.slot_s, self._grant_bytes = math.inf, None
        for handheld, payload_bytes in header.grants:
            if handheld == own_address:
                self.slot_s, self._grant_bytes = start_s, payload_bytes
            start_s += timing.compute_slot_s(payload_bytes)
        self._pace = header.pace
        self.window = _Window(
            header.sequence,
            start_s,
            timing.compute_slot_s(header.slot_payload_bytes),
            header.slot_count,
            header.slot_payload_bytes,
            frame.advertisement.congestion_level,
        )
        if self._sent_frames or (frame.acks and self._link.queue.used_bytes):
            self._receive_feedback(frame, written_s, now_s)
        # After that many misses, the indications and the repeated grants may all have been lost.
        has_gap = miss_count >= INDICATION_COPY_COUNT
        if has_gap and self._grant_bytes is None and self._requested_s < now_s and not header.pace.wait_s:
            self._request = None
        if has_gap or (self._miss_mask and create_indication(own_address) in frame.indications):
            self._miss_mask = 0
            if self._link.list_entries(EntryState.ACCEPTED):
                self._inquiry_since_s = min(self._inquiry_since_s, self._missed_since_s)
        if self._inquiry_since_s < math.inf and not self._link.list_entries(EntryState.ACCEPTED):
            self._inquiry_since_s = math.inf
        if self._request and self._link.due_s <= now_s and self._has_outgrown_request(self._request, now_s):
            self._request = None
        has_emergency = self._link.emergency_due_s <= now_s
        self._may_contend = self._grant_bytes is None and (has_emergency or not self._sent_frames)
        self._copy_count = 0

    def _count_misses(self, sequence: int, now_s: float) -> int:
        """Return how many cell frames have passed since the last one that this handheld received."""
        miss_count = (sequence - self.window.sequence - 1) % CELL_SEQUENCE_MODULUS
        miss_count = min(miss_count, _MISS_COUNT_MAX) if self._received_s < math.inf else 0
        self.cell.record_misses(0 if self.was_absent else miss_count, 1, now_s)
        self.was_absent = False
        self._miss_mask = self._miss_mask << 1 + miss_count & _INDICATION_MASK
        if miss_count and not self._miss_mask:
            self._missed_since_s = self._received_s
        self._miss_mask |= (1 << miss_count) - 1 & _INDICATION_MASK
        self._received_s = now_s
        return miss_count

    def _receive_feedback(self, frame: Frame, written_s: float, now_s: float) -> None:
        """A frame is lost if a cell frame that was written after its arrival lacks the acknowledgement."""
        lost_ids, pending_frames = [], []
        for sent in self._sent_frames:
            if sent.frame_id in frame.acks or (sent.header.request_bytes and self._grant_bytes):
                self.failure_count = 0
                if sent.header.request_bytes:
                    self._request, self._requested_s = sent.header, now_s
                if sent.header.inquiry_age_s and sent.frame_id in frame.acks:
                    self._inquiry_since_s = math.inf
                lost_ids.append(sent.frame_id)
            elif written_s > sent.received_s:
                lost_ids.append(sent.frame_id)
                self.failure_count += not sent.header.is_granted
                is_miss = sent.header.is_granted or (self.failure_count > 1 and not self.is_congested)
                self.cell.record_misses(is_miss, 0, now_s)
            else:
                pending_frames.append(sent)
        self._sent_frames = pending_frames
        entries = self._link.list_entries(EntryState.SENT)
        self._link.settle_entries(
            [entry for entry in entries if entry.frame_ids in frame.acks],
            [entry for entry in entries if entry.frame_ids in lost_ids and entry.frame_ids not in frame.acks],
            self.relay,
            now_s,
        )

    def select_slot(self, earliest_s: float, now_s: float) -> None:
        """Take a random access slot from `earliest_s` on, or count the window's slots against the backoff."""
        window, self._may_contend = self.window, False
        first_index = max(math.ceil((min(earliest_s, window.end_s) - window.start_s) / window.slot_s), 0)
        if (slot_count := window.slot_count - first_index) <= 0:
            if self._link.emergency_due_s <= now_s and earliest_s < window.end_s:
                self.slot_s = window.gap_s
            return
        backoff_count = self._compute_backoff_count(now_s)
        if self._link.emergency_due_s <= now_s:
            # The first attempt takes one of the next two slots, which other handhelds choose no more often.
            self._skip_count = self._context.random.randrange(min(2 + self.failure_count, slot_count))
        elif self._skip_count is None or self._skip_count > backoff_count:
            self._skip_count = int(self._context.random.random() * max(slot_count, backoff_count))
        if self._skip_count >= slot_count:
            self._skip_count -= slot_count
        else:
            self.slot_s = window.start_s + (first_index + self._skip_count) * window.slot_s
            self._skip_count = None

    def _compute_backoff_count(self, now_s: float) -> float:
        """Return the backoff window in slots.

        The own failures count too, as a jammed relay has a low level.
        """
        level_max = _LOSSY_LEVEL_MAX if self._miss_mask else _OWN_LEVEL_MAX
        own_level = min(self.failure_count - _FREE_FAILURE_COUNT, level_max)
        level = self.window.congestion_level
        if self.is_congested and (candidates := self._list_candidates(now_s)):
            level += _OVERDUE_LEVEL * self._compute_deadline(candidates[0], now_s).is_overdue
        level -= _LEVEL_PER_FAILURE * min(self.failure_count, _LATE_FAILURE_COUNT)
        return BACKOFF_SLOT_COUNT * math.exp2(max(level, own_level, 0))

    def _list_candidates(self, now_s: float) -> list[Candidate]:
        """Every packet goes through the relay, even one for a teammate. Proofs precede messages."""
        candidates = [
            create_candidate(self._context, self._link, entry._replace(next_hop=self.relay), now_s)
            for entry in self._link.list_sendable_entries(now_s)
            if entry.destination != NEARBY_ADDRESS
        ]
        return sorted(
            candidates,
            key=lambda item: (
                item.rank[0],
                item.entry.kind != PacketKind.PROOF,
                # A bulk packet that is due has already waited, and would otherwise starve behind a backlog.
                self._compute_deadline(item, now_s).is_overdue and not item.entry.is_bulk,
                item.entry,
            ),
        )

    def _compute_deadline(self, candidate: Candidate, now_s: float) -> Deadline:
        is_for_handheld = self._context.is_handheld(candidate.entry.destination)
        return compute_deadline(candidate, is_for_handheld, self.wait_max_s, now_s)

    def _has_outgrown_request(self, request: SlotHeader, now_s: float) -> bool:
        """Return whether a packet waits for which the grant of `request` would be too small or too late."""
        candidates = self._list_candidates(now_s)
        if request.is_standing and any(
            item.size_bytes > request.request_bytes + _STANDING_EXCESS_BYTES
            or item.entry.kind != PacketKind.MESSAGE
            for item in candidates
        ):
            return True
        if self.is_cell_overloaded and not request.is_emergency:
            return False
        overdue_s = self._requested_s + request.slack_s + get_grace_s(request.request_bytes)
        is_overdue = now_s > overdue_s or request.slack_s > TIMELY_SLACK_MAX_S
        return is_overdue and not all(self._compute_deadline(item, now_s).is_overdue for item in candidates)

    def _add_request(
        self, header: SlotHeader, omitted: list[Candidate], free_bytes: int, now_s: float
    ) -> SlotHeader:
        """Request a grant for `omitted`, or a standing one. In a backlog, overdue packets go separately."""
        demand, wait_s = self._demand, self._pace.wait_s
        if not omitted:
            size_bytes = demand.compute_standing_bytes(wait_s, self.wait_max_s)
            if not (size_bytes and header.is_granted and self._is_cell_busy and free_bytes >= REQUEST_BYTES):
                return header
            slack_s = demand.compute_standing_slack_s(self.wait_max_s)
            return header._replace(request_bytes=size_bytes, is_standing=True, slack_s=round(slack_s))
        deadlines = {item: self._compute_deadline(item, now_s) for item in omitted}
        is_overdue, slack_s = min(deadlines.values())
        limit_bytes = min(REQUEST_BYTES_MAX, self._timing.frame_bytes_max - SLOT_HEADER_BYTES)
        if wait_s >= _BACKLOG_WAIT_S and not self.is_cell_overloaded:
            omitted = [item for item in omitted if deadlines[item].is_overdue == is_overdue]
        fitting = fill_frame(omitted, limit_bytes - REQUEST_BYTES)[0]
        size_bytes = measure_bytes(fitting) - (len(fitting) == 1) + REQUEST_BYTES
        size_bytes += demand.compute_padding_bytes(min(wait_s, slack_s))
        return header._replace(
            request_bytes=min(size_bytes, limit_bytes),
            is_emergency=any(item.entry.is_emergency for item in omitted),
            slack_s=round(slack_s),
        )

    def send_frame(self, now_s: float) -> bytes | None:
        """Send the packets that fit the slot at `slot_s`, and request a grant for the others."""
        start_s, self.slot_s = self.slot_s, math.inf
        is_granted = self._grant_bytes is not None
        is_in_gap = not is_granted and start_s == self.window.gap_s
        limit_bytes = self._grant_bytes or self.window.payload_bytes * (not (is_granted or is_in_gap))
        inquiry_age_s = 0
        if self._inquiry_since_s < math.inf:
            inquiry_age_s = min(math.ceil(now_s - self._inquiry_since_s) + 1, _INQUIRY_AGE_MAX_S)
        candidates = self._list_candidates(now_s)
        if not (is_granted or self._is_cell_busy) and candidates and candidates[0].entry.is_emergency:
            # Use further slots, because a grant would come only with the next cell frame.
            free_bytes = (
                self._timing.find_frame_bytes(self.window.end_s - GUARD_S - now_s) - SLOT_HEADER_BYTES
            )
            if candidates[0].size_bytes <= min(free_bytes, _EMERGENCY_BYTES_MAX):
                limit_bytes = max(limit_bytes, candidates[0].size_bytes)
        selected, omitted = fill_frame(candidates, limit_bytes)
        if omitted or inquiry_age_s:
            selected, omitted = fill_frame(candidates, limit_bytes - bool(inquiry_age_s) - REQUEST_BYTES)
        if now_s > start_s + _LATENESS_MAX_S:
            return None
        has_emergency = self._link.emergency_due_s <= now_s
        if not (is_granted or has_emergency) and (data := self._transceiver.take_standalone_frame(now_s)):
            self._modem.send_frame(data, now_s, senses_carrier=True)
            return data
        if not (is_granted or selected or omitted or inquiry_age_s):
            return None
        self._demand.record_messages(
            sum(item.entry.kind == PacketKind.MESSAGE and not item.entry.attempt_count for item in selected),
            now_s,
        )
        header = SlotHeader(
            self.relay,
            self.window.sequence % SLOT_SEQUENCE_MODULUS,
            SlotAccess.GRANTED if is_granted else _classify_attempt(self.failure_count),
            inquiry_age_s=inquiry_age_s,
        )
        free_bytes = limit_bytes - measure_bytes(selected) + (len(selected) == 1) - bool(inquiry_age_s)
        header = self._add_request(header, omitted, free_bytes, now_s)
        frame = Frame(self._context.own_address, [item.hop for item in selected], header=header)
        data, frame_id = self._transceiver.seal_frame(frame, now_s), create_slot_id(frame.sender, header)
        self._modem.send_frame(data, now_s, senses_carrier=is_in_gap)
        self._link.record_attempts(
            [item.entry for item in selected], frame_id, lambda _: now_s + _ACK_TIMEOUT_S, now_s
        )
        if (selected or header.request_bytes or inquiry_age_s) and not self._copy_count:
            received_s = now_s + self._timing.get_airtime_s(len(data)) + self._timing.turnaround_s
            self._sent_frames.append(_SentFrame(frame_id, received_s, header))
        self._request = None
        if header.is_emergency and not (is_granted or selected or is_in_gap):
            self._schedule_copy(start_s)
        return data

    def _schedule_copy(self, start_s: float) -> None:
        """Repeat an emergency's request of the slot at `start_s`. A packet would collide far more often."""
        window, self._copy_count = self.window, self._copy_count + 1
        start_s += window.slot_s * self._context.random.randint(1, 2)
        if self._copy_count < _EMERGENCY_COPY_COUNT and start_s + window.slot_s / 2 < window.end_s:
            self.slot_s = start_s
        else:
            self.slot_s = window.gap_s
