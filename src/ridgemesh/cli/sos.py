"""`ridgemesh sos`."""

from pathlib import Path

import click

from ridgemesh.cli.locations import parse_location
from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import (
    escape_text,
    format_delivery,
    format_location,
    format_peer,
    format_time,
    print_record,
    print_records,
)
from ridgemesh.cli.text_command import TextCommand
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.incident_schema import SosRecord, SosRequest
from ridgemesh.messaging.model import FIX_AGE_S_MAX


def _format_state(alert: SosRecord) -> str:
    if alert["state"] == "closed":
        return f"closed by {escape_text(alert['closed_by'] or 'a coordinator')}"
    if alert["state"] == "acknowledged" and alert["is_acknowledgement_delivered"] is False:
        return "acknowledged, but its sender has NOT been told"
    return alert["state"]


def _print_warnings(client: NodeClient) -> None:
    status = client.get_status()
    for warning in status["messages"]["warnings"]:
        click.echo(f"Warning: {warning}", err=True)
    for call_sign in status.get("custody", {}).get("unconfirmed_emergencies", ()):
        warning = (
            f"this radio carries an emergency of {escape_text(call_sign)}, which command has not received yet"
        )
        click.echo(f"Warning: {warning}", err=True)


def _format_fix_time(alert: SosRecord) -> str:
    if alert["fix_age_s"] == FIX_AGE_S_MAX:
        return "time of the fix unknown"
    # A sender's fast clock must not make an old fix look new.
    sent_at_s = min(alert["created_at_s"], alert["received_at_s"] or alert["created_at_s"])
    return f"at {format_time(sent_at_s - alert['fix_age_s'])}"


def _format_alert(alert: SosRecord) -> str:
    location = alert["location"]
    update_name = "cancellation" if alert["is_own"] else "acknowledgement"
    lines = [
        f"{format_time(alert['created_at_s'])}  SOS {alert['notice_id']} "
        f"from {format_peer(alert)}  {_format_state(alert)}",
        escape_text(alert["text"]),
        f"{format_location(location)}, {_format_fix_time(alert)}" if location else "no position",
        f"last heard at {format_time(alert['heard_at_s'])}" if alert["heard_at_s"] else "",
        *map(format_delivery, alert["deliveries"]),
        "also sent to the team and the handhelds in range" if alert["is_nearby_alerted"] else "",
        *(
            f"acknowledged by {format_peer(record)} at {format_time(record['acknowledged_at_s'])}"
            for record in alert["acknowledgements"]
        ),
        *(f"{update_name} to {format_delivery(delivery)}" for delivery in alert["update_deliveries"]),
    ]
    return "\n  ".join(filter(None, lines))


@click.group("sos")
def command() -> None:
    """Send, list, acknowledge, cancel or close an SOS."""


@command.command("send", cls=TextCommand)
@click.argument("words", nargs=-1, metavar="[TEXT]...")
@node_option
@click.option(
    "--to", "recipients", multiple=True, metavar="CALL_SIGN", help="Repeatable.  [default: command]"
)
@click.option("--location", metavar="LAT,LON", help="Where this device is.  [default: its newest fix]")
@json_option
def send_alert(
    words: tuple[str, ...], directory: Path, recipients: tuple[str, ...], location: str | None, as_json: bool
) -> None:
    """Send an SOS with this node's position."""
    request = SosRequest(text=" ".join(words), to=list(recipients))
    if location is not None:
        request["location"] = parse_location(location)
    client = NodeClient(directory)
    print_record(client.send_sos(request), _format_alert, as_json)
    _print_warnings(client)


@command.command("list")
@node_option
@json_option
def list_alerts(directory: Path, as_json: bool) -> None:
    """List open and recent alerts with their acknowledgements, newest first."""
    client = NodeClient(directory)
    print_records(client.list_sos_alerts(), _format_alert, as_json, "No alerts.")
    _print_warnings(client)


@command.command("acknowledge")
@click.argument("notice_id", metavar="ID")
@node_option
@json_option
def acknowledge_alert(notice_id: str, directory: Path, as_json: bool) -> None:
    """Tell the sender that a person has seen the SOS."""
    print_record(NodeClient(directory).acknowledge_sos(notice_id), _format_alert, as_json)


@command.command("close")
@click.argument("notice_id", metavar="ID")
@node_option
@json_option
def close_alert(notice_id: str, directory: Path, as_json: bool) -> None:
    """On a coordinator, end an SOS that its sender cannot cancel."""
    print_record(NodeClient(directory).close_sos(notice_id), _format_alert, as_json)


@command.command("cancel")
@click.argument("notice_ids", nargs=-1, metavar="[ID]...")
@node_option
@json_option
def cancel_alerts(notice_ids: tuple[str, ...], directory: Path, as_json: bool) -> None:
    """Cancel the given alerts, or all that this node sent."""
    client = NodeClient(directory)
    notice_ids = notice_ids or tuple(
        alert["notice_id"]
        for alert in client.list_sos_alerts()
        if alert["is_own"] and alert["state"] in ("open", "acknowledged")
    )
    if not notice_ids:
        raise InputError("this node has no SOS to cancel")
    print_records(list(map(client.cancel_sos, notice_ids)), _format_alert, as_json)
