"""Conversations, positions, team states, group messages and SOS alerts, in virtual time."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.messaging import MemberNetwork

from ridgemesh.core.errors import InputError, MalformedPacketError, StorageError
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.roster_format import NAME_BYTES_MAX
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.team_status import INACTIVE_AFTER_S, LastContact, list_team_statuses
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record, parse_record
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    TEXT_BYTES_MAX,
    InboxMessage,
    Location,
    Notice,
    NoticeKind,
    get_notice,
)
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store import conversations, positions
from ridgemesh.messaging.store.notices import list_deliveries

SUMMIT = Location(46.55832, 7.83521, 2140, 5)
ALPHA, BRAVO, CHARLIE, REVOKED, BASE, AIR_DESK = range(6)


@pytest.fixture
def network():
    return MemberNetwork(
        member_count=6,
        revoked_indexes=[REVOKED],
        overrides={
            **{index: {"team": "Ridge"} for index in (ALPHA, BRAVO, REVOKED)},
            **{index: {"role": Role.COORDINATOR} for index in (BASE, AIR_DESK)},
        },
    )


@pytest.fixture
def services(network):
    return [SosService(endpoint.messenger) for endpoint in network.endpoints]


def send_alert(network, **options):
    endpoint = network.endpoints[ALPHA]
    position = positions.Position(endpoint.identity.address, SUMMIT, network.get_utc_s() - 90)
    alert = SosService(endpoint.messenger).send_alert(position, network.now_s, **options)
    return get_notice(alert.message).notice_id


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.sampled_from(sorted({*NoticeKind} - {NoticeKind.SOS_OPEN})),
    st.text(max_size=40) | st.just("meet at the trailhead"),
    st.sampled_from([None, SUMMIT, Location(-90, 180, 20_000, 9000)]),
    st.text(max_size=12),
)
def test_notice_round_trips(kind, text, location, team):
    record = MessageRecord(
        7, 9, True, Notice(kind, b"abcdef", text, location, 70_000 if location else 0, team)
    )
    assert parse_record(encode_record(record)) == record


def test_truncated_notice_is_malformed():
    encoded = encode_record(MessageRecord(7, 9, True, Notice(NoticeKind.SOS, location=SUMMIT, team="Ridge")))
    for size in range(len(encoded)):
        with pytest.raises(MalformedPacketError):
            parse_record(encoded[:size])


def test_largest_notice_is_delivered(network, sender, recipient):
    notice = Notice(
        NoticeKind.SOS, b"abcdef", "\0" * TEXT_BYTES_MAX, Location(1, 2, 20_000), 5, "t" * NAME_BYTES_MAX
    )
    sender.messenger.send_notice([recipient.identity.address], notice, network.now_s, 600, True)
    network.advance_time(300)
    assert recipient.list_event_contents("shown") == [notice]


def test_acknowledgement_of_a_named_recipient_reaches_sender_and_other_coordinators(network, services):
    coordinators = [network.endpoints[index].identity.address for index in (BASE, AIR_DESK)]
    notice_id = send_alert(network, text="Rockfall", recipients=coordinators)
    network.advance_time(10)
    assert [len(service.list_alerts()) for service in services] == [1, 0, 0, 0, 1, 1]
    alert = services[ALPHA].get_alert(notice_id)
    assert (alert.state, [message.status for message in alert.deliveries]) == ("open", ["delivered"] * 2)
    (position,) = positions.list_newest_positions(network.endpoints[BASE].store)
    assert (position.location, position.fixed_at_s) == (SUMMIT, network.get_utc_s() - 100)

    for _ in range(2):
        services[BASE].acknowledge_alert(notice_id, network.now_s)
    network.endpoints[BASE].restart_messenger()
    network.advance_time(10)
    assert len(network.endpoints[BASE].store.list_outbox()) == 2
    for service in services[ALPHA], services[BASE], services[AIR_DESK]:
        (acknowledgement,) = service.get_alert(notice_id).acknowledgements
        assert service.get_author(acknowledgement) == network.endpoints[BASE].identity.address


def test_cancellation_that_arrives_before_its_alert_applies(network, services):
    network.drop_packets(lambda packet: network.now_s < 1)
    notice_id = send_alert(network)
    network.advance_time(2)
    services[ALPHA].cancel_alert(notice_id, network.now_s)
    network.advance_time(60)
    assert [notice.kind for notice in network.endpoints[BASE].list_event_contents("shown")] == [
        "sos_cancel",
        "sos",
    ]
    assert [alert.state for alert in services[BASE].list_alerts()] == ["cancelled"]


def test_only_the_sender_cancels_and_only_a_recipient_acknowledges(network, services):
    notice_id = send_alert(network)
    base_address = network.endpoints[BASE].identity.address
    network.endpoints[BRAVO].messenger.send_notice(
        [base_address], Notice(NoticeKind.SOS_CANCEL, notice_id), 0, 60, True
    )
    network.advance_time(10)
    assert services[BASE].get_alert(notice_id).state == "open"
    with pytest.raises(InputError, match="only its sender"):
        services[BASE].cancel_alert(notice_id, network.now_s)
    with pytest.raises(InputError, match="only a recipient"):
        services[ALPHA].acknowledge_alert(notice_id, network.now_s)


def test_open_alert_is_listed_beyond_the_page_limit(network, services):
    notice_ids = []
    for _ in range(3):
        notice_ids.append(send_alert(network))
        network.advance_time(10)
    services[BASE].acknowledge_alert(notice_ids[1], network.now_s)
    network.advance_time(10)
    for service in services[ALPHA], services[BASE]:
        assert [get_notice(alert.message).notice_id for alert in service.list_alerts(1)] == notice_ids[::-2]


def test_resent_alert_does_not_replace_a_newer_own_position(network, sender, recipient):
    network.drop_packets(lambda packet: True)
    send_alert(network, expiry_s=60)
    network.advance_time(70)
    sender.send_message(recipient, Location(47, 8))
    resend_message(sender.messenger, sender.store.list_outbox()[-1], network.now_s)
    assert sender.messenger.context.find_own_position().location == Location(47, 8)


def test_point_of_interest_goes_to_an_outsider_as_text(sender):
    message = sender.messenger.send_message(bytes(16), Location(46.5, 7.25, 2140), 0, is_point=True)
    assert message.content == "Point of interest: 46.50000, 7.25000, altitude 2140 m"


def test_idempotency_key_identifies_one_notice(network, sender):
    assert send_alert(network, idempotency_key="key") == send_alert(network, idempotency_key="key")
    assert len(sender.store.list_outbox()) == 1
    with pytest.raises(InputError, match="different message"):
        send_alert(network, text="other", idempotency_key="key")


def test_group_message_is_saved_for_all_members_or_none(network):
    base = network.endpoints[BASE]
    base.database.execute(
        "CREATE TRIGGER fail BEFORE INSERT ON outbox WHEN (SELECT count(*) FROM outbox) = 2"
        " BEGIN SELECT RAISE(ABORT, 'disk full'); END"
    )
    with pytest.raises(StorageError, match="disk full"):
        GroupService(base.messenger).send_group_message(None, "Stand down", network.now_s)
    network.advance_time(60)
    assert (
        base.store.list_outbox()
        == network.transmissions
        == conversations.list_conversations(base.store)
        == []
    )


def test_copies_of_a_notice_are_stored_as_returned_and_fail_in_one_commit(network, sender):
    sender.has_route = False
    recipients = [network.endpoints[index].identity.address for index in (BRAVO, BASE, AIR_DESK)]
    notice = Notice(NoticeKind.SOS, b"abcdef", "Rockfall", SUMMIT, 5, "Ridge")
    messages = sender.messenger.send_notice(recipients, notice, 0, 60, True)
    assert sender.store.list_outbox(after_row_id=0) == messages
    statements = []
    sender.database.set_trace_callback(statements.append)
    network.advance_time(61)
    assert (sender.list_event_contents("failed"), statements.count("COMMIT")) == ([notice] * 3, 1)


def test_callout_lists_missing_members_and_is_resent_only_to_them(network):
    base = network.endpoints[BASE]
    groups = GroupService(base.messenger)
    network.drop_packets(lambda packet: packet.destination == BRAVO + 1 and network.now_s < 70)
    notice = get_notice(groups.send_group_message("Ridge", "Muster", 0, is_callout=True, expiry_s=60).message)
    network.advance_time(70)
    assert {message.recipient: message.status for message in list_deliveries(base.store, notice)} == {
        network.endpoints[ALPHA].identity.address: "delivered",
        network.endpoints[BRAVO].identity.address: "failed",
    }
    for _ in range(2):
        assert groups.resend_group_message(notice.notice_id, network.now_s)[1:] == (2, 1)
    network.advance_time(10)
    assert [group_message[1:] for group_message in groups.list_group_messages()] == [(2, 2)]
    callout_counts = [
        len(conversations.list_urgent_messages(endpoint.store)) for endpoint in network.endpoints
    ]
    assert callout_counts == [1, 1, 0, 0, 0, 0]
    assert groups.send_group_message(None, "Stand down", network.now_s).member_count == 4


def test_failed_text_is_resent_once(network, sender, recipient):
    network.drop_packets(lambda packet: network.now_s < 70)
    message = sender.send_message(recipient, "Radio check", expiry_s=60)
    with pytest.raises(InputError, match="only a failed message"):
        resend_message(sender.messenger, message, network.now_s)
    network.advance_time(70)
    for _ in range(2):
        resend_message(sender.messenger, sender.store.get_outbox_message(message.message_id), network.now_s)
    network.advance_time(10)
    assert [message.status for message in sender.store.list_outbox()] == ["delivered", "failed"]


@pytest.mark.parametrize("text", ["Muster", "\u0710\u0790" * 100], ids=["short", "fragmented"])
@pytest.mark.parametrize("is_callout", [False, True])
def test_resend_keeps_its_date_and_is_shown_once(network, text, is_callout):
    base, members = network.endpoints[BASE], network.endpoints[:2]
    written_at_s = network.get_utc_s()
    network.drop_packets(lambda packet: packet.kind is PacketKind.PROOF or packet.destination == BRAVO + 1)
    if is_callout:
        GroupService(base.messenger).send_group_message("Ridge", text, 0, is_callout=True, expiry_s=60)
    else:
        for member in members:
            base.send_message(member, text, expiry_s=60)
    network.advance_time(3600)
    network.drop_packets(lambda packet: False)
    GroupService(base.messenger).send_group_message("Ridge", "Stand down", network.now_s)
    network.advance_time(10)
    for message in base.store.list_outbox(status="failed"):
        resend_message(base.messenger, message, network.now_s)
    network.advance_time(10)
    assert len(base.store.list_outbox(status="delivered")) == 4
    for member, is_late in zip(members, (False, True), strict=True):
        newest, resent = conversations.list_conversation_messages(member.store, COMMAND_RECIPIENT)
        assert (newest.content.text, resent.created_at_s, resent.is_late) == (
            "Stand down",
            written_at_s,
            is_late,
        )
        assert len(conversations.list_urgent_messages(member.store)) == is_callout


def test_conversation_merges_directions_and_counts_unread_texts(network, sender, recipient):
    for source, destination, content in [
        (sender, recipient, "one"),
        (recipient, sender, "two"),
        (sender, recipient, "three"),
        (sender, recipient, SUMMIT),
    ]:
        source.send_message(destination, content)
        network.advance_time(10)
    store, peer = recipient.store, sender.identity.address
    three, two = conversations.list_conversation_messages(store, peer, limit=2)
    (one,) = conversations.list_conversation_messages(
        store, peer, before_inbox_row_id=three.row_id, before_outbox_row_id=two.row_id
    )
    assert [message.content for message in (one, two, three)] == ["one", "two", "three"]
    assert conversations.list_conversations(store) == [(peer, False, 2, three)]
    for row_id, unread_count in (one.row_id, 1), (three.row_id, 0), (one.row_id, 0):
        conversations.mark_read(store, peer, row_id)
        assert conversations.list_conversations(store)[0].unread_count == unread_count


def test_newest_position_follows_fix_time_capped_at_reception(sender):
    peer = bytes(16)
    for index, (created_at_s, received_at_s) in enumerate([(10**9, 100), (300, 310), (200, 320)]):
        sender.store.add_inbox_message(
            InboxMessage(0, bytes([index]) * 32, peer, Location(index, 0), created_at_s, received_at_s, False)
        )
    assert positions.list_newest_positions(sender.store) == [(peer, Location(1, 0), 300)]
    assert [position.fixed_at_s for position in positions.list_track(sender.store, peer)] == [100, 200, 300]
    assert positions.list_track(sender.store, peer, since_s=200) == positions.list_track(
        sender.store, peer, limit=2
    )


@pytest.mark.parametrize(
    ("utc_s", "state"), [(1100, "active"), (1101, "overdue"), (INACTIVE_AFTER_S + 501, "inactive")]
)
def test_team_state_follows_its_most_recently_heard_member(network, utc_s, state):
    members = network.endpoints[BASE].messenger.context.list_other_members()
    heard_times_s = {members[ALPHA].address: 100, members[BRAVO].address: 500}
    contacts = {address: LastContact(time_s, utc_s - time_s) for address, time_s in heard_times_s.items()}
    assert list_team_statuses(members, contacts, utc_s, 600) == [
        ("Ridge", 2, 500, state),
        ("member-2", 1, None, "inactive"),
    ]
