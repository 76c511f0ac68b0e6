import pytest
from ridgemesh.radio.beacon import UNKNOWN_TREE_LOAD, Beacon
from ridgemesh.radio.neighbors import NeighborTable

from ridgemesh.core.arena import Arena
from ridgemesh.radio.frame import Frame


def receive_gateway_beacon(table, gateway, tree_load, now_s=0, cost=0.0):
    frame = Frame(gateway, 0, {}, [], [])
    beacon = Beacon(bytes(4), now_s, 1, cost, tree_load, True, False, False, (), ())
    table.record_frame(frame, 12, now_s)
    table.put_neighbor(table.create_neighbor(frame, beacon, 12, now_s))
    table.select_parent(now_s)


def create_table(is_relay, subtree_load=0):
    table = NeighborTable(9, is_relay, Arena(4096))
    table.subtree_load = subtree_load
    receive_gateway_beacon(table, 1, tree_load=200)
    return table


@pytest.mark.parametrize(("subtree_load", "expected_parent"), [(40, 2), (180, 1)])
def test_relay_moves_only_if_that_reduces_the_higher_load(subtree_load, expected_parent):
    table = create_table(True, subtree_load)
    receive_gateway_beacon(table, 2, tree_load=20)
    assert table.parent == expected_parent


def test_interval_between_moves_for_load_triples():
    table = create_table(True, 40)
    receive_gateway_beacon(table, 2, tree_load=20)
    for now_s, expected_parent in (100, 2), (290, 2), (310, 1), (1200, 1), (1220, 2):
        busy_parent = table.parent
        receive_gateway_beacon(table, busy_parent, tree_load=400, now_s=now_s)
        receive_gateway_beacon(table, 3 - busy_parent, tree_load=20, now_s=now_s)
        assert table.parent == expected_parent


def test_relay_does_not_return_to_a_busier_tree_for_a_shorter_path():
    table = create_table(True, 40)
    receive_gateway_beacon(table, 2, tree_load=20)
    receive_gateway_beacon(table, 2, tree_load=60, now_s=1000, cost=1.2)
    receive_gateway_beacon(table, 1, tree_load=100, now_s=1000)
    assert table.parent == 2


def test_working_parent_is_not_left_for_a_silent_neighbor():
    table = create_table(True, 40)
    receive_gateway_beacon(table, 2, tree_load=400)
    receive_gateway_beacon(table, 1, tree_load=400, now_s=100, cost=3)
    assert table.parent == 1
    receive_gateway_beacon(table, 2, tree_load=400, now_s=110)
    assert table.parent == 2


def test_load_does_not_move_an_attached_handheld():
    table = create_table(False)
    receive_gateway_beacon(table, 2, tree_load=2)
    assert table.parent == 1


def test_unknown_load_does_not_attract_a_relay():
    table = create_table(True, subtree_load=40)
    receive_gateway_beacon(table, 2, UNKNOWN_TREE_LOAD)
    assert table.parent == 1


def test_false_parent_loss_extends_the_timeout():
    table = create_table(True)
    receive_gateway_beacon(table, 2, tree_load=200, now_s=50)
    for _ in range(4):
        table.record_failure(1, 50)
    table.select_parent(50)
    receive_gateway_beacon(table, 1, tree_load=200, now_s=60)
    assert table.parent == 2
    for _ in range(4):
        table.record_failure(2, 100)
    assert not table.is_parent_lost(100)
    assert table.is_parent_lost(200)
