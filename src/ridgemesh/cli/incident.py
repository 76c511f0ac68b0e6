"""`ridgemesh incident`."""

import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import click

from ridgemesh.cli.export_files import create_output_options, parse_time, select_format, write_parts
from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import (
    escape_text,
    format_peer,
    format_time,
    print_json,
    print_record,
    print_records,
)
from ridgemesh.cli.person import format_person
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.api.timeline import format_incident
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.feeds.gpx import generate_gpx
from ridgemesh.daemon.feeds.timeline import TIMELINE_GENERATORS, describe_event, generate_csv, generate_html
from ridgemesh.daemon.feeds.tracks import TrackQuery
from ridgemesh.daemon.incident_schema import IncidentRecord
from ridgemesh.daemon.search_client import SearchClient
from ridgemesh.incident import incidents
from ridgemesh.incident.archive import remove_positions
from ridgemesh.incident.timeline import Timeline, TimelineEvent
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.incidents import list_incidents
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.positions import is_position_source
from ridgemesh.messaging.store.snapshot import open_current_snapshot
from ridgemesh.node.directory import ProvisionedNode, load_node, lock_directory
from ridgemesh.node.files import stage_directory
from ridgemesh.node.names import format_call_sign

_incident_argument = click.argument("name", required=False, metavar="[INCIDENT]")
_time_option = click.option(
    "--at", "time_text", metavar="TIME", help="An earlier ISO 8601 time; local unless it has a zone."
)


@click.group("incident")
def command() -> None:
    """Open, close and archive incidents, and search or export their timelines.

    INCIDENT is an id or a name. The default is the open incident, or else the newest.
    """


def _format_incident(incident: IncidentRecord) -> str:
    text = f"{incident['incident_id']}  {incident['name']}"
    text += f"  opened {format_time(incident['opened_at_s'])} by {incident['opened_by']}"
    if incident["closed_at_s"] is not None:
        text += f", closed {format_time(incident['closed_at_s'])} by {incident['closed_by']}"
    return escape_text(text + (", archived" if incident["archived_at_s"] else ""))


def _format_event(event: TimelineEvent) -> str:
    parties = f"{event.sender} to {event.recipient}" if event.recipient else event.sender
    fields = format_time(event.time_s), event.kind, parties, describe_event(event), event.delivery
    return escape_text("  ".join(filter(None, fields))) + "\n"


def _load_coordinator(directory: Path) -> ProvisionedNode:
    node = load_node(directory, checks_modes=False)
    if node.config.role is not Role.COORDINATOR or not node.layout.database.exists():
        raise InputError(f"{directory} has no incident log: it is not a coordinator, or has never run")
    return node


@contextmanager
def _open_timeline(node: ProvisionedNode, name: str | None, **filters: Any) -> Iterator[Timeline]:
    assert node.membership is not None
    with open_current_snapshot(node.layout.database) as database:
        incident = incidents.resolve_incident(MessageStore(database), name)
        yield Timeline(database, incident, node.membership.roster, node.identity.address, **filters)


@command.command("open")
@click.argument("words", nargs=-1, required=True, metavar="NAME")
@node_option
@_time_option
@json_option
def open_incident(words: tuple[str, ...], directory: Path, time_text: str | None, as_json: bool) -> None:
    """Open an incident at every coordinator."""
    time_s = None if time_text is None else parse_time("--at", time_text)
    print_record(NodeClient(directory).open_incident(" ".join(words), time_s), _format_incident, as_json)


@command.command("close")
@_incident_argument
@node_option
@_time_option
@json_option
def close_incident(name: str | None, directory: Path, time_text: str | None, as_json: bool) -> None:
    """Close an incident at every coordinator. It warns of each SOS, team and person that is still open."""
    time_s = None if time_text is None else parse_time("--at", time_text)
    with _open_timeline(_load_coordinator(directory), name) as timeline:
        incident_id = timeline.incident.incident_id.hex()
    client = SearchClient(directory)
    print_record(client.close_incident(incident_id, time_s), _format_incident, as_json)
    for alert in client.list_sos_alerts():
        if alert["state"] in ("open", "acknowledged"):
            click.echo(f"Warning: the SOS of {format_peer(alert)} is still {alert['state']}.", err=True)
    for team in client.list_teams():
        if team["state"] == "overdue":
            click.echo(f"Warning: {escape_text(team['name'])} is overdue.", err=True)
    for person in client.get_resource("/people")["people"]:
        if person["status"] != "signed_out":
            click.echo(f"Warning: not signed out: {format_person(person)}", err=True)


@command.command("list")
@node_option
@json_option
def print_incidents(directory: Path, as_json: bool) -> None:
    """List the incidents, newest first. The node may be stopped."""
    node = _load_coordinator(directory)
    with open_current_snapshot(node.layout.database) as database:
        items = list_incidents(MessageStore(database))
    roster = node.membership.roster if node.membership else None
    print_records(
        [format_incident(item, roster) for item in items], _format_incident, as_json, "No incidents."
    )


@command.command("timeline")
@_incident_argument
@node_option
@click.option("--search", default="", metavar="WORDS", help="Only events that contain all of these words.")
@click.option("--positions", "has_positions", is_flag=True, help="Include routine position reports.")
@click.option("--private", "has_private", is_flag=True, help="Include what only this coordinator has.")
@create_output_options(TIMELINE_GENERATORS, "plain text")
@json_option
def print_timeline(
    name: str | None,
    directory: Path,
    output_path: Path | None,
    format_name: str | None,
    as_json: bool,
    **filters: Any,
) -> None:
    """Show, search or export an incident's timeline. The node may be stopped."""
    format_name = select_format(format_name, output_path, {".csv": "csv", ".html": "html", ".htm": "html"})
    if as_json and format_name:
        raise click.UsageError("--json cannot be combined with --output or --format")
    with _open_timeline(_load_coordinator(directory), name, **filters) as timeline:
        if as_json:
            print_json([event._asdict() for event in timeline.generate_events()])
        elif format_name:
            write_parts(TIMELINE_GENERATORS[format_name](timeline), output_path)
        else:
            write_parts(map(_format_event, timeline.generate_events()), None)


@command.command("archive")
@click.argument("name", metavar="INCIDENT")
@click.argument("destination", type=click.Path(path_type=Path))
@node_option
def archive_incident(name: str, destination: Path, directory: Path) -> None:
    """Write a closed incident's record to DESTINATION, then delete its position reports from this node.

    The node must be stopped, and DESTINATION absent or empty.
    """
    node = _load_coordinator(directory)
    with lock_directory(directory):
        with _open_timeline(node, name) as timeline:
            incident = timeline.incident
            if incident.closed_at_s is None:
                raise InputError(f"incident {incident.name!r} is still open; close it first")
            _write_archive(timeline, destination)
        with closing(open_database(node.layout.database)) as database:
            count = remove_positions(database, incident, time.time())
    content = "the record"
    if incident.archived_at_s is not None:
        content += " without the position reports that an earlier archive removed, so keep that one too"
    click.echo(f"{destination} has {content}. Position reports removed from this node: {count}")


def _write_archive(timeline: Timeline, destination: Path) -> None:
    tracks = TrackQuery(
        timeline.database,
        partial(format_call_sign, roster=timeline.roster),
        partial(is_position_source, MessageStore(timeline.database), timeline.roster),
        since_s=timeline.incident.opened_at_s,
        until_s=timeline.incident.end_s,
        own_address=timeline.own_address,
    )
    with stage_directory(destination, verb="archive to") as staging_directory:
        write_parts(generate_csv(replace(timeline, has_positions=True)), staging_directory / "timeline.csv")
        write_parts(generate_html(timeline), staging_directory / "timeline.html")
        write_parts(generate_gpx(tracks), staging_directory / "tracks.gpx")
