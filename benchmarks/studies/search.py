"""Tune MODEL's options with an antithetic evolution strategy, with each district near its own capacity.

Each PARAMETER is NAME=VALUE, with a positive initial value. Two runs share a district and its traffic, and
multiply and divide the values by the same random factors. Their difference estimates the gradient.
After each generation, a district's load moves toward a late share of 1%, from the `load` in --common.
"""

import math
import statistics
from random import Random

import click
from capacity import LATE_SHARE_LIMIT, LOAD_MIN
from districts import SCENARIO_LOAD
from models import add_district_options, add_model_options

LOG_DEVIATION, LEARNING_RATE, LOAD_GAIN = 0.25, 1.5, 0.15
LATE_SHARE_OFFSET = 0.003  # Districts far below the limit count less.


def parse_parameter(text):
    name, _, value = text.partition("=")
    return name, click.FloatRange(0, min_open=True).convert(value, None, None)


@click.command(help=__doc__)
@add_model_options
@add_district_options
@click.argument("parameters", metavar="PARAMETER...", type=parse_parameter, nargs=-1, required=True)
@click.option("--generations", "generation_count", type=click.IntRange(1), default=30, show_default=True)
def main(model, pool, paths, common_options, parameters, generation_count):
    values, common, random = dict(parameters), model.parse_options(common_options), Random(0)
    loads = [common.get("load", 4000)] * len(paths)
    for generation in range(generation_count):
        steps = [{name: random.choice((-LOG_DEVIATION, LOG_DEVIATION)) for name in values} for _ in paths]
        option_sets = [common | {"seed": random.randrange(10**4, 10**6), "load": load} for load in loads]
        trials = [
            options | {name: value * math.exp(sign * step[name]) for name, value in values.items()}
            for sign in (1, -1)
            for options, step in zip(option_sets, steps, strict=True)
        ]
        runs = pool.map(model.run_district, paths * 2, trials)
        costs = [math.log(run["all_late"] + LATE_SHARE_OFFSET) for run in runs]
        differences = []
        for index, (plus, minus) in enumerate(zip(costs[: len(paths)], costs[len(paths) :], strict=True)):
            differences.append(plus - minus)
            excess = (plus + minus) / 2 - math.log(LATE_SHARE_LIMIT + LATE_SHARE_OFFSET)
            loads[index] = min(SCENARIO_LOAD, max(LOAD_MIN, loads[index] * math.exp(-LOAD_GAIN * excess)))
        rate = LEARNING_RATE * (1 - 0.7 * generation / generation_count) / statistics.stdev(differences)
        for name in values:
            slope = statistics.fmean(d * step[name] for d, step in zip(differences, steps, strict=True))
            values[name] *= math.exp(-rate * slope)
        summary = " ".join(f"{name}={value:.3g}" for name, value in values.items())
        click.echo(f"{statistics.geometric_mean(loads):.0f}/h {summary}")


if __name__ == "__main__":
    main()
