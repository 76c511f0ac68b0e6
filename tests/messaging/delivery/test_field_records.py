"""The wire and stored forms of markers, call-out answers, team notices and typed payloads."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.command import exchange_logs
from support.messaging import MemberNetwork

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.api.mailbox import create_inbox_record
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record, parse_record
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    PAYLOAD_TYPE_MAX,
    Answer,
    Location,
    Marker,
    MarkerKind,
    Notice,
    NoticeKind,
    TypedPayload,
)
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.conversations import list_conversations
from ridgemesh.messaging.store.messages import DamagedRowError
from ridgemesh.messaging.store.positions import list_newest_positions

CLUE = Marker(MarkerKind.CLUE, Location(46.55832, 7.83521), "Red glove by the creek")
ANSWER = Answer(b"abcd", 1800)
PAYLOAD = TypedPayload(1000, b"unknown")

LOCATIONS = st.builds(
    lambda lat, lon: Location(lat / 100_000, lon / 100_000),
    st.integers(-9_000_000, 9_000_000),
    st.integers(-18_000_000, 18_000_000),
)
CONTENTS = st.one_of(
    st.builds(Marker, st.sampled_from(MarkerKind), LOCATIONS, st.text(max_size=20)),
    st.builds(Answer, st.just(b"abcd"), st.none() | st.integers(0, 2880).map(lambda minutes: 60 * minutes)),
    st.builds(Notice, st.just(NoticeKind.TEAM), team=st.text(max_size=5), members=st.binary(max_size=200)),
    st.builds(TypedPayload, st.integers(0, PAYLOAD_TYPE_MAX), st.binary(max_size=20)),
)


def encode_content(content):
    return encode_record(MessageRecord(1_800_000_000, 7, False, content))


@settings(derandomize=True, deadline=None)
@given(CONTENTS)
def test_content_survives_encoding(content):
    assert parse_record(encode_content(content)).content == content


def test_record_sizes():
    assert len(encode_content(Marker(MarkerKind.HAZARD, CLUE.location))) == 13
    assert len(encode_content(ANSWER)) == 12
    assert [len(encode_content(TypedPayload(number, b""))) for number in (7, 8, 1024)] == [7, 8, 9]


@pytest.mark.parametrize(
    "data",
    [
        encode_content(CLUE)[:12],
        encode_content(CLUE)[:6] + b"\xc7" + b"\xff" * 6,
        encode_content(ANSWER)[:-1],
        encode_content(PAYLOAD)[:7],
        encode_content(PAYLOAD)[:7] + b"\xff" * 5,
        encode_content(PAYLOAD)[:6] + b"\x90" + bytes(9),
    ],
)
def test_truncated_or_out_of_range_record_is_malformed(data):
    with pytest.raises(MalformedPacketError):
        parse_record(data)


@pytest.mark.parametrize("content", [CLUE, ANSWER, PAYLOAD])
def test_resent_content_is_shown_once_and_moves_no_position(content):
    network = MemberNetwork()
    sender, recipient = network.endpoints
    network.drop_packets(lambda packet: packet.source == recipient.short_address)
    message = sender.send_message(recipient, content, expiry_s=60)
    network.advance_time(61)
    network.drop_packets(lambda packet: False)
    copy = resend_message(
        sender.messenger, sender.store.get_outbox_message(message.message_id), network.now_s
    )
    network.advance_time(60)
    assert sender.get_message_status(copy) == "delivered"
    assert recipient.list_event_contents("shown") == [content]
    assert list_newest_positions(recipient.store) == []
    sender.send_message(recipient, content)
    network.advance_time(60)
    assert recipient.list_event_contents("shown") == [content, content]


@pytest.mark.parametrize(
    "payload",
    [PAYLOAD, TypedPayload(1, b"\xc1"), TypedPayload(2, bytes(4096))],
    ids=["unknown", "malformed", "longest"],
)
def test_unreadable_payload_is_saved_proven_and_replicated(payload):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    sender, day, night = network.endpoints
    night.is_online = False
    message = sender.messenger.send_message(COMMAND_RECIPIENT, payload, network.now_s)
    sender.restart_messenger()
    network.advance_time(300)
    exchange_logs(day, night)
    assert sender.get_message_status(message) == "delivered"
    for coordinator in day, night:
        (received,) = coordinator.store.list_inbox()
        assert received.content == payload and list_conversations(coordinator.store) == []
    assert create_inbox_record(received)["payload"] == {
        "type": payload.payload_type,
        "data": payload.data.hex(),
    }


@pytest.mark.parametrize(
    "change", ["payload_type = 1001", "payload_type = NULL", "payload = substr(payload, 2)"]
)
def test_altered_payload_is_not_returned(change):
    network = MemberNetwork()
    sender, recipient = network.endpoints
    sender.send_message(recipient, PAYLOAD)
    sender.database.execute(f"UPDATE outbox SET {change}")
    with pytest.raises(DamagedRowError):
        sender.store.list_outbox()


def test_payload_is_refused_beyond_its_limits_and_for_an_outsider():
    network = MemberNetwork()
    for payload_type, size_bytes in (-1, 0), (PAYLOAD_TYPE_MAX + 1, 0), (2, 4097):
        with pytest.raises(InputError, match="payload"):
            TypedPayload(payload_type, bytes(size_bytes))
    with pytest.raises(InputError, match="outsider"):
        network.endpoints[0].messenger.send_message(bytes(16), PAYLOAD, 0)
