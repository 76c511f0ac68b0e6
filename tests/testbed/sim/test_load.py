from itertools import islice
from random import Random

import pytest

from ridgemesh.backbone.announce import create_announce, parse_announce
from ridgemesh.backbone.framing import FrameSplitter
from ridgemesh.backbone.packet import parse_packet, parse_path_request
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.testbed.sim.load import compute_marker, generate_announces, generate_flood

TARGET = generate_identity(Random(1))


def parse_frames(frames):
    return [parse_packet(data) for data in FrameSplitter().split_packets(b"".join(frames))]


def test_strangers_are_distinct_and_validly_signed():
    packets = parse_frames([*generate_announces(0, 150), *generate_announces(150, 70)])
    assert len({parse_announce(packet).address for packet in packets}) == 220


@pytest.mark.parametrize("kind", ["announce", "data", "path_request", "link_request", "proof"])
@pytest.mark.parametrize("target", [None, TARGET])
def test_flood_packets_are_well_formed_distinct_and_marked(kind, target):
    packets = parse_frames(islice(generate_flood(kind, Random(1), target and target.public_key), 300))
    assert len(set(packets)) == 300
    assert all(50 <= len(packet.encode()) <= 500 for packet in packets)
    assert all(compute_marker(target and target.address) in packet.body for packet in packets)
    addresses = {parse_path_request(p.body)[0] if kind == "path_request" else p.destination for p in packets}
    assert addresses == {target.address} if target else len(addresses) == 300


def test_targeted_announces_alternate_replays_and_forgeries():
    announce = create_announce(TARGET, 1000)
    flood = generate_flood("announce", Random(1), TARGET.public_key, lambda _: announce.to_packet())
    packets = parse_frames(islice(flood, 6))
    assert [parse_announce(packet) for packet in packets[::2]] == [announce] * 3
    for packet in packets[1::2]:
        with pytest.raises(MalformedPacketError):
            parse_announce(packet)
