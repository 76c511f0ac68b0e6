"""The gateways' stores give a coordinator with an empty log and no peer each SOS."""

from random import Random

import pytest
from support.membership import revoke_node
from support.simulation import call_node, create_simulation
from support.stream_log import list_stored_parts

from ridgemesh.incident.sos import SosService
from ridgemesh.incident.streams.sealing import OutdatedRosterError
from ridgemesh.messaging.model import Location, get_notice
from ridgemesh.messaging.store.positions import Position
from ridgemesh.testbed.sim.host import create_memory_database

REPAIR_TIME_S = 60.0  # Until a gateway has an SOS again.


def create_district(**options):
    """Only the first coordinator runs."""
    simulation = create_simulation(coordinator_count=2, backbone={"announces_per_s": 0.1}, **options)
    simulation.crash_node(simulation.coordinators[1])
    simulation.advance_time(60)
    return simulation


def call_service(node, method, *arguments, **options):
    return call_node(node, method, SosService(node.node.messenger), *arguments, **options)


def send_proven_alert(simulation, sender, text="Broken leg"):
    position = Position(sender.address, Location(46.5, 7.5), sender.host.get_utc_s())
    message = call_service(sender, SosService.send_alert, position, text=text).message
    simulation.wait_until(lambda: sender.get_status(message.message_id) == "delivered")
    return get_notice(message).notice_id


def list_alerts(node):
    return SosService(node.node.messenger).list_alerts()


def change_shift(simulation, *other_stopped_nodes):
    """Stop every handheld, so that no repetition helps, and return the second coordinator's active alerts."""
    day, night = simulation.coordinators
    for node in day, *simulation.handhelds, *other_stopped_nodes:
        simulation.crash_node(node)
    simulation.advance_time(600)
    night.host.database = create_memory_database()
    simulation.restart_node(night)
    simulation.advance_time(20)
    return [alert for alert in list_alerts(night) if not alert.end]


@pytest.mark.slow
@pytest.mark.parametrize("stopped_gateway_index", range(4))
def test_next_coordinator_shows_the_sos_of_a_failed_radio_with_its_time_of_reception(stopped_gateway_index):
    simulation = create_district(gateway_count=4)
    send_proven_alert(simulation, simulation.handhelds[0])
    (expected,) = list_alerts(simulation.coordinators[0])
    (alert,) = change_shift(simulation, simulation.gateways[stopped_gateway_index])
    assert (alert.state, alert.message, alert.heard_at_s) == ("open", expected.message, expected.heard_at_s)


@pytest.mark.parametrize("end_alert", [SosService.cancel_alert, SosService.close_alert])
def test_ended_sos_is_not_shown_and_an_acknowledged_one_is(end_alert):
    simulation = create_district()
    day, (first, second) = simulation.coordinators[0], simulation.handhelds
    ended_id, acknowledged_id = send_proven_alert(simulation, first), send_proven_alert(simulation, second)
    call_service(day, SosService.acknowledge_alert, acknowledged_id)
    call_service(first if end_alert is SosService.cancel_alert else day, end_alert, ended_id)
    simulation.wait_until(lambda: any(alert.end for alert in list_alerts(day)))
    simulation.advance_time(1)
    assert [get_notice(alert.message).notice_id for alert in change_shift(simulation)] == [acknowledged_id]


def test_restarted_gateway_gets_the_copy_again():
    simulation = create_district()
    (gateway,), sender = simulation.gateways, simulation.handhelds[0]
    send_proven_alert(simulation, sender)
    simulation.crash_node(gateway, "empty")
    simulation.restart_node(gateway)
    simulation.advance_time(REPAIR_TIME_S + 10)
    assert len(change_shift(simulation)) == 1


def test_long_text_is_whole_and_shown_once():
    simulation, text = create_district(), Random(1).randbytes(500).hex()
    send_proven_alert(simulation, simulation.handhelds[0], text)
    simulation.advance_time(REPAIR_TIME_S)
    (alert,) = change_shift(simulation)
    assert get_notice(alert.message).text == text
    simulation.restart_node(simulation.coordinators[0])
    simulation.advance_time(30)
    for node in simulation.coordinators:
        assert [get_notice(alert.message).text for alert in list_alerts(node)] == [text]


@pytest.mark.slow
def test_many_alerts_of_one_sender_evict_no_other():
    simulation = create_district()
    first, second = simulation.handhelds
    send_proven_alert(simulation, first)
    for index in range(45):
        send_proven_alert(simulation, second, Random(index).randbytes(30).hex())
    senders = [alert.message.sender for alert in change_shift(simulation)]
    assert sorted(senders) == sorted([first.address, *[second.address] * 45])


def test_gateway_and_revoked_coordinator_cannot_read_a_copy():
    simulation = create_district()
    (day, night), (gateway,) = simulation.coordinators, simulation.gateways
    simulation.restart_node(night)
    revoke_node(simulation, night)
    simulation.advance_time(300)
    send_proven_alert(simulation, simulation.handhelds[0])
    parts = list_stored_parts(gateway)
    assert parts and gateway.host.log_flash.data.find(simulation.handhelds[0].address) < 0
    for part in parts:
        with pytest.raises(OutdatedRosterError):
            night.node.replica.reader._sealer.open_record([part])
    assert (len(list_alerts(day)), list_alerts(night)) == (1, [])


def test_copy_survives_a_restart_of_its_gateway_while_no_coordinator_runs():
    simulation = create_district()
    (gateway,), night = simulation.gateways, simulation.coordinators[1]
    send_proven_alert(simulation, simulation.handhelds[0])
    assert change_shift(simulation, gateway) == []
    simulation.advance_time(300)  # The coordinator's requests have ended.
    simulation.restart_node(gateway)
    simulation.wait_until(lambda: list_alerts(night), 20)


def test_gateway_that_missed_the_closure_gets_it_when_it_returns():
    simulation = create_district()
    notice_id = send_proven_alert(simulation, simulation.handhelds[0])
    simulation.apply_event("uplink_outage", node="gateway0", duration_s=300)
    call_service(simulation.coordinators[0], SosService.close_alert, notice_id)
    simulation.advance_time(330 + REPAIR_TIME_S)
    assert change_shift(simulation) == []
