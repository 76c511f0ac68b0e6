"""Members' packets find the gateway that heard their handheld last, with no hub path and no airtime."""

import pytest
from support.gateway_rig import COORDINATOR, Rig
from support.mentions import open_link

from ridgemesh.backbone.packet import Context
from ridgemesh.core import payloads
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.gateway.peers.channel import ADJACENT_COUNT_MAX
from ridgemesh.gateway.whitelist.entries import LOCAL_LIFETIME_TICKS
from ridgemesh.testbed.sim.flash import SimulatedFlash

GATEWAY_COUNTS = [3, ADJACENT_COUNT_MAX + 4]


def send_upward(gateway, source, destination=COORDINATOR, kind=PacketKind.MESSAGE, duration_s=2.5):
    payload = gateway.random.randbytes(20)
    gateway.rig.serving_gateways[source] = gateway
    gateway.deliver_packet(Packet(kind, source, destination, payload))
    gateway.rig.advance_time(duration_s)
    return payload


def send_first_announces(gateway, *handhelds):
    """A real handheld sends one unasked. Without it, a long test would see the gateway's request."""
    for handheld in handhelds:
        gateway.deliver_payload(handheld, gateway.rig.sign_announce(handheld))
    gateway.rig.advance_time(12)


def pop_transmissions(rig):
    transmissions = [
        (gateway, packet.payload) for gateway in rig.gateways for packet in gateway.radio_packets
    ]
    for gateway in rig.gateways:
        gateway.radio_packets.clear()
    return transmissions


def disconnect_uplink(gateway):
    gateway.close_connection()
    gateway.boundary.handle_uplink_closed(gateway.now_s)


@pytest.mark.parametrize("gateway_count", GATEWAY_COUNTS)
def test_only_proofs_and_messages_are_transmitted_to_an_alternating_handheld(gateway_count):
    rig = Rig(gateway_count)
    handheld, rig.coordinator.proves_messages = rig.handhelds[0], True
    send_first_announces(rig.gateways[0], handheld)
    for index in 0, 1, 0, 2, 1, 1, 2, 0:
        gateway = rig.gateways[index]
        payload = send_upward(gateway, handheld)
        assert gateway.radio_packets[0].source == UPLINK_ADDRESS
        assert pop_transmissions(rig) == [(gateway, b"proof of " + payload)]
        assert [other for other in rig.gateways if other.has_route(handheld)] == [gateway]
        rig.assert_reachable(handheld)
        assert len(pop_transmissions(rig)) == 1
    rig.advance_time(100)
    assert not pop_transmissions(rig)


@pytest.mark.parametrize("gateway_count", GATEWAY_COUNTS)
def test_handhelds_exchange_packets_while_both_change_gateways(gateway_count):
    rig = Rig(gateway_count)
    sender, recipient = rig.handhelds[:2]
    send_first_announces(rig.gateways[1], sender, recipient)
    send_upward(rig.gateways[1], recipient)
    for step in range(30):
        kind = (PacketKind.MESSAGE, PacketKind.PROOF)[step % 2]
        payload = send_upward(rig.random.choice(rig.gateways[:3]), sender, recipient, kind)
        assert pop_transmissions(rig) == [(rig.serving_gateways[recipient], payload)]
        sender, recipient = recipient, sender


def test_message_that_crosses_a_move_is_transmitted_by_the_new_gateway():
    rig = Rig()
    send_upward(rig.gateways[0], rig.handhelds[0])
    send_upward(rig.gateways[1], rig.handhelds[0], rig.handhelds[1], duration_s=0)
    rig.assert_reachable(rig.handhelds[0])


@pytest.mark.parametrize("delay_s", [0, 0.1, 0.5, 0.9, 1, 1.1, 1.3])
@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_packet_that_arrives_at_two_gateways_leaves_one_server(delay_s, order):
    rig = Rig()
    for index in order:
        send_upward(rig.gateways[index], rig.handhelds[0], duration_s=delay_s)
    rig.advance_time(3)
    (rig.serving_gateways[rig.handhelds[0]],) = (g for g in rig.gateways if g.has_route(rig.handhelds[0]))
    rig.assert_reachable(rig.handhelds[0])


def test_sender_whose_location_names_a_failed_gateway_searches():
    rig = Rig()
    first, second, third = rig.gateways
    sender, recipient = rig.handhelds[:2]
    send_upward(third, sender)
    send_upward(second, recipient)
    send_upward(first, recipient)
    send_upward(second, recipient, sender, PacketKind.PROOF)
    first.crash_node()
    rig.assert_reachable(recipient, timeout_s=2.5)


def test_retry_corrects_a_gateway_that_missed_the_move(monkeypatch):
    # The probes of a hub path would correct it first.
    monkeypatch.setattr("ridgemesh.gateway.paths.state_machine.SHORT_HOLDOFF_S", 900)
    rig = Rig()
    (stale, server, _), handheld = rig.gateways, rig.handhelds[0]
    send_upward(server, handheld)
    send_upward(stale, handheld)
    with monkeypatch.context() as patch:
        patch.setattr(stale, "receive_bytes", lambda data: None)
        send_upward(server, handheld, rig.handhelds[1])
    for payload in b"first", b"second", b"third":
        rig.advance_time(35)
        rig.coordinator.send_message(handheld, payload)
    rig.advance_time(1)
    assert server.list_messages() == [b"third"] and not stale.has_route(handheld)


def test_route_that_outlasts_its_lease_captures_no_packet():
    rig = Rig()
    (former, current, _), (absent, teammate) = rig.gateways, rig.handhelds[:2]
    send_upward(former, absent)
    for _ in range(LOCAL_LIFETIME_TICKS):
        former.boundary.whitelist.advance_tick(former.now_s)
    assert former.has_route(absent) and not former.get_entry_counts()[0]
    send_upward(current, absent)
    payload = send_upward(former, teammate, absent)
    assert pop_transmissions(rig) == [(current, payload)]


def test_gateway_that_regains_its_uplink_concedes_but_keeps_the_routes_that_it_relayed_for():
    rig = Rig()
    (relay, root, _), handheld = rig.gateways, rig.handhelds[0]
    send_upward(relay, handheld)
    disconnect_uplink(relay)
    send_upward(root, handheld, duration_s=10)
    rig.assert_reachable(handheld)
    assert relay.has_route(handheld) and relay.boundary.get_status()["handhelds"]["attached"] == 0


def test_gateway_without_uplink_delivers_within_its_tree():
    rig = Rig()
    gateway, (sender, recipient, remote) = rig.gateways[0], rig.handhelds[:3]
    disconnect_uplink(gateway)
    gateway.attach_handheld(recipient)
    assert gateway.deliver_packet(Packet(PacketKind.MESSAGE, sender, recipient, b"local"))
    assert not gateway.deliver_packet(Packet(PacketKind.MESSAGE, sender, remote, b"remote"))
    assert gateway.list_messages() == [b"local"]


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["reconnection", "restart", "empty_disk"])
def test_reply_sent_while_the_gateway_returns_is_transmitted_within_seconds(fault):
    rig = Rig()
    gateway, handheld = rig.gateways[0], rig.handhelds[0]
    send_upward(gateway, handheld)
    for step in range(24):
        if fault == "reconnection":
            disconnect_uplink(gateway)
        else:
            gateway.crash_node()
            gateway.flash = SimulatedFlash() if fault == "empty_disk" else gateway.flash
            gateway.start_node()
        rig.advance_time(0.16 * step)
        rig.assert_reachable(handheld, timeout_s=6)


def test_coordinators_resend_when_a_gateway_comes_online_or_newly_hears_a_handheld():
    rig = Rig(coordinator_count=2)
    (first, second, _), handheld = rig.gateways, rig.handhelds[0]
    address = rig.identities[handheld].address
    for gateway in first, second, first, second, first:
        send_upward(gateway, handheld)
    assert [coordinator.resend_addresses for coordinator in rig.coordinators] == [[address] * 2] * 2
    first.crash_node()
    first.start_node()
    rig.advance_time(5)
    assert [coordinator.resend_addresses for coordinator in rig.coordinators] == [[address] * 3] * 2


def test_each_copy_of_an_emergency_for_command_reaches_every_coordinator():
    rig = Rig(coordinator_count=20)
    gateway, handheld = rig.gateways[0], rig.handhelds[0]
    send_first_announces(gateway, handheld)
    packet = Packet(PacketKind.MESSAGE, handheld, COMMAND_ADDRESS, b"sos", True)
    for _ in range(6):
        gateway.deliver_packet(packet)
        rig.advance_time(15)
    assert [coordinator.member_packets for coordinator in rig.coordinators] == [[packet] * 6] * 20
    for coordinator in rig.coordinators[:-1]:
        coordinator.close_connection()
    gateway.deliver_packet(packet)
    rig.advance_time(1.5)
    assert rig.coordinators[-1].member_packets == [packet] * 7


@pytest.mark.slow
def test_alternation_in_a_region_involves_only_adjacent_gateways():
    rig = Rig(gateway_count=40)
    (first, second, *_), handheld = rig.gateways, rig.handhelds[0]
    for gateway in first, second:
        send_upward(gateway, handheld, duration_s=10)
    first.sent_packets.clear()
    send_upward(first, handheld)
    assert len({packet.destination for packet in first.sent_packets}) < 10
    assert not second.has_route(handheld)


def evict_copies(gateway, sender, is_emergency=False):
    gateway.deliver_packet(Packet(PacketKind.MESSAGE, sender, COORDINATOR, bytes(550), is_emergency))


def hold_large_packet(gateway, sender):
    gateway.deliver_payload(sender, payloads.OutboundData(bytes(16), bytes(520)))


@pytest.mark.parametrize("evict", [evict_copies, hold_large_packet])
@pytest.mark.parametrize("is_named_gateway_dead", [False, True])
def test_proof_whose_copy_is_evicted_passes_a_wrong_location(evict, is_named_gateway_dead):
    rig = Rig()
    (origin, named, server), (sender, recipient) = rig.gateways, rig.handhelds[:2]
    send_upward(origin, sender)
    send_upward(server, recipient)
    origin.boundary._router.set_serving_gateway(recipient, named.short_address)
    if is_named_gateway_dead:
        named.crash_node()
    payload = send_upward(origin, sender, recipient, PacketKind.PROOF, duration_s=0)
    evict(origin, sender)
    rig.advance_time(20)
    assert [gateway for gateway, other in pop_transmissions(rig) if other == payload] == [server]


def test_evicted_proofs_pass_wrong_locations_in_a_region_that_paces_its_searches():
    rig = Rig(gateway_count=24)
    (origin, named, server), (sender, *recipients) = rig.gateways[:3], rig.handhelds[:4]
    for recipient in recipients:
        send_upward(server, recipient)
    for recipient in recipients:
        origin.boundary._router.set_serving_gateway(recipient, named.short_address)
        payload = send_upward(origin, sender, recipient, PacketKind.PROOF, duration_s=0)
        evict_copies(origin, sender)
        rig.advance_time(3)
        assert [gateway for gateway, other in pop_transmissions(rig) if other == payload] == [server]


def test_deferred_proof_stays_with_its_gateway_during_a_burst_of_upward_messages():
    rig = Rig()
    (origin, server, _), (sender, recipient) = rig.gateways, rig.handhelds[:2]
    send_upward(server, recipient)
    server.queued_bytes, server.is_starved = 1000, True
    payload = send_upward(origin, sender, recipient, PacketKind.PROOF)
    for _ in range(20):
        send_upward(origin, sender, duration_s=0)
    server.is_starved = False
    rig.advance_time(20)
    assert server.list_messages(PacketKind.PROOF) == [payload]


def test_close_from_another_gateway_does_not_remove_the_entry_of_a_pending_link():
    rig = Rig()
    (former, server, _), handheld = rig.gateways, rig.handhelds[0]
    link_proof = open_link(former, handheld, generate_identity(rig.random))
    rig.advance_time(3)
    server.deliver_payload(handheld, payloads.LinkData(link_proof.destination[:4], Context.LINK_CLOSE, b""))
    rig.advance_time(3)
    former.inject_packet(link_proof)
    rig.advance_time(1)
    assert len(server.list_payloads(payloads.LinkProof)) == 1
