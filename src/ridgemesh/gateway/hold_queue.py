"""Radio packets that wait for peers to acknowledge the whitelist entries that they created."""

import math
import struct
from collections.abc import Callable

from ridgemesh.core.arena import Arena
from ridgemesh.gateway.peers import RADIO_PACKET_BYTES_MAX, encode_radio_packet, parse_radio_packet
from ridgemesh.radio.packet import Packet

REPLICATION_TIMEOUT_S = 1.0

_HEADER = struct.Struct(">dIH")  # deadline, replication sequence, size of the encoded packet


class HoldQueue:
    """First in, first out. The radio brings 125 bytes a second, so one largest packet is enough capacity."""

    STATE_BYTES = _HEADER.size + RADIO_PACKET_BYTES_MAX

    def __init__(self, arena: Arena) -> None:
        self._buffer = arena.allocate_buffer("hold_queue", self.STATE_BYTES)
        self._used_bytes = 0

    def get_timer(self) -> float:
        return _HEADER.unpack_from(self._buffer)[0] if self._used_bytes else math.inf

    def append_packet(self, packet: Packet, sequence: int, now_s: float) -> bool:
        """Hold `packet` until `sequence` is replicated. Return False if it does not fit."""
        data = encode_radio_packet(packet)
        item = _HEADER.pack(now_s + REPLICATION_TIMEOUT_S, sequence, len(data)) + data
        end = self._used_bytes + len(item)
        if end > len(self._buffer):
            return False
        self._buffer[self._used_bytes : end] = item
        self._used_bytes = end
        return True

    def pop_packet(self, is_replicated: Callable[[int], bool], now_s: float) -> Packet | None:
        """Remove and return the oldest packet if its entries are replicated or its timeout has passed."""
        deadline_s, sequence, size_bytes = _HEADER.unpack_from(self._buffer)
        if not self._used_bytes or (now_s < deadline_s and not is_replicated(sequence)):
            return None
        end = _HEADER.size + size_bytes
        packet = parse_radio_packet(bytes(self._buffer[_HEADER.size : end]))
        self._buffer[:] = self._buffer[end:] + bytes(end)
        self._used_bytes -= end
        return packet
