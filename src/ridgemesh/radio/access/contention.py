"""Channel access by the modem's carrier sense, with randomized backoff between attempts."""

import math

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.base import AccessParts, ChannelAccess
from ridgemesh.radio.access.cycle import FEEDBACK_TIMEOUT_S
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.routing.router import Router

_CONTENTION_FRAME_BYTES_MAX = 230
_PERSISTENCE = {Role.HANDHELD: 63, Role.RELAY: 127, Role.GATEWAY: 191}
_CONTENDER_COUNT_MAX = 12  # Among more contenders, the persistence falls in proportion.
# A gateway holds an acknowledgement for one backbone round trip, so that the proof shares its frame.
_GATEWAY_ACK_DELAY_S = 0.45
_ACK_TIMEOUT_S = 2.5
_BACKOFF_WINDOW_S = 3.0
_BACKOFF_EXPONENT_MAX = 3
_CROWD_BACKOFF_S = 12.0
_INQUIRY_TIMEOUT_S = 6.0
_INQUIRY_TIMEOUT_PER_HOP_S = 4.0
_RESPONSE_BYTES_MIN = 90
_RESPONSE_SPREAD_S = 1.0
_FORWARDING_BYTES = 14  # What a relay adds to a frame: addresses and acknowledgements.
_SILENT_WINDOW_COUNT_MAX = 4
# In a dense district, any relay's frame breaks most handhelds' frames, so the two start theirs in turns.
_DENSE_PERIOD_S = 20.0
_HANDHELD_TURN_S = 0.0, 4.5
_RELAY_TURN_S = 5.5, 17.0
_TURN_TOLERANCE_S = 0.5


class ContentionAccess(ChannelAccess):
    def __init__(self, parts: AccessParts, router: Router) -> None:
        super().__init__(parts)
        self._router = router
        self._is_handheld = self._context.role is Role.HANDHELD
        self._ack_delay_s = _GATEWAY_ACK_DELAY_S * (self._context.role is Role.GATEWAY)
        self._silent_since_s = self._silent_until_s = self._backoff_start_s = self._turn_s = -math.inf
        self._sent_bytes = 0
        self._backoff_unit_s = 0.0
        self._inquiry_timeout_s = _INQUIRY_TIMEOUT_S

    def get_timer(self) -> float:
        return max(self._get_due_s(), min(self._turn_s, self._link.emergency_due_s))

    def _get_due_s(self) -> float:
        link = self._link
        due_s = min(
            link.due_s,
            self._transceiver.standalone_due_s,
            link.inquiry.get_due_s(self._inquiry_timeout_s)
            if self._is_handheld
            else self._router.beacon_due_s,
        )
        if (ack_since_s := link.acks.urgent_since_s) < math.inf:
            return min(ack_since_s + self._ack_delay_s, max(due_s, ack_since_s))
        return max(due_s, self._silent_until_s, self._get_backoff_end_s())

    def handle_timer(self, now_s: float) -> None:
        if (
            self._router.neighbors.is_dense
            and self._link.emergency_due_s > now_s
            and self._wait_for_turn(now_s)
        ):
            return
        if limit_bytes := self._modem.request_frame_bytes(_CONTENTION_FRAME_BYTES_MAX, now_s):
            frame = self._transceiver.take_standalone_frame(now_s)
            if frame is None and now_s < self._get_due_s():
                return
            persistence = int(_PERSISTENCE[self._context.role] / self.compute_crowding())
            self._modem.transmit_frame(frame or self._build_frame(limit_bytes, now_s), persistence, now_s)

    def _wait_for_turn(self, now_s: float) -> bool:
        """Return False if this node's turn has come. Either way, select the next one."""
        time_scale = self._context.time_scale
        is_waiting = now_s > self._turn_s + _TURN_TOLERANCE_S
        start_s, end_s = _HANDHELD_TURN_S if self._is_handheld else _RELAY_TURN_S
        delay_s = (start_s - self._context.clock.get_mesh_time_s(now_s) / time_scale) % _DENSE_PERIOD_S
        self._turn_s = now_s + self._context.draw_delay_s(delay_s, delay_s + end_s - start_s)
        return is_waiting

    def _get_backoff_end_s(self) -> float:
        backoff_s = self._backoff_unit_s * (self.compute_crowding() - 1)
        return min(self._backoff_start_s + backoff_s, self._link.emergency_due_s)

    def compute_crowding(self) -> float:
        """Return the factor, at least 1, by which this node lowers its rate of attempts."""
        return max(self._router.contender_count / _CONTENDER_COUNT_MAX, 1)

    def _build_frame(self, limit_bytes: int, now_s: float) -> bytes:
        """Take packets for only one neighbor that answers, because two answers would collide."""
        link, transceiver = self._link, self._transceiver
        self._router.prepare_frame(now_s)
        if is_inquiry := now_s >= link.inquiry.get_due_s(self._inquiry_timeout_s):
            link.resend_messages(self._router.parent, now_s)
        builder = transceiver.start_frame(limit_bytes, None, now_s)
        entries = link.list_sendable_entries()
        neighbor = next((entry.next_hop for entry in entries if link.needs_ack(entry)), 0)
        if not self._router.neighbors.is_dense:
            entries = [entry for entry in entries if entry.next_hop == neighbor or not link.needs_ack(entry)]
        builder.add_packets(entries, builder.feedback_bytes + transceiver.measure_beacon_bytes(now_s))
        self._sent_bytes = limit_bytes - builder.room_bytes
        if self._is_handheld:
            return transceiver.finish_handheld_frame(builder, 0, is_inquiry, now_s)
        return transceiver.finish_relay_frame(builder, False, None, now_s)

    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None:
        """Stay silent while an overheard sender listens for a node that may be hidden from this one."""
        if (
            frame.hops
            and not self._router.neighbors.is_dense
            and all(hop.next_hop != self._context.own_address for hop in frame.hops)
        ):
            window_s = self._draw_response_window_s(size_bytes)
            if now_s >= self._silent_until_s:
                self._silent_since_s = now_s
            if now_s < self._silent_since_s + _SILENT_WINDOW_COUNT_MAX * window_s:
                self._silent_until_s = max(self._silent_until_s, now_s + window_s)

    def _draw_response_window_s(self, size_bytes: int) -> float:
        """A fixed window would put a child's next frame on its grandparent's acknowledgement every time."""
        parameters = self._context.parameters
        airtime_s = parameters.get_airtime_s(max(size_bytes + _FORWARDING_BYTES, _RESPONSE_BYTES_MIN))
        return parameters.latency_s + airtime_s + self._context.draw_delay_s(0, _RESPONSE_SPREAD_S)

    def handle_frame_end(self, now_s: float) -> None:
        self._silent_since_s, self._silent_until_s = (
            now_s,
            now_s + self._draw_response_window_s(self._sent_bytes),
        )
        if self._is_handheld:
            self._backoff_start_s, self._backoff_unit_s = (
                now_s,
                self._context.draw_delay_s(0, _CROWD_BACKOFF_S),
            )
        if parent := self._router.neighbors.get_neighbor(self._router.parent):
            timeout_s = _INQUIRY_TIMEOUT_S + _INQUIRY_TIMEOUT_PER_HOP_S * (1 + parent.cost)
            self._inquiry_timeout_s = (
                timeout_s + FEEDBACK_TIMEOUT_S * (parent.is_scheduled + 2 * self._router.neighbors.is_dense)
            ) * self._context.time_scale
        super().handle_frame_end(now_s)

    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float:
        context = self._context
        # A relay's backoff stalls its whole subtree, so it stays shorter than a handheld's.
        exponent = min(entry.attempt_count - 1, _BACKOFF_EXPONENT_MAX - (not self._is_handheld))
        window_s = _BACKOFF_WINDOW_S * 2.0 ** (exponent // 2 if entry.is_emergency else exponent)
        neighbor = self._router.neighbors.get_neighbor(entry.next_hop)
        wait_s = FEEDBACK_TIMEOUT_S / 2 if neighbor and neighbor.is_scheduled else _ACK_TIMEOUT_S
        if self._router.neighbors.is_dense and not entry.is_emergency:
            wait_s, window_s = 1.5 * _DENSE_PERIOD_S, 4 * window_s
        round_trip_s = 2 * (context.parameters.latency_s + context.parameters.jitter_s)
        return round_trip_s + context.draw_delay_s(wait_s + 0.3 * window_s, wait_s + window_s)
