"""The bundle store's quotas, and what it keeps through power losses and damage."""

from random import Random
from unittest.mock import Mock

import pytest

from ridgemesh.crypto.roster import Role
from ridgemesh.custody.bundle import Bundle
from ridgemesh.custody.store import (
    CHECKPOINT_INTERVAL_S,
    GATEWAY_LIMITS,
    HANDHELD_LIMITS,
    MEMBER_QUOTA,
    BundleStore,
)
from ridgemesh.testbed.sim.flash import SimulatedFlash

ROSTER = Mock(get_role=lambda address: Role.HANDHELD)


def create_bundle(index, source=1, **fields):
    return Bundle(source, 1000, index.to_bytes(8), b"envelope %d" % index, 3600)._replace(**fields)


def create_store(limits=GATEWAY_LIMITS, is_cached=False):
    flash = SimulatedFlash(size_bytes=limits.size_bytes)
    return flash, BundleStore(flash, limits, 0, is_cached)


def count_accepted(store, count, source, depositor, **fields):
    bundles = (create_bundle(1000 * depositor + index, source, **fields) for index in range(count))
    return sum(store.add_bundle(bundle, source, depositor, False, 0) is not None for bundle in bundles)


def test_depositor_that_names_another_source_uses_only_its_own_quota():
    _, store = create_store()
    assert count_accepted(store, 30, source=1, depositor=2) == MEMBER_QUOTA
    assert count_accepted(store, 30, source=1, depositor=3) == MEMBER_QUOTA
    total_count = sum(count_accepted(store, 30, source, depositor=4) for source in range(10, 20))
    assert total_count == GATEWAY_LIMITS.depositor_quota


def test_full_store_keeps_its_reserves_and_evicts_nothing():
    _, store = create_store(HANDHELD_LIMITS, is_cached=True)
    routine_count = sum(count_accepted(store, 16, member, member) for member in range(1, 20))
    keys = {entry.key for entry in store.list_entries()}
    emergency_count = sum(
        count_accepted(store, 8, member, member, is_emergency=True) for member in range(20, 40)
    )
    assert (routine_count, emergency_count) == (96, HANDHELD_LIMITS.emergency_reserve)
    assert count_accepted(store, 30, 50, 0) + count_accepted(store, 30, 51, 0, is_emergency=True) == 24
    assert keys <= {entry.key for entry in store.list_entries()}


def test_duplicate_restores_a_lowered_lifetime_and_class():
    flash, store = create_store()
    store.add_bundle(create_bundle(1, lifetime_s=60), 1, 2, False, 0)
    bundle = create_bundle(1, is_emergency=True)
    store.add_bundle(bundle, 1, 3, False, 0)
    store = BundleStore(flash, GATEWAY_LIMITS, 0)
    assert [store.read_bundle(entry, 0) for entry in store.list_entries()] == [bundle]


@pytest.mark.parametrize("seed", range(5))
def test_power_loss_keeps_every_accepted_bundle(seed):
    random, expected = Random(seed), {}
    flash, store = create_store()
    for index in range(40):
        bundle = create_bundle(index, source=index + 1)
        expected[store.add_bundle(bundle, bundle.source, bundle.source, False, 0).key] = bundle
        for entry in random.sample(store.list_entries(), min(len(expected), 3)):
            entry.attempt_count += 1
            store.save_state(entry)
        flash.lose_power(random)
        store = BundleStore(flash, GATEWAY_LIMITS, 0)
        assert {entry.key: store.read_bundle(entry, 0) for entry in store.list_entries()} == expected


def test_lifetime_counts_the_uptime_of_all_boots():
    flash, store = create_store()
    store.add_bundle(create_bundle(1), 1, 1, False, 0)
    boot_count = 0
    while store.list_current_entries(ROSTER, CHECKPOINT_INTERVAL_S):
        store, boot_count = BundleStore(flash, GATEWAY_LIMITS, 0), boot_count + 1
        assert boot_count < 10
    assert boot_count == 3600 / CHECKPOINT_INTERVAL_S - 1


def test_damaged_bundle_is_removed_and_failed_flash_refuses():
    flash, store = create_store()
    entry = store.add_bundle(create_bundle(1), 1, 1, False, 0)
    flash.write(flash.data.find(b"envelope"), b"E")
    assert store.read_bundle(entry, 0) is None and store.list_entries() == []
    flash.is_failing = True
    assert store.add_bundle(create_bundle(2), 1, 1, False, 0) is None and store.error_count


def test_bundles_of_a_revoked_member_are_removed():
    _, store = create_store()
    count_accepted(store, 1, 1, 1)
    count_accepted(store, 1, 2, 2)
    roster = Mock(get_role=lambda address: None if address == 1 else Role.HANDHELD)
    assert [entry.source for entry in store.list_current_entries(roster, 0)] == [2]
