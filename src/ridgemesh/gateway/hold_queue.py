"""Packets that wait for replication or the uplink, and copies of those whose answers may lack a hub path."""

import math
import struct
from collections.abc import Callable
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.gateway.peers import RADIO_PACKET_BYTES_MAX, encode_radio_packet, parse_radio_packet
from ridgemesh.radio.packet import Packet

REPLICATION_TIMEOUT_S = 1.0

_COPY_LIFETIME_MIN_S = 30.0
_COPY_SEQUENCE = 0  # Replication sequences start at 1.
_EARLY_SEQUENCE = 0xFFFF_FFFF
_HEADER = struct.Struct(">dIH")  # deadline, replication sequence, size of the encoded packet


class _Item(NamedTuple):
    deadline_s: float
    sequence: int
    data: bytes

    @property
    def awaits_replication(self) -> bool:
        return self.sequence not in (_COPY_SEQUENCE, _EARLY_SEQUENCE)


class HoldQueue:
    """First in, first out. The radio brings 125 bytes a second, so one largest packet is enough capacity.

    Copies use the space that held packets leave free, and the oldest are evicted first.
    """

    STATE_BYTES = _HEADER.size + RADIO_PACKET_BYTES_MAX

    def __init__(self, arena: Arena) -> None:
        self._buffer = arena.allocate_buffer("hold_queue", self.STATE_BYTES)
        self._used_bytes = 0
        self._deadline_s = math.inf

    def get_timer(self) -> float:
        return self._deadline_s

    def append_packet(self, packet: Packet, sequence: int, now_s: float) -> bool:
        """Hold `packet` until `sequence` is replicated. Return False if it does not fit."""
        return self._append_item(_Item(now_s + REPLICATION_TIMEOUT_S, sequence, encode_radio_packet(packet)))

    def pop_packet(self, is_replicated: Callable[[int], bool], now_s: float) -> Packet | None:
        """Remove and return the oldest packet if its entries are replicated or its timeout has passed."""
        if self._deadline_s == math.inf:
            return None
        items = self._load_items()
        item = next(item for item in items if item.awaits_replication)
        if now_s < item.deadline_s and not is_replicated(item.sequence):
            return None
        items.remove(item)
        self._store_items(items)
        return parse_radio_packet(item.data)

    def append_copy(self, packet: Packet, retry_timeout_s: float, now_s: float) -> None:
        """Keep `packet` until its sender would retry."""
        self._append_item(
            _Item(
                now_s + max(_COPY_LIFETIME_MIN_S, retry_timeout_s),
                _COPY_SEQUENCE,
                encode_radio_packet(packet),
            )
        )

    def pop_copies(self, source: int, now_s: float) -> list[Packet]:
        """Remove the copies of packets from `source`, and return those that have not expired."""
        items = self._load_items()
        copies = {
            item: packet
            for item in items
            if item.sequence == _COPY_SEQUENCE and (packet := parse_radio_packet(item.data)).source == source
        }
        self._store_items([item for item in items if item not in copies])
        return [packet for item, packet in copies.items() if now_s < item.deadline_s]

    def append_early_body(self, body: bytes) -> bool:
        """Hold a peer's packet that arrived before the uplink was ready. Return False if it does not fit."""
        return self._append_item(_Item(math.inf, _EARLY_SEQUENCE, body))

    def pop_early_bodies(self) -> list[bytes]:
        items = self._load_items()
        self._store_items([item for item in items if item.sequence != _EARLY_SEQUENCE])
        return [item.data for item in items if item.sequence == _EARLY_SEQUENCE]

    def _append_item(self, new_item: _Item) -> bool:
        items = self._load_items()
        copies = [item for item in items if item.sequence == _COPY_SEQUENCE]
        items.append(new_item)
        while not self._store_items(items):
            if not copies:
                return False
            items.remove(copies.pop(0))
        return True

    def _load_items(self) -> list[_Item]:
        items, offset = [], 0
        while offset < self._used_bytes:
            deadline_s, sequence, size_bytes = _HEADER.unpack_from(self._buffer, offset)
            offset += _HEADER.size + size_bytes
            items.append(_Item(deadline_s, sequence, bytes(self._buffer[offset - size_bytes : offset])))
        return items

    def _store_items(self, items: list[_Item]) -> bool:
        """Replace the contents by `items`. Return False, changing nothing, if they do not fit."""
        data = b"".join(_HEADER.pack(*item[:2], len(item.data)) + item.data for item in items)
        if len(data) > len(self._buffer):
            return False
        self._buffer[: len(data)] = data
        self._used_bytes = len(data)
        self._deadline_s = next((i.deadline_s for i in items if i.awaits_replication), math.inf)
        return True
