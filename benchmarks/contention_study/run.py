"""Run the frame-level model in model.cpp on generated field districts, once for each OPTIONS argument.

OPTIONS is a list of assignments such as 'load=5000 ack_delay_s=0'; options.h lists the names. Needs g++.
A run takes about a second. The first use also generates the districts, in 10 s of CPU time each.
The ratio compares the geometric mean of the late shares with that of the first OPTIONS.
"""

import hashlib
import math
import statistics
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import click

from ridgemesh.testbed.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.uplinks import add_best_uplinks

MODEL_PATH = Path(__file__).with_name("model.cpp")
CACHE_DIRECTORY = Path(tempfile.gettempdir()) / "ridgemesh-contention-study"
ROLES = ["gateway", "relay", "handheld", "coordinator", "outsider"]
BYTES_PER_CHARACTER = 0.37
TUNING_SEEDS = 825, 848
SCENARIO_LOAD = 16000  # The model thins this traffic to its `load` option.
LATE_SHARE_OFFSET = 1e-3  # Keeps a run without late messages from zeroing the geometric mean.


class Run(NamedTuple):
    late_share: float
    p50_s: float
    airtime_per_message_s: float


def export_scenario(seed, uplink_count):
    """Write the district of `seed` in the model's input format, unless it is cached. Return its path."""
    path = CACHE_DIRECTORY / f"{seed}-{uplink_count}.txt"
    if path.exists():
        return path
    scenario = generate_scenario(
        GeneratorOptions(seed=seed, field=True, load=SCENARIO_LOAD, warmup=1200, duration=3600, drain=130)
    )
    scenario = add_best_uplinks(scenario, uplink_count)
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


def export_scenarios(pool, seeds=TUNING_SEEDS, uplink_count=0):
    CACHE_DIRECTORY.mkdir(exist_ok=True)
    return list(pool.map(partial(export_scenario, uplink_count=uplink_count), range(seeds[0], seeds[1] + 1)))


def compile_model():
    source = b"".join(path.read_bytes() for path in [MODEL_PATH, *sorted(MODEL_PATH.parent.glob("*.h"))])
    path = CACHE_DIRECTORY / f"model-{hashlib.sha256(source).hexdigest()[:16]}"
    if not path.exists():
        subprocess.run(["g++", "-O3", "-ffast-math", "-std=c++20", "-o", path, MODEL_PATH], check=True)
    return path


def run_model(command):
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise click.ClickException(f"the model exited with {result.returncode}: {result.stderr.strip()}")
    return Run(*map(float, result.stdout.split()))


@click.command(help=__doc__)
@click.argument("option_sets", metavar="OPTIONS...", nargs=-1)
@click.option("--seeds", type=(int, int), default=TUNING_SEEDS, show_default=True, help="First and last.")
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=4, help="Runs of each district.")
@click.option("--uplinks", "uplink_count", type=click.IntRange(0), default=0, help="Additional gateways.")
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
@click.option("--common", "common_options", default="", help="Assignments that precede each OPTIONS.")
def main(option_sets, seeds, repeat_count, uplink_count, job_count, common_options):
    with ProcessPoolExecutor(job_count) as pool:
        scenario_paths = export_scenarios(pool, seeds, uplink_count)
        model_path, reference_share = compile_model(), None
        for options in option_sets or [""]:
            commands = [
                [model_path, path, f"seed={seed}", *common_options.split(), *options.split()]
                for path in scenario_paths
                for seed in range(repeat_count)
            ]
            late_shares, medians_s, airtimes_s = zip(*pool.map(run_model, commands), strict=True)
            mean_share = statistics.geometric_mean(share + LATE_SHARE_OFFSET for share in late_shares)
            mean_share -= LATE_SHARE_OFFSET
            reference_share = reference_share or mean_share
            click.echo(
                f"late: ratio {mean_share / reference_share:4.2f}, geometric mean {mean_share:6.2%}, "
                f"median {statistics.median(late_shares):6.2%}, worst {max(late_shares):5.1%}; "
                f"{sum(share <= 0.01 for share in late_shares):3} of {len(commands)} at 99%; "
                f"p50 {statistics.median(medians_s):4.1f} s; airtime {statistics.median(airtimes_s):.2f} s "
                f"| {options}"
            )


if __name__ == "__main__":
    main()
