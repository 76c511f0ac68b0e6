"""Track reports from a simulated handheld to two coordinators."""

import pytest
from support.simulation import create_chain, create_simulation
from support.tracks import Walker

from ridgemesh.incident.track_index import TrackIndex
from ridgemesh.messaging.store.positions import list_newest_positions, list_track
from ridgemesh.messaging.store.tracks import list_own_points, list_received_points
from ridgemesh.messaging.track_lines import split_lines

pytestmark = pytest.mark.slow


@pytest.fixture
def simulation():
    simulation = create_simulation(handheld_count=1, coordinator_count=2, backbone={"announces_per_s": 0})
    yield simulation
    simulation.assert_promises_kept()


def set_link(simulation, is_present):
    links = create_chain("handheld0", "gateway0") * is_present
    simulation.apply_event("set_links", node="handheld0", links=links)


def count_missing_fixes(simulation, walker):
    tracks = (list_received_points(node.store, walker.address, 0) for node in simulation.coordinators)
    return [len(walker.list_missing_fixes(track)) for track in tracks]


def test_one_proof_covers_half_an_hour_and_every_coordinator_has_every_fix(simulation):
    (handheld,) = simulation.handhelds
    walker = Walker(simulation, handheld.host, 300)
    simulation.advance_time(3320)

    assert count_missing_fixes(simulation, walker) == [0, 0] and len(walker.fixes) == 111
    assert [message.status for message in handheld.store.list_outbox()] in (["delivered"] * n for n in (2, 3))
    assert walker.list_missing_fixes(list_own_points(handheld.store, 0)) == []
    for coordinator in simulation.coordinators:
        assert len(coordinator.store.list_inbox()) == 12
        assert list_newest_positions(coordinator.store)[0].fixed_at_s == walker.fixes[-1].time_s
        assert len(list_track(coordinator.store, walker.address)) == 111


def test_hours_out_of_range_and_a_power_loss_lose_no_fix_and_the_newest_arrives_first(simulation):
    (handheld,), store = simulation.handhelds, simulation.coordinators[0].store
    walker = Walker(simulation, handheld.host, 300)
    simulation.advance_time(100)
    set_link(simulation, False)
    simulation.advance_time(5000)
    simulation.crash_node(handheld)
    simulation.advance_time(600)
    simulation.restart_node(handheld)
    simulation.advance_time(6000)
    assert handheld.node.messenger.context.find_own_position().location.lat == walker.fixes[-1].lat

    set_link(simulation, True)
    simulation.wait_until(lambda: len(store.list_inbox()) > 1, 900)
    assert walker.fixes[-1].time_s - list_newest_positions(store)[0].fixed_at_s <= 60
    walker.has_fix = False
    simulation.advance_time(3000)

    assert count_missing_fixes(simulation, walker) == [0, 0]
    assert {message.status for message in handheld.store.list_outbox()} == {"delivered"}
    assert list_newest_positions(store)[0].fixed_at_s == walker.fixes[-1].time_s
    assert len(list(split_lines(list_received_points(store, walker.address, 0)))) == 2
    index = TrackIndex(store, b"")
    while index.read_rows(walker.fixes[-1].time_s):
        pass
    times_s = {chunk.start_s + second for chunk in index.list_chunks(0) for second in chunk.values[::3]}
    assert times_s == {fix.time_s for fix in walker.fixes}


def test_cumulative_report_fills_the_gap_of_a_lost_interim_report(simulation):
    (handheld,) = simulation.handhelds
    walker = Walker(simulation, handheld.host, 300)
    simulation.wait_until(lambda: len(handheld.store.list_outbox()) == 2, 1900)
    simulation.advance_time(590)
    for coordinator in simulation.coordinators:
        simulation.crash_node(coordinator)
    simulation.advance_time(250)
    for coordinator in simulation.coordinators:
        simulation.restart_node(coordinator)
    simulation.advance_time(680)
    assert count_missing_fixes(simulation, walker) == [10, 10]
    simulation.advance_time(300)
    assert count_missing_fixes(simulation, walker) == [0, 0]


def test_each_report_for_a_named_coordinator_is_proven(simulation):
    (handheld,) = simulation.handhelds
    walker = Walker(simulation, handheld.host, 300, recipient="coordinator1")
    simulation.advance_time(620)
    assert [message.status for message in handheld.store.list_outbox()] == ["delivered"] * 3
    assert count_missing_fixes(simulation, walker) == [21, 0]
