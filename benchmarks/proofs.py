"""Measures the CPU time and the memory of Ed25519 and aggregate BLS proofs.

Run: PYTHONPATH=tests uv run python benchmarks/proofs.py
"""

import os
import timeit
from functools import partial
from random import Random

from support.gateway_process import read_memory_bytes

from ridgemesh.crypto.bls import BlsKey, Statement, add_signatures, verify_aggregate
from ridgemesh.crypto.identity import generate_identity, verify_signature
from ridgemesh.crypto.proof import get_share_signed_bytes

CALL_COUNT = 200


def print_time(label, function, *arguments):
    assert function(*arguments)
    times_s = timeit.repeat(partial(function, *arguments), number=CALL_COUNT, repeat=3)
    print(f"{label:24}", *(f"{1000 * time_s / CALL_COUNT:.2f} ms" for time_s in times_s))


def run_benchmark():
    random = Random(1)
    identity, start_bytes = generate_identity(random), read_memory_bytes(os.getpid(), "Rss")
    key = BlsKey(identity)
    texts = [get_share_signed_bytes(random.randbytes(32)) for _ in range(5)]
    signatures, statements = list(map(key.sign, texts)), [Statement(key.public_key, text) for text in texts]
    print_time("BLS sign", key.sign, texts[0])
    print_time("BLS merge", add_signatures, *signatures[:2])
    for count in 1, 2, 5:
        print_time(
            f"BLS verify {count} shares",
            verify_aggregate,
            add_signatures(*signatures[:count]),
            statements[:count],
        )
    print(f"BLS adds {(read_memory_bytes(os.getpid(), 'Rss') - start_bytes) / 1e6:.1f} MB of resident memory")
    print_time("Ed25519 sign", identity.sign, texts[0])
    print_time("Ed25519 verify", verify_signature, identity.public_key, identity.sign(texts[0]), texts[0])


if __name__ == "__main__":
    run_benchmark()
