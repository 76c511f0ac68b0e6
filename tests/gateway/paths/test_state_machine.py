"""Hub paths of handhelds: announces, moves, failures, and packets that must use the owner's connection."""

import pytest
from support.gateway_rig import LATENCY_S, Gateway, Rig, create_attached_rig
from support.mentions import open_link, send_data

from ridgemesh.backbone.announce import parse_announce
from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.packet import (
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
    create_path_request,
)
from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import PAYLOAD_BYTES_MAX
from ridgemesh.crypto.token import restore_iv
from ridgemesh.gateway.paths.state_machine import IDLE_HOLDOFF_S, REQUEST_INTERVAL_S
from ridgemesh.gateway.whitelist.entries import EntryKind
from ridgemesh.testbed.sim.flash import SimulatedFlash


def count_announce_requests(rig):
    return sum(len(gateway.list_payloads(payloads.AnnounceRequest)) for gateway in rig.gateways)


def contact_outsider(gateway, handheld):
    """Have `handheld`, whose announce was lost, request an outsider's key."""
    gateway.attach_handheld(handheld, sends_announce=False)
    gateway.deliver_payload(handheld, payloads.PathRequest(gateway.random.randbytes(16)))


def test_hub_restart_is_repaired_without_airtime():
    rig = Rig(handheld_count=30)
    for handheld in rig.handhelds:
        rig.gateways[0].attach_handheld(handheld)
    rig.advance_time(140)
    rig.restart_hub()
    rig.advance_time(45)
    for handheld in rig.handhelds:
        rig.assert_reachable_by_outsider(handheld)
    assert count_announce_requests(rig) == 0


def test_path_request_is_answered_from_flash():
    rig, gateway, handheld = create_attached_rig()
    gateway.sent_packets.clear()
    gateway.inject_packet(create_path_request(rig.identities[handheld].address, rig.random))
    rig.advance_time(1)
    (response,) = (packet for packet in gateway.sent_packets if packet.context == Context.PATH_RESPONSE)
    assert parse_announce(response).address == rig.identities[handheld].address
    assert not gateway.radio_packets


def test_moves_need_no_new_announce():
    rig, _, handheld = create_attached_rig()
    for index in 1, 2, 0, 2:
        rig.gateways[index].attach_handheld(handheld)
        rig.advance_time(1.5)
        rig.assert_reachable_by_outsider(handheld)
    assert count_announce_requests(rig) == 0


def test_largest_payload_is_forwarded_through_a_challenge():
    rig, _, handheld = create_attached_rig()
    server = rig.gateways[1]
    server.attach_handheld(handheld)
    rig.advance_time(5)
    windows = server.arena._exports["replay_windows"].raw()
    windows[:] = bytes(len(windows))
    rig.coordinator.send_message(handheld, b"\x7e" * PAYLOAD_BYTES_MAX)
    rig.advance_time(2)
    assert server.list_messages() == [b"\x7e" * PAYLOAD_BYTES_MAX]


@pytest.mark.parametrize("delay_s", [0.3, 0.4, 0.5, 0.7, 1, 1.5])
def test_forwarded_packet_outlasts_the_catch_up_of_the_serving_gateway(delay_s):
    rig, _, handheld = create_attached_rig()
    server = rig.gateways[1]
    server.attach_handheld(handheld)
    rig.advance_time(5)
    server.crash_node()
    server.flash = SimulatedFlash()
    server.start_node()
    rig.advance_time(delay_s)
    rig.coordinator.send_message(handheld, b"reply")
    rig.advance_time(10)
    assert server.list_messages() == [b"reply"]


@pytest.mark.parametrize("has_moved_before_crash", [False, True])
def test_handheld_stays_reachable_when_owner_fails_and_returns(has_moved_before_crash):
    rig, owner, handheld = create_attached_rig()
    rig.gateways[1].attach_handheld(handheld)
    rig.advance_time(10 * has_moved_before_crash)
    owner.crash_node()
    rig.advance_time(50)
    rig.assert_reachable_by_outsider(handheld)
    owner.start_node()
    rig.advance_time(5)
    rig.assert_reachable_by_outsider(handheld)


def test_copy_of_announce_replaces_a_radio_request_after_owner_failure():
    rig, owner, handheld = create_attached_rig(gateway_count=6)
    owner.crash_node()
    rig.advance_time(10)
    rig.gateways[3].attach_handheld(handheld)
    rig.advance_time(8)
    rig.assert_reachable_by_outsider(handheld)
    assert count_announce_requests(rig) == 0


def test_announce_request_is_retried_with_backoff():
    rig = Rig(gateway_count=1)
    gateway, handheld = rig.gateways[0], rig.handhelds[0]
    contact_outsider(gateway, handheld)
    del rig.serving_gateways[handheld]
    rig.advance_time(150)
    assert count_announce_requests(rig) == 3
    rig.serving_gateways[handheld] = gateway
    rig.advance_time(80)
    rig.assert_reachable_by_outsider(handheld)


@pytest.mark.parametrize("server_index", [0, 1])
def test_outsider_gets_proofs_and_link_traffic_through_the_hub(server_index):
    rig, owner, handheld = create_attached_rig()
    server, client, identity = rig.gateways[server_index], rig.coordinator, rig.identities[handheld]
    server.attach_handheld(handheld)
    rig.advance_time(5)

    def exchange_payload(payload):
        server.deliver_payload(handheld, payload)
        rig.advance_time(2)
        return client.received_packets[-1].body

    def send_link_packet(context, body):
        packet = BackbonePacket(PacketType.DATA, link_id, body, DestinationType.LINK, context)
        client.send_bytes(encode_frame(packet.encode()))
        rig.advance_time(1)

    packet_hash = client.send_packet(identity.address, bytes(96)).compute_hash()
    link_id = compute_link_id(client.send_packet(identity.address, bytes(64), PacketType.LINK_REQUEST))
    rig.advance_time(1)
    assert server.list_payloads(payloads.InboundData) and server.list_payloads(payloads.InboundLinkRequest)
    assert owner.get_entry_counts() == [1, 0, 0, 0]
    assert exchange_payload(payloads.OutboundProof(packet_hash[:16], b"s" * 64)) == b"s" * 64
    link_proof = identity.sign(link_id + bytes(32) + identity.public_key[32:]) + bytes(32)
    assert exchange_payload(payloads.LinkAccept(link_id, link_proof)) == link_proof
    send_link_packet(Context.KEEPALIVE, b"\xff")
    assert client.received_packets[-1].body == b"\xfe"
    send_link_packet(Context.NONE, b"token")
    assert server.list_payloads(payloads.LinkData) == [(link_id[:4], Context.NONE, b"token")]
    assert exchange_payload(payloads.LinkProof(link_id[:4], Context.NONE, b"p" * 96)) == b"p" * 96
    assert exchange_payload(payloads.LinkData(link_id[:4], Context.LINK_CLOSE, b"close")) == b"close"
    assert owner.get_entry_counts() == [1, 0, 0, 0]


def record_replies(monkeypatch):
    """Return the time of each gateway's last reply from each handheld, which the rig sends by itself."""
    times_s, deliver_payload = {}, Gateway.deliver_payload

    def record_reply(gateway, handheld, *arguments):
        times_s[gateway, handheld] = gateway.rig.now_s
        return deliver_payload(gateway, handheld, *arguments)

    monkeypatch.setattr(Gateway, "deliver_payload", record_reply)
    return times_s


def move_handheld(rig, handheld, gateway, reply_times_s):
    """The handheld may just have answered its previous gateway. A tie goes to the lower short address."""
    previous = rig.serving_gateways.get(handheld, gateway)
    is_tie = rig.now_s - reply_times_s.get((previous, handheld), -1) + 2 * LATENCY_S < 1
    gateway.attach_handheld(handheld)
    if is_tie and previous.short_address < gateway.short_address:
        rig.serving_gateways[handheld] = previous


@pytest.mark.parametrize(
    "seed", [*range(4), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(4, 300))]
)
def test_random_moves_and_crashes_converge(seed, monkeypatch):
    reply_times_s = record_replies(monkeypatch)
    rig = Rig(gateway_count=4, handheld_count=6, seed=seed)
    random = rig.random
    stale_disks = {}
    for _ in range(40):
        gateway = random.choice(rig.gateways)
        if gateway.boundary is None:
            gateway.start_node()
        elif random.random() < 0.15:
            disk = random.choice([None, bytes(gateway.flash.data), stale_disks.get(gateway)])
            stale_disks.setdefault(gateway, bytes(gateway.flash.data))
            gateway.crash_node()
            gateway.flash = SimulatedFlash(disk)
            rig.serving_gateways = {
                handheld: g for handheld, g in rig.serving_gateways.items() if g is not gateway
            }
        elif random.random() < 0.03:
            rig.restart_hub()
            rig.serving_gateways.clear()  # The radio makes handhelds attach again after an uplink loss.
        elif gateway.is_uplink_available:
            move_handheld(rig, random.choice(rig.handhelds), gateway, reply_times_s)
        rig.advance_time(random.choice([2, 2, 5, 15]))
    rig.advance_time(90)
    for handheld in rig.serving_gateways:
        rig.assert_reachable(handheld)
        rig.assert_reachable_by_outsider(handheld)


def test_announce_requests_of_two_gateways_differ():
    """A relay's duplicate filter would drop the second of two equal requests."""
    rig = Rig()
    first, second, _ = rig.gateways
    contact_outsider(first, rig.handhelds[0])
    contact_outsider(second, rig.handhelds[1])
    rig.advance_time(12)
    (first_request,), (second_request,) = (g.list_payloads(payloads.AnnounceRequest) for g in (first, second))
    assert first_request != second_request


def test_gateways_that_have_conceded_a_handheld_to_each_other_still_deliver():
    rig, owner, handheld = create_attached_rig()
    server, address = rig.gateways[1], rig.identities[handheld].address
    server.attach_handheld(handheld)
    rig.advance_time(5)
    entry = server.boundary.whitelist.get_local(address)
    entry.is_attached, entry.peer = False, owner.short_address
    server.boundary.whitelist.update_entry(EntryKind.LOCAL, address, entry, server.now_s)
    rig.coordinator.send_message(handheld, b"reply")
    rig.advance_time(2)
    assert server.list_messages() == [b"reply"]


@pytest.mark.parametrize("sizes", [[5], [64] * 8, [PAYLOAD_BYTES_MAX]])
def test_forwarded_packets_are_admitted_while_the_serving_gateway_reconnects(sizes):
    rig, owner, handheld = create_attached_rig()
    server = rig.gateways[1]
    server.attach_handheld(handheld)
    rig.advance_time(5)
    rig.assert_reachable(handheld)
    server.radio_packets.clear()
    server.close_connection()
    server.boundary.handle_uplink_closed(server.now_s)
    while not server.boundary.channel.session.is_connected:
        rig.advance_time(0.01)
    expected = [bytes([index]) * size for index, size in enumerate(sizes)]
    for payload in expected:
        rig.coordinator.send_message(handheld, payload)
    rig.advance_time(0.24)
    for other in rig.handhelds[1:]:  # Their replication advances the server's replay window.
        owner.attach_handheld(other)
    rig.advance_time(10)
    assert server.list_messages() == expected


def test_announce_requests_wait_for_the_holdoff_and_are_then_slow():
    rig = Rig(gateway_count=1, handheld_count=20)
    for handheld in rig.handhelds:
        rig.gateways[0].attach_handheld(handheld, sends_announce=False)
    rig.advance_time(IDLE_HOLDOFF_S - 1)
    assert count_announce_requests(rig) == 0
    rig.advance_time(10 * REQUEST_INTERVAL_S)
    assert 8 <= count_announce_requests(rig) <= 10
    rig.advance_time(15 * REQUEST_INTERVAL_S)
    assert count_announce_requests(rig) == 20
    assert all(rig.hub.get_path_connection(rig.identities[handheld].address) for handheld in rig.handhelds)


def test_outsider_exchange_continues_through_a_different_gateway_for_each_packet():
    rig, owner, handheld = create_attached_rig()
    _, second, third = rig.gateways
    client = rig.coordinator

    def exchange_payload(gateway, payload, expected_body=None):
        gateway.deliver_payload(handheld, payload)
        rig.advance_time(2)
        assert (expected_body or payload[-1]) in [packet.body for packet in client.received_packets]

    proof = send_data(second, handheld, client.identity)
    link_id = open_link(second, handheld, client.identity).destination
    rig.advance_time(2)
    data = payloads.PrefixedData(client.identity.address[:4], b"d" * 80)
    exchange_payload(third, data, restore_iv(rig.roster.authority_public_key, data.body))
    second.inject_packet(proof)
    exchange_payload(third, payloads.LinkData(link_id[:4], Context.NONE, b"token"))
    assert len(third.list_payloads(payloads.InboundProof)) == 1
    packet_hash = client.send_packet(rig.identities[handheld].address, bytes(96)).compute_hash()
    rig.advance_time(2)
    exchange_payload(second, payloads.OutboundProof(packet_hash[:16], b"s" * 64))
    rig.advance_time(10)
    assert [len(gateway.radio_packets) for gateway in (owner, second, third)] == [0, 0, 2]


@pytest.mark.parametrize("gateway_count", [1, 3])
def test_prefix_that_no_gateway_knows_is_refused(gateway_count):
    rig, gateway, handheld = create_attached_rig(gateway_count=gateway_count)
    gateway.deliver_payload(handheld, payloads.PrefixedData(b"none", bytes(96)))
    rig.advance_time(5)
    (refusal,) = gateway.list_payloads(payloads.Refusal)
    assert (refusal.reason, refusal.prefix) == (payloads.RefusalReason.UNKNOWN_PREFIX, b"none")


def test_contacted_outsider_can_reply_after_each_of_several_quick_restarts():
    rig = Rig(handheld_count=12)
    gateway = rig.gateways[0]
    for handheld in rig.handhelds:
        gateway.attach_handheld(handheld)
        send_data(gateway, handheld, rig.coordinator.identity)
    rig.advance_time(70)
    for _ in range(4):
        gateway.crash_node()
        gateway.start_node()
        rig.advance_time(4)
        addresses = (rig.identities[handheld].address for handheld in rig.handhelds)
        assert set(map(rig.hub.get_path_connection, addresses)) == {gateway.connection_id}
    rig.assert_reachable_by_outsider(rig.handhelds[0])


def test_contact_is_restored_although_the_radio_is_faster_than_the_catch_up():
    rig, gateway, handheld = create_attached_rig()
    stale_disk = bytes(gateway.flash.data)
    send_data(gateway, handheld, rig.coordinator.identity)
    rig.advance_time(2)
    gateway.crash_node()
    gateway.flash = SimulatedFlash(stale_disk)
    gateway.start_node()
    gateway.attach_handheld(handheld)
    for _ in range(3):  # Without the contact, these would be taken for retries.
        rig.advance_time(11)
        rig.coordinator.send_packet(rig.identities[handheld].address, rig.random.randbytes(96))
    rig.advance_time(1)
    assert len(gateway.list_payloads(payloads.InboundData)) == 3


def test_path_owner_knows_of_a_contact_through_another_gateway():
    rig, owner, handheld = create_attached_rig()
    send_data(rig.gateways[1], handheld, rig.coordinator.identity)
    rig.advance_time(2)
    owner.attach_handheld(handheld)
    for delay_s, is_expected in (1790, True), (320, False):
        rig.advance_time(delay_s)
        assert (
            owner.boundary.whitelist.get_local(rig.identities[handheld].address).has_outsider_contact
            == is_expected
        )


def test_path_at_a_peer_stays_confirmed_during_its_periodic_probe():
    rig = Rig()
    (first, second), handheld = rig.gateways[:2], rig.handhelds[0]
    for gateway in first, second:
        gateway.attach_handheld(handheld, sends_announce=gateway is first)
        rig.advance_time(30)
    for _ in range(400):
        rig.advance_time(0.1)
        status = second.boundary.get_status()["handhelds"]
        assert (status["paths_at_peers"], status["unconfirmed_paths"]) == (1, 0)
