"""The page of `ridgemesh sim --report`."""

from typing import Any
from xml.etree.ElementTree import Element

from ridgemesh.testbed.report.charts import DataPoint, create_line_chart, create_radio_time_chart
from ridgemesh.testbed.report.district_map import compute_busy_share, create_district_map
from ridgemesh.testbed.report.markup import create_element, create_section, create_table, render_html
from ridgemesh.testbed.report.summary import (
    ON_TIME_LIMIT_S,
    ON_TIME_SHARE_MIN,
    count_gateway_hops,
    format_times,
)
from ridgemesh.testbed.scenario.model import Scenario

_ROW_COUNT_MAX = 12


def render_run_html(scenario: Scenario, report: dict[str, Any]) -> str:
    return render_html(
        "District report",
        f"Simulated: {report['messages']['measured']:,} messages, {format_times(report)}. "
        f"{report['proven_per_hour']:,} proven per hour. Broken promises: {len(report['violations'])}.",
        create_section(
            "Load and late messages",
            "Squares are gateways and circles are relays, shaded by how busy the channel is there. Handhelds "
            f"are at initial positions and grow with their messages unproven after {ON_TIME_LIMIT_S} s.",
            create_district_map(scenario, report),
        ),
        create_section(
            "Where to add a gateway",
            "A row covers the handhelds that hear that radio best. Try a relay with many late messages and "
            'hops first: set its role to "gateway" in the scenario and simulate again.',
            _create_neighborhood_table(scenario, report),
        ),
        _create_timeline_charts(report["timeline"]),
        create_section(
            "Time at the busiest radios",
            "Every second of the measured phase.",
            create_radio_time_chart(dict(list(report["radio_time_s"].items())[:_ROW_COUNT_MAX])),
        ),
    )


def _create_neighborhood_table(scenario: Scenario, report: dict[str, Any]) -> Element:
    groups, hop_counts = report["neighborhoods"], count_gateway_hops(scenario)
    late_counts = {
        name: round(group["measured"] * (1 - group["on_time_share"])) for name, group in groups.items()
    }
    names = sorted(
        groups, key=lambda name: (-late_counts[name], -groups[name]["measured"] * hop_counts.get(name, 0))
    )
    rows = (
        (
            name,
            str(hop_counts.get(name, "no route")),
            f"{groups[name]['measured']:,}",
            f"{late_counts[name]:,}",
            f"{groups[name]['on_time_share']:.1%}",
            f"{compute_busy_share(report['radio_time_s'][name]):.0%}" if name in scenario.roles else "",
        )
        for name in names[:_ROW_COUNT_MAX]
    )
    return create_table(
        ("Neighborhood", "Hops to a gateway", "Messages", "Late", "On time", "Channel busy"), rows
    )


def _create_timeline_charts(timeline: list[dict[str, Any]]) -> Element:
    def list_points(key: str, factor: float = 1) -> list[DataPoint]:
        return [DataPoint(row["at_s"] / 60, factor * row[key]) for row in timeline if row[key] is not None]

    x_label = "minutes since power-on"
    shares = create_line_chart(
        {"on time": list_points("on_time_share", 100)}, x_label, 100 * ON_TIME_SHARE_MIN
    )
    counts = create_line_chart({key: list_points(key) for key in ("submitted", "proven", "backlog")}, x_label)
    return create_element(
        "div",
        create_section("On-time share (%)", "By the minute of submission.", shares),
        create_section("Messages", "Submitted and proven in each minute, and pending at its end.", counts),
        class_="grid",
    )
