"""Runs one target of tests/fuzz/targets.py under coverage guidance.

    scripts/uv run --with atheris python scripts/run_fuzzer.py TARGET CORPUS_DIRECTORY -max_total_time=600

Further arguments are libFuzzer's. A target keeps its state between cases, so each distinct exception is
printed and saved as CORPUS_DIRECTORY.finding-N with all cases since the target was created, and the run
continues. Naming such a file instead of the directory replays it, without atheris.
"""

import hashlib
import sys
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

CASES_PER_TARGET = 5000


class Campaign:
    def __init__(self, create_target, corpus_directory):
        self._create_target, self._corpus_directory = create_target, corpus_directory
        self._target, self._cases, self._locations = create_target(), [], set()
        corpus_directory.mkdir(parents=True, exist_ok=True)
        for seed in self._target.seeds:
            (corpus_directory / hashlib.sha1(seed).hexdigest()).write_bytes(seed)

    def run_case(self, data):
        self._cases.append(data)
        try:
            self._target.run_case(data)
            if len(self._cases) < CASES_PER_TARGET:
                return
            self._target.check_state()
        except Exception as error:
            self._save_finding(error)
        self._target, self._cases = self._create_target(), []

    def _save_finding(self, error):
        frame = traceback.extract_tb(error.__traceback__)[-1]
        if (location := (type(error), frame.filename, frame.lineno)) not in self._locations:
            self._locations.add(location)
            path = Path(f"{self._corpus_directory}.finding-{len(self._locations)}")
            path.write_text("".join(f"{case.hex()}\n" for case in self._cases))
            print(f"FINDING {path}", file=sys.stderr)
            traceback.print_exception(error)


def load_target_class(name):
    from fuzz.targets import TARGETS

    return TARGETS.get(name) or sys.exit(f"unknown target {name!r}, expected one of: {', '.join(TARGETS)}")


def replay_finding(name, path):
    target = load_target_class(name)()
    for line in path.read_text().splitlines():
        target.run_case(bytes.fromhex(line))
    target.check_state()


def run_campaign(name, corpus_directory, options):
    import atheris

    with atheris.instrument_imports(include=["ridgemesh"], exclude=["ridgemesh.testbed"]):
        campaign = Campaign(load_target_class(name), corpus_directory)
    arguments = [
        sys.argv[0],
        str(corpus_directory),
        "-max_len=1500",
        "-len_control=0",
        "-timeout=60",
        *options,
    ]
    atheris.Setup(arguments, campaign.run_case)
    atheris.Fuzz()


if __name__ == "__main__":
    match sys.argv[1:]:
        case [name, path] if Path(path).is_file():
            replay_finding(name, Path(path))
        case [name, path, *options]:
            run_campaign(name, Path(path), options)
        case _:
            sys.exit(__doc__)
