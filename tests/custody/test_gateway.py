"""Waiting at a gateway, and the promise checker's view of it."""

import pytest
from support.canyon import create_canyon, get_custody, submit_message, wait_for_delivery
from support.simulation import create_simulation

from ridgemesh.custody.coordinator import CoordinatorCustody
from ridgemesh.custody.gateway import GatewayCustody
from ridgemesh.custody.wire import CustodyStatus, Reach
from ridgemesh.gateway.forwarding.backlog import RadioBacklog


def create_district(gateway_count):
    return create_simulation(gateway_count=gateway_count, backbone={"announces_per_s": 0})


def restart_gateways(simulation, disk="keep"):
    for gateway in simulation.gateways:
        simulation.crash_node(gateway, disk)
        simulation.restart_node(gateway)
    simulation.advance_time(120)


def deposit_text(simulation):
    sender, recipient = simulation.handhelds
    simulation.crash_node(recipient)
    message_id = sender.send_text(recipient.address, "Meet at the saddle", expiry_s=86_400)
    simulation.wait_until(lambda: get_custody(sender, message_id), 400)
    assert get_custody(sender, message_id) == (CustodyStatus.WAITING, "gateway0")
    return message_id


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_two_ends_that_are_never_on_together_get_the_message_and_the_proof(gateway_count):
    simulation = create_district(gateway_count)
    sender, recipient = simulation.handhelds
    message_id = deposit_text(simulation)
    simulation.crash_node(sender)
    restart_gateways(simulation)
    simulation.advance_time(900)
    simulation.restart_node(recipient)
    simulation.wait_until(recipient.list_inbox_contents, 180)
    simulation.advance_time(30)
    simulation.crash_node(recipient)
    restart_gateways(simulation)
    simulation.advance_time(900)
    simulation.restart_node(sender)
    assert get_custody(sender, message_id) == (CustodyStatus.WAITING, "gateway0")
    wait_for_delivery(simulation, sender, message_id, 180)
    simulation.advance_time(120)
    assert [gateway.get_node_status()["custody"]["held"] for gateway in simulation.gateways] == [
        0
    ] * gateway_count
    simulation.assert_promises_kept()


@pytest.mark.slow
def test_sender_deposits_again_at_a_gateway_that_has_lost_its_disk():
    simulation = create_district(1)
    deposit_text(simulation)
    restart_gateways(simulation, "lose")
    assert simulation.gateways[0].get_node_status()["custody"]["held"] == 0
    simulation.advance_time(1800)
    assert simulation.gateways[0].get_node_status()["custody"]["held"] == 1


def test_forwarded_message_waits_for_a_coordinator():
    simulation = create_canyon()
    hidden, coordinator = simulation.handhelds[-1], simulation.coordinators[0]
    simulation.crash_node(coordinator)
    submit_message(simulation, hidden, to="command", text="Found a boot")
    simulation.advance_time(60)
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    restart_gateways(simulation)
    simulation.restart_node(coordinator)
    simulation.wait_until(coordinator.list_inbox_contents, 180)
    simulation.assert_promises_kept()


def list_violations(simulation):
    return [
        (violation["promise"], violation["detail"]) for violation in simulation.create_report()["violations"]
    ]


def get_short_address(simulation, node):
    return simulation.district.short_addresses[node.name]


def test_checker_reports_a_gateway_that_stores_a_coordinators_order(monkeypatch):
    simulation = create_canyon()
    hidden, coordinator, gateway = (
        simulation.handhelds[-1],
        simulation.coordinators[0],
        simulation.gateways[0],
    )
    send_bundle = CoordinatorCustody._send_bundle
    address = get_short_address(simulation, gateway)
    monkeypatch.setattr(
        CoordinatorCustody,
        "_send_bundle",
        lambda self, message, _, *rest: send_bundle(self, message, [address], *rest),
    )
    monkeypatch.setattr(
        GatewayCustody,
        "_receive_bundle",
        lambda self, bundle, packet, _, now_s: self._accept_deposit(bundle, packet.source, [], now_s),
    )
    coordinator.send_text(hidden.address, "Hold position")
    simulation.advance_time(60)
    expected = "P4", "sent a bundle that is neither from its own radio side nor the proof of one"
    assert expected in list_violations(simulation)


def test_checker_reports_a_bundle_for_a_member_that_its_holder_never_mentioned():
    simulation = create_district(1)
    (holder, absent), coordinator = simulation.handhelds, simulation.coordinators[0]
    simulation.crash_node(absent)
    reach = Reach(get_short_address(simulation, absent), get_short_address(simulation, holder), 1)
    coordinator.node.messenger.custody._add_reaches([reach], coordinator.host.now_s)
    coordinator.send_text(absent.address, "Hold position")
    simulation.advance_time(60)
    assert (
        "P4",
        f"transmitted a bundle for {reach.member}, which {reach.holder} never mentioned",
    ) in list_violations(simulation)


def test_checker_reports_a_receipt_that_answers_nothing():
    simulation = create_district(1)
    gateway, address = simulation.gateways[0], get_short_address(simulation, simulation.handhelds[0])
    gateway.node.boundary._router.custody._send_receipt(
        address, CustodyStatus.WAITING, bytes(8), gateway.host.now_s
    )
    gateway.host.schedule_timer()
    simulation.advance_time(30)
    assert ("P4", f"transmitted a custody packet that answers nothing of {address}") in list_violations(
        simulation
    )


def test_checker_reports_a_dropped_proof_of_a_bundle(monkeypatch):
    simulation = create_canyon()
    monkeypatch.setattr(GatewayCustody, "_accept_proof", lambda *arguments: True)
    submit_message(simulation, simulation.handhelds[-1], to="command", text="Found a boot")
    simulation.advance_time(700)
    assert {promise for promise, _ in list_violations(simulation)} == {"P5"}


def test_proof_that_a_long_radio_queue_refuses_is_sent_when_it_has_drained(monkeypatch):
    simulation = create_canyon()
    hidden = simulation.handhelds[-1]
    with monkeypatch.context() as patch:
        patch.setattr(RadioBacklog, "must_defer", lambda *arguments: True)
        message_id = submit_message(simulation, hidden, to="command", text="Found a boot")
        simulation.advance_time(200)
    wait_for_delivery(simulation, hidden, message_id, 30)
    simulation.assert_promises_kept()


def test_proof_is_sent_although_its_message_expires_during_the_round_trip(monkeypatch):
    accept_deposit = GatewayCustody._accept_deposit

    def accept_expiring_deposit(self, bundle, depositor, proven_entries, now_s):
        accept_deposit(self, bundle._replace(lifetime_s=0), depositor, proven_entries, now_s)
        self.timer_s = now_s  # As if another entry were due.

    monkeypatch.setattr(GatewayCustody, "_accept_deposit", accept_expiring_deposit)
    simulation = create_canyon()
    hidden = simulation.handhelds[-1]
    message_id = submit_message(simulation, hidden, to="command", text="Found a boot")
    simulation.advance_time(700)
    simulation.assert_promises_kept()
    assert hidden.get_status(message_id) == "delivered"
