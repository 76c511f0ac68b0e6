"""What a cell does with more requests and packets than it has time for."""

import pytest
from support.cells import create_cell_mesh, list_sent_frames

from ridgemesh.core.arena import Arena
from ridgemesh.core.radio_packet import UPLINK_ADDRESS
from ridgemesh.radio.access.cells.backpressure import compute_root_limits
from ridgemesh.radio.access.cells.load import CellLoad
from ridgemesh.radio.access.cells.requests import RequestQueue
from ridgemesh.radio.access.cells.station import Station
from ridgemesh.radio.wire.cell_headers import SlotAccess, SlotHeader, create_slot_id
from ridgemesh.radio.wire.frame import Frame

OVERDUE_SLACK_S = 240


def receive_slot(queue, handheld, size_bytes, slack_s, now_s):
    header = SlotHeader(1, 0, SlotAccess.FIRST_ATTEMPT, size_bytes, slack_s=slack_s)
    queue.receive_slot(Frame(handheld, frame_id=create_slot_id(handheld, header)), header, now_s)


def set_cell_wait(monkeypatch, wait_s):
    """Make every cell grant no routine request, and advertise `wait_s`."""
    monkeypatch.setattr(Station, "is_full", lambda *_: True)
    monkeypatch.setattr(CellLoad, "record_wait", lambda load, *_: setattr(load, "wait_s", wait_s))


@pytest.mark.parametrize("capacity_bytes", [3000, 5200, 15_000])
def test_root_stops_upward_messages_before_their_proofs(capacity_bytes):
    limits = compute_root_limits(capacity_bytes)
    assert sorted(limits) == list(limits)
    assert limits.upward_message_bytes + 400 < limits.proof_bytes < 0.7 * capacity_bytes


def test_eighty_overdue_requests_are_all_granted_with_their_size():
    queue, handhelds, sizes_bytes = RequestQueue(Arena(400)), range(8100, 8180), {}
    for now_s, handheld in enumerate(handhelds):
        receive_slot(queue, handheld, 70, OVERDUE_SLACK_S, now_s)
        queue.record_grants(set(), True, now_s)
    for now_s in range(80, 160):
        request = queue.list_requests(now_s)[0]
        sizes_bytes[request.address] = request.payload_bytes
        queue.record_grants({request.address}, True, now_s)
        receive_slot(queue, request.address, 0, 0, now_s)
    assert sizes_bytes == dict.fromkeys(handhelds, 70) and not len(queue)


def test_overdue_request_stays_last_but_precedes_timely_ones_with_credit():
    queue = RequestQueue(Arena(400))
    receive_slot(queue, 2, 150, OVERDUE_SLACK_S, 0)
    receive_slot(queue, 4, 150, OVERDUE_SLACK_S, 1)
    queue.record_grants(set(), True, 200)
    assert not queue.has_credit(queue.get_record(2), 200) and queue.has_credit(queue.get_record(2), 250)
    queue.record_grants({2}, True, 250)
    queue.remove_record(2)
    granted_bytes = 0
    while not queue.has_credit(queue.get_record(4), 250):
        receive_slot(queue, 3, 50, 60, 250)
        queue.record_grants({3}, True, 250)
        granted_bytes += 50
    assert granted_bytes == 5 * 50
    receive_slot(queue, 3, 50, 60, 900)
    assert [request.address for request in queue.list_requests(900)] == [3, 4]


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
