"""The boundary filter: splits the hub's stream and drops unlisted packets before anything parses them."""

from collections.abc import Callable
from enum import IntEnum
from itertools import product
from typing import Any

from ridgemesh.backbone.framing import ESCAPE, FLAG, PACKET_BYTES_MIN, escape_bytes, unescape_bytes
from ridgemesh.backbone.packet import (
    DESTINATION_TYPE_MASK,
    FLAG_ACCESS_CODE,
    FLAG_HEADER_2,
    PACKET_TYPE_MASK,
    DestinationType,
    PacketType,
)
from ridgemesh.core.arena import Arena
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.gateway.whitelist.entries import EntryKind
from ridgemesh.gateway.whitelist.hash_table import HashTable

# The delivery of a 560-byte radio payload has 667 bytes. Only an announce can be longer.
PACKET_BYTES_MAX = 720

_ROUTED_FLAGS_MASK = FLAG_ACCESS_CODE | FLAG_HEADER_2 | DESTINATION_TYPE_MASK | PACKET_TYPE_MASK
_KIND_BY_FLAGS = {
    PacketType.DATA | DestinationType.SINGLE: EntryKind.LOCAL,
    PacketType.DATA | DestinationType.PLAIN: EntryKind.LOCAL,  # A path request.
    PacketType.LINK_REQUEST | DestinationType.SINGLE: EntryKind.LOCAL,
    PacketType.ANNOUNCE | DestinationType.SINGLE: EntryKind.REMOTE,
    PacketType.PROOF | DestinationType.SINGLE: EntryKind.PROOF,
    PacketType.DATA | DestinationType.LINK: EntryKind.LINK,
    PacketType.PROOF | DestinationType.LINK: EntryKind.LINK,
}


class Verdict(IntEnum):
    """The outcome of one backbone packet. All but ADMITTED are reasons for a drop."""

    ADMITTED = 0
    UNLISTED = 1
    MALFORMED = 2
    OVERSIZED = 3
    UNSOLICITED = 4
    UNAUTHENTICATED = 5
    REPLAYED = 6
    CHALLENGED = 7
    RATE_LIMITED = 8
    RADIO_UNAVAILABLE = 9


# Offset of the key, slice of the header up to the key's end, the table's index, rows and row size, table.
_Route = tuple[int, slice, memoryview, bytearray, int, HashTable]


def _get_key_offset(flags: int) -> int:
    offset = 2 + (ADDRESS_BYTES if flags & FLAG_HEADER_2 else 0)
    if flags & DESTINATION_TYPE_MASK == DestinationType.PLAIN:
        offset += ADDRESS_BYTES + 1  # A path request is filtered by the address at the start of its body.
    return offset


def _create_routes(tables: tuple[HashTable, ...]) -> tuple[_Route | None, ...]:
    """Return the route for each value of a packet's first byte. Values with equal routes share one."""
    routes: dict[int, _Route] = {}
    shared_routes: dict[tuple[int, EntryKind], _Route] = {}
    for (flags, kind), header_flag in product(_KIND_BY_FLAGS.items(), (0, FLAG_HEADER_2)):
        offset, table = _get_key_offset(flags | header_flag), tables[kind]
        route = offset, slice(offset + ADDRESS_BYTES), table.index, table.rows, table.row_bytes, table
        routes[flags | header_flag] = shared_routes.setdefault((offset, kind), route)
    return tuple(routes.get(flags & _ROUTED_FLAGS_MASK) for flags in range(256))


class BoundaryFilter:
    """Calls `handle_packet` for each packet whose key is `own_address` or is in the table for its type."""

    STATE_BYTES = PACKET_BYTES_MAX + 8 * len(Verdict)

    def __init__(
        self,
        arena: Arena,
        tables: tuple[HashTable, ...],
        own_address: bytes,
        handle_packet: Callable[[bytes, float], Verdict],
    ) -> None:
        self._own_address = own_address
        self._handle_packet = handle_packet
        self._counts = memoryview(arena.allocate_buffer("backbone_counters", 8 * len(Verdict))).cast("Q")
        self._partial_packet = arena.allocate_buffer("backbone_receive", PACKET_BYTES_MAX)  # Unescaped.
        self._partial_bytes = 0
        self._is_escape_pending = False
        self._is_discarding = True  # Until the next flag.
        self._routes = _create_routes(tables)

    def reset_stream(self) -> None:
        """Discard the partial frame. Call this for each new connection."""
        self._is_discarding = True

    def receive_bytes(self, data: bytes, now_s: float) -> None:
        frames = data.split(FLAG)
        self._extend_partial_packet(frames[0])
        if len(frames) == 1:
            return
        frames[0] = b"" if self._is_discarding else self._read_partial_frame()
        self._partial_bytes = 0
        self._is_discarding = self._is_escape_pending = False
        self._extend_partial_packet(frames.pop())
        self._filter_frames(frames, now_s)

    def get_status(self) -> dict[str, Any]:
        received_count, admitted_count = sum(self._counts), self._counts[Verdict.ADMITTED]
        return {
            "received": received_count,
            "dropped": received_count - admitted_count,
            "admitted": admitted_count,
            "drops": {verdict.name.lower(): self._counts[verdict] for verdict in Verdict if verdict},
        }

    def _filter_frames(self, frames: list[bytes], now_s: float) -> None:
        # The hot loop; journal/boundary-filter.md has its variants. It repeats the table's lookup inline and
        # only rejects: `_classify_frame` makes the exact decision for the few frames that pass.
        routes, own_address, own_bucket = self._routes, self._own_address, self._own_address[0]
        unlisted_count = malformed_count = 0
        for frame in filter(None, frames):
            route = routes[frame[0]]
            if route is None:
                malformed_count += 1
                continue
            offset, header_slice, index, rows, row_bytes, table = route
            header = frame[header_slice]
            if 0x7D in header:
                header = frame[: 2 * offset + 32].replace(b"\x7d\x5e", b"\x7e").replace(b"\x7d\x5d", b"\x7d")
            try:
                bucket, second_byte = header[offset], header[offset + 1]
            except IndexError:
                malformed_count += 1
                continue
            start = index[bucket] * row_bytes
            end = index[bucket + 1] * row_bytes
            # The first byte of each row rejects 97% of packets without the slower `find`.
            if (
                second_byte in rows[start:end:row_bytes]
                and rows.find(header[offset + 1 : offset + 16], start, end) >= 0
            ) or (bucket == own_bucket and header.startswith(own_address, offset)):
                verdict = self._classify_frame(frame, offset, table, now_s)
                self._counts[verdict] += 1
            else:
                unlisted_count += 1
        self._counts[Verdict.UNLISTED] += unlisted_count
        self._counts[Verdict.MALFORMED] += malformed_count

    def _classify_frame(self, frame: bytes, key_offset: int, table: HashTable, now_s: float) -> Verdict:
        packet = unescape_bytes(frame)
        if len(packet) > PACKET_BYTES_MAX:
            return Verdict.OVERSIZED
        if len(packet) < max(PACKET_BYTES_MIN, key_offset + ADDRESS_BYTES + 1):
            return Verdict.MALFORMED
        key = packet[key_offset : key_offset + ADDRESS_BYTES]
        if key != self._own_address and table.get_value(key) is None:
            return Verdict.UNLISTED
        return self._handle_packet(packet, now_s)

    def _read_partial_frame(self) -> bytes:
        packet = bytes(self._partial_packet[: self._partial_bytes])
        return escape_bytes(packet) + ESCAPE * self._is_escape_pending

    def _extend_partial_packet(self, data: bytes) -> None:
        if self._is_discarding or not data:
            return
        if self._is_escape_pending:
            data = ESCAPE + data
        self._is_escape_pending = data.endswith(ESCAPE)
        data = unescape_bytes(data.removesuffix(ESCAPE))
        end = self._partial_bytes + len(data)
        if end > PACKET_BYTES_MAX:
            self._counts[Verdict.OVERSIZED] += 1
            self._is_discarding = True
        elif data:
            self._partial_packet[self._partial_bytes : end] = data
            self._partial_bytes = end
