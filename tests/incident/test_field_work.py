"""Markers, call-out answers and teams of the day in a simulated district."""

from unittest.mock import patch

import pytest
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import create_member
from ridgemesh.incident.accountability import Accountability
from ridgemesh.incident.assignments import list_assigned_members, list_teammates, read_assignment
from ridgemesh.incident.callouts import answer_callout, list_answers
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.incident.team_snapshot import TeamSnapshot
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Location,
    Marker,
    MarkerKind,
    Notice,
    NoticeKind,
    get_notice,
)
from ridgemesh.messaging.store.groups import list_received_group_messages

HANDHELD_COUNT = 12


def create_team_member(*arguments, call_sign):
    return create_member(*arguments, call_sign, "Ridge" if call_sign.startswith("handheld") else "")


@pytest.fixture
def simulation():
    links = [link for index in range(HANDHELD_COUNT) for link in create_chain("gateway0", f"handheld{index}")]
    with patch("ridgemesh.testbed.scenario.district.create_member", create_team_member):
        return create_simulation(links=links, coordinator_count=2, backbone={"announces_per_s": 0.1})


def get_context(node):
    return node.node.messenger.context


def save_team(coordinator, name, members, text=None):
    addresses = None if members is None else [member.address for member in members]
    call_node(coordinator, TeamService(coordinator.node.messenger).save_team, name, addresses, text)


def list_teams(node, members):
    teams = {member.address: member.team for member in list_assigned_members(get_context(node))}
    return [teams[member.address] for member in members]


def wait_for_proofs(simulation):
    nodes = [*simulation.coordinators, *simulation.handhelds]
    simulation.wait_until(
        lambda: not any(node.store.list_outbox(status="pending") for node in nodes), timeout_s=1800
    )
    simulation.advance_time(15)


def test_markers_of_both_sides_have_the_same_ids_at_each_coordinator(simulation):
    (first, second), handheld = simulation.coordinators, simulation.handhelds[0]
    for sender, recipient, kind in (
        (handheld, COMMAND_RECIPIENT, MarkerKind.CLUE),
        (first, COMMAND_RECIPIENT, MarkerKind.HAZARD),
        (second, handheld.address, MarkerKind.WAYPOINT),
    ):
        call_node(sender, sender.node.messenger.send_message, recipient, Marker(kind, Location(46.5, 7.5)))
        simulation.advance_time(2)
    wait_for_proofs(simulation)
    listings = [
        [report[:3] for report in list_markers(node.store, node.address, 0)] for node in (first, second)
    ]
    assert listings[0] == listings[1]
    assert [author for _, author, _ in listings[0]] == [second.address, first.address, handheld.address]
    assert [report.author for report in list_markers(handheld.store, handheld.address, 0)] == [
        second.address,
        handheld.address,
    ]


@pytest.mark.parametrize("author_name", ["handheld0", "coordinator0"])
@pytest.mark.parametrize("remover_name", ["handheld0", "coordinator1"])
def test_removed_marker_leaves_every_map(simulation, author_name, remover_name):
    author, remover, handheld = (simulation.nodes[name] for name in (author_name, remover_name, "handheld0"))
    recipient = COMMAND_RECIPIENT if author is handheld else handheld.address
    for kind in MarkerKind.CLUE, MarkerKind.HAZARD:
        call_node(author, author.node.messenger.send_message, recipient, Marker(kind, Location(46.5, 7.5)))
    wait_for_proofs(simulation)
    removed, kept = list_markers(remover.store, remover.address, 0)
    call_node(remover, remove_marker, remover.node.messenger, removed.marker_id)
    wait_for_proofs(simulation)
    for node in handheld, *simulation.coordinators:
        assert [report.marker_id for report in list_markers(node.store, node.address, 0)] == [kept.marker_id]


@pytest.mark.slow
def test_last_written_answer_counts_at_every_coordinator(simulation):
    (author, other), handhelds = simulation.coordinators, simulation.handhelds[:2]
    groups = GroupService(author.node.messenger)
    notice_id = get_notice(
        call_node(author, groups.send_group_message, None, "Muster", is_callout=True).message
    ).notice_id
    wait_for_proofs(simulation)
    simulation.crash_node(author)
    for node, delay_s in (
        (handhelds[0], None),
        (handhelds[0], 1800),
        (handhelds[0], None),
        (handhelds[1], 600),
    ):
        (callout,) = list_received_group_messages(node.store)
        call_node(node, answer_callout, node.node.messenger, callout, delay_s)
    simulation.advance_time(300)
    expected = {handhelds[0].address: None, handhelds[1].address: 600}
    assert {
        answer.address: answer.arrival_delay_s for answer in list_answers(get_context(other), notice_id)
    } == expected
    simulation.restart_node(author)
    simulation.advance_time(60)
    assert list_answers(get_context(author), notice_id) == list_answers(get_context(other), notice_id)


@pytest.mark.slow
def test_moved_removed_and_disbanded_members_have_the_same_team_everywhere(simulation):
    (first, second), members = simulation.coordinators, simulation.handhelds[:3]

    def assert_teams(expected_teams):
        wait_for_proofs(simulation)
        assert list_teams(first, members) == list_teams(second, members) == expected_teams
        assert [list_teams(member, [member])[0] for member in members] == expected_teams

    save_team(first, "Hasty", members, "Sweep the gully")
    assert_teams(["Hasty", "Hasty", "Hasty"])
    save_team(second, "Dogs", members[2:])
    assert_teams(["Hasty", "Hasty", "Dogs"])
    assert [member.address for member in list_teammates(get_context(members[0]))] == [members[1].address]
    assert read_assignment(get_context(members[0])).text == "Sweep the gully"
    save_team(first, "Hasty", members[:1])
    assert_teams(["Hasty", "Ridge", "Dogs"])
    call_node(first, TeamService(first.node.messenger).disband_team, "Dogs")
    assert_teams(["Hasty", "Ridge", "Ridge"])
    entry_count = len(first.store.list_outbox())
    save_team(first, "Hasty", members[:1], "Sweep the gully")
    assert len(first.store.list_outbox()) == entry_count


def test_concurrent_changes_converge_and_mark_the_member_with_the_older_assignment(simulation):
    (first, second), members = simulation.coordinators, simulation.handhelds[:2]
    save_team(first, "Hasty", members[:1], "Sweep the gully")
    wait_for_proofs(simulation)
    simulation.crash_node(second)
    save_team(first, "Hasty", members)
    simulation.advance_time(120)
    simulation.crash_node(first)
    simulation.restart_node(second)
    save_team(second, "Hasty", None, "Return to base")
    simulation.restart_node(first)

    def list_statuses(node):
        return [TeamSnapshot(get_context(node)).get_status(member.address) for member in members]

    wait_for_proofs(simulation)
    # The first member has both changes, and the second one lacks the new text.
    assert list_statuses(first) == list_statuses(second) == ["delivered", "outdated"]
    assert read_assignment(get_context(members[0])).text == "Return to base"
    assert [member.address for member in list_teammates(get_context(members[0]))] == [members[1].address]
    save_team(first, "Hasty", None)
    wait_for_proofs(simulation)
    assert list_statuses(second) == ["delivered", "delivered"]


def test_group_message_follows_the_team_of_the_day_and_not_the_broadcast_of_the_roster(simulation):
    coordinator, (moved, *remaining) = simulation.coordinators[0], simulation.handhelds
    save_team(coordinator, "Hasty", [moved])
    groups = GroupService(coordinator.node.messenger)
    for team in "Ridge", "Hasty":
        call_node(coordinator, groups.send_group_message, team, f"To {team}")
    wait_for_proofs(simulation)
    for node, expected_text in (moved, "To Hasty"), *((node, "To Ridge") for node in remaining):
        assert [message.content.text for message in list_received_group_messages(node.store)] == [
            expected_text
        ]


def test_only_a_coordinator_changes_teams(simulation):
    sender, recipient = simulation.handhelds[:2]
    with pytest.raises(InputError, match="only a coordinator"):
        save_team(sender, "Hasty", [recipient])
    notice = Notice(NoticeKind.TEAM, b"\xff" * 6, team="Hasty")
    sender.node.messenger.send_notice([recipient.address], notice, sender.host.now_s, 600, False)
    sender.host.schedule_timer()
    simulation.wait_until(recipient.store.list_inbox)
    assert list_teams(recipient, [recipient]) == ["Ridge"]


def test_team_is_overdue_while_a_member_with_an_sos_is_silent(simulation):
    coordinator, (silent, reporting, *_) = simulation.coordinators[0], simulation.handhelds
    for node in silent, reporting:
        call_node(node, node.node.messenger.send_message, COMMAND_RECIPIENT, "Check")
        simulation.advance_time(200)
    for sos_senders, expected_state in ((), "active"), ([silent.address], "overdue"):
        ((team, statuses),) = Accountability(get_context(coordinator), 300, sos_senders).list_teams()
        assert team.state == expected_state
        states = {status.member.address: status.state for status in statuses}
        assert (states[silent.address], states[reporting.address]) == ("overdue", "active")


def test_only_coordinator_puts_a_marker_on_its_own_map():
    simulation = create_simulation(backbone={"announces_per_s": 0.1})
    (coordinator,), marker = simulation.coordinators, Marker(MarkerKind.HAZARD, Location(46.5, 7.5))
    message = call_node(coordinator, coordinator.node.messenger.send_message, COMMAND_RECIPIENT, marker)
    simulation.advance_time(10)
    assert message.status == "delivered" and message.proof.verify_signature()
    assert [report.marker for report in list_markers(coordinator.store, coordinator.address, 0)] == [marker]
