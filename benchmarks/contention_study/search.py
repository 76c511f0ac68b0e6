"""Tune the model's options with an evolution strategy that minimizes the logarithm of the late share.

Each PARAMETER is NAME=VALUE, with a positive initial value. Two runs share a district and its traffic, and
multiply and divide the values by the same random factors. Their difference estimates the gradient.
"""

import math
import statistics
from concurrent.futures import ProcessPoolExecutor
from random import Random

import click
from run import compile_model, export_scenarios, run_model

LOG_DEVIATION = 0.25
LEARNING_RATE = 1.5
LATE_SHARE_OFFSET = 0.004  # Districts far below the 1% limit count less.


@click.command(help=__doc__)
@click.argument("parameters", metavar="PARAMETER...", nargs=-1, required=True)
@click.option("--common", "common_options", default="", help="Assignments that stay constant.")
@click.option("--generations", "generation_count", type=click.IntRange(1), default=30, show_default=True)
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
def main(parameters, common_options, generation_count, job_count):
    values = {name: float(value) for name, value in (parameter.split("=") for parameter in parameters)}
    with ProcessPoolExecutor(job_count) as pool:
        scenario_paths = export_scenarios(pool) * 2
        model_path, random = compile_model(), Random(0)
        for generation in range(generation_count):
            steps, commands = [], []
            for path in scenario_paths:
                step = {name: random.choice((-LOG_DEVIATION, LOG_DEVIATION)) for name in values}
                prefix = [model_path, path, f"seed={random.randrange(100, 10**6)}", *common_options.split()]
                steps.append(step)
                for sign in (1, -1):
                    commands.append(
                        prefix + [f"{n}={v * math.exp(sign * step[n])}" for n, v in values.items()]
                    )
            costs = [math.log(run.late_share + LATE_SHARE_OFFSET) for run in pool.map(run_model, commands)]
            differences = [plus - minus for plus, minus in zip(costs[::2], costs[1::2], strict=True)]
            rate = LEARNING_RATE * (1 - 0.7 * generation / generation_count) / statistics.stdev(differences)
            for name in values:
                slope = statistics.fmean(d * step[name] for d, step in zip(differences, steps, strict=True))
                values[name] *= math.exp(-rate * slope)
            late_share = math.exp(statistics.fmean(costs)) - LATE_SHARE_OFFSET
            click.echo(
                f"{late_share:.2%} " + " ".join(f"{name}={value:.3g}" for name, value in values.items())
            )


if __name__ == "__main__":
    main()
