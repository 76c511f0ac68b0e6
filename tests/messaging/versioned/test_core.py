"""The merge and the encoding of versioned records, on seeded random histories."""

from contextlib import closing, suppress
from functools import reduce
from random import Random

import pytest

from ridgemesh.backbone.serialization import pack_value
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import merge_record, read_record
from ridgemesh.messaging.versioned.codec import encode_records, parse_records
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.testbed.sim.host import create_memory_database

EMPTY = VersionedRecord(9, b"key")
DATA = ["", "Sweep the north gully", "ü", b"", b"\0\1", 0, -5, 2**40, None]


def create_history(random, has_rollbacks):
    """Return the state after each write, and for each (field, value) those that its author had seen."""
    replicas, states, ancestors = [(EMPTY, frozenset())] * 4, [], {}
    clock_errors_s = [random.choice([0, 0, -5000, 5000]) for _ in replicas]
    for time_s in range(1_800_000_000, 1_800_000_040):
        index, field = random.randrange(len(replicas)), random.randrange(3)
        record, seen = replicas[index]
        if states and random.random() < 0.5:
            other, other_seen = random.choice(states)
            record, seen = record.merge(other), seen | other_seen
        elif has_rollbacks and states and random.random() < 0.3:
            record, seen = random.choice(states)
        else:
            sequence_min = 0 if has_rollbacks else time_s + clock_errors_s[index]
            record = record.write(field, random.choice(DATA), bytes([index]) * 6, sequence_min)
            write = field, record.get_values(field)[0]
            ancestors[write], seen = seen, seen | {write}
            states.append((record, seen))
        replicas[index] = record, seen
    return [record for record, _ in states], ancestors


@pytest.mark.parametrize("has_rollbacks", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_any_order_and_duplication_of_merges_gives_one_record(seed, has_rollbacks):
    random = Random(seed)
    states, _ = create_history(random, has_rollbacks)
    expected = reduce(VersionedRecord.merge, states)
    for _ in range(5):
        copies = random.sample(states * 2, 2 * len(states))
        while len(copies) > 1:  # Any grouping, too.
            copies.insert(random.randrange(len(copies) - 1), copies.pop().merge(copies.pop()))
        assert copies == [expected] and encode_records(copies) == encode_records([expected])
    with closing(create_memory_database()) as database:
        for state in random.sample(states * 2, 2 * len(states)):
            merge_record(MessageStore(database), *parse_records(encode_records([state])))
        assert read_record(MessageStore(database), *EMPTY[:2]) == expected


@pytest.mark.parametrize("seed", range(20))
def test_field_keeps_exactly_the_values_that_no_later_author_had_seen(seed):
    states, ancestors = create_history(Random(seed), has_rollbacks=False)
    overwritten = {old for (field, _), seen in ancestors.items() for old in seen if old[0] == field}
    merged = reduce(VersionedRecord.merge, states)
    assert {
        (f, value) for f, values in merged.fields.items() for value in values
    } == ancestors.keys() - overwritten


@pytest.mark.parametrize(
    "value",
    [
        [0, "a"],
        [0, "a", 0],
        [0, "a", 1, 0],
        [0, "a", 0, 6],
        [0, "a", 0, 0, 0, 1],
        [-1, "a", 0, 0],
        [0, 1.5, 0, 0],
    ],
    ids=["no version", "odd", "writer", "sequence", "repeated writer", "field", "data"],
)
def test_invalid_value_is_malformed(value):
    assert parse_records(pack_value([5, bytes(6), [1, b"", [0, "a", 0, 0]]]))[0].get_text(0) == "a"
    with pytest.raises(MalformedPacketError):
        parse_records(pack_value([5, bytes(6), [1, b"", value]]))


def test_altered_encoding_is_malformed_or_gives_records_that_encode_again():
    random = Random(1)
    data = encode_records([reduce(VersionedRecord.merge, create_history(random, has_rollbacks=False)[0])])
    for index in range(len(data)):
        for byte in random.sample(range(256), 8):
            records = None
            with suppress(MalformedPacketError):
                records = parse_records(data[:index] + bytes([byte]) + data[index + 1 :])
            assert records is None or parse_records(encode_records(records)) == records
