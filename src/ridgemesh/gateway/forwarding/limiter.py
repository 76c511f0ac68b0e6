"""Keyed rate limits in a fixed number of slots (the generic cell rate algorithm)."""

import math
from typing import NamedTuple
from zlib import crc32

from ridgemesh.core.arena import Arena

SLOT_BYTES = 12


class Limit(NamedTuple):
    """Allows each key `burst_s` of a resource at once, and the fraction `share` of all time."""

    name: bytes
    share: float
    burst_s: float


class RateLimiter:
    """A slot holds the time at which a key's allowance is full again. A new key takes the earliest one."""

    def __init__(self, arena: Arena, name: str, slot_count: int) -> None:
        view = memoryview(arena.allocate_buffer(name, SLOT_BYTES * slot_count))
        self._refill_times_s = view[: 8 * slot_count].cast("d")
        self._key_hashes = view[8 * slot_count :].cast("I")
        for index in range(slot_count):
            self._refill_times_s[index] = -math.inf

    def get_used_s(self, limit: Limit, key: bytes, now_s: float) -> float:
        return (self._get_refill_time_s(limit, key, now_s) - now_s) * limit.share

    def reset_allowance(self, limit: Limit, key: bytes) -> None:
        if (index := self._find_slot(limit, key)) is not None:
            self._refill_times_s[index] = -math.inf

    def has_allowance(self, limit: Limit, key: bytes, cost_s: float, now_s: float) -> bool:
        """Return whether `cost_s` fits. A full allowance fits any cost, so that slow radios still work."""
        used_s = self.get_used_s(limit, key, now_s)
        return used_s == 0 or used_s + cost_s <= limit.burst_s

    def charge_cost(self, limit: Limit, key: bytes, cost_s: float, now_s: float) -> None:
        refill_time_s = self._get_refill_time_s(limit, key, now_s) + cost_s / limit.share
        index = self._find_slot(limit, key)
        if index is None:
            index = min(range(len(self._key_hashes)), key=lambda slot: self._refill_times_s[slot])
        self._key_hashes[index] = crc32(limit.name + key)
        self._refill_times_s[index] = refill_time_s

    def acquire_allowance(self, limit: Limit, key: bytes, cost_s: float, now_s: float) -> bool:
        """Charge `cost_s` and return True if it fits."""
        is_allowed = self.has_allowance(limit, key, cost_s, now_s)
        if is_allowed:
            self.charge_cost(limit, key, cost_s, now_s)
        return is_allowed

    def _find_slot(self, limit: Limit, key: bytes) -> int | None:
        key_hashes, key_hash = self._key_hashes.tolist(), crc32(limit.name + key)
        return key_hashes.index(key_hash) if key_hash in key_hashes else None

    def _get_refill_time_s(self, limit: Limit, key: bytes, now_s: float) -> float:
        index = self._find_slot(limit, key)
        return now_s if index is None else max(now_s, self._refill_times_s[index])
