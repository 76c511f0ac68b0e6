"""`ridgemesh network`."""

import sys
import time
from pathlib import Path
from typing import Any

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import escape_text, print_record, print_records
from ridgemesh.daemon.client import NodeClient

_ADVICE_TEXTS = {
    "add_relay": "another relay among its handhelds would help most",
    "add_uplink": "an uplink here would help most",
}
_POLL_INTERVAL_S = 0.5


def _format_link(link: dict[str, Any]) -> str:
    return str(link["call_sign"]) + ("" if link["margin_db"] is None else f" ({link['margin_db']} dB)")


def _list_details(record: dict[str, Any]) -> list[str]:
    """`record` is a router's record or a trace's answer."""
    report = record["report"] or {}
    formats = {
        "parent": "behind {}",
        "battery_voltage_v": "battery {:.2f} V",
        "battery_percent": "battery {}%",
    }
    details = [text.format(report[key]) for key, text in formats.items() if report.get(key) is not None]
    return details + [f"links: {', '.join(map(_format_link, record['links']))}"] * bool(record["links"])


def _format_cell(cell: dict[str, Any]) -> str:
    if cell["mode"] == "cell":
        parts = [f"cell on frequency {cell['frequency']}", f"{cell['utilization']:.0%} busy"]
    else:
        parts = [
            "contention",
            *[f"frequency {cell['frequency']} on standby"] * (cell["frequency"] is not None),
        ]
    if cell["planned_utilization"] is not None:
        parts.append(f"{cell['planned_utilization']:.0%} at the planned peak")
    if cell["advice"]:
        parts.append(_ADVICE_TEXTS[cell["advice"]])
    return ", ".join(parts)


def _format_router(record: dict[str, Any]) -> str:
    details = [_format_cell(record["cell"])] if record.get("cell") else []
    details += _list_details(record)
    return escape_text("; ".join([f"{record['call_sign']}: {record['state']}", *details]))


def _format_trace(trace: dict[str, Any]) -> str:
    lines = [f"{trace['call_sign']}: {trace['state']}"]
    lines += (f"  {_format_link(hop)} {hop['state'] or ''}".rstrip() for hop in trace["hops"])
    if answer := trace["answer"]:
        lines.append("; ".join([f"round trip {answer['round_trip_s']} s", *_list_details(answer)]))
    return "\n".join(map(escape_text, lines))


@click.command("network")
@node_option
@json_option
@click.option(
    "--trace", "target", metavar="NAME", help="Probe this handheld, relay or gateway, and show its route."
)
def command(directory: Path, as_json: bool, target: str | None) -> None:
    """Show a coordinator's view of the relays and gateways, with their links and batteries.

    With --trace, exits 1 if the target does not answer.
    """
    client = NodeClient(directory)
    if target is None:
        print_records(client.list_health_records(), _format_router, as_json, "No relays or gateways.")
        return
    trace = client.start_trace(target)
    while trace["state"] == "pending":
        time.sleep(_POLL_INTERVAL_S)
        traces = {other["call_sign"]: other for other in client.list_traces()}
        trace = traces.get(trace["call_sign"]) or client.start_trace(target)  # The node may have restarted.
    print_record(trace, _format_trace, as_json)
    sys.exit(trace["state"] != "answered")
