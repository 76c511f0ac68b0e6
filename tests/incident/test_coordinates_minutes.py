"""Minutes and seconds are never taken for a longitude, an altitude or an accuracy."""

import pytest

from ridgemesh.cli.locations import parse_location
from ridgemesh.core.errors import InputError
from ridgemesh.incident.coordinates import parse_coordinates

POINT = {"lat": 46.55832, "lon": 7.83521}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("46 33.499, 7 50.113", POINT),
        ("46 33.499,7 50.113", POINT),
        ("46 33 30; 7 50 6.8", POINT),
        ("46 33.499', 7 50.113'", POINT),
        ("46º33'30''N 7º50’6.8”E", POINT),
        ("46.55832° 7.83521°", POINT),
        ("39 44.352, -105 59.418", {"lat": 39.7392, "lon": -105.9903}),
        ("46 30, 7 15", {"lat": 46.5, "lon": 7.25}),
        ("46.55832,7.83521,2.0,450", POINT | {"altitude_m": 2, "accuracy_m": 450}),
        ("46.55832, 7.83521, 2, 450", POINT | {"altitude_m": 2, "accuracy_m": 450}),
        ("46.55832,7.83521,0,450", POINT | {"altitude_m": 0, "accuracy_m": 450}),
        ("46.558,7.835,2450,100", {"lat": 46.558, "lon": 7.835, "altitude_m": 2450, "accuracy_m": 100}),
        ("46,7", {"lat": 46, "lon": 7}),
        ("46° 7°", {"lat": 46, "lon": 7}),
        ("39 -105", {"lat": 39, "lon": -105}),
        ("46.55832 7.83521 2140 5", POINT | {"altitude_m": 2140, "accuracy_m": 5}),
    ],
)
def test_location_option_reads_the_point(text, expected):
    assert parse_location(text) == pytest.approx(expected, abs=2e-5)


@pytest.mark.parametrize("parse_text", [parse_location, parse_coordinates])
@pytest.mark.parametrize(
    "text",
    [
        "46° 33.499′",
        "46° 33,499′",
        "46°33.499",
        "46 33.499",
        "-46 33",
        "46°, 33.499′",
        "46° 33′, 30″",
        "46 33 30",
        "33.499′ N, 50.113′ E",
        "46° 30″ N, 7° 7″ E",
        "46, 33.499, 7, 50.113",
    ],
)
def test_incomplete_or_ambiguous_angles_are_refused(parse_text, text):
    with pytest.raises(InputError, match="location"):
        parse_text(text)


@pytest.mark.parametrize("text", ["46.5, 7 50", "46, 7 50 5"])
def test_location_option_refuses_a_number_that_could_be_minutes_or_an_altitude(text):
    with pytest.raises(InputError, match="ambiguous"):
        parse_location(text)


@pytest.mark.parametrize("angles", ["46.55832,7.83521,", " 46.55832, 7.83521, ", "46.55832 -7.83521 "])
@pytest.mark.parametrize(
    "altitude", ["2,450", "2,450.5", "2 450", "2\u202f450", "2.450", "2.450,5", "12,450", "02,450"]
)
def test_altitude_with_a_thousands_separator_is_refused(angles, altitude):
    with pytest.raises(InputError, match=r"thousands separator; write the altitude as 1?2450"):
        parse_location(angles + altitude)
