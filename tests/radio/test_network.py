import pytest
from support.radio_mesh import RadioMesh, create_settled_mesh

from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.wire.frame import extract_packets
from ridgemesh.testbed.sim.medium import RadioLink


def list_message_senders(mesh):
    return {
        name
        for name, frame in mesh.frames
        if any(packet.kind is PacketKind.MESSAGE for packet in extract_packets(frame))
    }


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_plain_tnc", [False, True])
def test_packets_cross_a_chain_of_five_relays_in_both_directions(seed, is_plain_tnc):
    mesh = create_settled_mesh("g0-r1-r2-r3-r4-r5-h6", 600, seed=seed, is_plain_tnc=is_plain_tnc)
    assert mesh.transfer_payload("g0", "h6")
    assert mesh.transfer_payload("h6", "g0")


@pytest.mark.parametrize(
    "parameters",
    [
        RadioParameters(),
        RadioParameters(mtu_bytes=96),
        RadioParameters(bitrate_bps=300, preamble_s=0.5, latency_s=1),
        RadioParameters(bitrate_bps=50_000, preamble_s=0.005),
    ],
)
def test_largest_payload_is_reassembled(parameters):
    mesh = create_settled_mesh("g0-r1-h2", 900, parameters=parameters)
    assert mesh.transfer_payload("h2", "g0", size_bytes=560, timeout_s=400)
    assert mesh.transfer_payload("g0", "h2", size_bytes=560, timeout_s=400)


def test_handhelds_in_range_use_no_relay():
    mesh = create_settled_mesh("h1-g0-h2-h1", loss=0)
    assert mesh.transfer_payload("h1", "h2")
    assert list_message_senders(mesh) == {"h1"}


def test_packet_turns_at_a_common_parent():
    mesh = create_settled_mesh("g0-r1-h2 r1-h3")
    assert mesh.transfer_payload("h2", "h3")
    assert list_message_senders(mesh) == {"h2", "r1"}


@pytest.mark.parametrize("seed", range(5))
def test_partition_without_uplink_carries_only_local_traffic(seed):
    mesh = create_settled_mesh("h0-g1-r2-r3-g4-r5-h6 r2-r7-r3", seed=seed)
    mesh["g1"].set_uplink_available(False)
    mesh["g4"].set_uplink_available(False)
    mesh.advance_time(180)
    assert mesh.transfer_payload("h0", "h6")
    assert mesh.transfer_payload("h6", "h0")
    assert not mesh["h6"].send_payload(UPLINK_ADDRESS, b"outside")


@pytest.mark.parametrize("seed", range(5))
def test_idle_handhelds_attach_to_another_gateway_when_theirs_fails(seed):
    mesh = RadioMesh("g0-r1-h2 g0-h6-r3 r1-r3-r4-g5", seed=seed)
    mesh.advance_time(1000)
    mesh["g0"].power_off()
    mesh.advance_time(570)
    assert mesh["g5"].radio.has_route(mesh["h2"].short_address)
    assert mesh["g5"].radio.has_route(mesh["h6"].short_address)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("chains", "name"), [("g0-r1-h2", "g0"), ("g0-r1-h2", "r1"), ("g0-h2", "g0")])
def test_routes_return_after_a_restart(chains, name, seed):
    mesh = create_settled_mesh(chains, seed=seed)
    mesh[name].power_off()
    mesh.advance_time(5)
    mesh[name].boot()
    mesh.advance_time(60)
    assert mesh.transfer_payload("g0", "h2")


@pytest.mark.parametrize("seed", range(5))
def test_handheld_moves_to_a_valley_with_another_timebase(seed):
    mesh = create_settled_mesh("g0-h1 g2-r3", seed=seed)
    mesh.medium.set_links("h1", [RadioLink("h1", "r3", 15, 0.05)])
    assert mesh.transfer_payload("h1", "g2")
    assert mesh.transfer_payload("g2", "h1")


@pytest.mark.parametrize("is_wiped", [False, True])
def test_recorded_frames_teach_nothing(is_wiped):
    mesh = create_settled_mesh("g0-r1-h2 g0-h3")
    assert mesh.transfer_payload("h2", "g0")
    recording = [frame for _, frame in mesh.frames]
    for name in "r1", "h2", "h3":
        mesh[name].power_off()
    gateway = mesh["g0"]
    if is_wiped:
        gateway.power_off()
        gateway.boot()
    gateway.packets.clear()
    for frame in recording * 3:
        gateway.receive_frame(frame, 20)
        mesh.advance_time(1)
    assert gateway.packets == []
    neighbors = gateway.radio.get_status(gateway.get_time_s())["neighbors"]
    assert all(neighbor["silent_s"] >= 3 * len(recording) for neighbor in neighbors)


def test_frame_is_accepted_once_and_never_after_a_bit_flip():
    mesh = create_settled_mesh("g0-h1")
    mesh.medium.set_links("h1", [])
    mesh["h1"].send_payload(UPLINK_ADDRESS, b"report")
    while b"report" not in mesh.frames[-1][1]:
        mesh.advance_time(0.1)
    frame, gateway = mesh.frames[-1][1], mesh["g0"]
    for bit_index in range(8 * len(frame)):
        gateway.receive_frame((int.from_bytes(frame) ^ 1 << bit_index).to_bytes(len(frame)), 20)
    assert gateway.list_payloads() == []
    gateway.receive_frame(frame, 20)
    assert gateway.list_payloads() == [b"report"]
    mesh["h1"].power_off()
    for _ in range(60):
        gateway.receive_frame(frame, 20)
        mesh.advance_time(1)
    assert gateway.radio.get_status(gateway.get_time_s())["frames_rejected"] >= 8 * len(frame) + 60


@pytest.mark.parametrize("kind", [PacketKind.OUTSIDER_DATA, PacketKind.GROUP, PacketKind.HEALTH])
def test_packet_with_an_address_that_no_frame_can_carry_is_refused(kind):
    """A peer gateway can supply such a packet."""
    mesh = create_settled_mesh("g0-h1 g0-h2", loss=0)
    packet = Packet(kind, mesh["h2"].short_address, mesh["h1"].short_address, b"data")
    assert [mesh[name].send_packet(packet) for name in ("g0", "h2")] == [False, False]
    assert mesh.transfer_payload("g0", "h1")


def test_emergency_enters_a_full_queue_and_leaves_first():
    mesh = create_settled_mesh("g0-h1", loss=0)
    while mesh["h1"].send_payload(UPLINK_ADDRESS, mesh.random.randbytes(40)):
        pass
    assert mesh["h1"].send_payload(UPLINK_ADDRESS, b"emergency", is_emergency=True)
    mesh.advance_time(30)
    assert mesh["g0"].list_payloads()[0] == b"emergency"


def create_mesh_with_undeliverable_reply():
    mesh = create_settled_mesh("g0-h1", loss=0)
    mesh.medium.set_links("h1", [])
    mesh["g0"].send_payload(mesh["h1"].short_address, b"reply")
    return mesh


def count_replies(mesh):
    return sum(b"reply" in frame for _, frame in mesh.frames)


def test_packet_that_merges_with_an_exhausted_copy_is_transmitted():
    mesh, reference_mesh = create_mesh_with_undeliverable_reply(), create_mesh_with_undeliverable_reply()
    reference_mesh.advance_time(600)
    while count_replies(mesh) < count_replies(reference_mesh):
        assert mesh["g0"].radio.queued_bytes
        mesh.advance_time(1)
    mesh.advance_time(2)
    mesh.medium.set_links("h1", [RadioLink("h1", "g0", 20, 0)])
    mesh["g0"].send_payload(mesh["h1"].short_address, b"reply")
    assert [packet.payload for packet in mesh["g0"].radio.list_waiting_packets()] == [b"reply"]
    mesh.advance_time(120)
    assert mesh["h1"].list_payloads() == [b"reply"]
