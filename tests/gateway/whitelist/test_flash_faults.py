"""A gateway whose flash fails or is damaged."""

from contextlib import closing
from random import Random

import pytest
from support.gateway_rig import COORDINATOR, Rig, create_attached_rig
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, assert_two_way_contact

from ridgemesh.core.payloads import (
    LinkAccept,
    OutboundData,
    PathRequest,
    PathResponse,
    Refusal,
    RefusalReason,
)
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


@pytest.mark.slow
def test_emergency_to_an_outsider_passes_failed_flash_while_peers_can_store_its_entry():
    simulation = start_district_with_failed_flash(gateway_count=3, outsider_count=1)
    assert_delivered(simulation, simulation.handhelds[0], simulation.outsiders[0], 600, priority="emergency")


@pytest.mark.slow
@pytest.mark.parametrize("has_entry", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_reply_to_an_emergency_is_admitted_by_the_peers_replicas(has_entry, is_restarted):
    simulation = create_simulation(gateway_count=3, outsider_count=1, startup_s=120 if has_entry else 1)
    gateway, handheld, outsider = simulation.gateways[0], simulation.handhelds[0], simulation.outsiders[0]
    gateway.host.flash.is_failing = True
    simulation.advance_time(TICK_S + 100)
    assert_delivered(simulation, handheld, outsider, 120, priority="emergency")
    simulation.wait_until(outsider.list_inbox_contents)
    if is_restarted:
        simulation.crash_node(gateway)
        simulation.restart_node(gateway)
        simulation.advance_time(60)
    outsider.send_text(handheld.address, "reply")
    simulation.advance_time(3)
    simulation.crash_node(outsider)  # It sends no retry.
    simulation.wait_until(handheld.list_inbox_contents, 60)
    tables = gateway.get_node_status()["whitelist"]
    assert [table["count"] for table in tables.values()] == [1, 1, 1, 0]


def test_emergency_to_an_outsider_is_refused_until_a_peer_has_stored_its_entry():
    rig = Rig(gateway_count=2)
    (gateway, peer), handheld, outsider = rig.gateways, rig.handhelds[0], rig.random.randbytes(16)
    gateway.flash.is_failing = peer.flash.is_failing = True
    for delay_s in 2, 10, 10:  # The peer is suspected after 5 s, and the packet is a repetition.
        gateway.deliver_payload(handheld, OutboundData(outsider, bytes(96)), is_emergency=True)
        rig.advance_time(delay_s)
    assert outsider not in [packet.destination for packet in gateway.sent_packets]
    assert [refusal.reason for refusal in gateway.list_payloads(Refusal)] == 3 * [
        RefusalReason.STORAGE_FAILED
    ]
    peer.flash.is_failing = False
    for body in b"1" * 96, b"2" * 96:  # The acknowledgement of the first ends the suspicion.
        gateway.deliver_payload(handheld, OutboundData(outsider, body), is_emergency=True)
        rig.advance_time(10)
    assert (outsider, b"2" * 96) in [(packet.destination, packet.body) for packet in gateway.sent_packets]


@pytest.mark.parametrize("has_contact", [False, True])
def test_contact_can_reply_over_a_link_despite_failed_flash(has_contact):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    if has_contact:
        gateway.deliver_payload(handheld, OutboundData(rig.random.randbytes(16), bytes(96)))
    gateway.flash.is_failing = True
    gateway.deliver_payload(handheld, LinkAccept(link_id := rig.random.randbytes(16), bytes(96)))
    rig.advance_time(2)
    assert any(packet.destination == link_id for packet in gateway.sent_packets) == has_contact


@pytest.mark.parametrize(
    "request_count",
    [
        1,
        pytest.param(
            2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="memory holds one")
        ),
    ],
)
def test_simultaneous_emergency_lookups_are_answered_despite_failed_flash(request_count):
    rig = Rig(gateway_count=3)
    gateway, *peers = rig.gateways
    gateway.flash.is_failing = True
    for handheld, peer in zip(rig.handhelds[:request_count], peers, strict=False):
        gateway.deliver_payload(handheld, PathRequest(peer.address), is_emergency=True)
    rig.advance_time(5)
    assert len(gateway.list_payloads(PathResponse)) == request_count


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
