"""Random mountain terrain, its path loss, and the placement of radios on it."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import product
from random import Random
from typing import Any

from ridgemesh.testbed.fading import compute_loss

Point = tuple[float, float]  # Kilometers east and north of the origin.

KM2_PER_RELAY = 36.0
RELAY_MAST_M = 10.0
HANDHELD_MAST_M = 1.5
RELAY_LINK_MARGIN_DB_MIN = 8.0
COVERAGE_MARGIN_DB_MIN = 6.0

_MARGINS_AT_1_KM_DB = (14, 31, 38)  # By the number of relays among the two ends.
_PATH_LOSS_DB_PER_DECADE = 35
_RANGE_KM_MAX = 10 ** (max(_MARGINS_AT_1_KM_DB) / _PATH_LOSS_DB_PER_DECADE)
_GRID_SIZE = 64
_VALLEY_SPACING_KM = 6.5  # On level ground a relay hears the next at 9.5 dB, and not the one after it.
_PROFILE_SEGMENT_COUNT = 16
_ORIGIN_LAT, _ORIGIN_LON = 46.8, -121.9


class Terrain:
    """Ridged value noise with knife-edge path loss."""

    def __init__(self, random: Random) -> None:
        self._grid = [[random.random() for _ in range(_GRID_SIZE)] for _ in range(_GRID_SIZE)]

    def get_elevation_m(self, point: Point) -> float:
        x, y = point
        ridge_height = 1 - abs(2 * self._get_noise(x / 7, y / 7) - 1)
        return 900 + 1100 * ridge_height + 350 * self._get_noise(x / 2.5 + 31, y / 2.5 + 17)

    def get_margin_db(self, a: Point, mast_a_m: float, b: Point, mast_b_m: float) -> float:
        distance_km = max(math.dist(a, b), 0.02)
        relay_count = (mast_a_m == RELAY_MAST_M) + (mast_b_m == RELAY_MAST_M)
        margin_db = _MARGINS_AT_1_KM_DB[relay_count] - _PATH_LOSS_DB_PER_DECADE * math.log10(distance_km)
        if margin_db < 0:
            return margin_db
        top_a_m, top_b_m = self.get_elevation_m(a) + mast_a_m, self.get_elevation_m(b) + mast_b_m
        obstruction_m = max(
            self.get_elevation_m((a[0] + (b[0] - a[0]) * fraction, a[1] + (b[1] - a[1]) * fraction))
            - (top_a_m + (top_b_m - top_a_m) * fraction)
            for fraction in (step / _PROFILE_SEGMENT_COUNT for step in range(1, _PROFILE_SEGMENT_COUNT))
        )
        return margin_db - 10 * math.log10(1 + (max(obstruction_m, 0) / 12) ** 2)

    def is_covered(self, point: Point, mast_m: float, relay_points: list[Point], margin_db: float) -> bool:
        nearby_points = (p for p in relay_points if math.dist(point, p) <= _RANGE_KM_MAX)
        return any(self.get_margin_db(point, mast_m, p, RELAY_MAST_M) >= margin_db for p in nearby_points)

    def _get_noise(self, x: float, y: float) -> float:
        column, row = math.floor(x), math.floor(y)
        u, v = x - column, y - row
        west, east = self._grid[column % _GRID_SIZE], self._grid[(column + 1) % _GRID_SIZE]
        south, north = (west[r % _GRID_SIZE] * (1 - u) + east[r % _GRID_SIZE] * u for r in (row, row + 1))
        return south * (1 - v) + north * v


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


def perturb_point(random: Random, point: Point, deviation_km: float) -> Point:
    return random.gauss(point[0], deviation_km), random.gauss(point[1], deviation_km)
