"""A coordinator's record of the reports of relays and gateways, from which it derives the survey."""

import math
from collections import Counter
from collections.abc import Collection, Mapping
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
from ridgemesh.radio.access.cells.discovery import COMPLETE_SURVEY_S
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.planning import density
from ridgemesh.radio.planning.planner import Arrangement
from ridgemesh.radio.planning.survey import (
    Survey,
    estimate_handheld_levels,
    number_handhelds,
)

_ABSENCE_TIMEOUT_S = 3.5 * TREE_REPORT_INTERVAL_S
_OVERDUE_S = 1.6 * TREE_REPORT_INTERVAL_S
_COUNT_RETENTION = 0.95  # The decay per report. A restarted gateway needs minutes to learn its handhelds.
_RECOVERY_S = 600.0  # After a relay's return, its links may still be out of use for this long.
_SUSPICION_S = 1800.0
_ASSUMED_LINK_MIN_DB, _ASSUMED_LINK_LOSS_DB = 6.0, 2.0  # For a link that only one end has measured.
_SURGE_MEMORY_S = 15.0
_TRAFFIC_MEMORY_S = 450.0
_UTILIZATION_LAG_S = 450.0  # After a branch has left, a relay's reports still show its load.


class _Sighting(NamedTuple):
    handheld_count: int
    gateway: int
    seen_s: float


class _Departure(NamedTuple):
    version: int  # The version of the share whose parent the relay has left.
    seen_s: float
    first_s: float  # When this departure became known.
    previous_s: float  # When it had left the same parent under an earlier share.


class SurveyTable:
    """Volatile state. A coordinator that starts requests the reports again."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.links: dict[int, LinkReport] = {}  # The levels include those of earlier reports.
        self._trees: dict[int, tuple[TreeReport, float]] = {}  # By gateway, with the time of arrival.
        self._sightings: dict[int, _Sighting] = {}  # By relay.
        self._returned_s: dict[int, float] = {}  # The last recovery from a restart, absence or uplink outage.
        self._relieved_s: dict[int, float] = {}  # When a relay last lost a branch, or its own parent.
        self._survey_spans_s: dict[int, tuple[float, float]] = {}  # From a relay's first report to its cell.
        self._reported_s: dict[int, float] = {}
        self._departures: dict[tuple[int, int], _Departure] = {}  # By child and planned parent.
        self._surge_count, self._updated_s = 0.0, -math.inf
        self._message_counts: dict[int, float] = {}  # By relay. Both decay from `_updated_s`.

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
            self._record_sighting(reporter, previous.handheld_count if previous else 0, gateway, now_s)
        self._reported_s[reporter] = now_s
        if not report.version:
            self._returned_s[reporter] = now_s
        start_s, end_s = self._survey_spans_s.get(reporter, (now_s, math.inf))
        self._survey_spans_s[reporter] = (
            start_s,
            math.inf if report.utilization is None else min(end_s, now_s),
        )
        if (last := self.links.get(reporter)) and last.parent not in (0, report.parent):
            self._relieved_s |= dict.fromkeys(self._list_path(reporter), now_s)
        levels_db = self.links[reporter].levels_db if reporter in self.links else {}
        levels_db |= {peer: level_db for peer, level_db in report.levels_db.items() if self._is_relay(peer)}
        self.links[reporter] = report._replace(levels_db=levels_db)

    def _list_path(self, relay: int) -> list[int]:
        """Return `relay` and its reported ancestors. Reports can form a cycle."""
        path = [relay]
        while (parent := self.links[path[-1]].parent) in self.links and parent not in path:
            path.append(parent)
        return path

    def _record_tree(self, gateway: int, tree: TreeReport, now_s: float) -> None:
        listed = {cell.relay for cell in self._trees[gateway][0].cells} if gateway in self._trees else set()
        if gateway in self._trees:
            self._record_traffic(tree.cells, self.links[gateway].utilization is None, now_s)
        self._trees[gateway] = tree, now_s
        for relay, handheld_count, _ in tree.cells:
            if relay in listed and self._is_served_elsewhere(relay, gateway, now_s):
                continue
            previous = self._sightings.get(relay)
            retained_count = int(_COUNT_RETENTION * previous.handheld_count) if previous else 0
            self._record_sighting(relay, max(handheld_count, retained_count), gateway, now_s)

    def _record_traffic(self, cells: list[CellCount], is_in_contention: bool, now_s: float) -> None:
        message_count = sum(cell.message_count for cell in cells)
        self._surge_count = self.get_surge_count(now_s) + message_count * is_in_contention
        retention = math.exp((self._updated_s - now_s) / _TRAFFIC_MEMORY_S)
        self._message_counts = {relay: retention * count for relay, count in self._message_counts.items()}
        for relay, _, message_count in cells:
            self._message_counts[relay] = self._message_counts.get(relay, 0) + message_count
        self._updated_s = now_s

    def _record_sighting(self, relay: int, handheld_count: int, gateway: int, now_s: float) -> None:
        previous = self._sightings.get(relay)
        if previous and (
            now_s > previous.seen_s + _ABSENCE_TIMEOUT_S or relay == gateway != previous.gateway
        ):
            self._returned_s[relay] = now_s
        self._sightings[relay] = _Sighting(handheld_count, gateway, now_s)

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

    @property
    def is_dense(self) -> bool:
        return density.is_dense({relay: report.levels_db for relay, report in self.links.items()})

    def list_loads_per_hour(self, now_s: float) -> list[int]:
        return [tree.load_per_hour for tree, _ in self._list_trees(now_s)]

    def get_surge_count(self, now_s: float) -> float:
        """Return the count of messages recently delivered in contention, weighted by age."""
        return self._surge_count * math.exp((self._updated_s - now_s) / _SURGE_MEMORY_S)

    def get_timing(self, now_s: float) -> bytes:
        """Return the modem timing of most gateways. Requires a recent report from at least one."""
        return Counter(tree.timing for tree, _ in self._list_trees(now_s)).most_common(1)[0][0]

    def list_gateways(self, now_s: float) -> dict[int, int]:
        """Return the gateway through which each relay of the survey was last reachable."""
        return {
            relay: sighting.gateway
            for relay, sighting in sorted(self._sightings.items())
            if now_s < sighting.seen_s + _ABSENCE_TIMEOUT_S and self._is_relay(relay)
        }

    def find_displaced_relays(self, shares: Mapping[int, RelayPlan], now_s: float) -> set[int]:
        """Return the relays that have left the parent in their share. `shares` must be in effect."""
        displaced = set()
        for relay in self.list_gateways(now_s).keys() & shares.keys():
            share, report = shares[relay], self.links[relay]
            if share.version == report.version and share.parent and report.is_displaced:
                displaced.add(relay)
                last = self._departures.get(
                    (relay, share.parent), _Departure(0, -math.inf, -math.inf, -math.inf)
                )
                previous_s = last.previous_s if last.version == share.version else last.seen_s
                first_s = last.first_s if last.version == share.version else now_s
                self._departures[relay, share.parent] = _Departure(share.version, now_s, first_s, previous_s)
        return displaced

    def has_overdue_gateway(self, now_s: float) -> bool:
        """Return whether a gateway has missed a report, but does not count as absent yet."""
        return any(now_s > at_s + _OVERDUE_S for _, at_s in self._list_trees(now_s))

    def find_silent_parents(self, now_s: float) -> dict[int, float]:
        """Return for how long each relay has not reported since a child left it. It may have failed."""
        present = self.list_gateways(now_s)
        return {
            parent: now_s - departure.first_s
            for (_, parent), departure in self._departures.items()
            if parent in present
            and self._reported_s.get(parent, math.inf) < departure.first_s > now_s - _SUSPICION_S
        }

    def _is_link_suspect(self, child: int, parent: int, now_s: float) -> bool:
        """Return whether `child` has recently left `parent` twice, and no outage of either explains it.

        Fading or a busy parent can cause one departure, and the next best link is often much worse.
        """
        _, seen_s, _, previous_s = self._departures[child, parent]
        returned_s = max(self._returned_s.get(relay, -math.inf) for relay in (child, parent))
        return max(seen_s - previous_s, now_s - seen_s) < _SUSPICION_S and returned_s < seen_s - _RECOVERY_S

    def _has_short_survey(self, relay: int) -> bool:
        """Return whether `relay` entered its cell before it could hear all its neighbors in contention."""
        start_s, end_s = self._survey_spans_s[relay]
        return end_s - start_s < COMPLETE_SURVEY_S

    def create_survey(self, now_s: float) -> Survey:
        """Omit the relays that have not reported their links."""
        gateways = {relay: via for relay, via in self.list_gateways(now_s).items() if relay in self.links}
        levels_db = {
            relay: {
                peer: level_db
                for peer, level_db in self.links[relay].levels_db.items()
                if peer in gateways and not (self.links[peer].is_deaf or self.links[relay].is_deaf)
            }
            for relay in gateways
        }
        for relay in gateways:  # A link in use works both ways, even if the parent's report is older.
            parent = self.links[relay].parent
            if parent in levels_db[relay]:
                levels_db[parent].setdefault(relay, levels_db[relay][parent])
        for relay in gateways:
            for peer, level_db in levels_db[relay].items():
                if level_db >= _ASSUMED_LINK_MIN_DB and self._has_short_survey(peer):
                    levels_db[peer].setdefault(relay, level_db - _ASSUMED_LINK_LOSS_DB)
        sizes, silent_parents = self.estimate_cell_sizes(gateways), self.find_silent_parents(now_s)
        utilizations = {
            relay: utilization
            for relay in gateways
            if (utilization := self.links[relay].utilization) is not None
            and now_s >= self._relieved_s.get(relay, -math.inf) + _UTILIZATION_LAG_S
        }
        return Survey(
            roots=frozenset(relay for relay, gateway in gateways.items() if relay == gateway),
            relay_levels_db=levels_db,
            handheld_levels_db=estimate_handheld_levels(density.select_nearby_links(levels_db), sizes),
            utilizations=utilizations,
            first_frequency_relays=frozenset(
                relay for relay in gateways if self.links[relay].needs_first_frequency
            ),
            cells=number_handhelds(sizes),
            failed_links=frozenset(
                frozenset(ends)
                for ends in self._departures
                if ends[1] in silent_parents or self._is_link_suspect(*ends, now_s)
            ),
        )

    def estimate_cell_sizes(self, relays: Collection[int]) -> dict[int, int]:
        """Return each cell's load in units of an average handheld.

        A few handhelds send much more than the others, so message counts outweigh handheld counts as they
        grow.
        """
        counts = {relay: self._sightings[relay].handheld_count for relay in relays}
        weights = {relay: count + self._message_counts.get(relay, 0) for relay, count in counts.items()}
        scale = sum(counts.values()) / max(sum(weights.values()), 1)
        return {relay: round(scale * weight) for relay, weight in weights.items()}

    def has_cells(self, now_s: float) -> bool:
        return any(tree.links.utilization is not None for tree, _ in self._list_trees(now_s))

    def get_arrangement(self, shares: Mapping[int, RelayPlan], now_s: float) -> Arrangement:
        """Return the parents and frequencies of `shares`, and those in use where a share has no parent."""
        frequencies = {
            relay: report.frequency for relay, report in self.links.items() if report.frequency != NO_CELL
        }
        parents = {relay: self.links[relay].parent for relay in frequencies}
        present = self.list_gateways(now_s)
        for relay, share in shares.items():
            if not share.is_withdrawal:
                frequencies[relay] = share.frequency
                if share.parent in present or present.get(relay) == relay:
                    parents[relay] = share.parent
        return Arrangement(parents, frequencies)
