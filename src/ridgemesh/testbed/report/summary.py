"""The figures of a run. docs/reference/scenario-format.md defines each field."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from typing import Any

from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.testbed.checker.messages import MessageHistory
from ridgemesh.testbed.checker.topology import USABLE_LINK_LOSS_MAX
from ridgemesh.testbed.recorder import Recorder
from ridgemesh.testbed.report.battery import summarize_roles
from ridgemesh.testbed.report.breakdown import summarize_paths
from ridgemesh.testbed.report.percentiles import compute_percentiles_s
from ridgemesh.testbed.scenario.model import Scenario, SendEvent
from ridgemesh.testbed.sim.medium import Medium, index_links

ON_TIME_LIMIT_S = 120
ON_TIME_SHARE_MIN = 0.99
DISTANT_HOP_COUNT = 3
TIMELINE_INTERVAL_S = 60
NEIGHBORHOOD_SAMPLE_COUNT_MIN = 20
UNLINKED_NEIGHBORHOOD = "(no link)"  # Handhelds that hear no relay or gateway at the start.


def compute_time_to_proof_s(record: MessageHistory) -> float:
    return math.inf if record.delivered_at_s is None else record.delivered_at_s - record.event.at_s


def count_gateway_hops(scenario: Scenario) -> dict[str, int]:
    """Return each reachable radio's distance from the nearest gateway, in usable links at the start."""
    links = index_links(scenario.links)
    pairs = [(a, b) for a, b in links if max(links[a, b].loss, links[b, a].loss) <= USABLE_LINK_LOSS_MAX]
    hop_counts: dict[str, int] = {}
    frontier = dict.fromkeys(scenario.get_names(Role.GATEWAY), 0)
    while frontier:
        hop_counts |= frontier
        frontier = {
            b: frontier[a] + 1
            for a, b in pairs
            if a in frontier and b not in hop_counts and scenario.roles[a] in ROUTER_ROLES
        }
    return hop_counts


def find_distant_handhelds(scenario: Scenario) -> set[str]:
    """Return the handhelds that start at least `DISTANT_HOP_COUNT` usable links from every gateway."""
    nearby = {
        name for name, hop_count in count_gateway_hops(scenario).items() if hop_count < DISTANT_HOP_COUNT
    }
    return set(scenario.get_names(Role.HANDHELD)) - nearby


def assign_neighborhoods(scenario: Scenario) -> dict[str, str]:
    """Return, for each handheld in coverage, the relay or gateway that it hears best at the start."""
    return {
        handheld: router
        for (router, handheld), _ in sorted(
            index_links(scenario.links).items(), key=lambda item: item[1].margin_db
        )
        if scenario.roles[handheld] is Role.HANDHELD and scenario.roles[router] in ROUTER_ROLES
    }


def summarize_times(records: Sequence[MessageHistory]) -> dict[str, Any]:
    times_s = list(map(compute_time_to_proof_s, records))
    return {
        "on_time_share": sum(time_s <= ON_TIME_LIMIT_S for time_s in times_s) / len(times_s)
        if times_s
        else None,
        "time_to_proof_s": compute_percentiles_s(times_s),
    }


def format_times(summary: dict[str, Any]) -> str:
    if summary["on_time_share"] is None:
        return "no messages"
    percentiles = ", ".join(
        f"{name} {'infinite' if time_s is None else f'{time_s:.1f} s'}"
        for name, time_s in summary["time_to_proof_s"].items()
    )
    return f"{summary['on_time_share']:.2%} on time; time to proof {percentiles}"


def _summarize_groups(scenario: Scenario, records: Sequence[MessageHistory]) -> dict[str, Any]:
    outsiders, distant_handhelds = set(scenario.get_names(Role.OUTSIDER)), find_distant_handhelds(scenario)
    predicates: dict[str, Callable[[SendEvent], object]] = {
        "emergency": lambda event: event.is_emergency,
        "outsider": lambda event: outsiders & {event.sender, event.recipient},
        "three_or_more_hops": lambda event: distant_handhelds & {event.sender, event.recipient},
    }
    groups = {name: [r for r in records if is_member(r.event)] for name, is_member in predicates.items()}
    if alerts := [record for record in records if record.event.is_sos]:
        groups["sos"] = alerts
    for label in sorted({record.event.label for record in records if record.event.label}):
        groups[f"label:{label}"] = [record for record in records if record.event.label == label]
    return {name: summarize_group(group) for name, group in groups.items()}


def summarize_group(records: Sequence[MessageHistory]) -> dict[str, Any]:
    proof_times_s = [record.delivered_at_s for record in records if record.delivered_at_s is not None]
    completion_s = None
    if records and len(proof_times_s) == len(records):
        completion_s = round(max(proof_times_s) - min(record.event.at_s for record in records), 3)
    counts = {"measured": len(records), "delivered": len(proof_times_s)}
    shown_count = sum((r.shown_at_s or math.inf) - r.event.at_s <= ON_TIME_LIMIT_S for r in records)
    shown = {"shown_on_time_share": shown_count / len(records) if records else None}
    return counts | summarize_times(records) | shown | {"completion_s": completion_s}


def _summarize_callouts(scenario: Scenario, recorder: Recorder) -> list[dict[str, Any]]:
    callouts = defaultdict(list)
    for record in recorder.messages.records.values():
        if record.event.is_callout and scenario.roles[record.event.recipient] is Role.HANDHELD:
            callouts[record.event.index].append(record)
    return [
        {
            "index": index,
            "handhelds": len(copies),
            "delivered": sum(copy.delivered_at_s is not None for copy in copies),
            "time_to_show_s": compute_percentiles_s(
                [(copy.shown_at_s or math.inf) - copy.event.at_s for copy in copies]
            ),
            "time_to_proof_s": summarize_times(copies)["time_to_proof_s"],
        }
        for index, copies in callouts.items()
    ]


def _summarize_neighborhoods(scenario: Scenario, records: Sequence[MessageHistory]) -> dict[str, Any]:
    routers = dict.fromkeys(scenario.get_names(Role.HANDHELD), UNLINKED_NEIGHBORHOOD)
    routers |= assign_neighborhoods(scenario)
    groups = defaultdict(list)
    for record in records:
        for router in {
            routers[name] for name in (record.event.sender, record.event.recipient) if name in routers
        }:
            groups[router].append(record)
    summaries = {router: summarize_group(group) for router, group in groups.items()}
    names = sorted(summaries, key=lambda name: (summaries[name]["on_time_share"], name))
    sampled_names = (
        name
        for name in names
        if len(groups[name]) >= NEIGHBORHOOD_SAMPLE_COUNT_MIN or name == UNLINKED_NEIGHBORHOOD
    )
    return {
        "neighborhoods": {name: summaries[name] for name in names},
        "worst_neighborhood": next(sampled_names, None),
    }


def create_timeline(
    scenario: Scenario, records: Sequence[MessageHistory], now_s: float
) -> list[dict[str, Any]]:
    """Summarize each interval after the warm-up. `records` includes the messages of the warm-up."""
    records = sorted(records, key=lambda record: record.event.at_s)
    send_times_s = [record.event.at_s for record in records]
    proof_times_s = sorted(r.delivered_at_s for r in records if r.delivered_at_s is not None)
    failure_times_s = sorted(r.failed_at_s for r in records if r.failed_at_s is not None)
    timeline = []
    for index in range(math.ceil((now_s - scenario.warmup_s) / TIMELINE_INTERVAL_S)):
        start_s = scenario.warmup_s + index * TIMELINE_INTERVAL_S
        end_s = start_s + TIMELINE_INTERVAL_S
        sent_count, proven_count = bisect_left(send_times_s, end_s), bisect_left(proof_times_s, end_s)
        submitted = records[bisect_left(send_times_s, start_s) : sent_count]
        timeline.append(
            {
                "at_s": start_s,
                "submitted": len(submitted),
                "on_time_share": summarize_times(submitted)["on_time_share"],
                "proven": proven_count - bisect_left(proof_times_s, start_s),
                "backlog": sent_count - proven_count - bisect_left(failure_times_s, end_s),
            }
        )
    return timeline


def count_frames(medium: Medium) -> dict[str, int]:
    return dict(sum((Counter(modem.counters) for modem in medium.modems.values()), Counter[str]()))


def create_report(scenario: Scenario, recorder: Recorder, medium: Medium, now_s: float) -> dict[str, Any]:
    all_records = [record for record in recorder.messages.records.values() if not record.event.is_callout]
    records = [record for record in all_records if scenario.is_measured(record.event.at_s)]
    proven_count = sum(
        r.delivered_at_s is not None and scenario.is_measured(r.delivered_at_s) for r in all_records
    )
    late_events = [record.event for record in records if compute_time_to_proof_s(record) > ON_TIME_LIMIT_S]
    measured_s = scenario.get_measured_s(now_s)
    busiest_airtime_s = max(recorder.node_airtimes_s.values(), default=0)
    return {
        "frequency_count": scenario.radio.frequency_count,
        "modem": scenario.modem,
        "messages": {
            "measured": len(records),
            "delivered": sum(record.delivered_at_s is not None for record in records),
            "failed": sum(record.failed_at_s is not None for record in records),
            "pending": sum(record.is_pending for record in records),
            "skipped": sum(
                scenario.is_measured(e.at_s) and not e.is_callout for e in recorder.skipped_events
            ),
        },
        **summarize_times(records),
        "proven_per_hour": round(proven_count * 3600 / measured_s) if measured_s > 0 else 0,
        "groups": _summarize_groups(scenario, records),
        "callouts": _summarize_callouts(scenario, recorder),
        **_summarize_neighborhoods(scenario, records),
        "late_messages": dict(Counter(name for e in late_events for name in (e.sender, e.recipient))),
        "timeline": create_timeline(scenario, all_records, now_s),
        **({"breakdown": summarize_paths(recorder.find_paths())} if scenario.has_breakdown else {}),
        "radio_time_s": recorder.airtime.summarize_radios(measured_s),
        "airtime_s": {name: round(airtime_s, 3) for name, airtime_s in recorder.class_airtimes_s.items()},
        "max_duty_cycle": round(busiest_airtime_s / measured_s, 5) if measured_s > 0 else 0,
        "roles": summarize_roles(scenario.roles, recorder.node_airtimes_s, measured_s, scenario.batteries),
        "frames": count_frames(medium),
        "peak_state_bytes": recorder.state.peak_used_bytes,
        "allocated_state_bytes": recorder.state.peak_allocated_bytes,
        "peak_heap_bytes": recorder.state.peak_heap_bytes,
        "peak_heap_growth_bytes": recorder.state.peak_heap_growth_bytes,
        "backbone": dict(recorder.backbone_counts),
        "replies": recorder.boundary.count_reply_outcomes(),
        "watchdog_resets": recorder.watchdog_reset_count,
        "violations": [
            {"promise": promise, "at_s": round(at_s, 3), "node": name, "detail": detail}
            for (promise, name, detail), at_s in recorder.violation_times_s.items()
        ],
    }
