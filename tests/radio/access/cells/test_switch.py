"""The start of cells and the change of a parent, for the nodes that they could leave behind."""

import pytest
from support.cells import (
    NOTICE_S,
    create_cell_mesh,
    create_plans,
    drop_frames,
    get_cell_status,
    get_mesh_time_s,
    install_plans,
)
from support.radio_mesh import RadioMesh

from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.wire.cell_headers import CellHeader
from ridgemesh.radio.wire.frame import Hop, parse_frame
from ridgemesh.testbed.sim.medium import RadioLink

PARAMETERS = RadioParameters(frequency_count=8)


@pytest.mark.parametrize("seed", range(1, 5))
def test_branch_keeps_its_uplink_while_it_moves_to_a_deeper_parent(seed):
    frequencies = {"g0": 1, "g1": 2, "r2": 3, "r3": 4, "r4": 5, "r5": 6}
    parents = {"r2": "g0", "r3": "r2", "r4": "g1", "r5": "r4"}
    mesh = create_cell_mesh("g0-r2-r3-h6 g1-r4-r5-r2", parents, frequencies, seed=seed, loss=0)
    effective_s = get_mesh_time_s(mesh) + NOTICE_S
    install_plans(mesh, create_plans(mesh, parents | {"r2": "r5"}, frequencies, effective_s, version=2))
    for _ in range(NOTICE_S + 60):
        mesh.advance_time(1)
        assert mesh["r2"].radio.has_uplink and mesh["r3"].radio.has_uplink
    assert mesh["r2"].radio.parent == mesh["r5"].short_address
    assert mesh.transfer_payload("h6", "g1") and mesh.transfer_payload("g1", "h6")


def test_relay_with_an_outdated_share_starts_on_the_frequency_that_its_parent_announces():
    mesh = RadioMesh("g0-r1", parameters=PARAMETERS, loss=0)
    mesh.advance_time(150)
    plans = create_plans(mesh, {"r1": "g0"}, {"g0": 2, "r1": 3}, get_mesh_time_s(mesh) + NOTICE_S)
    install_plans(mesh, plans | {"r1": plans["r1"]._replace(parent_frequency=6)})
    mesh.advance_time(NOTICE_S + 5)
    assert mesh.transfer_payload("r1", "g0", timeout_s=25)


@pytest.mark.parametrize("seed", range(1, 5))
def test_idle_handheld_that_missed_the_start_joins_without_a_search(seed):
    mesh = RadioMesh("g0-h1", seed, PARAMETERS, loss=0)
    mesh.advance_time(300)
    start_s = mesh.scheduler.now_s + NOTICE_S
    drop_frames(mesh["h1"], lambda frame: frame.header and mesh.scheduler.now_s < start_s)
    install_plans(mesh, create_plans(mesh, {}, {"g0": 5}, get_mesh_time_s(mesh) + NOTICE_S))
    for _ in range(NOTICE_S + 20):
        mesh.advance_time(1)
        assert get_cell_status(mesh["h1"])["mode"] != "search"
    assert get_cell_status(mesh["h1"]) == {"mode": "cell", "frequency": 5}


@pytest.mark.parametrize(("start_s", "is_found"), [(150, True), (600, False)])
def test_relay_scans_for_neighbors_only_after_a_short_survey(start_s, is_found):
    mesh = RadioMesh("g0-h2 g1-h3", parameters=PARAMETERS, loss=0)
    links = [RadioLink("g0", "h2", 15, 0), RadioLink("g0", "g1", 15, 0)]
    mesh.medium.set_links("g0", links)
    mesh.advance_time(start_s)
    plans = create_plans(mesh, {}, {"g0": 2, "g1": 6}, get_mesh_time_s(mesh))
    install_plans(mesh, {name: plan._replace(is_standby=True) for name, plan in plans.items()})
    for name in plans:
        mesh[name].radio.cell_access.schedule_start(5, mesh[name].get_time_s())
        mesh[name].schedule_timer()
    mesh.advance_time(30)
    senders = set()
    drop_frames(mesh["g0"], lambda frame: isinstance(frame.header, CellHeader) and senders.add(frame.sender))
    for _ in range(15):
        assert mesh.transfer_payload("h2", "g0", timeout_s=20)
    assert (mesh["g1"].short_address in senders) == is_found


@pytest.mark.parametrize("is_deaf", [False, True])
def test_handheld_leaves_a_silent_root_only_if_that_cannot_receive(is_deaf):
    mesh = create_cell_mesh("g0-h2-g1-g0", {}, {"g0": 2, "g1": 6}, loss=0)
    mesh.medium.set_links("h2", [RadioLink("h2", "g0", 25, 0), RadioLink("h2", "g1", 4, 0)])
    mesh.advance_time(300)
    assert mesh.transfer_payload("h2", "g0", timeout_s=20)
    drop_frames(mesh["g0"], lambda frame: is_deaf)
    mesh.advance_time(600)
    assert mesh["g0"].radio.cell_access.is_deaf == is_deaf
    assert mesh.transfer_payload("h2", "g1" if is_deaf else "g0", timeout_s=20)


def test_new_share_keeps_a_child_that_the_planner_does_not_know():
    parents, frequencies = {"r2": "g0"}, {"g0": 1, "g1": 2, "r2": 3}
    mesh = create_cell_mesh("g0-r2-g1 r2-h3", parents, frequencies, loss=0)
    mesh["g0"].power_off()
    mesh.advance_time(240)
    adopter = mesh["r2"].radio.parent
    assert adopter == mesh["g1"].short_address
    install_plans(mesh, create_plans(mesh, {}, {"g1": 2}, get_mesh_time_s(mesh), version=2))
    mesh.advance_time(6)
    assert mesh.transfer_payload("h3", "g1", timeout_s=30)


def test_channel_that_delays_every_frame_does_not_make_a_modem_seem_slow():
    mesh = RadioMesh("g0-h1", parameters=PARAMETERS, loss=0)
    modem = mesh["g0"].modem
    transmit_frame = modem.transmit_frame
    modem.transmit_frame = lambda frame: mesh.scheduler.call_at(
        mesh.scheduler.now_s + 0.5 * (not modem.full_duplex), transmit_frame, frame
    )
    mesh.advance_time(12)
    for _ in range(60):
        mesh.transfer_payload("g0", "h1", timeout_s=10)
    assert not mesh["g0"].radio.cell_access.is_modem_slow


def test_downward_packet_for_the_parent_does_not_travel_up_as_its_own():
    """After a link has been reversed, the planner would take its own order for the parent's report."""
    mesh = create_cell_mesh("g0-r1-r2", {"r1": "g0", "r2": "r1"}, {"g0": 1, "r1": 2, "r2": 3}, loss=0)
    order = Packet(PacketKind.PLAN, UPLINK_ADDRESS, mesh["r1"].short_address, b"order")
    start_index = len(mesh.frames)
    assert mesh["r2"].radio._link.enqueue_hops([Hop(order, 0, False)], mesh["r2"].get_time_s())
    mesh["r2"].schedule_timer()
    mesh.advance_time(120)
    hops = [hop for _, data in mesh.frames[start_index:] for hop in parse_frame(data).hops]
    assert {(hop.packet, hop.is_upward) for hop in hops if hop.packet.payload == b"order"} == {(order, False)}
