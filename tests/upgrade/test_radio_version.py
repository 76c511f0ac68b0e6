"""A radio that was left out of an upgrade, or was upgraded first."""

import pytest
from support.membership import create_district
from support.radio_mesh import RadioMesh

from ridgemesh.core.protocol import PROTOCOL_VERSION

# Recorded from `create_district()` at d6b62f8c: a solicitation and two beacons.
VERSION_2_FRAMES = [
    bytes.fromhex("0001000070f2d607727f485a"),
    bytes.fromhex("40040000c01571964a4700000018000814000470f2d6071fb75857e59be503"),
    bytes.fromhex("40028000c00dddf5f7d2000000340108c20002aa31d5a8"),
]


def test_status_counts_the_previous_protocol_of_this_district_only():
    for seed, expected_count in (1, len(VERSION_2_FRAMES)), (2, 0):  # The seed selects the district key.
        simulation = create_district(seed)
        for node in simulation.gateways[0], simulation.relays[0], simulation.handhelds[0]:
            for frame in VERSION_2_FRAMES:
                node.host.receive_frame(frame, 20)
            assert node.get_node_status()["radio"]["other_version_frames"] == expected_count


def test_status_counts_a_later_protocol_and_reads_nothing_of_it():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("ridgemesh.radio.wire.routing_items.PROTOCOL_VERSION", PROTOCOL_VERSION + 1)
        later_mesh = RadioMesh("g0-h1")
        later_mesh.advance_time(60)
    frames = [frame for name, frame in later_mesh.frames if name == "g0" and b"\xc0" in frame[4:5]]
    handheld = RadioMesh("g0-h1")["h1"]
    for frame in frames:
        handheld.receive_frame(frame, 20)
    status = handheld.radio.get_status(handheld.get_time_s())
    assert frames
    assert (status["other_version_frames"], status["neighbors"]) == (len(frames), [])
