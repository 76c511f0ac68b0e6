"""Buffers roster update frames until their recipients are listening.

Such a frame needs no current key, so it cannot be an item of a poll or response. It precedes one instead.
"""

import math
from collections.abc import Callable

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.transceiver import Transceiver
from ridgemesh.radio.wire.frame import ITEM_PAYLOAD_BYTES_MAX, PACKET_OVERHEAD_BYTES_MAX, get_update_target

_FRAME_BYTES_MAX = PACKET_OVERHEAD_BYTES_MAX + ITEM_PAYLOAD_BYTES_MAX
_LIFETIME_S = 28.0  # Longer than a period. The update protocol retries lost frames.


class UpdateOutbox:
    """Buffers one unicast frame and one broadcast frame, which `broadcast_id` identifies."""

    def __init__(self, context: RadioContext, transceiver: Transceiver) -> None:
        self._transceiver = transceiver
        self._buffer = context.arena.allocate_buffer("cell_updates", 2 * _FRAME_BYTES_MAX)
        self._unicast_bytes = self._broadcast_bytes = self.broadcast_id = 0
        self._unicast_expiry_s = self._broadcast_expiry_s = -math.inf

    def take_frame(
        self, is_listening: Callable[[int], bool], sent_id: int, now_s: float
    ) -> tuple[bytes, int]:
        """Return any frame for the neighbors for which `is_listening` holds, and their new `sent_id`.

        `sent_id` is that of the last broadcast that they were sent.
        """
        if now_s >= self._unicast_expiry_s and (data := self._transceiver.take_standalone_frame(now_s)):
            if get_update_target(data):
                self._buffer[: len(data)] = data
                self._unicast_bytes, self._unicast_expiry_s = len(data), now_s + _LIFETIME_S
            else:
                self._buffer[_FRAME_BYTES_MAX : _FRAME_BYTES_MAX + len(data)] = data
                self._broadcast_bytes, self._broadcast_expiry_s = len(data), now_s + _LIFETIME_S
                self.broadcast_id = (self.broadcast_id + 1) % 256
        if now_s < self._unicast_expiry_s:
            data = bytes(self._buffer[: self._unicast_bytes])
            if is_listening(get_update_target(data)):
                self._unicast_expiry_s = -math.inf
                return data, sent_id
        if now_s < self._broadcast_expiry_s and sent_id != self.broadcast_id:
            return bytes(self._buffer[_FRAME_BYTES_MAX:][: self._broadcast_bytes]), self.broadcast_id
        return b"", sent_id
