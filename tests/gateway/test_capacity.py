"""A gateway's tables at and past their capacity. test_tables.py covers the four whitelist tables."""

from collections import OrderedDict
from random import Random

import pytest
from support.gateway_rig import COORDINATOR, Rig, create_attached_rig

from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.core.record_cache import RecordCache
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.gateway.paths.announce_store import AnnounceStore, StoredAnnounce
from ridgemesh.gateway.peers.channel import ADJACENT_COUNT_MAX, ORIGIN_COUNT_MAX
from ridgemesh.gateway.peers.routing import ACCEPTED_ID_COUNT
from ridgemesh.gateway.whitelist.entries import EntryKind, Record
from ridgemesh.gateway.whitelist.handheld_cache import HandheldAttribute, HandheldCache
from ridgemesh.gateway.whitelist.hash_table import HashTable
from ridgemesh.gateway.whitelist.journal import Journal
from ridgemesh.testbed.sim.flash import SimulatedFlash


@pytest.mark.parametrize("value_bytes", [0, 3, 16])
def test_record_cache_matches_a_bounded_dictionary(value_bytes):
    random, cache, expected = (
        Random(1),
        RecordCache(bytearray(4 * (2 + value_bytes)), value_bytes),
        OrderedDict(),
    )
    for _ in range(2000):
        key = random.choice([1, 2, 0x100, 0x101, 0x102, 0x201])  # These also match across records.
        assert cache.get_value(key) == expected.get(key)
        if random.random() < 0.2:
            cache.remove_key(key)
            expected.pop(key, None)
        else:
            value = bytes(random.choices(range(3), k=value_bytes))
            cache.set_value(key, value)
            insert_bounded(expected, key, value, 4)
        assert cache.list_keys() == list(expected)


def test_whitelist_takes_its_rows_back_without_corrupting_the_handheld_cache():
    random, table = Random(1), HashTable(Arena(2000), "table", 20, 4, spare_row_count=1)
    cache, keys, values = HandheldCache(table), [], {}
    for key_count in 20, 0, 13, 20, 2:
        while len(keys) != key_count:
            for handheld in random.sample(range(1, 100), 10):
                values[handheld] = random.randrange(8000)
                cache.set_value(HandheldAttribute.SERVING_GATEWAY, handheld, values[handheld])
            if len(keys) < key_count:
                keys.append(bytes([len(keys)]) + b"\x20\x01\xff\xff\xff" * 3)  # Resembles three attributes.
                table.set_value(keys[-1], 1)
            else:
                table.remove_key(keys.pop())
            assert [key for key, _ in table.iterate_items()] == keys
            assert cache.get_value(HandheldAttribute.SERVING_GATEWAY, handheld) == values[handheld]
            assert all(
                cache.get_value(HandheldAttribute.SERVING_GATEWAY, key) in (None, value)
                for key, value in values.items()
            )


def test_handhelds_stay_reachable_while_full_whitelists_leave_no_capacity_for_the_cache():
    rig = Rig(gateway_count=2, handheld_count=30, budget_bytes=24_000)
    for gateway in rig.gateways:
        for index in range(260):
            gateway.deliver_payload(
                rig.handhelds[index % 30], payloads.PathRequest(rig.random.randbytes(16)), True
            )
        assert gateway.list_payloads(payloads.Refusal)[-1].reason == payloads.RefusalReason.TABLE_FULL
        rig.advance_time(3)
    for handheld in rig.handhelds:
        rig.random.choice(rig.gateways).attach_handheld(handheld)
    rig.advance_time(3)
    for handheld in rig.handhelds:
        rig.assert_reachable(handheld)


def test_more_senders_than_replay_windows_and_delivery_ids_are_each_transmitted_once():
    rig, gateway, handheld = create_attached_rig(
        coordinator_count=2 * max(ORIGIN_COUNT_MAX, ACCEPTED_ID_COUNT)
    )
    expected = []
    for _ in range(3):
        for coordinator in rig.coordinators:
            expected.append(rig.random.randbytes(8))
            coordinator.send_message(handheld, expected[-1])
        rig.advance_time(5)
    assert sorted(gateway.list_messages()) == sorted(expected)


@pytest.mark.slow
def test_gateway_that_shares_handhelds_with_more_peers_than_its_adjacency_table():
    rig = Rig(gateway_count=ADJACENT_COUNT_MAX + 5, handheld_count=ADJACENT_COUNT_MAX + 4)
    center, *peers = rig.gateways
    for gateways in peers, [center] * len(peers), peers, [center] * len(peers):
        for gateway, handheld in zip(gateways, rig.handhelds, strict=True):
            gateway.attach_handheld(handheld)
        rig.advance_time(3)
    assert not any(peer.boundary.get_status()["handhelds"]["attached"] for peer in peers)
    for handheld in rig.handhelds:
        rig.assert_reachable(handheld)


def test_packets_beyond_the_hold_queue_are_left_with_the_radio_or_sent_without_a_copy():
    rig, gateway, handheld = create_attached_rig()
    packets = [Packet(PacketKind.MESSAGE, handheld, COORDINATOR, bytes([index]) * 200) for index in range(10)]
    assert list(map(gateway.deliver_packet, packets[:1])) == [True]
    rig.advance_time(1)
    assert all(map(gateway.deliver_packet, packets[1:]))
    mentions = [payloads.OutboundData(bytes(16), bytes([index]) * 200) for index in range(3)]
    assert [gateway.deliver_payload(handheld, mention) for mention in mentions] == [True, True, False]
    rig.advance_time(1)
    assert rig.coordinator.member_packets == packets


def test_full_replica_bucket_raises_and_keeps_every_confirmed_record():
    random, journal, confirmed = Random(1), Journal(SimulatedFlash(), 1, b""), set()
    with pytest.raises(StorageError, match="no free slot"):
        while True:
            records = [Record(EntryKind.REMOTE, random.randbytes(16), 7, 0) for _ in range(100)]
            journal.write_records(2, records)
            confirmed.update(records)
    assert len(confirmed) > 2 * 2850  # The full tables of two predecessors.
    assert confirmed <= {
        record for bucket in range(256) for record in journal.read_replica_records(2, bucket)
    }
    journal.write_records(1, records)
    assert set(journal.read_own_records()) == set(records)


def test_overfull_announce_store_never_returns_another_members_announce():
    store = AnnounceStore(SimulatedFlash())
    members = [create_member(index, index.to_bytes(64), Role.HANDHELD, "a") for index in range(1, 3001)]
    for member in members:
        store.save_announce(member, StoredAnnounce(member.short_address, False, bytes(64)))
    stored = {member: announce for member in members if (announce := store.load_announce(member))}
    assert len(stored) == 1937 and members[-1] in stored
    assert all(announce.emission_time_s == member.short_address for member, announce in stored.items())
