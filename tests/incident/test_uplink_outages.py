"""An outage of a coordinator's uplink delays a call-out only until the uplink returns."""

from unittest.mock import Mock, patch

import pytest
from support.command import create_command_district
from support.simulation import call_node

from ridgemesh.incident.groups import GroupService


def create_district():
    """Only the first of many handhelds runs."""
    simulation = create_command_district(1, handheld_count=200, startup_s=0)
    for handheld in simulation.handhelds[1:]:
        simulation.crash_node(handheld)
    simulation.advance_time(400)
    return simulation


def send_callout(coordinator, **options):
    service = GroupService(coordinator.node.messenger)
    call_node(coordinator, service.send_group_message, None, "Missing hiker", is_callout=True, **options)


def send_callout_into_a_silent_uplink(coordinator, **options):
    with patch.object(coordinator.node._session, "_write_packet", Mock()):
        send_callout(coordinator, **options)


@pytest.mark.slow
def test_callout_that_a_failing_uplink_lost_is_sent_when_it_returns():
    simulation = create_district()
    (base,), member = simulation.coordinators, simulation.handhelds[0]
    send_callout_into_a_silent_uplink(base)
    simulation.apply_event("uplink_outage", node=base.name, duration_s=30)
    simulation.wait_until(member.list_inbox_contents, 60)


@pytest.mark.slow
def test_callout_that_expired_in_an_outage_is_not_sent():
    simulation = create_district()
    (base,), member = simulation.coordinators, simulation.handhelds[0]
    send_callout_into_a_silent_uplink(base, expiry_s=450)
    simulation.apply_event("uplink_outage", node=base.name, duration_s=460)
    simulation.advance_time(580)
    assert member.list_inbox_contents() == []


@pytest.mark.slow
@pytest.mark.parametrize("remaining_outage_s", [20, 250])
def test_handheld_that_attached_in_an_outage_gets_the_callout_when_the_uplink_returns(remaining_outage_s):
    simulation = create_district()
    (base,), member = simulation.coordinators, simulation.handhelds[150]
    send_callout(base)
    simulation.advance_time(120)
    simulation.apply_event("uplink_outage", node=base.name, duration_s=100 + remaining_outage_s)
    simulation.restart_node(member)
    simulation.advance_time(100 + remaining_outage_s)
    simulation.wait_until(member.list_inbox_contents, 40)
