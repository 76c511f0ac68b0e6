"""The child's side of a visit: it tunes to its parent once a period, and responds to each poll."""

import math

from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.packets import fill_frame, measure_bytes
from ridgemesh.radio.access.cells.periods import compute_deadline_s
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.access.cells.polls import HISTORY_MASK, LINK_TIMEOUT_S, MEAN_GAIN, split_entries
from ridgemesh.radio.access.cells.station import Station, measure_beacon_bytes
from ridgemesh.radio.access.cells.timing import POLL_HEADER_BYTES, TRANSMIT_JITTER_S
from ridgemesh.radio.wire.cell_headers import (
    POLL_SEQUENCE_MODULUS,
    CellHeader,
    PollHeader,
    ResponseHeader,
    UnsolicitedHeader,
)
from ridgemesh.radio.wire.frame import Frame

_GUARD_S = 0.07
_MISS_GUARD_S = 0.3
_UNSYNCHRONIZED_GUARD_S = 1.5  # The mesh time of two neighbors differs by up to a second.
_LATE_GAIN = 0.2  # A poll that seems late may only have waited for a clear channel.
# Visits without a poll, and visits without any frame of the parent.
_MISS_COUNT_MAX, _SILENT_COUNT_MAX = 5, 3
_STRONG_MARGIN_DB = 6.0
_REJOIN_MISS_COUNT = 2  # A parent that then opens a window instead has probably lost the appointment.
_QUOTA_GAIN, _QUOTA_BYTES_MIN = 1.1, 100  # Times the bytes accepted in the last visit.
_QUOTA_VISIT_COUNT = 2
_STAY_EXCHANGE_COUNT, _PROBE_EXCHANGE_COUNT = 3, 1.5
_UPDATE_BYTES = 60  # The airtime, in bytes, of an update request with its preamble.
# While the parent is audible, a join allows for several lost requests, and then a period until the poll.
_JOIN_TIMEOUT_S, _HEARD_JOIN_TIMEOUT_S = 30.0, 60.0
_GAP_WEIGHT = 4  # A join request uses the gap after the window with the weight of this many slots.
_POLL_WAIT_MIN_S = 0.6  # A window that leaves less of the visit shows that no poll will follow.


class Visitor:
    """The next or current appointment is at `due_s`. `miss_count` counts the visits without a poll."""

    def __init__(self, station: Station) -> None:
        self._station = station
        self.is_visiting = self.needs_beacon = self._is_joining = False
        self._join_s = math.inf  # When a request to join is due.
        self.due_s = self._started_s = self._payload_s = 0.0
        self.duration_s = station.timing.exchange_s  # The mean duration of a visit.
        self._end_s, self._polled_s = math.inf, -math.inf
        self.parent = self.miss_count = self.frequency = self._sent_bytes = 0
        self._silent_count = 0  # The visits that have started since the parent's last frame.
        self._sequence = self._history = 0  # Of the polls, as in `ResponseHeader`.
        self._has_sent_beacon = self._has_sent_update = self._has_backlog = False
        self._backlog_count = 0  # The consecutive visits that have ended with a backlog.
        self._update_id = 0  # As for `UpdateOutbox.take_frame`.
        self._poll: PollHeader | None = None  # The poll that awaits a response.

    def apply_plan(self, plan: RelayPlan, is_kept: bool, origin_s: float, now_s: float) -> None:
        """With `is_kept`, the appointment and the period continue."""
        self._is_joining, self._join_s, self._poll, self.is_visiting = False, math.inf, None, False
        self.parent, self.frequency = plan.parent, plan.parent_frequency
        self.miss_count, self.needs_beacon, self._station.quota_bytes = 0, True, math.inf
        self._silent_count = _SILENT_COUNT_MAX - _MISS_COUNT_MAX
        if not is_kept:
            self.due_s = origin_s + (plan.appointment.offset_s if plan.appointment else 0)
            self._polled_s, self._station.period_s = -math.inf, plan.period_s
        self._skip_past_visits(now_s)

    def join_parent(self, parent: int, frequency: int, now_s: float) -> None:
        """Request an appointment from `parent`, and wait for its first poll."""
        self.parent, self.frequency = parent, frequency
        self._is_joining, self.needs_beacon, self._polled_s = True, True, -math.inf
        self.start_visit(now_s)
        self._end_s = now_s + _JOIN_TIMEOUT_S

    @property
    def has_lost_parent(self) -> bool:
        return self.miss_count >= _MISS_COUNT_MAX or (
            self._silent_count >= _SILENT_COUNT_MAX and not self.is_visiting
        )

    @property
    def has_been_polled(self) -> bool:
        return self._polled_s > -math.inf

    @property
    def timer_s(self) -> float:
        return -math.inf if self._poll else min(self._end_s, self._join_s)

    def _skip_past_visits(self, now_s: float) -> None:
        period_s = self._station.period_s
        self.due_s += period_s * max(math.ceil((now_s - self.due_s) / period_s), 0)

    @property
    def departure_s(self) -> float:
        """When the relay must leave its home frequency."""
        if not self.parent:
            return math.inf
        guard_s = min(_GUARD_S + _MISS_GUARD_S * self.miss_count, _UNSYNCHRONIZED_GUARD_S)
        guard_s = guard_s if self.has_been_polled else _UNSYNCHRONIZED_GUARD_S
        return self.due_s - guard_s - self._station.timing.retune_s

    def start_visit(self, now_s: float) -> None:
        self.is_visiting, self._started_s, self._poll = True, now_s, None
        self._payload_s = self._sent_bytes = 0
        self._silent_count += 1
        self._end_s = self.due_s + compute_deadline_s(self._station.period_s, has_contact=False)
        self._station.modem.change_frequency(self.frequency, now_s)

    def record_parent_frame(self, margin_db: float | None) -> None:
        """Fading can silence a weak link for several visits, and a parent that is no root can be away."""
        is_strong = margin_db is not None and margin_db >= _STRONG_MARGIN_DB
        is_reliable = is_strong and self._station.router.root == self.parent
        self._silent_count = 0 if is_reliable else _SILENT_COUNT_MAX - _MISS_COUNT_MAX

    def receive_cell_frame(self, header: CellHeader, now_s: float) -> None:
        timing = self._station.timing
        start_s = now_s + timing.compute_grants_s(header.grants)
        slot_s = timing.compute_slot_s(header.slot_payload_bytes)
        if self.is_visiting and not self._is_joining and self.miss_count >= _REJOIN_MISS_COUNT:
            self._is_joining, self.needs_beacon, self._end_s = True, True, now_s + _JOIN_TIMEOUT_S
        if self._is_joining:
            context = self._station.context
            self._end_s = min(
                now_s + _JOIN_TIMEOUT_S, max(self._end_s, self._started_s + _HEARD_JOIN_TIMEOUT_S)
            )
            # A request that waits for the end of the parent's next frame precedes every answer to that frame,
            # and so passes even if the handhelds' slots all collide.
            index = context.random.randrange(header.slot_count + _GAP_WEIGHT)
            gap_s = timing.turnaround_s - context.parameters.latency_s + 2 * context.parameters.sense_delay_s
            self._join_s = (
                start_s + slot_s * min(index, header.slot_count) + gap_s * (index >= header.slot_count)
            )
        elif self._has_contact or start_s + header.slot_count * slot_s + _POLL_WAIT_MIN_S > self._end_s:
            self._end_s = now_s

    def receive_other_poll(self, now_s: float) -> None:
        """A parent finishes one exchange before it starts another."""
        if self._has_contact:
            self._end_s = now_s

    @property
    def _has_contact(self) -> bool:
        """Whether the current or last visit has had a poll."""
        return self._polled_s > self._started_s

    def receive_poll(self, frame: Frame, header: PollHeader, frame_bytes: int, now_s: float) -> None:
        is_answered = (
            self._polled_s > self._started_s
            and header.sequence == (self._sequence + 1) % POLL_SEQUENCE_MODULUS
        )
        if not self.is_visiting or (header.is_probe and is_answered):
            return
        station, timing = self._station, self._station.timing
        delay_s = (station.context.parameters.jitter_s + TRANSMIT_JITTER_S) / 2
        error_s = timing.compute_write_time_s(frame_bytes, now_s) - delay_s - header.lateness_s - self.due_s
        is_predicted = self.has_been_polled and not (self.miss_count or self._is_joining)
        self.due_s += error_s * (_LATE_GAIN if is_predicted and error_s > 0 else 1)
        self._is_joining, self._join_s, station.period_s = False, math.inf, header.period_s
        self._payload_s += timing.get_airtime_s(frame_bytes) - timing.get_airtime_s(POLL_HEADER_BYTES)
        station.load.parent_price = header.price
        distance = (header.sequence - self._sequence) % POLL_SEQUENCE_MODULUS
        history = self._history << distance if now_s < self._polled_s + LINK_TIMEOUT_S else 0
        self._history = (history | station.forwarder.accept_hops(frame, now_s)) & HISTORY_MASK
        if self._has_sent_beacon and header.history << 1 >> distance & 1:
            self.needs_beacon = False
        entries = station.list_sent_entries(self.parent)
        taken, lost = split_entries(entries, header.sequence - 1, header.history)
        station.link.settle_entries(taken, lost, self.parent, now_s)
        self._sequence, self._polled_s, self._poll = header.sequence, now_s, header
        self.miss_count = 0
        if not (header.needs_response or frame.hops or frame.beacon):
            self._poll, self._end_s = None, now_s

    def handle_timer(self, home_frequency: int, needed_period_s: float, now_s: float) -> bytes | None:
        """Send the response that is due, or end the visit."""
        if self._poll:
            return self._send_update(self._poll, now_s) or self._send_response(
                self._poll, needed_period_s, now_s
            )
        station = self._station
        if now_s >= self._join_s:
            self._join_s = math.inf
            data = station.seal_frame(UnsolicitedHeader(self.parent, True, home_frequency), (), None, now_s)
            station.modem.send_frame(data, now_s, senses_carrier=True)
            return data
        duration_s = now_s - self._started_s + station.timing.retune_s
        station.load.activity_s[Activity.VISIT] += duration_s
        station.load.record_visit(duration_s, self._payload_s, station.period_s, now_s)
        if self._polled_s > self._started_s:
            self.duration_s += MEAN_GAIN * (min(duration_s, station.period_s) - self.duration_s)
            self._backlog_count = min(self._backlog_count + 1, _QUOTA_VISIT_COUNT) * self._has_backlog
            quota_bytes = max(_QUOTA_GAIN * self._sent_bytes, _QUOTA_BYTES_MIN)
            station.quota_bytes = quota_bytes if self._backlog_count == _QUOTA_VISIT_COUNT else math.inf
        self.miss_count += _MISS_COUNT_MAX if self._is_joining else self._polled_s < self._started_s
        self.is_visiting = self._is_joining = False
        self._join_s = math.inf
        self.due_s += station.period_s
        self._skip_past_visits(now_s - compute_deadline_s(station.period_s, has_contact=False))
        return None

    def _send_update(self, poll: PollHeader, now_s: float) -> bytes | None:
        """The frame takes its time from the grant. One that is longer delays the parent's next poll."""
        station = self._station
        if self._has_sent_update:
            return None
        data, self._update_id = station.updates.take_frame(self.parent.__eq__, self._update_id, now_s)
        if not data:
            return None
        station.modem.send_frame(data, now_s)
        duration_s = station.timing.get_airtime_s(poll.grant_bytes) - station.timing.get_airtime_s(len(data))
        self._poll = poll._replace(grant_bytes=station.timing.find_frame_bytes(duration_s))
        self._has_sent_update = True
        return data

    def _send_response(self, poll: PollHeader, needed_period_s: float, now_s: float) -> bytes:
        station, self._poll = self._station, None
        beacon = station.router.create_beacon(now_s) if self.needs_beacon else None
        if measure_beacon_bytes(beacon) > poll.grant_bytes:
            beacon = None
        entries = station.link.list_sendable_entries(now_s)
        candidates = station.list_link_candidates(entries, self.parent, True, now_s)
        # One emergency may exceed the grant, because the parent's carrier sense then holds its next poll.
        emergency_bytes = measure_bytes([item for item in candidates[:1] if item.entry.is_emergency])
        limit_bytes = max(poll.grant_bytes - measure_beacon_bytes(beacon), emergency_bytes)
        selected, omitted = fill_frame(candidates, limit_bytes)
        # After an update, the backlog asks for another poll, which the answer can precede.
        backlog_bytes = measure_bytes(omitted) + _UPDATE_BYTES * self._has_sent_update
        header = ResponseHeader(self.parent, poll.sequence, self._history, backlog_bytes, needed_period_s)
        data = station.seal_frame(header, selected, beacon, now_s)
        station.modem.send_frame(data, now_s)
        station.link.record_attempts(
            [item.entry for item in selected],
            poll.sequence.to_bytes(),
            lambda _: now_s + LINK_TIMEOUT_S,
            now_s,
        )
        self._has_sent_beacon, self._has_sent_update = beacon is not None, False
        timing = station.timing
        self._sent_bytes += measure_bytes(selected)
        self._payload_s += timing.get_airtime_s(measure_bytes(selected)) - timing.get_airtime_s(0)
        self._has_backlog = bool(omitted)
        # The next poll may be a long one that is lost, and a probe then follows it.
        timeout_s = timing.get_airtime_s(len(data)) + timing.get_airtime_s(timing.frame_bytes_max)
        self._end_s = min(
            self.due_s + compute_deadline_s(station.period_s, has_contact=True),
            now_s + timeout_s + _PROBE_EXCHANGE_COUNT * timing.exchange_s,
        )
        if not (poll.may_continue and (poll.has_backlog or backlog_bytes)):
            # For a confirmation, or after an emergency, it stays until the parent would have polled again.
            is_staying = emergency_bytes or (selected and poll.confirms)
            timeout_s = timing.get_airtime_s(poll.grant_bytes) + _STAY_EXCHANGE_COUNT * timing.exchange_s
            self._end_s = min(self._end_s, now_s + timeout_s * bool(is_staying))
        return data
