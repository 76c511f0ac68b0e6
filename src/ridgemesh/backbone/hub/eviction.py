"""Bounded tables in which one connection cannot displace the entries of the others."""

from collections import Counter
from collections.abc import Callable, Hashable, Mapping, MutableMapping
from typing import TypeVar

_Key = TypeVar("_Key")
_Entry = TypeVar("_Entry")
_EVICTED_SHARE = 1 / 8  # Each scan of a full table frees this much, so insertions take constant mean time.


def list_evicted_keys(
    table: Mapping[_Key, _Entry],
    get_owner: Callable[[_Entry], Hashable],
    is_in_use: Callable[[_Entry], bool] = lambda entry: False,
) -> list[_Key]:
    """Return the older half of the unused entries of the owners that have the most.

    Any client can make its own entries appear used, so use protects at most half of `table`.
    """
    owners = {key: get_owner(entry) for key, entry in table.items() if not is_in_use(entry)}
    if 2 * len(owners) < len(table):
        owners |= {key: get_owner(entry) for key, entry in table.items()}
    eviction_counts, remaining_count = Counter[Hashable](), len(table) * _EVICTED_SHARE
    for owner, entry_count in Counter(owners.values()).most_common():
        eviction_counts[owner] = (entry_count + 1) // 2
        remaining_count -= eviction_counts[owner]
        if remaining_count <= 0:
            break
    keys = []
    for key, owner in owners.items():
        if eviction_counts[owner]:
            eviction_counts[owner] -= 1
            keys.append(key)
    return keys


def insert_fairly(
    table: MutableMapping[bytes, _Entry],
    key: bytes,
    entry: _Entry,
    count_max: int,
    get_owner: Callable[[_Entry], Hashable],
    is_in_use: Callable[[_Entry], bool] = lambda entry: False,
) -> None:
    """Insert `entry` as the newest. If `table` has `count_max` others, first evict `list_evicted_keys`."""
    table.pop(key, None)
    for evicted_key in list_evicted_keys(table, get_owner, is_in_use) if len(table) >= count_max else ():
        del table[evicted_key]
    table[key] = entry
