"""What a cell does with more requests and packets than it has time for."""

import pytest
from support.cells import create_cell_mesh, list_sent_frames

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.access.cells import schedule
from ridgemesh.radio.access.cells.backpressure import compute_root_limits
from ridgemesh.radio.access.cells.budget import FrameBudget
from ridgemesh.radio.access.cells.load import CellLoad
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.access.cells.windows import CellServer
from ridgemesh.radio.wire.cell_headers import CellHeader, SlotHeader


def set_cell_wait(monkeypatch, wait_s):
    """Make every cell grant no routine request, and advertise `wait_s`."""
    monkeypatch.setattr(Station, "is_full", lambda *_: True)
    monkeypatch.setattr(CellLoad, "record_wait", lambda load, *_: setattr(load, "wait_s", wait_s))


@pytest.mark.parametrize("capacity_bytes", [3000, 5200, 15_000])
def test_root_stops_upward_messages_before_their_proofs(capacity_bytes):
    limits = compute_root_limits(capacity_bytes)
    assert sorted(limits) == list(limits)
    assert limits.upward_message_bytes + 400 < limits.proof_bytes < 0.7 * capacity_bytes


@pytest.mark.parametrize(("wait_s", "is_repeated"), [(30, True), (60, False)])
def test_handheld_keeps_one_request_in_an_overloaded_cell(wait_s, is_repeated, monkeypatch):
    mesh = create_cell_mesh("g0-h1", {}, {"g0": 1}, loss=0)
    set_cell_wait(monkeypatch, wait_s)
    mesh.advance_time(10)
    start_index = len(mesh.frames)
    for _ in range(10):
        mesh["h1"].send_payload(UPLINK_ADDRESS, mesh.random.randbytes(18))
        mesh.advance_time(50)
    assert (len(list_sent_frames(mesh, "h1", SlotHeader, start_index)) > 1) == is_repeated
    monkeypatch.undo()
    mesh.advance_time(60)
    assert len(mesh["g0"].list_payloads()) == 10


def test_emergency_repeats_a_lost_request_in_an_overloaded_cell(monkeypatch):
    mesh = create_cell_mesh("g0-h1", {}, {"g0": 1}, loss=0)
    set_cell_wait(monkeypatch, 90)
    mesh.advance_time(10)
    with monkeypatch.context() as context:  # The relay acknowledges the request, and then loses it.
        context.setattr(FrameBudget, "add_requests", lambda *_: None)
        mesh["h1"].send_payload(UPLINK_ADDRESS, bytes(20), is_emergency=True)
        mesh.advance_time(15)
    mesh["g0"].radio.cell_access._schedule._cell._requests.clear()
    assert not mesh["g0"].list_payloads()
    mesh.advance_time(40)
    assert mesh["g0"].list_payloads() == [bytes(20)]


def create_two_cell_mesh(monkeypatch):
    """Return a mesh in which h2 knows both cells, the root of its cell, the other root, and their prices."""
    mesh = create_cell_mesh("g0-h2-g1-g0", {}, {"g0": 2, "g1": 6}, loss=0)
    roots = sorted(("g0", "g1"), key=lambda name: mesh[name].short_address != mesh["h2"].radio.parent)
    loads = [mesh[name].radio.cell_access._station.load for name in roots]
    prices = dict.fromkeys(loads, 1.0)
    monkeypatch.setattr(CellLoad, "compute_cell_price", lambda load, _: prices[load])
    mesh.advance_time(600)
    return mesh, roots, lambda *values: prices.update(zip(loads, values, strict=True))


@pytest.mark.parametrize(("other_price", "expected_index"), [(1.0, 1), (12.0, 0)])
def test_handheld_moves_only_if_the_other_cell_is_still_cheaper(other_price, expected_index, monkeypatch):
    mesh, roots, set_prices = create_two_cell_mesh(monkeypatch)
    start_index = len(mesh.frames)
    set_prices(12.0, other_price)
    mesh.advance_time(90)
    assert mesh["h2"].radio.parent == mesh[roots[expected_index]].short_address
    assert bool(list_sent_frames(mesh, "h2", SlotHeader, start_index)) == bool(expected_index)


def test_handheld_that_waits_for_its_first_grant_is_reachable(monkeypatch):
    mesh, roots, set_prices = create_two_cell_mesh(monkeypatch)
    set_cell_wait(monkeypatch, 30)
    mesh["h2"].send_payload(UPLINK_ADDRESS, bytes(18))
    set_prices(40.0, 1.0)
    mesh.advance_time(60)
    handheld, root = mesh["h2"].short_address, mesh[roots[1]]
    assert root.radio.find_last_relay(handheld) == root.short_address and not root.list_payloads()


def test_proofs_that_have_waited_long_precede_a_starved_request(monkeypatch):
    mesh = create_cell_mesh("g0-h1 g0-h2", {}, {"g0": 1}, loss=0)
    set_cell_wait(monkeypatch, 30)
    monkeypatch.setattr(CellServer, "_is_held", lambda *_: True)
    mesh["h1"].send_payload(UPLINK_ADDRESS, mesh.random.randbytes(120))
    for _ in range(9):
        proof = Packet(PacketKind.PROOF, UPLINK_ADDRESS, mesh["h2"].short_address, mesh.random.randbytes(48))
        assert mesh["g0"].send_packet(proof)
    mesh.advance_time(40)
    monkeypatch.undo()
    monkeypatch.setattr(schedule, "_AVAILABLE_MAX_S", 3.6)
    start_index = len(mesh.frames)
    mesh.advance_time(30)
    first = next(frame for frame in list_sent_frames(mesh, "g0", CellHeader, start_index) if frame.hops)
    assert len(first.hops) > 4 and not first.header.grants
    assert len(mesh["g0"].list_payloads()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the proof exceeds the grant of a full root")
def test_full_root_takes_the_proof_that_ends_the_retries_of_an_outsider(monkeypatch):
    """Those retries keep the root full. journal/cell-overload.md has the trace."""
    mesh = create_cell_mesh("g0-r1-h2", {"r1": "g0"}, {"g0": 1, "r1": 2}, loss=0)
    monkeypatch.setattr(Station, "is_full", lambda station, _: not station.router.parent)
    proof = Packet(PacketKind.OUTSIDER_PROOF, mesh["h2"].short_address, UPLINK_ADDRESS, bytes(76))
    assert mesh["h2"].send_packet(proof)
    mesh.advance_time(120)
    assert proof in mesh["g0"].packets
