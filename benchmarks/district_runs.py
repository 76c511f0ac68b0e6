"""Simulate each CASE, a string of `ridgemesh scenario` options, on each seed, and print a line for each run.

It uses only the command line of the checkout in the working directory, so it also measures earlier commits.
Exits 1 if a promise is broken or a run exceeds the timeout.
"""

import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

import click


def run_ridgemesh(*arguments, timeout_s=None):
    command = [sys.executable, "-m", "ridgemesh", *arguments]
    environment = os.environ | {"PYTHONPATH": "src"}
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, timeout=timeout_s).stdout


def simulate_case(case, seed, timeout_s):
    """Return the report of one run, or None if it exceeds `timeout_s`."""
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/scenario.json"
        run_ridgemesh("scenario", "--seed", str(seed), *shlex.split(case), "-o", path)
        try:
            return json.loads(run_ridgemesh("sim", path, "--json", timeout_s=timeout_s))
        except subprocess.TimeoutExpired:
            return None


def format_report(report):
    emergencies = report["groups"]["emergency"]
    times_s = report["time_to_proof_s"]["p50"], emergencies["time_to_proof_s"]["p99"]
    median, p99 = ("inf" if time_s is None else f"{time_s:.1f}" for time_s in times_s)
    return (
        f"{100 * report['on_time_share']:.2f}% {median} s, "
        f"{emergencies['measured']} in {p99} s, {len(report['violations'])}"
    )


@click.command(help=__doc__)
@click.argument("cases", metavar="CASE...", nargs=-1, required=True)
@click.option("--first-seed", type=int, default=1, show_default=True)
@click.option("--seed-count", type=click.IntRange(1), default=5, show_default=True)
@click.option("--common", "common_options", default="", help="Scenario options for every case.")
@click.option("--jobs", "job_count", type=click.IntRange(1), default=os.cpu_count(), help="Processes.")
@click.option("--timeout", "timeout_s", type=float, help="Seconds for each simulation.")
def main(cases, first_seed, seed_count, common_options, job_count, timeout_s):
    start_s = time.monotonic()
    runs = list(product(cases, range(first_seed, first_seed + seed_count)))
    is_valid = True
    click.echo("seed: on time, median time, emergencies and their p99, violations")
    with ThreadPoolExecutor(job_count) as pool:
        reports = pool.map(lambda run: simulate_case(f"{common_options} {run[0]}", run[1], timeout_s), runs)
        for (case, seed), report in zip(runs, reports, strict=True):
            if seed == first_seed:
                click.echo(case)
            click.echo(f"{seed}: {format_report(report) if report else 'timeout'}")
            is_valid &= report is not None and not report["violations"]
    click.echo(f"{time.monotonic() - start_s:.0f} s")
    sys.exit(not is_valid)


if __name__ == "__main__":
    main()
