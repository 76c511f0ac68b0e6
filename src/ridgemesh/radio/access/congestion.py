"""Congestion control, and the link layer's timers, which follow from it and from the modem's timing.

A relay integrates the share of frames that are retries into a level, which its frames advertise. The
handhelds in range follow it, and every backoff window grows as 2**level.
"""

import math
from typing import Protocol

from ridgemesh.core.radio_packet import RETRY_TIMEOUT_S, Packet, PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.emergencies import EmergencyMonitor
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.traffic import PayloadClass, get_payload_class

_GAIN = 0.4
_RETRY_SHARE_TARGET = 0.44
_FIRMWARE_RETRY_SHARE_TARGET = 0.24  # A firmware's own CSMA starves a relay before the channel is full.
LEVEL_DECAY_PER_S = 0.01
_OTHER_RELAY_DISCOUNT = 0.7  # Levels. A handheld disturbs the relays that it does not use, too.
_HANDHELD_WINDOW_S = 1.2
_RELAY_WINDOW_S = 0.2
_DENSE_RELAY_WINDOW_S = 4.0
_DENSE_INTERFERENCE_TARGET = 0.25
_DENSE_LEVEL_GAIN = 14.0
_RELAY_LEVEL_MAX = 4.4  # A relay's backoff stalls its whole subtree.
_LEVEL_MAX = 5.0
_FIRMWARE_LEVEL_MAX = 6.5  # Such a relay needs seconds of idle channel, which a large cell must leave it.
# A starved relay advertises no level, so a handheld's backoff also doubles with its own attempts.
_FREE_ATTEMPT_COUNT = 2
_TURN_FREE_ATTEMPT_COUNT = 4  # The turns already space the attempts.
_ATTEMPT_WINDOW_S = 1.2
_ATTEMPT_WINDOW_MAX_S = 30.0
_CONTROL_WINDOW_S = 12.0
_CONTROL_WINDOW_MAX_S = 300.0
_FIRST_WINDOW_SHARE = 0.5
_RETRY_WINDOW_S = 2.0
_EMERGENCY_SHARE = 0.25  # Of a single emergency's backoff.
_EMERGENCY_LEVEL_MAX = 3.0
_OVERLOAD_LEVEL = 3.0
_OVERLOAD_MEMORY_S = 60.0
_IDLE_AFTER_S = 40.0  # A branch behind a full relay is idle for shorter times, although it has no capacity.
_IDLE_WEIGHT = 15.0
_EMERGENCY_ACK_DELAY_S = 0.7
_EMERGENCY_ACK_TIMEOUT_S = 2.2
_CELL_ACK_DELAY_S = 3.5
_ACK_DELAY_S = 9.0  # An acknowledgement waits this long for a frame that is sent anyway.
_HANDHELD_ACK_TIMEOUT_S = 7.5
_CELL_ACK_TIMEOUT_S = 13.0
_RELAY_ACK_TIMEOUT_S = 16.0
# On a quiet channel, silence soon means a loss, and a needless repetition delays nothing.
_QUIET_BUSY_SHARE = 0.08
_LOADED_BUSY_SHARE = 0.2
_QUIET_ACK_TIMEOUT_S = 8.0
_QUIET_HANDHELD_ACK_TIMEOUT_S = 5.0
_TURN_DELAY_S = 4.0  # Added to each timeout, which then ends in time for the sender's next turn.
_QUIET_RETRY_TIMEOUT_S = 40.0
_QUIET_RETRY_TIMEOUT_PER_HOP_S = 12.0
_FEEDBACK_DELAY_S = 1.1  # A frame waits this long for the channel, and cannot take acknowledgements then.
_PROOF_TIMEOUT_S = 58.0
_BURST_PROOF_TIMEOUT_S = 30.0
_EMERGENCY_PROOF_TIMEOUT_S = 14.5
_PROOF_TIMEOUT_WINDOW_COUNT = 2.0
_ACCESS_TIMEOUT_COUNT = 1.5
_ACCESS_FEEDBACK_COUNT = 1.7
_LOOKUP_BYTES = 17  # A path request, for which a message waits.
_CONTROL_DELAY_S = 6.0  # A relay's control packets wait for traffic whose frame they can share.
_ANSWER_KINDS = PacketKind.PROOF, PacketKind.OUTSIDER_PROOF, PacketKind.LINK
_CONTROL_KINDS = PacketKind.ATTACH, PacketKind.ROUTING, PacketKind.HEALTH


class RouteState(Protocol):
    """What the timeouts use of routing."""

    @property
    def busy_share(self) -> float: ...

    def list_ancestors(self) -> list[int]: ...

    def is_detour(self) -> bool: ...


class CongestionControl:
    """Implements the link layer's `Timing`."""

    def __init__(self, context: RadioContext, router: RouteState, now_s: float) -> None:
        self._context = context
        self._router = router
        self._is_handheld = context.role is Role.HANDHELD
        self.last_level, self._updated_s = 0.0, now_s
        self.emergencies = EmergencyMonitor(now_s)
        parameters = context.parameters
        self._retry_share_target = (
            _RETRY_SHARE_TARGET if parameters.is_persistence_honored else _FIRMWARE_RETRY_SHARE_TARGET
        )
        self._overload_s = self._discounted_overload_s = self._traffic_s = -math.inf
        self.is_admission_limited = False
        self.takes_turns = False  # As of the last frame that was due.
        self._level_max = _LEVEL_MAX if parameters.is_persistence_honored else _FIRMWARE_LEVEL_MAX
        self._access_delay_s = context.access_delay_s
        self.feedback_delay_s = (
            parameters.latency_s + parameters.jitter_s + _FEEDBACK_DELAY_S * context.time_scale
        )
        self.feedback_delay_s += _ACCESS_FEEDBACK_COUNT * self._access_delay_s

    @property
    def retry_timeout_s(self) -> float:
        """How long a sender should leave a lost packet to the network's own repair."""
        quiet_s = _QUIET_RETRY_TIMEOUT_S + _QUIET_RETRY_TIMEOUT_PER_HOP_S * len(self._router.list_ancestors())
        if quiet_s > RETRY_TIMEOUT_S or self._router.is_detour():  # Its backlog may be out of range.
            quiet_s = RETRY_TIMEOUT_S
        timeout_s = self._interpolate_timeout_s(quiet_s, RETRY_TIMEOUT_S)
        return timeout_s * self._context.time_scale + 4 * self.get_window_s(self._updated_s)

    def _interpolate_timeout_s(self, quiet_s: float, loaded_s: float) -> float:
        load = (self._router.busy_share - _QUIET_BUSY_SHARE) / (_LOADED_BUSY_SHARE - _QUIET_BUSY_SHARE)
        return quiet_s + (loaded_s - quiet_s) * min(max(load, 0), 1)

    def _select_hop_timeout_s(self, quiet_s: float, loaded_s: float) -> float:
        """Relays that take turns sense each other, and each has too few frames to share one."""
        return quiet_s if self.takes_turns else self._interpolate_timeout_s(quiet_s, loaded_s)

    def get_level(self, now_s: float) -> float:
        return max(
            self.last_level - LEVEL_DECAY_PER_S * (now_s - self._updated_s) / self._context.time_scale, 0.0
        )

    def record_attempt(self, is_retry: bool, weight: float, now_s: float) -> None:
        level = self.get_level(now_s) + weight * _GAIN * (is_retry - self._retry_share_target)
        self.last_level, self._updated_s = min(max(level, 0.0), self._level_max), now_s

    def follow_density(self, is_dense: bool) -> None:
        self.takes_turns = is_dense

    def follow_interference(self, interference: float, now_s: float) -> None:
        """Where relays share one channel, each has too few attempts of its own, but hears all collisions."""
        level = min(_DENSE_LEVEL_GAIN * (interference - _DENSE_INTERFERENCE_TARGET), self._level_max)
        self.last_level, self._updated_s = max(level, 0.0), now_s

    def follow_level(self, level: float, is_own_relay: bool, now_s: float) -> None:
        """Apply a relay's advertised `level` to this handheld."""
        own_level, level = self.get_level(now_s), min(level, self._level_max)
        if is_own_relay:
            self.last_level = max(level, (own_level + level) / 2)
        else:
            self.last_level = max(own_level, level - _OTHER_RELAY_DISCOUNT)
        self._updated_s = now_s

    def is_expedited(self, is_emergency: bool, now_s: float) -> bool:
        """Return whether an emergency gets the short timers, whose airtime would slow a burst of emergencies.

        In an overload, routine timers would be too slow for any emergency, so only a burst loses the short
        ones.
        """
        if not is_emergency or self.emergencies.is_single(now_s):
            return is_emergency
        is_overloaded = self.has_overloaded_relay(now_s) or self.get_level(now_s) >= _OVERLOAD_LEVEL
        return is_overloaded and not self.emergencies.has_many_senders(now_s)

    def has_overloaded_relay(self, now_s: float) -> bool:
        return now_s < self._overload_s + _OVERLOAD_MEMORY_S * self._context.time_scale

    def record_overload(self, now_s: float) -> None:
        """Record that a relay in range, or this one, is full or saturated."""
        self._overload_s = self._discounted_overload_s = self._traffic_s = now_s

    def record_traffic(self, now_s: float) -> None:
        """Record a relay's frame with packets."""
        self._discounted_overload_s, self._traffic_s = now_s - self.get_overload_age_s(now_s), now_s

    def get_overload_age_s(self, now_s: float) -> float:
        """Idle time is weighted by `_IDLE_WEIGHT`, because it shows that the channel has spare capacity."""
        idle_s = max(now_s - self._traffic_s - _IDLE_AFTER_S * self._context.time_scale, 0)
        return now_s - self._discounted_overload_s + _IDLE_WEIGHT * idle_s

    def get_window_s(self, now_s: float, is_emergency: bool = False) -> float:
        relay_unit_s = _DENSE_RELAY_WINDOW_S if self.takes_turns else _RELAY_WINDOW_S
        unit_s = _HANDHELD_WINDOW_S if self._is_handheld else relay_unit_s
        level = self.get_level(now_s)
        if self.is_expedited(is_emergency, now_s):
            level = min(level, _EMERGENCY_LEVEL_MAX)
        elif self._is_handheld:
            level = max(level, min(self.emergencies.estimate_level(now_s), _LEVEL_MAX))
            level = min(level, _LEVEL_MAX) if is_emergency else level
        else:
            level = min(level, _RELAY_LEVEL_MAX)
        return (math.exp2(level) - 1) * unit_s * self._context.time_scale

    def draw_first_delay_s(self, packet: Packet, now_s: float) -> float:
        """A proof follows its message at once, while the neighbors keep silent for it.

        So do the packets of a Reticulum link, whose handshake fails if random delays reorder them.
        """
        if not self._is_handheld:
            return _CONTROL_DELAY_S * self._context.time_scale * (packet.kind in _CONTROL_KINDS)
        if packet.kind in _ANSWER_KINDS or get_payload_class(packet) is PayloadClass.LINK:
            return 0.0
        window_s = _FIRST_WINDOW_SHARE * self.get_window_s(now_s, packet.is_emergency)
        return self._context.random.uniform(0, window_s)

    def draw_backoff_s(self, entry: QueueEntry, now_s: float) -> float:
        context = self._context
        backoff_s = context.random.uniform(0, self.get_window_s(now_s, entry.is_emergency))
        backoff_s += context.draw_delay_s(0, _RETRY_WINDOW_S)
        window_s = 0.0
        free_attempt_count = _TURN_FREE_ATTEMPT_COUNT if self.takes_turns else _FREE_ATTEMPT_COUNT
        if (
            entry.kind in (PacketKind.ATTACH, PacketKind.GATEWAY_CONTROL)
            and entry.payload_bytes != _LOOKUP_BYTES
        ):
            window_s = min(_CONTROL_WINDOW_S * 2.0 ** (entry.attempt_count - 1), _CONTROL_WINDOW_MAX_S)
        elif (exponent := entry.attempt_count - free_attempt_count) > 0:
            window_s = min(_ATTEMPT_WINDOW_S * 2.0**exponent, _ATTEMPT_WINDOW_MAX_S)
        share = self._get_share(entry.is_emergency, now_s)
        backoff_s *= share
        window_s *= share**2
        return backoff_s + context.draw_delay_s(window_s / 2, window_s) * self._is_handheld

    def _get_share(self, is_emergency: bool, now_s: float) -> float:
        return _EMERGENCY_SHARE if self.is_expedited(is_emergency, now_s) else 1.0

    def get_ack_delay_s(self, is_emergency: bool, sender: int, now_s: float) -> float:
        delay_s = _ACK_DELAY_S if self._context.is_relay(sender) else _CELL_ACK_DELAY_S
        delay_s = self._select_hop_timeout_s(_CELL_ACK_DELAY_S, delay_s)
        if self.is_expedited(is_emergency, now_s):
            delay_s = _EMERGENCY_ACK_DELAY_S
        return delay_s * self._context.time_scale

    def get_ack_timeout_s(self, is_emergency: bool, next_hop: int, now_s: float) -> float:
        if self.is_expedited(is_emergency, now_s):
            timeout_s = _EMERGENCY_ACK_TIMEOUT_S
        elif self._is_handheld:
            timeout_s = self._select_hop_timeout_s(_QUIET_HANDHELD_ACK_TIMEOUT_S, _HANDHELD_ACK_TIMEOUT_S)
        else:
            loaded_s = _RELAY_ACK_TIMEOUT_S if self._context.is_relay(next_hop) else _CELL_ACK_TIMEOUT_S
            timeout_s = self._select_hop_timeout_s(_QUIET_ACK_TIMEOUT_S, loaded_s)
        timeout_s += _TURN_DELAY_S * self.takes_turns
        return timeout_s * self._context.time_scale + _ACCESS_TIMEOUT_COUNT * self._access_delay_s

    def draw_proof_timeout_s(self, is_emergency: bool, now_s: float) -> float:
        timeout_s = _BURST_PROOF_TIMEOUT_S if is_emergency else _PROOF_TIMEOUT_S
        if self.is_expedited(is_emergency, now_s):
            timeout_s = _EMERGENCY_PROOF_TIMEOUT_S
        window_s = self._get_share(is_emergency, now_s) * self.get_window_s(now_s, is_emergency)
        return self._context.draw_delay_s(timeout_s, 1.3 * timeout_s) + _PROOF_TIMEOUT_WINDOW_COUNT * window_s
