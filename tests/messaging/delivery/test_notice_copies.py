"""Which copies of a notice are one message, and what each of them adds to it."""

from dataclasses import replace
from itertools import permutations
from random import Random

import pytest
from support.messaging import MemberNetwork
from support.simulation import call_node, create_simulation

from ridgemesh.crypto.roster import Role
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Notice, NoticeKind, get_notice
from ridgemesh.messaging.notices import resend_notice
from ridgemesh.messaging.store.conversations import list_conversation_messages, list_conversations
from ridgemesh.testbed.sim.host import create_memory_database

LONG_TEXT = Random(0).randbytes(100).hex()


@pytest.fixture
def network():
    return MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})


@pytest.mark.parametrize("kinds", list(permutations(["private", "truncated", "shared"], 2)), ids=" ".join)
def test_copies_of_an_sos_make_one_complete_row_in_any_order(network, sender, recipient, kinds):
    shared_ids = {}
    for kind in kinds:
        notice = Notice(NoticeKind.SOS, b"alert1", LONG_TEXT[:20] if kind == "truncated" else LONG_TEXT)
        address = recipient.identity.address if kind == "private" else COMMAND_RECIPIENT
        (copy,) = sender.messenger.send_notice([address], notice, network.now_s, 3600, True)
        network.advance_time(10)
        assert sender.get_message_status(copy) == "delivered"
        shared_ids[kind] = copy.message_id
    (message,) = recipient.store.list_inbox()
    assert (get_notice(message).text, message.is_to_command) == (LONG_TEXT, True)
    assert message.message_id == shared_ids.get("shared", shared_ids.get("truncated"))
    assert list_conversations(recipient.store) == [(sender.identity.address, True, 1, message)]
    assert recipient.events[-1].message == message


def test_each_coordinators_acknowledgement_is_saved_once(network, sender):
    notice_id = get_notice(SosService(sender.messenger).send_alert(None, network.now_s).message).notice_id
    network.advance_time(10)
    for coordinator in network.endpoints[1:]:
        alert = SosService(coordinator.messenger).acknowledge_alert(notice_id, network.now_s)
        recipients = [sender.identity.address]
        resend_notice(coordinator.messenger, alert.acknowledgements[0], recipients, network.now_s)
        network.advance_time(10)
    authors = [message.author for message in sender.store.list_inbox(after_row_id=0)]
    assert authors == [coordinator.identity.address for coordinator in network.endpoints[1:]]


def test_fragmented_sos_reaches_the_next_shift_through_a_gateway():
    simulation = create_simulation(coordinator_count=2, startup_s=190, backbone={"announces_per_s": 0.1})
    (day, night), handheld = simulation.coordinators, simulation.handhelds[0]
    simulation.crash_node(night)
    alert = call_node(handheld, SosService(handheld.node.messenger).send_alert, None, text=LONG_TEXT)
    simulation.wait_until(lambda: handheld.get_status(alert.message.message_id) == "delivered")
    simulation.crash_node(day)
    simulation.crash_node(handheld)
    simulation.restart_node(night)
    simulation.wait_until(night.list_inbox_contents, timeout_s=60)


def test_assignment_that_loses_is_listed_before_the_one_in_force(network, sender):
    for coordinator, version, text in zip(network.endpoints[1:], (2, 1), ("STOP", "Enter"), strict=True):
        notice = Notice(NoticeKind.TEAM, version.to_bytes(6), text, team="Hasty")
        coordinator.messenger.send_notice(
            [sender.identity.address], notice, network.now_s, 60, False, is_shared=True
        )
        network.advance_time(30)
    messages = list_conversation_messages(sender.store, COMMAND_RECIPIENT)
    assert [(m.content.text, m.is_late) for m in messages if m.author] == [("STOP", False), ("Enter", True)]


@pytest.mark.parametrize("kind", sorted({*NoticeKind} - {NoticeKind.SOS_OPEN}))
@pytest.mark.parametrize(
    "change",
    [{"text": "Other"}, {"team": "Dogs"}, {"location": Location(46.5, 7.5)}, {"fix_age_s": 9}],
    ids=lambda change: next(iter(change)),
)
def test_proven_notice_is_saved_if_any_field_differs(network, sender, recipient, kind, change):
    first = Notice(kind, b"notice", "Sweep", Location(46, 7), 5, "Hasty")
    notices = [first, replace(first, **change)]
    assert send_notices(network, recipient, sender, notices) == notices


def test_proven_team_notice_is_saved_if_only_its_members_differ(network, sender, recipient):
    notices = [Notice(NoticeKind.TEAM, b"notice", team="Hasty", members=bytes([0, 1, 0, n])) for n in (2, 3)]
    assert send_notices(network, recipient, sender, notices) == notices


@pytest.mark.parametrize("kind", ["sos_ack", "sos_cancel", "sos_close", "team", "marker_removal"])
def test_equal_notices_are_two_messages_and_their_resends_are_none(network, sender, recipient, kind):
    notices = [Notice(NoticeKind(kind), b"notice")] * 2
    assert send_notices(network, recipient, sender, notices) == notices


def send_notices(network, author, handheld, notices):
    """Send `notices` in one second, resend them, and return what `handheld` has saved."""
    addresses, messenger = [handheld.identity.address], author.messenger
    handheld.messenger.send_notice([COMMAND_RECIPIENT], Notice(NoticeKind.SOS, b"notice"), 0, 600, True)
    network.advance_time(10)
    messages = [
        messenger.send_notice(addresses, n, network.now_s, 600, False, is_shared=True)[0] for n in notices
    ]
    network.advance_time(60)
    messages += [resend_notice(messenger, message, addresses, network.now_s)[0] for message in messages]
    network.advance_time(60)
    assert {author.get_message_status(message) for message in messages} == {"delivered"}
    return [message.content for message in handheld.store.list_inbox(after_row_id=0)]


def test_repeated_acknowledgement_of_a_coordinator_that_lost_its_disk_is_saved(network, sender, recipient):
    alert = SosService(sender.messenger).send_alert(None, network.now_s).message
    message_ids = []
    for _ in range(2):
        network.advance_time(200)  # The second time, the SOS returns as a repetition.
        acknowledged = SosService(recipient.messenger).acknowledge_alert(
            alert.content.notice_id, network.now_s
        )
        network.advance_time(30)
        assert recipient.get_message_status(acknowledged.acknowledgements[0]) == "delivered"
        message_ids.append(acknowledged.acknowledgements[0].message_id)
        recipient.database = create_memory_database()
        recipient.restart_messenger()
        network.advance_time(1000)
    assert [message.message_id for message in sender.store.list_inbox(after_row_id=0)] == message_ids


def test_position_completes_a_copy_of_an_sos_that_lacked_it(network, sender, recipient):
    notices = [Notice(NoticeKind.SOS, b"notice"), Notice(NoticeKind.SOS, b"notice", location=Location(46, 7))]
    assert send_notices(network, recipient, sender, notices) == notices[1:]
