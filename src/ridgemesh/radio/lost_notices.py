"""Detach notices that a child did not acknowledge, repeated in the frames of later beacons.

A child may miss every repeat, or its notice may be evicted. Beacons then carry a Bloom filter of the routes
that remain. A route that is absent from it is certainly gone, and a new salt undoes each false positive.
"""

from collections.abc import Callable, Iterable
from hashlib import blake2s

from ridgemesh.core.arena import Arena
from ridgemesh.radio.beacon import encode_addresses, parse_addresses
from ridgemesh.radio.frame import ControlType, encode_control
from ridgemesh.radio.tables import AddressTable

_CAPACITY = 16
_ITEM_NOTICE_COUNT_MAX = 8  # As many bytes as the nonces of a solicited beacon.
# This many beacons outlast the silence after which a child probes its parent, which also restores its routes.
_REPEAT_COUNT = 8
_FILTER_FLAG = 0x80  # No short address sets it. The other bits of the first byte are the salt.
_FILTER_BEACON_COUNT = 90  # These outlast the two hours in which each handheld renews its lease.
_FILTER_INTERVAL = 3  # In beacons, while notices are pending too.
_FILTER_ROUTES_PER_BYTE = 2  # Each filter reveals a missing route with a probability of 78%.
_FILTER_BYTES_MAX = 31


def _compute_bit_index(salt: int, handheld: int, child: int, size_bytes: int) -> int:
    digest = blake2s(encode_addresses([salt, handheld, child]), digest_size=4).digest()
    return int.from_bytes(digest) % (8 * size_bytes)


def parse_detached_handhelds(body: bytes, own_address: int, reported: Iterable[int]) -> list[int]:
    """Return the handhelds that a DETACHED item detaches from `own_address`. A filter judges `reported`."""
    if len(body) > 1 and body[0] & _FILTER_FLAG:
        bits = int.from_bytes(body[1:])
        return [
            handheld
            for handheld in reported
            if not bits >> _compute_bit_index(body[0], handheld, own_address, len(body) - 1) & 1
        ]
    addresses = parse_addresses(body)
    pairs = zip(addresses[::2], addresses[1::2], strict=False)
    return [handheld for handheld, child in pairs if child == own_address]


class LostNotices:
    """Records of a handheld, the child that led to it, and the remaining repeats. The oldest is evicted."""

    def __init__(self, arena: Arena, list_routes: Callable[[], list[tuple[int, int]]]) -> None:
        self._list_routes = list_routes
        self._filter_beacon_count = 0
        self._sequence = 0  # Of beacons.
        self._table = AddressTable(arena, "radio_lost_notices", _CAPACITY, "HB")

    def add_notice(self, child: int, handhelds: Iterable[int]) -> None:
        for handheld in handhelds:
            if self._table.is_full:
                self._filter_beacon_count = _FILTER_BEACON_COUNT
            self._table.put_record((handheld, child, _REPEAT_COUNT))

    def remove_notice(self, child: int, handheld: int) -> None:
        record = self._table.get_record(handheld)
        if record and record[1] == child:
            self._table.remove_record(handheld)

    @property
    def _is_filter_due(self) -> bool:
        return self._filter_beacon_count > 0 and (not self._table or self._sequence % _FILTER_INTERVAL == 0)

    def _encode_filter(self) -> bytes:
        routes, salt = self._list_routes(), _FILTER_FLAG | self._sequence
        size_bytes = min(1 + len(routes) // _FILTER_ROUTES_PER_BYTE, _FILTER_BYTES_MAX)
        bits = sum({1 << _compute_bit_index(salt, handheld, child, size_bytes) for handheld, child in routes})
        return bytes([salt]) + bits.to_bytes(size_bytes)

    def encode_item(self) -> bytes:
        if self._is_filter_due:
            return encode_control(ControlType.DETACHED, self._encode_filter())
        records = list(self._table)[:_ITEM_NOTICE_COUNT_MAX]
        body = b"".join(encode_addresses(record[:2]) for record in records)
        return body and encode_control(ControlType.DETACHED, body)

    def take_item(self) -> bytes:
        """Return the item for the next beacon, and move its notices behind the others."""
        item = self.encode_item()
        records = [] if self._is_filter_due else list(self._table)[:_ITEM_NOTICE_COUNT_MAX]
        self._sequence = (self._sequence + 1) % _FILTER_FLAG
        self._filter_beacon_count = max(0, self._filter_beacon_count - 1)
        for handheld, child, repeat_count in records:
            self._table.remove_record(handheld)
            if repeat_count > 1:
                self._table.put_record((handheld, child, repeat_count - 1))
            else:
                self._filter_beacon_count = _FILTER_BEACON_COUNT
        return item
