"""The calendar, and the interference model from which its footprints come."""

from itertools import combinations, pairwise
from random import Random

import pytest
from support.frames import create_frame
from support.radio_context import FIRST_HANDHELD, create_context

from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.calendar import BOOKING_COUNT_MAX, Booking, Calendar, Footprint
from ridgemesh.radio.access.cycle import DOUBLE_SLOT_BYTES, LONG_SLOT_BYTES, SHORT_SLOT_BYTES, Cycle
from ridgemesh.radio.access.interference import REPORT_COUNT_MAX, InterferenceModel
from ridgemesh.radio.clock import compute_time_scale
from ridgemesh.radio.frame import ControlType, encode_control
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.locations import LocationTable
from ridgemesh.radio.wire.access_items import START_MODULUS
from ridgemesh.radio.wire.location import RELAY_ID_COUNT
from ridgemesh.radio.wire.routing_items import (
    LINK_CLASS_COUNT,
    LINK_CLASS_STEP_DB,
    Advertisement,
    RelayReport,
    Route,
    encode_advertisement,
)

CYCLE = Cycle(RadioParameters(), 1)
UPLINK = Footprint(1, False, 0b11, 0b01)
DISTANT_UPLINK = Footprint(3, False, 0b1100, 0b0100)
FREE_TICK = CYCLE.window


def create_calendar():
    return Calendar(Arena(8000), CYCLE)


def book_frame(calendar, footprint, duration=50, now_tick=FREE_TICK):
    start = calendar.find_start(footprint, now_tick, duration, [])
    calendar.add_bookings([Booking(start % START_MODULUS, duration, *footprint)], now_tick)
    return start


def is_conflict(first, second):
    calendar = create_calendar()
    return book_frame(calendar, first) != book_frame(calendar, second)


def create_report(context, parent, margins_db):
    links = bytes(
        min(margin_db // LINK_CLASS_STEP_DB, LINK_CLASS_COUNT - 1) * RELAY_ID_COUNT
        + context.get_relay_id(relay)
        for relay, margin_db in margins_db.items()
        if relay < FIRST_HANDHELD
    )
    return RelayReport(parent, margins_db.get(parent, 0), (), (), (), links)


def measure_location(handheld, parent, margins_db):
    router = HandheldRouter(create_context(handheld), 0)
    for relay, margin_db in margins_db.items():
        body = encode_advertisement(Advertisement(Route(relay, True, 0, b""), True, True, 0))
        router.observe_frame(
            create_frame(relay, encode_control(ControlType.ADVERTISEMENT, body)), margin_db, 0
        )
    router.use_relay(parent)
    return router.create_location(0)


def create_footprint(sender, receiver, parents, margins_db):
    """Return the footprint that a gateway derives from the reports of `sender` and `receiver` alone."""
    context = create_context(1)
    locations = LocationTable(context)
    model = InterferenceModel(context, locations)
    for node in sender, receiver:
        if node >= FIRST_HANDHELD:
            locations.set_location(node, measure_location(node, parents[node], margins_db[node]))
        else:
            model.store_report(node, create_report(context, parents[node], margins_db[node]))
    if sender >= FIRST_HANDHELD:
        return model.create_handheld_footprint(sender, receiver)
    if receiver == parents[sender]:
        return model.create_relay_footprint(sender, receiver, [])
    return model.create_relay_footprint(sender, None, [receiver])


def test_footprints_predict_every_collision():
    """A handheld reports no margins, so the model assumes that the link to its own relay has 12 dB."""
    random = Random(1)
    collision_count = reuse_count = 0
    for _ in range(1000):
        parents = {1: 0, 2: 0, random.choice([3, 100]): 1, random.choice([4, 101]): 2}
        own_margin_min_db = 12 if max(parents) >= FIRST_HANDHELD else 1
        margins_db = {node: {} for node in parents}
        for a, b in combinations(sorted(parents), 2):
            if a < FIRST_HANDHELD and (parents[b] == a or random.random() < 0.4):
                margin_db = random.randint(own_margin_min_db if parents[b] == a else 1, 31)
                margins_db[a][b] = margins_db[b][a] = margin_db
        first, second = (random.sample(pair, 2) for pair in list(parents.items())[2:])
        is_collision = any(
            margins_db[receiver][sender] - margins_db[receiver].get(interferer, -99)
            < RadioParameters().capture_db
            for (sender, receiver), (interferer, _) in ((first, second), (second, first))
        )
        is_predicted = is_conflict(
            *(create_footprint(*link, parents, margins_db) for link in (first, second))
        )
        assert is_predicted or not is_collision, (first, second, margins_db)
        collision_count += is_collision
        reuse_count += not is_predicted
    assert reuse_count > 0.6 * (1000 - collision_count)
    assert collision_count > 100


def test_relay_whose_report_was_evicted_still_conflicts_with_its_siblings():
    context = create_context(1)
    model, relays = InterferenceModel(context, LocationTable(context)), range(3, REPORT_COUNT_MAX + 9)
    for relay in relays:
        model.store_report(relay, create_report(context, 1, {1: 20}))
    model.store_report(1, create_report(context, 0, dict.fromkeys(relays, 20)))
    footprints = [model.create_relay_footprint(relay, 1, []) for relay in relays]
    assert all(is_conflict(*pair) for pair in combinations(footprints, 2))


@pytest.mark.parametrize("now_tick", [0, START_MODULUS - 100, 10**9])
@pytest.mark.parametrize("booking_count", [20, BOOKING_COUNT_MAX, 2 * BOOKING_COUNT_MAX])
def test_conflicting_slots_never_overlap_even_if_the_calendar_overflows(booking_count, now_tick):
    random, calendar = Random(1), create_calendar()
    durations = [CYCLE.measure_slot(random.choice([10, 10, 20, 80])) for _ in range(booking_count)]
    slots = [(book_frame(calendar, UPLINK, duration, now_tick), duration) for duration in durations]
    for (start, duration), (next_start, _) in pairwise(sorted(slots)):
        assert now_tick <= start <= next_start - duration
        assert CYCLE.window <= start % CYCLE.period <= CYCLE.period - duration


def test_frames_that_do_not_conflict_share_time():
    assert is_conflict(UPLINK, UPLINK) and not is_conflict(UPLINK, DISTANT_UPLINK)


@pytest.mark.parametrize(("duration", "expected_delay"), [(40, 0), (41, 90)])
def test_frame_takes_the_first_gap_that_it_fits(duration, expected_delay):
    tentative = [Booking(FREE_TICK + 40, 50, *UPLINK)]
    assert create_calendar().find_start(UPLINK, FREE_TICK, duration, tentative) == FREE_TICK + expected_delay


def test_old_booking_does_not_return_when_the_ticks_wrap():
    calendar = create_calendar()
    book_frame(calendar, UPLINK, 900)
    later_tick = FREE_TICK + START_MODULUS
    assert book_frame(calendar, UPLINK, 50, later_tick) == CYCLE.skip_window(later_tick, 50)


@pytest.mark.parametrize("size_bytes", [SHORT_SLOT_BYTES, LONG_SLOT_BYTES, DOUBLE_SLOT_BYTES])
@pytest.mark.parametrize(("bitrate_bps", "preamble_s"), [(1000, 0.16), (300, 0.5), (5000, 0.04)])
def test_random_access_slots_lie_in_a_window(size_bytes, bitrate_bps, preamble_s):
    parameters = RadioParameters(bitrate_bps=bitrate_bps, preamble_s=preamble_s)
    cycle = Cycle(parameters, compute_time_scale(parameters))
    for earliest in range(0, cycle.period, 37):
        starts = cycle.list_access_starts(earliest, size_bytes, 1)
        assert starts and earliest <= min(starts) <= max(starts) < earliest + cycle.period
        assert all(start % cycle.period + cycle.measure_slot(size_bytes) <= cycle.window for start in starts)
