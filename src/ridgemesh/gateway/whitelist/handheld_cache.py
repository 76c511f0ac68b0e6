"""Volatile attributes about handhelds, kept in the rows of the remote table that no address uses."""

from enum import IntEnum

from ridgemesh.core.record_cache import KEY_BYTES, RecordCache
from ridgemesh.gateway.whitelist.hash_table import HashTable

_VALUE_BYTES = 3  # A table row then holds exactly three records.
_VALUE_RANGE = 1 << 8 * _VALUE_BYTES
# An observation and a serving gateway for each of 600 handhelds, and 300 other attributes.
_RECORD_COUNT_MAX = 1500
ATTRIBUTE_BYTES_MAX = _RECORD_COUNT_MAX * (KEY_BYTES + _VALUE_BYTES)
_TICKS_PER_S = 8  # Times wrap after 24 days.
_SHORT_ADDRESS_BITS = 13
_STOCK_ADDRESS_PREFIX = 7  # Of the keys that no `HandheldAttribute` uses.


class HandheldAttribute(IntEnum):
    INSTANCE = 0  # The instance id in the first announce of the handheld's last boot.
    SERVING_GATEWAY = 1  # The other gateway that last served the handheld. The following are times.
    OBSERVATION = 2
    UNANSWERED_MESSAGE = 3  # The first one that was transmitted since the observation.
    OUTSIDER_CONTACT = 4
    ANNOUNCE_REQUEST = 5
    NON_STOCK_CONTACT = 6  # The latest contact with an outsider that is not known as a stock client.


class HandheldCache:
    """A new whitelist entry overwrites the oldest attributes, so every reader has a default."""

    def __init__(self, table: HashTable) -> None:
        offset_min = len(table.rows) - ATTRIBUTE_BYTES_MAX
        self._records = RecordCache(table.rows, _VALUE_BYTES, lambda: max(offset_min, table.end_offset))

    def get_value(self, attribute: HandheldAttribute, handheld: int) -> int | None:
        value = self._records.get_value(_create_key(attribute, handheld))
        return None if value is None else int.from_bytes(value)

    def set_value(self, attribute: HandheldAttribute, handheld: int, value: int) -> None:
        self._records.set_value(_create_key(attribute, handheld), value.to_bytes(_VALUE_BYTES))

    def remove_attribute(self, attribute: HandheldAttribute, handheld: int) -> None:
        self._records.remove_key(_create_key(attribute, handheld))

    def get_age_s(self, attribute: HandheldAttribute, handheld: int, now_s: float, default_s: float) -> float:
        ticks = self.get_value(attribute, handheld)
        return (
            default_s if ticks is None else (_convert_to_ticks(now_s) - ticks) % _VALUE_RANGE / _TICKS_PER_S
        )

    def set_time(self, attribute: HandheldAttribute, handheld: int, time_s: float) -> None:
        self.set_value(attribute, handheld, _convert_to_ticks(time_s))

    def is_stock_address(self, address: bytes) -> bool:
        key, value = _split_address(address)
        return self._records.get_value(key) == value

    def record_announce(self, address: bytes, has_ratchet: bool) -> None:
        """A stock client announces a ratchet, and a ridgemesh node does not."""
        key, value = _split_address(address)
        if has_ratchet:
            self._records.set_value(key, value)
        elif self.is_stock_address(address):
            self._records.remove_key(key)


def _split_address(address: bytes) -> tuple[int, bytes]:
    """Return a record's key and value, which together hold 37 bits of `address`."""
    return _create_key(_STOCK_ADDRESS_PREFIX, int.from_bytes(address[:KEY_BYTES])), address[-_VALUE_BYTES:]


def _create_key(attribute: int, handheld: int) -> int:
    return attribute << _SHORT_ADDRESS_BITS | handheld % (1 << _SHORT_ADDRESS_BITS)


def _convert_to_ticks(time_s: float) -> int:
    return round(time_s * _TICKS_PER_S) % _VALUE_RANGE
