"""Every recipient of an SOS learns of its acknowledgement, cancellation or closure."""

import pytest
from support.alerts import answer_silent_sender, close_destroyed_radios_alert, list_states
from support.command import (
    create_command_district,
)
from support.membership import revoke_node
from support.simulation import call_node, create_chain

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, NoticeKind, get_notice
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies


@pytest.mark.parametrize("is_named", [False, True])
def test_handhelds_acknowledgement_does_not_slow_the_repetitions_to_a_coordinator(rig, is_named):
    notice_id = rig.send_alert(rig.base if is_named else COMMAND_RECIPIENT, rig.teammate)
    rig.call_service(rig.teammate, SosService.acknowledge_alert, notice_id)
    assert rig.count_repetitions(rig.base.short_address if is_named else COMMAND_ADDRESS, 1400) >= 10


def test_sos_without_a_gateways_copy_is_repeated_during_a_burst(rig):
    rig.send_alert(rig.base)
    for neighbor in rig.neighbors:
        rig.send_alert(rig.sender, sender=neighbor)
    assert rig.count_repetitions(rig.base.short_address, 420) >= 3


@pytest.mark.parametrize("is_restarted", [False, True])
def test_teammate_learns_of_a_closure(rig, is_restarted):
    notice_id = rig.alert_team()
    rig.base.is_online = True
    rig.network.advance_time(120)
    if is_restarted:  # Its timers do not run between the closure and the restart.
        del rig.network.timer_owners[rig.sender.short_address]
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    if is_restarted:
        rig.sender.restart_messenger()
        rig.network.advance_time(30)
    assert list_states(rig.teammate) == list_states(rig.sender) == ["closed"]


def test_teammate_learns_of_the_closure_of_a_destroyed_radios_sos(rig):
    notice_id = rig.alert_team()
    rig.base.is_online = True
    rig.network.advance_time(120)
    rig.sender.is_online = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("expected", "is_restarted"), [("cancelled", False), ("closed", False), ("cancelled", True)]
)
def test_nearby_handheld_that_was_off_learns_of_the_end(expected, is_restarted):
    simulation = create_command_district(
        1, links=create_chain("gateway0", "handheld0", "handheld1", "gateway0")
    )
    (base,), (sender, neighbor) = simulation.coordinators, simulation.handhelds
    simulation.crash_node(base)
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None)
    simulation.wait_until(lambda: list_states(neighbor.node), 200)
    simulation.crash_node(neighbor)
    simulation.restart_node(base)
    simulation.advance_time(120)
    node, end_alert = (
        (base, SosService.close_alert) if expected == "closed" else (sender, SosService.cancel_alert)
    )
    call_node(node, end_alert, SosService(node.node.messenger), get_notice(alert.message).notice_id)
    simulation.advance_time(30 if is_restarted else 500)
    if is_restarted:
        simulation.crash_node(sender)
        simulation.restart_node(sender)
    simulation.restart_node(neighbor)
    simulation.advance_time(400)
    assert list_states(neighbor.node) == [expected]


@pytest.mark.parametrize("name", ["base", "teammate"])
def test_named_recipient_that_missed_the_cancellation_learns_of_it_when_it_acknowledges(rig, name):
    recipient = getattr(rig, name)
    notice_id = rig.send_alert(recipient)
    recipient.is_online = False
    rig.call_service(rig.sender, SosService.cancel_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S)
    recipient.is_online = True
    rig.call_service(recipient, SosService.acknowledge_alert, notice_id)
    assert list_states(recipient) == ["cancelled"]


@pytest.mark.parametrize("change", ["revocation", "new team"])
def test_closure_reaches_the_team_that_the_sender_had(rig, change):
    notice_id = rig.alert_team()
    rig.base.is_online = True
    rig.network.advance_time(120)
    if change == "revocation":
        rig.network.revoke_member(rig.sender)
    else:
        TeamService(rig.base.messenger).save_team(
            "Medical", [rig.sender.identity.address], "", rig.network.now_s
        )
        rig.network.advance_time(30)
    rig.sender.is_online = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert list_states(rig.teammate) == ["closed"]
    assert get_notice(rig.teammate.store.list_inbox()[0]).text == "SOS of member-0"


@pytest.mark.slow
def test_teammates_proof_does_not_stand_for_the_senders(rig):
    notice_id = rig.send_alert()
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S)
    rig.sender.is_online = rig.sender.has_route = True
    rig.network.advance_time(300)
    assert (list_states(rig.base), list_states(rig.teammate)) == (["open"], [])


@pytest.mark.slow
@pytest.mark.parametrize("is_closed_again", [True, pytest.param(False, id="nobody_closes_it_again")])
def test_sos_can_be_closed_everywhere_after_the_resend_of_its_old_closure(is_closed_again):
    """The resend has the order key of its original, which precedes that of the reopening."""
    simulation, notice_id = close_destroyed_radios_alert()
    (author, peer), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, author, publisher=peer)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(peer.node) == ["open"], 600)
    call_node(peer, SosService(peer.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["acknowledged"], 300)
    simulation.crash_node(sender)
    (closure,) = list_sent_copies(peer.store, NoticeKind.SOS_CLOSE, notice_id)
    call_node(peer, resend_message, peer.node.messenger, closure)
    if is_closed_again:
        call_node(peer, SosService(peer.node.messenger).close_alert, notice_id)
    simulation.advance_time(400)
    assert list_states(peer.node) == list_states(neighbor.node) == ["closed"]


def test_named_coordinator_learns_of_a_failed_private_acknowledgement():
    rig, _ = answer_silent_sender(SosService.acknowledge_alert)
    rig.network.advance_time(1800)
    assert list_states(rig.other) == list_states(rig.base) == ["open"]


@pytest.mark.parametrize("is_closed", [True, pytest.param(False, id="missed_cancellation")])
def test_absent_teammate_learns_of_the_cancellation_of_a_sender_that_is_then_off(rig, is_closed):
    notice_id = rig.alert_team()
    rig.base.is_online = rig.sender.has_uplink = True
    rig.network.advance_time(300)
    rig.teammate.is_online = False
    rig.call_service(rig.sender, SosService.cancel_alert, notice_id)
    rig.sender.is_online = rig.sender.has_route = False
    rig.teammate.is_online = True
    for _ in range(2 * is_closed):
        rig.call_service(rig.base, SosService.close_alert, notice_id)
        assert len(list_sent_copies(rig.base.store, NoticeKind.SOS_CLOSE, notice_id)) == 2
    rig.network.advance_time(1800)
    assert list_states(rig.base) == ["cancelled"] and list_states(rig.teammate) in (["cancelled"], ["closed"])


def test_closure_of_an_earlier_sos_does_not_read_as_that_of_the_active_one(rig):
    first_id, second_id = rig.send_alert(), rig.send_alert()
    for notice_id, expected in (first_id, "Earlier SOS of member-0"), (second_id, "SOS of member-0"):
        rig.call_service(rig.base, SosService.close_alert, notice_id)
        (closure,) = list_received_copies(rig.teammate.store, NoticeKind.SOS_CLOSE, notice_id)
        assert get_notice(closure).text == expected
