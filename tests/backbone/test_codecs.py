import math
from contextlib import suppress
from hashlib import sha256
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ridgemesh.backbone import lxmf
from ridgemesh.backbone.announce import (
    AppData,
    assemble_announce,
    create_announce,
    encode_app_data,
    parse_announce,
    parse_app_data,
)
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.packet import (
    PATH_REQUEST_ADDRESS,
    TUNNEL_SYNTHESIS_ADDRESS,
    BackbonePacket,
    DestinationType,
    PacketType,
    create_tunnel_synthesis,
    parse_packet,
    parse_tunnel_synthesis,
)
from ridgemesh.backbone.serialization import pack_value
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.token import TokenMode, encrypt_to_identity

IDENTITY = generate_identity(Random(1))
ADDRESS = bytes(range(16))

derandomized = settings(derandomize=True, deadline=None, database=None)
addresses = st.binary(min_size=16, max_size=16)
packets = st.builds(
    BackbonePacket,
    packet_type=st.sampled_from(PacketType),
    destination=addresses,
    body=st.binary(max_size=100),
    destination_type=st.sampled_from(DestinationType),
    context=st.integers(0, 255),
    hop_count=st.integers(0, 255),
    transport_id=st.none() | addresses,
    has_ratchet=st.booleans(),
)
escape_sequences = st.lists(st.sampled_from(b"\x7e\x7d\x5e\x5d\x00"), min_size=20, max_size=40).map(bytes)
msgpack_values = st.recursive(
    st.none() | st.integers(-5, 300) | st.floats() | st.binary(max_size=4) | st.just("text"),
    lambda values: st.lists(values, max_size=7) | st.dictionaries(st.integers(0, 3), values),
    max_leaves=10,
)


@derandomized
@given(st.lists(escape_sequences, max_size=4), st.integers(1, 100))
def test_splitter_recovers_packets_at_any_chunk_size(raw_packets, chunk_bytes):
    stream = b"".join(map(encode_frame, raw_packets))
    splitter = FrameSplitter(packet_bytes_max=40)
    chunks = [stream[offset : offset + chunk_bytes] for offset in range(0, len(stream), chunk_bytes)]
    assert [packet for chunk in chunks for packet in splitter.split_packets(chunk)] == raw_packets


def test_splitter_discards_unframed_undersized_and_oversized_input():
    splitter = FrameSplitter(packet_bytes_max=40)
    chunks = [b"a" * 30, encode_frame(b"b" * 19), encode_frame(b"c" * 41), b"d" * 81, b"d" * 30, b"\x7e"]
    assert not any(map(splitter.split_packets, chunks))
    splitter.split_packets(b"partial frame of a closed connection")
    splitter.reset()
    assert splitter.split_packets(encode_frame(b"e" * 20)) == [b"e" * 20]


@derandomized
@given(packets)
def test_packet_round_trip_and_hash_invariance(packet):
    assert parse_packet(packet.encode()) == packet
    assert packet.compute_hash() == packet._replace(hop_count=7, transport_id=ADDRESS).compute_hash()


@pytest.mark.parametrize("data", [b"", bytes(18), b"\x50" + bytes(33), b"\x80" + bytes(50)])
def test_truncated_header_or_access_code_is_rejected(data):
    with pytest.raises(MalformedPacketError):
        parse_packet(data)


def test_control_addresses():
    assert PATH_REQUEST_ADDRESS.hex() == "6b9f66014d9853faab220fba47d02761"
    assert TUNNEL_SYNTHESIS_ADDRESS.hex() == "91bf0910267b59b0e864e0d4c91602ca"


def test_tunnel_id_is_stable_and_signed():
    first_body, second_body = (create_tunnel_synthesis(IDENTITY, Random(seed)).body for seed in (1, 2))
    assert parse_tunnel_synthesis(first_body) == parse_tunnel_synthesis(second_body)
    with pytest.raises(MalformedPacketError):
        parse_tunnel_synthesis(first_body[:-64] + second_body[-64:])


@pytest.mark.parametrize("ratchet", [None, bytes(range(32))])
def test_announce_round_trip_covers_every_byte(ratchet):
    announce = create_announce(IDENTITY, 1234, b"name", ratchet)
    assert announce == assemble_announce(IDENTITY.public_key, 1234, announce.signature, b"name", ratchet)
    packet = announce.to_packet()
    assert (parse_announce(packet), announce.emission_time_s) == (announce, 1234)
    for index in range(len(packet.body)):
        altered_body = bytearray(packet.body)
        altered_body[index] ^= 1
        for body in bytes(altered_body), packet.body[:index]:
            with pytest.raises(MalformedPacketError):
                parse_announce(packet._replace(body=body))


@pytest.mark.parametrize(
    ("app_data", "expected"),
    [
        (encode_app_data("Équipe", 8), AppData("Équipe", 8)),
        (b"Bare name", AppData("Bare name")),
        (pack_value([b"Name", 8, [1]]), AppData("Name", 8)),
        (pack_value([7, -1]), AppData()),
        (pack_value([]), AppData()),
        (b"\x92\xc4", AppData()),
        (b"", AppData()),
    ],
)
def test_app_data(app_data, expected):
    assert parse_app_data(app_data) == expected


@derandomized
@given(st.floats(0, 2**32), st.binary(), st.binary(), st.none() | st.binary(max_size=32))
def test_message_round_trip_keeps_id_and_signature(timestamp_s, content, title, stamp):
    message = lxmf.create_message(IDENTITY, ADDRESS, timestamp_s, content, title, {9: [1, b"x"]})
    parsed = lxmf.parse_message(ADDRESS + message._replace(stamp=stamp).encode_opportunistic())
    assert parsed == message._replace(stamp=stamp)
    assert parsed.is_signed_by(IDENTITY.public_key)
    assert not parsed._replace(destination=bytes(16)).is_signed_by(IDENTITY.public_key)


@derandomized
@given(st.binary(max_size=40) | msgpack_values.map(pack_value))
def test_arbitrary_input_raises_only_malformed_packet_error(data):
    assert isinstance(parse_app_data(data), AppData)
    assert lxmf.parse_telemetry({lxmf.FIELD_TELEMETRY: data}) is None
    with suppress(MalformedPacketError):
        assert isinstance(lxmf.parse_message(bytes(96) + data).content, bytes)


@pytest.mark.parametrize(
    "payload",
    [
        pack_value([math.nan, b"", b"", {}]),
        pack_value([1, b"", 5, {}]),
        b"\xdd\xff\xff\xff\xff",
        b"\x94\x01\xa0\xa0\x81\x90\x01",
        b"\x95\x01\xa0\xa0\x81\x01" + b"\x91" * 2000 + b"\x00\xc0",
    ],
    ids=["nan_timestamp", "integer_content", "huge_array", "unhashable_key", "deep_nesting"],
)
def test_invalid_payload_is_rejected(payload):
    with pytest.raises(MalformedPacketError):
        lxmf.parse_message(bytes(96) + payload)


def test_stamped_message_of_any_nesting_depth_is_parsed_or_rejected():
    for depth in range(1100):
        with suppress(MalformedPacketError):
            payload = b"\x95\x01\xa0\xa0\x81\x01" + b"\x91" * depth + b"\x00\xc4\x01s"
            assert lxmf.parse_message(bytes(96) + payload).stamp == b"s"


@pytest.mark.parametrize(("excess_bytes", "expected_bytes"), [(0, 499), (1, 515)])
def test_opportunistic_content_limit_is_largest_within_mtu(excess_bytes, expected_bytes):
    content = bytes(lxmf.OPPORTUNISTIC_CONTENT_BYTES_MAX + excess_bytes)
    plaintext = lxmf.create_message(IDENTITY, ADDRESS, 1.5, content).encode_opportunistic()
    body = encrypt_to_identity(IDENTITY.public_key, plaintext, TokenMode.AES_256, Random(1))
    assert (
        len(BackbonePacket(PacketType.DATA, ADDRESS, body, transport_id=ADDRESS).encode()) == expected_bytes
    )


@derandomized
@given(st.floats(-90, 90), st.floats(-180, 180), st.floats(-400, 9000), st.floats(0, 5000))
def test_telemetry_round_trip(latitude, longitude, altitude_m, accuracy_m):
    telemetry = lxmf.Telemetry(latitude, longitude, altitude_m, 1.5, 270, accuracy_m, 1_800_000_000)
    parsed = lxmf.parse_telemetry(lxmf.encode_telemetry(telemetry))
    assert parsed[:2] == pytest.approx(telemetry[:2], abs=1e-6)
    assert parsed == pytest.approx(telemetry._replace(accuracy_m=min(accuracy_m, 655.35)), abs=0.01)


def test_out_of_range_telemetry_is_rejected():
    assert lxmf.parse_telemetry(lxmf.encode_telemetry(lxmf.Telemetry(91, 0))) is None
    with pytest.raises(InputError, match="latitude=nan"):
        lxmf.encode_telemetry(lxmf.Telemetry(math.nan, 0))


def compute_stamp_cost(message_id, stamp):
    """Return the number of leading zero bits in the stamp's hash."""
    return 256 - int.from_bytes(sha256(lxmf._derive_work_block(message_id) + stamp).digest()).bit_length()


def test_stamp_is_bound_to_message_and_cost_is_limited():
    stamp = lxmf.generate_stamp(bytes(32), 12)
    assert compute_stamp_cost(bytes(32), stamp) >= 12 > compute_stamp_cost(bytes(range(32)), stamp)
    with pytest.raises(InputError, match="stamp cost 17, exceeding 16"):
        lxmf.generate_stamp(bytes(32), 17)
