"""An SOS while a handheld's roster is outdated."""

from copy import copy
from dataclasses import replace
from random import Random

import pytest
from support.membership import boot_as, create_addition, create_district, revoke_node
from support.simulation import call_node

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_addition, encode_revocation
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.sos_repeats import OPEN_INTERVAL_S
from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.testbed.sim.authority import publish_changes, publish_roster, sign_changes
from ridgemesh.testbed.sim.flash import SimulatedFlash


def send_sos(handheld):
    call_node(handheld, SosService(handheld.node.messenger).send_alert, None, text="Injured")


def count_alerts(coordinator):
    return len(SosService(coordinator.node.messenger).list_alerts())


@pytest.mark.slow
@pytest.mark.parametrize("earlier_count", [0, 60])
def test_sos_beside_a_gateway_that_was_added_while_the_handheld_was_off(earlier_count):
    simulation = create_district(links=None, handheld_count=1)
    (gateway,), (handheld,), (base,) = simulation.gateways, simulation.handhelds, simulation.coordinators
    simulation.crash_node(handheld)
    identity = generate_identity(Random("south"))
    additions = [create_addition(Role.HANDHELD, f"new {index}") for index in range(60)]
    additions.insert(
        earlier_count, encode_addition(create_member(0, identity.public_key, Role.GATEWAY, "South"))
    )
    publish_changes(simulation.district, base.host, *additions)
    roster = base.host.membership.roster
    short_address = roster.find_member(identity.address).short_address
    boot_as(gateway, identity, replace(gateway.host.membership, roster=roster, short_address=short_address))
    simulation.advance_time(60)
    simulation.restart_node(handheld)
    send_sos(handheld)
    simulation.advance_time(120)
    assert count_alerts(base) == 1


def spread_requests(monkeypatch):
    """Spread the handhelds' requests as in a large district."""
    monkeypatch.setattr("ridgemesh.node.updates.radio_distributor._WINDOW_PER_MEMBER_S", 1000)


def publish_separate_revocations(monkeypatch, revocation_count, addition_count=0):
    """Return a district whose first coordinator has just published `revocation_count` command keys."""
    spread_requests(monkeypatch)
    simulation = create_district(links=None, gateway_count=3, handheld_count=3, coordinator_count=5)
    base, *others = simulation.coordinators
    roster = copy(base.host.membership.roster)
    for coordinator in others:
        simulation.crash_node(coordinator)
    for index in range(addition_count):
        sign_changes(simulation.district, roster, create_addition(Role.HANDHELD, f"new {index}"))
    for coordinator in others[:revocation_count]:
        revocation = encode_revocation(coordinator.host.membership.short_address)
        sign_changes(simulation.district, roster, revocation, KEY_REPLACEMENT)
    publish_roster(simulation.district, base.host, roster)
    return simulation


@pytest.mark.slow
@pytest.mark.parametrize("revocation_count", [3, 4])
def test_sos_after_separate_revocations_of_coordinators(monkeypatch, revocation_count):
    simulation = publish_separate_revocations(monkeypatch, revocation_count)
    simulation.advance_time(15)
    for handheld in simulation.handhelds:
        send_sos(handheld)
    simulation.advance_time(60)
    assert count_alerts(simulation.coordinators[0]) == 3


def test_sos_that_is_rejected_before_the_first_advertisement_expedites_the_update(monkeypatch):
    simulation = publish_separate_revocations(monkeypatch, 4)
    for handheld in simulation.handhelds:
        send_sos(handheld)
    simulation.advance_time(75)
    assert count_alerts(simulation.coordinators[0]) == 3


@pytest.mark.parametrize("is_emergency", [False, True])
def test_only_a_rejected_emergency_expedites_the_update(monkeypatch, is_emergency):
    """The position reports of a whole district are rejected too, and its requests must stay spread."""
    monkeypatch.setattr("ridgemesh.crypto.certified_roster.COMMAND_KEY_AGE_MAX_S", 0)
    simulation = publish_separate_revocations(monkeypatch, 4)
    base, handheld = simulation.coordinators[0], simulation.handhelds[0]
    simulation.advance_time(15)
    send_message = handheld.node.messenger.send_message
    call_node(handheld, send_message, COMMAND_RECIPIENT, "Segment 3 clear", is_emergency=is_emergency)
    simulation.advance_time(75)
    assert base.node.messenger.get_status(0)["rejected_packets"] > 0
    assert (handheld.host.membership.roster.get_command_key().generation > 0) == is_emergency


@pytest.mark.slow
@pytest.mark.parametrize("revocation_count", [3, 4])
def test_routine_text_after_separate_revocations_is_on_time(monkeypatch, revocation_count):
    simulation = publish_separate_revocations(monkeypatch, revocation_count)
    simulation.advance_time(15)
    for handheld in simulation.handhelds:
        call_node(handheld, handheld.node.messenger.send_message, COMMAND_RECIPIENT, "Segment 3 clear")
    simulation.advance_time(120)
    assert len(simulation.coordinators[0].node.messenger.store.list_inbox()) == 3


@pytest.mark.parametrize("revocation_count", [3, 4])
def test_sos_after_additions_and_separate_revocations(monkeypatch, revocation_count):
    simulation = publish_separate_revocations(monkeypatch, revocation_count, addition_count=30)
    simulation.advance_time(15)
    send_sos(simulation.handhelds[0])
    simulation.advance_time(120)
    assert count_alerts(simulation.coordinators[0]) == 1


def revoke_provers(monkeypatch, revocation_count, seed=1):
    """Return a district whose new first coordinator has an empty log, after revoked ones proved each SOS."""
    spread_requests(monkeypatch)
    simulation = create_district(seed, None, gateway_count=3, handheld_count=3, coordinator_count=5)
    (base, *others), gateway = simulation.coordinators, simulation.gateways[0]
    for coordinator in base, *others[1:]:
        simulation.crash_node(coordinator)
    for handheld in simulation.handhelds:
        send_sos(handheld)
    simulation.wait_until(lambda: count_alerts(others[0]) == 3)
    simulation.advance_time(30)
    simulation.crash_node(others[0])
    for coordinator in others[:revocation_count]:
        revoke_node(simulation, coordinator, gateway)
    simulation.restart_node(base)
    return simulation


@pytest.mark.parametrize("revocation_count", [3, 4])
def test_gateway_copy_of_an_sos_after_separate_revocations(monkeypatch, revocation_count):
    simulation = revoke_provers(monkeypatch, revocation_count)
    for handheld in simulation.handhelds:
        simulation.crash_node(handheld)
    simulation.advance_time(240)
    assert count_alerts(simulation.coordinators[0]) == 3


@pytest.mark.parametrize("revocation_count", [3, 4])
def test_repeated_sos_is_on_time_after_separate_revocations(monkeypatch, revocation_count):
    simulation = revoke_provers(monkeypatch, revocation_count)
    simulation.advance_time(180)
    assert count_alerts(simulation.coordinators[0]) == 3


def test_rejected_repetition_of_an_sos_expedites_the_update(monkeypatch):
    simulation = revoke_provers(monkeypatch, 4)
    simulation.advance_time(2 * OPEN_INTERVAL_S + 20)  # The first repetition is rejected.
    assert count_alerts(simulation.coordinators[0]) == 3


def revoke_only_coordinator(monkeypatch, seed=1):
    """Return a district in which every gateway and handheld knows that it has no coordinator."""
    simulation = create_district(seed, None, gateway_count=3, handheld_count=3)
    simulation.crash_node(simulation.coordinators[0])
    revoke_node(simulation, simulation.coordinators[0], simulation.gateways[0])
    simulation.advance_time(120)
    for handheld in simulation.handhelds:
        assert not handheld.node.messenger.context.list_other_coordinators()
    spread_requests(monkeypatch)
    return simulation


def add_replacement_coordinator(simulation):
    base, gateway = simulation.coordinators[0], simulation.gateways[0]
    identity = generate_identity(Random("replacement"))
    addition = encode_addition(create_member(0, identity.public_key, Role.COORDINATOR, "Replacement"))
    publish_changes(simulation.district, gateway.host, addition)
    membership = gateway.host.membership
    short_address = membership.roster.find_member(identity.address).short_address
    boot_as(base, identity, replace(membership, short_address=short_address))


@pytest.mark.parametrize("is_sos_first", [False, True])
def test_sos_after_the_only_coordinator_is_replaced(monkeypatch, is_sos_first):
    simulation = revoke_only_coordinator(monkeypatch)
    if not is_sos_first:
        add_replacement_coordinator(simulation)
        simulation.advance_time(15)
    for handheld in simulation.handhelds:
        send_sos(handheld)
    if is_sos_first:
        simulation.advance_time(300)
        add_replacement_coordinator(simulation)
    simulation.advance_time(75)
    assert count_alerts(simulation.coordinators[0]) == 3


def test_missing_coordinator_expedites_no_update_without_an_emergency(monkeypatch):
    simulation = revoke_only_coordinator(monkeypatch)
    add_replacement_coordinator(simulation)
    simulation.advance_time(90)
    assert not all(h.node.messenger.context.list_other_coordinators() for h in simulation.handhelds)


@pytest.mark.parametrize("is_flash_lost", [False, True])
def test_proven_sos_reaches_the_replacement_of_the_only_coordinator(monkeypatch, is_flash_lost):
    simulation = create_district(links=None, handheld_count=3, coordinator_count=2)
    (base, prover), (gateway,) = simulation.coordinators, simulation.gateways
    simulation.crash_node(base)  # The replacement uses its computer, which has no alerts.
    for handheld in simulation.handhelds:
        send_sos(handheld)
    simulation.wait_until(lambda: count_alerts(prover) == 3)
    simulation.advance_time(60)
    simulation.crash_node(prover)
    for coordinator in base, prover:
        revoke_node(simulation, coordinator, gateway)
    simulation.advance_time(120)
    spread_requests(monkeypatch)
    simulation.crash_node(gateway)
    if is_flash_lost:
        gateway.host.flash = SimulatedFlash()
    simulation.restart_node(gateway)
    simulation.advance_time(100)
    add_replacement_coordinator(simulation)
    simulation.advance_time(180)
    assert count_alerts(base) == 3
