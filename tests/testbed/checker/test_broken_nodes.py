"""Each test breaks one node deliberately and expects the checker to name the promise and the node."""

from dataclasses import replace

import pytest
from support.frames import encode_packet_frame
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered

from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.packet import PacketType, parse_packet
from ridgemesh.cli.report_output import print_report
from ridgemesh.core.payloads import InboundData, InboundProof, PathResponse, create_inbound_packet
from ridgemesh.messaging.model import EventKind, MessageEvent, MessageStatus
from ridgemesh.node.factory import create_node
from ridgemesh.testbed.checker.member_channel import MemberChannelDecoder


def assert_violation(simulation, promise, node, detail):
    violations = simulation.create_report()["violations"]
    assert {(violation["promise"], violation["node"]) for violation in violations} == {(promise, node)}
    assert any(detail in violation["detail"] for violation in violations), violations


def send_texts(simulation, **fields):
    for _ in range(2):
        message_id = simulation.handhelds[0].send_text(simulation.coordinators[0].address, "Copy", **fields)
        simulation.advance_time(40)
    return message_id


def create_node_factory(kind, transform_messages):
    """Return a factory of nodes that emit `transform_messages(history)` instead of each event of `kind`."""

    def create_broken_node(context, now_s):
        history, node = [], create_node(context, now_s)
        take_events = node.take_events

        def generate_events():
            for event in take_events():
                history.append(event.message)
                for message in transform_messages(history) if event.kind is kind else [event.message]:
                    yield MessageEvent(event.kind, message)

        if context.endpoint:
            node.take_events = generate_events
        return node

    return create_broken_node


def drop_packets_for(simulation, gateway, address):
    decoder, roster = MemberChannelDecoder(simulation.district), simulation.district.roster

    # A closure would count as the gateway's memory.
    def get_final_destination(packet, decoder=decoder, roster=roster):
        inner = decoder.decode_packet(packet).member_packet
        return roster.get_member(inner.destination).address if inner else packet.destination

    # The handheld soon looks up its own announce, and that response answers a new contact.
    intercept_uplink(
        gateway,
        lambda packet: (
            packet.packet_type is not PacketType.ANNOUNCE and get_final_destination(packet) == address
        ),
    )


def intercept_uplink(gateway, consume_packet):
    """Pass each uplink packet to `consume_packet`, and to the gateway unless that returns True."""
    splitter, receive_bytes = FrameSplitter(), gateway.node.receive_uplink_bytes

    def receive_uplink_bytes(data, now_s):
        for packet in splitter.split_packets(data):
            if not consume_packet(parse_packet(packet)):
                receive_bytes(encode_frame(packet), now_s)

    gateway.node.receive_uplink_bytes = receive_uplink_bytes


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "transform_messages", "node", "detail"),
    [
        (EventKind.SHOWN, lambda history: history[-1:] * 2, "coordinator0", "shown twice"),
        (EventKind.SHOWN, lambda history: [replace(history[-1], content="No")], "coordinator0", "altered"),
        (EventKind.SHOWN, lambda history: [replace(history[-1], created_at_s=0)], "coordinator0", "creation"),
        (
            EventKind.SHOWN,
            lambda history: [history[-1], replace(history[-1], message_id=b"x")],
            "coordinator0",
            "nobody",
        ),
        (EventKind.SHOWN, lambda history: [], "handheld0", "before the recipient showed it"),
        (
            EventKind.DELIVERED,
            lambda history: [replace(history[-1], signature=bytes(64))],
            "handheld0",
            "signature",
        ),
        (
            EventKind.DELIVERED,
            lambda history: [replace(history[0], message_id=history[-1].message_id)],
            "handheld0",
            "not bound",
        ),
    ],
)
def test_p1_endpoint_that_misreports(kind, transform_messages, node, detail):
    simulation = create_simulation(node_factory=create_node_factory(kind, transform_messages))
    send_texts(simulation)
    assert_violation(simulation, "P1", node, detail)


@pytest.mark.parametrize(
    ("promise", "node", "table"), [("P1", "coordinator0", "inbox"), ("P2", "handheld0", "outbox")]
)
def test_endpoint_that_loses_saved_messages(promise, node, table):
    simulation = create_simulation()
    send_texts(simulation)
    simulation.assert_promises_kept()
    simulation.hosts[node].database.execute(f"DELETE FROM {table}")
    assert_violation(simulation, promise, node, table)


def test_p2_sender_that_expires_silently():
    simulation = create_simulation(node_factory=create_node_factory(EventKind.FAILED, lambda history: []))
    simulation.crash_node(simulation.coordinators[0])
    send_texts(simulation, expiry_s=30)
    assert_violation(simulation, "P2", "handheld0", "without being reported as failed")


def test_p2_sender_that_fails_before_expiry():
    simulation = create_simulation()
    simulation.crash_node(simulation.coordinators[0])
    messenger = simulation.handhelds[0].node.messenger
    send_message = messenger.send_message
    messenger.send_message = lambda *args, **options: send_message(*args, expiry_s=10)
    send_texts(simulation)
    assert_violation(simulation, "P2", "handheld0", "before its expiry")


def test_p3_gateway_that_queues_backbone_packets():
    simulation = create_simulation()
    gateway = simulation.gateways[0]
    intercept_uplink(gateway, lambda packet: False)
    simulation.assert_promises_kept()
    intercept_uplink(gateway, [].append)
    simulation.advance_time(60)
    assert_violation(simulation, "P3", "gateway0", "heap grew")


def test_p4_gateway_that_rebroadcasts_announces(capsys):
    simulation = create_simulation()
    modem = simulation.runner.medium.modems["gateway0"]
    intercept_uplink(simulation.gateways[0], lambda packet: modem.transmit_frame(packet.encode()))
    simulation.advance_time(5)
    assert_violation(simulation, "P4", "gateway0", "addressed to a stranger")
    with pytest.raises(SystemExit, match="1"):
        print_report(simulation.create_report(), as_json=False)
    assert "P4 at" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("recipient", "payload", "detail"),
    [
        ("coordinator0", InboundData(b"x" * 50), "never mentioned"),
        ("handheld0", InboundData(b"x" * 50), "matches no backbone packet"),
        ("handheld0", InboundProof(b"hash", b"x" * 64), "matches no backbone packet"),
        ("handheld0", None, "matches no backbone packet"),  # A genuine announce that nobody requested.
    ],
)
def test_p4_gateway_that_forwards_without_a_mention(recipient, payload, detail):
    simulation = create_simulation(outsider_count=1)
    gateway, destination = (simulation.district.short_addresses[name] for name in ("gateway0", recipient))
    payload = payload or PathResponse(simulation.district.identities["outsider0"].public_key)
    frame = encode_packet_frame(gateway, destination, [create_inbound_packet(destination, payload)], False)
    simulation.runner.medium.modems["gateway0"].transmit_frame(frame)
    simulation.advance_time(10)
    assert_violation(simulation, "P4", "gateway0", detail)


@pytest.mark.slow
@pytest.mark.parametrize("peer_name", ["coordinator0", "outsider0"])
@pytest.mark.parametrize(("delay_s", "is_restarted"), [(60, True), (1700, False), (1900, False)])
def test_p5_gateway_that_loses_contacts(peer_name, delay_s, is_restarted):
    simulation = create_simulation(outsider_count=1)
    handheld, gateway, peer = simulation.handhelds[0], simulation.gateways[0], simulation.nodes[peer_name]
    message_id = handheld.send_text(peer.address, "Status?")
    simulation.wait_until(lambda: handheld.get_status(message_id) is not MessageStatus.PENDING)
    simulation.advance_time(delay_s)
    if is_restarted:
        simulation.crash_node(gateway)
        simulation.restart_node(gateway)
    drop_packets_for(simulation, gateway, handheld.address)
    simulation.advance_time(10)
    peer.send_text(handheld.address, "Copy", expiry_s=40)
    simulation.advance_time(200)
    if delay_s < 1800:
        assert_violation(simulation, "P5", "gateway0", "dropped a reply for handheld0")
    else:
        simulation.assert_promises_kept()


@pytest.mark.parametrize("packet_type", [PacketType.PROOF, PacketType.ANNOUNCE])
def test_p5_gateway_that_drops_outsider_proofs_or_path_responses(packet_type):
    simulation = create_simulation(outsider_count=1)
    intercept_uplink(simulation.gateways[0], lambda packet: packet.packet_type is packet_type)
    simulation.handhelds[0].send_text(simulation.outsiders[0].address, "Status?")
    simulation.advance_time(200)
    assert_violation(simulation, "P5", "gateway0", "dropped a reply")


@pytest.mark.slow
@pytest.mark.parametrize("cause", ["other_traffic", "other_flood", "earlier_flood"])
def test_p5_unrelated_load_does_not_exempt_a_dropped_reply(cause):
    simulation = create_simulation(outsider_count=1)
    (handheld, other), outsider = simulation.handhelds, simulation.outsiders[0]
    message_id = handheld.send_text(outsider.address, "Status?")
    simulation.wait_until(lambda: handheld.get_status(message_id) is not MessageStatus.PENDING)
    if cause != "other_traffic":
        target, duration_s = (other, 600) if cause == "other_flood" else (handheld, 10)
        simulation.apply_event(
            "backbone_flood", kind="data", rate_per_s=1, target=target, duration_s=duration_s
        )
    simulation.advance_time(300)
    dropped_address = handheld.address
    intercept_uplink(simulation.gateways[0], lambda packet: packet.destination == dropped_address)
    outsider.send_text(handheld.address, "Copy", expiry_s=40)
    for _ in range(30):
        if cause == "other_traffic":
            other.send_text(simulation.coordinators[0].address, "Copy")
        simulation.advance_time(6)
    assert_violation(simulation, "P5", "gateway0", "dropped a reply for handheld0")


@pytest.mark.slow
@pytest.mark.parametrize("is_busy", [False, True])
@pytest.mark.parametrize("is_dropped", [False, True])
def test_p5_gateways_that_drop_replies_for_a_moved_handheld(is_dropped, is_busy):
    simulation = create_simulation(gateway_count=2, handheld_count=4, coordinator_count=2)
    (handheld, *others), (coordinator, other_coordinator) = simulation.handhelds, simulation.coordinators
    assert_delivered(simulation, handheld, other_coordinator)
    simulation.apply_event("set_links", node=handheld, links=create_chain("gateway1", handheld.name))
    assert_delivered(simulation, handheld, coordinator, timeout_s=300)
    short_address = simulation.district.short_addresses[handheld.name]
    decoder = MemberChannelDecoder(simulation.district)

    def is_for_moved_handheld(packet, decoder=decoder):  # A closure would count as the gateway's memory.
        member_packet = decoder.decode_packet(packet).member_packet
        return member_packet is not None and member_packet.destination == short_address

    for gateway in simulation.gateways if is_dropped else ():
        intercept_uplink(gateway, is_for_moved_handheld)
    coordinator.send_text(handheld.address, "Return to base", expiry_s=60)
    for step in range(140):
        if step % 10 == 0:  # A walking team's links change all the time, which excuses nothing.
            simulation.apply_event("set_links", node=handheld, links=create_chain("gateway1", handheld.name))
        for sender in others[:2] if is_busy else ():
            sender.send_text(other_coordinator.address, "Copy")
        simulation.advance_time(5)
    violations = simulation.create_report()["violations"]
    # A retry that arrives after the verdict on the first copy is reported too.
    assert bool(violations) == is_dropped
    assert all("dropped a reply for handheld0" in item["detail"] for item in violations)


def test_stalled_node_is_reset_by_watchdog():
    simulation = create_simulation(relay_count=1)
    relay = simulation.relays[0]
    stalled_node = relay.node
    stalled_node.handle_timer = lambda now_s: None
    simulation.wait_until(lambda: relay.node not in (None, stalled_node), timeout_s=600)
    assert simulation.create_report()["watchdog_resets"] == 1
    assert_violation(simulation, "watchdog", "relay0", "stalled")


@pytest.mark.parametrize(
    ("gateway_count", "is_attached_again", "expected_outcome"),
    [(1, False, "no_replica"), (1, True, "dropped"), (2, False, "dropped")],
)
def test_p5_disk_loss_is_exempt_only_without_a_peer(gateway_count, is_attached_again, expected_outcome):
    simulation = create_simulation(gateway_count=gateway_count)
    send_texts(simulation)
    gateway, dropped_address = simulation.gateways[0], simulation.handhelds[0].address
    if not is_attached_again:
        simulation.handhelds[0].node.receive_radio_frame = lambda frame, margin_db, now_s: None
    simulation.crash_node(gateway, disk="empty")
    simulation.restart_node(gateway)
    drop_packets_for(simulation, gateway, dropped_address)
    simulation.advance_time(40)
    simulation.coordinators[0].send_text(dropped_address, "Copy", expiry_s=60)
    simulation.advance_time(200)
    assert simulation.create_report()["replies"].keys() == {"forwarded", expected_outcome}
