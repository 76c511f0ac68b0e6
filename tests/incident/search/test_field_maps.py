"""Shapes on their way to a team, through two relays."""

from random import Random

import pytest
from support.search import assign_shape, call_messenger, create_search, create_segment, get_context
from support.simulation import call_node

from ridgemesh.core.errors import InputError
from ridgemesh.incident.search import shapes
from ridgemesh.incident.search.field_maps import FieldMaps, list_visible_shapes
from ridgemesh.incident.search.shapes import ShapeKind
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.model import PendingReason

pytestmark = pytest.mark.slow


@pytest.fixture
def simulation():
    simulation, random = create_search(handheld_count=8, relay_count=2, loss=0.02), Random(1)
    kinds = {"A": ShapeKind.SEGMENT, "B": ShapeKind.SEGMENT, "Cliff": ShapeKind.HAZARD}
    items = [create_segment(name, random, kind) for name, kind in kinds.items()]
    shapes.add_shapes(get_context(simulation.coordinators[0]), items, False)
    simulation.coordinators[0].host.schedule_timer()
    yield simulation
    simulation.assert_promises_kept()


def list_names(simulation):
    return [" ".join(s.name for s in list_visible_shapes(get_context(node))) for node in simulation.handhelds]


def list_statuses(coordinator, name):
    return [status for _, status in FieldMaps(get_context(coordinator)).list_statuses()[name]]


def send_updates(coordinator):
    call_messenger(coordinator, FieldMaps(get_context(coordinator)).send_updates)


def test_thirty_vertices_reach_a_team_of_six_within_120_s_and_the_hazards_follow(simulation):
    day, night = simulation.coordinators
    call_messenger(day, assign_shape, "A", "Team 0")
    assert list_statuses(day, "A") == ["pending"] * 6
    simulation.wait_until(lambda: all("A" in names for names in list_names(simulation)[:6]), 120)
    simulation.wait_until(lambda: not night.store.list_outbox(status="pending"), 600)

    assert list_names(simulation) == ["A Cliff"] * 6 + [""] * 2
    assert shapes.resolve_shape(simulation.handhelds[0].store, "A") == shapes.resolve_shape(night.store, "a")
    assert list_statuses(night, "A") == ["delivered"] * 6
    message_count = len(night.store.list_outbox())
    send_updates(night)
    assert len(night.store.list_outbox()) == message_count


def test_team_shares_one_broadcast_and_only_its_listed_members_save_it(simulation):
    day, (*others, absent, moved) = simulation.coordinators[0], simulation.handhelds[:6]
    call_node(day, TeamService(day.node.messenger).save_team, "Hasty", [moved.address], "Trail")
    simulation.advance_time(200)
    simulation.crash_node(absent)
    call_messenger(day, assign_shape, "A", "Team 0")
    reasons = {
        day.node.messenger.get_pending_reason(m.message_id) for m in day.store.list_outbox(status="pending")
    }
    assert reasons == {PendingReason.PROOF_DEFERRED}
    simulation.advance_time(400)
    assert all(len(shapes.list_shapes(n.store)) == 2 for n in others)
    simulation.restart_node(absent)
    simulation.wait_until(lambda: list_statuses(day, "A") == ["delivered"] * 5, 900)
    assert shapes.list_shapes(moved.store) == []


def test_reassignment_removal_and_a_new_member_change_the_maps(simulation):
    day, night = simulation.coordinators
    call_messenger(day, assign_shape, "A", "Team 0")
    simulation.advance_time(20)  # The first messages are still on their way.
    call_messenger(night, assign_shape, "A", "Team 1")
    simulation.advance_time(900)
    assert list_names(simulation) == ["Cliff"] * 6 + ["A Cliff"] * 2

    members = [node.address for node in simulation.handhelds[5:]]
    call_node(day, TeamService(day.node.messenger).save_team, "Team 1", members, "Sweep A")
    shapes.remove_shapes(get_context(day), [shapes.resolve_shape(day.store, "Cliff")])
    send_updates(day)
    simulation.advance_time(900)
    assert list_names(simulation) == [""] * 5 + ["A"] * 3
    assert [shape.name for shape in shapes.list_shapes(night.store)] == ["A", "B"]


def test_concurrent_assignments_are_shown_until_one_is_saved_again(simulation):
    simulation.advance_time(30)
    for node, team in zip(simulation.coordinators, ("Team 0", "Team 1"), strict=True):
        call_messenger(node, assign_shape, "B", team)
    simulation.advance_time(60)
    first, second = (shapes.resolve_shape(node.store, "B") for node in simulation.coordinators)
    assert first == second and {first.team, *first.concurrent_teams} == {"Team 0", "Team 1"}

    call_messenger(simulation.coordinators[0], assign_shape, "B", "Team 0")
    simulation.advance_time(900)
    assert shapes.resolve_shape(simulation.coordinators[1].store, "B").concurrent_teams == ()
    assert ["B" in names for names in list_names(simulation)] == [True] * 6 + [False] * 2


def test_another_outline_under_an_existing_name_needs_consent_and_keeps_the_team(simulation):
    context = get_context(simulation.coordinators[0])
    call_messenger(simulation.coordinators[0], assign_shape, "A", "Team 0")
    items = [create_segment(name, Random(2)) for name in ("C", "a")]
    with pytest.raises(InputError, match="another outline for 'A'"):
        shapes.add_shapes(context, items, False)
    assert len(shapes.list_shapes(context.store)) == 3
    shapes.add_shapes(context, items, True)
    assert shapes.resolve_shape(context.store, "A") == items[1]._replace(name="A", team="Team 0")
    with pytest.raises(InputError, match="only a coordinator"):
        shapes.add_shapes(get_context(simulation.handhelds[0]), items, True)
