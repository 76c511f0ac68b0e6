"""Back-pressure for contention. Hidden senders cannot sense each other, so the relay between them speaks."""

import math

from ridgemesh.radio.frame import ControlType, Frame, encode_control
from ridgemesh.radio.queue import PacketQueue

_LEVEL_MAX = 4
_QUEUED_BYTES_PER_LEVEL = 170
_LEVEL_DECAY_S = 15.0


class CongestionMonitor:
    """A relay advertises the greater of its own queue's level and one less than its neighbors' level."""

    def __init__(self, queue: PacketQueue, is_relay: bool) -> None:
        self._queue = queue
        self._is_relay = is_relay
        self.congested_until_s = -math.inf

    def get_level(self, now_s: float) -> int:
        """Return the level that relays in range have advertised, from 0 to `_LEVEL_MAX`."""
        return (
            0
            if now_s >= self.congested_until_s
            else math.ceil((self.congested_until_s - now_s) / _LEVEL_DECAY_S)
        )

    @property
    def queue_level(self) -> int:
        return self._queue.used_bytes // _QUEUED_BYTES_PER_LEVEL

    def observe_frame(self, frame: Frame, now_s: float) -> None:
        if body := frame.controls.get(ControlType.CONGESTION):
            until_s = now_s + min(body[0], _LEVEL_MAX) * _LEVEL_DECAY_S - 0.001
            self.congested_until_s = max(self.congested_until_s, until_s)

    def create_item(self, now_s: float) -> bytes:
        level = min(max(self.queue_level, self.get_level(now_s) - 1), _LEVEL_MAX)
        return encode_control(ControlType.CONGESTION, bytes((level,))) if level and self._is_relay else b""
