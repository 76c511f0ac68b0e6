"""Memoization of pure functions, for a process that simulates many nodes.

Every receiver of a frame parses and verifies the same bytes. The caches are keyed by all arguments, so they
change no result. They are off in a real node, which would gain nothing and hold memory outside its state
budget. journal/simulator-speed.md has the gain.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any, TypeVar, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

_MISSING: Any = object()
_is_enabled = False


def cache_in_simulation(
    entry_count: int,
) -> Callable[[Callable[[*_Arguments], _Result]], Callable[[*_Arguments], _Result]]:
    """Decorate a pure function of hashable positional arguments. Callers must not modify its result."""

    def wrap_function(function: Callable[[*_Arguments], _Result]) -> Callable[[*_Arguments], _Result]:
        # Not an LRU cache, whose list costs several CPU cache misses for each hit.
        results: dict[tuple[*_Arguments], _Result] = {}

        @wraps(function)
        def call_function(*arguments: *_Arguments) -> _Result:
            if not _is_enabled:
                return function(*arguments)
            result: _Result = results.get(arguments, _MISSING)
            if result is _MISSING:
                if len(results) >= entry_count:
                    results.clear()
                result = results[arguments] = function(*arguments)
            return result

        return call_function

    return wrap_function


@contextmanager
def enable_result_caches() -> Iterator[None]:
    global _is_enabled
    was_enabled, _is_enabled = _is_enabled, True
    try:
        yield
    finally:
        _is_enabled = was_enabled
