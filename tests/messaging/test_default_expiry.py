"""Messages outlast a day without a route, unless their sender sets an expiry."""

import pytest
from support.simulation import call_node, create_simulation

from ridgemesh.incident.groups import GroupService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Marker, MarkerKind, MessageStatus

DAY_S = 86_400
LOCATION = Location(46.5, 7.8)


@pytest.mark.slow
def test_clue_position_and_order_outlast_the_time_without_a_route():
    simulation = create_simulation(handheld_count=1, backbone={"announces_per_s": 0})
    handheld, coordinator = simulation.handhelds[0], simulation.coordinators[0]
    simulation.apply_event("set_links", node=handheld, links=[])
    sends = [
        (handheld, COMMAND_RECIPIENT, Marker(MarkerKind.CLUE, LOCATION, "Red glove")),
        (handheld, COMMAND_RECIPIENT, LOCATION),
        (coordinator, handheld.address, "Search segment 4 next"),
    ]
    messages = [
        (sender, call_node(sender, sender.node.messenger.send_message, *fields).message_id)
        for sender, *fields in sends
    ]
    for sender, message_id in messages:
        message = sender.store.get_outbox_message(message_id)
        assert message.expires_at_s - message.created_at_s > DAY_S
    simulation.advance_time(3 * 3600)
    simulation.apply_event("set_links", node=handheld, links=[["handheld0", "gateway0", 20, 0]])
    simulation.advance_time(1800)
    assert [sender.get_status(message_id) for sender, message_id in messages] == [MessageStatus.DELIVERED] * 3


@pytest.mark.parametrize(("is_callout", "expected_expiry_s"), [(True, 3600), (False, 2 * DAY_S)])
def test_only_a_callout_expires_after_an_hour(is_callout, expected_expiry_s):
    coordinator = create_simulation(handheld_count=1, startup_s=0).coordinators[0]
    service = GroupService(coordinator.node.messenger)
    call_node(coordinator, service.send_group_message, None, "Who can come?", is_callout=is_callout)
    (message,) = coordinator.store.list_outbox(after_row_id=0)
    assert message.expires_at_s - message.created_at_s == pytest.approx(expected_expiry_s)
