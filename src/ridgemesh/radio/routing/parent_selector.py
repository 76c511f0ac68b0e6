"""A relay's selection of its parent, and the sequence numbers and requests that its frames advertise."""

import math

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.estimator import Neighbor
from ridgemesh.radio.routing.beacons import BeaconSchedule
from ridgemesh.radio.routing.feasibility import REQUEST_COUNT, Feasibility
from ridgemesh.radio.routing.router import Router
from ridgemesh.radio.wire.routing_items import Beacon

_HYSTERESIS = 1.4
_DENSE_HYSTERESIS_COUNT = 3  # Among many parents, the noise of the estimates always favors another.
_HYSTERESIS_COST_SHARE = 0.25  # The noise also grows with the cost, as on a long path with many collisions.
_UNACKNOWLEDGED_COUNT_MAX = 1.5  # The count decays, so this is two frames.
_MOVE_MEMORY_S = 200.0
_ELECTION_S = 120.0  # For this long, a root without an uplink issues no unrequested sequence number.


class ParentSelector:
    """Selects only a parent that can hear this relay, and whose route is feasible."""

    def __init__(self, context: RadioContext, router: Router, beacons: BeaconSchedule, now_s: float) -> None:
        self._context = context
        self._router = router
        self._neighbors = router.neighbors
        self._beacons = beacons
        self.feasibility = Feasibility(context)
        self._hears_no_relay = False
        self._move_count, self._moved_s = 0.0, now_s  # Recent changes of the parent.
        self._election_end_s = now_s + _ELECTION_S * context.time_scale

    def select_parent(self, candidates: list[Neighbor], now_s: float) -> int:
        """Return the best feasible one of `candidates`, or 0, and await a better one that is infeasible."""
        router, feasibility, was_urgent = self._router, self.feasibility, self.feasibility.is_urgent
        self._check_receiver(now_s)
        candidates = [other for other in candidates if not (self._hears_no_relay or other.hears_no_relay)]
        hysteresis = self._compute_hysteresis(candidates, now_s)
        feasible = {
            other.address: other
            for other in candidates
            if other.address == router.parent or feasibility.is_feasible(other)
        }
        responsive = {
            other.address: other
            for other in candidates
            if other.miss_count < REQUEST_COUNT or other.address == router.preferred_parent
        }
        best = router.find_best_parent((feasible | responsive).values(), hysteresis, now_s)
        if not best or best in feasible:
            feasibility.await_neighbor(0, False)
            return best
        parent = router.find_best_parent(feasible.values(), hysteresis, now_s)
        is_urgent = (
            not parent
            or router.rank_route(responsive[best]) < router.rank_route(feasible[parent])
            or self._neighbors.is_overdue(feasible[parent], now_s)
        )
        feasibility.await_neighbor(best, is_urgent)
        if is_urgent and not was_urgent:
            self._beacons.restart_beacons(now_s)
        return parent

    def _check_receiver(self, now_s: float) -> None:
        """Tell the neighbors at once that this node hears none of them, or hears them again."""
        hears_no_relay = self._neighbors.hears_no_relay(now_s)
        if hears_no_relay != self._hears_no_relay and len(self._neighbors):
            self._beacons.restart_beacons(now_s)
        self._hears_no_relay = hears_no_relay

    def _compute_hysteresis(self, candidates: list[Neighbor], now_s: float) -> float:
        """A move causes a report from the whole subtree, so the hysteresis grows with the recent moves."""
        cost = min((self._router.compute_path_cost(other, now_s) for other in candidates), default=0.0)
        hysteresis = max(_HYSTERESIS, _HYSTERESIS_COST_SHARE * cost) * (1 + self._count_moves(now_s) ** 2)
        return hysteresis + _HYSTERESIS * _DENSE_HYSTERESIS_COUNT * self._neighbors.is_dense

    def _count_moves(self, now_s: float) -> float:
        return self._move_count * math.exp((self._moved_s - now_s) / _MOVE_MEMORY_S)

    def record_route_change(self, previous_parent: int, now_s: float) -> None:
        """Call this when the parent, the root or the uplink has changed."""
        if previous_parent not in (0, self._router.parent):
            self._move_count, self._moved_s = self._count_moves(now_s) + 1, now_s
        if not self._router.parent:
            self.feasibility.issue_number(now_s)
            self._election_end_s = now_s + _ELECTION_S * self._context.time_scale

    def _refresh_number(self, now_s: float) -> None:
        """Update the sequence number, except in an election, where a rising one prevents a change of tree.

        A parent that may not hear this node is not followed either, unless a neighbor has requested a number.
        """
        if parent := self._neighbors.get_neighbor(self._router.parent):
            if parent.unacknowledged_count < _UNACKNOWLEDGED_COUNT_MAX or self.feasibility.is_requested:
                self.feasibility.follow_parent(parent)
        elif self._router.has_uplink or self.feasibility.is_requested or now_s >= self._election_end_s:
            self.feasibility.issue_number(now_s)

    def take_sequence_code(self, now_s: float) -> int | None:
        """Return the code for the next advertisement, unless its frame may have a beacon."""
        self._refresh_number(now_s)
        may_have_beacon = now_s >= min(self._beacons.early_s, self._beacons.due_s)
        return None if may_have_beacon else self.feasibility.take_code(now_s)

    def complete_beacon(self, beacon: Beacon, now_s: float) -> Beacon:
        """A request to a neighbor counts as a failed frame until that neighbor is heard."""
        self._refresh_number(now_s)
        beacon = self.feasibility.complete_beacon(beacon, self._router.parent)
        if beacon.sequence_request and beacon.sequence_request.target != self._router.parent:
            self._neighbors.record_failure(beacon.sequence_request.target)
        return beacon._replace(hears_no_relay=self._neighbors.hears_no_relay(now_s))

    def answer_request(self, beacon: Beacon | None, now_s: float) -> None:
        """Send a beacon that answers or forwards a request in `beacon`, or answers an earlier one."""
        request = beacon.sequence_request if beacon else None
        if beacon and request and request.target == self._context.own_address:
            self.feasibility.record_request(int(beacon.mesh_time_s) - request.age_s)
            self._beacons.request_prompt_beacon(now_s)
        elif self.feasibility.is_requested and self._router.parent:
            self._refresh_number(now_s)
            if self.feasibility.has_answer:
                self._beacons.request_prompt_beacon(now_s)
