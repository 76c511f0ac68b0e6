"""The figures of a run. docs/testbed.md defines each field."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.testbed.checker.messages import MessageRecord
from ridgemesh.testbed.medium import Medium
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.scenario import Scenario, SendEvent

ON_TIME_LIMIT_S = 120
DISTANT_HOP_COUNT = 3
USABLE_LINK_LOSS_MAX = 0.5


def compute_time_to_proof_s(record: MessageRecord) -> float:
    return math.inf if record.delivered_at_s is None else record.delivered_at_s - record.event.at_s


def find_distant_handhelds(scenario: Scenario) -> set[str]:
    """Return the handhelds that start at least `DISTANT_HOP_COUNT` usable links from every gateway."""
    pairs = [(link.a, link.b) for link in scenario.links if link.loss <= USABLE_LINK_LOSS_MAX]
    pairs += [(b, a) for a, b in pairs]
    reached = set(scenario.get_names(Role.GATEWAY))
    for _ in range(DISTANT_HOP_COUNT - 1):
        reached |= {b for a, b in pairs if a in reached and scenario.roles[a] in ROUTER_ROLES}
    return set(scenario.get_names(Role.HANDHELD)) - reached


def _summarize_times(records: Sequence[MessageRecord]) -> dict[str, Any]:
    times_s = sorted(map(compute_time_to_proof_s, records))

    def get_percentile_s(percent: int) -> float | None:
        time_s = times_s[math.ceil(len(times_s) * percent / 100) - 1] if times_s else math.inf
        return round(time_s, 3) if time_s < math.inf else None

    return {
        "on_time_share": sum(time_s <= ON_TIME_LIMIT_S for time_s in times_s) / len(times_s)
        if times_s
        else None,
        "time_to_proof_s": {f"p{percent}": get_percentile_s(percent) for percent in (50, 95, 99)},
    }


def _summarize_groups(scenario: Scenario, records: Sequence[MessageRecord]) -> dict[str, Any]:
    outsiders, distant_handhelds = set(scenario.get_names(Role.OUTSIDER)), find_distant_handhelds(scenario)
    predicates: dict[str, Callable[[SendEvent], object]] = {
        "emergency": lambda event: event.is_emergency,
        "outsider": lambda event: outsiders & {event.sender, event.recipient},
        "three_or_more_hops": lambda event: distant_handhelds & {event.sender, event.recipient},
    }
    groups = {name: [r for r in records if is_member(r.event)] for name, is_member in predicates.items()}
    return {name: {"measured": len(group), **_summarize_times(group)} for name, group in groups.items()}


def create_report(scenario: Scenario, recorder: Recorder, medium: Medium, now_s: float) -> dict[str, Any]:
    records = [r for r in recorder.messages.records.values() if scenario.is_measured(r.event.at_s)]
    measured_s = min(scenario.duration_s, now_s - scenario.warmup_s)
    busiest_airtime_s = max(recorder.node_airtimes_s.values(), default=0)
    return {
        "messages": {
            "measured": len(records),
            "delivered": sum(record.delivered_at_s is not None for record in records),
            "failed": sum(record.failed_at_s is not None for record in records),
            "pending": sum(record.is_pending for record in records),
            "skipped": sum(scenario.is_measured(event.at_s) for event in recorder.skipped_events),
        },
        **_summarize_times(records),
        "groups": _summarize_groups(scenario, records),
        "airtime_s": {name: round(airtime_s, 3) for name, airtime_s in recorder.class_airtimes_s.items()},
        "max_duty_cycle": round(busiest_airtime_s / measured_s, 5) if measured_s > 0 else 0,
        "frames": dict(sum((Counter(modem.counters) for modem in medium.modems.values()), Counter[str]())),
        "peak_state_bytes": recorder.peak_state_bytes,
        "peak_heap_growth_bytes": recorder.peak_heap_growth_bytes,
        "backbone": dict(recorder.backbone_counts),
        "replies": recorder.boundary.count_reply_outcomes(),
        "watchdog_resets": recorder.watchdog_reset_count,
        "violations": [
            {"promise": promise, "at_s": round(at_s, 3), "node": name, "detail": detail}
            for (promise, name, detail), at_s in recorder.violation_times_s.items()
        ],
    }
