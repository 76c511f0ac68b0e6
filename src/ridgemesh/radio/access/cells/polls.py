"""The parent's side of a visit: it polls a child until neither has a backlog or the deadline passes."""

import math

from ridgemesh.radio.access.cells.children import ChildLink, ChildTable
from ridgemesh.radio.access.cells.load import Activity
from ridgemesh.radio.access.cells.packets import fill_frame, measure_bytes
from ridgemesh.radio.access.cells.periods import compute_deadline_s
from ridgemesh.radio.access.cells.station import Station, measure_beacon_bytes
from ridgemesh.radio.access.cells.timing import POLL_HEADER_BYTES, RESPONSE_HEADER_BYTES, TRANSMIT_JITTER_S
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.wire.cell_headers import (
    BACKLOG_BYTES_MAX,
    BACKLOG_STEP_BYTES,
    POLL_HISTORY_COUNT,
    POLL_SEQUENCE_MODULUS,
    PollHeader,
    ResponseHeader,
)
from ridgemesh.radio.wire.frame import Frame

HISTORY_MASK = (1 << POLL_HISTORY_COUNT) - 1
MEAN_GAIN = 1 / 8
LINK_TIMEOUT_S = 55.0  # A packet without a report by then counts as lost.

_POLL_COUNT_MAX = 6
_RETRY_COUNT_MAX = 1
_PERSISTENT_RETRY_COUNT_MAX = 3  # For an emergency, or while the child waits for a confirmation.
_PROBE_MARGIN_S = 0.05  # For the response to be sensed.
_TIMEOUT_GAIN = 1 / 32
# Responses are confirmed on a link with this share of timeouts, and while no relay needs a longer period.
_LOSSY_TIMEOUT_SHARE = 0.25
_SPARE_PERIOD_MAX_S = 14.0
_ANSWER_DELAY_S = 0.6  # With spare time or an emergency, a root delays its confirmation for the answers.
_REPEATED_BYTES_MAX = 60  # A longer payload waits until a response shows that it was lost.
_GRANT_BYTES_MIN = 136  # The longest packet.
_GRANT_GAIN = 2.2  # Times the mean response. The grant sets the timeout, so a larger one wastes time.
_RETRY_GRANT_SHARE = 0.3
_FULL_GRANT_BYTES = 60
# A long frame on a weak link can overlap an interferer's frame every time, which lengthens the backlog.
_SHRINK_FACTOR = 0.6
_GROWTH_BYTES = 80
_LIMIT_BYTES_MIN = _GRANT_BYTES_MIN
_DELAY_MAX_S = 1.4  # The most that a further poll may delay the next child.
_DEADLINE_MARGIN_S = 0.05
_OVERRUN_S = 1.5  # A response may end this long after the child's deadline.
_CONTINUATION_MARGIN_S = 0.5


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
    """`child` is the short address being polled, or 0."""

    def __init__(self, station: Station, children: ChildTable) -> None:
        self._station, self._children = station, children
        self.child = self._poll_bytes = self._poll_count = self._failure_count = 0
        self.timer_s = math.inf
        self._started_s = self._interval_s = self._payload_s = 0.0  # All three describe the visit.
        self._poll_end_s = self._response_timeout_s = 0.0
        self._long_response_s = 0.0  # A response of this duration probably implies a backlog.
        self._omitted_bytes = 0  # The bytes that did not fit the last poll.
        self._has_sent_update = False  # Since the last poll.
        self._has_spare_time = False
        self._is_poll_due = self._awaits_response = False
        self._probe: PollHeader | None = None  # It follows the poll that is on the air.
        self._probe_end_s = math.inf  # If the last frame is a probe: when it ends on a clear channel.
        # Of the last poll.
        self._has_beacon = self._has_backlog = self._may_continue = self._confirms = False

    @property
    def _has_contact(self) -> bool:
        return self._poll_count > self._failure_count

    @property
    def _was_probe_deferred(self) -> bool:
        return self._poll_end_s > self._probe_end_s + _PROBE_MARGIN_S

    def start_exchange(self, child: ChildLink, interval_s: float, now_s: float) -> None:
        """Start polling `child`, with `interval_s` as the time to its next appointment."""
        load = self._station.load
        self.child, self._started_s, self.timer_s, self._interval_s = child.address, now_s, now_s, interval_s
        self._payload_s = self._poll_count = self._failure_count = 0
        self._is_poll_due, self._awaits_response = True, False
        needed_s = max(child.needed_period_s, load.needed_period_s)
        self._has_spare_time = needed_s <= _SPARE_PERIOD_MAX_S

    def handle_timer(self, frequency: int, departure_s: float, now_s: float) -> bytes | None:
        """Send the next poll, or end the exchange. The relay must be free by `departure_s`."""
        child = self._children.get_record(self.child)
        assert child is not None
        if self._awaits_response and self._probe:
            return self._send_probe(child, self._probe, now_s)
        if self._awaits_response:
            child = self._handle_timeout(child, now_s)
        data = self._send_poll(child, frequency, departure_s, now_s) if self._is_poll_due else None
        if data is None:
            self._finish_exchange(child, now_s)
        return data

    def _send_probe(self, child: ChildLink, header: PollHeader, now_s: float) -> bytes:
        """Send the probe.

        Carrier sense defers it to the end of a response, which hides the modem's latency.
        """
        station, timing = self._station, self._station.timing
        header = header._replace(lateness_s=max(now_s - child.due_s, 0))
        data = station.seal_frame(header, (), None, now_s)
        station.modem.send_frame(data, now_s, senses_carrier=True)
        self._children.put_record(
            child._replace(sequence=header.sequence, history=header.history << 1 & HISTORY_MASK)
        )
        self._probe, self._probe_end_s = None, now_s + timing.get_airtime_s(len(data)) + TRANSMIT_JITTER_S
        self._response_timeout_s, self.timer_s = self._compute_timeout_s(0), math.inf
        return data

    def _compute_timeout_s(self, grant_bytes: int) -> float:
        timing = self._station.timing
        return (
            timing.latency_max_s
            + timing.turnaround_s
            + timing.get_airtime_s(RESPONSE_HEADER_BYTES + grant_bytes + 1)
        )

    def _handle_timeout(self, child: ChildLink, now_s: float) -> ChildLink:
        station = self._station
        station.load.activity_s[Activity.POLL_TIMEOUT] += now_s - self._poll_end_s
        self._failure_count += 1
        self._awaits_response = False
        sequence = (child.sequence - (self._probe_end_s < math.inf)) % POLL_SEQUENCE_MODULUS
        entries = [e for e in station.list_sent_entries(child.address) if e.frame_ids == sequence.to_bytes()]
        is_persistent = self._confirms or any(entry.is_emergency for entry in entries)
        retry_count_max = _PERSISTENT_RETRY_COUNT_MAX if is_persistent else _RETRY_COUNT_MAX
        is_long = self._poll_end_s - self._probe_end_s > self._long_response_s
        has_left = self._was_probe_deferred and not (
            is_persistent or (self._may_continue and (self._has_backlog or is_long))
        )
        self._is_poll_due = self._failure_count <= retry_count_max and not has_left
        if sum(entry.payload_bytes for entry in entries) > _REPEATED_BYTES_MAX:
            entries = [entry for entry in entries if entry.is_emergency]
        station.link.settle_entries([], entries, child.address, now_s)
        # Later timeouts may only show that the child has left.
        return self._record_loss(child) if self._failure_count == 1 else child

    @staticmethod
    def _record_loss(child: ChildLink) -> ChildLink:
        share = child.timeout_share + _TIMEOUT_GAIN * (1 - child.timeout_share)
        limit_bytes = round(child.limit_bytes * (_SHRINK_FACTOR if child.has_loss else 1))
        return child._replace(
            timeout_share=share, has_loss=True, limit_bytes=max(limit_bytes, _LIMIT_BYTES_MIN)
        )

    def _finish_exchange(self, child: ChildLink, now_s: float) -> None:
        station, duration_s = self._station, min(now_s - self._started_s, child.interval_s)
        station.load.record_visit(duration_s, self._payload_s, station.period_s, now_s)
        if self._has_contact:  # A visit that was too short moves the next appointment away.
            if backlog_bytes := min(child.backlog_bytes + self._omitted_bytes, BACKLOG_BYTES_MAX):
                duration_s += station.timing.get_airtime_s(backlog_bytes)
            child = child._replace(duration_s=child.duration_s + MEAN_GAIN * (duration_s - child.duration_s))
        if self._poll_count:
            lag_s = child.lag_s if child.miss_count else max(child.interval_s - self._interval_s, 0)
            miss_count = min(child.miss_count + (not self._has_contact), 255)
            child = child._replace(interval_s=self._interval_s, lag_s=lag_s, miss_count=miss_count)
        child = child._replace(due_s=child.due_s + child.interval_s)
        self._children.put_record(child.skip_appointments(now_s - child.interval_s))
        self.child, self.timer_s = 0, math.inf

    def _send_poll(self, child: ChildLink, frequency: int, departure_s: float, now_s: float) -> bytes | None:
        station, timing = self._station, self._station.timing
        interval_s = self._interval_s if self._has_contact else child.interval_s
        deadline_s = child.due_s + compute_deadline_s(interval_s, self._has_contact)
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
        candidates = station.list_link_candidates(entries, child.address, False, now_s)
        selected, omitted = fill_frame(
            candidates, min(free_bytes - measure_beacon_bytes(beacon), child.limit_bytes)
        )
        payload_bytes = measure_beacon_bytes(beacon) + measure_bytes(selected)
        # Unacknowledged packets may be lost. They count as backlog, to avoid a wait for the next visit.
        self._omitted_bytes = measure_bytes(omitted)
        self._has_backlog = bool(omitted or station.list_sent_entries(child.address))
        grant_bytes = self._plan_poll(child, payload_bytes, station.is_full(entries), departure_s, now_s)
        header = PollHeader(
            child.address,
            sequence=(child.sequence + 1) % POLL_SEQUENCE_MODULUS,
            history=child.history,
            price=station.load.link_price,
            frequency=frequency,
            period_s=self._interval_s,
            lateness_s=max(now_s - child.due_s, 0),
            grant_bytes=grant_bytes,
            has_backlog=self._has_backlog,
            may_continue=self._may_continue,
            confirms=self._confirms,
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
        self._response_timeout_s, self._probe, self._probe_end_s = (
            self._compute_timeout_s(grant_bytes),
            None,
            math.inf,
        )
        if self._uses_probe(child) and grant_bytes >= _GRANT_BYTES_MIN:
            self._response_timeout_s = timing.turnaround_s + _PROBE_MARGIN_S
            self._probe = header._replace(
                sequence=(header.sequence + 1) % POLL_SEQUENCE_MODULUS,
                history=header.history << 1 & HISTORY_MASK,
                grant_bytes=0,
                has_backlog=True,
                may_continue=True,
                confirms=True,
            )
        self._long_response_s = timing.get_airtime_s(grant_bytes - _REPEATED_BYTES_MAX)
        self._poll_count, self._poll_bytes = self._poll_count + 1, len(data)
        self._has_beacon, self._is_poll_due = beacon is not None, False
        self._awaits_response = bool(payload_bytes or header.needs_response)
        self.timer_s = math.inf if self._awaits_response else now_s
        return data

    def _plan_poll(
        self, child: ChildLink, payload_bytes: int, is_full: bool, departure_s: float, now_s: float
    ) -> int:
        """Decide what may follow a poll with `payload_bytes`, and return its grant."""
        timing = self._station.timing
        end_s = now_s + timing.get_airtime_s(POLL_HEADER_BYTES + payload_bytes) + TRANSMIT_JITTER_S
        deadline_s = child.due_s + compute_deadline_s(self._interval_s, has_contact=True)
        next_end_s = end_s + timing.exchange_s
        takes_packets = not self._has_contact or (self._may_continue and child.backlog_bytes > 0)
        expected_bytes = child.backlog_bytes + child.mean_response_bytes * (not self._has_contact)
        response_s = timing.get_airtime_s(
            round(min(expected_bytes, child.limit_bytes))
        ) - timing.get_airtime_s(0)
        has_time = next_end_s + response_s + _CONTINUATION_MARGIN_S < min(deadline_s, departure_s)
        self._may_continue = (
            has_time
            and self._poll_count + 1 < _POLL_COUNT_MAX
            and (self._has_backlog or (takes_packets and not is_full))
            and (
                not (self._has_contact or payload_bytes)
                or next_end_s < self._children.find_next_child(child.address)[0] + _DELAY_MAX_S
            )
        )
        self._confirms = (
            has_time
            and takes_packets
            and (self._has_spare_time or child.timeout_share > _LOSSY_TIMEOUT_SHARE)
            and not is_full
        )
        response_s = min(departure_s, deadline_s + _OVERRUN_S) - end_s - timing.latency_max_s
        grant_bytes = min(
            _FULL_GRANT_BYTES if is_full else self._estimate_demand_bytes(child),
            child.limit_bytes,
            timing.find_frame_bytes(response_s) - RESPONSE_HEADER_BYTES - 1,
        )
        return max(grant_bytes, BACKLOG_STEP_BYTES) if takes_packets else 0

    def _uses_probe(self, child: ChildLink) -> bool:
        """After a miss, the cause may be a probe that has not sensed the response."""
        return not (self._has_spare_time or child.miss_count)

    def _estimate_demand_bytes(self, child: ChildLink) -> int:
        if self._has_contact:  # The child has just reported its backlog.
            return child.backlog_bytes
        if self._uses_probe(child):
            return BACKLOG_BYTES_MAX
        demand_bytes = max(_GRANT_BYTES_MIN, child.backlog_bytes + _GRANT_GAIN * child.mean_response_bytes)
        return round(demand_bytes * (_RETRY_GRANT_SHARE if self._failure_count else 1))

    def _record_airtime(self, activity: Activity, header_bytes: int, frame_bytes: int) -> None:
        activity_s, get_airtime_s = self._station.load.activity_s, self._station.timing.get_airtime_s
        payload_s = get_airtime_s(frame_bytes) - get_airtime_s(header_bytes)
        activity_s[Activity.LINK_HEADERS] += get_airtime_s(header_bytes)
        activity_s[activity] += payload_s
        self._payload_s += payload_s

    def handle_frame_end(self, now_s: float) -> None:
        """Carrier sense can delay a poll, so its timeout starts when it has left."""
        timing = self._station.timing
        if self.child and self._awaits_response:
            self._poll_end_s, self.timer_s = now_s, now_s + self._response_timeout_s
            if self._was_probe_deferred:  # The response has ended.
                self.timer_s = now_s + max(timing.latency_max_s - timing.get_airtime_s(POLL_HEADER_BYTES), 0)

    def receive_response(self, frame: Frame, header: ResponseHeader, frame_bytes: int, now_s: float) -> None:
        """A late response delivers its packets, but only the last poll's response advances an exchange."""
        station, child = self._station, self._children.get_record(frame.sender)
        assert child is not None
        age = (child.sequence - header.sequence) % POLL_SEQUENCE_MODULUS
        is_probed = self._probe_end_s < math.inf and child.address == self.child
        is_current = age <= is_probed and child.address == self.child and self._awaits_response
        is_accepted = station.accept_hops(frame, now_s)
        taken, lost = split_entries(station.list_sent_entries(child.address), header.sequence, header.history)
        station.link.settle_entries(
            station.retain_messages(taken, now_s), [] if age > is_probed else lost, child.address, now_s
        )
        child = child._replace(
            history=(child.history | is_accepted << age) & HISTORY_MASK,
            backlog_bytes=header.backlog_bytes,
            needed_period_s=header.needed_period_s,
            limit_bytes=min(child.limit_bytes + _GROWTH_BYTES * (not lost), BACKLOG_BYTES_MAX),
            miss_count=0,
        )
        if is_current and is_probed and not age:  # The poll was lost, and the child waits for the next.
            child = self._record_loss(child)
            self._may_continue, self._is_poll_due, self._awaits_response, self.timer_s = (
                True,
                True,
                False,
                now_s,
            )
        elif is_current:
            mean_bytes = child.mean_response_bytes
            if self._poll_count <= self._failure_count + 1:
                mean_bytes += MEAN_GAIN * (frame_bytes - RESPONSE_HEADER_BYTES - mean_bytes)
            child = child._replace(
                timeout_share=child.timeout_share * (1 - _TIMEOUT_GAIN),
                has_loss=child.has_loss and max(frame_bytes, self._poll_bytes) < _LIMIT_BYTES_MIN,
                mean_response_bytes=mean_bytes,
                needs_beacon=child.needs_beacon and not self._has_beacon,
            )
            self._record_airtime(Activity.RESPONSE_PAYLOAD, RESPONSE_HEADER_BYTES, frame_bytes)
            airtime_s = station.timing.get_airtime_s(frame_bytes)
            station.load.activity_s[Activity.TURNAROUND] += max(now_s - self._poll_end_s - airtime_s, 0)
            is_continuing = self._may_continue and (self._has_backlog or header.backlog_bytes > 0)
            has_emergency = any(hop.packet.is_emergency for hop in frame.hops)
            is_confirming = (has_emergency or (self._confirms and bool(frame.hops))) and not is_continuing
            awaits_answers = station.router.has_own_uplink and (
                has_emergency or (is_confirming and self._has_spare_time)
            )
            self._is_poll_due, self._awaits_response = is_continuing or is_confirming, False
            self.timer_s = now_s + _ANSWER_DELAY_S * awaits_answers
        self._children.put_record(child)
