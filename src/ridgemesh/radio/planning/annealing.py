"""The cooling schedule and acceptance rule of simulated annealing, and its division into short steps."""

import math
from collections.abc import Generator
from random import Random
from typing import TypeVar

_Result = TypeVar("_Result")
# A computation that yields every few milliseconds, so that an event loop can do other work meanwhile.
Steps = Generator[None, None, _Result]

_FINAL_TEMPERATURE_RATIO = 0.002


def list_temperatures(initial_temperature: float, count: int) -> list[float]:
    return [initial_temperature * math.pow(_FINAL_TEMPERATURE_RATIO, index / count) for index in range(count)]


def is_accepted(cost_change: float, temperature: float, random: Random) -> bool:
    return cost_change <= 0 or cost_change <= temperature * random.expovariate(1)


def run_steps(steps: Steps[_Result]) -> _Result:
    try:
        while True:
            next(steps)
    except StopIteration as end:
        result: _Result = end.value
        return result
