"""Bounded tables in which one connection cannot displace the entries of the others."""

from collections import Counter
from collections.abc import Callable, MutableMapping
from typing import TypeVar

_Entry = TypeVar("_Entry")
_EVICTED_SHARE = 1 / 8  # Each scan of a full table frees this much, so insertions take constant mean time.


def insert_fairly(
    table: MutableMapping[bytes, _Entry],
    key: bytes,
    entry: _Entry,
    count_max: int,
    get_owner: Callable[[_Entry], int],
) -> None:
    """Insert `entry`. Above `count_max`, the owners with the most entries lose the older half of theirs."""
    table[key] = entry
    if len(table) <= count_max:
        return
    eviction_counts, remaining_count = Counter[int](), count_max * _EVICTED_SHARE
    for owner, entry_count in Counter(map(get_owner, table.values())).most_common():
        eviction_counts[owner] = (entry_count + 1) // 2
        remaining_count -= eviction_counts[owner]
        if remaining_count <= 0:
            break
    for other_key, owner in zip(list(table), list(map(get_owner, table.values())), strict=True):
        if eviction_counts[owner]:
            eviction_counts[owner] -= 1
            del table[other_key]
