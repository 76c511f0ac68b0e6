"""The page of `ridgemesh capacity --report`."""

from collections.abc import Callable
from typing import Any

from ridgemesh.testbed.report.charts import DataPoint, create_line_chart, create_radio_time_chart
from ridgemesh.testbed.report.markup import create_element, create_section, create_table, render_html
from ridgemesh.testbed.report.summary import ON_TIME_LIMIT_S, ON_TIME_SHARE_MIN

_ValueGetter = Callable[[dict[str, Any]], float | None]

# Heading, description, the value of a trial, and the reference line.
_PLOTS: tuple[tuple[str, str, _ValueGetter, float], ...] = (
    (
        "On-time share (%)",
        f"Proven within {ON_TIME_LIMIT_S} s. A hollow point is a run that was stopped early.",
        lambda trial: trial["decided"]["on_time_share"] and 100 * trial["decided"]["on_time_share"],
        100 * ON_TIME_SHARE_MIN,
    ),
    (
        "Messages proven per hour",
        "In the measured phase.",
        lambda trial: trial["report"]["proven_per_hour"],
        0,
    ),
    (
        "Median time to proof (s)",
        "A point is omitted if half of the messages have no proof.",
        lambda trial: trial["decided"]["time_to_proof_s"]["p50"],
        0,
    ),
    (
        "99th percentile of time to proof (s)",
        "A point is omitted if over 1% of the messages have no proof.",
        lambda trial: trial["decided"]["time_to_proof_s"]["p99"],
        ON_TIME_LIMIT_S,
    ),
)


def format_next_uplink(next_uplink: dict[str, Any] | None) -> str:
    if next_uplink is None:
        return "not simulated"
    if next_uplink["relay"] is None:
        return f"no gain at {', '.join(next_uplink['trials'])}"
    return "{relay}, +{gain} to {capacity} messages/h".format_map(next_uplink)


def render_capacity_html(summary: str, results: list[dict[str, Any]]) -> str:
    """Render the `results` of `find_capacity`, one for each seed."""
    plots = []
    for heading, description, get_value, reference_y in _PLOTS:
        series = {f"seed {result['seed']}": _list_points(result["trials"], get_value) for result in results}
        chart = create_line_chart(series, "offered load (messages per hour)", reference_y)
        plots.append(create_section(heading, description, chart))
    radio_times_s = {
        f"seed {result['seed']}, {trial['load']:,}/h, {name}": times_s
        for result in results
        for trial in sorted(result["trials"], key=lambda trial: trial["load"])
        for name, times_s in list(trial["report"]["radio_time_s"].items())[:1]
    }
    rows = (
        (
            str(result["seed"]),
            f"{result['capacity']:,}",
            str(sum(len(t["report"]["violations"]) for t in result["trials"])),
            format_next_uplink(result["next_uplink"]),
        )
        for result in results
    )
    return render_html(
        "Capacity",
        summary,
        create_table(("Seed", "Capacity (messages/h)", "Violations", "Best next uplink"), rows),
        create_element("div", *plots, class_="grid"),
        create_section(
            "Time at the busiest radio",
            "Every second of the measured phase at each run's least idle relay or gateway.",
            create_radio_time_chart(radio_times_s),
        ),
    )


def _list_points(trials: list[dict[str, Any]], get_value: _ValueGetter) -> list[DataPoint]:
    return [
        DataPoint(trial["load"], value, not trial["is_stopped_early"])
        for trial in trials
        if (value := get_value(trial)) is not None
    ]
