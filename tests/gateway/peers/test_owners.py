"""The selection of the coordinator that proves a handheld's messages for `command`."""

from collections import Counter
from random import Random
from unittest.mock import Mock

from ridgemesh.core.arena import Arena
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.peers.owners import OWNER_COUNT_MAX, SILENCE_TIMEOUT_S, OwnerTable


def create_table(coordinators, revoked=()):
    roster = Mock(get_role=lambda address: None if address in revoked else Role.COORDINATOR)
    table = OwnerTable(Arena(OwnerTable.STATE_BYTES), roster)
    for coordinator in coordinators:
        table.record_poll(coordinator, True, 0)
    return table


def list_owners(table, now_s=0):
    return [table.select_owner(handheld, 1, now_s)[0] for handheld in range(1000, 1400)]


def test_gateways_agree_on_few_owners_that_share_the_handhelds():
    owners = list_owners(create_table(range(1, 201)))
    assert owners == list_owners(create_table(Random(1).sample(range(1, 201), 200)))
    assert len(Counter(owners)) == OWNER_COUNT_MAX and min(Counter(owners).values()) > 25


def test_only_the_handhelds_of_a_withdrawn_or_revoked_owner_move():
    revoked = set()
    table = create_table(range(1, 5), revoked)
    before = list_owners(table)
    table.record_poll(1, False, 0)
    revoked.add(2)
    after = list_owners(table)
    assert set(after) == {3, 4} and all(old == new for old, new in zip(before, after, strict=True) if old > 2)


def test_owner_is_skipped_after_its_measured_timeout_until_it_answers():
    for round_trip_s, timeout_s_max in (0.1, 1), (4, 8.5):
        table, now_s = create_table([1, 2]), 0
        for delivery_id in range(1, 12):
            owner, timeout_s = table.select_owner(1000, delivery_id, now_s)
            now_s += round_trip_s
            table.record_result(owner, delivery_id, now_s)
            table.record_poll(3 - owner, True, now_s)
        assert 2 * round_trip_s <= timeout_s <= timeout_s_max
        timeout_s = table.select_owner(1000, 20, now_s)[1]
        assert table.select_owner(1000, 21, now_s + timeout_s - 0.01)[0] == owner
        assert table.select_owner(1000, 20, now_s + timeout_s)[0] == 3 - owner
        table.record_result(owner, 20, now_s + timeout_s)
        assert table.select_owner(1000, 22, now_s + timeout_s)[0] == owner


def test_without_a_responsive_owner_only_one_packet_in_seconds_goes_to_everyone():
    assert create_table([]).select_owner(1000, 1, 0) is None
    table = create_table([1])
    selections = [table.select_owner(1000, 1, SILENCE_TIMEOUT_S + offset_s) for offset_s in range(6)]
    assert [selection and selection[0] for selection in selections] == [None, 1, 1, 1, 1, None]
