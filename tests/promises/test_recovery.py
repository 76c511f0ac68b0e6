"""Recovery from crashes, outages and moves, in simulated districts with the real radio network."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import (
    assert_delivered,
    assert_two_way_contact,
    is_proven,
    list_radio_packets,
    reboot_nodes,
)

from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.messaging.model import MessageStatus

DISKS = ["keep", "empty", "stale"]
IDLE_RECOVERY_TIMEOUT_S = 600
YEAR_S = 365 * 86_400
# The relay prefers gateway0.
REDUNDANT_LINKS = [
    *create_chain("gateway0", "relay0", "handheld0"),
    *create_chain("relay0", "handheld1"),
    *create_chain("relay0", "relay1", "gateway1"),
]


@pytest.mark.slow
@pytest.mark.parametrize("disk", DISKS)
def test_idle_handheld_is_reachable_after_gateway_restart(disk):
    simulation = create_simulation(gateway_count=3, handheld_count=3, outsider_count=1, startup_s=1)
    gateway = simulation.gateways[0]
    simulation.snapshot_disk(gateway)
    simulation.advance_time(120)
    reboot_nodes(simulation, [gateway], disk)
    for sender in simulation.coordinators[0], simulation.outsiders[0], simulation.handhelds[1]:
        assert_delivered(simulation, sender, simulation.handhelds[0])
    assert gateway.get_node_status()["handhelds"]["announces_requested"] == 0
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(10))
def test_lone_gateway_relearns_an_idle_handheld_by_radio(seed):
    simulation = create_simulation(seed, loss=0.2, startup_s=300)
    gateway = simulation.gateways[0]
    reboot_nodes(simulation, [gateway], "empty")
    simulation.wait_until(lambda: gateway.get_node_status()["handhelds"]["attached"] == 2)
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0], IDLE_RECOVERY_TIMEOUT_S)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("disk", ["keep", "empty"])
def test_twelve_gateways_restart_at_once(disk):
    simulation = create_simulation(gateway_count=12, handheld_count=12)
    coordinator = simulation.coordinators[0]
    reboot_nodes(simulation, simulation.gateways, disk)
    message_ids = [coordinator.send_text(handheld.address, "Status?") for handheld in simulation.handhelds]
    timeout_s = 120 if disk == "keep" else IDLE_RECOVERY_TIMEOUT_S
    simulation.wait_until(lambda: all(is_proven(coordinator, key) for key in message_ids), timeout_s)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["crash", "pause", "uplink_outage"])
@pytest.mark.parametrize("priority", [{}, {"priority": "emergency"}])
def test_handheld_with_traffic_fails_over_to_another_gateway(fault, priority):
    simulation = create_simulation(links=REDUNDANT_LINKS, startup_s=300)
    simulation.runner.start_fault(fault, "gateway0")
    assert_two_way_contact(simulation, simulation.handhelds[0], simulation.coordinators[0], **priority)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("parent", ["gateway0", "relay0"])
def test_idle_handheld_fails_over_to_another_gateway(parent):
    links = (
        REDUNDANT_LINKS + create_chain(parent, "handheld2") + create_chain("relay1", "handheld2", margin_db=5)
    )
    simulation = create_simulation(links=links, startup_s=600)
    simulation.crash_node(simulation.gateways[0])
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[2], IDLE_RECOVERY_TIMEOUT_S)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["crash", "pause", "uplink_outage"])
def test_handheld_that_left_a_failed_gateway_is_reachable_before_and_after_its_return(fault):
    simulation = create_simulation(gateway_count=3, handheld_count=3)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    fields = {"disk": "keep"} if fault == "crash" else {}
    simulation.apply_event(fault, node="gateway0", duration_s=400, **fields)
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    assert_delivered(simulation, handheld, coordinator)
    assert_delivered(simulation, coordinator, handheld, 30)
    simulation.advance_time(430)
    assert_delivered(simulation, coordinator, handheld, 30)
    simulation.assert_promises_kept()


def test_idle_handheld_is_reachable_after_moving_to_another_valley():
    simulation = create_simulation(gateway_count=2, relay_count=1, startup_s=600)
    simulation.apply_event("set_links", node="handheld0", links=create_chain("handheld0", "gateway1"))
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0], IDLE_RECOVERY_TIMEOUT_S)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("delay_s", [0, 1, 20, 400])
@pytest.mark.parametrize("is_notice_lost", [False, True])
def test_late_packet_through_the_old_gateway_does_not_undo_a_move(delay_s, is_notice_lost):
    simulation = create_simulation(gateway_count=2, relay_count=1)
    handheld, coordinator, relay = simulation.handhelds[0], simulation.coordinators[0], simulation.relays[0]
    simulation.apply_event("set_links", node="gateway0", links=[])
    message_id = handheld.send_text(coordinator.address, "Moving to the saddle")
    simulation.wait_until(lambda: relay.node.radio.queued_bytes)
    simulation.runner.start_fault("pause", relay.name)
    simulation.apply_event("set_links", node=relay, links=create_chain("relay0", "gateway0"))
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    simulation.wait_until(lambda: is_proven(handheld, message_id))
    simulation.advance_time(delay_s)
    if is_notice_lost:  # It misses every transmission of the detach notice.
        simulation.apply_event("set_links", node=handheld, links=[])
    simulation.runner.end_fault("pause", relay.name)
    simulation.advance_time(300 if is_notice_lost else 30)
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    assert_delivered(simulation, coordinator, handheld, IDLE_RECOVERY_TIMEOUT_S)
    simulation.assert_promises_kept()


def deliver_proof(simulation, node):
    """Make `node` send toward its gateway a proof by handheld0 for the coordinator."""
    short_addresses = simulation.district.short_addresses
    proof = Packet(PacketKind.PROOF, short_addresses["handheld0"], short_addresses["coordinator0"], bytes(66))
    node.node.radio._forwarder.send_packets([proof], True, node.host.now_s)
    node.host.schedule_timer()
    simulation.advance_time(60)


def test_late_proof_through_the_old_gateway_does_not_restore_its_route():
    simulation = create_simulation(gateway_count=2, relay_count=1, handheld_count=3)
    handheld = simulation.handhelds[0]
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    assert_delivered(simulation, handheld, simulation.coordinators[0])
    simulation.advance_time(400)
    deliver_proof(simulation, simulation.relays[0])
    assert_delivered(simulation, simulation.handhelds[2], handheld)


def test_proof_from_a_falsely_detached_handheld_does_not_cancel_its_notice():
    links = create_chain("gateway0", "handheld0") + create_chain("gateway1", "relay0")
    simulation = create_simulation(links=links, startup_s=600)
    handheld = simulation.handhelds[0]
    simulation.apply_event("set_links", node=handheld, links=[])
    send_false_report(simulation)
    simulation.advance_time(90)
    simulation.apply_event("set_links", node=handheld, links=links[:1])
    deliver_proof(simulation, handheld)
    assert_delivered(simulation, simulation.coordinators[0], handheld, IDLE_RECOVERY_TIMEOUT_S)


def send_false_report(simulation):
    """Make relay0 report handheld0 as its own."""
    relay, short_addresses = simulation.relays[0], simulation.district.short_addresses
    report = Packet(PacketKind.ATTACH, short_addresses["relay0"], 0, short_addresses["handheld0"].to_bytes(2))
    relay.node.radio._forwarder.send_packets([report], True, relay.host.now_s)
    relay.host.schedule_timer()


def test_false_report_by_a_child_relay_is_corrected():
    simulation = create_simulation(links=create_chain("handheld0", "gateway0", "relay0"), startup_s=300)
    send_false_report(simulation)
    simulation.advance_time(30)
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])


@pytest.mark.slow
@pytest.mark.parametrize("false_root", ["gateway0", "gateway1"])
@pytest.mark.parametrize("disconnected_node", ["relay1", "handheld0"])
def test_false_report_is_corrected_when_the_detach_notice_is_lost(false_root, disconnected_node):
    links = create_chain("gateway0", "relay1", "handheld0") + create_chain(false_root, "relay0")
    simulation = create_simulation(links=links, startup_s=600)
    simulation.apply_event("set_links", node=disconnected_node, links=[])
    send_false_report(simulation)
    simulation.advance_time(90)
    restored_links = [link for link in links if disconnected_node in link]
    simulation.apply_event("set_links", node=disconnected_node, links=restored_links)
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0], IDLE_RECOVERY_TIMEOUT_S)
    simulation.assert_promises_kept()


def test_every_endpoint_is_reachable_after_a_hub_restart_without_radio_announces():
    simulation = create_simulation(gateway_count=2, outsider_count=1)
    restarted_at_s = simulation.scheduler.now_s
    simulation.runner.backbone.restart_hub()
    for peer in simulation.coordinators[0], simulation.handhelds[1]:
        assert_two_way_contact(simulation, simulation.handhelds[0], peer)
    assert PacketKind.GATEWAY_CONTROL not in {p.kind for p in list_radio_packets(simulation, restarted_at_s)}
    assert_two_way_contact(simulation, simulation.handhelds[0], simulation.outsiders[0])
    simulation.assert_promises_kept()


def test_message_sent_while_the_gateway_reconnects_needs_no_retry():
    simulation = create_simulation(handheld_count=1)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    for _ in range(3):
        simulation.runner.backbone.restart_hub()
        assert_delivered(simulation, handheld, coordinator)
    assert handheld.get_node_status()["messages"]["timeouts"] == 0
    simulation.assert_promises_kept()


def test_repeated_hub_restarts_do_not_lengthen_the_retry_timeout():
    simulation = create_simulation(handheld_count=1)
    for _ in range(4):
        simulation.runner.backbone.restart_hub()
        simulation.advance_time(1)
        assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0], timeout_s=60)


def test_district_fails_over_to_a_second_hub_and_back():
    simulation = create_simulation(gateway_count=2, outsider_count=1)
    first_backbone, second_backbone = simulation.runner.backbone, simulation.add_hub()
    clients = simulation.gateways + simulation.coordinators + simulation.outsiders
    for failed_backbone, expected_index in (first_backbone, 1), (second_backbone, 0):
        for client in clients:
            failed_backbone.start_outage(client.name)
        for peer in simulation.coordinators[0], simulation.handhelds[1], simulation.outsiders[0]:
            assert_two_way_contact(simulation, simulation.handhelds[0], peer)
        # During a failback attempt, hub_index names the hub that is being tried.
        simulation.wait_until(
            lambda: simulation.gateways[0].get_node_status()["uplink"]["state"] == "ready", 10
        )
        assert simulation.gateways[0].get_node_status()["uplink"]["hub_index"] == expected_index
        for client in clients:
            failed_backbone.end_outage(client.name)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("name", ["gateway0", "relay0", "handheld0", "coordinator0"])
def test_paused_node_resumes(name):
    simulation = create_simulation(relay_count=1)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    message_id = coordinator.send_text(handheld.address, "Return to the hut")
    simulation.apply_event("pause", node=name, duration_s=900)
    simulation.advance_time(900)
    assert_two_way_contact(simulation, handheld, coordinator)
    simulation.wait_until(lambda: is_proven(coordinator, message_id))
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("restarts_hub", [False, True])
@pytest.mark.parametrize("pause_s", [5, 17, 24, 60])
def test_gateway_forwards_the_reply_that_reached_its_socket_during_a_pause(pause_s, restarts_hub):
    simulation = create_simulation(outsider_count=1)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    simulation.apply_event("pause", node="gateway0", duration_s=pause_s)
    outsider.send_text(handheld.address, "Helicopter in 10 minutes")
    simulation.advance_time(2)
    simulation.crash_node(outsider)  # A retry would hide the loss.
    if restarts_hub:
        simulation.runner.backbone.restart_hub()
    simulation.advance_time(pause_s + 30)
    assert handheld.list_inbox_contents() == ["Helicopter in 10 minutes"]
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("name", ["gateway0", "relay2"])
@pytest.mark.parametrize("uptime_s", [3, 20])
def test_traffic_avoids_a_node_in_a_boot_loop(name, uptime_s):
    links = REDUNDANT_LINKS + create_chain("gateway0", "relay2", "handheld0", margin_db=30)
    simulation = create_simulation(links=links, startup_s=300)
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    for at_s in range(300, 1500, uptime_s + 2):
        simulation.scheduler.call_at(at_s, simulation.crash_node, simulation.nodes[name])
        simulation.scheduler.call_at(at_s + 2, simulation.restart_node, simulation.nodes[name])
    for _ in range(6):
        simulation.advance_time(60)
        assert_two_way_contact(simulation, handheld, coordinator)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("name", ["handheld0", "coordinator0"])
@pytest.mark.parametrize("error_s", [-50 * YEAR_S, 10 * YEAR_S])
def test_wrong_clock_changes_only_creation_times(name, error_s):
    simulation = create_simulation(gateway_count=2, outsider_count=1)
    node, handheld = simulation.nodes[name], simulation.handhelds[0]
    for gateway, utc_error_s in zip(reversed(simulation.gateways), (error_s, 0), strict=True):
        node.host.utc_error_s = utc_error_s
        simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", gateway.name))
        reboot_nodes(simulation, [handheld, *simulation.coordinators])
        assert_two_way_contact(simulation, handheld, simulation.coordinators[0])
        assert_two_way_contact(simulation, node, simulation.outsiders[0])
    violations = simulation.create_report()["violations"]
    assert len(violations) == 2 and all("wrong creation time" in item["detail"] for item in violations)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_idle_handheld_of_a_large_roster_joins_promptly_after_a_late_power_on(seed):
    simulation = create_simulation(seed, handheld_count=160, startup_s=0)
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    simulation.advance_time(900)
    simulation.restart_node(simulation.handhelds[0])
    simulation.advance_time(60)
    assert_delivered(simulation, simulation.coordinators[0], simulation.handhelds[0])


def test_first_message_after_power_on_needs_no_retry():
    simulation = create_simulation(startup_s=0)
    handheld = simulation.handhelds[0]
    reboot_nodes(simulation, [handheld], downtime_s=120)
    assert_delivered(simulation, handheld, simulation.coordinators[0], priority="emergency")
    assert handheld.get_node_status()["messages"]["timeouts"] == 0


def test_full_disk_refuses_sends_and_withholds_proofs():
    simulation = create_simulation()
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    database = handheld.host.database
    database.execute("VACUUM")  # A migration leaves free pages.
    database.execute("PRAGMA max_page_count=1")  # SQLite raises this to the current size.
    text = "Copy " * 819  # It needs a page of its own.
    assert handheld.send_text(coordinator.address, text) is None
    assert "full" in simulation.read_trace("skipped")[0]["reason"]
    message_id = coordinator.send_text(handheld.address, text)
    simulation.advance_time(900)
    assert handheld.get_node_status()["messages"]["storage_errors"] > 0
    assert coordinator.get_status(message_id) is MessageStatus.PENDING
    database.execute("PRAGMA max_page_count=10000")
    simulation.wait_until(lambda: is_proven(coordinator, message_id), IDLE_RECOVERY_TIMEOUT_S)
    simulation.assert_promises_kept()


@pytest.mark.parametrize("recipient_name", ["coordinator0", "outsider0"])
def test_sender_restored_from_a_backup_has_its_new_messages_shown(recipient_name):
    simulation = create_simulation(outsider_count=1)
    sender, recipient = simulation.handhelds[0], simulation.nodes[recipient_name]
    backup = sender.host.database.serialize()
    for _ in range(3):
        assert_delivered(simulation, sender, recipient)
        simulation.crash_node(sender)
        sender.host.database.deserialize(backup)
        simulation.restart_node(sender)
    assert len(recipient.list_inbox_contents()) == 3
