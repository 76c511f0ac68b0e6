"""Channel access by the modem's carrier sense, with randomized backoff between attempts."""

import math
from random import Random

from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.neighbors import NeighborTable
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import QueueEntry
from ridgemesh.radio.transceiver import Transceiver

_FRAME_BYTES_MAX = 230  # Two forwarded joins.
_PERSISTENCE = {Role.HANDHELD: 63, Role.RELAY: 127, Role.GATEWAY: 191}
_DENSE_PERSISTENCE = 15  # Many relays wait for the end of the same frame.
_IMMEDIATE_PERSISTENCE = 255  # Also skips carrier sense.
_SLOT_S = 0.05
# A gateway holds an acknowledgement for one backbone round trip, so that the proof shares its frame.
_GATEWAY_ACK_DELAY_S = 0.45
_ACK_TIMEOUT_S = 2.5
_BACKOFF_WINDOW_S = 3.0
_BACKOFF_GROWTH = 2.0
_BACKOFF_EXPONENT_MAX = 3
# A relay's backoff stalls its whole subtree, and must stay within the lifetime of the duplicate filter.
_RELAY_BACKOFF_EXPONENT_MAX = 2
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
        modem: ModemPort,
        parameters: RadioParameters,
        random: Random,
    ) -> None:
        self._transceiver = transceiver
        self._link = transceiver.link
        self._neighbors = neighbors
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
        if self._defer_to_congestion(now_s):
            return
        is_contended = self._neighbors.is_dense and self._link.acks.urgent_since_s == math.inf
        persistence = _DENSE_PERSISTENCE if is_contended else self._persistence
        frame = self._transceiver.build_frame(min(_FRAME_BYTES_MAX, self._parameters.mtu_bytes), now_s)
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
        if not level or not self._is_handheld or self._link.acks.urgent_since_s < math.inf:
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
            exponent = 0 if entry.is_emergency else min(entry.attempt_count - 1, self._backoff_exponent_max)
            backoff_s = backoff_share * _BACKOFF_WINDOW_S * _BACKOFF_GROWTH**exponent
            # Only an ATTACH is attempted this often; it slows down while no relay answers.
            backoff_s += min(5 * max(0, entry.attempt_count - 10), 120)
            ack_wait_s = (
                0.0 if entry.is_emergency or entry.next_hop != self.scheduled_parent else self.slot_wait_s
            )
            return now_s + ack_wait_s + round_trip_s + (_ACK_TIMEOUT_S + backoff_s) * self._time_scale

        self._link.start_ack_timers(get_due_s)
