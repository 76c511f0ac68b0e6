"""Records and checks six districts at once, and plants faults in one record, in 25 minutes on one core.

    python benchmarks/client_check/run_all.py OUTPUT_DIRECTORY --seed 7420

Each run has its own seed, counting from `--seed`. An odd one also revokes a coordinator. Each result is in
`result.json` of its directory. The exit status is 1 after a violation, a failed run or an unreported fault.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from check import read_run
from check_field import FieldChecker

SCRIPT_DIRECTORY = Path(__file__).parent
RUN_OPTIONS = {
    "one-frequency": "--load=150 --fault-interval-s=40",
    "one-frequency-overload": "--load=600 --hubs=2",
    "one-frequency-plain-tnc": "--load=150 --modem=plain",
    "cells": "--load=500 --frequencies=8 --fault-interval-s=60",
    "cells-overload": "--load=1500 --frequencies=8 --hubs=2",
    "cells-sx126x": "--load=500 --frequencies=8 --modem=sx126x --fault-interval-s=40",
}


def run_script(name, *arguments):
    return subprocess.call([sys.executable, SCRIPT_DIRECTORY / name, *arguments]) == 0


def check_district(directory, seed):
    """Record and check one run, and return whether it has passed."""
    options = f"--seed={seed}", "--shift-s=190", *RUN_OPTIONS[directory.name].split()
    if not run_script("record_field.py", directory, *options):
        return False
    entries, frames = read_run(directory)
    result = FieldChecker(entries).check_record(frames)
    # The testbed's checker judges single packets. Its P1 and P2 need scripted sends, and do not apply.
    report = json.loads((directory / "report.json").read_text())
    result["violations"] += [
        str(item) for item in report["violations"] if item["promise"] not in ("P1", "P2")
    ]
    (directory / "result.json").write_text(json.dumps(result, indent=1))
    pending_alerts = [f"note: {note}" for note in result["notes"] if "no coordinator has it" in note]
    counts = f"{result['fault_count']} faults, {sum(result['proofs'].values())} proofs, gaps {result['gaps']}"
    print(f"{directory.name}: {counts}", *result["violations"], *pending_alerts, sep="\n  ", flush=True)
    is_sensitive = directory.name != "one-frequency" or run_script("plant_faults.py", directory)
    return is_sensitive and not result["violations"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    options = parser.parse_args()
    directories = [options.output_directory / name for name in RUN_OPTIONS]
    with ThreadPoolExecutor(len(directories)) as executor:
        results = list(executor.map(check_district, directories, count(options.seed)))
    print("passed" if all(results) else "FAILED")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
