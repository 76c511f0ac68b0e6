"""The peer protocol of federated hubs. tests/promises/test_federation.py has whole districts."""

import pytest
from support.hubs import EMISSION_TIME_S, RawPeer, VirtualHarness

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub.federation import PEER_TIMEOUT_S, PeerState
from ridgemesh.backbone.hub.transport import INTERFACE_MTU_BYTES
from ridgemesh.backbone.link import LinkPlaintext, accept_link, open_link
from ridgemesh.backbone.packet import (
    FEDERATION_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    create_path_request,
    create_tunnel_synthesis,
    parse_packet,
)


class PeerLink:
    """A connection that the hub of `harness` opens to that of `peer_harness`."""

    def __init__(self, harness, peer_harness):
        self.near, self.far = harness.open_stream(is_peer=True), peer_harness.open_stream()
        self._federation = harness.hub.federation

    def get_state(self):
        return self._federation.get_peer_state(self.near.connection_id)

    def transfer_bytes(self):
        self.far.send_bytes(self.near.read_bytes())
        self.near.send_bytes(self.far.read_bytes())


def connect_hubs(clock, pairs):
    links = [PeerLink(*pair) for pair in pairs]
    clock.step_callbacks += [link.transfer_bytes for link in links]
    clock.advance_time(3)
    return links


@pytest.fixture
def hubs():
    """Two hubs on the clock of the first."""
    first, second = VirtualHarness(b"1" * 16, peer_count=1), VirtualHarness(b"2" * 16, peer_count=1)
    second.random, second.advance_time = first.random, first.advance_time
    first.step_callbacks.append(lambda: second._advance_step(first.now_s - second.now_s))
    return first, second


@pytest.fixture
def links(hubs):
    return connect_hubs(hubs[0], [hubs, hubs[::-1]])


def test_late_peer_learns_existing_paths_without_rebroadcast(hubs):
    sender, recipient = map(RawPeer, hubs)
    address = recipient.register_identity().address
    connect_hubs(hubs[0], [hubs, hubs[::-1]])
    assert recipient.wait_for_packet(body=sender.send_data(address).body).hop_count == 1
    assert sender.count_packets(packet_type=PacketType.ANNOUNCE) == 0
    sender.send_packets(create_path_request(address, hubs[0].random))
    assert sender.wait_for_packet(context=Context.PATH_RESPONSE).hop_count == 1


def test_link_crosses_peers_with_the_hop_counts_of_one_hub(hubs, links):
    initiator, responder = map(RawPeer, hubs)
    identity, random = responder.register_identity(), hubs[0].random
    assert initiator.wait_for_packet(destination=identity.address).transport_id == hubs[0].transport_id
    link = open_link(
        identity.public_key,
        lambda packet: initiator.send_packets(packet._replace(transport_id=hubs[0].transport_id)),
        random,
        0,
    )
    request = responder.wait_for_packet(packet_type=PacketType.LINK_REQUEST)
    accepted_link = accept_link(identity, request, responder.send_packets, random, 0)
    proof = initiator.wait_for_packet(context=Context.LINK_PROOF)
    link.receive_packet(proof, 0)
    packet_hash = link.send_data(b"text")
    data = responder.wait_for_packet(destination=link.link_id, context=Context.NONE)
    assert proof.hop_count == 1 and accepted_link.receive_packet(data, 0) == LinkPlaintext(
        b"text", packet_hash
    )


def test_newer_announce_moves_a_path_and_a_closed_connection_withdraws_it(hubs, links):
    old_owner, new_owner = map(RawPeer, hubs)
    identity = old_owner.register_identity()
    new_owner.send_announce(identity, EMISSION_TIME_S + 1)
    hubs[0].advance_time(1)
    assert hubs[0].hub.get_path_connection(identity.address) == links[0].near.connection_id
    new_owner.stream.close()
    hubs[0].advance_time(7)
    assert hubs[0].hub.get_path_connection(identity.address) == old_owner.stream.connection_id


def test_tunnel_is_restored_at_another_hub(hubs, links):
    gateway, moved_gateway = map(RawPeer, hubs)
    identity = hubs[0].create_identity()
    gateway.send_packets(create_tunnel_synthesis(identity, hubs[0].random))
    address = gateway.register_identity(hop_count=17).address
    moved_gateway.send_packets(create_tunnel_synthesis(identity, hubs[0].random))
    assert hubs[1].hub.get_path_connection(address) == moved_gateway.stream.connection_id


@pytest.mark.parametrize("hub_index", [0, 1])
def test_replayed_tunnel_synthesis_moves_no_path_at_any_hub(hubs, links, hub_index):
    gateway, replayer = RawPeer(hubs[0]), RawPeer(hubs[hub_index])
    synthesis = create_tunnel_synthesis(hubs[0].create_identity(), hubs[0].random)
    gateway.send_packets(synthesis)
    address = gateway.register_identity(hop_count=17).address
    replayer.send_packets(synthesis)
    assert gateway.wait_for_packet(body=RawPeer(hubs[hub_index]).send_data(address).body)


def test_hub_that_is_not_listed_gets_no_path(hubs):
    (link,) = connect_hubs(hubs[0], [hubs])
    address = RawPeer(hubs[1]).register_identity().address
    assert link.get_state() is PeerState.REFUSED and hubs[0].hub.get_path_connection(address) is None
    hubs[0].advance_time(PEER_TIMEOUT_S)
    assert link.near.is_closed


def test_client_cannot_send_peer_messages(hubs, links):
    client, random = RawPeer(hubs[0]), hubs[0].random
    for message_type in range(5):
        for size_bytes in 0, 16, 41, 250:
            body = bytes([message_type]) + random.randbytes(size_bytes)
            client.send_packets(
                BackbonePacket(PacketType.DATA, FEDERATION_ADDRESS, body, DestinationType.PLAIN)
            )
    assert hubs[0].hub.drop_counts == {"malformed": 19}  # The other one is a HELLO with an unknown secret.
    assert not hubs[0].hub.federation.has_connection(client.stream.connection_id)


def test_sender_is_warned_once_when_the_recipient_of_its_packet_has_a_new_route(hubs, links):
    sender, old_owner = map(RawPeer, hubs)
    sender.send_packets(create_tunnel_synthesis(hubs[0].create_identity(), hubs[0].random))
    identity = old_owner.register_identity()
    packet_hash = sender.send_data(identity.address).compute_hash()
    hubs[0].advance_time(5)
    assert sender.count_packets(context=Context.LOSS_WARNING) == 0
    RawPeer(hubs[0]).send_announce(identity, EMISSION_TIME_S + 1)
    hubs[0].advance_time(5)
    assert sender.count_packets(context=Context.LOSS_WARNING, body=packet_hash[:16]) == 1


def test_hub_in_the_minority_survives_a_tunnel_synthesis_from_a_peer():
    harness = VirtualHarness(b"1" * 16, peer_count=2)
    stream = harness.open_stream(is_peer=True)
    harness.advance_time(PEER_TIMEOUT_S - 2)
    stream.send_bytes(
        encode_frame(create_tunnel_synthesis(harness.create_identity(), harness.random).encode())
    )
    packets = map(parse_packet, FrameSplitter().split_packets(stream.read_bytes()))
    assert Context.MINORITY_WARNING in [packet.context for packet in packets]


def test_lost_update_closes_the_connection(hubs, links):
    RawPeer(hubs[1]).send_announce(hubs[0].create_identity())
    assert links[0].far.read_bytes()
    hubs[0].advance_time(3)
    assert links[0].near.is_closed and not links[1].near.is_closed


def test_echo_of_a_transport_node_does_not_displace_the_path_of_a_peer(hubs, links):
    transport, owner = map(RawPeer, hubs)
    address = owner.register_identity().address
    transport.send_packets(transport.wait_for_packet(destination=address).replace_route(2, b"t" * 16))
    assert owner.count_packets(body=RawPeer(hubs[0]).send_data(address).body) == 1


def test_path_of_a_peer_replaces_a_longer_one_with_the_same_announce(hubs):
    transport, owner = map(RawPeer, hubs)
    identity = owner.register_identity()
    transport.send_announce(identity, hop_count=2)
    connect_hubs(hubs[0], [hubs, hubs[::-1]])
    assert owner.count_packets(body=RawPeer(hubs[0]).send_data(identity.address).body) == 1


def test_hubs_select_the_same_owner_of_an_announce_that_two_tunnels_hold(hubs):
    gateways, identity = list(map(RawPeer, hubs)), hubs[0].create_identity()
    for gateway in gateways:
        gateway.send_packets(create_tunnel_synthesis(hubs[0].create_identity(), hubs[0].random))
        gateway.send_announce(identity, hop_count=17)
    connect_hubs(hubs[0], [hubs, hubs[::-1]])
    for harness in hubs:
        RawPeer(harness).send_data(identity.address)
    assert sorted(gateway.count_packets(packet_type=PacketType.DATA) for gateway in gateways) == [0, 2]


def test_announce_of_the_maximum_frame_size_does_not_disconnect_peers(hubs, links):
    announce = create_announce(hubs[0].create_identity(), 1, bytes(INTERFACE_MTU_BYTES - 180))
    RawPeer(hubs[0]).send_packets(announce.to_packet())
    hubs[0].advance_time(3)
    assert [link.get_state() for link in links] == [PeerState.ACCEPTED] * 2


def test_late_peer_gets_the_paths_of_members_and_requested_paths_first(hubs, monkeypatch):
    monkeypatch.setattr("ridgemesh.backbone.hub.federation._BACKLOG_COUNT_PER_TICK", 1)
    requester, coordinator = map(RawPeer, hubs)
    coordinator.send_packets(create_tunnel_synthesis(hubs[0].create_identity(), hubs[0].random))
    address = coordinator.register_identity().address
    other_addresses = [RawPeer(hubs[1]).register_identity().address for _ in range(20)]
    connect_hubs(hubs[0], [hubs, hubs[::-1]])
    assert hubs[0].hub.get_path_connection(address) is not None
    requester.send_packets(create_path_request(other_addresses[0], hubs[0].random))
    assert requester.count_packets(context=Context.PATH_RESPONSE) == 1
