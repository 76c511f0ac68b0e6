"""The parent's side of a visit: it polls a child until neither has a backlog or the time is up."""

import math
from itertools import pairwise
from typing import NamedTuple

from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.packets import fill_frame, measure_bytes
from ridgemesh.radio.access.cells.plan import CHILD_COUNT_MAX, RelayPlan
from ridgemesh.radio.access.cells.station import Station, measure_beacon_bytes
from ridgemesh.radio.access.cells.timing import POLL_HEADER_BYTES, RESPONSE_HEADER_BYTES, TRANSMIT_JITTER_S
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.cell_headers import (
    BACKLOG_BYTES_MAX,
    POLL_HISTORY_COUNT,
    POLL_SEQUENCE_MODULUS,
    PollHeader,
    ResponseHeader,
)
from ridgemesh.radio.wire.frame import Frame

HISTORY_MASK = (1 << POLL_HISTORY_COUNT) - 1
LINK_TIMEOUT_S = 40.0  # A packet without a report by then counts as lost. No sequence number repeats so soon.

_POLL_COUNT_MAX = 4
_RETRY_COUNT_MAX = 1
_EMERGENCY_RETRY_COUNT_MAX = 3
_ABSENT_MISS_COUNT = 6  # After so many appointments without a response, a child must join again.
_JOINED_DEADLINE_SHARE = 0.4  # Of the period.
_REPEATED_BYTES_MAX = 60  # A longer payload waits until a response shows that it was lost.
_GRANT_BYTES_MIN = 136  # The longest packet.
_GRANT_GAIN = 2.2  # Times the mean response. The grant sets the timeout, so a larger one wastes time.
_RETRY_GRANT_SHARE = 0.3
_FULL_GRANT_BYTES = 60
_MEAN_GAIN = 1 / 8
# A long frame on a weak link can overlap an interferer's frame every time, which lengthens the backlog.
_SHRINK_FACTOR = 0.6
_GROWTH_BYTES = 40
_LIMIT_BYTES_MIN = _GRANT_BYTES_MIN
_DELAY_MAX_S = 1.4  # Of the next child, by a further poll.
_DEADLINE_MARGIN_S = 0.05
_OVERRUN_S = 1.5  # A response may end this long after the child's deadline.
_CONTINUATION_MARGIN_S = 0.5


class _Child(NamedTuple):
    address: int
    offset_s: float
    deadline_s: float
    period_index: int  # Of its next appointment.
    backlog_bytes: int = 0
    mean_response_bytes: float = 0.0
    limit_bytes: int = BACKLOG_BYTES_MAX
    sequence: int = 0  # Of the last poll.
    history: int = 0  # Bit i is set if the response to poll `sequence - i` was accepted.
    miss_count: int = 0
    needs_beacon: bool = True
    update_id: int = 0  # As for `UpdateOutbox.take_frame`.
    frequency: int = -1  # Its home frequency, once it has stated that.


def compute_joined_deadline_s(period_s: float) -> float:
    """Return the deadline of an appointment that no plan has."""
    return _JOINED_DEADLINE_SHARE * period_s


def split_entries(
    entries: list[QueueEntry], sequence: int, history: int
) -> tuple[list[QueueEntry], list[QueueEntry]]:
    """Return the accepted and the lost `entries`. Bit i of `history` reports on frame `sequence - i`."""
    accepted_ids = [
        ((sequence - index) % POLL_SEQUENCE_MODULUS).to_bytes()
        for index in range(POLL_HISTORY_COUNT)
        if history >> index & 1
    ]
    taken = [entry for entry in entries if entry.frame_ids in accepted_ids]
    return taken, [entry for entry in entries if entry not in taken]


class Poller:
    """`child` is the one that is being polled, or 0. Times count from `origin_s`, where period 0 starts."""

    def __init__(self, station: Station) -> None:
        self._station = station
        self._children = AddressTable(
            station.context.arena, "cell_children", CHILD_COUNT_MAX, "eeIHeHBBB?Bb", _Child
        )
        self.child = 0
        self.timer_s = math.inf
        self._period_s = self._started_s = self._poll_end_s = self._response_timeout_s = 0.0
        self._frequency = self._poll_count = self._failure_count = 0
        self._has_sent_update = False  # Since the last poll.
        self._has_beacon = self._has_backlog = self._may_continue = self._awaits_response = False

    def apply_plan(self, plan: RelayPlan, elapsed_s: float) -> None:
        self._frequency, self.child = plan.frequency, 0
        self._children.clear()
        for appointment in plan.children:
            self._children.put_record(_Child(*appointment, 0))
        self.restart_periods(plan.period_s, elapsed_s)

    def restart_periods(self, period_s: float, elapsed_s: float) -> None:
        """Continue with the first appointments after `elapsed_s` from the origin."""
        self._period_s = period_s
        for child in self._children:
            self._children.put_record(child._replace(period_index=self._find_period_index(child, elapsed_s)))

    def _find_period_index(self, child: _Child, elapsed_s: float) -> int:
        return max(math.ceil((elapsed_s - child.offset_s) / self._period_s), 0)

    def has_child(self, address: int) -> bool:
        child = self._children.get_record(address)
        return child is not None and child.miss_count < _ABSENT_MISS_COUNT

    def add_child(self, address: int, own_offset_s: float | None, elapsed_s: float) -> None:
        """Give a relay that asks to join its earlier appointment, or one in the longest gap of the period."""
        if (child := self._children.get_record(address)) is None:
            absent_children = [other.address for other in self._children if not self.has_child(other.address)]
            if self._children.is_full and not absent_children:
                return
            if self._children.is_full:
                self._children.remove_record(absent_children[-1])
            period_s = self._period_s
            offsets_s = [
                other.offset_s % period_s for other in self._children if self.has_child(other.address)
            ]
            offsets_s = sorted(offsets_s + ([] if own_offset_s is None else [own_offset_s])) or [0.0]
            gap_s, start_s = max(
                (end - start, start) for start, end in pairwise([*offsets_s, offsets_s[0] + period_s])
            )
            child = _Child(address, (start_s + gap_s / 2) % period_s, compute_joined_deadline_s(period_s), 0)
        period_index = self._find_period_index(child, elapsed_s)
        self._children.put_record(child._replace(period_index=period_index, miss_count=0, needs_beacon=True))

    def get_child_frequency(self, address: int) -> int:
        """Return -1 if it is unknown."""
        child = self._children.get_record(address)
        return child.frequency if child else -1

    def set_child_frequency(self, address: int, frequency: int) -> None:
        if child := self._children.get_record(address):
            self._children.put_record(child._replace(frequency=frequency))

    def request_beacons(self) -> None:
        for child in self._children:
            self._children.put_record(child._replace(needs_beacon=True))

    def _get_due_s(self, child: _Child) -> float:
        return child.offset_s + child.period_index * self._period_s

    def find_next_child(self, origin_s: float) -> tuple[float, int]:
        """Return the time and the child of the next appointment, apart from the current one."""
        appointments = (
            (origin_s + self._get_due_s(child), child.address)
            for child in self._children
            if child.address != self.child and child.miss_count < _ABSENT_MISS_COUNT
        )
        return min(appointments, default=(math.inf, 0))

    def start_exchange(self, child: int, now_s: float) -> None:
        self.child, self._started_s, self.timer_s = child, now_s, now_s
        self._poll_count = self._failure_count = 0
        self._awaits_response, self._may_continue = False, True

    def handle_timer(self, origin_s: float, departure_s: float, now_s: float) -> bytes | None:
        """Send the next poll, or end the exchange. The relay must be free by `departure_s`."""
        child = self._children.get_record(self.child)
        assert child is not None
        if self._awaits_response:
            child = self._handle_timeout(child, now_s)
        data = self._send_poll(child, origin_s, departure_s, now_s) if self._may_continue else None
        if data is None:
            self._finish_exchange(child, now_s - origin_s, now_s)
        return data

    def _handle_timeout(self, child: _Child, now_s: float) -> _Child:
        station = self._station
        station.load.activity_s[Activity.POLL_TIMEOUT] += now_s - self._poll_end_s
        self._failure_count += 1
        self._awaits_response = False
        entries = [
            e for e in station.list_sent_entries(child.address) if e.frame_ids == child.sequence.to_bytes()
        ]
        has_emergency = any(entry.is_emergency for entry in entries)
        self._may_continue = self._failure_count <= (
            _EMERGENCY_RETRY_COUNT_MAX if has_emergency else _RETRY_COUNT_MAX
        )
        if sum(entry.payload_bytes for entry in entries) > _REPEATED_BYTES_MAX:
            entries = [entry for entry in entries if entry.is_emergency]
        station.link.settle_entries([], entries, child.address, now_s)
        return child._replace(limit_bytes=max(round(child.limit_bytes * _SHRINK_FACTOR), _LIMIT_BYTES_MIN))

    def _finish_exchange(self, child: _Child, elapsed_s: float, now_s: float) -> None:
        self._station.load.record_work(now_s - self._started_s, now_s)
        period_index = max(child.period_index + 1, math.floor((elapsed_s - child.offset_s) / self._period_s))
        miss_count = min(child.miss_count + (0 < self._poll_count == self._failure_count), 255)
        self._children.put_record(child._replace(period_index=period_index, miss_count=miss_count))
        self.child, self.timer_s = 0, math.inf

    def _send_poll(self, child: _Child, origin_s: float, departure_s: float, now_s: float) -> bytes | None:
        station, timing = self._station, self._station.timing
        due_s = origin_s + self._get_due_s(child)
        deadline_s = due_s + child.deadline_s
        last_end_s = min(
            deadline_s - timing.latency_max_s - _DEADLINE_MARGIN_S, departure_s - timing.exchange_s
        )
        free_bytes = timing.find_frame_bytes(last_end_s - now_s) - POLL_HEADER_BYTES
        if free_bytes < 0:
            return None
        if free_bytes > _GRANT_BYTES_MIN and not self._has_sent_update:
            data, update_id = station.updates.take_frame(child.address.__eq__, child.update_id, now_s)
            if data:
                self._children.put_record(child._replace(update_id=update_id))
                station.modem.send_frame(data, now_s, senses_carrier=True)
                self._has_sent_update, self.timer_s = True, now_s
                return data
        self._has_sent_update = False
        beacon = station.router.create_beacon(now_s) if child.needs_beacon else None
        if measure_beacon_bytes(beacon) > free_bytes:
            beacon = None
        entries = station.link.list_sendable_entries(now_s)
        candidates = station.list_candidates([e for e in entries if e.next_hop == child.address], now_s)
        selected, omitted = fill_frame(
            candidates, min(free_bytes - measure_beacon_bytes(beacon), child.limit_bytes)
        )
        size_bytes = POLL_HEADER_BYTES + measure_beacon_bytes(beacon) + measure_bytes(selected)
        end_s = now_s + timing.get_airtime_s(size_bytes) + TRANSMIT_JITTER_S
        is_full = station.is_full(entries)
        response_s = min(departure_s, deadline_s + _OVERRUN_S) - end_s - timing.latency_max_s
        grant_bytes = min(
            _FULL_GRANT_BYTES if is_full else self._estimate_demand_bytes(child),
            child.limit_bytes,
            max(timing.find_frame_bytes(response_s) - RESPONSE_HEADER_BYTES - 1, 0),
        )
        is_empty = self._poll_count == self._failure_count and not selected
        self._poll_count += 1
        next_end_s = end_s + timing.exchange_s
        self._may_continue = (
            self._poll_count < _POLL_COUNT_MAX
            and not is_full
            and (is_empty or next_end_s < self.find_next_child(origin_s)[0] + _DELAY_MAX_S)
            and next_end_s + _CONTINUATION_MARGIN_S < min(deadline_s, departure_s)
        )
        self._has_backlog = bool(
            omitted or (self._failure_count and station.list_sent_entries(child.address))
        )
        header = PollHeader(
            child.address,
            sequence=(child.sequence + 1) % POLL_SEQUENCE_MODULUS,
            history=child.history,
            price=station.load.link_price,
            frequency=self._frequency,
            period_s=self._period_s,
            lateness_s=max(now_s - due_s, 0),
            grant_bytes=grant_bytes,
            has_backlog=self._has_backlog,
            may_continue=self._may_continue,
        )
        data = station.seal_frame(header, selected, beacon, now_s)
        station.modem.send_frame(data, now_s, senses_carrier=True)
        station.link.record_attempts(
            [item.entry for item in selected],
            header.sequence.to_bytes(),
            lambda _: now_s + LINK_TIMEOUT_S,
            now_s,
        )
        self._children.put_record(
            child._replace(sequence=header.sequence, history=child.history << 1 & HISTORY_MASK)
        )
        self._record_airtime(Activity.POLL_PAYLOAD, POLL_HEADER_BYTES, len(data))
        self._response_timeout_s = timing.latency_max_s + timing.turnaround_s
        self._response_timeout_s += timing.get_airtime_s(RESPONSE_HEADER_BYTES + grant_bytes + 1)
        self._has_beacon, self._awaits_response, self.timer_s = beacon is not None, True, math.inf
        return data

    def _estimate_demand_bytes(self, child: _Child) -> int:
        if self._poll_count > self._failure_count:  # The child has just reported its backlog.
            return child.backlog_bytes
        demand_bytes = max(_GRANT_BYTES_MIN, child.backlog_bytes + _GRANT_GAIN * child.mean_response_bytes)
        return round(demand_bytes * (_RETRY_GRANT_SHARE if self._failure_count else 1))

    def _record_airtime(self, activity: Activity, header_bytes: int, frame_bytes: int) -> None:
        activity_s, get_airtime_s = self._station.load.activity_s, self._station.timing.get_airtime_s
        activity_s[Activity.LINK_HEADERS] += get_airtime_s(header_bytes)
        activity_s[activity] += get_airtime_s(frame_bytes) - get_airtime_s(header_bytes)

    def handle_frame_end(self, now_s: float) -> None:
        """Carrier sense can delay a poll, so its timeout starts when it has left."""
        if self.child and self._awaits_response:
            self._poll_end_s, self.timer_s = now_s, now_s + self._response_timeout_s

    def receive_response(self, frame: Frame, header: ResponseHeader, frame_bytes: int, now_s: float) -> None:
        """A late response still delivers its packets, but only that to the last poll advances an exchange."""
        station, child = self._station, self._children.get_record(frame.sender)
        assert child is not None
        age = (child.sequence - header.sequence) % POLL_SEQUENCE_MODULUS
        is_accepted = station.accept_hops(frame, now_s)
        taken, lost = split_entries(station.list_sent_entries(child.address), header.sequence, header.history)
        station.link.settle_entries(
            station.retain_messages(taken, now_s), [] if age else lost, child.address, now_s
        )
        child = child._replace(
            history=(child.history | is_accepted << age) & HISTORY_MASK,
            backlog_bytes=header.backlog_bytes,
            limit_bytes=min(child.limit_bytes + _GROWTH_BYTES, BACKLOG_BYTES_MAX),
            miss_count=0,
        )
        if not age and child.address == self.child and self._awaits_response:
            mean_bytes = child.mean_response_bytes
            if self._poll_count <= self._failure_count + 1:
                mean_bytes += _MEAN_GAIN * (frame_bytes - RESPONSE_HEADER_BYTES - mean_bytes)
            child = child._replace(
                mean_response_bytes=mean_bytes, needs_beacon=child.needs_beacon and not self._has_beacon
            )
            self._record_airtime(Activity.RESPONSE_PAYLOAD, RESPONSE_HEADER_BYTES, frame_bytes)
            airtime_s = station.timing.get_airtime_s(frame_bytes)
            station.load.activity_s[Activity.TURNAROUND] += now_s - self._poll_end_s - airtime_s
            self._may_continue &= self._has_backlog or header.backlog_bytes > 0
            self._awaits_response, self.timer_s = False, now_s
        self._children.put_record(child)
