"""Nobody but a coordinator can write a record that opens, and none can write in another's name."""

import pytest
from support.command import create_command_district

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.gateway.log_store.parts import parse_part
from ridgemesh.incident.streams.sealing import BODY_BYTES_MAX, OutdatedRosterError, Sealer


@pytest.fixture
def sealers():
    """The sealer and a stream id of two coordinators and a gateway."""
    simulation = create_command_district(startup_s=0)
    district = simulation.district
    return [
        (
            Sealer(district.identities[n.name], district.short_addresses[n.name], district.roster),
            n.address + bytes(8),
        )
        for n in (*simulation.coordinators, *simulation.gateways)
    ]


@pytest.mark.parametrize(("size_bytes", "part_count"), [(BODY_BYTES_MAX - 2, 1), (5000, 15)])
def test_peer_opens_a_record_and_a_gateway_has_no_key(sealers, size_bytes, part_count):
    (author, stream_id), (peer, _), (gateway, _) = sealers
    parts = list(map(parse_part, author.seal_record(stream_id, 7, [bytes(size_bytes)])))
    assert len(parts) == part_count and peer.open_record(parts[::-1]) == [(stream_id, 7, bytes(size_bytes))]
    assert not gateway.has_key
    with pytest.raises(OutdatedRosterError):
        gateway.open_record(parts)


def test_record_with_any_altered_byte_does_not_open(sealers):
    (author, stream_id), (peer, _), _ = sealers
    (part,) = author.seal_record(stream_id, 7, [b"first", b"second"])
    for index in set(range(len(part))) - {31, 32}:  # The index and the count of the parts only group them.
        with pytest.raises((MalformedPacketError, OutdatedRosterError)):
            peer.open_record([parse_part(part[:index] + bytes([part[index] ^ 1]) + part[index + 1 :])])


def test_coordinator_cannot_seal_for_another_stream_or_relabel_a_checkpoint(sealers):
    (author, _), (peer, stream_id), _ = sealers
    with pytest.raises(MalformedPacketError, match="not signed"):
        peer.open_record(list(map(parse_part, author.seal_record(stream_id, 1, [b"entry"]))))
    checkpoint = author.seal_checkpoint(1, [b"entry"])
    assert peer.open_checkpoint(1, checkpoint) == [b"entry"]
    with pytest.raises(MalformedPacketError):
        peer.open_checkpoint(2, checkpoint)
