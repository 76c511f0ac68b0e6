from array import array
from itertools import chain

import pytest

from ridgemesh.incident.search.coverage import CoverageMeter
from ridgemesh.incident.search.geometry import Dimension, Geometry
from ridgemesh.incident.search.shapes import Shape, ShapeKind
from ridgemesh.messaging.track_lines import TrackChunk

# At the equator, 900 units of longitude are 1,002 m, and 452 of latitude are 500 m.
RECTANGLE = [(0, 0), (0.009, 0), (0.009, 0.00452), (0, 0.00452)]
AREA = Shape("A", ShapeKind.SEGMENT, Geometry(Dimension.AREA, 1, [[RECTANGLE]]), width_m=50)


def create_pass(version, lat, start_s=0, interval_s=30, lons=range(-30, 931, 30)):
    rows = ((index * interval_s, lat, lon) for index, lon in enumerate(lons))
    return TrackChunk(bytes([version]), start_s, version, array("i", chain(*rows)))


def measure_share(chunks, shape=AREA, since_s=0, meter=None):
    return (
        (meter or CoverageMeter()).measure_segments([shape], chunks, since_s, lambda: False)["A"].swept_share
    )


@pytest.mark.parametrize(
    ("chunks", "expected_share"),
    [
        ([], 0),
        ([create_pass(1, 100), create_pass(2, 300)], 0.2),
        ([create_pass(1, 100), create_pass(2, 100)], 0.1),
        ([create_pass(1, 0)], 0.05),
        ([create_pass(1, 100, interval_s=5)], 0),
        ([create_pass(1, 100, interval_s=121)], 0),
    ],
    ids=["none", "two", "overlap", "edge", "vehicle", "gaps"],
)
def test_share_is_that_of_the_strips_that_were_walked(chunks, expected_share):
    assert measure_share(chunks) == pytest.approx(expected_share, abs=0.004)


def test_period_width_and_new_fixes_change_the_result_of_one_meter():
    meter, chunks = CoverageMeter(), [create_pass(1, 100), create_pass(2, 300, 3600)]
    shares = [
        measure_share(chunks[:1], meter=meter),
        measure_share(chunks, meter=meter),
        measure_share(chunks, since_s=3600, meter=meter),
        measure_share(chunks, AREA._replace(width_m=100), meter=meter),
    ]
    assert shares == pytest.approx([0.1, 0.2, 0.1, 0.4], abs=0.004)


def test_interrupted_measurement_gives_no_partial_result_and_continues(monkeypatch):
    monkeypatch.setattr("ridgemesh.incident.search.coverage._CHUNK_COUNT_PER_STEP", 1)
    meter, chunks = CoverageMeter(), [create_pass(1, 100), create_pass(2, 300)]
    assert meter.measure_segments([AREA], chunks, 0, iter([False, False, True]).__next__) == {}
    result = meter.measure_segments([AREA], chunks, 0, iter([False, True]).__next__)["A"]
    assert (result.swept_share, result.area_m2) == pytest.approx((0.2, 500_700), rel=0.02)


def test_share_of_a_line_is_that_of_its_length():
    line = AREA._replace(geometry=Geometry(Dimension.LINE, 1, [[RECTANGLE[:2]]]), width_m=20)
    assert measure_share([create_pass(1, 0, lons=range(0, 451, 30))], line) == pytest.approx(0.51, abs=0.002)
