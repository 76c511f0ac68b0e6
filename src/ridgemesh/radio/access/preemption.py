"""When a scheduled node may send an emergency packet, or its acknowledgement, outside any slot."""

import math

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import QueueEntry

PREEMPTION_BYTES_MAX = 160
PREEMPTION_PERSISTENCE = 63

_TIME_SHARE_MAX = 0.1
_BURST_S = 30.0  # A node may use the share of this much time at once.
_ACK_DELAY_S = 0.45  # Lets the proof or the forwarded packet share the acknowledgement's frame.
_ANSWER_TIMEOUT_S = 2.5
_TIMEOUT_GROWTH = 1.2


class Preemption:
    """Such a frame can break booked ones, so it has a budget. Beyond that, emergencies wait for slots."""

    def __init__(self, context: RadioContext, link: LinkLayer) -> None:
        self._context = context
        self._link = link
        self._ready_s = -math.inf
        self._ack_due_s = math.inf

    @property
    def due_s(self) -> float:
        return max(min(self._link.emergency_due_s, self._ack_due_s), self._ready_s)

    def observe_frame(self, frame: Frame, now_s: float) -> None:
        for hop in frame.hops:
            if hop.packet.is_emergency and hop.next_hop == self._context.own_address:
                self._ack_due_s = min(self._ack_due_s, now_s + _ACK_DELAY_S)

    def record_frame(self, unscheduled_bytes: int, now_s: float) -> None:
        """Note a frame of this node. `unscheduled_bytes` is 0 if it had a slot."""
        self._ack_due_s = math.inf
        if unscheduled_bytes:
            cost_s = self._context.parameters.get_airtime_s(unscheduled_bytes) / _TIME_SHARE_MAX
            self._ready_s = max(self._ready_s, now_s - _BURST_S * self._context.time_scale) + cost_s

    def draw_ack_timeout_s(self, entry: QueueEntry) -> float:
        timeout_s = _ANSWER_TIMEOUT_S * _TIMEOUT_GROWTH ** (entry.attempt_count - 1)
        return self._context.draw_delay_s(timeout_s, 2 * timeout_s)
