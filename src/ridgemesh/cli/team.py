"""`ridgemesh team`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import escape_text, format_peer, format_time, print_record, print_records
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.field_schema import TeamRequest
from ridgemesh.daemon.incident_schema import MemberRecord, TeamRecord
from ridgemesh.node.names import match_team


def _format_contact(record: MemberRecord | TeamRecord) -> str:
    heard_at_s = record["heard_at_s"]
    contact = "never heard" if heard_at_s is None else f"heard {format_time(heard_at_s)}"
    return f"{str(record['state']).replace('_', ' ')}, {contact}"


def _format_team(team: TeamRecord, members: list[MemberRecord]) -> str:
    lines = [f"{escape_text(team['name'])}  {_format_contact(team)}"]
    if team["assignment"]:
        lines.append(f"assignment: {escape_text(team['assignment'])}")
    for other in team["concurrent_assignments"]:
        author = escape_text(other["sent_by"] or "a coordinator")
        lines.append(f"CONFLICT, {author} concurrently assigned: {escape_text(other['assignment'])}")
    for member in members:
        key = member["team"] or member["call_sign"], not member["team"]
        if member["state"] and key == (team["name"], team["is_call_sign"]):
            sos = ", SOS" if member["has_sos"] else ""
            delivery = f", assignment {member['assignment_status']}" if member["assignment_status"] else ""
            delivery += "".join(f", CONFLICT with {escape_text(name)}" for name in member["concurrent_teams"])
            lines.append(f"{format_peer(member)}: {_format_contact(member)}{sos}{delivery}")
    return "\n  ".join(lines)


@click.group("team")
def command() -> None:
    """List teams and their members, or form a team of the day."""


@command.command("list")
@click.argument("name", required=False, metavar="[NAME]")
@node_option
@json_option
def list_teams(name: str | None, directory: Path, as_json: bool) -> None:
    """List each team's assignment, and when each member was last heard."""
    client = NodeClient(directory)
    teams, members = client.list_teams(), client.list_members()
    if name is not None:
        name = match_team(name, (team["name"] for team in teams))
        teams = [team for team in teams if team["name"] == name]
    print_records(teams, lambda team: _format_team(team, members), as_json, "No teams.")


@command.command("set")
@click.argument("name")
@click.argument("call_signs", nargs=-1, metavar="[CALL_SIGN]...")
@node_option
@click.option("--add", "should_add", is_flag=True, help="Keep the team's present members too.")
@click.option("--assignment", metavar="TEXT", help="[default: unchanged]")
@json_option
def save_team(
    name: str,
    call_signs: tuple[str, ...],
    directory: Path,
    should_add: bool,
    assignment: str | None,
    as_json: bool,
) -> None:
    """Form or change a team, and tell its members. Without call signs, they stay the same."""
    client, request = NodeClient(directory), TeamRequest(name=name)
    if call_signs:
        request["members"] = list(call_signs)
    if call_signs and should_add:
        handhelds = [member for member in client.list_members() if member["role"] == "handheld"]
        name = match_team(name, (member["team"] for member in handhelds))
        request["members"] += [member["address"] for member in handhelds if member["team"] == name]
    if assignment is not None:
        request["assignment"] = assignment
    print_record(client.save_team(request), lambda team: _format_team(team, client.list_members()), as_json)


@command.command("disband")
@click.argument("name")
@node_option
def disband_team(name: str, directory: Path) -> None:
    """Return the members of a team of the day to their teams in the roster."""
    NodeClient(directory).disband_team(name)
    click.echo(f"Team {escape_text(name)} is disbanded.")
