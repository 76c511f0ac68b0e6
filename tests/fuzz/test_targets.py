"""The quick, seeded form of each fuzz target. scripts/run_fuzzer.py runs the long, coverage-guided form."""

from random import Random

import pytest
from fuzz.targets import TARGETS

CASE_COUNT = 300
SPECIAL_BYTES = b"\x00\x7d\x7e\x7f\x80\xc0\xdb\xff"  # Limits of fields, and the HDLC and KISS delimiters.


def mutate_bytes(data, random):
    for _ in range(random.choice([1, 1, 2, 4])):
        start = random.randint(0, len(data))
        insertion = random.choice([bytes(random.choices(SPECIAL_BYTES, k=4)), random.randbytes(4)])
        size_bytes = random.choice([0, 1, 1, 2, 4])
        end = start + random.choice([size_bytes] * 5 + [0, 1, len(data)])
        data = data[:start] + insertion[:size_bytes] + data[end:]
    return data


@pytest.mark.slow
@pytest.mark.parametrize("name", TARGETS)
def test_target_survives_mutated_seeds(name):
    target, random = TARGETS[name](), Random(name)
    for _ in range(CASE_COUNT):
        target.run_case(mutate_bytes(random.choice(target.seeds), random))
    target.check_state()
    assert target.accepted_count > CASE_COUNT / 10
