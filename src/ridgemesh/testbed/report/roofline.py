"""The load that an ideal central schedule carries with this product's encodings.

Routes minimize the expected transmission count (ETX) over the initial links. Time is shared between sets of
links that can all succeed at once. The sets come from column generation with greedy pricing, so the result
estimates the optimum for these routes and is not a proven bound. No control traffic or ack is charged.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from itertools import accumulate, chain, pairwise
from random import Random

from scipy.optimize import linprog
from scipy.sparse import csc_matrix

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.radio.wire.frame import FRAME_OVERHEAD_BYTES
from ridgemesh.testbed.report.message_sizes import MessageSizer
from ridgemesh.testbed.scenario.model import Scenario, SendEvent
from ridgemesh.testbed.sim.medium import index_links

DirectedLink = tuple[str, str]

_DIRECT_ETX_MAX = 2
_ROUND_COUNT_MAX = 25
_CANDIDATES_PER_ROUND = 150
_IMPROVING_PRICE_MIN = 1.01


class _Topology:
    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._margins_db: defaultdict[str, dict[str, float]] = defaultdict(dict)
        self.etx: defaultdict[str, dict[str, float]] = defaultdict(dict)
        links = index_links(scenario.links)
        for (sender, receiver), link in links.items():
            self._margins_db[receiver][sender] = link.margin_db
            if max(link.loss, links[receiver, sender].loss) < 1:  # The proof needs the other direction.
                self.etx[sender][receiver] = 1 / (1 - link.loss)
        self._routes = self._compute_routes()

    def list_hops(self, sender: str, recipient: str) -> list[DirectedLink] | None:
        """Return the radio hops between two endpoints, or None if there is no route."""
        if self.etx[sender].get(recipient, math.inf) < _DIRECT_ETX_MAX:
            return [(sender, recipient)]
        if sender not in self._routes or recipient not in self._routes:
            return None
        return [*pairwise(self._routes[sender]), *pairwise(reversed(self._routes[recipient]))]

    def has_conflict(self, first: DirectedLink, second: DirectedLink) -> bool:
        has_shared_node = first[0] in second or first[1] in second
        return (
            has_shared_node
            or self._has_interference(first, second[0])
            or self._has_interference(second, first[0])
        )

    def _has_interference(self, link: DirectedLink, interferer: str) -> bool:
        margins_db = self._margins_db[link[1]]
        return margins_db.get(interferer, -math.inf) > margins_db[link[0]] - self._scenario.radio.capture_db

    def _compute_routes(self) -> dict[str, list[str]]:
        """Return the radios from each node to its best gateway."""
        scenario = self._scenario
        routes: dict[str, list[str]] = {
            name: [] for name in scenario.get_names(Role.COORDINATOR, Role.OUTSIDER)
        }
        heap = sorted((0.0, [name]) for name in scenario.get_names(Role.GATEWAY))
        while heap:
            cost, route = heapq.heappop(heap)
            if routes.setdefault(route[0], route) is route and scenario.roles[route[0]] in ROUTER_ROLES:
                for neighbor, etx in self.etx[route[0]].items():
                    heapq.heappush(heap, (cost + etx + self.etx[neighbor][route[0]], [neighbor, *route]))
        return routes


def _compute_schedule_length_s(demands_s: dict[DirectedLink, float], topology: _Topology) -> float:
    """Return the length of a schedule that gives each link its airtime."""
    indices, random = range(len(demands_s)), Random(0)
    conflict_masks = [
        sum(1 << index for index, other in enumerate(demands_s) if topology.has_conflict(link, other))
        for link in demands_s
    ]

    def select_compatible_links(order: Iterable[int]) -> tuple[int, ...]:
        blocked_mask, selected_indices = 0, []
        for index in order:
            if not blocked_mask >> index & 1:
                selected_indices.append(index)
                blocked_mask |= conflict_masks[index]
        return tuple(sorted(selected_indices))

    columns = sorted({select_compatible_links([i, *random.sample(indices, len(indices))]) for i in indices})
    for _ in range(_ROUND_COUNT_MAX):
        rows, offsets = list(chain(*columns)), list(accumulate(map(len, columns), initial=0))
        matrix = csc_matrix(([-1] * len(rows), rows, offsets), shape=(len(indices), len(columns)))
        bounds = [-demand_s for demand_s in demands_s.values()]
        result = linprog([1] * len(columns), A_ub=matrix, b_ub=bounds, method="highs-ipm")
        prices = (-result.ineqlin.marginals).tolist()
        candidates = {
            select_compatible_links(
                sorted(indices, key=lambda i: -(prices[i] + 1e-3) * random.uniform(0.5, 1))
            )
            for _ in range(_CANDIDATES_PER_ROUND)
        }
        improving = sorted(c for c in candidates if sum(prices[index] for index in c) > _IMPROVING_PRICE_MIN)
        if not improving:
            break
        columns = [
            column for column, time_s in zip(columns, result.x, strict=True) if time_s > 1e-9
        ] + improving
    return float(result.fun)


def compute_roofline(scenario: Scenario, has_full_frames: bool) -> dict[str, float]:
    """Return the limits, in messages per hour, for the mix of the scenario's routable messages.

    Each packet pays for a preamble and a frame header or, with `has_full_frames`, for its share of an MTU.
    """
    topology, sizer, radio = _Topology(scenario), MessageSizer(scenario), scenario.radio
    frame_capacity_bytes = max(radio.mtu_bytes - FRAME_OVERHEAD_BYTES, 1)
    demands_s: defaultdict[DirectedLink, float] = defaultdict(float)
    message_count = hop_count = 0
    for event in scenario.events:
        if not isinstance(event, SendEvent) or not (recipients := scenario.list_recipients(event)):
            continue
        event = replace(event, recipient=recipients[0])  # All coordinators are equally far away.
        if (hops := topology.list_hops(event.sender, event.recipient)) is None:
            continue
        message_count, hop_count = message_count + 1, hop_count + len(hops)
        for a, b, size_bytes in sizer.generate_item_sizes(event, hops):
            frame_count = size_bytes / frame_capacity_bytes if has_full_frames else 1
            airtime_s = (
                frame_count * radio.get_airtime_s(FRAME_OVERHEAD_BYTES) + 8 * size_bytes / radio.bitrate_bps
            )
            demands_s[a, b] += topology.etx[a][b] * airtime_s
    if not demands_s:
        raise InputError("scenario.events has no send with a route over the radio")
    busy_times_s: defaultdict[str, float] = defaultdict(float)
    for link, demand_s in demands_s.items():
        for name in link:
            busy_times_s[name] += demand_s
    return {
        "hops_per_message": round(hop_count / message_count, 3),
        "airtime_per_message_s": round(sum(demands_s.values()) / message_count, 3),
        "busiest_radio_limit": round(3600 * message_count / max(busy_times_s.values())),
        "ideal_schedule_limit": round(3600 * message_count / _compute_schedule_length_s(demands_s, topology)),
    }
