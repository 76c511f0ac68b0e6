"""A radio that was left out of an upgrade."""

from support.membership import create_district

# Recorded from `create_district()` at 8669a8f: a solicitation and two beacons.
VERSION_1_FRAMES = [
    bytes.fromhex("0040f10600009d93e737bb41eba2"),
    bytes.fromhex("0040c4ff002008f00c3568fb1000000006c4a55a00226afe2d"),
    bytes.fromhex("0010c4ff00a002f014d510f4c00000000af3054b00f856525d9d93e737cf5c74b5"),
]


def test_status_counts_the_previous_protocol_of_this_district_only():
    for seed, expected_count in (1, len(VERSION_1_FRAMES)), (2, 0):  # The seed selects the district key.
        simulation = create_district(seed)
        for node in simulation.gateways[0], simulation.relays[0], simulation.handhelds[0]:
            for frame in VERSION_1_FRAMES:
                node.host.receive_frame(frame, 20)
            assert node.get_node_status()["radio"]["other_version_frames"] == expected_count
