"""Broadcasts of a closure or a reopening reach handhelds outside the sender's team."""

from unittest.mock import Mock

import pytest
from support.alerts import close_destroyed_radios_alert, list_states
from support.command import (
    create_command_district,
    submit_message,
)
from support.membership import revoke_node
from support.simulation import call_node, create_chain

from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, NoticeKind, get_notice
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies


@pytest.mark.slow
@pytest.mark.parametrize("case", ["plain", "private", "revoked sender", "takeover", "recipient was off"])
def test_handheld_of_another_team_learns_of_the_closure_of_a_destroyed_radios_sos(case):
    simulation, notice_id = close_destroyed_radios_alert(is_private=case == "private")
    base, (sender, neighbor, stranger) = simulation.coordinators[0], simulation.handhelds
    inbox = stranger.list_inbox_contents()
    if case == "revoked sender":
        revoke_node(simulation, sender, publisher=base)
    elif case == "takeover":
        simulation.crash_node(base)
    elif case == "recipient was off":
        simulation.crash_node(neighbor)
        simulation.advance_time(600)
        simulation.restart_node(neighbor)
    simulation.advance_time(1800)
    assert list_states(neighbor.node) == ["closed"] and stranger.list_inbox_contents() == inbox
    assert len(list_received_copies(neighbor.store, NoticeKind.SOS_CLOSE, notice_id)) == 1


@pytest.mark.slow
def test_handheld_of_another_team_learns_that_a_closed_sos_is_open_again():
    simulation, notice_id = close_destroyed_radios_alert()
    (author, peer), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    revoke_node(simulation, author, publisher=peer)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(peer.node) == ["open"], 600)
    call_node(peer, SosService(peer.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["acknowledged"], 300)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("expected", "is_acknowledged"),
    [
        ("cancelled", True),
        ("closed", True),
        pytest.param(
            "cancelled",
            False,
            id="silent_neighbor",
        ),
    ],
)
def test_neighbor_that_misses_every_broadcast_of_the_end_learns_of_it(expected, is_acknowledged):
    links = create_chain("gateway0", "handheld0", "handheld1", "gateway0")
    simulation = create_command_district(1, links=links)
    (base,), (sender, neighbor) = simulation.coordinators, simulation.handhelds
    for member in sender, neighbor:
        call_node(base, TeamService(base.node.messenger).save_team, member.name, [member.address], "")
    simulation.advance_time(60)
    simulation.crash_node(base)
    alert = call_node(sender, SosService(sender.node.messenger).send_alert, None)
    notice_id = get_notice(alert.message).notice_id
    simulation.wait_until(lambda: list_states(neighbor.node), 200)
    if is_acknowledged:
        call_node(neighbor, SosService(neighbor.node.messenger).acknowledge_alert, notice_id)
    simulation.restart_node(base)
    simulation.advance_time(120)
    sender.node.messenger.broadcasts.send_nearby = Mock()  # The neighbor has left its range.
    node, end_alert = (
        (base, SosService.close_alert) if expected == "closed" else (sender, SosService.cancel_alert)
    )
    call_node(node, end_alert, SosService(node.node.messenger), notice_id)
    simulation.advance_time(600)
    assert list_states(neighbor.node) == [expected]


@pytest.mark.slow
@pytest.mark.parametrize("is_author_stopped", [False, True])
@pytest.mark.parametrize("is_closed_again", [True, pytest.param(False, id="nobody_closes_it_again")])
def test_reopening_is_withdrawn_if_only_the_proof_of_the_closure_was_lost(is_author_stopped, is_closed_again):
    simulation, notice_id = close_destroyed_radios_alert(3)
    (author, peer, spare), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    for node in simulation.coordinators:
        node.node.messenger._members.receive_proof = Mock()
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    simulation.restart_node(sender)
    sender.node.messenger._sos_repeater._forward_end = Mock()  # Its recipients were off.
    simulation.wait_until(lambda: list_states(sender.node) == ["closed"], 600)
    revoke_node(simulation, author, publisher=peer)
    simulation.advance_time(200)
    for node in peer, spare:
        del node.node.messenger._members.receive_proof
    submit_message(sender, COMMAND_RECIPIENT, "Radio check")
    simulation.wait_until(lambda: list_states(peer.node) == ["open"])
    simulation.crash_node(sender)
    call_node(peer, SosService(peer.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == ["acknowledged"], 300)
    if is_author_stopped:
        simulation.crash_node(peer)
    simulation.restart_node(sender)
    sender.node.messenger._sos_repeater._forward_end = Mock()
    simulation.advance_time(500)
    if is_closed_again:
        call_node(spare, SosService(spare.node.messenger).close_alert, notice_id)
    simulation.advance_time(400)
    assert [list_states(node.node) for node in (spare, sender, neighbor)] == [["closed"]] * 3
    assert len(list_sent_copies(spare.store, NoticeKind.SOS_CLOSE, notice_id)) == 1 + is_closed_again


@pytest.mark.slow
@pytest.mark.parametrize("is_neighbor_off", [False, pytest.param(True, id="missed_reopening")])
def test_reopening_reaches_another_team_if_its_author_then_stops(is_neighbor_off):
    simulation, notice_id = close_destroyed_radios_alert(3)
    (closer, author, _), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    simulation.wait_until(lambda: list_states(neighbor.node) == ["closed"], 300)
    revoke_node(simulation, closer, publisher=author)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(author.node) == ["open"], 600)
    simulation.wait_until(lambda: author.node.messenger._closures._poll_due_s > author.host.now_s + 50)
    if is_neighbor_off:
        simulation.crash_node(neighbor)
    call_node(author, SosService(author.node.messenger).acknowledge_alert, notice_id)
    simulation.advance_time(20)
    simulation.crash_node(author)
    simulation.advance_time(200)
    if is_neighbor_off:
        simulation.restart_node(neighbor)
    simulation.advance_time(900)
    assert list_states(neighbor.node) == ["acknowledged"]


def test_frequent_group_messages_do_not_block_the_broadcast_of_a_closure():
    simulation, _ = close_destroyed_radios_alert()
    base, neighbor = simulation.coordinators[0], simulation.handhelds[1]
    for _ in range(7):
        call_node(base, GroupService(base.node.messenger).send_group_message, None, "Report")
        simulation.advance_time(100)
    assert list_states(neighbor.node) == ["closed"]


def acknowledge_reopened_alert():
    """The closer is revoked, and three coordinators remain. The neighbor has had the reopening."""
    simulation, notice_id = close_destroyed_radios_alert(4)
    (closer, author, *_), (sender, neighbor, _) = simulation.coordinators, simulation.handhelds
    revoke_node(simulation, closer, publisher=author)
    simulation.advance_time(200)
    simulation.restart_node(sender)
    simulation.wait_until(lambda: list_states(author.node) == ["open"], 600)
    call_node(author, SosService(author.node.messenger).acknowledge_alert, notice_id)
    simulation.wait_until(lambda: list_states(neighbor.node) == list_states(sender.node) == ["acknowledged"])
    return simulation, notice_id


@pytest.mark.slow
def test_one_coordinator_repeats_a_reopening():
    simulation, _ = acknowledge_reopened_alert()
    simulation.advance_time(130)
    broadcasters = [node.node.messenger.broadcasts for node in simulation.coordinators]
    for broadcasts in broadcasters:
        broadcasts.send_to_district = Mock(wraps=broadcasts.send_to_district)
    simulation.advance_time(1200)
    assert sorted(broadcasts.send_to_district.call_count for broadcasts in broadcasters) == [0, 0, 0, 2]


@pytest.mark.slow
def test_closure_after_a_reopening_reaches_another_team_if_its_author_then_stops():
    simulation, notice_id = acknowledge_reopened_alert()
    author, (sender, neighbor, _) = simulation.coordinators[1], simulation.handhelds
    sender.node.messenger._sos_repeater._forward_end = Mock()  # Its recipients were off.
    call_node(author, SosService(author.node.messenger).close_alert, notice_id)
    simulation.advance_time(20)
    simulation.crash_node(author)
    simulation.advance_time(300)
    assert list_states(neighbor.node) == list_states(sender.node) == ["closed"]


@pytest.mark.slow
@pytest.mark.parametrize("duration_s", [SOS_EXPIRY_S, 300], ids=["recent", "no_longer_repeated"])
def test_reopening_is_withdrawn_only_once_the_sender_cancels(duration_s, monkeypatch):
    monkeypatch.setattr("ridgemesh.incident.closure_broadcasts.SOS_EXPIRY_S", duration_s)
    simulation, notice_id = acknowledge_reopened_alert()
    peer, (sender, neighbor, stranger) = simulation.coordinators[2], simulation.handhelds
    inbox = stranger.list_inbox_contents()
    simulation.advance_time(400)
    assert list_states(neighbor.node) == ["acknowledged"]
    sender.node.messenger._sos_repeater._forward_end = Mock()
    notice = Notice(NoticeKind.SOS_CANCEL, notice_id)  # The neighbor's copy is lost.
    call_node(
        sender,
        sender.node.messenger.send_notice,
        [COMMAND_RECIPIENT],
        notice,
        expiry_s=600,
        is_emergency=True,
    )
    simulation.advance_time(200)
    assert (list_states(peer.node), list_states(neighbor.node)) == (["cancelled"], ["closed"])
    assert len(list_sent_copies(peer.store, NoticeKind.SOS_CLOSE, notice_id)) == 1
    assert stranger.list_inbox_contents() == inbox
