"""Channel access by the modem's carrier sense, with randomized backoff between attempts."""

import math
from random import Random

from ridgemesh.core.ports import ModemPort, RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.queue import QueueEntry
from ridgemesh.radio.transceiver import Transceiver

_FRAME_BYTES_MAX = 170
_PERSISTENCE = {Role.HANDHELD: 63, Role.RELAY: 127, Role.GATEWAY: 191}
_SLOT_S = 0.05
# A gateway holds an acknowledgement for one backbone round trip, so that the proof shares its frame.
_GATEWAY_ACK_DELAY_S = 0.45
_ACK_TIMEOUT_S = 2.5
_BACKOFF_WINDOW_S = 3.0
_BACKOFF_GROWTH = 2.0
_BACKOFF_EXPONENT_MAX = 4
_RESPONSE_WINDOW_S = 1.0
_SILENT_WINDOW_COUNT_MAX = 4
# For each congestion level, the probability that a handheld transmits instead of waiting another interval.
_TRAFFIC_ADMISSION = 0.55
_JOINING_ADMISSION = 0.2
_DEFERRAL_S = 4.0
_JOINING_KINDS = (PacketKind.ATTACH, PacketKind.GATEWAY_CONTROL)
_READY_TIMEOUT_S = 15.0
_ACCESS_DELAY_ESTIMATE_S = 0.8  # Replaces READY on a modem that sends none.


class CsmaAccess:
    """Keeps one frame in the modem at a time, so that later items can still be aggregated or withdrawn."""

    def __init__(
        self,
        role: Role,
        transceiver: Transceiver,
        modem: ModemPort,
        parameters: RadioParameters,
        random: Random,
    ) -> None:
        self._transceiver = transceiver
        self._link = transceiver.link
        self._modem = modem
        self._parameters = parameters
        self._random = random
        self._time_scale = compute_time_scale(parameters)
        self._is_handheld = role is Role.HANDHELD
        self._ack_delay_s = _GATEWAY_ACK_DELAY_S if role is Role.GATEWAY else 0.0
        self._modem_reports_ready = False
        self._frame_timeout_s = math.inf  # Finite while a frame is in the modem.
        self._silent_since_s = self._silent_until_s = -math.inf
        self.airtime_s = 0.0
        modem.configure_access(_PERSISTENCE[role], max(_SLOT_S, parameters.sense_delay_s + 0.01), False)

    def get_timer(self) -> float:
        if self._frame_timeout_s < math.inf:
            return self._frame_timeout_s
        link = self._link
        ack_due_s = link.ack_pending_since_s + self._ack_delay_s
        if ack_due_s < math.inf:
            return min(ack_due_s, max(link.packet_due_s, link.ack_pending_since_s))
        return max(min(link.packet_due_s, self._transceiver.control_due_s), self._silent_until_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._frame_timeout_s:
            self._finish_frame(now_s)
        if now_s < self.get_timer():
            return
        if self._defer_to_congestion(now_s):
            return
        frame = self._transceiver.build_frame(min(_FRAME_BYTES_MAX, self._parameters.mtu_bytes), now_s)
        if frame is not None:
            airtime_s = self._parameters.get_airtime_s(len(frame))
            delay_s = _READY_TIMEOUT_S if self._modem_reports_ready else _ACCESS_DELAY_ESTIMATE_S
            self._frame_timeout_s = now_s + airtime_s + delay_s * self._time_scale
            self.airtime_s += airtime_s
            self._modem.transmit_frame(frame)

    def _defer_to_congestion(self, now_s: float) -> bool:
        """Let a handheld skip a turn, with a probability that rises with the congestion around it."""
        level = self._transceiver.congestion.get_level(now_s)
        if not level or not self._is_handheld or self._link.ack_pending_since_s < math.inf:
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
        self._modem_reports_ready = True
        self._finish_frame(now_s)

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        # The sender now listens for a response from a node that may be hidden from this one.
        if frame.hops:
            window_s = self._draw_response_window_s()
            if now_s >= self._silent_until_s:
                self._silent_since_s = now_s
            if now_s < self._silent_since_s + _SILENT_WINDOW_COUNT_MAX * window_s:
                self._silent_until_s = now_s + window_s

    def _draw_response_window_s(self) -> float:
        """A fixed window would put a child's next frame on its grandparent's acknowledgement every time."""
        return _RESPONSE_WINDOW_S * self._random.uniform(1, 2) * self._time_scale

    def _finish_frame(self, now_s: float) -> None:
        self._frame_timeout_s = math.inf
        self._silent_since_s = now_s
        self._silent_until_s = now_s + self._draw_response_window_s()
        round_trip_s = 2 * (self._parameters.latency_s + self._parameters.jitter_s)
        backoff_share = self._random.uniform(0.3, 1)

        def get_due_s(entry: QueueEntry) -> float:
            exponent = 0 if entry.is_emergency else min(entry.attempt_count - 1, _BACKOFF_EXPONENT_MAX)
            backoff_s = backoff_share * _BACKOFF_WINDOW_S * _BACKOFF_GROWTH**exponent
            # Only an ATTACH is attempted this often; it slows down while no relay answers.
            backoff_s += min(5 * max(0, entry.attempt_count - 10), 120)
            return now_s + round_trip_s + (_ACK_TIMEOUT_S + backoff_s) * self._time_scale

        self._link.start_ack_timers(get_due_s)
