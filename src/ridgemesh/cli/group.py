"""`ridgemesh group`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import expiry_option, json_option, node_option
from ridgemesh.cli.output import escape_text, format_delivery, format_time, print_record, print_records
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.incident_schema import GroupRecord, GroupRequest, GroupSummaryRecord
from ridgemesh.node.names import match_team


def _format_summary(group: GroupSummaryRecord) -> str:
    kind = "call-out" if group["is_callout"] else "group message"
    author = f"by {escape_text(group['sent_by'])} " if group["sent_by"] else ""
    return (
        f"{format_time(group['created_at_s'])}  {kind} {group['notice_id']} {author}"
        f"to {escape_text(group['team'] or 'everyone')}  "
        f"{group['proven_count']} of {group['member_count']} proven\n  {escape_text(group['text'])}"
    )


def _format_group(group: GroupRecord) -> str:
    missing = sorted(
        format_delivery(delivery) for delivery in group["deliveries"] if delivery["proven_at_s"] is None
    )
    return "\n  missing ".join([_format_summary(group), *missing])


@click.group("group")
def command() -> None:
    """Send a group message or call-out, and see who is missing."""


@command.command("send")
@click.argument("words", nargs=-1, required=True, metavar="TEXT...")
@node_option
@click.option("--team", "teams", multiple=True, metavar="NAME", help="Send to this team. Repeatable.")
@click.option("--everyone", "is_to_everyone", is_flag=True, help="Send to every handheld and coordinator.")
@click.option("--callout", "is_callout", is_flag=True, help="Keep it on each console until it is read.")
@expiry_option
@json_option
def send_group_message(
    words: tuple[str, ...],
    directory: Path,
    teams: tuple[str, ...],
    is_to_everyone: bool,
    is_callout: bool,
    expiry_s: float,
    as_json: bool,
) -> None:
    """Send one text to teams or to everyone. Each team gets a group message of its own."""
    if bool(teams) == is_to_everyone:
        raise InputError("give either --team or --everyone")
    request = GroupRequest(
        text=" ".join(words), is_to_everyone=is_to_everyone, is_callout=is_callout, expiry_s=expiry_s
    )
    client = NodeClient(directory)
    if len(teams) <= 1:
        if teams:
            request["team"] = teams[0]
        print_record(client.send_group_message(request), _format_summary, as_json)
        return
    member_teams = [member["team"] for member in client.list_members()]
    names = dict.fromkeys(match_team(team, member_teams) for team in teams)  # A wrong name sends nothing.
    groups = [client.send_group_message({**request, "team": name}) for name in names]
    print_records(groups, _format_summary, as_json)


@command.command("list")
@node_option
@json_option
def list_group_messages(directory: Path, as_json: bool) -> None:
    """List the newest group messages of this node and, at a coordinator, of the other coordinators."""
    print_records(NodeClient(directory).list_group_messages(), _format_summary, as_json)


@command.command("show")
@click.argument("notice_id", metavar="ID")
@node_option
@json_option
def show_group_message(notice_id: str, directory: Path, as_json: bool) -> None:
    """List the members whose proof is missing."""
    print_record(NodeClient(directory).get_group_message(notice_id), _format_group, as_json)


@command.command("resend")
@click.argument("notice_id", metavar="ID")
@node_option
@json_option
def resend_group_message(notice_id: str, directory: Path, as_json: bool) -> None:
    """Send the message again to the members for whom it failed."""
    print_record(NodeClient(directory).resend_group_message(notice_id), _format_group, as_json)
