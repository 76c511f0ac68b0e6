"""Admission control: a relay whose channel is saturated limits the frame rate of each handheld in range.

The congestion level widens each packet's backoff to at most 37 s, which separates about 30 backlogged
senders. Ten times as many need a longer backoff, and a signal that works when few frames are decoded. So a
relay measures the access delay of its own frames, and integrates that into an *admission level*. Each
handheld then waits a mean of 2**level seconds after each of its routine frames.
journal/overload.md has the measurements.
"""

import math
from collections.abc import Callable

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.congestion import CongestionControl
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.wire.frame import Frame

_LEVEL_MIN = 3.0  # A lower level is not advertised, so an unsaturated relay spends no byte on it.
_LEVEL_MAX = 10.5
_INTERVAL_PER_HANDHELD_S = 8.0  # Caps the interval, so a foreign carrier cannot silence a small cell.
_RELAY_DECAY_PER_S = 0.004
_IDLE_AFTER_S = 8.0  # At the target load, a frame is decoded about every 3 s.
_IDLE_DECAY_PER_S = 0.05
# The mean access delay at which hidden senders offer about 60% load, where goodput is highest.
_DELAY_TARGET_S = 0.25
_FRAME_AIRTIME_S = 0.7  # With longer frames, the same load gives a proportionally longer wait.
_DELAY_MAX_S = 3.0
_JAMMED_DELAY_S = 2.0
_SAMPLE_INTERVAL_S = 5.0
_SAMPLED_LEVEL_MARGIN = 2.0  # Empty sample frames stop this far below the highest level.
_DELAY_GAIN = 0.2  # Levels per sample, times its relative error.
_ANSWER_DELAY_S = 0.6  # A frame that follows a reception this soon finds the channel clear, unless jammed.
# The minimum delay estimates the modem's latency. It drifts upward by this much per sample, up to a limit.
_LATENCY_DRIFT_S = 0.002
_LATENCY_MAX_S = 0.5
_AIRTIME_GAIN = 0.05
_RETRY_SHARE_TARGET = 0.5
_RETRY_GAIN = 0.5
_RETRY_LAG_MAX_S = 100.0  # A retry reports a loss of one interval ago, so longer intervals get less gain.
_OVERLOAD_MEMORY_S = 600.0
_HANDHELD_DECAY_PER_S = 0.04  # A saturated relay repeats its level every few seconds, unless it has failed.
_OTHER_RELAY_DISCOUNT = 1.0
_CONTROL_INTERVAL_COUNT = 8.0  # Updates and announces yield to messages.
_INTERVAL_MAX_S = 1500.0
_REDRAW_INTERVAL_S = 30.0
_FULL_PAUSE_S = 40.0  # New messages wait this long for a parent that refuses them, or until it has capacity.


class AdmissionController:
    """A relay's admission level."""

    def __init__(self, context: RadioContext, count_handhelds: Callable[[], int], now_s: float) -> None:
        self._time_scale = context.time_scale
        self._count_handhelds = count_handhelds
        self._level, self._updated_s = 0.0, now_s
        self._latency_s = _LATENCY_MAX_S
        self._handheld_airtime_s = self._airtime_s = 0.0  # Moving averages over the decoded frames.
        self._received_s = -math.inf
        self._is_answer = self._is_full = False  # Both describe the frame in the modem.
        self._is_clear = False  # The modem has reported that the last frame left promptly.
        self._overload_share, self._sent_s = 0.0, now_s

    def _get_level(self, now_s: float) -> float:
        """Return the decayed level. It decays faster while the channel is clear and nothing is decoded."""
        idle_start_s = max(self._received_s, self._updated_s) + _IDLE_AFTER_S * self._time_scale
        decay = _RELAY_DECAY_PER_S * (now_s - self._updated_s)
        if self._is_clear and not self._is_full:
            decay += _IDLE_DECAY_PER_S * max(now_s - idle_start_s, 0)
        return max(self._level - decay / self._time_scale, 0.0)

    def _adjust_level(self, change: float, now_s: float) -> None:
        self._level, self._updated_s = max(self._get_level(now_s) + change, 0.0), now_s
        if self._level > _LEVEL_MIN:
            self._level = min(self._level, self._compute_level_max())

    def _compute_level_max(self) -> float:
        return min(math.log2(_INTERVAL_PER_HANDHELD_S * (self._count_handhelds() + 1)), _LEVEL_MAX)

    def get_advertised_level(self, now_s: float) -> float:
        level = self._get_level(now_s)
        return level if level >= _LEVEL_MIN else 0.0

    def get_overload_share(self, now_s: float) -> float:
        """Return the recent share of time in which this relay has throttled its senders."""
        elapsed_s = (now_s - self._sent_s) / self._time_scale
        # One frame pauses its receivers for a limited time, and a relay in a cell sends none in contention.
        held_s = min(elapsed_s, 2 * _FULL_PAUSE_S) * (self._is_full or self._level >= _LEVEL_MIN)
        share = 1 - (1 - self._overload_share) * math.exp(-held_s / _OVERLOAD_MEMORY_S)
        return share * math.exp((held_s - elapsed_s) / _OVERLOAD_MEMORY_S)

    def record_reception(self, airtime_s: float, is_from_handheld: bool, now_s: float) -> None:
        if now_s > self._received_s + _IDLE_AFTER_S * self._time_scale:
            self._level, self._updated_s = self._get_level(now_s), now_s
        self._handheld_airtime_s += _AIRTIME_GAIN * (is_from_handheld * airtime_s - self._handheld_airtime_s)
        self._airtime_s += _AIRTIME_GAIN * (airtime_s - self._airtime_s)
        self._received_s = now_s

    def record_frame(self, is_full: bool, now_s: float) -> None:
        """Record a frame written to the modem. With `is_full`, it tells the handhelds to pause messages."""
        self._overload_share, self._sent_s = self.get_overload_share(now_s), now_s
        self._is_answer = now_s <= self._received_s + _ANSWER_DELAY_S * self._time_scale
        self._is_full = is_full

    def record_access_delay(self, delay_s: float, now_s: float) -> float:
        """Apply the access delay `delay_s` of the last frame, and return when another sample is needed.

        A relay that decodes almost nothing has nothing to answer, so it samples with empty frames. Only the
        handhelds' share of the airtime counts, because the level cannot slow other relays. While the relay is
        full, the channel is quiet but the backlog remains, so the level does not fall.
        """
        delay_s /= self._time_scale
        self._latency_s = min(self._latency_s + _LATENCY_DRIFT_S, max(delay_s, 0.0), _LATENCY_MAX_S)
        self._is_clear = delay_s < _JAMMED_DELAY_S
        if (self._is_answer and delay_s < _JAMMED_DELAY_S) or not self._airtime_s:
            return math.inf
        delay_s = min(delay_s - self._latency_s, _DELAY_MAX_S) * self._handheld_airtime_s / self._airtime_s
        airtime_share = self._airtime_s / self._time_scale / _FRAME_AIRTIME_S
        error = delay_s / (_DELAY_TARGET_S * max(airtime_share, 1)) - 1
        self._adjust_level(_DELAY_GAIN * (max(error, 0.0) if self._is_full else error), now_s)
        is_jammed = (
            delay_s >= _JAMMED_DELAY_S and self._level < self._compute_level_max() - _SAMPLED_LEVEL_MARGIN
        )
        return now_s + _SAMPLE_INTERVAL_S * self._time_scale if is_jammed else math.inf

    def record_attempt(self, is_retry: bool, now_s: float) -> None:
        """Apply a handheld's frame. This slower signal is for a modem that does not report its delay."""
        gain = _RETRY_GAIN * min(_RETRY_LAG_MAX_S / math.exp2(self._get_level(now_s)), 1)
        self._adjust_level(gain * (is_retry - _RETRY_SHARE_TARGET), now_s)


class AdmissionGate:
    """Pauses the link's routine packets, while the parent is full or a relay advertises an admission level.

    The waits for a level are exponential, and so memoryless: redrawing one applies a new level without bias.
    The redraw is due at `timer_s`, which is infinite while no relay limits this node.
    """

    def __init__(self, context: RadioContext, link: LinkLayer, congestion: CongestionControl) -> None:
        self._context = context
        self._link = link
        self._congestion = congestion
        self._relay, self._level, self._heard_s = 0, 0.0, -math.inf
        self._is_parent_full = False
        self._full_pause_end_s = self._message_due_s = self._control_due_s = -math.inf
        self.timer_s = math.inf

    @property
    def is_active(self) -> bool:
        return self.timer_s < math.inf

    def get_level(self, now_s: float) -> float:
        age_s = (now_s - self._heard_s) / self._context.time_scale
        return max(self._level - _HANDHELD_DECAY_PER_S * age_s, 0.0)

    def observe_frame(self, frame: Frame, is_full: bool, is_from_parent: bool, now_s: float) -> None:
        """Apply a relay's `frame`. A handheld follows the highest level in range."""
        if self._context.role is Role.HANDHELD and (frame.admission_level or self.is_active):
            level = max(frame.admission_level - _OTHER_RELAY_DISCOUNT * (not is_from_parent), 0.0)
            if frame.sender == self._relay or level > self.get_level(now_s):
                self._relay, self._level, self._heard_s = frame.sender, level, now_s
                # Handhelds paused by a full relay must not all resume simultaneously.
                self._draw_waits(self._is_parent_full, now_s)
        if is_from_parent and (is_full or self._is_parent_full):
            self._is_parent_full = is_full
            pause_s = self._context.draw_delay_s(_FULL_PAUSE_S, 2 * _FULL_PAUSE_S) if is_full else 0.0
            pause_s += self._context.random.uniform(0, self._congestion.get_window_s(now_s))
            self._full_pause_end_s = now_s + pause_s
            self._pause_link(now_s)

    def record_frame(self, frame: Frame, now_s: float) -> None:
        """Start the wait after this node's `frame`, which has packets. A proof is exempt."""
        if self.is_active and frame.hops[0].packet.kind is not PacketKind.PROOF:
            self._draw_waits(True, now_s)

    def handle_timer(self, now_s: float) -> None:
        self._draw_waits(False, now_s)

    def _draw_waits(self, starts_wait: bool, now_s: float) -> None:
        """A handheld whose wait has ended may send its next message at once, unless this `starts_wait`."""
        if level := self.get_level(now_s):
            self.timer_s = now_s + _REDRAW_INTERVAL_S * self._context.time_scale
            if starts_wait or now_s < self._message_due_s:
                self._message_due_s = self._draw_due_s(math.exp2(level), now_s)
            self._control_due_s = self._draw_due_s(_CONTROL_INTERVAL_COUNT * math.exp2(level), now_s)
        else:
            self.timer_s, self._message_due_s, self._control_due_s = math.inf, -math.inf, -math.inf
        self._congestion.is_admission_limited = self.is_active
        self._pause_link(now_s)

    def _draw_due_s(self, interval_s: float, now_s: float) -> float:
        """Draw a pause of at most two redraw intervals, so that none outlasts this access mode."""
        delay_s = self._context.random.expovariate(1 / min(interval_s, _INTERVAL_MAX_S))
        return now_s + min(delay_s, 2 * _REDRAW_INTERVAL_S) * self._context.time_scale

    def _pause_link(self, now_s: float) -> None:
        self._link.pause_packets(max(self._full_pause_end_s, self._message_due_s), self._control_due_s, now_s)
