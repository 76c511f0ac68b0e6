"""Paths and announces where the roster is too large for every handheld to wait for an announce slot."""

import pytest
from support.gateway_rig import Rig

from ridgemesh.backbone.packet import Context, PacketType
from ridgemesh.core import payloads
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.gateway.paths.announce_store import AnnounceStore, StoredAnnounce
from ridgemesh.gateway.paths.publication import (
    BUSY_TURN_COUNT,
    IMMEDIATE_MEMBER_COUNT_MAX,
    REQUEST_INTERVAL_S,
)
from ridgemesh.gateway.paths.state_machine import IDLE_HOLDOFF_S
from ridgemesh.testbed.sim.flash import SimulatedFlash


def create_joined_rig(gateway_count, joined_count):
    rig = Rig(gateway_count=gateway_count, handheld_count=IMMEDIATE_MEMBER_COUNT_MAX)
    handhelds = rig.handhelds[:joined_count]
    for handheld in handhelds:
        gateway = rig.gateways[handheld % gateway_count]
        gateway.attach_handheld(handheld)
        gateway.deliver_payload(handheld, rig.sign_announce(handheld))
    return rig, handhelds


def list_rebroadcast_handhelds(rig):
    packets = (packet for packet in rig.coordinator.received_packets if packet.context == Context.NONE)
    addresses = {packet.destination for packet in packets if packet.packet_type is PacketType.ANNOUNCE}
    return [handheld for handheld in rig.handhelds if rig.identities[handheld].address in addresses]


@pytest.mark.slow
def test_paths_are_installed_by_all_gateways_in_parallel():
    rig, handhelds = create_joined_rig(gateway_count=10, joined_count=200)
    for _ in range(2):
        rig.advance_time(30)  # Slots would take 268 s.
        assert all(rig.hub.get_path_connection(rig.identities[handheld].address) for handheld in handhelds)
        rig.restart_hub()
    assert list_rebroadcast_handhelds(rig) == []


def test_each_handheld_is_published_later_for_one_more_announce():
    rig, (absent, *present) = create_joined_rig(gateway_count=1, joined_count=4)
    del rig.serving_gateways[absent]
    rig.advance_time(IDLE_HOLDOFF_S - rig.now_s)
    assert not rig.gateways[0].radio_packets
    for _ in range(10):
        rig.advance_time(REQUEST_INTERVAL_S)
        for handheld in present:
            rig.assert_reachable_by_outsider(handheld)
    assert list_rebroadcast_handhelds(rig) == present
    request = payloads.create_inbound_packet(0, payloads.AnnounceRequest(0)).payload
    queried_handhelds = [
        packet.destination for packet in rig.gateways[0].radio_packets if packet.payload == request
    ]
    assert sorted(handheld for handheld in queried_handhelds if handheld != absent) == present


def test_busy_channel_slows_publication_but_does_not_stop_it():
    rig, _ = create_joined_rig(gateway_count=1, joined_count=20)
    rig.gateways[0].busy_share = 0.3
    rig.advance_time(IDLE_HOLDOFF_S + 2 * BUSY_TURN_COUNT * REQUEST_INTERVAL_S)
    assert len(list_rebroadcast_handhelds(rig)) == 2


def test_announces_that_share_a_flash_slot_are_all_kept():
    store = AnnounceStore(SimulatedFlash())
    short_addresses = range(7, 8000, 2535)[:3]
    members = [
        create_member(address, address.to_bytes(64), Role.HANDHELD, "a") for address in short_addresses
    ]
    announces = [StoredAnnounce(address, False, bytes(64)) for address in short_addresses]
    for member, announce in zip(members, announces, strict=True):
        store.save_announce(member, announce)
    assert list(map(store.load_announce, members)) == announces
