"""Typed coordinates."""

from random import Random

import mgrs
import pytest
import utm

from ridgemesh.core.errors import InputError
from ridgemesh.incident.coordinates import parse_coordinates


@pytest.mark.parametrize(
    "text",
    [
        "32T MS 10719 56742",
        " 32tms1071956742\n",
        "32 T MS 1071956742",
        "32T 410719E 5156742N",
        "32T 0410719 mE, 5156742 mN",
        "32t 410719 5156742",
        "46.55832, 7.83521",
        "46.55832 7.83521",
        "46,55832; 7,83521",
        "46,55832 7,83521",
        "46.55832°N 7.83521°E",
        "N 46.55832 E 007.83521",
        "46° 33.499′ N, 7° 50.113′ E",
        "46 33.499, 7 50.113",
        "46 33.499 7 50.113",
        "(46.55832, 7.83521)",
        "46:33:30N 7:50:06.8E",
        "46°33'30.0\"N 7°50'06.8\"E",
        "46° 33′ 30″ N, 7° 50′ 6.8″ E",
    ],
)
def test_each_format_gives_the_same_point(text):
    location = parse_coordinates(text)
    assert (location.lat, location.lon) == pytest.approx((46.55832, 7.83521), abs=2e-5)


@pytest.mark.parametrize(
    "text", ["-33.5, -0.25", "−33.5 −0.25", "33° 30.000′ S, 0° 15.000′ W", "-33 30, -0 15"]
)
def test_southern_and_western_points_are_negative(text):
    location = parse_coordinates(text)
    assert (location.lat, location.lon) == (-33.5, -0.25)


@pytest.mark.parametrize(
    "text",
    [
        "",
        "46,5",
        "46 33 7 50",
        "91, 7",
        "46° 61′ N, 7° 50′ E",
        "46.5 30 N, 7 E",
        "32T AS 10719 56742",
        "32T MS 10719 5674",
        "32T MG 10719 56742",
        "32S 410719 5156742",
        "61T 410719 5156742",
    ],
)
def test_ambiguous_or_contradictory_text_is_refused(text):
    with pytest.raises(InputError, match="location"):
        parse_coordinates(text)


def test_grid_references_of_the_mgrs_library_give_the_original_point():
    random, reference = Random(1), mgrs.MGRS()
    for _ in range(1000):
        lat, lon = random.uniform(-79.9, 72), random.uniform(-179.9, 179.9)
        location = parse_coordinates(reference.toMGRS(lat, lon))
        assert (location.lat, location.lon) == pytest.approx((lat, lon), abs=5e-5)


def test_utm_point_stays_in_its_square_meter():
    """A latitude is stored in steps of 1.1 m, so about one square in ten has no stored point."""
    random, equal_count = Random(1), 0
    for _ in range(500):
        point = random.randrange(300_000, 700_000), random.randrange(5_000_000, 5_300_000)
        location = parse_coordinates(f"32T {point[0]}E {point[1]}N")
        equal_count += tuple(map(int, utm.from_latlon(location.lat, location.lon)[:2])) == point
    assert equal_count > 425
