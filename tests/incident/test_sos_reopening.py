"""An SOS reopens if its sender transmits after the closure has failed, at any clock error."""

from unittest.mock import Mock, patch

import pytest
from support.alerts import AlertRig, answer_silent_sender, close_destroyed_radios_alert, list_states
from support.command import (
    create_command_district,
    exchange_logs,
)
from support.membership import revoke_node
from support.simulation import call_node, create_chain

from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, NoticeKind, get_notice
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies


def test_reopened_sos_to_a_named_coordinator_is_listed_beyond_the_limit(rig):
    notice_id = rig.send_alert(rig.base)
    rig.sender.is_online = False
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 200)
    assert [alert.state for alert in SosService(rig.base.messenger).list_alerts(0)] == ["open"]


@pytest.mark.slow
@pytest.mark.parametrize("failure", ["expiry", "revocation"])
def test_sos_is_open_after_its_closure_has_failed_and_can_be_acknowledged_again(rig, failure):
    notice_id = rig.send_alert()
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.other, SosService.close_alert, notice_id)
    exchange_logs(rig.base, rig.other)
    if failure == "revocation":
        rig.network.revoke_member(rig.other)
    rig.network.advance_time(SOS_EXPIRY_S if failure == "expiry" else 10)
    assert list_states(rig.base) == ["closed" if failure == "expiry" else "open"]
    rig.sender.is_online = rig.sender.has_route = True
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, "Still here", rig.network.now_s)
    rig.network.advance_time(10)
    assert list_states(rig.base) == ["open"]
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    assert list_states(rig.base) == ["acknowledged"]


def reopen_alert(rig, notice_id):
    """The sender is off until its closure has expired."""
    rig.sender.is_online = rig.sender.has_route = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert list_states(rig.teammate) == ["closed"]
    rig.network.advance_time(SOS_EXPIRY_S)
    rig.sender.is_online = rig.sender.has_route = True
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, "Still here", rig.network.now_s)
    rig.network.advance_time(10)
    assert list_states(rig.base) == ["open"]


@pytest.mark.slow
def test_teammate_follows_each_reopening_once_it_is_acknowledged_and_each_closure(rig):
    notice_id = rig.send_alert(COMMAND_RECIPIENT, rig.teammate)
    for _ in range(3):
        reopen_alert(rig, notice_id)
        rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
        assert [list_states(node) for node in (rig.base, rig.sender, rig.teammate)] == [["acknowledged"]] * 3
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    assert [list_states(node) for node in (rig.base, rig.sender, rig.teammate)] == [["closed"]] * 3


def test_teammate_learns_of_a_reopening_that_nobody_has_acknowledged(rig):
    notice_id = rig.send_alert(COMMAND_RECIPIENT, rig.teammate)
    reopen_alert(rig, notice_id)
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["open"]


def test_unnamed_teammate_learns_of_an_unacknowledged_reopening(rig):
    notice_id = rig.alert_team()
    rig.base.is_online = rig.sender.has_uplink = True
    rig.network.advance_time(300)
    reopen_alert(rig, notice_id)
    rig.network.advance_time(1800)
    assert list_states(rig.teammate) == ["open"]


@pytest.mark.slow
def test_peer_that_still_shows_a_reopened_sos_as_closed_does_not_close_it():
    simulation, notice_id = close_destroyed_radios_alert(3)
    (closer, author, peer), (sender, _, _) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, closer, publisher=author)
    simulation.advance_time(200)
    is_heard_after_failure = SosService._is_heard_after_failure

    def ignore_lapse_at_peer(service, *arguments):
        """So does a peer whose slow clock dates the sender's contact before the closure's failure."""
        return service._messenger is not peer.node.messenger and is_heard_after_failure(service, *arguments)

    with patch.object(SosService, "_is_heard_after_failure", ignore_lapse_at_peer):
        simulation.restart_node(sender)
        simulation.wait_until(lambda: list_states(author.node) == ["open"], 600)
        call_node(author, SosService(author.node.messenger).acknowledge_alert, notice_id)
        simulation.advance_time(600)
        assert list_states(author.node) == list_states(sender.node) == ["acknowledged"]


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [0, pytest.param(-7200, id="reopening_at_a_slow_clock")])
def test_sos_reopens_at_a_peer_of_the_coordinator_that_closed_it(rig, clock_error_s):
    rig.other.clock_error_s = clock_error_s
    reopen_alert(rig, rig.send_alert(COMMAND_RECIPIENT, rig.teammate))
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.other) == ["open"]


def expire_closure(rig, is_merged_early):
    """The peer is off from before the closure or from its merge, until the closure has failed."""
    notice_id = rig.send_alert()
    rig.sender.messenger.send_message(COMMAND_RECIPIENT, "Radio check", rig.network.now_s)
    rig.network.advance_time(10)
    rig.sender.is_online = rig.sender.has_route = rig.other.is_online = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    if is_merged_early:
        exchange_logs(rig.base, rig.other)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    return notice_id


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [0, -7200, -30 * 86_400])
@pytest.mark.parametrize("is_merged_early", [False, True])
@pytest.mark.parametrize("listener_name", ["base", "other"])
def test_repetition_reopens_an_sos_at_any_clock(rig, clock_error_s, is_merged_early, listener_name):
    rig.other.clock_error_s = clock_error_s
    expire_closure(rig, is_merged_early)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.base) == list_states(rig.other) == ["closed"]
    rig.base.is_online = False
    getattr(rig, listener_name).is_online = rig.sender.is_online = rig.sender.has_route = True
    rig.network.advance_time(150)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.other) == ["open"]


@pytest.mark.slow
@pytest.mark.parametrize("clock_error_s", [-30 * 86_400, -7200, 0])
def test_closure_of_a_destroyed_radios_sos_lasts_at_a_peer_with_an_empty_log(rig, clock_error_s):
    rig.other.clock_error_s, rig.other.is_online = clock_error_s, False
    expire_closure(rig, False)
    exchange_logs(rig.base, rig.other)
    rig.network.advance_time(SOS_EXPIRY_S)
    assert list_states(rig.base) == list_states(rig.other) == ["closed"]


@pytest.mark.slow
def test_logged_reopening_suffices_at_a_peer_that_has_no_contact(rig):
    notice_id = expire_closure(rig, True)
    rig.base.messenger.store.record_contact(rig.sender.identity.address, rig.base.get_utc_s(), 0)
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.base) == list_states(rig.other) == ["acknowledged"]
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    exchange_logs(rig.base, rig.other)
    assert list_states(rig.base) == list_states(rig.other) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize("is_author_revoked", [False, True])
def test_contact_before_a_night_without_power_reopens_no_sos(rig, is_author_revoked, monkeypatch):
    """The steady clock omits that night, so the closure seems to have expired before the contact."""
    monkeypatch.setattr("ridgemesh.incident.void_ends.ALARM_AGE_S_MAX", 0)  # No closure is void.
    rig.other.reboot_host()
    expire_closure(rig, False)
    rig.other.clock_error_s = 86_400
    rig.other.reboot_host()
    if is_author_revoked:
        rig.network.revoke_member(rig.base)
    exchange_logs(rig.base, rig.other)
    rig.network.advance_time(60)
    assert list_states(rig.other) == ["closed"]


def test_sos_reopens_after_the_clock_of_its_closure_was_set_back(rig):
    rig.base.reboot_host()
    expire_closure(rig, False)
    rig.base.clock_error_s = -7200
    rig.sender.is_online = rig.sender.has_route = True
    rig.network.advance_time(150)
    assert list_states(rig.base) == ["open"]


@pytest.mark.parametrize("clock_error_s", [-86_400, 0, 86_400])
def test_named_coordinator_reopens_an_sos_without_the_author_of_its_closure(clock_error_s):
    rig, notice_id = answer_silent_sender(SosService.close_alert, clock_error_s)
    rig.base.is_online = False
    rig.network.advance_time(2400)
    rig.other.restart_messenger()
    assert list_states(rig.other) == ["open"]
    rig.call_service(rig.other, SosService.acknowledge_alert, notice_id)
    assert list_states(rig.other) == list_states(rig.sender) == ["acknowledged"]


@pytest.mark.parametrize("closer_name", ["base", "other"])
def test_named_coordinator_follows_the_reopening_and_the_next_closure(closer_name):
    rig, notice_id = answer_silent_sender(SosService.close_alert)
    rig.network.drop_packets(
        lambda p: (p.source, p.destination) == (rig.sender.short_address, rig.other.short_address)
    )
    rig.sender.send_message(rig.base, "Still here")
    rig.network.advance_time(10)
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    nodes = rig.base, rig.other, rig.sender
    assert list(map(list_states, nodes)) == [["acknowledged"]] * 3
    rig.call_service(getattr(rig, closer_name), SosService.close_alert, notice_id)
    assert list(map(list_states, nodes)) == [["closed"]] * 3


@pytest.mark.parametrize("clock_error_s", [-86_400, 0, 86_400])
def test_delivered_closure_lasts_at_a_named_coordinator(clock_error_s):
    rig = AlertRig()
    rig.other.clock_error_s = clock_error_s
    notice_id = rig.send_alert(rig.base, rig.other)
    rig.sender.is_online = False  # It repeats the SOS once more.
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(150)
    rig.sender.is_online = True
    rig.network.advance_time(SOS_EXPIRY_S + 600)
    rig.sender.send_message(rig.other, "Back at the hut")
    rig.network.advance_time(600)
    assert list_states(rig.other) == list_states(rig.sender) == ["closed"]


def test_coordinators_own_sos_is_open_after_its_closure_has_failed():
    rig = AlertRig()
    notice_id = rig.send_alert(sender=rig.other)
    rig.other.is_online = rig.other.has_route = False
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    rig.network.advance_time(SOS_EXPIRY_S + 60)
    rig.other.is_online = rig.other.has_route = True
    exchange_logs(rig.base, rig.other)
    rig.network.advance_time(150)
    assert list_states(rig.base) == list_states(rig.other) == ["open"]


def test_resent_closure_of_a_reopened_sos_reaches_a_named_coordinator():
    rig, notice_id = answer_silent_sender(SosService.close_alert)
    rig.network.advance_time(1200)
    assert list_states(rig.base) == list_states(rig.other) == ["open"]
    closure = list_sent_copies(rig.base.store, NoticeKind.SOS_CLOSE, notice_id)[0]
    resend_message(rig.base.messenger, closure, rig.network.now_s)
    rig.network.advance_time(30)
    assert [list_states(node) for node in (rig.base, rig.other, rig.sender)] == [["closed"]] * 3


def test_late_first_copy_reopens_no_sos_whose_sender_has_the_closure(rig):
    rig.sender.reboot_host()
    rig.other.is_online = False
    notice_id = rig.send_alert(rig.base, rig.other)
    rig.call_service(rig.base, SosService.close_alert, notice_id)
    del rig.network.timer_owners[rig.sender.short_address]  # It has no power, so its copy stays pending.
    rig.sender.is_online, rig.other.is_online = False, True
    rig.network.advance_time(SOS_EXPIRY_S + 7200)
    assert list_received_copies(rig.other.store, NoticeKind.SOS_CLOSE, notice_id)
    rig.sender.is_online = True
    rig.sender.reboot_host()
    rig.network.advance_time(600)
    assert [list_states(node) for node in (rig.base, rig.other, rig.sender)] == [["closed"]] * 3


@pytest.mark.slow
def test_senders_broadcast_reopens_an_sos_after_its_closure_has_expired():
    simulation = create_command_district(
        1, links=create_chain("gateway0", "handheld0", "handheld1", "gateway0")
    )
    (base,), (sender, neighbor) = simulation.coordinators, simulation.handhelds
    base.node.messenger._receiver._create_proof_packet = Mock(return_value=None)
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None)
    simulation.wait_until(lambda: list_states(neighbor.node), 300)
    simulation.crash_node(sender)
    call_node(base, SosService(base.node.messenger).close_alert, get_notice(alert.message).notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    simulation.crash_node(base)
    neighbor.host.utc_error_s += SOS_EXPIRY_S + 60
    simulation.restart_node(sender)
    simulation.advance_time(300)
    assert list_states(neighbor.node) == ["open"]


def test_coordinator_with_an_empty_log_closes_a_reopened_sos_at_a_teammate(rig):
    rig.other.is_online = False
    notice_id = rig.send_alert(COMMAND_RECIPIENT, rig.teammate)
    reopen_alert(rig, notice_id)
    rig.call_service(rig.base, SosService.acknowledge_alert, notice_id)
    rig.base.is_online, rig.other.is_online = False, True
    rig.network.advance_time(3000)
    assert (list_states(rig.other), list_states(rig.teammate)) == (["open"], ["acknowledged"])
    rig.sender.is_online = False
    rig.call_service(rig.other, SosService.close_alert, notice_id)
    assert list_states(rig.other) == list_states(rig.teammate) == ["closed"]
