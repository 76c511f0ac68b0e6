"""Random mountain terrain, its path loss, and the placement of radios on it."""

import cmath
import math
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise, product
from operator import add
from random import Random
from typing import Any, NamedTuple

from ridgemesh.testbed.sim.fading import compute_loss

Point = tuple[float, float]  # Kilometers east and north of the origin.

KM2_PER_RELAY = 36.0
RELAY_MAST_M = 10.0
HANDHELD_MAST_M = 1.5
RELAY_LINK_MARGIN_DB_MIN = 8.0
COVERAGE_MARGIN_DB_MIN = 6.0

_MARGINS_AT_1_KM_DB = (14, 31, 38)  # By the number of relays among the two ends.
_PATH_LOSS_DB_PER_DECADE = 35
_GRID_SIZE = 64
_SITE_CACHE_SIZE = 4096
_VALLEY_SPACING_KM = 6.5  # On level ground a relay hears the next at 9.5 dB, and not the one after it.
# The points of a path's profile, coarse to fine, so that an obstruction is found early.
_PROFILE_FRACTIONS = tuple(step / 16 for step in (8, 4, 12, 2, 14, 6, 10, 1, 15, 3, 13, 5, 11, 7, 9))
_ORIGIN_LAT, _ORIGIN_LON = 46.8, -121.9


class Crowd(NamedTuple):
    """Teams are uniform in a disk of `area_km2`, or else normal around its center."""

    handheld_share: float
    area_km2: float = 0
    deviation_km: float = 0
    team_deviation_km: float = 0.2


CROWDS = {
    "area": Crowd(2 / 3, area_km2=150),
    "gateway": Crowd(1 / 2, deviation_km=1.5),
    "staging": Crowd(1 / 2, deviation_km=0.05, team_deviation_km=0.01),
}


def _get_margin_at_1_km_db(mast_a_m: float, mast_b_m: float) -> float:
    return _MARGINS_AT_1_KM_DB[(mast_a_m == RELAY_MAST_M) + (mast_b_m == RELAY_MAST_M)]


def compute_range_km(mast_a_m: float, mast_b_m: float) -> float:
    """Return the distance beyond which no two radios with these masts have a link."""
    return math.pow(10, _get_margin_at_1_km_db(mast_a_m, mast_b_m) / _PATH_LOSS_DB_PER_DECADE)


_RANGE_KM_MAX = compute_range_km(RELAY_MAST_M, RELAY_MAST_M)


class Terrain:
    """Ridged value noise with knife-edge path loss."""

    def __init__(self, random: Random) -> None:
        grid = [[random.random() for _ in range(_GRID_SIZE)] for _ in range(_GRID_SIZE)]
        edges = [list(pairwise(column + column[:1])) for column in grid]
        self._corners: list[list[tuple[float, ...]]] = [
            list(map(add, west, east)) for west, east in pairwise(edges + edges[:1])
        ]
        self._get_site_elevation_m = lru_cache(_SITE_CACHE_SIZE)(self.get_elevation_m)

    def get_elevation_m(self, point: Point) -> float:
        x, y = point
        ridge_height = 1.0 - abs(2.0 * self._get_noise(x / 7.0, y / 7.0) - 1.0)
        return 900.0 + 1100.0 * ridge_height + 350.0 * self._get_noise(x / 2.5 + 31.0, y / 2.5 + 17.0)

    def get_margin_db(self, a: Point, mast_a_m: float, b: Point, mast_b_m: float) -> float:
        """Return the link's margin. A negative result means that there is no link, and is not exact."""
        distance_km = max(math.dist(a, b), 0.02)
        margin_db = _get_margin_at_1_km_db(mast_a_m, mast_b_m) - _PATH_LOSS_DB_PER_DECADE * math.log10(
            distance_km
        )
        if margin_db < 0:
            return margin_db
        (x, y), top_m = a, self._get_site_elevation_m(a) + mast_a_m
        east_km, north_km, rise_m = b[0] - x, b[1] - y, self._get_site_elevation_m(b) + mast_b_m - top_m
        obstruction_m = loss_db = 0.0
        for fraction in _PROFILE_FRACTIONS:
            point = x + east_km * fraction, y + north_km * fraction
            if (height_m := self.get_elevation_m(point) - (top_m + rise_m * fraction)) > obstruction_m:
                obstruction_m, loss_db = height_m, 10 * math.log10(1 + (height_m / 12) ** 2)
                if loss_db > margin_db:
                    break
        return margin_db - loss_db

    def is_covered(self, point: Point, mast_m: float, relay_points: list[Point], margin_db: float) -> bool:
        nearby_points = (p for p in relay_points if math.dist(point, p) <= _RANGE_KM_MAX)
        return any(self.get_margin_db(point, mast_m, p, RELAY_MAST_M) >= margin_db for p in nearby_points)

    def _get_noise(self, x: float, y: float) -> float:
        column, row = math.floor(x), math.floor(y)
        u, v = x - column, y - row
        southwest, northwest, southeast, northeast = self._corners[column % _GRID_SIZE][row % _GRID_SIZE]
        return (southwest * (1.0 - u) + southeast * u) * (1.0 - v) + (
            northwest * (1.0 - u) + northeast * u
        ) * v


class ValleyTerrain(Terrain):
    """Level valleys that run north from a plain, with a 600 m ridge between neighbors."""

    def get_elevation_m(self, point: Point) -> float:
        x, y = point
        return 900 + 600 * math.sin(math.pi * x / _VALLEY_SPACING_KM) ** 2 * min(max(y / 2, 0), 1)


def list_valley_points(relay_count: int, gateway_count: int, chain_length: int) -> list[Point]:
    """Return a gateway's point at the mouth of each valley, then chains of `chain_length` relays."""
    cells = [(valley_index, -1) for valley_index in range(gateway_count)]
    cells += [divmod(index, chain_length) for index in range(relay_count - gateway_count)]
    return [(column * _VALLEY_SPACING_KM, (row + 1) * _VALLEY_SPACING_KM) for column, row in cells]


def iterate_nearby_pairs(points: list[Point]) -> Iterator[tuple[int, int]]:
    """Yield pairs of indexes in ascending order, among them every pair that is within radio range."""
    cells = [(int(x // _RANGE_KM_MAX), int(y // _RANGE_KM_MAX)) for x, y in points]
    nearby_indexes = defaultdict(list)  # By cell: the points in it and in the eight adjacent cells.
    for index, (column, row) in enumerate(cells):
        for cell in product(range(column - 1, column + 2), range(row - 1, row + 2)):
            nearby_indexes[cell].append(index)
    for index, cell in enumerate(cells):
        yield from ((index, other) for other in nearby_indexes[cell] if other > index)


def create_link(name_a: str, name_b: str, margin_db: float) -> list[Any]:
    """Return an entry of a scenario's `links`."""
    return [name_a, name_b, round(margin_db, 1), round(compute_loss(margin_db), 3)]


def compute_coordinates(point: Point) -> dict[str, float]:
    return {"lat": round(_ORIGIN_LAT + point[1] / 111.2, 5), "lon": round(_ORIGIN_LON + point[0] / 76.1, 5)}


def generate_relay_points(random: Random, terrain: Terrain, relay_count: int) -> list[Point]:
    """Put each relay on a local summit with a usable link to an earlier one."""
    side_km = math.sqrt(relay_count * KM2_PER_RELAY)
    points: list[Point] = []
    spacing_km = 4.5
    while len(points) < relay_count:
        x, y = random.uniform(0, side_km), random.uniform(0, side_km)
        candidates = [(x + random.uniform(-1, 1), y + random.uniform(-1, 1)) for _ in range(12)]
        summit = max(candidates, key=terrain.get_elevation_m)
        spacing_km *= 1 - 0.004 / relay_count
        if not points or (
            min(math.dist(summit, point) for point in points) >= spacing_km
            and terrain.is_covered(summit, RELAY_MAST_M, points, RELAY_LINK_MARGIN_DB_MIN)
        ):
            points.append(summit)
    return points


def select_gateways(points: list[Point], gateway_count: int) -> set[int]:
    """Return the indices of the relays that minimize the total distance to a gateway, greedily."""
    indices: set[int] = set()
    nearest_km = [1e6] * len(points)
    distances_km = [[math.dist(gateway, point) for point in points] for gateway in points]
    for _ in range(gateway_count):
        candidates = [
            [a if a < b else b for a, b in zip(nearest_km, row, strict=True)] for row in distances_km
        ]
        nearest_km = min(candidates, key=sum)
        indices.add(candidates.index(nearest_km))
    return indices


def generate_handheld_points(
    random: Random, terrain: Terrain, relay_points: list[Point], handheld_count: int, team_size: int
) -> list[Point]:
    """Put up to a fifth of the teams in search areas (one per 40 relays) and the rest near any relay."""
    search_areas = [random.choice(relay_points) for _ in range(math.ceil(len(relay_points) / 40))]
    points: list[Point] = []
    while len(points) < handheld_count:
        if random.random() < 0.2:
            center = perturb_point(random, search_areas[len(points) * len(search_areas) // handheld_count], 5)
        else:
            center = perturb_point(random, random.choice(relay_points), 2.5)
        team = [perturb_point(random, center, 0.2) for _ in range(team_size)]
        if all(terrain.is_covered(p, HANDHELD_MAST_M, relay_points, COVERAGE_MARGIN_DB_MIN) for p in team):
            points += team
    return points[:handheld_count]


def generate_crowd_points(
    random: Random, terrain: Terrain, relay_points: list[Point], center: Point, crowd: Crowd, team_size: int
) -> Iterator[Point]:
    """Yield the points of one team after another around `center`, within the relays' coverage."""
    while True:
        if crowd.area_km2:
            distance_km = math.sqrt(random.random() * crowd.area_km2 / math.pi)
            offset_km = cmath.rect(distance_km, random.uniform(0, math.tau))
            team_center = center[0] + offset_km.real, center[1] + offset_km.imag
        else:
            team_center = perturb_point(random, center, crowd.deviation_km)
        team = [perturb_point(random, team_center, crowd.team_deviation_km) for _ in range(team_size)]
        if all(terrain.is_covered(p, HANDHELD_MAST_M, relay_points, COVERAGE_MARGIN_DB_MIN) for p in team):
            yield from team


def perturb_point(random: Random, point: Point, deviation_km: float) -> Point:
    return random.gauss(point[0], deviation_km), random.gauss(point[1], deviation_km)
