"""Measures what a relay or gateway retains, without relying on the accounting of its tables."""

import gc
import sys
from array import array
from collections import deque
from collections.abc import Iterator
from enum import Enum
from logging import Logger
from mmap import mmap
from types import FunctionType, ModuleType
from typing import Any

from ridgemesh.node.base import Node
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.context import NodeContext

_CODE_TYPES = (type, ModuleType, Enum, Logger)
_BUFFER_TYPES = frozenset((bytes, bytearray, array, mmap))
_SCALAR_BYTES_MAX = 96  # With its header.
_UNUSED_BLOCK = bytes(32)
_DATA_TYPES = _BUFFER_TYPES | {list, dict, set, deque}


def measure_status(node: Node, context: NodeContext, now_s: float) -> dict[str, Any]:
    """Return the status of `node`. For a relay or gateway, its `state` has four measurements more.

    `buffer_bytes` is the size of all byte buffers, in the arena or not, and `object_bytes` that of all else.
    Buffers start zeroed, so `used_bytes` is what remains of them without their long runs of zeros.
    `item_count` counts what the other objects hold, apart from their fixed attributes.
    """
    status = node.get_status(now_s)
    if context.role in ROUTER_ROLES:
        assert context.membership is not None
        ports = (
            context.modem,
            context.uplink,
            context.flash,
            context.log_flash,
            context.custody_flash,
            context.membership.store,
        )
        visited_ids = {
            id(context.control),
            id(context.membership.roster),
            id(context.read_presigned_announces),
            *map(id, ports),
        }
        objects = _collect_objects([node], visited_ids)
        objects += _collect_objects(list(_iterate_static_data(set(map(type, objects)))), visited_ids)
        buffers = [bytes(value) for value in objects if type(value) in _BUFFER_TYPES]
        status["state"] |= {
            "buffer_bytes": sum(map(len, buffers)),
            "used_bytes": sum(len(buffer.replace(_UNUSED_BLOCK, b"")) for buffer in buffers),
            "object_bytes": sum(
                sys.getsizeof(value) for value in objects if type(value) not in _BUFFER_TYPES
            ),
            "item_count": sum(map(_count_items, objects)),
        }
    return status


def _count_items(value: object) -> int:
    """Count the items of a container, the 8-byte words of a long scalar, or an instance itself."""
    if isinstance(value, dict) and all(isinstance(key, str) and key.isidentifier() for key in value):
        return 0  # An attribute table.
    if isinstance(value, list | tuple | dict | set | frozenset | deque):
        return len(value)
    if isinstance(value, int | str):
        return max(0, sys.getsizeof(value) - _SCALAR_BYTES_MAX) // 8
    return type(value).__module__ != "builtins"


def _collect_objects(pending: list[Any], visited_ids: set[int]) -> list[Any]:
    """Return the objects that `pending` reaches without passing through `visited_ids` or code."""
    objects = []
    while pending:
        value = pending.pop()
        if id(value) not in visited_ids and not isinstance(value, _CODE_TYPES):
            visited_ids.add(id(value))
            objects.append(value)
            pending += (value.__closure__ or ()) if type(value) is FunctionType else gc.get_referents(value)
    return objects


def _iterate_static_data(types: set[type]) -> Iterator[object]:
    """Yield the containers that are attributes of this package's `types` or globals of their modules."""
    own_types = {
        base for value in types for base in value.__mro__ if base.__module__.startswith("ridgemesh.")
    }
    for namespace in *own_types, *{sys.modules[value.__module__] for value in own_types}:
        for name, value in vars(namespace).items():
            if type(value) in _DATA_TYPES and not name.startswith("__"):
                yield value
