"""Memoization of pure functions, for a process that simulates many nodes.

Every receiver of a frame parses and verifies the same bytes. The caches are keyed by all arguments, so they
change no result. They are off in a real node, which would gain nothing and hold memory outside its state
budget. journal/simulator-speed.md has the gain.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import lru_cache, wraps
from typing import TypeVar, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

_is_enabled = False


def cache_in_simulation(
    entry_count: int,
) -> Callable[[Callable[[*_Arguments], _Result]], Callable[[*_Arguments], _Result]]:
    """Decorate a pure function of hashable positional arguments. Callers must not modify its result."""

    def wrap_function(function: Callable[[*_Arguments], _Result]) -> Callable[[*_Arguments], _Result]:
        cached_function: Callable[..., _Result] = lru_cache(entry_count)(function)

        @wraps(function)
        def call_function(*arguments: *_Arguments) -> _Result:
            return cached_function(*arguments) if _is_enabled else function(*arguments)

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
