"""A flood of announces never takes a member's path from a full hub."""

import pytest
from support.hubs import RawPeer, VirtualHarness

from ridgemesh.backbone.hub import federation, ingress, tables
from ridgemesh.backbone.hub.eviction import insert_fairly
from ridgemesh.backbone.packet import create_tunnel_synthesis

PATH_COUNT_MAX = 64


@pytest.fixture(autouse=True)
def shrink_tables(monkeypatch):
    for module in tables, federation:
        monkeypatch.setattr(module, "PATH_COUNT_MAX", PATH_COUNT_MAX)
    monkeypatch.setattr(ingress, "NEW_CONNECTION_RATE_MAX", float("inf"))


def connect_client(harness, identity=None):
    peer = RawPeer(harness)
    peer.send_packets(create_tunnel_synthesis(identity or harness.create_identity(), harness.random))
    return peer


def install_paths(harness, peer, path_count):
    identities = [harness.create_identity() for _ in range(path_count)]
    for identity in identities:
        peer.send_announce(identity, is_path_response=True)
        harness.advance_time(0.01)
    return [identity.address for identity in identities]


def list_missing_addresses(harness, addresses):
    return [address for address in addresses if harness.hub.get_path_connection(address) is None]


def test_idle_paths_and_their_tunnel_outlast_a_flood():
    harness = VirtualHarness()
    identity = harness.create_identity()
    gateway = connect_client(harness, identity)
    addresses = install_paths(harness, gateway, 10)
    install_paths(harness, connect_client(harness), 4 * PATH_COUNT_MAX)
    addresses += install_paths(harness, gateway, 5)
    assert list_missing_addresses(harness, addresses) == []
    assert harness.hub.get_status()["path_count"] <= PATH_COUNT_MAX

    gateway.stream.close()
    harness.advance_time(10)
    assert list_missing_addresses(harness, addresses) == addresses
    connect_client(harness, identity)
    assert list_missing_addresses(harness, addresses) == []


def test_idle_paths_outlast_a_flood_with_a_tunnel_for_each_path():
    harness = VirtualHarness()
    addresses, flooder = install_paths(harness, connect_client(harness), 10), RawPeer(harness)
    for _ in range(2 * PATH_COUNT_MAX):
        flooder.send_packets(create_tunnel_synthesis(harness.create_identity(), harness.random))
        install_paths(harness, flooder, 1)
    assert list_missing_addresses(harness, addresses) == []


def test_path_in_use_outlasts_a_flood_on_its_own_connection():
    harness = VirtualHarness()
    sender, public_hub = harness.connect_peers(2)
    used_address, idle_address = install_paths(harness, public_hub, 2)
    sender.send_data(used_address)
    install_paths(harness, public_hub, 4 * PATH_COUNT_MAX)
    assert list_missing_addresses(harness, [used_address, idle_address]) == [idle_address]


def test_federated_hub_keeps_the_paths_of_a_member_of_its_flooded_peer():
    first, second = VirtualHarness(b"1" * 16, peer_count=1), VirtualHarness(b"2" * 16, peer_count=1)
    streams = [(a.open_stream(is_peer=True), b.open_stream()) for a, b in ((first, second), (second, first))]

    def transfer_bytes():
        second._advance_step(first.now_s - second.now_s)
        for near, far in streams:
            far.send_bytes(near.read_bytes())
            near.send_bytes(far.read_bytes())

    first.step_callbacks.append(transfer_bytes)
    first.advance_time(3)
    addresses = install_paths(first, connect_client(first), 10)
    flood_addresses = install_paths(first, RawPeer(first), 4 * PATH_COUNT_MAX)
    assert list_missing_addresses(second, addresses) == []
    assert len(list_missing_addresses(second, flood_addresses)) >= 3 * PATH_COUNT_MAX


def test_owner_that_uses_all_its_entries_cannot_fill_the_table():
    table = {b"member": "member"}
    for index in range(100):
        insert_fairly(table, bytes([index]), "flood", 16, lambda owner: owner, lambda owner: owner == "flood")
    assert b"member" in table and len(table) <= 16
