"""Memory measurement that does not rely on a node's own accounting."""

import gc
import sys
from collections.abc import Iterable
from enum import Enum
from logging import Logger
from types import FunctionType, ModuleType

_SHARED_TYPES = (type, ModuleType, Enum, Logger)


def measure_heap_bytes(root: object, excluded: Iterable[object] = ()) -> int:
    """Return the size of all objects that `root` reaches without passing through `excluded` or code."""
    visited_ids = set(map(id, excluded))
    pending = [root]
    size_bytes = 0
    while pending:
        value = pending.pop()
        if id(value) not in visited_ids and not isinstance(value, _SHARED_TYPES):
            visited_ids.add(id(value))
            size_bytes += sys.getsizeof(value)
            pending += (
                (value.__closure__ or ()) if isinstance(value, FunctionType) else gc.get_referents(value)
            )
    return size_bytes
