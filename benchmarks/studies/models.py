"""Builds and runs the C++ models, and has the command-line options that the scripts share."""

import hashlib
import shutil
import subprocess
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import wraps
from pathlib import Path
from typing import NamedTuple

import click
from districts import CACHE_DIRECTORY, TUNING_SEEDS, export_districts
from product_plan import format_product_plan

DIRECTORY = Path(__file__).parent
MODEL_NAMES = sorted(path.parent.name for path in DIRECTORY.glob("*/model.cpp"))


class Model(NamedTuple):
    executable: Path
    designs: dict[str, str]

    def parse_options(self, text):
        """Return the values in `text`. A word without `=` names a design, and later words prevail."""
        options = {}
        for word in text.split():
            name, has_value, value = word.partition("=")
            if not has_value and name not in self.designs:
                raise click.UsageError(f"{word!r} is neither NAME=VALUE nor one of {list(self.designs)}")
            options |= {name: float(value)} if has_value else self.parse_options(self.designs[name])
        return options

    def run_district(self, district_path, options):
        """Return the figures that the model prints, by name."""
        plan = format_product_plan(district_path, options) if options.get("given_plan") else None
        arguments = [f"{name}={value}" for name, value in options.items() if "." not in name]
        command = [self.executable, district_path, *arguments]
        result = subprocess.run(command, input=plan, stdout=subprocess.PIPE, text=True)
        if result.returncode:
            raise click.ClickException(f"{district_path} {arguments} exited with {result.returncode}")
        return {name: float(value) for name, value in (pair.split("=") for pair in result.stdout.split())}


def compile_model(name, has_rejected_options=False):
    directory = DIRECTORY / name
    sources = [DIRECTORY / "common.h", directory / "model.cpp", *sorted(directory.glob("*.h"))]
    patches = [directory / "rejected.patch"] * has_rejected_options
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in sources + patches)).hexdigest()
    executable = CACHE_DIRECTORY / f"{name}-{digest[:16]}"
    if not executable.exists():
        CACHE_DIRECTORY.mkdir(exist_ok=True)
        with tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY) as build_directory:
            for path in sources:
                shutil.copy(path, build_directory)
            commands = [["git", "apply", patch.resolve()] for patch in patches]
            for command in [*commands, ["g++", "-O3", "-ffast-math", "-std=c++20", "model.cpp"]]:
                subprocess.run(command, cwd=build_directory, check=True)
            Path(build_directory, "a.out").replace(executable)
    return Model(executable, tomllib.loads((directory / "designs.toml").read_text()))


def add_district_options(callback):
    """Add the options that select districts. `callback` gets `pool` and `paths` in their place."""

    @click.option("--seeds", type=(int, int), default=TUNING_SEEDS, show_default=True, help="First and last.")
    @click.option("--uplinks", "uplink_count", type=click.IntRange(0), default=0, help="Additional gateways.")
    @click.option("--dense", "is_dense", is_flag=True, help="Every relay hears every other relay.")
    @click.option("--jobs", "job_count", type=click.IntRange(1), help="Processes. Default: one per core.")
    @wraps(callback)
    def call_with_districts(seeds, uplink_count, is_dense, job_count, **arguments):
        with ProcessPoolExecutor(job_count) as pool:
            paths = export_districts(pool, seeds, uplink_count=uplink_count, is_dense=is_dense)
            callback(pool=pool, paths=paths, **arguments)

    return call_with_districts


def add_model_options(callback):
    """Add the MODEL argument and its options. `callback` gets `model` and `common_options`."""

    @click.argument("model_name", metavar="MODEL", type=click.Choice(MODEL_NAMES))
    @click.option("--rejected", "has_rejected_options", is_flag=True, help="Apply rejected.patch first.")
    @click.option("--common", "common_options", default="", help="Assignments for every run.")
    def call_with_model(model_name, has_rejected_options, **arguments):
        if has_rejected_options and not (DIRECTORY / model_name / "rejected.patch").exists():
            raise click.UsageError(f"{model_name} has no rejected.patch")
        callback(model=compile_model(model_name, has_rejected_options), **arguments)

    call_with_model.__click_params__[:0] = getattr(callback, "__click_params__", [])
    return call_with_model
