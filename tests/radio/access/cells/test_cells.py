"""Scheduled cells on the modelled medium, without the layers above the radio."""

from collections import Counter

import pytest
from support.cells import (
    NOTICE_S,
    PERIOD_S,
    create_cell_mesh,
    create_plans,
    drop_frames,
    get_cell_status,
    get_mesh_time_s,
    install_plans,
    list_sent_frames,
)
from support.radio_mesh import RadioMesh

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.access.cells.timing import OffsetFilter
from ridgemesh.radio.wire.cell_headers import CellHeader, PollHeader, ResponseHeader, SlotHeader
from ridgemesh.radio.wire.frame import TAG_BYTES, parse_frame
from ridgemesh.testbed.sim.medium import RadioLink

CHAIN = "g0-r1-r2-h3 r2-h4 g0-h5"
PARENTS, FREQUENCIES = {"r1": "g0", "r2": "r1"}, {"g0": 1, "r1": 2, "r2": 3}


def create_chain_mesh(**options):
    return create_cell_mesh(CHAIN, PARENTS, FREQUENCIES, **options)


def move_handheld(mesh, name, relay):
    mesh.medium.set_links(name, [RadioLink(name, relay, 15, 0.05)])


@pytest.mark.parametrize("size_bytes", [10, 100, 560])
def test_packets_cross_a_tree_in_scheduled_frames_only(size_bytes):
    mesh = create_chain_mesh()
    start_index = len(mesh.frames)
    for sender, recipient in ("h3", "g0"), ("g0", "h4"), ("h3", "h4"), ("h5", "g0"):
        assert mesh.transfer_payload(sender, recipient, size_bytes), (sender, recipient)
    assert all(parse_frame(data).header for _, data in mesh.frames[start_index:])
    assert {name: get_cell_status(mesh[name])["frequency"] for name in FREQUENCIES} == FREQUENCIES


@pytest.mark.parametrize("loss", [0, 0.2])
def test_burst_is_delivered_once_in_both_directions(loss):
    mesh = create_chain_mesh(loss=loss)
    payloads = [mesh.random.randbytes(30) for _ in range(40)]
    for index, payload in enumerate(payloads[:20]):
        assert mesh[f"h{3 + index % 2}"].send_payload(UPLINK_ADDRESS, payload)
    for payload in payloads[20:]:
        assert mesh["g0"].send_payload(mesh["h3"].short_address, payload)
    mesh.advance_time(240)
    assert sorted(mesh["g0"].list_payloads()) == sorted(payloads[:20])
    assert sorted(mesh["h3"].list_payloads()) == sorted(payloads[20:])


def test_granted_slots_do_not_collide():
    names = [f"h{index}" for index in range(1, 9)]
    mesh = create_cell_mesh(" ".join(f"g0-{name}" for name in names), {}, {"g0": 1}, loss=0)
    collision_count = mesh["g0"].modem.counters["collision"]
    for name in names:
        mesh["g0"].send_payload(mesh[name].short_address, bytes(20))
    mesh.advance_time(20)
    assert max(len(frame.header.grants) for frame in list_sent_frames(mesh, "g0", CellHeader)) > 4
    assert mesh["g0"].modem.counters["collision"] == collision_count
    assert mesh["g0"].radio.queued_bytes == 0


@pytest.mark.slow
def test_random_access_recovers_from_a_burst_of_hidden_handhelds():
    names = [f"h{index}" for index in range(1, 121)]
    mesh = create_cell_mesh(" ".join(f"g0-{name}" for name in names), {}, {"g0": 1})
    mesh.advance_time(400)
    assert all(mesh[name].send_payload(UPLINK_ADDRESS, mesh.random.randbytes(18)) for name in names)
    mesh.advance_time(360)
    assert len(mesh["g0"].list_payloads()) >= 117


def test_packets_that_the_root_refuses_stay_with_its_child():
    mesh = create_chain_mesh()
    mesh["g0"].accepts_packets = False
    mesh["h3"].send_payload(UPLINK_ADDRESS, b"kept")
    mesh.advance_time(90)
    mesh["g0"].accepts_packets = True
    mesh.advance_time(3 * PERIOD_S)
    assert mesh["g0"].list_payloads() == [b"kept"]


def test_emergency_overtakes_a_backlog():
    mesh = create_chain_mesh(loss=0)
    for _ in range(15):
        mesh["h3"].send_payload(UPLINK_ADDRESS, mesh.random.randbytes(100))
    mesh.advance_time(PERIOD_S)
    mesh["h3"].send_payload(UPLINK_ADDRESS, b"emergency", is_emergency=True)
    mesh.advance_time(3.5 * PERIOD_S)
    assert b"emergency" in mesh["g0"].list_payloads() and len(mesh["g0"].list_payloads()) < 15


def test_emergency_does_not_wait_for_the_appointments():
    mesh = create_chain_mesh(loss=0)
    prompt_counts = Counter()
    for is_emergency in [False, True] * 10:
        payload = mesh.random.randbytes(30)
        mesh["h3"].send_payload(UPLINK_ADDRESS, payload, is_emergency)
        mesh.advance_time(PERIOD_S)
        prompt_counts[is_emergency] += payload in mesh["g0"].list_payloads()
        mesh.advance_time(mesh.random.uniform(2, 3) * PERIOD_S)
    assert prompt_counts[False] <= 2 and prompt_counts[True] >= 6
    assert len(mesh["g0"].list_payloads()) == 20


def test_handheld_that_misses_its_proof_asks_for_it():
    mesh = create_chain_mesh(loss=0)
    handheld, missed_frames = mesh["h5"], []
    message = Packet(PacketKind.MESSAGE, handheld.short_address, UPLINK_ADDRESS, b"message")
    handheld.send_packet(message)
    handheld.radio.expect_proof(message)
    mesh.advance_time(12)
    drop_frames(
        handheld, lambda frame: bool(frame.hops and not missed_frames and not missed_frames.append(1))
    )
    proof = Packet(PacketKind.PROOF, UPLINK_ADDRESS, handheld.short_address, bytes(49))
    mesh["g0"].send_packet(proof)
    mesh.advance_time(25)
    assert missed_frames and proof in handheld.packets
    assert any(frame.header.inquiry_age_s for frame in list_sent_frames(mesh, "h5", SlotHeader))


def test_late_response_delivers_its_packets_and_the_polls_go_on():
    """The response reaches the parent's host while the repeated poll is in the modem."""
    mesh = create_chain_mesh(loss=0)
    root, receive_frame = mesh["g0"], mesh["g0"].receive_frame
    held_frames, transmit_frame = [], mesh["g0"].modem.transmit_frame

    def hold_response(data, margin_db):
        is_held = isinstance(parse_frame(data).header, ResponseHeader) and parse_frame(data).hops
        return held_frames.append((data, margin_db)) if is_held else receive_frame(data, margin_db)

    def release_response(data):
        transmit_frame(data)
        while held_frames:
            mesh.scheduler.call_at(mesh.scheduler.now_s + 0.05, receive_frame, *held_frames.pop())

    root.receive_frame, root.modem.transmit_frame = hold_response, release_response
    assert mesh.transfer_payload("h3", "g0") and mesh.transfer_payload("g0", "h3")
    assert len(root.list_payloads()) == 1 and mesh["r1"].radio.queued_bytes == 0


def test_timeouts_shorten_the_polls_of_a_link():
    mesh = create_chain_mesh(loss=0)
    drop_frames(mesh["r1"], lambda frame: sum(len(hop.packet.payload) for hop in frame.hops) > 150)
    payloads = [mesh.random.randbytes(60) for _ in range(8)]
    for payload in payloads:
        mesh["g0"].send_payload(mesh["h3"].short_address, payload)
    mesh.advance_time(150)
    assert max(len(frame.hops) for frame in list_sent_frames(mesh, "g0", PollHeader)) > 2
    assert sorted(mesh["h3"].list_payloads()) == sorted(payloads)


def test_recorded_slot_is_rejected():
    mesh = create_chain_mesh()
    assert mesh.transfer_payload("h5", "g0", timeout_s=15)
    data = next(data for name, data in reversed(mesh.frames) if name == "h5" and parse_frame(data).hops)
    for delay_s in 0, 600:
        mesh.advance_time(delay_s)
        rejected_count = mesh["g0"].radio.get_status(mesh["g0"].get_time_s())["frames_rejected"]
        mesh["g0"].receive_frame(data, 15)
        assert mesh["g0"].radio.get_status(mesh["g0"].get_time_s())["frames_rejected"] == rejected_count + 1
    assert len(mesh["g0"].list_payloads()) == 1


@pytest.mark.parametrize("seed", [1, 2])
def test_mutated_frames_with_valid_tags_raise_nothing(seed):
    mesh = create_chain_mesh(seed=seed)
    random, start_index = mesh.random, len(mesh.frames)
    for sender, recipient in ("h3", "g0"), ("g0", "h4"), ("h3", "h4"), ("h5", "g0"):
        mesh[sender].send_payload(mesh[recipient].short_address * (recipient != "g0"), bytes(40), seed == 2)
    mesh.advance_time(40)
    samples = [data for _, data in mesh.frames[start_index:]]
    for _ in range(2500):
        host, body = random.choice(list(mesh.hosts.values())), bytearray(random.choice(samples)[:-TAG_BYTES])
        for _ in range(random.randint(1, 3)):
            body[random.randrange(min(len(body), 20))] = random.choice(
                [random.randrange(8), random.randrange(256)]
            )
        host.receive_frame(host.radio._authenticator.seal_frame(bytes(body), host.get_time_s()), 15)
        mesh.advance_time(0.2)
    assert not any(host.modem.counters["oversized"] for host in mesh.hosts.values())
    assert all(
        host.radio.get_status(host.get_time_s())["frames_received"] > 200 for host in mesh.hosts.values()
    )


def test_message_follows_a_handheld_that_has_left_its_cell():
    mesh = create_cell_mesh(f"{CHAIN} r1-h3", PARENTS, FREQUENCIES)
    move_handheld(mesh, "h3", "r1" if mesh["h3"].radio.parent == mesh["r2"].short_address else "r2")
    assert mesh.transfer_payload("g0", "h3", timeout_s=150)


def test_teammates_packet_goes_to_the_root_when_its_recipient_has_left():
    mesh = create_chain_mesh()
    move_handheld(mesh, "h3", "g0")
    mesh["h4"].send_payload(mesh["h3"].short_address, b"for the teammate")
    mesh.advance_time(60)
    assert b"for the teammate" in mesh["g0"].list_payloads()


@pytest.mark.parametrize("name", ["h3", "r2", "r1"])
def test_node_that_restarts_without_a_plan_finds_a_cell(name):
    mesh = create_chain_mesh()
    mesh[name].power_off()
    mesh.advance_time(20)
    mesh[name].boot()
    mesh.advance_time(480)
    assert get_cell_status(mesh[name])["mode"] == "cell"
    assert mesh.transfer_payload("h3", "g0") and mesh.transfer_payload("g0", "h3")


def test_orphan_joins_another_tree_with_its_child():
    parents, frequencies = {"r2": "g0", "r3": "r2"}, {"g0": 1, "g1": 2, "r2": 3, "r3": 4}
    mesh = create_cell_mesh("g0-r2-r3-h4 g1-r2", parents, frequencies)
    install_plans(mesh, {"g1": mesh.plans["g1"]._replace(version=2, period_s=13.0)})
    mesh["g0"].power_off()
    mesh.advance_time(300)
    assert mesh.transfer_payload("h4", "g1") and mesh.transfer_payload("g1", "h4")


def test_tree_without_an_uplink_falls_back_to_frequency_0_and_returns():
    mesh = create_chain_mesh()
    mesh["g0"].set_uplink_available(False)
    mesh.advance_time(1000)
    assert mesh.transfer_payload("h3", "h5", timeout_s=120) or mesh.transfer_payload(
        "h3", "h5", timeout_s=120
    )
    assert any(parse_frame(data).header is None for _, data in mesh.frames[-20:])
    mesh["g0"].set_uplink_available(True)
    mesh.advance_time(600)
    assert {get_cell_status(host)["mode"] for host in mesh.hosts.values()} == {"cell"}
    assert mesh.transfer_payload("h3", "g0")


def test_newer_plan_moves_the_cells_and_their_handhelds():
    mesh, frequencies = create_chain_mesh(), {"g0": 5, "r1": 6, "r2": 7}
    install_plans(mesh, create_plans(mesh, PARENTS, frequencies, get_mesh_time_s(mesh) + NOTICE_S, 2, 12.0))
    mesh.advance_time(NOTICE_S + 2)
    assert mesh.transfer_payload("h5", "g0", timeout_s=12) and mesh.transfer_payload("g0", "h3", timeout_s=40)
    assert {name: get_cell_status(mesh[name])["frequency"] for name in frequencies} == frequencies


def test_withdrawal_returns_every_node_to_contention():
    mesh = create_chain_mesh()
    effective_s = get_mesh_time_s(mesh) + NOTICE_S
    install_plans(mesh, {name: RelayPlan(2, effective_s, 0, 0, root=1) for name in FREQUENCIES})
    mesh.advance_time(NOTICE_S + 5)
    assert {host.modem.frequency for host in mesh.hosts.values()} == {0}
    assert mesh.transfer_payload("h3", "g0")


def test_broadcasts_reach_a_handheld_in_another_cell():
    """Some collide with the frames of that cell's relay, which the sender cannot sense."""
    mesh = create_cell_mesh("g0-h2-h3-g1-g0", {}, {"g0": 1, "g1": 2}, loss=0)
    for index in range(6):
        payload = bytes([index]) * 100
        assert mesh["h2"].send_packet(
            Packet(PacketKind.GROUP, mesh["h2"].short_address, NEARBY_ADDRESS, payload)
        )
        mesh.advance_time(40)
    assert len(mesh["h3"].packets) >= 3 and mesh.transfer_payload("h2", "g0", timeout_s=20)


@pytest.mark.parametrize(
    "parameters",
    [
        {"frequency_count": 2},
        {"duty_cycle_percent": 10},
        {"retune_s": None},
        {"mtu_bytes": 96},
        {"bitrate_bps": 300},
    ],
)
def test_radio_that_cannot_use_cells_refuses_a_plan(parameters):
    mesh = RadioMesh("g0-h1", parameters=RadioParameters(**{"frequency_count": 8} | parameters))
    with pytest.raises(InputError, match="can use cells"):
        mesh["g0"].radio.install_plan(RelayPlan(1, 0, 0, 10), 0)


def test_offset_filter_ignores_a_stall_that_looks_early():
    offset_filter = OffsetFilter(modulus_s=1.0, block_count=12, jitter_s=0.1)
    for delay_s in 0.06, 0.01, 0.09, 0.03:
        offset_filter.add_sample(0.97 + delay_s - (delay_s > 0.05), may_precede=False)
    assert offset_filter.add_sample(0.97 + 0.7, may_precede=False) == pytest.approx(0.7, abs=0.02)
    assert offset_filter.add_sample(0.97 + 0.05, may_precede=False) == pytest.approx(0.05, abs=0.02)
