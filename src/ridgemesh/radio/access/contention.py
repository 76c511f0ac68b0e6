"""Channel access: the modem's carrier sense, a gap after each frame, and silence for hidden nodes."""

import math
from typing import Any

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.admission import AdmissionController, AdmissionGate
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.access.modem import Modem
from ridgemesh.radio.duty_cycle import DutyCycleLimiter
from ridgemesh.radio.link.builder import has_starved_reply
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.frame import Frame, Hop
from ridgemesh.radio.wire.routing_items import FULL_LEVEL

# Nodes that wait for the same frame to end collide if they start in one slot.
_PERSISTENCE = 0.5
_DENSE_PERSISTENCE = 0.11
_GATEWAY_GAP_S = 2.9  # After a frame with packets, while its next hop passes them on.
_RELAY_GAP_S = 6.0
_HANDHELD_GAP_S = 2.4
_LOSS_GAP_S = 9.0  # Added for a handheld, times the square of its share of retries.
_GAP_WINDOW_SHARE = 0.3
# Where relays share one channel, a gateway's frames complete messages and so get the shorter gap.
_TURN_GAP_WINDOW_SHARES = {Role.GATEWAY: 0.15, Role.RELAY: 0.6}
_STEEP_GAP_LEVEL = 3.0  # Above it, that share doubles with each level, because all relays have a backlog.
_STRICT_GAP_LEVEL = 2.0
_STRICT_GAP_MEMORY_S = 60.0  # After a full gateway's frame.
_RETRY_SHARE_GAIN = 0.25
_RETRY_SHARE_MEMORY_S = 120.0
# From the reception of an overheard frame. They cover the answer of a hidden node.
_RELAY_SILENCE_S = 0.75
_HANDHELD_SILENCE_S = 1.25
_SILENCE_SPREAD_S = 0.7
_SHORT_ANSWER_S = 0.5  # For an emergency, the silence grows by the airtime beyond this.
_ACCESS_SILENCE_COUNT = 0.5
_SILENCE_MAX_S = 10.0
# The handhelds whose frames fell due in one silence would collide at its end. Under congestion, each first
# waits for a random part of its backoff window, within these limits.
_RESUME_WINDOW_RANGE_S = 1.0, 6.0
_ANSWER_INTERVAL_S = 3.0  # The others keep silent for a frame that follows one to this node so soon.
# Those who hear a single emergency are the hidden senders of its proof's hops, so their routine frames wait.
_EMERGENCY_PAUSE_RANGE_S = 8.0, 12.0
_RESUME_DELAY_RANGE_S = 2.0, 7.0  # After its proof is heard.
# An emergency that gets no proof extends the pause only for this long in each interval.
_EMERGENCY_PAUSE_MAX_S = 35.0
_EMERGENCY_PAUSE_INTERVAL_S = 180.0
# Where all relays hear each other, any relay's frame breaks most handhelds' frames, and neither side can
# sense the other. The two then start their frames in turns of the mesh time.
_TURN_PERIOD_S = 12.0
_HANDHELD_TURN_SHARE = 0.22
_HANDHELD_GUARD_S = 0.8
_RELAY_GUARD_S = 1.5
_OWN_ATTEMPT_WEIGHT = 0.6
_OVERHEARD_ATTEMPT_WEIGHT = 0.5
_STARVED_ATTEMPT_WEIGHT = 3.3  # One level. A starved gateway decodes too few retries to raise it in time.


class ContentionAccess:
    """Implements `ChannelAccess`."""

    def __init__(self, parts: RadioParts, congestion: CongestionControl, now_s: float) -> None:
        context = self._context = parts.context
        link = self._link = parts.link
        self._router, self._forwarder, self._transceiver = parts.router, parts.forwarder, parts.transceiver
        is_limited = context.parameters.duty_cycle_percent < 100
        limiter = (
            DutyCycleLimiter(context.parameters, lambda: link.emergency_due_s, now_s) if is_limited else None
        )
        self._modem = Modem(context, parts.port, limiter, lambda: link.emergency_due_s)
        self._congestion = congestion
        self._is_handheld = context.role is Role.HANDHELD
        self._gap_end_s = self._silence_start_s = self._silence_end_s = self._sent_s = -math.inf
        self._has_sent_packets = False  # In the last frame.
        self._routine_pause_start_s = self._routine_pause_end_s = -math.inf
        self._retry_share = 0.0
        self._strict_gap_end_s = self._addressed_s = self._resumed_silence_end_s = -math.inf
        self._admission = AdmissionController(context, self._count_handhelds, now_s)
        self._gate = AdmissionGate(context, link, congestion)
        self._access_silence_s = _ACCESS_SILENCE_COUNT * context.access_delay_s

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        self._modem.record_reception(self._context.parameters.get_airtime_s(len(data)))
        frame = self._transceiver.receive_frame(data, margin_db, now_s)
        if frame is None:
            return None
        if frame.update is not None:
            self._modem.confirm_update_frame(now_s)
            return None
        if self._congestion.takes_turns and not (self._is_handheld or frame.is_for_nearby):
            self._congestion.follow_interference(self._router.neighbors.interference, now_s)
        return frame

    def handle_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None:
        parameters = self._context.parameters
        if not self._is_handheld:
            self._measure_load(frame, parameters.get_airtime_s(len(data)), now_s)
        self._observe_frame(frame, self._router.parent, now_s)
        if frame.hops:
            self._forwarder.receive_hops(frame, data, now_s)
        if self._link.queue.used_bytes:
            start_s = now_s - parameters.latency_s - parameters.get_airtime_s(len(data))
            self._link.receive_feedback(frame, start_s, now_s)

    def _count_handhelds(self) -> int:
        return len(self._router.list_routes()) if isinstance(self._router, RelayRouter) else 0

    def _measure_load(self, frame: Frame, airtime_s: float, now_s: float) -> None:
        is_from_handheld = frame.advertisement is None
        self._admission.record_reception(airtime_s, is_from_handheld, now_s)
        if is_from_handheld and frame.hops and not self._modem.reports_ready:
            hop = frame.hops[0]
            if hop.next_hop == self._context.own_address and hop.packet.kind is not PacketKind.PROOF:
                self._admission.record_attempt(frame.is_retry, now_s)

    def handle_modem_ready(self, now_s: float) -> None:
        if not self._is_handheld and (delay_s := self._modem.measure_access_delay_s(now_s)) is not None:
            self._link.feedback.request_frame(self._admission.record_access_delay(delay_s, now_s))
        self._modem.finish_frame(True)
        self._handle_frame_end(now_s)

    def check_modem(self, now_s: float) -> None:
        if now_s >= self._gate.timer_s:
            self._gate.handle_timer(now_s)
        if now_s >= self._modem.flush_due_s:
            self._modem.flush_frames(now_s)
        if now_s >= self._modem.timeout_s:
            self._modem.finish_frame(False)
            self._handle_frame_end(now_s)

    def get_timer(self) -> float:
        modem = self._modem
        if (due_s := modem.timeout_s) == math.inf:
            due_s = self._get_frame_due_s()
            if modem.limiter:
                due_s = modem.limiter.defer_timer(due_s)
        return min(due_s, modem.flush_due_s, self._gate.timer_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "airtime_s": round(self._modem.airtime_s, 2),
            "admission_level": round(
                max(self._admission.get_advertised_level(now_s), self._gate.get_level(now_s)), 1
            ),
            "overload_percent": round(100 * self._admission.get_overload_share(now_s)),
            "duty_cycle": self._modem.limiter and self._modem.limiter.get_status(now_s),
        }

    def _get_frame_due_s(self) -> float:
        return max(self._get_content_due_s(), self._silence_end_s, self._modem.flush_end_s)

    def _get_content_due_s(self) -> float:
        link = self._link
        due_s = min(max(link.due_s, self._gap_end_s), self._transceiver.due_s)
        due_s = min(max(due_s, self._routine_pause_end_s), link.feedback.due_s)
        if (emergency_due_s := link.emergency_due_s) < due_s:
            is_expedited = self._congestion.is_expedited(True, emergency_due_s)
            due_s = emergency_due_s if is_expedited else min(due_s, max(emergency_due_s, self._gap_end_s))
        return due_s

    def send_due_frame(self, now_s: float) -> bytes | None:
        if self._modem.timeout_s < math.inf or now_s < self._get_frame_due_s():
            return None
        if self._is_handheld and self._delay_resumption(now_s):
            return None
        is_full = not (self._is_handheld or self._forwarder.accepts_messages(now_s))
        is_dense = self._router.neighbors.is_dense
        self._congestion.follow_density(is_dense)
        # A handheld's emergency would only collide outside its turn.
        is_exempt = now_s >= self._link.emergency_due_s and not self._is_handheld
        if is_dense and not is_exempt and not self._take_turn(now_s):
            return None
        if not (limit_bytes := self._modem.request_frame_bytes(now_s)):
            return None
        self._has_sent_packets = has_emergency = False
        if not (data := self._transceiver.take_standalone_frame(now_s)):
            if now_s < self._get_frame_due_s():
                return None
            level = FULL_LEVEL if is_full else self._congestion.get_level(now_s)
            needs_confirmation = self._modem.needs_confirmation(now_s)
            admission_level = self._admission.get_advertised_level(now_s)
            self._record_relay_load(self._context.own_address, is_full, admission_level, now_s)
            packets_due_s = min(self._gap_end_s, self._link.emergency_due_s, self._transceiver.due_s)
            is_in_gap = self._has_strict_gap(now_s) and now_s < packets_due_s
            data, frame = self._transceiver.build_frame(
                limit_bytes,
                level,
                needs_confirmation,
                now_s,
                admission_level=admission_level,
                takes_packets=not is_in_gap,
            )
            if frame.advertisement and self._modem.is_starved(
                self._congestion.get_level(now_s), frame.advertisement.interference, now_s
            ):
                self._congestion.record_attempt(True, _STARVED_ATTEMPT_WEIGHT, now_s)
            if frame.hops:
                self._has_sent_packets = True
                has_emergency = any(hop.packet.is_emergency for hop in frame.hops)
                self._record_own_attempt(frame, now_s)
        self._admission.record_frame(is_full, now_s)
        persistence = _DENSE_PERSISTENCE if is_dense and not self._is_handheld else _PERSISTENCE
        self._modem.transmit_frame(
            data, round(256 * persistence) - 1, self._congestion.get_level(now_s), now_s, has_emergency
        )
        return data

    def _record_relay_load(self, relay: int, is_full: bool, admission_level: float, now_s: float) -> None:
        """Only a full gateway implies too many messages.

        Announces also fill relays, and must drain promptly.
        """
        if is_full or admission_level:
            self._congestion.record_overload(now_s)
        if is_full and self._context.roster.get_role(relay) is Role.GATEWAY:
            self._strict_gap_end_s = now_s + _STRICT_GAP_MEMORY_S * self._context.time_scale

    def _has_strict_gap(self, now_s: float) -> bool:
        """Return whether this relay shares an overloaded channel, and sends only feedback during its gap."""
        congestion = self._congestion
        return (
            congestion.takes_turns
            and not self._is_handheld
            and now_s < self._strict_gap_end_s
            and congestion.last_level > _STRICT_GAP_LEVEL
        )

    def _delay_resumption(self, now_s: float) -> bool:
        """Return whether a handheld's routine frame, which a silence has deferred, gets another backoff."""
        context, link = self._context, self._link
        is_held = self._get_content_due_s() < self._silence_end_s != self._resumed_silence_end_s
        is_answer = now_s < self._addressed_s + _ANSWER_INTERVAL_S * context.time_scale
        is_expedited = self._congestion.is_expedited(now_s >= link.emergency_due_s, now_s)
        is_urgent = is_answer or is_expedited or now_s >= link.feedback.due_s
        if not is_held or is_urgent or self._congestion.takes_turns:
            return False
        window_min_s, window_max_s = _RESUME_WINDOW_RANGE_S
        window_s = math.inf if self._gate.is_active else self._congestion.get_window_s(now_s)
        if window_s <= window_min_s * context.time_scale:
            return False
        self._resumed_silence_end_s = self._silence_end_s
        self._gap_end_s = now_s + context.draw_delay_s(0, min(window_s / context.time_scale, window_max_s))
        return True

    def _take_turn(self, now_s: float) -> bool:
        """Return whether this node's turn has come. Otherwise keep silent until a random time of the next."""
        context, handheld_end_s = self._context, _HANDHELD_TURN_SHARE * _TURN_PERIOD_S
        start_s, end_s = handheld_end_s + _HANDHELD_GUARD_S, _TURN_PERIOD_S - _RELAY_GUARD_S
        if self._is_handheld:
            start_s, end_s = 0.0, handheld_end_s
        delay_s = (start_s - context.clock.get_mesh_time_s(now_s) / context.time_scale) % _TURN_PERIOD_S
        if _TURN_PERIOD_S - delay_s <= end_s - start_s:
            return True
        self._silence_start_s = -math.inf
        spread_share = 0.9 if self._is_handheld else 0.6  # Relays also wait for each other in their modems.
        self._silence_end_s = now_s + context.draw_delay_s(
            delay_s, delay_s + spread_share * (end_s - start_s)
        )
        return False

    def _record_own_attempt(self, frame: Frame, now_s: float) -> None:
        if self._is_handheld:
            self._retry_share *= math.exp((self._sent_s - now_s) / _RETRY_SHARE_MEMORY_S)
            self._retry_share += _RETRY_SHARE_GAIN * (frame.is_retry - self._retry_share)
            self._sent_s = now_s
            self._gate.record_frame(frame, now_s)
            if frame.hops[0].packet.is_emergency and not frame.is_retry:
                self._congestion.emergencies.record_emergency(frame.sender, now_s)
        elif self._context.is_relay(frame.hops[0].next_hop):
            self._congestion.record_attempt(frame.is_retry, _OWN_ATTEMPT_WEIGHT, now_s)

    def _handle_frame_end(self, now_s: float) -> None:
        context = self._context
        if self._has_sent_packets:
            gap_s = _GATEWAY_GAP_S if context.role is Role.GATEWAY else _RELAY_GAP_S
            if self._is_handheld:
                gap_s = _HANDHELD_GAP_S + _LOSS_GAP_S * self._retry_share**2
            gap_s = gap_s * context.time_scale + self._get_gap_share(now_s) * self._congestion.get_window_s(
                now_s
            )
            self._gap_end_s = now_s + gap_s * context.random.uniform(0.7, 1.3)
        self._link.handle_frame_end(now_s)

    def _get_gap_share(self, now_s: float) -> float:
        """Return the share of the backoff window that is added to a gap."""
        context = self._context
        if not self._has_strict_gap(now_s):
            return _GAP_WINDOW_SHARE
        share = _TURN_GAP_WINDOW_SHARES[context.role]
        if context.role is Role.GATEWAY and has_starved_reply(context, self._link, now_s):
            return share
        return share * math.exp2(max(self._congestion.get_level(now_s) - _STEEP_GAP_LEVEL, 0))

    def _observe_frame(self, frame: Frame, parent: int, now_s: float) -> None:
        context, hops = self._context, frame.hops
        self._modem.observe_frame(frame, self._congestion.get_level, now_s)
        if frame.advertisement:
            level = frame.advertisement.congestion_level
            if hops:
                self._congestion.record_traffic(now_s)
            self._record_relay_load(frame.sender, level == FULL_LEVEL, frame.admission_level, now_s)
            self._gate.observe_frame(frame, level == FULL_LEVEL, frame.sender == parent, now_s)
            if self._is_handheld:
                self._congestion.follow_level(level, frame.sender == parent, now_s)
        elif hops and not self._is_handheld and context.is_relay(hops[0].next_hop):
            weight = 1 if hops[0].next_hop == context.own_address else _OVERHEARD_ATTEMPT_WEIGHT
            self._congestion.record_attempt(frame.is_retry, weight, now_s)
        if hops and hops[0].packet.is_emergency:
            self._observe_emergency(hops[0], now_s)
        has_answer = False
        for hop in hops:
            if hop.next_hop == context.own_address:
                self._addressed_s = now_s
                if not self._has_strict_gap(now_s):
                    self._gap_end_s = -math.inf  # The others in range keep silent for this node's answer.
                return
            has_answer = (
                has_answer
                or hop.packet.kind is not PacketKind.PROOF
                or context.roster.get_role(hop.next_hop) is Role.RELAY
            )
        if has_answer and not self._congestion.takes_turns:
            self._extend_silence(frame, now_s)

    def _observe_emergency(self, hop: Hop, now_s: float) -> None:
        context, packet = self._context, hop.packet
        handheld = packet.source if hop.is_upward else packet.destination
        self._congestion.emergencies.record_emergency(handheld, now_s)
        if packet.kind is PacketKind.PROOF or not self._congestion.emergencies.is_single(now_s):
            resume_s = now_s + context.draw_delay_s(*_RESUME_DELAY_RANGE_S)
            self._routine_pause_end_s = min(self._routine_pause_end_s, resume_s)
            return
        if now_s >= self._routine_pause_start_s + _EMERGENCY_PAUSE_INTERVAL_S * context.time_scale:
            self._routine_pause_start_s = now_s
        if now_s < self._routine_pause_start_s + _EMERGENCY_PAUSE_MAX_S * context.time_scale:
            self._routine_pause_end_s = now_s + context.draw_delay_s(*_EMERGENCY_PAUSE_RANGE_S)

    def _extend_silence(self, frame: Frame, now_s: float) -> None:
        context = self._context
        if now_s >= self._silence_end_s:
            self._silence_start_s = now_s
        if now_s < self._silence_start_s + _SILENCE_MAX_S * context.time_scale:
            silence_s = _HANDHELD_SILENCE_S if self._is_handheld else _RELAY_SILENCE_S
            silence_s = (
                context.draw_delay_s(silence_s, silence_s + _SILENCE_SPREAD_S) + self._access_silence_s
            )
            if frame.hops[0].packet.is_emergency:  # The answer forwards the packets, and may be as long.
                payload_bytes = sum(len(hop.packet.payload) for hop in frame.hops)
                airtime_s = context.parameters.get_airtime_s(payload_bytes)
                silence_s += max(airtime_s - _SHORT_ANSWER_S * context.time_scale, 0)
            self._silence_end_s = max(self._silence_end_s, now_s + silence_s)
