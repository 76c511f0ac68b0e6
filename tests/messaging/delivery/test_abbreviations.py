"""Short envelopes, and the fallback when the recipient cannot complete one."""

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from support.messaging import UTC_ORIGIN_S, MemberNetwork

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.envelope import Label, MessageKey
from ridgemesh.messaging.delivery.abbreviations import SUSPENSION_S, abbreviate_record, expand_record
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.text.compression import compress_text
from ridgemesh.testbed.sim.host import create_memory_database

HUT = Location(46.55123, 7.98765, 2310, 8)
TEXT = "Team 4 at the hut, all ok"


@pytest.fixture
def network():
    return MemberNetwork()


def send_and_list_sizes(network, content, duration_s=10, **options):
    """Return the size of each attempt for `content`, which must arrive unchanged and be proven."""
    sender, recipient = network.endpoints
    network.transmissions.clear()
    message = sender.send_message(recipient, content, **options)
    network.advance_time(duration_s)
    shown = [event.message for event in recipient.events if event.kind == "shown"][-1]
    assert (shown.content, shown.message_id) == (content, message.message_id)
    assert abs(shown.created_at_s - message.created_at_s) <= 1
    assert sender.get_message_status(message) == "delivered"
    return [
        len(packet.payload) for packet in network.list_packets(sender) if packet.kind is PacketKind.MESSAGE
    ]


def test_position_shrinks_with_its_distance_from_the_last_proven_one(network):
    locations = [
        HUT,
        Location(46.55801, 7.98012, 2480, 66),
        Location(46.6, 7.93, 1600, 3),
        Location(-33.9, 151.2, 20, 3),
        Location(-33.9, 151.2, 20, 67),
    ]
    sizes = [send_and_list_sizes(network, location) for location in locations]
    assert sizes == [[18], [14], [15], [18], [21]]


def test_text_has_11_bytes_of_overhead_and_an_emergency_depends_on_no_clock(network):
    size_bytes = len(compress_text(TEXT))
    assert send_and_list_sizes(network, TEXT) == [11 + size_bytes]
    network.endpoints[1].clock_error_s = -86_400
    assert send_and_list_sizes(network, TEXT, is_emergency=True) == [14 + size_bytes]


@pytest.mark.parametrize(
    ("clock_error_s", "expected_sizes"), [(-590, [18]), (1400, [18]), (-610, [18, 21]), (2048, [18, 21])]
)
def test_wrong_clock_costs_a_round_trip_and_never_a_wrong_time(network, clock_error_s, expected_sizes):
    network.endpoints[1].clock_error_s = clock_error_s
    assert send_and_list_sizes(network, HUT) == expected_sizes


def test_recipient_that_lost_its_reference_gets_whole_records_for_a_time(network):
    send_and_list_sizes(network, HUT)
    network.endpoints[1].database = create_memory_database()
    network.endpoints[1].restart_messenger()
    assert send_and_list_sizes(network, HUT) == [14, 21]
    assert send_and_list_sizes(network, HUT, SUSPENSION_S) == [21]
    assert send_and_list_sizes(network, HUT) == [14]


def test_lost_rejection_is_repeated_for_the_retry(network):
    network.endpoints[1].clock_error_s = 86_400
    network.drop_packets(lambda packet: packet.source == 2 and network.now_s < 10)
    assert send_and_list_sizes(network, HUT, 400) == [18, 18, 21]


def test_unproven_position_counts_as_a_possible_reference(network):
    send_and_list_sizes(network, HUT)
    network.drop_packets(lambda packet: packet.kind is PacketKind.PROOF)
    network.endpoints[0].send_message(network.endpoints[1], Location(10, 10))
    network.advance_time(10)
    network.drop_packets(lambda packet: False)
    assert send_and_list_sizes(network, HUT) == [18]


@settings(derandomize=True, deadline=None)
@given(
    st.integers(-9_000_000, 9_000_000),
    st.integers(-18_000_000, 18_000_000),
    st.integers(-500, 9_499),
    st.integers(0, 66),
    st.integers(-590, 1400),
)
def test_every_usual_position_has_a_form_without_a_reference(lat, lon, altitude_m, accuracy_m, age_s):
    location = Location(lat / 1e5, lon / 1e5, altitude_m, accuracy_m)
    plaintext = encode_record(MessageRecord(UTC_ORIGIN_S, 0, False, location))
    abbreviation = abbreviate_record(plaintext, UTC_ORIGIN_S, [])
    assert len(abbreviation) == 10 and abbreviation[0] < 0xBF
    assert expand_record(abbreviation, UTC_ORIGIN_S + age_s, HUT) == plaintext


@settings(derandomize=True, deadline=None)
@given(st.binary(max_size=11), st.floats(-1e10, 1e11), st.sampled_from([None, HUT, Location(90, 180, 1e5)]))
def test_unauthenticated_bytes_raise_no_error(body, utc_s, reference):
    assert expand_record(body, utc_s, reference) != b""


def test_tag_rejects_a_wrong_expansion_and_differs_between_forms():
    key = MessageKey(bytes(32), bytes(16), bytes(16))
    envelope = key.encrypt_abbreviation(b"record", b"r")
    assert key.decrypt_envelope(envelope, lambda body: body + b"ecord") == (b"record", Label.PROMPT)
    assert key.decrypt_envelope(envelope, lambda body: body + b"eport") is None
    others = key.encrypt_abbreviation(b"record", b"re"), key.encrypt_envelope(b"record", Label.PROMPT)
    assert len({item[:8] for item in (envelope, *others)}) == 3
