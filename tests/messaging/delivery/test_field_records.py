"""The wire and stored forms of markers, call-out answers and team notices."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.messaging import MemberNetwork

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record, parse_record
from ridgemesh.messaging.model import Answer, Location, Marker, MarkerKind, Notice, NoticeKind
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.positions import list_newest_positions

CLUE = Marker(MarkerKind.CLUE, Location(46.55832, 7.83521), "Red glove by the creek")
ANSWER = Answer(b"abcd", 1800)

LOCATIONS = st.builds(
    lambda lat, lon: Location(lat / 100_000, lon / 100_000),
    st.integers(-9_000_000, 9_000_000),
    st.integers(-18_000_000, 18_000_000),
)
CONTENTS = st.one_of(
    st.builds(Marker, st.sampled_from(MarkerKind), LOCATIONS, st.text(max_size=20)),
    st.builds(Answer, st.just(b"abcd"), st.none() | st.integers(0, 2880).map(lambda minutes: 60 * minutes)),
    st.builds(Notice, st.just(NoticeKind.TEAM), team=st.text(max_size=5), members=st.binary(max_size=200)),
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


@pytest.mark.parametrize(
    "data",
    [
        encode_content(CLUE)[:12],
        encode_content(CLUE)[:6] + b"\xc7" + b"\xff" * 6,
        encode_content(ANSWER)[:-1],
    ],
)
def test_truncated_or_out_of_range_record_is_malformed(data):
    with pytest.raises(MalformedPacketError):
        parse_record(data)


@pytest.mark.parametrize("content", [CLUE, ANSWER])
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
