"""The hash table and the flash journal."""

from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.gateway.whitelist.entries import EntryKind, Record
from ridgemesh.gateway.whitelist.hash_table import HashTable
from ridgemesh.gateway.whitelist.journal import Journal, append_checksum
from ridgemesh.testbed.sim.flash import SimulatedFlash

# Keys of two byte values make matches across row boundaries likely.
KEYS = st.builds(
    lambda bucket, ones: bytes([bucket]) + (b"\1" * ones).rjust(15, b"\0"),
    st.sampled_from([0, 1, 255]),
    st.integers(0, 4),
)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(st.lists(st.tuples(KEYS, st.sampled_from([None, 0, 1, 257])), max_size=40))
def test_table_matches_dict(operations):
    table, expected = HashTable(Arena(1000), "table", 15, 9), {}
    for key, value in operations:
        assert table.get_value(key) == expected.get(key)
        if value is None:
            table.remove_key(key)
            expected.pop(key, None)
        else:
            table.set_value(key, value)
            expected[key] = value
        assert sorted(table.iterate_items()) == sorted(expected.items())


class InterruptedFlash(SimulatedFlash):
    is_sync_failing = False

    def sync(self):
        if self.is_sync_failing:
            raise StorageError("power lost before sync")
        super().sync()


def test_torn_write_keeps_last_confirmed_version():
    random, flash = Random(1), InterruptedFlash()
    keys = [random.randbytes(16) for _ in range(20)]
    for version in range(0, 60, 2):
        journal = Journal(flash, 1, b"secret")
        journal.write_records(1, [Record(EntryKind.REMOTE, key, 7, version) for key in keys])
        if version % 4:
            flash.is_sync_failing = True
            with pytest.raises(StorageError):
                journal.write_records(1, [Record(EntryKind.REMOTE, key, 7, version + 1) for key in keys])
            flash.is_sync_failing = False
        flash.lose_power(random)
        restored = {
            record.key: record.attributes for record in Journal(flash, 1, b"secret").read_own_records()
        }
        assert restored.keys() == set(keys)
        assert set(restored.values()) <= {version, version + 1}


def test_records_expire_by_stored_ticks():
    flash = SimulatedFlash()
    Journal(flash, 1, b"").write_records(1, [Record(EntryKind.PROOF, bytes(16), 2, 5)])
    for expected_lifetimes in [2], [1], []:
        journal = Journal(flash, 1, b"")
        assert [record.lifetime_ticks for record in journal.read_own_records()] == expected_lifetimes
        journal.advance_tick()


def test_unknown_flash_version_is_refused():
    flash = SimulatedFlash()
    flash.write(0, append_checksum(b"ridgemesh flash\x09\0\0\0\1"))
    with pytest.raises(InputError, match="version 9"):
        Journal(flash, 1, b"")


def test_random_flash_contents_restore_nothing_and_accept_writes():
    journal = Journal(SimulatedFlash(Random(1).randbytes(1_000_000)), 1, b"")
    record = Record(EntryKind.LINK, bytes(16), 7, 3)
    journal.write_records(1, [record])
    assert list(journal.read_own_records()) == [record]
