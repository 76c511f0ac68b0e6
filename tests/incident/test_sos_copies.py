"""The gateways' stores keep each SOS and its end for the next shift."""

import pytest
from support.alerts import add_cancelled_alerts, create_day_shift, list_states
from support.command import raise_alert
from support.membership import revoke_node
from support.simulation import call_node, create_chain

from ridgemesh.incident.sos import SosService


def start_next_shift(simulation):
    """Return the states at the second coordinator, which has only the gateways' copies."""
    day, night = simulation.coordinators
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    simulation.restart_node(night)
    simulation.advance_time(60)
    return list_states(night.node)


def test_copy_is_readable_after_its_coordinator_is_revoked():
    simulation = create_day_shift()
    day, night = simulation.coordinators
    raise_alert(simulation, simulation.handhelds[0])
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    simulation.restart_node(night)
    revoke_node(simulation, day, publisher=night)
    simulation.advance_time(60)
    assert list_states(night.node) == ["open"]


@pytest.mark.slow
def test_each_sos_has_a_copy_at_the_only_gateway_that_is_online():
    simulation = create_day_shift(gateway_count=12, links=create_chain("handheld0", "gateway0", "handheld1"))
    for gateway in simulation.gateways[1:]:
        simulation.crash_node(gateway)
    for handheld in simulation.handhelds * 2:
        raise_alert(simulation, handheld)
    assert start_next_shift(simulation) == ["open"] * 4


def test_acknowledged_sos_keeps_its_copy_behind_many_newer_ones():
    simulation = create_day_shift()
    day, (casualty, other) = simulation.coordinators[0], simulation.handhelds
    call_node(day, SosService(day.node.messenger).acknowledge_alert, raise_alert(simulation, casualty))
    add_cancelled_alerts(day.node.messenger, other.address, 50)
    simulation.advance_time(70)
    start_next_shift(simulation)
    alerts = SosService(simulation.coordinators[1].node.messenger).list_active_alerts()
    assert [(alert.sender, alert.state) for alert in alerts] == [(casualty.address, "acknowledged")]


@pytest.mark.slow
@pytest.mark.parametrize("is_stale_copy_first", [False, True])
@pytest.mark.parametrize("expected", ["cancelled", "closed"])
def test_copy_at_a_gateway_that_was_off_does_not_reopen_an_sos(expected, is_stale_copy_first):
    simulation = create_day_shift(gateway_count=2)
    (day, night), sender = simulation.coordinators, simulation.handhelds[0]
    notice_id = raise_alert(simulation, sender)
    simulation.crash_node(simulation.gateways[1])
    node, method = (
        (day, SosService.close_alert) if expected == "closed" else (sender, SosService.cancel_alert)
    )
    call_node(node, method, SosService(node.node.messenger), notice_id)
    simulation.advance_time(300)
    for node in day, simulation.gateways[0]:
        simulation.crash_node(node)
    simulation.restart_node(simulation.gateways[is_stale_copy_first])
    assert start_next_shift(simulation) == ["open" if is_stale_copy_first else expected]
    simulation.restart_node(simulation.gateways[not is_stale_copy_first])
    simulation.advance_time(120)
    assert list_states(night.node) == [expected]


def end_alert_while_a_gateway_is_off(simulation):
    """The second gateway keeps the copy of an SOS that is cancelled."""
    sender = simulation.handhelds[0]
    notice_id = raise_alert(simulation, sender)
    simulation.crash_node(simulation.gateways[1])
    call_node(sender, SosService(sender.node.messenger).cancel_alert, notice_id)
    simulation.advance_time(300)


@pytest.mark.slow
def test_end_has_a_copy_after_many_earlier_alerts():
    simulation = create_day_shift(gateway_count=2)
    day = simulation.coordinators[0]
    add_cancelled_alerts(day.node.messenger, simulation.handhelds[1].address, 240)
    end_alert_while_a_gateway_is_off(simulation)
    simulation.crash_node(day)
    simulation.restart_node(simulation.gateways[1])
    assert set(start_next_shift(simulation)) == {"cancelled"}
    assert not SosService(simulation.coordinators[1].node.messenger).list_active_alerts()


@pytest.mark.slow
@pytest.mark.parametrize("revoked_index", [2, 0], ids=["another", "only_witness"])
def test_ended_sos_stays_ended_after_a_coordinator_is_revoked(revoked_index):
    simulation = create_day_shift(coordinator_count=3, gateway_count=2)
    day, night, spare = simulation.coordinators
    simulation.crash_node(spare)
    end_alert_while_a_gateway_is_off(simulation)
    if revoked_index:
        revoke_node(simulation, spare, publisher=day)
        simulation.advance_time(600)
    for node in day, *simulation.handhelds:
        simulation.crash_node(node)
    simulation.restart_node(night)
    if not revoked_index:
        revoke_node(simulation, day, publisher=night)
    simulation.crash_node(night)
    simulation.restart_node(night)
    simulation.advance_time(60)
    simulation.restart_node(simulation.gateways[1])
    simulation.advance_time(400)
    assert list_states(night.node) == ["cancelled"]
