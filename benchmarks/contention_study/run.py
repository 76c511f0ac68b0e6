"""Run the frame-level model in model.cpp on generated field districts, once for each OPTIONS argument.

OPTIONS is a list of assignments such as 'load=5000 ack_delay_s=0'; model.cpp lists the names. Needs g++.
A run takes about a second. The first use also generates the districts, in 20 s of CPU time each.
"""

import hashlib
import math
import statistics
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from ridgemesh.testbed.generator import GeneratorOptions, generate_scenario

MODEL_PATH = Path(__file__).with_name("model.cpp")
CACHE_DIRECTORY = Path(tempfile.gettempdir()) / "ridgemesh-contention-study"
ROLES = ["gateway", "relay", "handheld", "coordinator", "outsider"]
BYTES_PER_CHARACTER = 0.37
SCENARIO_LOAD = 16000  # The model thins this traffic to its `load` option.
LATE_SHARE_OFFSET = 1e-3  # Keeps a run without late messages from zeroing the geometric mean.


def export_scenario(seed):
    """Write the district of `seed` in the model's input format, unless it is cached. Return its path."""
    path = CACHE_DIRECTORY / f"{seed}.txt"
    if path.exists():
        return path
    scenario = generate_scenario(
        GeneratorOptions(seed=seed, field=True, load=SCENARIO_LOAD, warmup=1200, duration=3600, drain=130)
    )
    indices = {node["name"]: index for index, node in enumerate(scenario["nodes"])}

    def format_links(links):
        return f"{len(links)} " + " ".join(f"{indices[a]} {indices[b]} {margin}" for a, b, margin, _ in links)

    lines = [
        f"{len(indices)} {scenario['warmup_s']} {scenario['duration_s']}",
        " ".join(str(ROLES.index(node["role"])) for node in scenario["nodes"]),
        format_links(scenario["links"]),
    ]
    for event in scenario["events"]:
        if event["type"] == "send":
            text_bytes = math.ceil(BYTES_PER_CHARACTER * len(event.get("text", "")))
            endpoints = f"{indices[event['from']]} {indices[event['to']]}"
            lines.append(f"S {event['at_s']} {endpoints} {text_bytes} {int('priority' in event)}")
        elif event["type"] == "set_links":
            lines.append(f"L {event['at_s']} {indices[event['node']]} {format_links(event['links'])}")
    partial_path = path.with_suffix(".partial")
    partial_path.write_text("\n".join(lines) + "\n")
    return partial_path.replace(path)


def compile_model():
    path = CACHE_DIRECTORY / f"model-{hashlib.sha256(MODEL_PATH.read_bytes()).hexdigest()[:16]}"
    if not path.exists():
        subprocess.run(
            ["g++", "-O3", "-march=native", "-ffast-math", "-std=c++20", "-o", path, MODEL_PATH], check=True
        )
    return path


def run_model(command):
    """Return the figures that one run prints, by name."""
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise click.ClickException(f"the model exited with {result.returncode}: {result.stderr.strip()}")
    return {name: float(value) for name, value in map(str.split, result.stdout.splitlines())}


def measure_options(pool, model_path, scenario_paths, options, repeat_count):
    commands = [
        [model_path, path, f"seed={seed}", *options.split()]
        for path in scenario_paths
        for seed in range(repeat_count)
    ]
    return list(pool.map(run_model, commands))


def compute_mean_late_share(runs):
    return (
        statistics.geometric_mean(run["late_share"] + LATE_SHARE_OFFSET for run in runs) - LATE_SHARE_OFFSET
    )


@click.command(help=__doc__)
@click.argument("option_sets", metavar="OPTIONS...", nargs=-1)
@click.option(
    "--seeds", type=(int, int), default=(825, 848), show_default=True, help="First and last district."
)
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=4, help="Runs of each district.")
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
@click.option("--common", "common_options", default="", help="Assignments that precede each OPTIONS.")
@click.option("--details", "has_details", is_flag=True, help="Print the mean of every figure of the model.")
def main(option_sets, seeds, repeat_count, job_count, common_options, has_details):
    CACHE_DIRECTORY.mkdir(exist_ok=True)
    model_path, reference_share = compile_model(), None
    with ProcessPoolExecutor(job_count) as pool:
        scenario_paths = list(pool.map(export_scenario, range(seeds[0], seeds[1] + 1)))
        for options in option_sets or [""]:
            runs = measure_options(
                pool, model_path, scenario_paths, f"{common_options} {options}", repeat_count
            )
            late_shares, mean_share = [run["late_share"] for run in runs], compute_mean_late_share(runs)
            reference_share = reference_share or mean_share
            click.echo(
                f"late: ratio {mean_share / reference_share:4.2f}, geometric mean {mean_share:6.2%}, "
                f"median {statistics.median(late_shares):6.2%}, worst {max(late_shares):5.1%}; "
                f"{sum(share <= 0.01 for share in late_shares):3} of {len(runs)} at 99%; "
                f"p50 {statistics.median(run['p50_s'] for run in runs):4.1f} s | {options}"
            )
            if has_details:
                for name in sorted({name for run in runs for name in run}):
                    click.echo(f"  {name:48}{statistics.fmean(run.get(name, 0) for run in runs):10.4f}")


if __name__ == "__main__":
    main()
