"""Simulate each CASE under field conditions, and print every seed's figures and their targets.

Exits 1 if a target is missed or a run fails. docs/reference/testbed.md describes the groups of cases.
"""

import json
import math
import os
import re
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from dataclasses import fields, replace
from functools import partial
from multiprocessing import Manager

import click
from click.core import ParameterSource
from field_cases.cases import CASES as BASIC_CASES
from field_cases.cases import STABILITY_CASES
from field_cases.districts import OUTAGE_PROOF_LIMIT_S
from field_cases.limit_cases import CELL_CASES, COLLAPSE_CASES, DEAD_ZONE_CASES
from field_cases.runs import simulate_variants

from ridgemesh.cli.scenario_options import add_generator_options
from ridgemesh.testbed.scenario.generator import GeneratorOptions
from ridgemesh.testbed.sim.given_plan import PLAN_NOTE

PRINTED_VIOLATION_COUNT = 3
CASES = BASIC_CASES | COLLAPSE_CASES | CELL_CASES | DEAD_ZONE_CASES
CASE_GROUPS = {
    "all": CASES,
    "basic": BASIC_CASES,
    "stability": STABILITY_CASES,
    "collapse": COLLAPSE_CASES,
    "cells": CELL_CASES,
    "dead-zones": DEAD_ZONE_CASES,
}
# The generator's options that replace those of every case.
OPTION_NAMES = {"relays", "gateways", "handhelds", "coordinators", "outsiders", "warmup", "command", "modem"}
OPTION_NAMES |= {"frequencies", "given_plan", "loss_block", "duty_cycle"}
OPTION_NAMES |= {"uplink_kbps", "uplink_round_trip"}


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


def simulate_case(name, options, loads, job_limit):
    """Return the runs of one seed, or their exceptions, by load."""
    variants = CASES[name].variants
    runs = [(variant, replace(options, load=load)) for load in loads for variant in variants]
    results = iter(simulate_variants(runs, job_limit=job_limit))
    return {load: [next(results) for _ in variants] for load in loads}


def collect_seed(seed, future, load, figures, print_line):
    """Wait for one seed's runs. Return its JSON result, and its samples by figure name."""
    runs = [future.exception()] if future.exception() else future.result()[load]
    for error in runs:
        if isinstance(error, Exception):
            traceback.print_exception(error)
            print_line(f"  seed {seed}: FAILED with {error!r}")
            return {"seed": seed, "error": repr(error)}, {}
    samples = {figure.name: figure.measure(runs) for figure in figures}
    print_line(
        f"  seed {seed}: " + ", ".join(f"{f.name} {format_value(f, *samples[f.name])}" for f in figures)
    )
    for run in runs:
        for violation in run.report["violations"][:PRINTED_VIOLATION_COUNT]:
            print_line("    {promise} at {at_s} s, {node}: {detail}".format(**violation))
    values = {name: encode_value(*sample) for name, sample in samples.items()}
    return {"seed": seed, "figures": values, "reports": [run.report for run in runs]}, samples


def describe_conditions(options):
    defaults = GeneratorOptions()
    names = sorted(name for name in OPTION_NAMES if getattr(options, name) != getattr(defaults, name))
    parts = [f"{name}={getattr(options, name)}" for name in dict.fromkeys(["frequencies", *names])]
    return ", ".join(parts + [PLAN_NOTE] * options.given_plan)


def collect_case(name, load, options, futures_by_seed, print_line):
    figures = CASES[name].list_figures(load)
    conditions = describe_conditions(options)
    print_line((f"{name} at {load} messages/h" if CASES[name].loads else name) + f" ({conditions})")
    seeds = [
        collect_seed(seed, future, load, figures, print_line) for seed, future in futures_by_seed.items()
    ]
    is_met, summaries = all(samples for _, samples in seeds), {}
    for figure in figures:
        summary = figure.summarize_samples(
            [samples[figure.name] for _, samples in seeds if samples], len(seeds)
        )
        value, message_count = summary["value"], summary["message_count"]
        method = "bound" if figure.confidence else "pooled" if message_count else "median"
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
        "conditions": conditions,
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
@add_generator_options(*{option.name for option in fields(GeneratorOptions)} - OPTION_NAMES)
@click.option(
    "--json", "as_json", is_flag=True, help="Print JSON with all reports; text goes to standard error."
)
def main(case_names, seeds, job_count, loads, max_load, duration, is_static, as_json, **settings):
    get_source = click.get_current_context().get_parameter_source
    settings = {
        key: value for key, value in settings.items() if get_source(key) is not ParameterSource.DEFAULT
    }
    defaults = {"field": not is_static, "duration": duration, "drain": OUTAGE_PROOF_LIMIT_S}
    job_count, jobs = job_count or os.cpu_count(), []
    with Manager() as manager:
        pool, job_limit = ProcessPoolExecutor(job_count), manager.Semaphore(job_count)
        try:
            for name in dict.fromkeys(n for group in case_names for n in CASE_GROUPS.get(group, [group])):
                case = CASES[name]
                options = GeneratorOptions(**{**defaults, **case.settings, **settings})
                case_loads = [load for load in dict.fromkeys(loads or case.loads) if load <= max_load]
                case_loads = case_loads if case.loads else [options.load]
                futures = {
                    seed: pool.submit(simulate_case, name, replace(options, seed=seed), case_loads, job_limit)
                    for seed in seeds
                }
                jobs += [(name, load, options, futures) for load in case_loads]
            results = [collect_case(*job, partial(click.echo, err=as_json)) for job in jobs]
        finally:
            pool.shutdown(cancel_futures=True)
    if as_json:
        click.echo(json.dumps(results))
    sys.exit(0 if all(result["is_met"] for result in results) else 1)


if __name__ == "__main__":
    main()
