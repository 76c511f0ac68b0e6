"""A gateway whose flash fails or is damaged."""

from contextlib import closing
from random import Random

import pytest
from support.gateway_rig import COORDINATOR, Rig
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, assert_two_way_contact

from ridgemesh.core.payloads import OutboundData
from ridgemesh.core.ports import FLASH_SIZE_BYTES
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.daemon.flash import FileFlash
from ridgemesh.gateway.whitelist.entries import LOCAL_LIFETIME_TICKS, TICK_S, EntryKind, LocalEntry


def start_district_with_failed_flash(**options):
    simulation = create_simulation(startup_s=1, **options)
    simulation.gateways[0].host.flash.is_failing = True
    simulation.advance_time(TICK_S + 100)
    return simulation


def test_members_stay_in_contact_through_a_gateway_with_failed_flash():
    simulation = start_district_with_failed_flash()
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    assert_two_way_contact(simulation, handheld, coordinator, priority="emergency")
    assert_two_way_contact(simulation, handheld, coordinator)
    (record,) = coordinator.node.list_health_records(coordinator.host.now_s)
    assert (record["state"], record["report"]["queue_percent"]) == ("storage_failed", 0)


def test_handheld_prefers_a_distant_gateway_to_one_with_failed_flash():
    links = create_chain("gateway0", "handheld0", "relay0", "gateway1")
    simulation = start_district_with_failed_flash(links=links, outsider_count=1)
    assert_delivered(simulation, simulation.handhelds[0], simulation.outsiders[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an entry needs the gateway's own flash")
def test_emergency_to_an_outsider_passes_failed_flash_while_peers_can_store_its_entry():
    simulation = start_district_with_failed_flash(gateway_count=3, outsider_count=1)
    assert_delivered(simulation, simulation.handhelds[0], simulation.outsiders[0], 600, priority="emergency")


def test_failed_flash_leaves_no_entry_that_a_restart_would_lose():
    rig = Rig(gateway_count=1)
    (gateway,), (known, new), outsider = rig.gateways, rig.handhelds[:2], rig.random.randbytes(16)
    gateway.attach_handheld(known)
    rig.advance_time(12)
    gateway.flash.is_failing = True
    for handheld in known, new:
        gateway.deliver_packet(Packet(PacketKind.MESSAGE, handheld, COORDINATOR, b"text"))
        gateway.deliver_payload(handheld, OutboundData(outsider, bytes(96)), is_emergency=True)
    rig.advance_time(2)
    assert gateway.get_entry_counts() == [1, 0, 0, 0]
    assert outsider not in [packet.destination for packet in gateway.sent_packets]
    assert {packet.source for packet in rig.coordinator.member_packets} == {known, new}


def test_gateway_without_entries_transmits_nothing_for_a_handheld_that_it_never_heard():
    rig = Rig(gateway_count=1)
    (gateway,), (heard, unheard) = rig.gateways, rig.handhelds[:2]
    gateway.flash.is_failing = True
    gateway.attach_handheld(heard)
    rig.advance_time(12)
    rig.coordinator.send_message(heard, b"heard")
    rig.coordinator.send_message(unheard, b"unheard")
    rig.advance_time(30)
    assert gateway.list_messages() == [b"heard"]


def test_gateway_with_a_full_table_of_handhelds_carries_an_emergency_and_an_order():
    simulation = create_simulation(startup_s=1)
    table, random = simulation.gateways[0].node.boundary.whitelist.tables[EntryKind.LOCAL], Random(1)
    while len(table) < table.capacity:
        table.set_value(random.randbytes(16), LocalEntry(LOCAL_LIFETIME_TICKS).encode())
    simulation.advance_time(120)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    assert_delivered(simulation, handheld, coordinator, 20, priority="emergency")
    assert_delivered(simulation, coordinator, handheld, 20)


def test_entries_reach_flash_once_it_works_again():
    rig = Rig(gateway_count=1)
    (gateway,), handheld = rig.gateways, rig.handhelds[0]
    gateway.flash.is_failing = True
    gateway.attach_handheld(handheld)
    rig.advance_time(12)
    gateway.flash.is_failing = False
    rig.advance_time(TICK_S)
    gateway.crash_node()
    gateway.start_node()
    rig.advance_time(12)
    rig.assert_reachable(handheld)


@pytest.mark.parametrize("size_bytes", [900_000, FLASH_SIZE_BYTES + 4096])
def test_flash_file_of_another_size_opens_with_its_content(tmp_path, size_bytes):
    (path := tmp_path / "flash.bin").write_bytes(b"x" * size_bytes)
    with closing(FileFlash(path)) as flash:
        assert flash.read(0, FLASH_SIZE_BYTES).count(b"x") == min(size_bytes, FLASH_SIZE_BYTES)


def test_flash_file_has_the_size_that_earlier_releases_accept(tmp_path):
    FileFlash(path := tmp_path / "flash.bin").close()
    assert path.stat().st_size == 1_000_000
