"""A coordinator's part in planning: whether it is the planner, when it plans, and the delivery of shares.

docs/internals/cells.md has the rules.
"""

import math
from collections.abc import Callable, Set
from random import Random
from typing import Any

from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.node.health.replicator import list_collectors
from ridgemesh.node.health.report import ADDRESS
from ridgemesh.node.planning.advice import CellUse, find_advice
from ridgemesh.node.planning.demand import DemandMonitor
from ridgemesh.node.planning.messages import (
    NO_CELL,
    REPORT_REQUEST,
    PlanOrder,
    compute_timing_digest,
    encode_order,
    parse_timing,
)
from ridgemesh.node.planning.reporter import TREE_REPORT_INTERVAL_S
from ridgemesh.node.planning.table import SurveyTable
from ridgemesh.radio.access.cells.plan import RelayPlan
from ridgemesh.radio.access.cells.switch import FREQUENCY_COUNT_MIN
from ridgemesh.radio.planning.annealing import Steps
from ridgemesh.radio.planning.costs import create_planner_settings
from ridgemesh.radio.planning.planner import CellPlan, compute_plan

# The lead time for relays to notify their handhelds, and for a revision also to deliver the shares.
START_NOTICE_S, REVISION_NOTICE_S = 20, 75
INTERFERENCE_MAX = 0.4  # Above this `CellPlan.interference`, cells carry less than contention.

_TICK_S, _STEP_INTERVAL_S = 5.0, 0.001
_HEARTBEAT = b""  # Any other message between coordinators is an expected load per hour, in two bytes.
_HEARTBEAT_INTERVAL_S = TREE_REPORT_INTERVAL_S
_HEARTBEAT_TIMEOUT_S = 3.5 * _HEARTBEAT_INTERVAL_S
_RETRY_INTERVAL_MIN_S, _RETRY_INTERVAL_MAX_S, _RETRY_GROWTH = 20.0, 300.0, 1.25
_REQUEST_DELAY_S = 240.0  # A relay that has just started reports without a request.
_SILENT_INTERVAL_S = 45.0  # The retry interval at the fifth request.
_TAKEOVER_TIMEOUT_S = 150.0
_PARENT_TIMEOUT_S = 45.0
_UNREPORTED_SHARE_MAX = 0.02  # The last few of hundreds of relays can take ten minutes to find a route.
_SURVEY_TIMEOUT_S, _OVERDUE_UNREPORTED_SHARE_MAX = 90.0, 0.25
_SETTLING_S = 45.0  # The time for the routes to converge after a plan takes effect.
_DELIVERY_TIMEOUT_S, _UNCONFIRMED_SHARE_MAX = 40.0, 0.1  # For a first plan that is needed immediately.
_REVIEW_INTERVAL_MIN_S, _REVIEW_INTERVAL_MAX_S = 150.0, 600.0  # The interval doubles after each review.
_CELL_REVIEW_INTERVAL_S = 60.0
_DESIGN_RATE_PER_HOUR = 20  # Per handheld. A plan for this peak also serves any lower load.
_UTILIZATION_CHANGE_MAX, _PATH_COST_CHANGE_MAX = 0.15, 0.3  # Both are part of a cell's first price.


class PlanSupervisor:
    """Idle until a gateway reports. `send_message` takes a short address, bytes and the time."""

    def __init__(
        self,
        roster: Roster,
        own_address: int,
        send_message: Callable[[int, bytes, float], object],
        random: Random,
    ) -> None:
        self._roster, self._own_address = roster, own_address
        self._send_message, self._random = send_message, random
        self._table = SurveyTable(roster)
        self.shares: dict[int, RelayPlan] = {}  # An absent relay keeps its share, for its return.
        self.state = "inactive"
        self.timer_s = math.inf
        self._timebase_id = b""
        # The timebase, and each relay with the states whose change needs a revision.
        self._reviewed_inputs: tuple[bytes, Set[tuple[int, ...]]] | None = None
        self._demand = DemandMonitor(0)
        self._tick: Steps[None] | None = None  # While a plan is being computed.
        self._standby_end_s = self._heartbeat_due_s = self._settled_s = self._review_due_s = -math.inf
        self._planned_s = self._start_s = -math.inf  # The times of the first shares and the last start order.
        self._review_interval_s = _REVIEW_INTERVAL_MIN_S
        self._retries: dict[int, tuple[float, float]] = {}  # The next attempt and the interval, by relay.
        self._corrections: dict[int, float] = {}  # The corrections of the last plan.
        self._silent_relays: set[int] = set()  # The relays that ignored requests at low load.

    def receive_message(self, sender: int, message: bytes, now_s: float) -> None:
        """May raise `MalformedPacketError`."""
        if self._roster.get_role(sender) is Role.GATEWAY:
            self._table.receive_message(sender, message, now_s)
            if self.timer_s == math.inf:  # First wait for all gateways, and for any existing planner.
                self._standby_end_s = now_s + 1.5 * _HEARTBEAT_INTERVAL_S
                self.timer_s, self._demand = now_s, DemandMonitor(now_s)
            elif self.state == "contention":
                self.timer_s = now_s
        elif message != _HEARTBEAT:
            self._demand.expect_load(int.from_bytes(message[:2]), now_s)
        elif sender < self._own_address:
            self._standby_end_s = now_s + _HEARTBEAT_TIMEOUT_S

    def announce_load(self, load_per_hour: float, now_s: float) -> None:
        """Tell each possible planner the rate of a broadcast's proofs, which may need cells."""
        if self.state != "inactive":
            load_per_hour = min(round(load_per_hour), 0xFFFF)
            self._demand.expect_load(load_per_hour, now_s)
            for coordinator in list_collectors(self._roster):
                if coordinator != self._own_address:
                    self._send_message(coordinator, load_per_hour.to_bytes(2), now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        self.timer_s, self._tick = now_s + _TICK_S, self._tick or self._run_tick(now_s)
        try:
            next(self._tick)
            self.timer_s = now_s + _STEP_INTERVAL_S
        except StopIteration:
            self._tick = None

    def _run_tick(self, now_s: float) -> Steps[None]:
        clock = self._table.read_clock(now_s)
        if clock is None:
            self.state, self.timer_s = "inactive", math.inf
            return
        has_cells = self._table.has_cells(now_s)
        self._demand.observe_loads(self._table, has_cells, now_s)
        if now_s < self._standby_end_s:
            self.state, self.shares, self._settled_s, self._review_due_s = "standby", {}, now_s, now_s
            return
        self._send_heartbeats(now_s)
        gateways = self._table.list_gateways(now_s)
        if self.state in ("contention", "cells"):
            self._start_cells(gateways, has_cells, now_s)
        if now_s >= self._settled_s:
            yield from self._update_shares(gateways, clock, has_cells, now_s)
        self._send_orders(gateways, has_cells, now_s)

    def _start_cells(self, gateways: dict[int, int], has_cells: bool, now_s: float) -> None:
        """Order each root in contention to open its cell. The announcements then spread over the radio."""
        links, shares = self._table.links, self.shares
        present = [relay for relay in gateways if relay in shares and not shares[relay].is_withdrawal]
        confirmed = [relay for relay in present if links[relay].version == shares[relay].version]
        is_delivered = len(confirmed) >= (1 - _UNCONFIRMED_SHARE_MAX) * len(present)
        if (
            not self._demand.is_needed
            or now_s < self._start_s + TREE_REPORT_INTERVAL_S
            or not (has_cells or is_delivered or now_s >= self._planned_s + _DELIVERY_TIMEOUT_S)
        ):
            return
        for relay in confirmed:
            if relay == gateways[relay] == shares[relay].root and links[relay].utilization is None:
                self._send_message(relay, ADDRESS.pack(relay) + START_NOTICE_S.to_bytes(), now_s)
                self.state, self._start_s = "cells", now_s + START_NOTICE_S
                if not has_cells:
                    self._settled_s = self._review_due_s = self._start_s + 3 * _SETTLING_S

    def _update_shares(
        self, gateways: dict[int, int], clock: tuple[bytes, float], has_cells: bool, now_s: float
    ) -> Steps[None]:
        """In contention, the shares are on standby, and replace the previous ones immediately."""
        (timebase_id, mesh_time_s), notice_s = clock, REVISION_NOTICE_S * has_cells
        effective_s = round(mesh_time_s) + notice_s
        template = RelayPlan(effective_s % 0xFFFF + 1, effective_s, frequency=0, period_s=0)
        displaced = self._table.find_displaced_relays(self.shares, now_s)
        reported = gateways.keys() & self._table.links
        links = self._table.links
        inputs = (
            timebase_id,
            {
                (
                    relay,
                    relay == gateways[relay],
                    relay in displaced,
                    links[relay].is_deaf,
                    links[relay].needs_first_frequency,
                )
                for relay in reported
            },
        )
        if has_cells and not self._demand.is_needed:
            self.state, plan, self._review_due_s = "contention", None, now_s
        elif self._is_survey_incomplete(gateways, has_cells, now_s):
            self.state, self._review_due_s = "surveying", now_s
            return
        elif has_cells and self._awaits_parent(now_s):
            return
        elif inputs != self._reviewed_inputs or (
            now_s >= self._review_due_s and not self._table.has_overdue_gateway(now_s)  # A repair is near.
        ):
            interval_s = _CELL_REVIEW_INTERVAL_S if has_cells else self._review_interval_s
            self._reviewed_inputs, self._review_due_s = inputs, now_s + interval_s
            self._review_interval_s = min(2 * self._review_interval_s, _REVIEW_INTERVAL_MAX_S)
            refusal, plan = yield from self._create_plan(template, now_s)
            self.state = refusal or ("cells" if has_cells else "contention")
        else:
            return
        if plan:
            shares = plan.shares
        else:  # A share on standby is withdrawn too, or a neighbor's announcement could start it.
            holders = [relay for relay in reported if self._table.links[relay].frequency != NO_CELL]
            shares = {relay: template._replace(root=relay) for relay in holders}
        if timebase_id != self._timebase_id or not shares:
            self.shares, self._timebase_id = {}, timebase_id
        if all(share.is_withdrawal for share in self.shares.values()):
            self._planned_s = now_s
        if revisions := _select_revisions(self.shares, shares, displaced, has_cells):
            self.shares |= revisions
            self._settled_s = now_s + notice_s + _SETTLING_S
            self._retries.clear()

    def _awaits_parent(self, now_s: float) -> bool:
        """A displaced relay must not be sent back to a parent that has failed."""
        return any(age_s < _PARENT_TIMEOUT_S for age_s in self._table.find_silent_parents(now_s).values())

    def _is_survey_incomplete(self, gateways: dict[int, int], has_cells: bool, now_s: float) -> bool:
        """Overload can suppress a relay's reports indefinitely.

        Silence at low load may mean that it cannot retune.
        """
        unreported = gateways.keys() - self._table.links.keys()
        if has_cells:  # A successor's first plan must not omit the relays that only its predecessor knew.
            return bool(unreported) and not self.shares and now_s < self._standby_end_s + _TAKEOVER_TIMEOUT_S
        is_overdue = now_s >= self._demand.idle_s + _SURVEY_TIMEOUT_S
        share_max = _OVERDUE_UNREPORTED_SHARE_MAX if is_overdue else _UNREPORTED_SHARE_MAX
        return len(unreported) > share_max * len(gateways) or not unreported.isdisjoint(self._silent_relays)

    def _list_unsupported_relays(self, now_s: float) -> list[int]:
        """Return the relays whose modems cannot keep slots with those of the gateways."""
        links, digest = self._table.links, compute_timing_digest(self._table.get_timing(now_s))
        return [
            relay
            for relay in self._table.list_gateways(now_s)
            if relay in links
            and (links[relay].frequency_count < FREQUENCY_COUNT_MIN or links[relay].timing_digest != digest)
        ]

    def _create_plan(self, template: RelayPlan, now_s: float) -> Steps[tuple[str, CellPlan | None]]:
        """Return the plan, or the state that says why cells cannot work."""
        if self._list_unsupported_relays(now_s):
            return "unsupported", None
        survey, previous = self._table.create_survey(now_s), self._table.get_arrangement(self.shares, now_s)
        counts = [self._table.links[relay].frequency_count for relay in survey.relay_levels_db]
        frequency_count = min([FREQUENCY_COUNT_MAX, *counts])
        plan = yield from compute_plan(
            survey,
            max(self._demand.load_per_hour, _DESIGN_RATE_PER_HOUR * len(survey.handheld_levels_db)),
            frequency_count,
            create_planner_settings(parse_timing(self._table.get_timing(now_s)), frequency_count),
            self._random,
            template.version,
            template.effective_s,
            previous._replace(corrections=self._corrections) if previous.frequencies else None,
        )
        self._corrections = plan.corrections if self._table.has_cells(now_s) else {}
        return ("", plan) if plan.interference <= INTERFERENCE_MAX else ("too_few_frequencies", None)

    def _send_heartbeats(self, now_s: float) -> None:
        if now_s >= self._heartbeat_due_s:
            self._heartbeat_due_s = now_s + _HEARTBEAT_INTERVAL_S
            for coordinator in list_collectors(self._roster):
                if coordinator > self._own_address:
                    self._send_message(coordinator, _HEARTBEAT, now_s)

    def _send_orders(self, gateways: dict[int, int], has_cells: bool, now_s: float) -> None:
        """Resend each relay's share, or the request for its report, until a report confirms it."""
        is_needed, silent_parents = self._demand.is_needed, self._table.find_silent_parents(now_s)
        for relay, gateway in gateways.items():
            report, share = self._table.links.get(relay), self.shares.get(relay)
            if report is None:
                order, delay_s = REPORT_REQUEST, _REQUEST_DELAY_S
            elif share and share.version != report.version:
                share = share._replace(is_standby=not (has_cells or share.is_withdrawal))
                order, delay_s = encode_order(PlanOrder(self._timebase_id, share)), 0
            elif relay in silent_parents:
                order, delay_s = REPORT_REQUEST, 0
            else:
                self._retries.pop(relay, None)
                continue
            due_s, interval_s = self._retries.setdefault(relay, (now_s + delay_s, _RETRY_INTERVAL_MIN_S))
            if now_s >= due_s or (is_needed and due_s > now_s + interval_s):
                self._retries[relay] = (
                    now_s + interval_s,
                    min(interval_s * _RETRY_GROWTH, _RETRY_INTERVAL_MAX_S),
                )
                if report is None and not is_needed and interval_s > _SILENT_INTERVAL_S:
                    self._silent_relays.add(relay)
                self._send_message(gateway, ADDRESS.pack(relay) + order, now_s)

    def get_status(self, now_s: float) -> dict[str, Any]:
        gateways, links = self._table.list_gateways(now_s), self._table.links
        unsupported = self._list_unsupported_relays(now_s) if self._table.read_clock(now_s) else []
        return {
            "state": self.state,
            "load_per_hour": sum(self._table.list_loads_per_hour(now_s)),
            "unreported": [self._roster.get_call_sign(relay) for relay in gateways if relay not in links],
            "unsupported": list(map(self._roster.get_call_sign, unsupported)),
            "unconfirmed": [
                self._roster.get_call_sign(relay)
                for relay, share in self.shares.items()
                if relay in gateways and links[relay].version != share.version
            ],
        }

    def describe_cells(self, now_s: float) -> dict[str | None, dict[str, Any]]:
        """Return each reachable relay's cell by call sign. Only the planner knows the planned peak."""
        cells, uses = {}, {}
        sizes = self._table.estimate_cell_sizes(self._table.list_gateways(now_s).keys() & self._table.links)
        for relay, size in sizes.items():
            report, share = self._table.links[relay], self.shares.get(relay)
            share = None if share is None or share.is_withdrawal else share
            if report.utilization is not None:
                uses[relay] = CellUse(report.parent, size, report.utilization)
            elif share:
                uses[relay] = CellUse(share.parent, size, share.utilization)
            cells[relay] = {
                "mode": "contention" if report.utilization is None else "cell",
                "frequency": None if report.frequency == NO_CELL else report.frequency,
                "utilization": None if report.utilization is None else round(report.utilization, 2),
                "planned_utilization": round(share.utilization, 2) if share else None,
            }
        advice, get_call_sign = find_advice(uses), self._roster.get_call_sign
        return {get_call_sign(relay): cell | {"advice": advice.get(relay)} for relay, cell in cells.items()}


def _select_revisions(
    shares: dict[int, RelayPlan], revisions: dict[int, RelayPlan], displaced: set[int], has_cells: bool
) -> dict[int, RelayPlan]:
    """Return the `revisions` for the relays whose `shares` are outdated. A lost child is no change.

    A `displaced` relay returns to its planned parent only for a new share. Active links keep their
    appointments, but a tree that has not started takes all of them from one plan.
    """

    def is_suitable(share: RelayPlan, revision: RelayPlan) -> bool:
        return (
            (share.parent, share.parent_frequency, share.frequency, share.is_withdrawal)
            == (revision.parent, revision.parent_frequency, revision.frequency, revision.is_withdrawal)
            and share.is_aligned == revision.is_aligned
            and (has_cells or revision.utilization <= share.utilization + _UTILIZATION_CHANGE_MAX)
            and abs(revision.path_cost - share.path_cost) <= _PATH_COST_CHANGE_MAX
            and (has_cells or share.version == shares[share.root].version)
        )

    changed = {
        relay
        for relay, revision in revisions.items()
        if relay not in shares or relay in displaced or not is_suitable(shares[relay], revision)
    }
    changed |= {revisions[relay].parent if has_cells else revisions[relay].root for relay in changed}
    return {
        relay: revision
        for relay, revision in revisions.items()
        if relay in changed or (not has_cells and revision.root in changed)
    }
