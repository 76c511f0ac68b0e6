"""Simulate each CASE under field conditions, and print every seed's figures and their targets.

Exits 1 if a target is missed or a run fails. docs/reference/field-benchmark.md describes the cases.
"""

import json
import math
import re
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import cache, partial

import click
from field_cases.cases import CASES, STABILITY_CASES
from field_cases.districts import OUTAGE_PROOF_LIMIT_S
from field_cases.runs import simulate_variant

from ridgemesh.testbed.scenario.generator import GeneratorOptions
from ridgemesh.testbed.sim.modems import MODEM_CLASSES

PRINTED_VIOLATION_COUNT = 3
CASE_GROUPS = {"all": CASES, "stability": STABILITY_CASES}


def parse_seeds(context, parameter, text):
    seeds = []
    for item in text.split(","):
        match = re.fullmatch(r"(\d+)(?:-(\d+))?", item.strip())
        if not (match and (item_seeds := range(int(match[1]), int(match[2] or match[1]) + 1))):
            raise click.BadParameter(f"{item!r} is neither a seed nor an ascending range such as 401-415")
        seeds += item_seeds
    return list(dict.fromkeys(seeds))


def format_value(figure, value, message_count):
    if value is None or message_count == 0:
        return "none"
    return format(value, figure.format_spec) + (f" of {message_count}" if message_count else "")


def encode_value(value, message_count):
    """Return JSON fields, with null for a value that is infinite or rests on no message."""
    is_defined = value is not None and math.isfinite(value) and message_count != 0
    return {"value": value if is_defined else None, "message_count": message_count}


def collect_seed(seed, futures, figures, print_line):
    """Wait for one seed's runs. Return its JSON result, and its samples by figure name."""
    for future in futures:
        if error := future.exception():
            traceback.print_exception(error)
            print_line(f"  seed {seed}: FAILED with {error!r}")
            return {"seed": seed, "error": repr(error)}, {}
    runs = [future.result() for future in futures]
    samples = {figure.name: figure.measure(runs) for figure in figures}
    print_line(
        f"  seed {seed}: " + ", ".join(f"{f.name} {format_value(f, *samples[f.name])}" for f in figures)
    )
    for run in runs:
        for violation in run.report["violations"][:PRINTED_VIOLATION_COUNT]:
            print_line("    {promise} at {at_s} s, {node}: {detail}".format(**violation))
    values = {name: encode_value(*sample) for name, sample in samples.items()}
    return {"seed": seed, "figures": values, "reports": [run.report for run in runs]}, samples


def collect_case(name, load, futures_by_seed, print_line):
    figures = CASES[name].list_figures(load)
    print_line(f"{name} at {load} messages/h" if CASES[name].loads else name)
    seeds = [collect_seed(seed, futures, figures, print_line) for seed, futures in futures_by_seed.items()]
    is_met, summaries = all(samples for _, samples in seeds), {}
    for figure in figures:
        summary = figure.summarize_samples(
            [samples[figure.name] for _, samples in seeds if samples], len(seeds)
        )
        value, message_count = summary["value"], summary["message_count"]
        method = "pooled" if message_count else "median"
        line = f"  {figure.name:24}{method} {format_value(figure, value, message_count):20}"
        if summary["target"]:
            is_met &= summary["is_met"]
            line += f"{'met' if summary['is_met'] else 'MISSED':8}target {summary['target']}"
            line += f" ({summary['passed_seed_count']} of {len(seeds)} seeds reach it)"
        print_line(line.rstrip())
        summaries[figure.name] = summary | encode_value(value, message_count)
    return {
        "case": name,
        "load": load if CASES[name].loads else None,
        "is_met": is_met,
        "figures": summaries,
        "seeds": [result for result, _ in seeds],
    }


@click.command(help=f"{__doc__}\nCASE is one of {', '.join([*CASE_GROUPS, *CASES])}.")
@click.argument(
    "case_names", metavar="CASE...", type=click.Choice([*CASE_GROUPS, *CASES]), nargs=-1, required=True
)
@click.option("--seeds", default="401-415", show_default=True, callback=parse_seeds, help="Seeds and ranges.")
@click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
@click.option(
    "--load",
    "loads",
    type=click.IntRange(1),
    multiple=True,
    help="Replace the cases' messages per hour. Repeatable.",
)
@click.option("--max-load", type=float, default=math.inf, help="Omit the runs with more messages per hour.")
@click.option(
    "--duration",
    type=click.IntRange(1),
    default=1800,
    show_default=True,
    help="A district's measured seconds.",
)
@click.option("--static", "is_static", is_flag=True, help="Omit fading and walking teams.")
@click.option("--modem", type=click.Choice(list(MODEM_CLASSES)), help="Model this modem, as `sim` does.")
@click.option(
    "--json", "as_json", is_flag=True, help="Print JSON with all reports; text goes to standard error."
)
def main(case_names, seeds, job_count, loads, max_load, duration, is_static, modem, as_json):
    options = GeneratorOptions(field=not is_static, duration=duration, drain=OUTAGE_PROOF_LIMIT_S)
    pool = ProcessPoolExecutor(job_count)

    @cache  # Cases share identical runs.
    def submit_run(variant, seed, load):
        return pool.submit(simulate_variant, variant, replace(options, seed=seed, load=load), modem)

    try:
        futures = {
            (name, load): {seed: [submit_run(v, seed, load) for v in CASES[name].variants] for seed in seeds}
            for group_name in case_names
            for name in CASE_GROUPS.get(group_name, [group_name])
            for load in ((loads or CASES[name].loads) if CASES[name].loads else [options.load])
            if load <= max_load or not CASES[name].loads
        }
        results = [
            collect_case(*key, value, partial(click.echo, err=as_json)) for key, value in futures.items()
        ]
    finally:
        pool.shutdown(cancel_futures=True)
    if as_json:
        click.echo(json.dumps(results))
    sys.exit(0 if all(result["is_met"] for result in results) else 1)


if __name__ == "__main__":
    main()
