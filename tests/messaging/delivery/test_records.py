import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record, parse_record
from ridgemesh.messaging.model import Location

seeded = settings(derandomize=True, deadline=None, max_examples=200, database=None)


@seeded
@given(st.text() | st.text("the and\0é1 ", max_size=600), st.booleans(), st.integers(0, 1))
@example("", False, 0)
def test_text_round_trips_and_never_expands(text, is_emergency, variant):
    record = MessageRecord(2**32 - 1, 2047, is_emergency, text, variant)
    assert parse_record(encode_record(record)) == record
    assert len(encode_record(record)) <= 6 + len(text.encode())


@seeded
@given(st.floats(-90, 90), st.floats(-180, 180), st.floats(-1000, 12_000), st.floats(0, 1000))
@example(90, 180, 9499, 727)
@example(-90, -180, -500, 0)
@example(0, 0, 9500, 728)
def test_location_is_exact_to_its_stated_resolution(lat, lon, altitude_m, accuracy_m):
    record = MessageRecord(0, 0, False, Location(lat, lon, altitude_m, accuracy_m))
    location = parse_record(encode_record(record)).content
    assert (location.lat, location.lon) == pytest.approx((lat, lon), abs=0.51e-5)
    assert (location.altitude_m, location.accuracy_m) == pytest.approx((altitude_m, accuracy_m), abs=0.5)


@seeded
@given(st.integers(1_767_225_600, 2_903_299_199), st.integers(0, 85), st.booleans(), st.integers(0, 1))
@example(2_903_299_199, 85, False, 0)
def test_usual_location_record_has_13_bytes(created_at_s, accuracy_m, is_emergency, variant):
    for location in Location(90, 180, 9499, accuracy_m), Location(-90, -180, -500, accuracy_m):
        record = MessageRecord(created_at_s, 0, is_emergency, location, variant)
        assert parse_record(encode_record(record)) == record
        assert len(encode_record(record)) == 13


@pytest.mark.parametrize(
    ("created_at_s", "sequence", "accuracy_m"),
    [(1_767_225_599, 0, 5), (2_903_299_200, 0, 5), (1_800_000_000, 1, 5), (1_800_000_000, 0, 86)],
)
def test_other_location_records_use_the_general_form(created_at_s, sequence, accuracy_m):
    record = MessageRecord(created_at_s, sequence, False, Location(46.8, -121.9, 1500, accuracy_m))
    assert parse_record(encode_record(record)) == record
    assert len(encode_record(record)) == 15


@seeded
@given(st.integers(0, 255), st.binary(max_size=120))
@example(0, bytes(5) + b"\xff" * 9)
@example(0x07, b"\xff" * 12)
@example(0x40, bytes(5) + b"\xff\xf0a")
def test_arbitrary_plaintext_is_rejected_or_round_trips(first_byte, remainder):
    try:
        record = parse_record(bytes([first_byte]) + remainder)
    except MalformedPacketError:
        return
    assert parse_record(encode_record(record)) == record


@pytest.mark.parametrize(
    "values", [(91, 0), (0, float("nan")), (0, 0, float("inf")), (0, 0, 0, -1), ("1", 0)]
)
def test_invalid_location_is_refused(values):
    with pytest.raises(InputError):
        Location(*values)
