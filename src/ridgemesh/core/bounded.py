"""Size-limited dictionaries, for hubs and endpoints. Relays and gateways use the arena."""

from collections import OrderedDict
from typing import TypeVar

_Key = TypeVar("_Key")
_Value = TypeVar("_Value")


def insert_bounded(table: OrderedDict[_Key, _Value], key: _Key, value: _Value, count_max: int) -> None:
    """Insert `key` as the newest entry, evicting the oldest one beyond `count_max`."""
    table[key] = value
    table.move_to_end(key)
    if len(table) > count_max:
        table.popitem(last=False)
