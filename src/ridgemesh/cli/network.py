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
_COMMAND_TEXTS = {
    "done": "done",
    "reverted": "the settings cut it off, so it has undone them",
    "refused": "refused: ",
    "no_answer": "no answer; it keeps only settings whose confirmation has reached it",
}
_POLL_INTERVAL_S = 0.5
_REMEDIES = {
    "add_uplink": "give {call_sign} an uplink",
    "add_gateway": "add a gateway among the teams around {call_sign}, or use more frequencies",
}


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
    details += [f"links: {', '.join(map(_format_link, record['links']))}"] * bool(record["links"])
    return details + ([f"release {report['release']}, key epoch {report['key_epoch']}"] if report else [])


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
    if remedy := record["remedy"]:
        details.append(_REMEDIES[remedy["action"]].format(**remedy))
    details += _list_details(record)
    return escape_text("; ".join([f"{record['call_sign']}: {record['state']}", *details]))


def _format_trace(trace: dict[str, Any]) -> str:
    lines = [f"{trace['call_sign']}: {trace['state']}"]
    lines += (f"  {_format_link(hop)} {hop['state'] or ''}".rstrip() for hop in trace["hops"])
    if answer := trace["answer"]:
        lines.append("; ".join([f"round trip {answer['round_trip_s']} s", *_list_details(answer)]))
    return "\n".join(map(escape_text, lines))


def _format_command(result: dict[str, Any]) -> str:
    return escape_text(f"{result['call_sign']}: {_COMMAND_TEXTS[result['state']]}{result['error'] or ''}")


def _run_remote_command(client: NodeClient, router: str, assignments: list[str]) -> dict[str, Any]:
    from ridgemesh.cli.setting_options import parse_assignment

    settings = "\n".join(f"{key} = {value}" for key, value in map(parse_assignment, assignments))
    result = client.start_command(router, settings)
    while result["state"] not in _COMMAND_TEXTS:
        time.sleep(_POLL_INTERVAL_S)
        results = {other["call_sign"]: other for other in client.list_commands()}
        result = results.get(result["call_sign"]) or result | {
            "state": "no_answer"
        }  # The node has restarted.
    return result


@click.command("network")
@node_option
@json_option
@click.option(
    "--trace", "target", metavar="NAME", help="Probe this handheld, relay or gateway, and show its route."
)
@click.option(
    "--restart", "router", metavar="NAME", help="Restart this relay or gateway by a signed command."
)
@click.option(
    "--set",
    "assignments",
    multiple=True,
    metavar="SETTING=VALUE",
    help="With --restart: change this setting. The node undoes it if that cuts it off. May be repeated.",
)
def command(
    directory: Path, as_json: bool, target: str | None, router: str | None, assignments: list[str]
) -> None:
    """Show a coordinator's view of the relays and gateways, with their links and batteries.

    With --trace, exits 1 if the target does not answer, and with --restart, if the command fails.
    """
    if (assignments and not router) or (router and target):
        raise click.UsageError("--set requires --restart, which excludes --trace")
    client = NodeClient(directory)
    if router:
        result = _run_remote_command(client, router, assignments)
        print_record(result, _format_command, as_json)
        sys.exit(result["state"] != "done")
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
