import math
from itertools import accumulate

from hypothesis import given, settings
from hypothesis import strategies as st

from ridgemesh.messaging.delivery.abbreviations import INTERIM_HEADER, abbreviate_record, expand_record
from ridgemesh.messaging.delivery.records import MessageRecord, encode_record, parse_record
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.track_report import FIX_ERROR_M_MAX, TrackFix, create_track_report, parse_trail

TIME_S = 1_800_000_000
RADIUS_M_MAX = 6_399_594  # The greatest radius of curvature of WGS 84.


def measure_distance_m(first, second):
    east = math.remainder(first.lon - second.lon, 360) * math.cos(math.radians(first.lat))
    return RADIUS_M_MAX * math.radians(math.hypot(first.lat - second.lat, east))


def create_walk(fix_count):
    return [
        TrackFix(TIME_S + 30 * i, 46.5 + 2e-4 * i, 7.8 + 1e-3 * math.sin(i / 9)) for i in range(fix_count)
    ]


def create_report(fixes):
    *trail, newest = fixes
    return create_track_report(Location(newest.lat, newest.lon, 2000, 5), newest.time_s, trail)


@settings(derandomize=True, max_examples=60, deadline=None)
@given(
    st.floats(-85, 85),
    st.sampled_from([-180, 179.9999]) | st.floats(-180, 180),
    st.lists(
        st.tuples(st.just(30) | st.integers(1, 20_000), st.floats(-0.01, 0.01), st.floats(-0.5, 0.5)),
        max_size=40,
    ),
)
def test_trail_keeps_each_time_and_each_fix_within_the_stated_error(lat, lon, steps):
    def add_step(fix, step):
        return TrackFix(fix.time_s + step[0], fix.lat + step[1], math.remainder(fix.lon + step[2], 360))

    fixes = list(accumulate(steps, add_step, initial=TrackFix(TIME_S, lat, lon)))
    report = parse_record(encode_record(MessageRecord(TIME_S, 0, False, create_report(fixes)))).content
    decoded = parse_trail(report.trail, fixes[-1].time_s, report.lat, report.lon)[::-1]
    assert [fix.time_s for fix in decoded] == [fix.time_s for fix in fixes[:-1]]
    assert all(measure_distance_m(*pair) < FIX_ERROR_M_MAX for pair in zip(decoded, fixes, strict=False))


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.binary(max_size=300))
def test_any_trail_gives_valid_earlier_fixes(trail):
    fixes = parse_trail(trail, TIME_S, 89.9, 179.9)
    times_s = [TIME_S, *(fix.time_s for fix in fixes)]
    assert times_s == sorted(set(times_s), reverse=True)
    assert all(abs(fix.lat) <= 90 and abs(fix.lon) <= 180 for fix in fixes)


def test_two_reports_state_the_same_point_for_one_fix():
    walk = create_walk(60)
    short, long = (
        parse_trail(report.trail, fixes[-1].time_s, report.lat, report.lon)
        for fixes in (walk[10:20], walk)
        for report in [create_report(fixes)]
    )
    assert len(short) == 9 and set(short) < set(long)


def test_interim_report_of_any_size_is_abbreviated():
    sizes = set()
    for fix_count in range(1, 12):
        walk = create_walk(fix_count)
        plaintext = INTERIM_HEADER + encode_record(
            MessageRecord(walk[-1].time_s, 0, False, create_report(walk))
        )
        form = abbreviate_record(plaintext, walk[-1].time_s, [Location(46.49, 7.81, 1800)])
        assert expand_record(form, walk[-1].time_s + 100, Location(46.51, 7.79, 2100)) == plaintext
        sizes.add(len(form))
    assert {8, 9, 11} <= sizes and max(sizes) <= 16
