"""The repetition of an SOS, and the alert to its sender's team."""

from itertools import pairwise

import pytest
from support.messaging import MemberNetwork
from support.simulation import call_node, create_simulation

from ridgemesh.core.errors import InputError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.messaging.model import get_notice
from ridgemesh.testbed.sim.host import create_memory_database


@pytest.fixture
def network():
    overrides = {0: {"team": "Ridge"}, 1: {"team": "Ridge"}, 3: {"role": Role.COORDINATOR}}
    return MemberNetwork(4, overrides=overrides)


@pytest.fixture
def base(network):
    return network.endpoints[3]


def call_service(endpoint, method, *arguments, **options):
    return method(SosService(endpoint.messenger), *arguments, endpoint.network.now_s, **options)


def send_alert(sender, **options):
    return get_notice(call_service(sender, SosService.send_alert, None, **options).message).notice_id


def list_states(endpoint):
    return [alert.state for alert in SosService(endpoint.messenger).list_alerts()]


def measure_repetitions(network, duration_s):
    """Return the times of the packets for `command` in the next `duration_s`."""
    network.transmissions.clear()
    network.advance_time(duration_s)
    return [time_s for time_s, packet in network.transmissions if packet.destination == COMMAND_ADDRESS]


@pytest.mark.parametrize("end_alert", [SosService.cancel_alert, SosService.close_alert])
def test_sos_is_repeated_often_then_rarely_and_not_after_its_end(network, sender, base, end_alert):
    notice_id = send_alert(sender)
    network.advance_time(10)
    sender.restart_messenger()
    times_s = measure_repetitions(network, 3600)
    assert all(100 <= later - earlier <= 140 for earlier, later in pairwise([10, *times_s]))
    assert {(packet.kind, packet.is_emergency) for _, packet in network.transmissions} == {
        (PacketKind.MESSAGE, False)
    }
    assert len(base.events) == 1

    call_service(base, SosService.acknowledge_alert, notice_id)
    network.advance_time(300)
    assert 3 <= len(measure_repetitions(network, 3600)) <= 6
    call_service(sender if end_alert is SosService.cancel_alert else base, end_alert, notice_id)
    network.advance_time(10)
    assert not measure_repetitions(network, 3600)
    sender.restart_messenger()
    assert not measure_repetitions(network, 3600)
    assert list_states(sender) == list_states(base) != ["acknowledged"]


def test_many_alerts_of_one_sender_share_the_airtime_of_two(network, sender):
    for _ in range(20):
        send_alert(sender)
    network.advance_time(600)
    assert len(measure_repetitions(network, 7200)) <= 2 * 7200 / 105


def count_emergencies_after_route_changes(network, sender, change_count):
    """Change the route every 10 s, and return the number of emergency packets until 300 s after the last."""
    network.transmissions.clear()
    for _ in range(change_count):
        sender.messenger.handle_route_change(network.now_s)
        network.advance_time(10)
    network.advance_time(300)
    return sum(packet.is_emergency for packet in network.list_packets(sender))


@pytest.mark.parametrize(
    ("alert_count", "change_count", "expected_count"), [(1, 1, 2), (1, 90, 6), (10, 1, 4)]
)
def test_route_changes_cause_a_bounded_number_of_emergency_repetitions(
    network, sender, alert_count, change_count, expected_count
):
    for _ in range(alert_count):
        send_alert(sender)
    network.advance_time(60)
    assert count_emergencies_after_route_changes(network, sender, change_count) == expected_count
    assert measure_repetitions(network, 900)


def test_acknowledged_sos_gets_no_emergency_repetition(network, sender, base):
    notice_id = send_alert(sender)
    network.advance_time(30)
    call_service(base, SosService.acknowledge_alert, notice_id)
    network.advance_time(10)
    assert count_emergencies_after_route_changes(network, sender, 1) == 0


def test_many_emergencies_in_range_prevent_emergency_repetitions(network, sender):
    send_alert(sender)
    network.advance_time(30)
    sender.has_many_emergencies = lambda now_s: True
    assert count_emergencies_after_route_changes(network, sender, 1) == 0


@pytest.mark.parametrize("relay_count", [0, 3])
def test_gateway_restart_causes_a_repetition_before_the_next_periodic_one(relay_count):
    simulation = create_simulation(relay_count=relay_count, startup_s=600)
    (coordinator,), (gateway,), handheld = (
        simulation.coordinators,
        simulation.gateways,
        simulation.handhelds[0],
    )
    call_node(handheld, SosService(handheld.node.messenger).send_alert, None)
    simulation.advance_time(20)
    assert list_states(coordinator.node) == ["open"]
    for node in gateway, coordinator:
        simulation.crash_node(node)
    coordinator.host.database = create_memory_database()
    for node in gateway, coordinator:
        simulation.restart_node(node)
    simulation.wait_until(lambda: list_states(coordinator.node) == ["open"], timeout_s=80)


def test_named_recipients_take_turns():
    network = MemberNetwork(8)
    sender, *recipients = network.endpoints
    send_alert(sender, recipients=[recipient.identity.address for recipient in recipients])
    network.advance_time(10)
    network.transmissions.clear()
    network.advance_time(4 * 140)
    destinations = [packet.destination for packet in network.list_packets(sender)]
    assert set(destinations) == set(range(2, 9)) and len(destinations) <= 10


def test_repetitions_back_off_while_the_queue_is_stalled(network, sender):
    send_alert(sender)
    network.advance_time(10)
    sender.is_queue_stalled = True
    network.advance_time(3600)
    assert len(sender.queued_packets) <= 8  # It would be 29 without the backoff.


def test_repetition_has_the_start_of_a_long_text_and_outlasts_the_expiry(network, sender, base):
    text = "".join(chr(0x700 + index % 127) for index in range(400))
    send_alert(sender, text=text, expiry_s=60)
    network.advance_time(300)
    assert len(base.events) == 1
    base.database = create_memory_database()
    base.restart_messenger()
    network.advance_time(150)
    (alert,) = SosService(base.messenger).list_alerts()
    assert len(get_notice(alert.message).text) > 20 and text.startswith(get_notice(alert.message).text)


@pytest.mark.parametrize(("has_uplink", "delay_s"), [(False, 20), (True, 260)])
def test_team_is_alerted_only_without_a_proof(network, sender, base, has_uplink, delay_s):
    teammate, stranger = network.endpoints[1:3]
    call_service(sender, SosService.cancel_alert, send_alert(sender))
    send_alert(sender)
    network.advance_time(600)
    assert not teammate.events
    base.is_online, sender.has_uplink = False, has_uplink
    notice_id = send_alert(sender)
    network.advance_time(delay_s)
    assert (list_states(teammate), list_states(stranger)) == (["open"], [])
    call_service(sender, SosService.cancel_alert, notice_id)
    network.advance_time(10)
    assert list_states(teammate) == ["cancelled"]


def test_repetitions_and_the_team_wait_during_a_burst():
    network = MemberNetwork(6, overrides={0: {"team": "A"}, 1: {"team": "A"}, 5: {"role": Role.COORDINATOR}})
    sender, teammate, *neighbors, base = network.endpoints
    send_alert(sender)
    for neighbor in neighbors:
        call_service(neighbor, SosService.send_alert, None, recipients=[sender.identity.address])
    network.advance_time(10)
    assert not measure_repetitions(network, 580) and measure_repetitions(network, 160)
    base.is_online = False
    send_alert(sender)
    network.advance_time(900)
    assert not teammate.events
    network.advance_time(1200)
    assert list_states(teammate) == ["open"]


def test_sos_is_open_again_if_its_sender_returns_after_the_acknowledgement_failed(network, sender, base):
    notice_id = send_alert(sender)
    network.advance_time(10)
    sender.is_online = sender.has_route = False
    assert call_service(base, SosService.acknowledge_alert, notice_id).is_acknowledgement_delivered is False
    network.advance_time(SOS_EXPIRY_S + 60)
    assert list_states(base) == ["acknowledged"]
    sender.is_online = sender.has_route = True
    network.advance_time(150)
    assert [alert.state for alert in SosService(base.messenger).list_alerts(0)] == ["open"]
    call_service(base, SosService.acknowledge_alert, notice_id)
    network.advance_time(10)
    assert SosService(base.messenger).get_alert(notice_id).is_acknowledgement_delivered
    assert list_states(sender) == ["acknowledged"]


def test_coordinator_that_missed_the_cancellation_learns_of_it_when_it_acknowledges(network, sender, base):
    notice_id = send_alert(sender)
    network.advance_time(10)
    backup = base.database.serialize()
    call_service(sender, SosService.cancel_alert, notice_id)
    network.advance_time(600)
    base.database.deserialize(backup)
    base.restart_messenger()
    assert call_service(base, SosService.acknowledge_alert, notice_id).state == "acknowledged"
    network.advance_time(10)
    assert list_states(base) == ["cancelled"]


def test_only_a_coordinator_closes_an_sos(network, sender, recipient):
    notice_id = send_alert(sender, recipients=[recipient.identity.address])
    network.advance_time(10)
    for endpoint in sender, recipient:
        with pytest.raises(InputError, match="only a coordinator"):
            call_service(endpoint, SosService.close_alert, notice_id)


def test_route_change_that_repeats_nothing_starts_no_hold_down(network, sender):
    sender.has_route = False
    send_alert(sender)
    sender.messenger.handle_route_change(network.now_s)
    network.advance_time(20)
    sender.has_route = True
    network.advance_time(60)
    assert count_emergencies_after_route_changes(network, sender, 1) == 2
