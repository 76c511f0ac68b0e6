"""Hub behavior. Each test runs against our hub, and with the `interop` marker against rns 0.9.3."""

import pytest
from support.hubs import EMISSION_TIME_S, SETTLE_TIME_S, StockHarness

from ridgemesh.backbone.announce import create_announce, parse_announce
from ridgemesh.backbone.link import accept_link, open_link
from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    create_path_request,
    create_proof,
    create_tunnel_synthesis,
)

CULL_TIME_S = 7

slow_on_stock = pytest.mark.parametrize(
    "hub", ["ours", pytest.param("stock", marks=[pytest.mark.interop, pytest.mark.slow])], indirect=True
)
virtual_time_only = pytest.mark.parametrize("hub", ["ours"], indirect=True)


def count_routable(hub, sender, recipient, *identities):
    """Return how many of `identities` have a path that leads to the connection `recipient`."""
    hub.advance_time(1)  # A stock hub reads each connection in its own thread.
    bodies = {sender.send_data(identity.address).body for identity in identities}
    hub.advance_time(1.5)
    return sum(packet.body in bodies for packet in recipient.find_packets())


def announce_identities(hub, peer, identity_count, interval_s, **options):
    identities = [hub.create_identity() for _ in range(identity_count)]
    for identity in identities:
        peer.send_announce(identity, **options)
        hub.advance_time(interval_s)
    return identities


def deliver_data(sender, recipient, identity):
    return recipient.wait_for_packet(body=sender.send_data(identity.address).body)


def request_link(hub, initiator, responder, identity):
    """Send a link request through the hub and return the link proof, not yet sent."""
    packets = []
    open_link(identity.public_key, packets.append, hub.random, 0)
    initiator.send_packets(packets.pop()._replace(transport_id=hub.transport_id))
    request = responder.wait_for_packet(packet_type=PacketType.LINK_REQUEST, destination=identity.address)
    accept_link(identity, request, packets.append, hub.random, 0)
    return packets.pop()


def establish_link(hub, initiator, responder, hop_count=0):
    proof = request_link(hub, initiator, responder, responder.register_identity(hop_count))
    responder.send_packets(proof._replace(hop_count=hop_count))
    return initiator.wait_for_packet(destination=proof.destination).destination


def create_link_packet(link_id, body, **options):
    return BackbonePacket(PacketType.DATA, link_id, body, DestinationType.LINK, **options)


class TestDuplicates:
    def test_identical_data_is_forwarded_once(self, hub):
        sender, recipient, other_peer = hub.connect_peers(3)
        packet = sender.send_data(recipient.register_identity().address)
        recipient.wait_for_packet(body=packet.body)
        sender.send_packets(packet, packet._replace(hop_count=3))
        other_peer.send_packets(packet)
        assert recipient.count_packets(body=packet.body) == 1

    def test_packet_without_path_is_remembered(self, hub):
        sender, recipient = hub.connect_peers(2)
        identity = hub.create_identity()
        packet = sender.send_data(identity.address)
        hub.advance_time(1)
        recipient.send_announce(identity)
        assert count_routable(hub, sender, recipient, identity) == 1
        sender.send_packets(packet)
        assert recipient.count_packets(body=packet.body) == 0

    def test_header_1_packet_is_dropped_and_remembered(self, hub):
        sender, recipient = hub.connect_peers(2)
        packet = BackbonePacket(PacketType.DATA, recipient.register_identity().address, b"body")
        sender.send_packets(packet, packet._replace(transport_id=hub.transport_id))
        assert recipient.count_packets(body=b"body") == 0

    def test_exempt_contexts_are_forwarded_repeatedly(self, hub):
        initiator, responder = hub.connect_peers(2)
        link_id = establish_link(hub, initiator, responder)
        expected_counts = {0x00: 1, 0x02: 1, 0x01: 2, 0x03: 2, 0x05: 2, 0x08: 2, 0x0E: 2, 0xFA: 2}
        initiator.send_packets(*2 * [create_link_packet(link_id, b"x", context=c) for c in expected_counts])
        hub.advance_time(SETTLE_TIME_S)
        counts = {c: len(responder.find_packets(body=b"x", context=c)) for c in expected_counts}
        assert counts == expected_counts


class TestReverseEntries:
    def test_first_proof_consumes_entry(self, hub):
        sender, recipient = hub.connect_peers(2)
        packet_hash = deliver_data(sender, recipient, recipient.register_identity()).compute_hash()
        recipient.send_packets(create_proof(packet_hash, b"first"), create_proof(packet_hash, b"second"))
        assert sender.wait_for_packet(packet_type=PacketType.PROOF).body == b"first"
        assert sender.count_packets(packet_type=PacketType.PROOF) == 1

    def test_proof_from_wrong_connection_consumes_entry(self, hub):
        sender, recipient, other_peer = hub.connect_peers(3)
        packet_hash = deliver_data(sender, recipient, recipient.register_identity()).compute_hash()
        other_peer.send_packets(create_proof(packet_hash, b"wrong connection"))
        hub.advance_time(1)
        recipient.send_packets(create_proof(packet_hash, b"right connection"))
        assert sender.count_packets(packet_type=PacketType.PROOF) == 0

    def test_proof_returns_only_to_sending_connection(self, hub):
        sender, recipient, other_peer = hub.connect_peers(3)
        packet_hash = deliver_data(sender, recipient, recipient.register_identity()).compute_hash()
        recipient.send_packets(create_proof(packet_hash, b"proof"))
        assert sender.wait_for_packet(body=b"proof").hop_count == 1
        assert other_peer.count_packets(body=b"proof") == 0

    def test_bodies_are_not_inspected(self, hub):
        sender, recipient = hub.connect_peers(2)
        identity = recipient.register_identity()
        for size_bytes in 1, 481, 2000, 100_000:
            body = hub.random.randbytes(size_bytes)
            sender.send_data(identity.address, body)
            recipient.send_packets(create_proof(recipient.wait_for_packet(body=body).compute_hash(), body))
            assert sender.wait_for_packet(body=body).packet_type == PacketType.PROOF

    @virtual_time_only
    @pytest.mark.parametrize(("delay_s", "expected_count"), [(1790, 1), (1810, 0)])
    def test_entry_lasts_30_minutes(self, hub, delay_s, expected_count):
        sender, recipient = hub.connect_peers(2)
        packet = deliver_data(sender, recipient, recipient.register_identity())
        hub.advance_time(delay_s)
        recipient.send_packets(create_proof(packet.compute_hash(), b"proof"))
        assert sender.count_packets(body=b"proof") == expected_count


class TestIngressControl:
    @pytest.mark.parametrize("is_path_response", [False, True])
    def test_burst_installs_one_path(self, hub, is_path_response):
        sender, gateway = hub.connect_peers(2)
        identities = announce_identities(hub, gateway, 50, 0, is_path_response=is_path_response)
        assert count_routable(hub, sender, gateway, *identities) == 1

    @pytest.mark.parametrize(("interval_s", "expected_count"), [(0.4, 1), (0.7, 8)])
    def test_first_two_announces_need_longer_interval(self, hub, interval_s, expected_count):
        sender, gateway = hub.connect_peers(2)
        hub.advance_time(1)
        identities = announce_identities(hub, gateway, 8, interval_s)
        assert count_routable(hub, sender, gateway, *identities) == expected_count

    def test_full_sample_window_allows_shorter_interval(self, hub):
        sender, gateway = hub.connect_peers(2)
        identities = announce_identities(hub, gateway, 6, 1) + announce_identities(hub, gateway, 10, 0.4)
        assert count_routable(hub, sender, gateway, *identities) == 16

    def test_limit_is_per_connection_and_exempts_known_destinations(self, hub):
        sender, blocked_gateway, other_gateway = hub.connect_peers(3)
        announce_identities(hub, blocked_gateway, 10, 0)
        identity = other_gateway.register_identity()
        blocked_gateway.send_announce(identity, EMISSION_TIME_S + 1)
        assert count_routable(hub, sender, blocked_gateway, identity) == 1

    def test_known_destinations_count_toward_rate(self, hub):
        sender, gateway = hub.connect_peers(2)
        known_identity = gateway.register_identity()
        for _ in range(10):
            gateway.send_announce(known_identity)
        assert count_routable(hub, sender, gateway, *announce_identities(hub, gateway, 1, 0)) == 0

    @slow_on_stock
    def test_block_lasts_one_minute_and_held_announces_are_released_slowly(self, hub):
        sender, gateway = hub.connect_peers(2)
        start_s = hub.now_s
        identities = announce_identities(hub, gateway, 10, 0)
        for elapsed_s, expected_count in (50, 0), (70, 1):
            hub.advance_time(start_s + elapsed_s - hub.now_s)
            new_identities = announce_identities(hub, gateway, 1, 0)
            assert count_routable(hub, sender, gateway, *new_identities) == expected_count
        for elapsed_s, expected_count in (350, 1), (380, 2), (412, 3):
            hub.advance_time(start_s + elapsed_s - hub.now_s)
            assert count_routable(hub, sender, gateway, *identities) == expected_count


class TestAnnounces:
    def test_announce_is_rebroadcast_twice_to_every_connection(self, hub):
        listener, gateway = hub.connect_peers(2)
        identity = gateway.register_identity(hop_count=3)
        hub.advance_time(16)
        for peer in listener, gateway:
            packets = peer.find_packets(destination=identity.address)
            assert [(p.transport_id, p.hop_count) for p in packets] == 2 * [(hub.transport_id, 4)]

    def test_path_response_installs_path_without_rebroadcast(self, hub):
        sender, gateway = hub.connect_peers(2)
        identities = announce_identities(hub, gateway, 1, 0, is_path_response=True)
        assert count_routable(hub, sender, gateway, *identities) == 1
        assert sender.find_packets() == []

    def test_invalid_announces_are_ignored(self, hub):
        sender, *gateways = hub.connect_peers(4)
        identity = hub.create_identity()
        announce = create_announce(identity, EMISSION_TIME_S)
        misaddressed = announce._replace(address=bytes(16))
        misaddressed = misaddressed._replace(signature=identity.sign(misaddressed.signed_bytes))
        gateways[0].send_packets(announce._replace(app_data=b"altered").to_packet())
        gateways[1].send_packets(misaddressed.to_packet())
        gateways[2].send_packets(announce.to_packet(hop_count=128))
        assert sender.count_packets() == 0

    def test_only_newer_announce_moves_path(self, hub):
        sender, old_gateway, new_gateway = hub.connect_peers(3)
        identity = old_gateway.register_identity(hop_count=5)
        for hop_count in 0, 5, 9:
            new_gateway.send_announce(identity, hop_count=hop_count)
        new_gateway.send_announce(identity, EMISSION_TIME_S - 1)
        new_gateway.send_packets(create_announce(identity, EMISSION_TIME_S, b"same second").to_packet())
        assert count_routable(hub, sender, old_gateway, identity) == 1
        new_gateway.send_announce(identity, EMISSION_TIME_S + 1, hop_count=9, is_path_response=True)
        assert count_routable(hub, sender, new_gateway, identity) == 1

    def test_emission_time_is_not_compared_with_clock(self, hub):
        sender, first_gateway, second_gateway = hub.connect_peers(3)
        identity = hub.create_identity()
        first_gateway.send_announce(identity, 1)
        assert count_routable(hub, sender, first_gateway, identity) == 1
        second_gateway.send_announce(identity, 2**39)
        hub.advance_time(1)
        first_gateway.send_announce(identity)
        assert count_routable(hub, sender, second_gateway, identity) == 1


class TestConnectionLoss:
    @pytest.fixture
    def synthesize_tunnel(self, hub):
        identity = hub.create_identity()
        return lambda peer, *options: peer.send_packets(
            create_tunnel_synthesis(identity, hub.random, *options)
        )

    def test_replayed_announce_is_accepted_after_cull(self, hub):
        sender, old_gateway, new_gateway = hub.connect_peers(3)
        identity = old_gateway.register_identity()
        old_gateway.stream.close()
        lost_packet = sender.send_data(identity.address)
        hub.advance_time(CULL_TIME_S)
        new_gateway.send_announce(identity)
        assert count_routable(hub, sender, new_gateway, identity) == 1
        assert new_gateway.find_packets(body=lost_packet.body) == []

    @pytest.mark.parametrize("is_closed", [False, True])
    def test_tunnel_restores_paths_announced_after_synthesis(self, hub, synthesize_tunnel, is_closed):
        sender, old_gateway, new_gateway = hub.connect_peers(3)
        earlier_identities = announce_identities(hub, old_gateway, 1, 1)
        synthesize_tunnel(old_gateway)
        identities = announce_identities(hub, old_gateway, 3, 0.7)
        if is_closed:
            old_gateway.stream.close()
            hub.advance_time(CULL_TIME_S)
        synthesize_tunnel(new_gateway)
        assert count_routable(hub, sender, new_gateway, *identities) == 3
        assert count_routable(hub, sender, new_gateway, *earlier_identities) == 0

    def test_announces_join_latest_tunnel_of_connection(self, hub, synthesize_tunnel):
        sender, old_gateway, new_gateway = hub.connect_peers(3)
        synthesize_tunnel(old_gateway)
        synthesize_tunnel(old_gateway, bytes(32))
        identity = old_gateway.register_identity()
        synthesize_tunnel(new_gateway)
        assert count_routable(hub, sender, new_gateway, identity) == 0
        synthesize_tunnel(new_gateway, bytes(32))
        assert count_routable(hub, sender, new_gateway, identity) == 1

    @pytest.mark.parametrize(("hop_count", "expected_count"), [(5, 1), (4, 0)])
    def test_tunnel_reverts_moved_path_unless_shorter(
        self, hub, synthesize_tunnel, hop_count, expected_count
    ):
        sender, old_gateway, other_gateway, new_gateway = hub.connect_peers(4)
        synthesize_tunnel(old_gateway)
        identity = old_gateway.register_identity(hop_count=5)
        other_gateway.send_announce(identity, EMISSION_TIME_S + 1, hop_count)
        assert count_routable(hub, sender, other_gateway, identity) == 1
        synthesize_tunnel(new_gateway)
        assert count_routable(hub, sender, new_gateway, identity) == expected_count
        other_gateway.send_announce(identity, EMISSION_TIME_S + 1, hop_count)
        assert count_routable(hub, sender, new_gateway, identity) == expected_count
        other_gateway.send_announce(identity, EMISSION_TIME_S + 2, hop_count)
        assert count_routable(hub, sender, other_gateway, identity) == 1

    def test_tunnel_does_not_restore_reverse_entries(self, hub, synthesize_tunnel):
        remote_peer, old_gateway, new_gateway = hub.connect_peers(3)
        synthesize_tunnel(old_gateway)
        inbound_packet = deliver_data(remote_peer, old_gateway, old_gateway.register_identity())
        outbound_packet = deliver_data(old_gateway, remote_peer, remote_peer.register_identity())
        old_gateway.stream.close()
        synthesize_tunnel(new_gateway)
        new_gateway.send_packets(create_proof(inbound_packet.compute_hash(), b"proof"))
        assert remote_peer.count_packets(body=b"proof") == 0
        remote_peer.send_packets(create_proof(outbound_packet.compute_hash(), b"proof"))
        assert new_gateway.count_packets(body=b"proof") == 0


class TestTransportHeaders:
    def test_wrong_transport_id_is_dropped_and_not_remembered(self, hub):
        sender, recipient = hub.connect_peers(2)
        address = recipient.register_identity().address
        sender.send_packets(BackbonePacket(PacketType.DATA, address, b"body", transport_id=bytes(16)))
        assert recipient.count_packets(body=b"body") == 0
        sender.send_data(address, b"body")
        assert recipient.wait_for_packet(body=b"body").hop_count == 1

    @pytest.mark.parametrize("hop_count", [0, 1, 127])
    def test_announced_hop_count_selects_header_type(self, hub, hop_count):
        sender, recipient = hub.connect_peers(2)
        identity = recipient.register_identity(hop_count)
        packet = deliver_data(sender, recipient, identity)
        assert packet.transport_id == (identity.address if hop_count else None)

    def test_announced_transport_id_becomes_next_hop(self, hub):
        sender, recipient = hub.connect_peers(2)
        identity = hub.create_identity()
        recipient.send_packets(create_announce(identity, 1).to_packet(2)._replace(transport_id=b"t" * 16))
        sender.wait_for_packet(destination=identity.address)
        assert deliver_data(sender, recipient, identity).transport_id == b"t" * 16


class TestPathRequests:
    def test_known_destination_is_answered_once_per_tag(self, hub):
        requester, gateway = hub.connect_peers(2)
        identity = gateway.register_identity()
        request = create_path_request(identity.address, hub.random)
        requester.send_packets(request)
        response = requester.wait_for_packet(context=Context.PATH_RESPONSE)
        assert parse_announce(response) == create_announce(identity, EMISSION_TIME_S)
        assert (response.transport_id, response.hop_count) == (hub.transport_id, 1)
        requester.send_packets(request, request._replace(body=identity.address))
        assert requester.count_packets(context=Context.PATH_RESPONSE) == 1
        assert gateway.find_packets(destination=PATH_REQUEST_ADDRESS) == []
        assert gateway.find_packets(context=Context.PATH_RESPONSE) == []

    def test_only_two_simultaneous_requests_are_answered(self, hub):
        requester, gateway = hub.connect_peers(2)
        (identity,) = announce_identities(hub, gateway, 1, 1, is_path_response=True)
        requester.send_packets(*(create_path_request(identity.address, hub.random) for _ in range(4)))
        hub.advance_time(4)
        assert requester.count_packets(context=Context.PATH_RESPONSE) == 2

    def test_unknown_destination_is_not_forwarded(self, hub):
        requester, gateway = hub.connect_peers(2)
        requester.send_packets(create_path_request(bytes(16), hub.random))
        assert gateway.count_packets() == 0
        assert requester.find_packets() == []

    def test_nonzero_hop_count_closes_connection(self, hub):
        (requester,) = hub.connect_peers(1)
        requester.send_packets(create_path_request(bytes(16), hub.random)._replace(hop_count=1))
        assert requester.count_packets() == 0
        assert requester.stream.is_closed


class TestLinks:
    def test_only_stock_erases_mode_bits_of_request(self, hub):
        initiator, responder = hub.connect_peers(2)
        establish_link(hub, initiator, responder)
        signalling = responder.wait_for_packet(packet_type=PacketType.LINK_REQUEST).body[64:]
        assert signalling.hex() == ("020000" if isinstance(hub, StockHarness) else "2001f4")

    def test_proof_needs_signature_announced_hop_count_and_original_connection(self, hub):
        initiator, responder, other_peer = hub.connect_peers(3)
        proof = request_link(hub, initiator, responder, responder.register_identity(5))._replace(hop_count=5)
        responder.send_packets(proof._replace(hop_count=0), proof._replace(body=bytes(64) + proof.body[64:]))
        other_peer.send_packets(proof)
        assert initiator.count_packets(context=Context.LINK_PROOF) == 0
        responder.send_packets(proof)
        assert initiator.wait_for_packet(context=Context.LINK_PROOF).hop_count == 6

    def test_traffic_needs_original_hop_count_and_connection(self, hub):
        initiator, responder, other_peer = peers = hub.connect_peers(3)
        link_id = establish_link(hub, initiator, responder, hop_count=5)
        for peer_index, peer in enumerate(peers):
            for hop_count in 0, 1, 5:
                body = bytes([peer_index, hop_count])
                peer.send_packets(create_link_packet(link_id, body, hop_count=hop_count))
        assert other_peer.count_packets(destination=link_id) == 0
        assert [p.body for p in responder.find_packets(packet_type=PacketType.DATA)] == [bytes([0, 0])]
        assert [p.body for p in initiator.find_packets(packet_type=PacketType.DATA)] == [bytes([1, 5])]

    @pytest.mark.parametrize(("hop_count", "expected_count"), [(0, 0), (2, 1)])
    def test_setup_timeout_scales_with_hop_count(self, hub, hop_count, expected_count):
        initiator, responder = hub.connect_peers(2)
        proof = request_link(hub, initiator, responder, responder.register_identity(hop_count))
        hub.advance_time(14)
        responder.send_packets(proof._replace(hop_count=hop_count))
        assert initiator.count_packets(context=Context.LINK_PROOF) == expected_count

    def test_setup_timeout_starts_path_rediscovery(self, hub):
        initiator, responder, other_gateway = hub.connect_peers(3)
        identity = responder.register_identity()
        request_link(hub, initiator, responder, identity)
        request = responder.wait_for_packet(timeout_s=25, destination=PATH_REQUEST_ADDRESS)
        assert request.body[:32] == identity.address + hub.transport_id
        other_gateway.send_announce(identity, hop_count=1)
        assert count_routable(hub, initiator, other_gateway, identity) == 1
        assert initiator.find_packets(destination=PATH_REQUEST_ADDRESS) == []

    @slow_on_stock
    @pytest.mark.parametrize(("idle_s", "expected_count"), [(890, 1), (910, 0)])
    def test_idle_link_lasts_15_minutes(self, hub, idle_s, expected_count):
        initiator, responder = hub.connect_peers(2)
        link_id = establish_link(hub, initiator, responder)
        hub.advance_time(idle_s)
        initiator.send_packets(create_link_packet(link_id, b"late"))
        assert responder.count_packets(body=b"late") == expected_count
