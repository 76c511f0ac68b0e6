"""Detects that a gateway hears other nodes but is not heard, as when its modem does not transmit."""

import math

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.gateway_network import GatewayNetwork

_SILENCE_MIN_S = 300.0  # Without a sign of being heard, before a probe.
_STARTUP_S = 120.0  # Nodes that start together solicit although they hear each other.
_PROBE_TIMEOUT_S = 100.0
_PROBE_INTERVAL_S = 600.0
_FAILURE_LIFETIME_S = 1500.0  # The nodes that did not answer may have left since.


class TransmitMonitor:
    """Probes only while another node is audible, because a gateway without users gets no answer either."""

    def __init__(self, radio: GatewayNetwork, time_scale: float, now_s: float) -> None:
        self._radio = radio
        self._time_scale = time_scale
        self._probe_allowed_s = now_s + (_STARTUP_S + _SILENCE_MIN_S) * time_scale
        self._probed_s = math.inf  # Finite while probes await their acknowledgements.
        self._failed_probe_s = -math.inf
        self._targets: list[int] = []

    def is_unheard(self, now_s: float) -> bool:
        return self._failed_probe_s > max(
            self._radio.answered_s, now_s - _FAILURE_LIFETIME_S * self._time_scale
        )

    def check_transmitter(self, now_s: float) -> None:
        radio, silence_s = self._radio, _SILENCE_MIN_S * self._time_scale
        if radio.list_waiting_packets() and self._probed_s < math.inf:
            # The duty cycle may delay the replies.
            self._probed_s = now_s if radio.answered_s < self._probed_s else math.inf
        if now_s >= self._probed_s + _PROBE_TIMEOUT_S * self._time_scale:
            if any(radio.is_audible(target, self._probed_s, silence_s) for target in self._targets):
                self._failed_probe_s = self._probed_s
            self._probed_s = math.inf
        if now_s < max(self._probe_allowed_s, radio.answered_s + silence_s):
            return
        for target in (targets := radio.list_probe_targets(now_s - silence_s)):
            if radio.send_packet(Packet(PacketKind.HEALTH, UPLINK_ADDRESS, target, b""), now_s):
                self._targets = targets
                self._probed_s, self._probe_allowed_s = now_s, now_s + _PROBE_INTERVAL_S * self._time_scale
