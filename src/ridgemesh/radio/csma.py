"""Channel access by the modem's carrier sense, with randomized backoff between attempts."""

import math
from random import Random

from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.dense import DenseCycle
from ridgemesh.radio.neighbors import NeighborTable
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import QueueEntry
from ridgemesh.radio.transceiver import Transceiver

_FRAME_BYTES_MAX = 230  # Two forwarded joins.
_PERSISTENCE = {Role.HANDHELD: 63, Role.RELAY: 127, Role.GATEWAY: 191}
_DENSE_FRAME_BYTES_MAX = 400
_DENSE_RELAY_BACKOFF_CYCLES_MAX = 4
_DENSE_LEVEL_TOLERATED = 1  # Packets that only await their turn also raise the congestion level.
_DENSE_HANDHELD_PERSISTENCE = 191
_DENSE_PERSISTENCE = 39  # Many relays wait for the end of the same frame.
_IMMEDIATE_PERSISTENCE = 255  # Also skips carrier sense.
_SHORT_FRAME_BYTES = 16
_SLOT_S = 0.05
# A gateway holds an acknowledgement for one backbone round trip, so that the proof shares its frame.
_GATEWAY_ACK_DELAY_S = 0.45
_ACK_TIMEOUT_S = 2.5
_BACKOFF_WINDOW_S = 3.0
_BACKOFF_GROWTH = 2.0
_BACKOFF_EXPONENT_MAX = 3
# A relay's backoff stalls its whole subtree, and must stay within the lifetime of the duplicate filter.
_RELAY_BACKOFF_EXPONENT_MAX = 2
# The first window is shorter than two frames, so hidden senders that stayed in it would collide for a minute.
_EMERGENCY_BACKOFF_ATTEMPT_COUNT = 3
_RESPONSE_BYTES_MIN = 90
_RESPONSE_SPREAD_S = 1.0
_FORWARDING_BYTES = 10  # What a relay adds to a frame: addresses and acknowledgements.
_SILENT_WINDOW_COUNT_MAX = 4
# For each congestion level, the probability that a handheld transmits instead of waiting another interval.
_TRAFFIC_ADMISSION = 0.55
_JOINING_ADMISSION = 0.2
_DEFERRAL_S = 4.0
_JOINING_KINDS = (PacketKind.ATTACH, PacketKind.SURVEY, PacketKind.GATEWAY_CONTROL)
_READY_TIMEOUT_S = 15.0
_ACCESS_DELAY_ESTIMATE_S = 0.8  # Replaces READY on a modem that sends none.


class CsmaAccess:
    """Keeps one frame in the modem at a time, so that later items can still be aggregated or withdrawn."""

    def __init__(
        self,
        role: Role,
        transceiver: Transceiver,
        neighbors: NeighborTable,
        dense_cycle: DenseCycle,
        modem: ModemPort,
        parameters: RadioParameters,
        random: Random,
    ) -> None:
        self._transceiver = transceiver
        self._link = transceiver.link
        self._neighbors = neighbors
        self._dense_cycle = dense_cycle
        self._modem = modem
        self._parameters = parameters
        self._random = random
        self._time_scale = compute_time_scale(parameters)
        self._is_handheld = role is Role.HANDHELD
        self._ack_delay_s = _GATEWAY_ACK_DELAY_S if role is Role.GATEWAY else 0.0
        self._backoff_exponent_max = (
            _BACKOFF_EXPONENT_MAX if self._is_handheld else _RELAY_BACKOFF_EXPONENT_MAX
        )
        self._persistence = _PERSISTENCE[role]
        self._frame_timeout_s = math.inf  # Finite while a frame is in the modem.
        self._slot_frame_count = 0  # Frames sent at once whose READY is outstanding.
        self._silent_since_s = self._silent_until_s = -math.inf
        self.scheduled_parent = 0  # A parent that acknowledges only in its slots, within `slot_wait_s`.
        self.slot_wait_s = 0.0
        self.modem_reports_ready = False
        self.airtime_s = 0.0
        self._configure_modem(self._persistence)

    @property
    def is_modem_occupied(self) -> bool:
        return self._frame_timeout_s < math.inf

    def get_timer(self) -> float:
        if self._frame_timeout_s < math.inf:
            return self._frame_timeout_s
        due_s, ack_since_s = self._link.packet_due_s, self._link.acks.urgent_since_s
        if self._neighbors.uses_turns:
            due_s = min(due_s, ack_since_s, self._transceiver.control_due_s)
            return min(max(due_s, self._dense_cycle.due_s), self._get_preemption_due_s())
        if ack_since_s < math.inf:
            return min(ack_since_s + self._ack_delay_s, max(due_s, ack_since_s))
        if (control_due_s := self._transceiver.control_due_s) < due_s:
            due_s = control_due_s
        return due_s if due_s > self._silent_until_s else self._silent_until_s

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._frame_timeout_s:
            self._slot_frame_count = 0
            self._finish_frame(now_s)
        if now_s < self.get_timer():
            return
        if self._neighbors.uses_turns:
            if now_s >= self._get_preemption_due_s() or self._claim_dense_turn(now_s):
                persistence = _DENSE_HANDHELD_PERSISTENCE if self._is_handheld else _DENSE_PERSISTENCE
                self._send_due_items(_DENSE_FRAME_BYTES_MAX, persistence, now_s)
        elif not self._defer_to_congestion(now_s):
            # A beacon that waited for the channel would give a joining node a time that misses every slot.
            is_immediate = (
                self._transceiver.is_scheduled_beacon_due(now_s) and now_s < self._link.packet_due_s
            )
            persistence = _IMMEDIATE_PERSISTENCE if is_immediate else self._persistence
            self._send_due_items(_FRAME_BYTES_MAX, persistence, now_s)

    def _get_preemption_due_s(self) -> float:
        """Return when an emergency is due for its first attempt, which does not wait for a dense turn."""
        entries = self._link.queue.list_entries()
        due_times_s = (entry.due_s for entry in entries if entry.is_emergency and not entry.attempt_count)
        return max(min(due_times_s, default=math.inf), self._link.packet_due_s)

    def _claim_dense_turn(self, now_s: float) -> bool:
        entries = self._link.queue.list_entries()
        size_bytes = _SHORT_FRAME_BYTES + sum(entry.payload_bytes for entry in entries)
        if not self._dense_cycle.claim_turn(self._parameters.get_airtime_s(size_bytes), now_s):
            return False
        if self._link.acks.urgent_since_s < math.inf or any(entry.is_emergency for entry in entries):
            self._dense_cycle.reset_backoff()
        return not self._defer_to_congestion(now_s)

    def _send_due_items(self, limit_bytes: int, persistence: int, now_s: float) -> None:
        frame = self._transceiver.build_frame(min(limit_bytes, self._parameters.mtu_bytes), now_s)
        if frame is not None:
            delay_s = _READY_TIMEOUT_S if self.modem_reports_ready else _ACCESS_DELAY_ESTIMATE_S
            self._frame_timeout_s = (
                now_s + self._parameters.get_airtime_s(len(frame)) + delay_s * self._time_scale
            )
            self._transmit_frame(frame, persistence)

    def transmit_at_once(self, frame: bytes) -> None:
        """Send a frame whose slot is booked. Carrier sense would defer to frames that may share the slot."""
        self._slot_frame_count += 1
        self._transmit_frame(frame, _IMMEDIATE_PERSISTENCE)

    def _transmit_frame(self, frame: bytes, persistence: int) -> None:
        if persistence != self._modem_persistence:
            self._configure_modem(persistence)
        self.airtime_s += self._parameters.get_airtime_s(len(frame))
        self._modem.transmit_frame(frame)

    def _configure_modem(self, persistence: int) -> None:
        self._modem_persistence: int = persistence
        slot_s = max(_SLOT_S, self._parameters.sense_delay_s + 0.01)
        self._modem.configure_access(persistence, slot_s, persistence == _IMMEDIATE_PERSISTENCE)

    def _defer_to_congestion(self, now_s: float) -> bool:
        """Let a handheld skip a turn, with a probability that rises with the congestion around it."""
        level = self._transceiver.congestion.get_level(now_s)
        level -= _DENSE_LEVEL_TOLERATED * self._neighbors.uses_turns
        if level <= 0 or not self._is_handheld or self._link.acks.urgent_since_s < math.inf:
            return False
        entries = self._link.queue.list_entries()
        if any(entry.is_emergency for entry in entries):
            return False
        has_traffic = any(entry.kind not in _JOINING_KINDS for entry in entries)
        if self._random.random() < (_TRAFFIC_ADMISSION if has_traffic else _JOINING_ADMISSION) ** level:
            return False
        self._silent_since_s = -math.inf
        self._silent_until_s = now_s + self._random.uniform(0.5, 1.5) * _DEFERRAL_S * self._time_scale
        return True

    def handle_modem_ready(self, now_s: float) -> None:
        self.modem_reports_ready = True
        if self._slot_frame_count:
            self._slot_frame_count -= 1
        else:
            self._finish_frame(now_s)

    def defer_until(self, time_s: float) -> None:
        if time_s > self._silent_until_s:
            self._silent_until_s = time_s

    def defer_to_response(self, size_bytes: int, now_s: float) -> None:
        """Stay silent while an overheard sender listens for a node that may be hidden from this one."""
        window_s = self._draw_response_window_s(size_bytes)
        if now_s >= self._silent_until_s:
            self._silent_since_s = now_s
        if now_s < self._silent_since_s + _SILENT_WINDOW_COUNT_MAX * window_s:
            self.defer_until(now_s + window_s)

    def _draw_response_window_s(self, size_bytes: int) -> float:
        """A fixed window would put a child's next frame on its grandparent's acknowledgement every time."""
        airtime_s = self._parameters.get_airtime_s(max(size_bytes + _FORWARDING_BYTES, _RESPONSE_BYTES_MIN))
        return (
            self._parameters.latency_s
            + airtime_s
            + self._random.uniform(0, _RESPONSE_SPREAD_S) * self._time_scale
        )

    def _finish_frame(self, now_s: float) -> None:
        self._frame_timeout_s = math.inf
        self._silent_since_s = now_s
        self._silent_until_s = now_s + self._draw_response_window_s(0)
        round_trip_s = 2 * (self._parameters.latency_s + self._parameters.jitter_s)
        backoff_share = self._random.uniform(0.3, 1)

        def get_due_s(entry: QueueEntry) -> float:
            if self._neighbors.uses_turns:  # The acknowledgement precedes this node's next turn.
                limit = 0 if entry.is_emergency or self._is_handheld else _DENSE_RELAY_BACKOFF_CYCLES_MAX
                cycle_count = min(entry.attempt_count - 1, limit)
                return now_s + (0.3 + backoff_share * cycle_count) * self._dense_cycle.period_s
            if entry.is_emergency:
                exponent = int(entry.attempt_count >= _EMERGENCY_BACKOFF_ATTEMPT_COUNT)
            else:
                exponent = min(entry.attempt_count - 1, self._backoff_exponent_max)
            backoff_s = backoff_share * _BACKOFF_WINDOW_S * _BACKOFF_GROWTH**exponent
            # Only an ATTACH is attempted this often; it slows down while no relay answers.
            backoff_s += min(5 * max(0, entry.attempt_count - 10), 120)
            ack_wait_s = (
                0.0 if entry.is_emergency or entry.next_hop != self.scheduled_parent else self.slot_wait_s
            )
            return now_s + ack_wait_s + round_trip_s + (_ACK_TIMEOUT_S + backoff_s) * self._time_scale

        self._link.start_ack_timers(get_due_s)
