"""Optional parts of a generated scenario: moving teams and prose in several languages."""

import math
import tomllib
from importlib.resources import files
from random import Random
from typing import Any

from ridgemesh.testbed.scenario.terrain import (
    COVERAGE_MARGIN_DB_MIN,
    HANDHELD_MAST_M,
    RELAY_MAST_M,
    Point,
    Terrain,
    compute_range_km,
    create_link,
)

MOVE_INTERVAL_S = 300
WALKING_SPEED_KM_H = 4
FIELD_MOVE_INTERVAL_S = 120
FIELD_STEP_KM = 0.1
_HEADING_ATTEMPT_COUNT = 8


def load_prose() -> dict[str, list[str]]:
    """Return model-written messages by language code."""
    return tomllib.loads(files(__package__).joinpath("prose.toml").read_text("utf-8"))


class TeamMovement:
    """Moves teams, turning where a member would leave the relays' coverage."""

    def __init__(self, terrain: Terrain, relays: dict[str, Point], handhelds: dict[str, Point]) -> None:
        self._terrain = terrain
        self._relays = relays
        self._latest_points = dict(handhelds)
        self._tracks = {name: [(0.0, point)] for name, point in handhelds.items()}

    def get_point(self, name: str, at_s: float) -> Point:
        return next(point for start_s, point in reversed(self._tracks[name]) if start_s <= at_s)

    def generate_events(
        self, random: Random, teams: list[list[str]], start_s: int, end_s: int
    ) -> list[dict[str, Any]]:
        """Return `set_links` events of straight walks. Steps are spread evenly over each interval."""
        step_km = WALKING_SPEED_KM_H * MOVE_INTERVAL_S / 3600
        headings = [random.uniform(0, math.tau) for _ in teams]
        events: list[dict[str, Any]] = []
        for interval_start_s in range(start_s, end_s, MOVE_INTERVAL_S):
            for index, team in enumerate(teams):
                at_s = round(interval_start_s + MOVE_INTERVAL_S * index / len(teams), 2)
                for _ in range(_HEADING_ATTEMPT_COUNT):
                    east_km = step_km * math.sin(headings[index])
                    north_km = step_km * math.cos(headings[index])
                    if self._move_team(team, east_km, north_km, at_s):
                        events += self._create_events(team, at_s)
                        break
                    headings[index] = random.uniform(0, math.tau)
        return events

    def generate_field_events(
        self, random: Random, teams: list[list[str]], end_s: int
    ) -> list[dict[str, Any]]:
        """Return the `set_links` events of `--moves`: shorter steps, with a heading that drifts."""
        headings = [random.uniform(0, math.tau) for _ in teams]
        events: list[dict[str, Any]] = []
        for start_s in range(FIELD_MOVE_INTERVAL_S, end_s - FIELD_MOVE_INTERVAL_S, FIELD_MOVE_INTERVAL_S):
            for index, team in enumerate(teams):
                at_s = round(start_s + FIELD_MOVE_INTERVAL_S * index / len(teams), 2)
                for attempt_index in range(_HEADING_ATTEMPT_COUNT):
                    heading = headings[index] = headings[index] + random.gauss(
                        0, 2.0 if attempt_index else 0.2
                    )
                    east_km, north_km = FIELD_STEP_KM * math.cos(heading), FIELD_STEP_KM * math.sin(heading)
                    if self._move_team(team, east_km, north_km, at_s):
                        break
                events += self._create_events(team, at_s)
        return events

    def _create_events(self, team: list[str], at_s: float) -> list[dict[str, Any]]:
        return [
            {"at_s": at_s, "type": "set_links", "node": name, "links": self._list_links(name)}
            for name in team
        ]

    def _move_team(self, team: list[str], east_km: float, north_km: float, at_s: float) -> bool:
        """Move `team` by one step and return True, unless that would take a member out of coverage."""
        points = [(x + east_km, y + north_km) for x, y in (self._latest_points[name] for name in team)]
        relays = list(self._relays.values())
        if not all(
            self._terrain.is_covered(p, HANDHELD_MAST_M, relays, COVERAGE_MARGIN_DB_MIN) for p in points
        ):
            return False
        for name, point in zip(team, points, strict=True):
            self._tracks[name].append((at_s, point))
            self._latest_points[name] = point
        return True

    def _list_links(self, name: str) -> list[list[Any]]:
        point, links = self._latest_points[name], []
        for peers, mast_m in (self._relays, RELAY_MAST_M), (self._latest_points, HANDHELD_MAST_M):
            range_km = compute_range_km(HANDHELD_MAST_M, mast_m)
            links += [
                create_link(name, peer, margin_db)
                for peer, peer_point in peers.items()
                if math.dist(point, peer_point) <= range_km and peer != name
                if (margin_db := self._terrain.get_margin_db(point, HANDHELD_MAST_M, peer_point, mast_m)) >= 0
            ]
        return links
