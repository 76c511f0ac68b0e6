"""An SOS to `command` through a simulated relay, gateway and hub."""

from unittest.mock import Mock

import pytest
from support.simulation import create_simulation

from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import get_notice


def call_sos_service(node, method, argument):
    alert = method(SosService(node.node.messenger), argument, node.host.now_s)
    node.host.schedule_timer()
    return get_notice(alert.message).notice_id


@pytest.mark.slow
@pytest.mark.parametrize("online_count", [1, 20])
def test_every_online_coordinator_follows_an_sos_that_is_sent_once(online_count):
    simulation = create_simulation(handheld_count=1, relay_count=1, coordinator_count=20)
    (handheld,), online = simulation.handhelds, simulation.coordinators[-online_count:]
    for coordinator in simulation.coordinators[:-online_count]:
        simulation.crash_node(coordinator)

    messenger = handheld.node.messenger
    receive_packet = messenger.receive_member_packet = Mock(wraps=messenger.receive_member_packet)

    def wait_for_state(state):
        services = [SosService(node.node.messenger) for node in (handheld, *online)]
        simulation.wait_until(
            lambda: (
                all([alert.state for alert in service.list_alerts()] == [state] for service in services)
                and not handheld.get_node_status()["messages"]["pending"]
            ),
            timeout_s=15,
        )

    notice_id = call_sos_service(handheld, SosService.send_alert, None)
    wait_for_state("open")
    call_sos_service(online[0], SosService.acknowledge_alert, notice_id)
    wait_for_state("acknowledged")
    call_sos_service(handheld, SosService.cancel_alert, notice_id)
    wait_for_state("cancelled")
    simulation.advance_time(120)
    assert handheld.get_node_status()["messages"]["attempts"] == 2
    # The SOS's proof, the acknowledgement and the cancellation's proof.
    assert [len(call.args[0].payload) for call in receive_packet.call_args_list] == [49, 21, 49]


@pytest.mark.parametrize("online_index", [0, 19])
def test_sos_of_a_handheld_that_receives_nothing_is_shown_after_one_attempt(online_index):
    simulation = create_simulation(handheld_count=1, relay_count=1, coordinator_count=20, startup_s=0)
    simulation.coordinators.sort(key=lambda node: node.host.membership.short_address)
    (handheld,), online = simulation.handhelds, simulation.coordinators[online_index]
    for coordinator in simulation.coordinators:
        if coordinator is not online:
            simulation.crash_node(coordinator)
    simulation.advance_time(120)
    handheld.node.messenger.receive_member_packet = Mock()
    call_sos_service(handheld, SosService.send_alert, None)
    simulation.wait_until(SosService(online.node.messenger).list_alerts, timeout_s=10)
    assert handheld.get_node_status()["messages"]["attempts"] == 1
