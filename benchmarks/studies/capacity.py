"""Estimate each district's capacity in MODEL, the load at which 1% of the messages are late.

Each OPTIONS is as in run.py, and its `load` is the first guess. Each run has another random seed, and its
load is the estimate from the earlier runs, each corrected to 1% along a power law.
"""

import math
import statistics
from functools import partial

import click
from districts import SCENARIO_LOAD
from models import add_district_options, add_model_options

LATE_SHARE_LIMIT, LATE_SHARE_OFFSET = 0.01, 0.001
LOAD_EXPONENT = 3.5  # The late share plus LATE_SHARE_OFFSET grows as about this power of the load.
LOG_STEP_MAX = 0.5
LOAD_MIN = 250
APPROACH_RUN_COUNT = 2  # The first runs are left out of the mean.


def estimate_capacity(model, options, run_count, path, seed):
    load, log_estimates = options.get("load", 4000), []
    for index in range(run_count):
        late_share = model.run_district(path, options | {"seed": 100 * seed + index, "load": load})[
            "all_late"
        ]
        step = math.log((LATE_SHARE_LIMIT + LATE_SHARE_OFFSET) / (late_share + LATE_SHARE_OFFSET))
        log_estimates.append(math.log(load) + min(max(step / LOAD_EXPONENT, -LOG_STEP_MAX), LOG_STEP_MAX))
        load = math.exp(statistics.fmean(log_estimates[min(index, APPROACH_RUN_COUNT) :]))
        load = min(max(load, LOAD_MIN), SCENARIO_LOAD)
    return load


def format_loads(loads):
    quartile, median, _ = statistics.quantiles(loads, method="inclusive") if len(loads) > 1 else loads * 3
    return (
        f"median {median:5.0f}, 25th percentile {quartile:5.0f}, worst {min(loads):5.0f}, "
        f"geometric mean {statistics.geometric_mean(loads):5.0f}"
    )


@click.command(help=__doc__)
@add_model_options
@add_district_options
@click.argument("option_sets", metavar="OPTIONS...", nargs=-1)
@click.option("--runs", "run_count", type=click.IntRange(3), default=6, help="Runs of each district.")
@click.option("--verbose", "is_verbose", is_flag=True, help="Also print each district's capacity.")
def main(model, pool, paths, common_options, option_sets, run_count, is_verbose):
    batches = []
    for text in option_sets or [""]:
        estimate = partial(
            estimate_capacity, model, model.parse_options(f"{common_options} {text}"), run_count
        )
        batches.append((text, pool.map(estimate, paths, range(len(paths)))))
    for text, batch in batches:
        loads = list(batch)
        click.echo(f"{format_loads(loads)} | {text}")
        if is_verbose:
            click.echo(" ".join(f"{load:.0f}" for load in loads))


if __name__ == "__main__":
    main()
