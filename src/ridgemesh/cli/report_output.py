"""Terminal formatting of the report of `sim` and `cluster`."""

import json
import math
import sys
from typing import Any

import click

from ridgemesh.testbed.report.breakdown import format_breakdown
from ridgemesh.testbed.report.summary import format_times

_PRINTED_VIOLATION_COUNT_MAX = 20
_PRINTED_RADIO_COUNT = 3
_HEADING_WIDTH = 26
_ROLE_FORMAT = (
    "transmits {transmit_s_per_hour[median]:.0f} s/h (at most {transmit_s_per_hour[max]:.0f}); "
    "battery {battery_life_h[median]:.0f} h (at least {battery_life_h[min]:.0f}) from "
    "{battery[capacity_mah]:g} mAh at {battery[receive_ma]:g} mA, {battery[transmit_ma]:g} mA transmitting"
)


def _format_counts(counts: dict[str, float]) -> str:
    return ", ".join(f"{count:,.0f} {name}" for name, count in counts.items()) or "none"


def describe_radio(report: dict[str, Any]) -> str:
    frequencies = (
        "one frequency" if report["frequency_count"] == 1 else f"{report['frequency_count']} frequencies"
    )
    return f"{frequencies}, {report['modem'] or 'model'} modem"


def format_report(report: dict[str, Any]) -> str:
    rows = {"radio": describe_radio(report), "messages": _format_counts(report["messages"])}
    rows["all"] = format_times(report)
    for name, group in report["groups"].items():
        has_completion = name.startswith("label:") and group["completion_s"] is not None
        completion = f"; all proven in {group['completion_s']:.0f} s" if has_completion else ""
        rows[f"{name} ({group['measured']})"] = format_times(group) + completion
    for callout in report["callouts"]:
        shown_s, proven_s = (callout[key]["p99"] or math.inf for key in ("time_to_show_s", "time_to_proof_s"))
        rows[f"call-out {callout['index']}"] = f"99% shown in {shown_s:.0f} s, proven in {proven_s:.0f} s"
    if name := report["worst_neighborhood"]:
        group = report["neighborhoods"][name]
        rows["worst_neighborhood"] = f"{name} ({group['measured']}): {format_times(group)}"
    rows["proven_per_hour"] = f"{report['proven_per_hour']:,}"
    for name, times_s in list(report["radio_time_s"].items())[:_PRINTED_RADIO_COUNT]:
        rows[f"seconds at {name}"] = _format_counts(times_s)
    for role, summary in report["roles"].items():
        rows[f"{role} ({summary['radio_count']})"] = _ROLE_FORMAT.format_map(summary)
    rows |= {name: _format_counts(report[name]) for name in ("airtime_s", "frames", "backbone", "replies")}
    if (backbone_bytes := report.get("backbone_bytes")) and backbone_bytes["per_message"] is not None:
        rows["backbone_bytes"] = "{per_message:,} for each message, to and from the hub".format_map(
            backbone_bytes
        )
    if "plan" in report:
        rows["plan"] = report["plan"]
    rows |= {name: str(report[name]) for name in ("max_duty_cycle", "peak_state_bytes", "watchdog_resets")}
    rows |= format_breakdown(report["breakdown"]) if "breakdown" in report else {}
    rows["violations"] = str(len(report["violations"]))
    lines = [
        name.ljust(_HEADING_WIDTH) + value.replace("\n", "\n" + " " * _HEADING_WIDTH)
        for name, value in rows.items()
    ]
    lines += map(
        "  {promise} at {at_s} s, {node}: {detail}".format_map,
        report["violations"][:_PRINTED_VIOLATION_COUNT_MAX],
    )
    return "\n".join(lines)


def print_report(report: dict[str, Any], as_json: bool) -> None:
    """Print `report`, then exit with status 1 if it has violations."""
    click.echo(json.dumps(report, indent=2) if as_json else format_report(report))
    if report["violations"]:
        sys.exit(1)
