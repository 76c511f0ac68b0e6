"""Records and checks six districts at once, and plants faults in one record, in 27 minutes on one core.

    python benchmarks/client_check/run_all.py OUTPUT_DIRECTORY --seed 7420

Each run has its own seed, counting from `--seed`. An odd one also revokes a coordinator. Each result is in
`result.json` of its directory. The exit status is 1 after a violation, a failed run or an unreported fault.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import read_run
from check_field import FieldChecker

SCRIPT_DIRECTORY = Path(__file__).parent
RUN_OPTIONS = {
    "one-frequency": "--load=200",
    "one-frequency-overload": "--load=600 --hubs=2",
    "one-frequency-plain-tnc": "--load=150 --modem=plain",
    "cells": "--load=600 --frequencies=8",
    "cells-overload": "--load=1500 --frequencies=8 --hubs=2",
    "cells-sx126x": "--load=700 --frequencies=8 --modem=sx126x",
}


def record_run(directory, seed):
    command = [sys.executable, SCRIPT_DIRECTORY / "record_field.py", directory, f"--seed={seed}"]
    return subprocess.call([*command, "--shift-s=190", *RUN_OPTIONS[directory.name].split()]) == 0


def check_run(directory):
    entries, frames = read_run(directory)
    result = FieldChecker(entries).check_record(frames)
    (directory / "result.json").write_text(json.dumps(result, indent=1))
    counts = {"fault_count": result["fault_count"], "proof_count": sum(result["proofs"].values())}
    print(directory.name, counts, f"gaps={result['gaps']}", *result["violations"], sep="\n  ", flush=True)
    return not result["violations"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    options = parser.parse_args()
    directories = [options.output_directory / name for name in RUN_OPTIONS]
    with ThreadPoolExecutor(len(directories)) as executor:
        results = list(
            executor.map(record_run, directories, range(options.seed, options.seed + len(directories)))
        )
    results = [
        is_complete and check_run(directory)
        for is_complete, directory in zip(results, directories, strict=True)
    ]
    results.append(
        subprocess.call([sys.executable, SCRIPT_DIRECTORY / "plant_faults.py", directories[0]]) == 0
    )
    print("passed" if all(results) else "FAILED")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
