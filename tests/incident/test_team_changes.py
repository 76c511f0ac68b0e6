"""Team changes at a coordinator whose log lacks a peer's last change."""

from contextlib import suppress
from random import Random

import pytest
from support.command import exchange_logs
from support.messaging import MemberNetwork

from ridgemesh.core.errors import NotFoundError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.assignments import (
    encode_members,
    list_assigned_members,
    list_teammates,
    read_assignment,
    read_team,
    read_team_names,
)
from ridgemesh.incident.team_changes import TEAM_EXPIRY_S, TeamService
from ridgemesh.incident.team_snapshot import TeamSnapshot
from ridgemesh.incident.timeline import Timeline
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, NoticeKind
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.messaging.store.incidents import Incident
from ridgemesh.messaging.versioned.kinds import TeamField
from ridgemesh.messaging.versioned.team_notices import create_team_notice


class TeamRig(MemberNetwork):
    """Both coordinators know that Hasty is alpha and bravo. Their logs are exchanged only on request."""

    def __init__(self, night_clock_error_s=0, roster_team=""):
        overrides = 2 * [{"role": Role.COORDINATOR}] + 4 * [{"team": roster_team}]
        super().__init__(6, overrides=dict(enumerate(overrides)))
        self.day, self.night, self.alpha, self.bravo, self.charlie, self.delta = self.endpoints
        self.night.clock_error_s = night_clock_error_s
        self.save_team(self.day, "Hasty", [self.alpha, self.bravo], "Sweep")
        exchange_logs(self.day, self.night)

    def save_team(self, coordinator, name, members=None, text=None):
        addresses = members and [member.identity.address for member in members]
        TeamService(coordinator.messenger).save_team(name, addresses, text, self.now_s)
        self.advance_time(30)

    def disband_team(self, coordinator):
        TeamService(coordinator.messenger).disband_team("Hasty", self.now_s)
        self.advance_time(30)

    def get_status(self, coordinator, member):
        return TeamSnapshot(coordinator.messenger.context).get_status(member.identity.address)


def get_text(member, coordinator=None):
    context = (coordinator or member).messenger.context
    name = read_team_names(context).get(member.identity.address)
    return name and read_team(context, name).get_text(TeamField.ASSIGNMENT)


def count_teammates(member):
    return len(list_teammates(member.messenger.context))


@pytest.mark.slow
@pytest.mark.parametrize("expected_text", ["Stop", None], ids=["assignment", "disbandment"])
@pytest.mark.parametrize("change", ["move", "removal", "addition", "two_additions"])
def test_change_of_other_members_does_not_undo_a_peers_order(change, expected_text):
    rig = TeamRig()
    if expected_text:
        rig.save_team(rig.day, "Hasty", text=expected_text)
    else:
        rig.disband_team(rig.day)
    if change == "move":
        rig.save_team(rig.night, "Medical", [rig.bravo])
    elif change == "removal":
        rig.save_team(rig.night, "Hasty", [rig.alpha])
    else:
        members = [rig.alpha, rig.bravo, rig.charlie]
        rig.save_team(rig.night, "Hasty", members)
        assert get_text(rig.charlie) == "Sweep"
        if change == "two_additions":
            rig.save_team(rig.night, "Hasty", [*members, rig.delta])
    assert get_text(rig.alpha) == expected_text
    assert rig.get_status(rig.night, rig.alpha) == "outdated"
    exchange_logs(rig.day, rig.night)
    for coordinator in rig.day, rig.night:
        assert get_text(rig.alpha, coordinator) == expected_text


def test_stated_text_prevails_even_if_the_stale_log_has_the_same():
    rig = TeamRig()
    rig.save_team(rig.day, "Hasty", text="Stop")
    rig.save_team(rig.night, "Hasty", [rig.alpha, rig.charlie], "Sweep")
    assert (get_text(rig.alpha), rig.get_status(rig.night, rig.alpha)) == ("Sweep", "delivered")


def test_successive_changes_of_members_reach_everyone():
    rig = TeamRig()
    for members in [rig.alpha, rig.bravo, rig.charlie], [rig.alpha, rig.charlie], [rig.delta, rig.alpha]:
        rig.save_team(rig.day, "Hasty", members)
        states = {(get_text(m), count_teammates(m), rig.get_status(rig.day, m)) for m in members}
        assert states == {("Sweep", len(members) - 1, "delivered")}


def test_list_of_members_merges_with_a_peers_assignments_whatever_the_clocks():
    rig = TeamRig(night_clock_error_s=-600)
    rig.save_team(rig.day, "Hasty", text="Stop")
    rig.save_team(rig.day, "Hasty", text="Sweep")
    rig.save_team(rig.night, "Hasty", [rig.alpha, rig.bravo, rig.charlie])
    assert (count_teammates(rig.alpha), rig.get_status(rig.night, rig.alpha)) == (2, "delivered")


def test_ignored_list_of_members_is_outdated_and_can_be_repeated():
    rig = TeamRig(night_clock_error_s=-600)
    rig.save_team(rig.day, "Hasty", [rig.alpha])
    rig.save_team(rig.day, "Hasty", [rig.alpha, rig.bravo])
    rig.save_team(rig.night, "Hasty", [rig.alpha, rig.bravo, rig.charlie])
    assert rig.get_status(rig.night, rig.alpha) == "outdated"
    rig.save_team(rig.night, "Hasty")
    assert (count_teammates(rig.alpha), rig.get_status(rig.night, rig.alpha)) == (2, "delivered")


def test_ignored_release_is_outdated_and_can_be_repeated():
    rig = TeamRig(night_clock_error_s=-600)
    rig.save_team(rig.day, "Hasty", text="Stop")
    rig.save_team(rig.day, "Hasty", text="Go on")
    rig.disband_team(rig.night)
    assert (get_text(rig.alpha), rig.get_status(rig.night, rig.alpha)) == ("Go on", "outdated")
    rig.disband_team(rig.night)
    exchange_logs(rig.day, rig.night)
    assert [read_team_names(node.messenger.context) for node in rig.endpoints] == [{}] * 6


def list_timeline_texts(rig, search):
    address = rig.day.identity.address
    incident = Incident(b"", "Search", 0, address, None, None, None)
    timeline = Timeline(rig.day.database, incident, rig.roster, address, search)
    return [event.text for event in timeline.generate_events()]


def test_timeline_names_the_team_and_the_members_of_each_release():
    rig = TeamRig()
    rig.save_team(rig.day, "Dogs", [rig.charlie, rig.delta])
    for name in "Hasty", "Dogs":
        TeamService(rig.day.messenger).disband_team(name, rig.now_s)
    assert sorted(list_timeline_texts(rig, "left")) == [
        "Left the team Dogs (member-4, member-5)",
        "Left the team Hasty (member-2, member-3)",
    ]


def test_timeline_does_not_name_a_disbanded_team_for_a_departure_from_a_roster_team():
    rig = TeamRig(roster_team="Ridge")
    rig.disband_team(rig.day)
    rig.save_team(rig.day, "Ridge", [rig.charlie, rig.delta])
    assert list_timeline_texts(rig, "left") == ["Left the team Hasty (member-2, member-3)", "Left the team"]


@pytest.mark.slow
def test_timeline_names_the_team_of_a_release_that_is_repeated_after_a_failure():
    rig = TeamRig()
    rig.alpha.is_online = False
    rig.disband_team(rig.day)
    rig.advance_time(TEAM_EXPIRY_S)
    rig.disband_team(rig.day)
    assert list_timeline_texts(rig, "left")[1:] == ["Left the team Hasty (member-2)"]


def test_timeline_search_treats_the_separators_of_a_call_sign_alike():
    assert list_timeline_texts(TeamRig(), "Member_3") == ["Hasty (member-2, member-3) Sweep"]


@pytest.mark.parametrize("repair", ["repetition", "addition", "move"])
def test_added_members_old_text_does_not_become_the_teams_assignment(repair):
    rig = TeamRig()
    rig.save_team(rig.day, "Hasty", text="Stop")
    rig.save_team(rig.night, "Hasty", [rig.alpha, rig.bravo, rig.charlie])
    exchange_logs(rig.day, rig.night)
    for coordinator in rig.day, rig.night:
        assert (get_text(rig.charlie, coordinator), rig.get_status(coordinator, rig.charlie)) == (
            "Stop",
            "outdated",
        )
    if repair == "repetition":
        rig.save_team(rig.night, "Hasty")
    elif repair == "addition":
        rig.save_team(rig.night, "Hasty", [rig.alpha, rig.bravo, rig.charlie, rig.delta])
    else:
        rig.save_team(rig.night, "Medical", [rig.bravo])
    for member in rig.alpha, rig.charlie:
        assert (get_text(member), rig.get_status(rig.night, member)) == ("Stop", "delivered")


@pytest.mark.parametrize("notice_duration_s", [0, 0.4])
def test_each_change_of_members_is_one_event_in_the_timeline(monkeypatch, notice_duration_s):
    rig, send_notice = TeamRig(), TeamService._send_notice

    def send_slowly(*arguments):
        send_notice(*arguments)
        rig.day.clock_error_s += notice_duration_s

    monkeypatch.setattr(TeamService, "_send_notice", send_slowly)
    for count in 3, 4:
        rig.save_team(rig.day, "Hasty", rig.endpoints[2 : 2 + count])
    assert [text.count("member") for text in list_timeline_texts(rig, "Hasty")] == [2, 3, 4]


def test_later_list_of_members_prevails():
    rig = TeamRig()
    for members in [[rig.alpha], [rig.alpha, rig.bravo]] * 2:
        rig.save_team(rig.day, "Hasty", members)
    rig.save_team(rig.night, "Hasty", [rig.alpha, rig.bravo, rig.charlie])
    assert count_teammates(rig.alpha) == 2


def list_concurrent_orders(node):
    context = node.messenger.context
    values = read_team(context, "Hasty").list_overridden_values(TeamField.ASSIGNMENT)
    return [(value.data, context.find_value_author(value).call_sign) for value in values]


def test_concurrent_orders_are_shown_as_concurrent_until_a_coordinator_settles_them():
    rig = TeamRig()
    nodes = rig.day, rig.night, rig.alpha
    rig.save_team(rig.day, "Hasty", text="Stop")
    rig.save_team(rig.night, "Hasty", text="Descend")
    exchange_logs(rig.day, rig.night)
    assert [get_text(rig.alpha, node) for node in nodes] == ["Descend"] * 3
    assert list(map(list_concurrent_orders, nodes)) == [[("Stop", "member-0")]] * 3
    rig.save_team(rig.day, "Hasty")
    exchange_logs(rig.day, rig.night)
    assert [(get_text(rig.alpha, node), list_concurrent_orders(node)) for node in nodes] == [
        ("Descend", [])
    ] * 3


def assign_concurrent_teams_with_a_slow_clock():
    rig = TeamRig(night_clock_error_s=-300)
    rig.save_team(rig.day, "North", [rig.charlie], "North gully")
    rig.save_team(rig.night, "South", [rig.charlie], "South gully")
    exchange_logs(rig.day, rig.night)
    return rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only wall clocks rank concurrent changes")
def test_later_concurrent_change_from_a_slow_clock_is_in_force():
    assert get_text(assign_concurrent_teams_with_a_slow_clock().charlie) == "South gully"


def test_concurrent_change_from_a_slow_clock_prevails_when_repeated():
    rig = assign_concurrent_teams_with_a_slow_clock()
    rig.save_team(rig.night, "South", [rig.charlie], "South gully")
    exchange_logs(rig.day, rig.night)
    assert {get_text(rig.charlie, node) for node in (rig.day, rig.night, rig.charlie)} == {"South gully"}


def test_countermand_prevails_with_a_slow_clock_and_if_it_arrives_first():
    rig = TeamRig(night_clock_error_s=-86_400)
    rig.day.has_route = False
    rig.save_team(rig.day, "Hasty", text="Enter")
    exchange_logs(rig.day, rig.night)
    rig.save_team(rig.night, "Hasty", text="Stop")
    rig.day.has_route = True
    rig.advance_time(300)
    assert (get_text(rig.alpha), list_concurrent_orders(rig.alpha)) == ("Stop", [])
    messages = list_conversation_messages(rig.alpha.store, COMMAND_RECIPIENT)
    assert [message.content.text for message in messages if message.author] == ["Stop", "Enter", "Sweep"]


def test_order_of_a_coordinator_with_an_old_disk_prevails_over_its_lost_ones():
    rig = TeamRig()
    old_disk = rig.day.database.serialize()
    for text in "Stop", "Enter":
        rig.save_team(rig.day, "Hasty", text=text)
    rig.day.database.deserialize(old_disk)
    rig.day.restart_messenger()
    rig.save_team(rig.day, "Hasty", text="Descend")
    assert (get_text(rig.alpha), rig.get_status(rig.day, rig.alpha)) == ("Descend", "delivered")


def test_handheld_cannot_forge_a_record():
    rig = TeamRig()
    member, team = read_assignment(rig.alpha.messenger.context)
    forged = create_team_notice(member, team.write(TeamField.ASSIGNMENT, "Go home", bytes(6), 2**48))
    recipients = [COMMAND_RECIPIENT, rig.bravo.identity.address, rig.day.identity.address]
    rig.alpha.messenger.send_notice(recipients, forged, rig.now_s, 600, False)
    rig.advance_time(30)
    assert [get_text(rig.bravo, node) for node in (rig.day, rig.night, rig.bravo)] == ["Sweep"] * 3
    rig.save_team(rig.day, "Hasty", text="Stop")
    assert (get_text(rig.bravo), rig.get_status(rig.day, rig.bravo)) == ("Stop", "delivered")


def test_member_returns_to_its_roster_team_when_the_team_that_replaced_it_ends():
    rig = TeamRig(roster_team="Ridge")

    def list_teams():
        contexts = (node.messenger.context for node in (rig.day, rig.delta))
        return [list_assigned_members(context)[-1].team for context in contexts]

    rig.save_team(rig.day, "Ridge", [rig.charlie])
    assert list_teams() == ["", ""]
    rig.save_team(rig.day, "Hasty", [rig.charlie])
    assert list_teams() == ["Ridge", "Ridge"]


@pytest.mark.parametrize("seed", range(3))
def test_any_changes_in_a_partition_converge_and_one_repetition_of_each_team_delivers_them(seed):
    random = Random(seed)
    rig = TeamRig(night_clock_error_s=random.choice([-900, 0, 900]), roster_team="Ridge")
    handhelds = rig.endpoints[2:]
    for _ in range(12):
        coordinator, name = random.choice(rig.endpoints[:2]), random.choice(["Hasty", "Dogs", "Ridge"])
        if random.random() < 0.2:
            with suppress(NotFoundError):
                TeamService(coordinator.messenger).disband_team(name, rig.now_s)
        else:
            members = random.sample(handhelds, random.randint(1, 3))
            rig.save_team(coordinator, name, members, random.choice([None, "Stop", "Sweep"]))
        if random.random() < 0.2:
            exchange_logs(rig.day, rig.night)
    rig.advance_time(300)
    exchange_logs(rig.day, rig.night)
    names = read_team_names(rig.day.messenger.context)
    assert names == read_team_names(rig.night.messenger.context)
    for name in sorted(set(names.values())):
        rig.save_team(rig.day, name)
    rig.advance_time(300)
    for member in handhelds:
        name = names.get(member.identity.address)
        expected = {address: name for address in names if names[address] == name}
        assert read_team_names(member.messenger.context) == expected
        assert get_text(member) == get_text(member, rig.day)
        assert not name or rig.get_status(rig.day, member) == "delivered"


def test_pending_notices_of_schema_7_are_delivered_and_a_later_change_supersedes_them():
    rig = TeamRig()
    members, notice_number = [rig.charlie, rig.delta], int(rig.get_utc_s() + 500) << 16
    rig.day.has_route = False
    # The second one only adds a member, and so raises the last bytes of the id for the first.
    for recipient, count, step in (rig.charlie, 1, 7), (rig.charlie, 2, 90), (rig.delta, 2, 2**16):
        listed = encode_members([rig.roster.read_record(member.short_address) for member in members[:count]])
        notice = Notice(
            NoticeKind.TEAM, (notice_number + step).to_bytes(6), "Track", team="Dogs", members=listed
        )
        rig.day.messenger.send_notice(
            [recipient.identity.address], notice, rig.now_s, 3600, False, is_shared=True
        )
    rig.day.database.execute("DELETE FROM records")
    rig.day.store.merge_saved_records()

    def list_states():
        return [(get_text(m), count_teammates(m), rig.get_status(rig.day, m)) for m in members]

    assert list_states() == [(None, 0, "pending")] * 2
    rig.day.has_route = True
    rig.advance_time(120)
    assert list_states() == [("Track", 1, "delivered")] * 2
    rig.save_team(rig.day, "Dogs", text="Stop")
    assert list_states() == [("Stop", 1, "delivered")] * 2
    assert len(read_team(rig.charlie.messenger.context, "Dogs").get_values(TeamField.ASSIGNMENT)) == 1
