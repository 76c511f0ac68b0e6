from itertools import pairwise
from random import Random

import pytest
from ridgemesh.radio.schedule.batch import Batch
from ridgemesh.radio.schedule.calendar import Calendar, create_booking
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.footprint import IdTranslator, RelayDirectory, compute_footprint
from ridgemesh.radio.schedule.items import SlotKind
from ridgemesh.radio.schedule.survey import Survey

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role

CYCLE = Cycle(RadioParameters())
CAPTURE_DB = 6
FIRST_HANDHELD = 100
ROUNDING_S = 0.02


class FakeRoster:
    def get_role(self, address):
        return Role.HANDHELD if address >= FIRST_HANDHELD else Role.RELAY

    def get_relay_index(self, address):
        return address


def create_survey(address, parent, margins_db):
    links = tuple(relay * 32 + margin_db for relay, margin_db in margins_db.items() if relay != parent)
    return Survey(address, parent, margins_db.get(parent, 0), links)


def create_directory():
    return RelayDirectory(Arena(200), FakeRoster())


def create_footprint(directory, sender, receiver):
    return compute_footprint(sender, [receiver], directory, CAPTURE_DB)


UPLINK = create_footprint(create_directory(), create_survey(2, 1, {1: 20}), create_survey(1, 0, {2: 20}))


def test_footprints_predict_every_collision_at_a_relay():
    random = Random(1)
    collision_count = reuse_count = 0
    for _ in range(1000):
        parents = {1: 0, 2: 0, random.choice([3, 100]): 1, random.choice([4, 101]): 2}
        margins_db = {node: {} for node in parents}
        for a in parents:
            for b in parents:
                if a < b and a < FIRST_HANDHELD and (parents[b] == a or random.random() < 0.4):
                    margins_db[a][b] = margins_db[b][a] = random.randint(1, 31)
        surveys = {
            node: create_survey(
                node, parent, {k: v for k, v in margins_db[node].items() if k < FIRST_HANDHELD}
            )
            for node, parent in parents.items()
        }
        first, second = (random.sample(pair, 2) for pair in list(parents.items())[2:])
        is_collision = any(
            margins_db[receiver][sender] - margins_db[receiver].get(interferer, -99) < CAPTURE_DB
            for (sender, receiver), (interferer, _) in ((first, second), (second, first))
        )
        own_directory, other_directory = create_directory(), create_directory()
        own_directory.update_tree(list(map(surveys.get, first)))
        other = create_footprint(other_directory, *map(surveys.get, second))
        other = IdTranslator(other_directory.list_indexes(), own_directory).translate_footprint(other)
        is_conflict = create_footprint(own_directory, *map(surveys.get, first)).conflicts_with(other)
        if is_collision:
            assert is_conflict
            assert own_directory.tree.may_conflict_with(other)
        collision_count += is_collision
        reuse_count += not is_conflict
    assert reuse_count > 0.8 * (1000 - collision_count)
    assert collision_count > 100


def test_relay_ids_are_distinct_in_a_region_and_are_reused():
    directory = create_directory()
    for first_index in range(0, 1900, 64):
        indexes = [first_index + step for step in range(1, 11)]
        survey = Survey(1, 0, 0, tuple(index * 32 + 10 for index in indexes))
        directory.update_tree([survey])
        relay_ids = [relay_id for relay_id, _ in directory.list_margins(survey)]
        assert [directory.list_indexes()[relay_id] for relay_id in relay_ids] == indexes


@pytest.mark.parametrize("booking_count", [20, 150])
def test_conflicting_slots_never_overlap_even_if_the_calendar_overflows(booking_count):
    random, calendar = Random(1), Calendar(Arena(8000), CYCLE)
    intervals = []
    for _ in range(booking_count):
        size_bytes = random.choice([10, 10, 20, 80])
        start_s = calendar.find_start_s(UPLINK, size_bytes, 650 + random.uniform(0, 10))
        calendar.add_bookings([create_booking(start_s, size_bytes, UPLINK)], 650)
        intervals.append((start_s, start_s + CYCLE.get_slot_s(size_bytes)))
    for (start_s, end_s), (next_start_s, _) in pairwise(sorted(intervals)):
        assert end_s <= next_start_s + ROUNDING_S
        assert start_s % CYCLE.period_s >= CYCLE.request_window_s - ROUNDING_S
        assert start_s // CYCLE.period_s == (end_s - ROUNDING_S) // CYCLE.period_s


def test_batch_sends_grants_down_before_data_comes_up():
    batch = Batch(lambda address: address >= FIRST_HANDHELD)
    batch.add_upward([1, 2, 100], 30)
    grants, _ = batch.book_frames(Calendar(Arena(8000), CYCLE), CYCLE, lambda sender, receivers: UPLINK, 5)
    expected = [(2, SlotKind.DOWN), (2, SlotKind.LOCAL), (100, SlotKind.UP), (2, SlotKind.UP)]
    assert [grant[:2] for grant in grants] == expected
    for grant, successor in pairwise(grants):
        assert successor.start_s >= grant.start_s + CYCLE.get_slot_s(grant.size_bytes) + CYCLE.turnaround_s
