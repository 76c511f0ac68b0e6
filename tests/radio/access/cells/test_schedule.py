"""How a relay divides its time under load and loss."""

import pytest
from support.cells import create_cell_mesh, drop_frames, list_sent_frames

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.access.cells import windows
from ridgemesh.radio.access.cells.requests import RequestQueue
from ridgemesh.radio.wire.cell_headers import (
    CellHeader,
    PollHeader,
    ResponseHeader,
    SlotAccess,
    SlotHeader,
    create_slot_id,
)
from ridgemesh.radio.wire.frame import Frame


def create_busy_mesh():
    """Return a mesh whose relay has been saturated for 400 s."""
    names = [f"h{index}" for index in range(2, 7)]
    links = "g0-r1 " + " ".join(f"r1-{name}" for name in names)
    mesh = create_cell_mesh(links, {"r1": "g0"}, {"g0": 1, "r1": 2}, loss=0)
    for name in names * 18:
        mesh[name].send_payload(UPLINK_ADDRESS, mesh.random.randbytes(100))
        mesh["g0"].send_payload(mesh[name].short_address, mesh.random.randbytes(100))
        mesh.advance_time(4.5)
    return mesh


def send_message(mesh, name, size_bytes):
    payload = mesh.random.randbytes(size_bytes)
    packet = Packet(PacketKind.MESSAGE, mesh[name].short_address, UPLINK_ADDRESS, payload)
    assert mesh[name].send_packet(packet)
    return packet


def drop_first_frame(host, is_dropped):
    """Return a list that gets the frame."""
    frames = []
    drop_frames(host, lambda frame: not frames and is_dropped(frame) and not frames.append(frame))
    return frames


@pytest.mark.slow
def test_period_follows_the_load_of_a_child():
    mesh = create_busy_mesh()
    assert list_sent_frames(mesh, "g0", PollHeader)[-1].header.period_s > 16
    mesh.advance_time(900)
    assert list_sent_frames(mesh, "g0", PollHeader)[-1].header.period_s < 13
    assert mesh.transfer_payload("h2", "g0", timeout_s=25)


@pytest.mark.parametrize(("interval_s", "is_standing"), [(25, True), (120, False)])
def test_frequent_sender_in_a_busy_cell_needs_no_random_access(interval_s, is_standing, monkeypatch):
    monkeypatch.setattr(windows, "_HIGH_UTILIZATION", 0)
    mesh = create_cell_mesh("g0-h1", {}, {"g0": 1}, loss=0)
    for _ in range(20):
        send_message(mesh, "h1", 15)
        mesh.advance_time(interval_s)
    headers = [frame.header for frame in list_sent_frames(mesh, "h1", SlotHeader)[-6:]]
    assert all(header.is_granted for header in headers) == is_standing
    assert len(mesh["g0"].list_payloads()) >= 19


@pytest.mark.slow
def test_probe_replaces_the_timeout_of_a_lost_poll():
    mesh = create_busy_mesh()
    start_index = len(mesh.frames)
    dropped = drop_first_frame(  # A poll that is already on the air has no index in `polls`.
        mesh["r1"],
        lambda frame: frame.hops and frame in list_sent_frames(mesh, "g0", PollHeader, start_index),
    )
    mesh["g0"].send_payload(mesh["h2"].short_address, b"after the loss")
    mesh.advance_time(50)
    polls = [frame.header for frame in list_sent_frames(mesh, "g0", PollHeader, start_index)]
    probe, repeated, *later = polls[polls.index(dropped[0].header) + 1 :]
    answered = {frame.header.sequence for frame in list_sent_frames(mesh, "r1", ResponseHeader, start_index)}
    assert probe.is_probe and probe.sequence in answered
    assert repeated.lateness_s - probe.lateness_s < 1.5
    later_probes = {header.sequence for header in later if header.is_probe}
    assert later_probes and later_probes.isdisjoint(answered)
    assert b"after the loss" in mesh["h2"].list_payloads()


def test_lost_response_is_repeated_in_the_same_visit_if_there_is_time():
    mesh = create_cell_mesh("g0-r1-h2", {"r1": "g0"}, {"g0": 1, "r1": 2}, loss=0)
    dropped = drop_first_frame(
        mesh["g0"], lambda frame: any(hop.packet.payload == b"repeated" for hop in frame.hops)
    )
    mesh["h2"].send_payload(UPLINK_ADDRESS, b"repeated")
    while not dropped:
        mesh.advance_time(0.5)
    mesh.advance_time(5)
    assert mesh["g0"].list_payloads() == [b"repeated"]


def test_handheld_asks_for_a_proof_that_it_missed_together_with_a_grant():
    mesh = create_cell_mesh("g0-h1", {}, {"g0": 1}, loss=0)
    handheld = mesh["h1"]
    handheld.radio.expect_proof(send_message(mesh, "h1", 10))
    mesh.advance_time(12)
    dropped = drop_first_frame(handheld, lambda frame: isinstance(frame.header, CellHeader) and frame.hops)
    proof = Packet(PacketKind.PROOF, UPLINK_ADDRESS, handheld.short_address, bytes(49))
    mesh["g0"].send_packet(proof)
    mesh["g0"].send_payload(handheld.short_address, b"with a grant")
    mesh.advance_time(20)
    assert dropped[0].header.grants and len(dropped[0].hops) == 2 and proof in handheld.packets


def create_requests(*requests):
    """Each of `requests` has a handheld, its size and its slack. All arrive at time 0."""
    queue = RequestQueue(Arena(1000))
    for handheld, size_bytes, slack_s in requests:
        header = SlotHeader(1, 0, SlotAccess.FIRST_ATTEMPT, size_bytes, slack_s=slack_s)
        queue.receive_slot(Frame(handheld, frame_id=create_slot_id(handheld, header)), header, 0)
    return queue


@pytest.mark.parametrize(("now_s", "expected"), [(10, [3, 4, 2]), (40, [4, 2, 3]), (75, [2, 3, 4])])
def test_requests_go_by_deadline_until_they_are_overdue(now_s, expected):
    queue = create_requests((2, 20, 80), (3, 20, 20), (4, 70, 24))
    assert [request.address for request in queue.list_requests(now_s)] == expected


def test_full_request_queue_drops_the_least_urgent_request():
    queue = create_requests((2, 20, 240), *((handheld, 20, 80) for handheld in range(300, 340)))
    assert [request.address for request in queue.list_requests(0)] == list(range(300, 340))
    assert queue.record_grants({300}, False, 0) == [handheld.to_bytes(2) for handheld in range(301, 340)]


def test_silent_handheld_gets_one_packet_until_it_answers_and_then_all():
    mesh = create_cell_mesh("g0-h1", {}, {"g0": 1}, loss=0)
    start_index, end_s = len(mesh.frames), mesh.scheduler.now_s + 28
    drop_frames(mesh["h1"], lambda frame: frame.hops and mesh.scheduler.now_s < end_s)
    payloads = [bytes([index]) * 10 for index in range(3)]
    for payload in payloads:
        mesh["g0"].send_payload(mesh["h1"].short_address, payload)
    mesh.advance_time(27)
    counts = [
        len(frame.hops) for frame in list_sent_frames(mesh, "g0", CellHeader, start_index) if frame.hops
    ]
    assert counts[:3] == [3, 3, 1] and set(counts[2:]) == {1}
    mesh.advance_time(30)
    assert sorted(mesh["h1"].list_payloads()) == payloads


def test_handheld_asks_for_a_proof_whose_indications_it_has_missed_too():
    mesh = create_cell_mesh("g0-h1", {}, {"g0": 1}, loss=0)
    handheld = mesh["h1"]
    handheld.radio.expect_proof(send_message(mesh, "h1", 10))
    mesh.advance_time(8)
    end_s, start_index = mesh.scheduler.now_s + 1, len(mesh.frames)
    drop_frames(
        handheld, lambda frame: frame.indications or (frame.hops and mesh.scheduler.now_s < end_s + 6)
    )
    proof = Packet(PacketKind.PROOF, UPLINK_ADDRESS, handheld.short_address, bytes(49))
    mesh["g0"].send_packet(proof)
    mesh.advance_time(40)
    assert proof in handheld.packets
    assert list_sent_frames(mesh, "h1", SlotHeader, start_index)[0].header.inquiry_age_s
