"""Teams, markers, answers and the timeline, after resends, partitions and failures."""

import csv
from random import Random
from unittest.mock import patch

import pytest
from support.command import (
    create_command_district,
    exchange_logs,
    list_log_bodies,
    list_team_states,
    submit_message,
)
from support.messaging import MemberNetwork
from support.simulation import call_node

from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.api.mailbox import create_inbox_record
from ridgemesh.daemon.feeds.timeline import _format_csv_row
from ridgemesh.incident.assignments import (
    encode_members,
    list_assigned_members,
    list_teammates,
    read_team_names,
)
from ridgemesh.incident.callouts import answer_callout, list_answers
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.incidents import close_incident, open_incident, resolve_incident
from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.streams.replica import StreamReplica
from ridgemesh.incident.team_changes import TEAM_EXPIRY_S, TeamService
from ridgemesh.incident.team_snapshot import TeamSnapshot
from ridgemesh.incident.team_status import list_last_contacts
from ridgemesh.incident.timeline import Timeline
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Answer,
    Location,
    Marker,
    MarkerKind,
    Notice,
    NoticeKind,
    get_notice,
)
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.groups import list_received_group_messages
from ridgemesh.messaging.store.incidents import Incident, list_incidents
from ridgemesh.messaging.store.log_rows import find_logged_reception
from ridgemesh.messaging.store.timeline import generate_timeline_rows
from ridgemesh.testbed.sim.host import create_memory_database

HAZARD = Marker(MarkerKind.HAZARD, Location(46.5, 7.5), "Cornice")


class CommandRig(MemberNetwork):
    def __init__(self):
        super().__init__(5, overrides={index: {"role": Role.COORDINATOR} for index in range(2)})
        self.day, self.night, self.alpha, self.bravo, self.charlie = self.endpoints

    def save_team(self, coordinator, name, *members):
        addresses = [member.identity.address for member in members]
        TeamService(coordinator.messenger).save_team(name, addresses or None, None, self.now_s)
        self.advance_time(30)

    def send_callout(self, sender, **options):
        group = GroupService(sender.messenger).send_group_message(
            None, "Muster", self.now_s, is_callout=True, **options
        )
        self.advance_time(60)
        return get_notice(group.message).notice_id

    def answer_callout(self, member, delay_s):
        answer_callout(member.messenger, list_received_group_messages(member.store)[0], delay_s, self.now_s)
        self.advance_time(10)


@pytest.fixture
def rig():
    return CommandRig()


def list_teammate_names(member):
    return [teammate.call_sign for teammate in list_teammates(member.messenger.context)]


def get_status(coordinator, member):
    return TeamSnapshot(coordinator.messenger.context).get_status(member.identity.address)


def list_marker_ids(endpoint):
    return [marker.marker_id for marker in list_markers(endpoint.store, endpoint.identity.address, 0)]


def list_timeline_rows(endpoint):
    return list(generate_timeline_rows(endpoint.database, endpoint.identity.address, 0, 2**33, True, False))


def test_failed_removal_from_a_team_is_resent(rig):
    rig.save_team(rig.day, "Hasty", rig.alpha, rig.bravo)
    rig.bravo.is_online = False
    rig.save_team(rig.day, "Hasty", rig.alpha)
    rig.now_s += TEAM_EXPIRY_S
    rig.advance_time(10)
    rig.bravo.is_online = True
    rig.save_team(rig.day, "Hasty", rig.alpha)
    assert list_teammate_names(rig.bravo) == []


def test_members_with_different_lists_are_outdated_after_a_partition(rig):
    members = rig.alpha, rig.bravo, rig.charlie
    rig.save_team(rig.day, "Hasty", rig.alpha, rig.bravo)
    rig.save_team(rig.night, "Hasty", rig.alpha, rig.charlie)
    exchange_logs(rig.day, rig.night)
    assert {get_status(rig.day, member) for member in members} == {"outdated"}
    rig.save_team(rig.day, "Hasty")
    assert {(get_status(rig.day, m), len(list_teammate_names(m))) for m in members} == {("delivered", 2)}


def test_team_change_that_cannot_be_saved_changes_nothing(rig):
    rig.save_team(rig.day, "Red", rig.alpha, rig.bravo)
    with (
        patch.object(
            rig.day.messenger.log, "append_submission", side_effect=[None, StorageError("disk is full")]
        ),
        pytest.raises(StorageError),
    ):
        rig.save_team(rig.day, "Blue", rig.bravo, rig.charlie)
    rig.advance_time(30)
    assert list_teammate_names(rig.bravo) == ["member-2"]
    rig.save_team(rig.day, "Blue", rig.bravo, rig.charlie)
    assert (list_teammate_names(rig.alpha), list_teammate_names(rig.bravo)) == ([], ["member-4"])


def save_team_before_merge(rig):
    earlier_addresses = encode_members(
        [rig.roster.read_record(m.short_address) for m in (rig.alpha, rig.charlie)]
    )
    with patch("ridgemesh.incident.team_changes.encode_members", return_value=earlier_addresses):
        rig.save_team(rig.day, "Hasty", rig.alpha, rig.bravo)


def test_team_is_told_the_short_addresses_of_a_merged_roster(rig):
    save_team_before_merge(rig)
    with patch.object(type(rig.roster), "get_last_merge_number", return_value=1):
        rig.day.messenger.handle_roster_change(rig.now_s)
    rig.advance_time(30)
    assert list_teammate_names(rig.alpha) == ["member-3"]


@pytest.mark.parametrize("is_released", [False, True])
def test_assignment_that_loses_to_an_unknown_one_is_outdated_and_can_be_repeated(rig, is_released):
    rig.night.clock_error_s = -300
    rig.save_team(rig.day, "North", rig.alpha)
    if is_released:
        rig.save_team(rig.day, "North", rig.bravo)
    rig.save_team(rig.night, "South", rig.alpha)
    assert get_status(rig.night, rig.alpha) == "outdated"
    rig.save_team(rig.night, "South")
    exchange_logs(rig.day, rig.night)
    for node in rig.day, rig.night, rig.alpha:
        assert read_team_names(node.messenger.context)[rig.alpha.identity.address] == "South"


def test_each_assignment_that_loses_is_reported(rig):
    rig.night.clock_error_s = -300
    rig.save_team(rig.day, "North", rig.alpha)
    for name in "South", "West":
        rig.night.database = create_memory_database()
        rig.night.restart_messenger()
        rig.save_team(rig.night, name, rig.alpha)
        assert get_status(rig.night, rig.alpha) == "outdated"
    for message in rig.alpha.store.list_inbox():  # As for duplicates.
        TeamService(rig.alpha.messenger).report_newer_assignment(get_notice(message), rig.now_s)
    assert len(rig.alpha.store.list_outbox()) == 2


def test_second_callout_leaves_a_silent_team_overdue(rig):
    rig.alpha.is_online = False
    rig.send_callout(rig.day)
    rig.advance_time(1800)
    rig.send_callout(rig.day)
    assert list_team_states(rig.day.messenger)[0] == "overdue"


def test_silent_member_with_an_sos_never_becomes_inactive(rig):
    rig.alpha.send_message(rig.day, "Injured")
    rig.advance_time(73 * 3600)
    assert list_team_states(rig.day.messenger, [rig.alpha.identity.address])[0] == "overdue"


@pytest.mark.parametrize("is_private", [False, True])
def test_delayed_message_counts_as_a_contact_at_its_arrival(rig, is_private):
    rig.alpha.has_route = False
    rig.alpha.messenger.send_message(
        rig.day.identity.address if is_private else COMMAND_RECIPIENT, "Fine", rig.now_s
    )
    rig.advance_time(2400)
    rig.alpha.has_route = True
    rig.advance_time(200)
    exchange_logs(rig.day, rig.night)
    assert [list_team_states(node.messenger)[0] for node in (rig.day, rig.night)] == ["active"] * 2


@pytest.mark.parametrize("has_private_message", [False, True])
def test_coordinator_answers_a_handhelds_callout(rig, has_private_message):
    if has_private_message:
        rig.alpha.send_message(rig.day, "Hello")
    notice_id = rig.send_callout(rig.alpha)
    rig.answer_callout(rig.day, 600)
    assert [answer.arrival_delay_s for answer in list_answers(rig.alpha.messenger.context, notice_id)] == [
        600
    ]


@pytest.mark.parametrize("remover", ["day", "alpha"])
def test_marker_that_another_coordinator_resends_is_one_marker(rig, remover):
    rig.alpha.is_online = False
    rig.day.send_message(rig.alpha, HAZARD, expiry_s=10)
    rig.advance_time(20)
    rig.alpha.is_online = True
    exchange_logs(rig.day, rig.night)
    resend_message(rig.night.messenger, rig.night.store.list_outbox()[0], rig.now_s)
    rig.advance_time(10)
    exchange_logs(rig.day, rig.night)
    assert len(list_marker_ids(rig.day)) == 1
    node = getattr(rig, remover)
    remove_marker(node.messenger, list_marker_ids(node)[0], rig.now_s)
    rig.advance_time(30)
    assert list_marker_ids(rig.day) == list_marker_ids(rig.alpha) == []


def test_marker_is_removed_at_each_of_its_recipients(rig):
    for member in rig.alpha, rig.bravo:
        rig.day.send_message(member, HAZARD)
    remove_marker(rig.day.messenger, list_marker_ids(rig.day)[0], rig.now_s)
    rig.advance_time(30)
    assert list_marker_ids(rig.alpha) == list_marker_ids(rig.bravo) == []


def test_refilled_coordinator_has_its_callout_and_its_answer(rig):
    notice_id = rig.send_callout(rig.day)
    rig.answer_callout(rig.night, 600)
    expected = [message.content for message in rig.night.store.list_inbox()]
    rig.night.database = create_memory_database()
    rig.night.restart_messenger()
    exchange_logs(rig.day, rig.night)
    assert [message.content for message in rig.night.store.list_inbox()] == expected
    assert [answer.arrival_delay_s for answer in list_answers(rig.night.messenger.context, notice_id)] == [
        600
    ]


def test_rows_that_an_earlier_release_omitted_or_backdated_are_corrected(rig):
    rig.alpha.messenger.send_message(COMMAND_RECIPIENT, "Glove found", rig.now_s)
    rig.send_callout(rig.day)
    exchange_logs(rig.day, rig.night)
    rig.night.database.executescript(
        "DELETE FROM counters; DELETE FROM inbox WHERE author IS NOT NULL; DELETE FROM urgent_messages;"
        " UPDATE inbox SET received_at_s = 1; UPDATE outbox SET created_at_s = 1"
    )
    rig.night.restart_messenger()
    rig.advance_time(1)
    assert list_timeline_rows(rig.night) == list_timeline_rows(rig.day)
    assert len(list_received_group_messages(rig.night.store)) == 1


def test_timeline_has_one_event_for_a_resent_callout_and_for_each_answer(rig):
    rig.alpha.is_online = False
    notice_id = rig.send_callout(rig.day, expiry_s=30)
    exchange_logs(rig.day, rig.night)
    GroupService(rig.night.messenger).resend_group_message(notice_id, rig.now_s)
    for delay_s in 600, None, 600:
        rig.answer_callout(rig.night, delay_s)
    rig.day.send_message(rig.night, "Call the helicopter", is_private=False)
    rig.advance_time(10)
    exchange_logs(rig.day, rig.night)
    assert [row.kind for row in list_timeline_rows(rig.night)] == ["callout", *["answer"] * 3, "message"]
    assert list_timeline_rows(rig.night) == list_timeline_rows(rig.day)


@pytest.mark.parametrize(
    ("content", "clock_error_s"),
    [
        ("Subject found", 5),
        (Location(46.5, 7.5), 5),
        ("Subject found", 0.5),
        (Location(46.5, 7.5), 0.5),
    ],
    ids=["text", "position", "subsecond", "position_within_a_second"],
)
def test_coordinators_agree_on_the_time_of_a_reception(rig, content, clock_error_s):
    rig.night.clock_error_s = clock_error_s
    rig.alpha.messenger.send_message(COMMAND_RECIPIENT, content, rig.now_s)
    rig.advance_time(10)
    exchange_logs(rig.day, rig.night)
    assert list_timeline_rows(rig.night) == list_timeline_rows(rig.day)


@pytest.mark.parametrize("coordinator_count", [2, 5])
def test_coordinators_with_nearly_equal_clocks_have_equal_reception_times(coordinator_count):
    simulation = create_command_district(coordinator_count)
    for index, node in enumerate(simulation.coordinators):
        node.host.utc_error_s = 0.15 * index
    for index in range(10):
        message_id = submit_message(simulation.handhelds[0], COMMAND_RECIPIENT, f"Text {index}")
        simulation.advance_time(30)
        messages = [find_logged_reception(node.store, message_id) for node in simulation.coordinators]
        assert len({message.received_at_s for message in messages}) == 1


@pytest.mark.parametrize(
    "content",
    ["Subject found", Location(46.5, 7.5)],
    ids=["text", "position_in_a_partition"],
)
def test_coordinators_that_logged_only_the_same_message_in_a_partition_agree_on_its_time(content):
    simulation = create_command_district()
    day, night = simulation.coordinators
    night.host.utc_error_s -= 300
    with patch.object(StreamReplica, "receive_datagram"):
        message_id = submit_message(simulation.handhelds[0], COMMAND_RECIPIENT, content)
        simulation.advance_time(60)
    simulation.advance_time(300)
    day_s, night_s = (find_logged_reception(node.store, message_id).received_at_s for node in (day, night))
    assert day_s == night_s


def test_coordinators_that_saved_different_copies_of_an_sos_agree_on_its_time():
    simulation = create_command_district()
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(night)
    sos = call_node(handheld, SosService(handheld.node.messenger).send_alert, None, expiry_s=20).message
    simulation.wait_until(lambda: day.store.select_inbox(""))
    simulation.crash_node(day)
    simulation.crash_node(simulation.gateways[0])
    simulation.wait_until(lambda: handheld.get_status(sos.message_id) == "failed")
    failed = handheld.store.get_outbox_message(sos.message_id)
    call_node(handheld, resend_message, handheld.node.messenger, failed)
    for node in simulation.gateways[0], night:
        simulation.restart_node(node)
    simulation.advance_time(300)
    simulation.restart_node(day)
    simulation.advance_time(600)
    (day_sos,), (night_sos,) = (node.store.select_inbox("") for node in (day, night))
    assert day_sos.received_at_s == night_sos.received_at_s


def send_failing_copies(rig, is_sos, listener_sets):
    """No proof returns. Each set of coordinators hears one copy, which is a resend after the first."""
    rig.drop_packets(lambda packet: packet.kind is PacketKind.PROOF)
    messenger, message = rig.alpha.messenger, None
    for listeners in listener_sets:
        for coordinator in rig.day, rig.night:
            coordinator.is_online = coordinator in listeners
        if message:
            message = resend_message(
                messenger, rig.alpha.store.get_outbox_message(message.message_id), rig.now_s
            )
        elif is_sos:
            message = SosService(messenger).send_alert(None, rig.now_s, expiry_s=20).message
        else:
            message = messenger.send_message(COMMAND_RECIPIENT, "Subject found", rig.now_s, expiry_s=20)
        rig.advance_time(30)


@pytest.mark.slow
@pytest.mark.parametrize("is_sos", [False, True])
@pytest.mark.parametrize("sender_error_s", [0, 3600])
@pytest.mark.parametrize("listeners", ["d n", "d dn", "dn n", "n d n", "d n d"])
def test_coordinators_agree_on_the_time_of_a_resent_message(rig, is_sos, sender_error_s, listeners):
    rig.alpha.clock_error_s, rig.night.clock_error_s = sender_error_s, 5
    coordinators = {"d": rig.day, "n": rig.night}
    send_failing_copies(rig, is_sos, [list(map(coordinators.get, names)) for names in listeners.split()])
    exchange_logs(rig.day, rig.night)
    (day_message,), (night_message,) = (node.store.select_inbox("") for node in coordinators.values())
    assert day_message.received_at_s == night_message.received_at_s


@pytest.mark.parametrize("is_sos", [False, True])
def test_resend_from_a_fast_clock_keeps_the_time_of_the_first_reception(rig, is_sos):
    rig.alpha.clock_error_s, resent_at_s = 3600, rig.get_utc_s() + 30
    send_failing_copies(rig, is_sos, [[rig.day], [rig.day]])
    exchange_logs(rig.day, rig.night)
    (day_message,), (night_message,) = (node.store.select_inbox("") for node in (rig.day, rig.night))
    assert day_message.received_at_s == night_message.received_at_s < resent_at_s
    contact = list_last_contacts(rig.night.messenger.context)[rig.alpha.identity.address]
    assert contact.heard_at_s >= resent_at_s


def test_coordinators_agree_on_the_reception_times_of_texts_of_any_length():
    simulation = create_command_district()
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    night.host.utc_error_s -= 300
    for size_bytes in range(60, 400, 20):
        message_id = submit_message(handheld, COMMAND_RECIPIENT, Random(1).randbytes(size_bytes).hex())
        simulation.advance_time(60)
        day_s, night_s = (
            find_logged_reception(node.store, message_id).received_at_s for node in (day, night)
        )
        assert day_s == night_s


@pytest.mark.parametrize("delimiter", ",;\t")
def test_no_delimiter_makes_a_formula_of_a_text(delimiter):
    line = _format_csv_row(("=1+1", "a;=3+3;", "b\n=4+4;", "c\t@5", 'd;"=6"', -46.5))
    cells = [cell for row in csv.reader(line.splitlines(), delimiter=delimiter) for cell in row]
    assert not [cell for cell in cells if cell.startswith(("=", "@"))] and line.endswith(",-46.5\r\n")


@pytest.mark.parametrize("latency_s", [1, 2])
def test_coordinator_on_a_slow_uplink_is_catching_up_until_it_has_the_log(latency_s):
    simulation = create_command_district(latency_s=latency_s)
    day, night = simulation.coordinators
    simulation.crash_node(night)
    order_id = submit_message(day, simulation.handhelds[0].address, "Return")
    simulation.advance_time(60)
    simulation.restart_node(night)
    simulation.wait_until(lambda: night.get_node_status()["incident_log"]["state"] != "catching_up")
    assert night.store.has_outbox_message(order_id)


@pytest.mark.parametrize(
    "fault",
    [
        "pause",
        pytest.param(
            "uplink_outage",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a partitioned author cannot know of the delivery"
            ),
        ),
    ],
)
def test_absent_author_does_not_fail_an_order_that_a_peer_has_delivered(fault):
    simulation = create_command_district()
    (author, peer), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(simulation.gateways[0])
    order_id = submit_message(author, handheld.address, "Return", expiry_s=150)
    simulation.advance_time(5)
    simulation.runner.start_fault(fault, author.name)
    simulation.restart_node(simulation.gateways[0])
    simulation.advance_time(160)
    if peer.get_status(order_id) != "delivered":
        pytest.fail("the peer did not take over")
    simulation.runner.end_fault(fault, author.name)
    while author.get_status(order_id) == "pending":
        simulation.advance_time(0.01)
    assert author.get_status(order_id) == "delivered"
    assert author.node.messenger.log.read_head().row_id == 2


def test_timeline_names_the_members_of_a_team_from_before_a_roster_merge(rig):
    save_team_before_merge(rig)
    address = rig.day.identity.address
    timeline = Timeline(
        rig.day.database, Incident(b"", "Search", 0, address, None, None, None), rig.roster, address
    )
    assert [event.text for event in timeline.generate_events()][1:] == ["Hasty (member-2, member-3)"]


def list_unreplaced_ids(coordinator):
    failures = coordinator.store.select_outbox("WHERE status = 'failed'")
    return {message.message_id for message in failures if not coordinator.store.find_replacement(message)}


@pytest.mark.parametrize("clock_error_s", [0, -3600])
@pytest.mark.parametrize("is_callout", [False, True])
def test_coordinators_agree_on_which_concurrent_resend_is_the_last(rig, is_callout, clock_error_s):
    rig.alpha.is_online = False
    if is_callout:
        rig.send_callout(rig.day, expiry_s=30)
    else:
        rig.day.send_message(rig.alpha, "Return", expiry_s=30)
    rig.advance_time(60)
    exchange_logs(rig.day, rig.night)
    (original_id,) = list_unreplaced_ids(rig.day)
    rig.night.clock_error_s = clock_error_s
    for coordinator in rig.day, rig.night:
        resend_message(coordinator.messenger, coordinator.store.get_outbox_message(original_id), rig.now_s)
    for coordinator in rig.day, rig.night, rig.night:
        rig.advance_time(60)
        exchange_logs(rig.day, rig.night)
        (last_id,) = list_unreplaced_ids(rig.day)
        assert list_unreplaced_ids(rig.night) == {last_id} != {original_id}
        last = coordinator.store.get_outbox_message(last_id)
        resend = resend_message(coordinator.messenger, last, rig.now_s)
        assert resend.status == "pending" and resend_message(coordinator.messenger, last, rig.now_s) == resend


def test_answer_of_a_member_that_had_only_the_broadcast_counts(rig):
    """The roster gained it after the call-out was saved, so it has no outbox entry."""
    members = [m for m in rig.day.messenger.context.list_other_members() if m.call_sign != "member-4"]
    notice = Notice(NoticeKind.CALLOUT, b"muster", "Muster")
    rig.day.messenger.start_group_notice(members, notice, rig.now_s, 3600, None)
    rig.charlie.messenger.send_message(COMMAND_RECIPIENT, Answer(b"must", 1200), rig.now_s)
    rig.advance_time(10)
    (answer,) = list_answers(rig.day.messenger.context, notice.notice_id)
    assert (answer.address, answer.arrival_delay_s) == (rig.charlie.identity.address, 1200)


def test_member_that_is_left_out_of_its_roster_team_has_the_same_team_everywhere():
    network = MemberNetwork(
        3, overrides={0: {"role": Role.COORDINATOR}, 1: {"team": "Ridge"}, 2: {"team": "Ridge"}}
    )
    base, kept, omitted = network.endpoints
    TeamService(base.messenger).save_team("Ridge", [kept.identity.address], "", network.now_s)
    network.advance_time(30)
    base_team, own_team = (list_assigned_members(node.messenger.context)[2].team for node in (base, omitted))
    assert own_team == base_team


def test_incident_that_two_shifts_both_open_is_one_and_closes_once(rig):
    first = open_incident(rig.day.messenger, "Lost hiker")
    rig.advance_time(60)
    second = open_incident(rig.night.messenger, "lost  hiker")
    exchange_logs(rig.day, rig.night)
    (merged,) = list_incidents(rig.night.store)
    assert merged[:7] == first[:7] and resolve_incident(rig.day.store, second.incident_id.hex()) == merged
    rig.advance_time(60)
    closed = close_incident(rig.night.messenger, merged)
    exchange_logs(rig.day, rig.night)
    assert list_incidents(rig.day.store) == [closed] and closed.closed_at_s == rig.get_utc_s()
    later = open_incident(rig.day.messenger, "Lost hiker")
    assert list_incidents(rig.day.store) == [later, closed]


def test_closure_of_an_incident_needs_no_entry_of_its_opening(rig):
    closed = close_incident(rig.day.messenger, open_incident(rig.day.messenger, "Lost hiker"))
    rig.night.messenger.log.merge_entries(list_log_bodies(rig.day.store)[-1:], rig.get_utc_s(), 0)
    assert list_incidents(rig.night.store) == [closed]


def test_removal_of_a_resent_marker_is_one_event_that_names_it(rig):
    rig.alpha.is_online = False
    rig.day.send_message(rig.alpha, HAZARD, expiry_s=10)
    rig.advance_time(20)
    rig.alpha.is_online = True
    exchange_logs(rig.day, rig.night)
    resend_message(rig.night.messenger, rig.night.store.list_outbox()[0], rig.now_s)
    remove_marker(rig.night.messenger, list_marker_ids(rig.night)[0], rig.now_s)
    removals = [row.text for row in list_timeline_rows(rig.night) if row.kind == "marker_removal"]
    assert removals == ["hazard at 46.50000, 7.50000 Cornice"]


@pytest.mark.parametrize(("outage_s", "is_delayed"), [(0, False), (900, True)])
def test_refilled_coordinator_marks_only_a_delayed_message_as_delayed(rig, outage_s, is_delayed):
    rig.day.has_route = False
    rig.day.send_message(rig.night, "Take over", is_private=False)
    rig.advance_time(outage_s)
    rig.day.has_route = True
    rig.advance_time(300)
    for _ in range(2):
        (message,) = rig.night.store.list_inbox()
        assert create_inbox_record(message, "command")["is_delayed"] == is_delayed
        rig.night.database = create_memory_database()
        rig.night.restart_messenger()
        exchange_logs(rig.day, rig.night)
