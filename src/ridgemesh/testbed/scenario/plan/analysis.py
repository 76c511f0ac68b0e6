"""A district's scenario, coverage and weak points, from its sites."""

import math
from collections.abc import Container, Iterator, Sequence
from copy import deepcopy
from itertools import count, islice, product
from random import Random
from typing import NamedTuple

import numpy as np

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.provisioning.sites import HANDHELD_MAST_M, RELAY_MAST_M, Site
from ridgemesh.testbed.scenario.generator import (
    DEFAULT_SETTINGS,
    GeneratorOptions,
    JsonObject,
    apply_settings,
)
from ridgemesh.testbed.scenario.plan.elevation import Array
from ridgemesh.testbed.scenario.plan.propagation import Antennas, PropagationModel
from ridgemesh.testbed.scenario.terrain import COVERAGE_MARGIN_DB_MIN, RELAY_LINK_MARGIN_DB_MIN, create_link
from ridgemesh.testbed.scenario.traffic import replace_traffic
from ridgemesh.testbed.scenario.uplinks import Topology

WEAK_MARGIN_DB = 12.0
SUGGESTION_COUNT = 3
CRITICAL_AREA_SHARE = 0.05  # Of the covered area.

_COVERAGE_CELL_COUNT = 30_000
_COVERAGE_SAMPLE_COUNT = 96
_LINK_SAMPLE_COUNT = 256
_SUMMIT_BLOCK_COUNT = 12  # On each side of the area.
_TEAM_DEVIATION_M = 100
_HANDHELDS_PER_COORDINATOR = 30
_HANDHELDS_PER_OUTSIDER = 6


class SiteLink(NamedTuple):
    name: str
    peer: str
    margin_db: float


class Impact(NamedTuple):
    """What loses its route when `site` fails, or gains one when `site` is added."""

    site: Site
    routers: list[str]
    handheld_count: int
    area_km2: float


class DistrictPlan:
    """A route is reliable if each link has `COVERAGE_MARGIN_DB_MIN`, and coverage needs such a route.

    If `sites` has no handheld, `options.handhelds` are placed in teams at random covered positions.
    """

    def __init__(self, sites: Sequence[Site], model: PropagationModel, options: GeneratorOptions) -> None:
        self.grid = grid = model.grid
        self._model = model
        self.routers = [site for site in sites if site.role in ROUTER_ROLES]
        cell_m = math.sqrt(grid.width_m * grid.height_m / _COVERAGE_CELL_COUNT)
        x_m, y_m = np.meshgrid(
            *(
                (np.arange(n := round(size_m / cell_m)) + 0.5) * size_m / n
                for size_m in (grid.width_m, grid.height_m)
            )
        )
        self.coverage_shape = x_m.shape
        self._cell_km2 = grid.width_m * grid.height_m / x_m.size / 1e6
        self._cells = model.create_antennas(x_m.ravel(), y_m.ravel(), HANDHELD_MAST_M, True)
        self.area_km2 = self._measure_area_km2(~np.isnan(self._cells.altitude_m))
        self._router_antennas = self._create_antennas(self.routers)
        self._coverage_db = model.compute_margins_db(
            self._router_antennas, self._cells, _COVERAGE_SAMPLE_COUNT
        )
        self.handhelds = [site for site in sites if site.role is Role.HANDHELD]
        self.has_listed_handhelds = bool(self.handhelds)
        self.listed_names = {site.name for site in sites}
        if not self.handhelds:
            self.handhelds = self._locate_handhelds(options, _generate_names("handheld", self.listed_names))
        self.document = self._create_document([s.name for s in sites if s.role is Role.COORDINATOR], options)
        self._topology = Topology(self.document, COVERAGE_MARGIN_DB_MIN)
        self.routes = self._topology.compute_routes()
        self.margins_db = self._combine_margins_db(self.routes)  # For each cell.
        self.covered_km2 = self._measure_area_km2(self.margins_db >= COVERAGE_MARGIN_DB_MIN)

    def list_route_links(self) -> list[SiteLink]:
        """Return the first link of each relay's cheapest route, reliable or not, the weakest first."""
        routes = Topology(self.document).compute_routes() | self.routes
        margins_db = {frozenset((a, b)): margin_db for a, b, margin_db, _ in self.document["links"]}
        links = [
            SiteLink(name, routes[name].next_hop, margins_db[frozenset((name, routes[name].next_hop))])
            for name in self._topology.relays
            if name in routes
        ]
        return sorted(links, key=lambda link: link.margin_db)

    def list_single_points(self) -> list[Impact]:
        """Return the sites whose failure cuts off a relay, a listed handheld or a large area, worst first."""
        impacts = []
        for site in self.routers:
            routes = self._topology.compute_routes(failed_name=site.name)
            lost_names = self.routes.keys() - routes.keys() - {site.name}
            is_covered = self._combine_margins_db(routes) >= COVERAGE_MARGIN_DB_MIN
            area_km2 = self.covered_km2 - self._measure_area_km2(is_covered)
            if area_km2 > CRITICAL_AREA_SHARE * self.covered_km2 or lost_names & self.listed_names:
                impacts.append(self._create_impact(site, lost_names, area_km2))
        return _sort_impacts(impacts)

    def suggest_gateways(self) -> list[tuple[Site, int, int]]:
        """Return the best relays for an uplink, with the counts of handhelds served and hops saved."""
        sites, handhelds = {site.name: site for site in self.routers}, self._topology.handhelds
        suggestions = []
        for name in self._topology.rank_uplink_sites()[:SUGGESTION_COUNT]:
            routes = self._topology.compute_routes(name)
            served = [other for other in handhelds & routes.keys() if routes[other].gateway == name]
            saved_count = sum(
                self.routes[h].hop_count - routes[h].hop_count for h in served if h in self.routes
            )
            suggestions.append((sites[name], len(served), saved_count))
        return suggestions

    def suggest_relays(self) -> list[Impact]:
        """Return the summits at which one more relay connects the most radios, and then the most area."""
        model, router_count, radios = self._model, len(self.routers), [*self.routers, *self.handhelds]
        summits = model.create_antennas(*self._find_summits(), RELAY_MAST_M, False)
        link_margins_db = model.compute_margins_db(summits, self._create_antennas(radios), _LINK_SAMPLE_COUNT)
        is_routed = np.array([site.name in self.routes for site in self.routers])
        is_uncovered = self.margins_db < COVERAGE_MARGIN_DB_MIN
        uncovered_cells, impacts = self._cells.select_subset(is_uncovered), []
        for index, margins_db in enumerate(link_margins_db):
            if not (margins_db[:router_count][is_routed] >= RELAY_LINK_MARGIN_DB_MIN).any():
                continue
            names = {
                radio.name
                for radio, db in zip(radios, margins_db, strict=True)
                if db >= COVERAGE_MARGIN_DB_MIN
            }
            for name in names & set(self._topology.relays) - self.routes.keys():
                names |= self._topology.compute_routes(name).keys()
            summit = summits.select_subset([index])
            new_margins_db = np.maximum(
                model.compute_margins_db(summit, uncovered_cells, _COVERAGE_SAMPLE_COUNT)[0],
                self._combine_margins_db(names)[is_uncovered],
            )
            site = Site(
                "", Role.RELAY, *self.grid.compute_coordinates(summit.x_m[0], summit.y_m[0]), RELAY_MAST_M
            )
            area_km2 = self._measure_area_km2(new_margins_db >= COVERAGE_MARGIN_DB_MIN)
            if area_km2 or names - self.routes.keys():
                impacts.append(self._create_impact(site, names - self.routes.keys(), area_km2))
        return _sort_impacts(impacts)[:SUGGESTION_COUNT]

    def _create_impact(self, site: Site, names: set[str], area_km2: float) -> Impact:
        handhelds = self._topology.handhelds
        return Impact(site, sorted(names - handhelds), len(names & handhelds), area_km2)

    def _measure_area_km2(self, is_included: Array) -> float:
        return int(is_included.sum()) * self._cell_km2

    def _combine_margins_db(self, names: Container[str]) -> Array:
        """Return each cell's best margin to the routers in `names`."""
        rows = self._coverage_db[[site.name in names for site in self.routers]]
        margins_db: Array = rows.max(axis=0, initial=-np.inf)
        return margins_db

    def _create_antennas(self, sites: Sequence[Site]) -> Antennas:
        heights_m = np.array([site.antenna_height_m for site in sites])
        is_handheld = np.array([site.role is Role.HANDHELD for site in sites])
        return self._model.create_antennas(*self.grid.locate_sites(sites), heights_m, is_handheld)

    def _find_summits(self) -> tuple[Array, Array]:
        """Return the position of the highest cell in each block, among cells that touch no void."""
        is_void = np.pad(np.isnan(self.grid.values_m), 1)
        is_beside_void = np.lib.stride_tricks.sliding_window_view(is_void, (3, 3)).any(axis=(2, 3))
        values_m, cells = np.where(is_beside_void, np.nan, self.grid.values_m), []
        row_blocks, column_blocks = (
            np.array_split(np.arange(n), _SUMMIT_BLOCK_COUNT) for n in values_m.shape
        )
        for rows, columns in product(row_blocks, column_blocks):
            block_m = values_m[np.ix_(rows, columns)]
            if not np.isnan(block_m).all():
                row, column = np.unravel_index(np.nanargmax(block_m), block_m.shape)
                cells.append((columns[column], rows[row]))
        x_m, y_m = (np.reshape(cells, (-1, 2)).T + 0.5) * self.grid.cell_m
        return x_m, y_m

    def _locate_handhelds(self, options: GeneratorOptions, names: Iterator[str]) -> list[Site]:
        """Draw teams from the cells that any router covers, so that a cut-off relay has users too."""
        random, cells = Random(options.seed), self._cells
        best_margins_db = self._coverage_db.max(axis=0)
        cell_indexes = np.flatnonzero(best_margins_db >= min(WEAK_MARGIN_DB, best_margins_db.max()))
        handhelds: list[Site] = []
        while len(handhelds) < options.handhelds:
            index = cell_indexes[random.randrange(len(cell_indexes))]
            x_m, y_m = (
                np.array([random.gauss(center_m, _TEAM_DEVIATION_M) for _ in range(options.team_size)])
                for center_m in (cells.x_m[index], cells.y_m[index])
            )
            team = self._model.create_antennas(x_m, y_m, HANDHELD_MAST_M, True)
            margins_db = self._model.compute_margins_db(self._router_antennas, team, _LINK_SAMPLE_COUNT)
            for x, y, margin_db in zip(x_m, y_m, margins_db.max(axis=0), strict=True):
                position = (x, y) if margin_db >= WEAK_MARGIN_DB else (cells.x_m[index], cells.y_m[index])
                coordinates = self.grid.compute_coordinates(*position)
                handhelds.append(Site(next(names), Role.HANDHELD, *coordinates, HANDHELD_MAST_M))
        return handhelds[: options.handhelds]

    def _create_document(self, coordinators: list[str], options: GeneratorOptions) -> JsonObject:
        radios = [*self.routers, *self.handhelds]
        antennas, links = self._create_antennas(radios), []
        for index, radio in enumerate(radios):
            pair = antennas.select_subset([index]), antennas.select_subset(slice(index + 1, None))
            (margins_db,) = self._model.compute_margins_db(*pair, _LINK_SAMPLE_COUNT)
            links += [
                create_link(radio.name, radios[index + 1 + offset].name, float(margins_db[offset]))
                for offset in np.flatnonzero(margins_db >= 0)
            ]
        nodes = [{"name": s.name, "role": s.role.name.lower(), "lat": s.lat, "lon": s.lon} for s in radios]
        used_names = {*coordinators, *(radio.name for radio in radios)}
        coordinator_count = math.ceil(len(self.handhelds) / _HANDHELDS_PER_COORDINATOR)
        for role, names in (
            (
                "coordinator",
                coordinators or islice(_generate_names("coordinator", used_names), coordinator_count),
            ),
            (
                "outsider",
                islice(
                    _generate_names("outsider", used_names), len(self.handhelds) // _HANDHELDS_PER_OUTSIDER
                ),
            ),
        ):
            nodes += [{"name": name, "role": role} for name in names]
        document = deepcopy(DEFAULT_SETTINGS) | {"nodes": nodes, "links": links, "events": []}
        if len(self.handhelds) < 2:  # The generator's traffic needs two.
            return apply_settings(document, options)
        return replace_traffic(document, options)


def _generate_names(prefix: str, used_names: Container[str]) -> Iterator[str]:
    return (name for index in count() if (name := f"{prefix}{index:03}") not in used_names)


def _sort_impacts(impacts: list[Impact]) -> list[Impact]:
    return sorted(
        impacts, key=lambda impact: (-len(impact.routers) - impact.handheld_count, -impact.area_km2)
    )
