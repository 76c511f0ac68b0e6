"""A built-in hub between its members and a public hub."""

import re
import subprocess
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest
from support.hubs import RawPeer, SessionDriver, StockHarness, VirtualHarness, VirtualStream
from support.processes import start_command

from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    PacketType,
    create_path_request,
    create_proof,
    create_tunnel_synthesis,
)


class UpstreamLink:
    """The connection that the hub of `harness` opens to `public_harness`."""

    def __init__(self, harness, public_harness):
        connection_id = next(harness._connection_ids)
        self.near = harness._streams[connection_id] = VirtualStream(harness, connection_id)
        self.far = public_harness.open_stream()
        harness.hub.add_upstream_connection(connection_id, harness.now_s)

    def transfer_bytes(self):
        self.far.send_bytes(self.near.read_bytes())
        self.near.send_bytes(self.far.read_bytes())


@pytest.fixture
def hubs():
    """The district's hub and a public one, on the clock of the first."""
    own, public = VirtualHarness(b"1" * 16), VirtualHarness(b"2" * 16)
    public.random, public.advance_time = own.random, own.advance_time
    own.step_callbacks.append(lambda: public._advance_step(own.now_s - public.now_s))
    return own, public


def connect_upstream(own, public):
    link = UpstreamLink(own, public)
    own.step_callbacks.append(link.transfer_bytes)
    return link


def test_member_gets_only_the_announces_that_it_has_requested():
    hub = VirtualHarness()
    member = SessionDriver(hub)
    member.wait_for_reports(1)
    requested = hub.create_identity()
    member.session.send_packet(create_path_request(requested.address, hub.random))
    stock_client = RawPeer(hub)
    stock_client.send_packets(create_tunnel_synthesis(hub.create_identity(), hub.random, bytes(32)))
    other = RawPeer(hub).register_identity()
    RawPeer(hub).send_announce(requested)
    hub.advance_time(10)

    assert {packet.destination for packet in member.packets} == {requested.address}
    assert {packet.destination for packet in stock_client.find_packets()} >= {
        requested.address,
        other.address,
    }


def exchange_packets(own, public):
    """Send a packet and its proof each way between a member and a client of the public hub."""
    outsider = RawPeer(public)
    outsider_address = outsider.register_identity().address
    member = SessionDriver(own)
    member.wait_for_reports(1)
    outsider.wait_for_packet(
        packet_type=PacketType.ANNOUNCE, destination=member.identity.address, timeout_s=60
    )
    packet = outsider.send_data(member.identity.address)
    member.session.send_packet(create_proof(member.pop_packet(body=packet.body).compute_hash(), bytes(64)))
    outsider.wait_for_packet(packet_type=PacketType.PROOF)

    member.session.send_packet(create_path_request(outsider_address, own.random))
    member.pop_packet(destination=outsider_address)
    member.session.send_packet(BackbonePacket(PacketType.DATA, outsider_address, b"reply" * 8))
    outsider.send_packets(create_proof(outsider.wait_for_packet(body=b"reply" * 8).compute_hash(), bytes(64)))
    member.pop_packet(packet_type=PacketType.PROOF)


def test_member_and_client_of_the_public_hub_exchange_packets(hubs):
    connect_upstream(*hubs)
    exchange_packets(*hubs)


def test_announces_of_the_public_hub_are_not_limited_or_returned(hubs):
    own, public = hubs
    link = UpstreamLink(own, public)
    source = RawPeer(own)
    source.stream = link.near
    for _ in range(50):
        source.send_announce(own.create_identity(), hop_count=2)
    own.advance_time(10)
    assert own.hub.get_status()["path_count"] == 50
    assert source.find_packets(packet_type=PacketType.ANNOUNCE) == []


def test_members_that_start_together_are_published_again_after_a_restart_of_the_public_hub(hubs):
    own, public = hubs
    members = [SessionDriver(own) for _ in range(12)]
    for _ in range(2):
        link = connect_upstream(own, public)
        own.advance_time(40)
        assert None not in [public.hub.get_path_connection(member.identity.address) for member in members]
        own.step_callbacks.remove(link.transfer_bytes)
        link.near.close()
        public.restart_hub()


def test_client_with_many_addresses_does_not_delay_the_publication_of_a_member(hubs):
    own, public = hubs
    client = RawPeer(own)
    client.send_packets(create_tunnel_synthesis(own.create_identity(), own.random, bytes(32)))
    for _ in range(60):
        client.send_announce(own.create_identity())
        own.advance_time(2)
    member = SessionDriver(own)
    member.wait_for_reports(1)
    assert own.hub.get_status()["path_count"] == 61
    connect_upstream(own, public)
    own.advance_time(10)
    assert public.hub.get_path_connection(member.identity.address) is not None


def test_request_for_an_unknown_path_does_not_loop_between_mutual_upstreams(hubs):
    own = hubs[0]
    own.step_callbacks += [UpstreamLink(*pair).transfer_bytes for pair in (hubs, hubs[::-1])]
    requester, client = own.connect_peers(2)
    client.send_packets(create_tunnel_synthesis(own.create_identity(), own.random))
    own.advance_time(1)
    requester.send_packets(create_path_request(bytes(16), own.random))
    assert client.count_packets(destination=PATH_REQUEST_ADDRESS) == 1


@pytest.mark.interop
def test_hub_process_connects_members_to_a_stock_hub(stock):
    with ExitStack() as resources:
        public = resources.enter_context(closing(StockHarness(stock.start_hub())))
        options = "--listen", "127.0.0.1:0", "--upstream", f"127.0.0.1:{public.port}"
        process = resources.enter_context(start_command("hub", *options, stderr=subprocess.PIPE))
        port = int(re.search(r"127\.0\.0\.1:(\d+)", process.stderr.readline())[1])
        assert "connected" in process.stderr.readline()
        own = resources.enter_context(closing(StockHarness(SimpleNamespace(port=port, address=None))))
        own.random, public.step_callbacks = public.random, own.step_callbacks
        exchange_packets(own, public)
