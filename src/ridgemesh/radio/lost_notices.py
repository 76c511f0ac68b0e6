"""Detach notices that a child did not acknowledge, repeated in the frames of later beacons."""

from collections.abc import Iterable

from ridgemesh.core.arena import Arena
from ridgemesh.radio.beacon import encode_addresses, parse_addresses
from ridgemesh.radio.frame import ControlType, encode_control
from ridgemesh.radio.tables import AddressTable

_CAPACITY = 16
_ITEM_NOTICE_COUNT_MAX = 8  # As many bytes as the nonces of a solicited beacon.
# This many beacons outlast the silence after which a child probes its parent, which also restores its routes.
_REPEAT_COUNT = 8


def parse_detached_handhelds(body: bytes, own_address: int) -> list[int]:
    """Return the handhelds that the body of a DETACHED item names for the child `own_address`."""
    addresses = parse_addresses(body)
    pairs = zip(addresses[::2], addresses[1::2], strict=False)
    return [handheld for handheld, child in pairs if child == own_address]


class LostNotices:
    """Records of a handheld, the child that led to it, and the remaining repeats. The oldest is evicted."""

    def __init__(self, arena: Arena) -> None:
        self._table = AddressTable(arena, "radio_lost_notices", _CAPACITY, "HB")

    def add_notice(self, child: int, handhelds: Iterable[int]) -> None:
        for handheld in handhelds:
            self._table.put_record((handheld, child, _REPEAT_COUNT))

    def remove_notice(self, child: int, handheld: int) -> None:
        record = self._table.get_record(handheld)
        if record and record[1] == child:
            self._table.remove_record(handheld)

    def encode_item(self) -> bytes:
        records = list(self._table)[:_ITEM_NOTICE_COUNT_MAX]
        body = b"".join(encode_addresses(record[:2]) for record in records)
        return body and encode_control(ControlType.DETACHED, body)

    def take_item(self) -> bytes:
        """Return the item for the next beacon, and move its notices behind the others."""
        item = self.encode_item()
        for handheld, child, repeat_count in list(self._table)[:_ITEM_NOTICE_COUNT_MAX]:
            self._table.remove_record(handheld)
            if repeat_count > 1:
                self._table.put_record((handheld, child, repeat_count - 1))
        return item
