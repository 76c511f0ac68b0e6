"""A coordinator's record of the reports of relays and gateways, from which it derives the survey."""

import math
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from ridgemesh.crypto.roster import Roster
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.node.health.report import ADDRESS
from ridgemesh.node.planning.messages import (
    NO_CELL,
    CellCount,
    LinkReport,
    TreeReport,
    parse_link_report,
    parse_tree_report,
)
from ridgemesh.node.planning.reporter import TREE_REPORT_INTERVAL_S
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.planning.planner import Arrangement
from ridgemesh.radio.planning.survey import Survey, estimate_handheld_levels

_ABSENCE_TIMEOUT_S = 3.5 * TREE_REPORT_INTERVAL_S
_COUNT_RETENTION = 0.95  # At each report. After a restart, a gateway needs minutes to learn its handhelds.
_RECOVERY_S = 600.0  # After a relay's return, its links may still be out of use for this long.
_SUSPICION_S = 1800.0
_SURGE_MEMORY_S = 15.0


class _Sighting(NamedTuple):
    cell: CellCount
    gateway: int
    seen_s: float


class SurveyTable:
    """It is in memory only. A coordinator that starts requests the reports again."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.links: dict[int, LinkReport] = {}  # The levels include those of earlier reports.
        self._trees: dict[int, tuple[TreeReport, float]] = {}  # By gateway, with the time of arrival.
        self._sightings: dict[int, _Sighting] = {}  # By relay.
        self._returned_s: dict[int, float] = {}  # From a restart, an absence or an outage of the uplink.
        self._abandoned_s: dict[tuple[int, int], float] = {}  # By child and planned parent.
        self._surge_count, self._surge_updated_s = 0.0, -math.inf

    def receive_message(self, gateway: int, message: bytes, now_s: float) -> None:
        """`message` is the reporter's short address and its report. May raise `MalformedPacketError`."""
        reporter, data = int.from_bytes(message[: ADDRESS.size]), message[ADDRESS.size :]
        if not self._is_relay(reporter):
            return
        if reporter == gateway:
            tree = parse_tree_report(data)
            self._record_tree(gateway, tree, now_s)
            report = tree.links
        else:
            report, previous = parse_link_report(data), self._sightings.get(reporter)
            self._record_sighting(previous.cell if previous else CellCount(reporter, 0, 0), gateway, now_s)
        if not report.version:
            self._returned_s[reporter] = now_s
        levels_db = self.links[reporter].levels_db if reporter in self.links else {}
        levels_db |= {peer: level_db for peer, level_db in report.levels_db.items() if self._is_relay(peer)}
        self.links[reporter] = report._replace(levels_db=levels_db)

    def _record_tree(self, gateway: int, tree: TreeReport, now_s: float) -> None:
        listed = {cell.relay for cell in self._trees[gateway][0].cells} if gateway in self._trees else set()
        if gateway in self._trees and self.links[gateway].utilization is None:
            self._surge_count, self._surge_updated_s = self.get_surge_count(now_s) + tree.message_count, now_s
        self._trees[gateway] = tree, now_s
        for cell in tree.cells:
            if cell.relay in listed and self._is_served_elsewhere(cell.relay, gateway, now_s):
                continue
            if previous := self._sightings.get(cell.relay):
                count = max(cell.handheld_count, int(_COUNT_RETENTION * previous.cell.handheld_count))
                cell = cell._replace(handheld_count=count)
            self._record_sighting(cell, gateway, now_s)

    def _record_sighting(self, cell: CellCount, gateway: int, now_s: float) -> None:
        previous = self._sightings.get(cell.relay)
        if previous and (
            now_s > previous.seen_s + _ABSENCE_TIMEOUT_S or cell.relay == gateway != previous.gateway
        ):
            self._returned_s[cell.relay] = now_s
        self._sightings[cell.relay] = _Sighting(cell, gateway, now_s)

    def _is_relay(self, address: int) -> bool:
        return self._roster.get_role(address) in ROUTER_ROLES

    def _is_served_elsewhere(self, relay: int, gateway: int, now_s: float) -> bool:
        """A gateway keeps the route to a relay that has left, until that route times out."""
        sighting = self._sightings.get(relay)
        if sighting is None or relay == gateway or sighting.gateway == gateway:
            return False
        return now_s < sighting.seen_s + _ABSENCE_TIMEOUT_S

    def _list_trees(self, now_s: float) -> list[tuple[TreeReport, float]]:
        return [(tree, at_s) for tree, at_s in self._trees.values() if now_s < at_s + _ABSENCE_TIMEOUT_S]

    def read_clock(self, now_s: float) -> tuple[bytes, float] | None:
        """Return the timebase of most gateways and its mesh time, or None without a recent report."""
        trees = self._list_trees(now_s)
        if not trees:
            return None
        timebase_id = Counter(tree.timebase_id for tree, _ in trees).most_common(1)[0][0]
        return timebase_id, max(
            tree.mesh_time_s + now_s - at_s for tree, at_s in trees if tree.timebase_id == timebase_id
        )

    def list_loads_per_hour(self, now_s: float) -> list[int]:
        return [tree.load_per_hour for tree, _ in self._list_trees(now_s)]

    def get_surge_count(self, now_s: float) -> float:
        """Return the messages that contention has delivered lately, weighted by their age."""
        return self._surge_count * math.exp((self._surge_updated_s - now_s) / _SURGE_MEMORY_S)

    def get_timing(self, now_s: float) -> bytes:
        """Return the modem timing of most gateways. One must have reported lately."""
        return Counter(tree.timing for tree, _ in self._list_trees(now_s)).most_common(1)[0][0]

    def list_gateways(self, now_s: float) -> dict[int, int]:
        """Return the gateway through which each relay of the survey was last reachable."""
        return {
            relay: sighting.gateway
            for relay, sighting in sorted(self._sightings.items())
            if now_s < sighting.seen_s + _ABSENCE_TIMEOUT_S and self._is_relay(relay)
        }

    def find_displaced_relays(self, shares: Mapping[int, RelayPlan], now_s: float) -> set[int]:
        """Return the relays that have left the parent in their share. The `shares` must be in force."""
        displaced = set()
        for relay in self.list_gateways(now_s).keys() & shares.keys():
            share, parent = shares[relay], self._sightings[relay].cell.parent
            if (
                share.version == self.links[relay].version
                and self.links[relay].utilization is not None
                and share.parent
                and parent not in (0, share.parent)
            ):
                displaced.add(relay)
                self._abandoned_s[relay, share.parent] = now_s
        return displaced

    def _is_link_suspect(self, child: int, parent: int, now_s: float) -> bool:
        """Return whether `child` has left `parent` lately, and no outage of either explains it."""
        abandoned_s = self._abandoned_s.get((child, parent), -math.inf)
        returned_s = max(self._returned_s.get(relay, -math.inf) for relay in (child, parent))
        return now_s < abandoned_s + _SUSPICION_S and returned_s < abandoned_s - _RECOVERY_S

    def create_survey(self, now_s: float) -> Survey:
        """Omit the relays that have not reported their links."""
        gateways = {relay: via for relay, via in self.list_gateways(now_s).items() if relay in self.links}
        levels_db = {
            relay: {
                peer: level_db for peer, level_db in self.links[relay].levels_db.items() if peer in gateways
            }
            for relay in gateways
        }
        cells = [self._sightings[relay].cell for relay in gateways]
        for relay, parent, _ in cells:  # A link in use works both ways, even if the parent's report is older.
            if parent in levels_db[relay]:
                levels_db[parent].setdefault(relay, levels_db[relay][parent])
        return Survey(
            roots=frozenset(relay for relay, gateway in gateways.items() if relay == gateway),
            relay_levels_db=levels_db,
            handheld_levels_db=estimate_handheld_levels(
                levels_db, {relay: count for relay, _, count in cells}
            ),
            failed_links=frozenset(
                frozenset(ends) for ends in self._abandoned_s if self._is_link_suspect(*ends, now_s)
            ),
        )

    def has_cells(self, now_s: float) -> bool:
        return any(tree.links.utilization is not None for tree, _ in self._list_trees(now_s))

    def get_arrangement(self, shares: Mapping[int, RelayPlan]) -> Arrangement:
        """Return the parents and frequencies of `shares`, and for other relays those in use."""
        frequencies = {
            relay: report.frequency for relay, report in self.links.items() if report.frequency != NO_CELL
        }
        parents = {
            relay: self._sightings[relay].cell.parent for relay in frequencies.keys() & self._sightings
        }
        for relay, share in shares.items():
            if not share.is_withdrawal:
                parents[relay], frequencies[relay] = share.parent, share.frequency
        return Arrangement(parents, frequencies)
