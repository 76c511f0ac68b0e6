"""The cooling schedule and acceptance rule of simulated annealing."""

import math
from random import Random

_FINAL_TEMPERATURE_RATIO = 0.002


def list_temperatures(initial_temperature: float, count: int) -> list[float]:
    return [initial_temperature * math.pow(_FINAL_TEMPERATURE_RATIO, index / count) for index in range(count)]


def is_accepted(cost_change: float, temperature: float, random: Random) -> bool:
    return cost_change <= 0 or cost_change <= temperature * random.expovariate(1)
