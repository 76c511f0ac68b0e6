"""`ridgemesh group`."""

from pathlib import Path

import click

from ridgemesh.cli.listing import fetch_newest_records
from ridgemesh.cli.node_options import all_option, json_option, limit_option, node_option
from ridgemesh.cli.number_range import NumberRange
from ridgemesh.cli.output import (
    escape_text,
    format_delivery,
    format_inbox_message,
    format_peer,
    format_time,
    print_record,
    print_records,
)
from ridgemesh.cli.text_command import TextCommand
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.daemon.field_schema import ReceivedGroupRecord
from ridgemesh.daemon.incident_schema import GroupRecord, GroupRequest, GroupSummaryRecord
from ridgemesh.daemon.schema import AnswerFields
from ridgemesh.messaging.model import CALLOUT_EXPIRY_S, DEFAULT_EXPIRY_S
from ridgemesh.node.names import match_team


def _format_summary(group: GroupSummaryRecord) -> str:
    kind = "call-out" if group["is_callout"] else "group message"
    author = f"by {escape_text(group['sent_by'])} " if group["sent_by"] else ""
    answer_counts = (
        f", {group['coming_count']} coming, {group['unavailable_count']} not available" * group["is_callout"]
    )
    return (
        f"{format_time(group['created_at_s'])}  {kind} {group['notice_id']} {author}"
        f"to {escape_text(group['team'] or 'everyone')}  "
        f"{group['proven_count']} of {group['member_count']} proven{answer_counts}\n"
        f"  {escape_text(group['text'])}"
    )


def _format_group(group: GroupRecord) -> str:
    answers = sorted(f"{format_peer(answer)}: {_format_answer(answer)}" for answer in group["answers"])
    missing = sorted(
        f"missing {format_delivery(delivery)}"
        for delivery in group["deliveries"]
        if delivery["proven_at_s"] is None
    )
    return "\n  ".join([_format_summary(group), *answers, *missing])


def _format_answer(answer: AnswerFields) -> str:
    arrives_at_s = answer["arrives_at_s"]
    return "not available" if arrives_at_s is None else f"coming, arrives {format_time(arrives_at_s)}"


def _format_received_group(message: ReceivedGroupRecord) -> str:
    lines = [format_inbox_message(message), f"id {message['notice']['notice_id']}"]
    if answer := message["own_answer"]:
        lines.append(f"your answer ({answer['status']}): {_format_answer(answer['answer'])}")
    return "\n  ".join(lines)


@click.group("group")
def command() -> None:
    """Send or answer a group message or call-out, and see who is missing."""


@command.command("send", cls=TextCommand)
@click.argument("words", nargs=-1, required=True, metavar="TEXT...")
@node_option
@click.option("--team", "teams", multiple=True, metavar="NAME", help="Send to this team. Repeatable.")
@click.option("--everyone", "is_to_everyone", is_flag=True, help="Send to every handheld and coordinator.")
@click.option("--callout", "is_callout", is_flag=True, help="Keep it on each console until it is read.")
@click.option(
    "--expiry",
    "expiry_s",
    type=float,
    metavar="SECONDS",
    help="Report a copy as failed if no proof arrives in this time. "
    f"[default: {DEFAULT_EXPIRY_S}, or {CALLOUT_EXPIRY_S} for a call-out]",
)
@json_option
def send_group_message(
    words: tuple[str, ...],
    directory: Path,
    teams: tuple[str, ...],
    is_to_everyone: bool,
    is_callout: bool,
    expiry_s: float | None,
    as_json: bool,
) -> None:
    """Send one text to teams or to everyone. Each team gets a group message of its own."""
    if bool(teams) == is_to_everyone:
        raise InputError("give either --team or --everyone")
    request = GroupRequest(text=" ".join(words), is_to_everyone=is_to_everyone, is_callout=is_callout)
    if expiry_s is not None:
        request["expiry_s"] = expiry_s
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
@limit_option
@all_option
@json_option
def list_group_messages(directory: Path, limit: int, should_list_all: bool, as_json: bool) -> None:
    """List the newest group messages of this node and, at a coordinator, of the other coordinators."""
    client = NodeClient(directory)
    groups: list[GroupSummaryRecord] = fetch_newest_records(
        lambda size, records: client.list_group_messages(size, len(records)),
        None if should_list_all else limit,
    )
    print_records(groups, _format_summary, as_json)


@command.command("show")
@click.argument("notice_id", metavar="ID")
@node_option
@json_option
def show_group_message(notice_id: str, directory: Path, as_json: bool) -> None:
    """List the answers, and the members whose proof is missing."""
    print_record(NodeClient(directory).get_group_message(notice_id), _format_group, as_json)


@command.command("resend")
@click.argument("notice_id", metavar="ID")
@node_option
@json_option
def resend_group_message(notice_id: str, directory: Path, as_json: bool) -> None:
    """Send the message again to the members for whom it failed."""
    print_record(NodeClient(directory).resend_group_message(notice_id), _format_group, as_json)


@command.command("received")
@node_option
@limit_option
@all_option
@json_option
def list_received_group_messages(directory: Path, limit: int, should_list_all: bool, as_json: bool) -> None:
    """List the newest received group messages, with this node's answers."""
    client = NodeClient(directory)
    messages: list[ReceivedGroupRecord] = fetch_newest_records(
        lambda size, records: client.list_received_group_messages(size, len(records)),
        None if should_list_all else limit,
    )
    print_records(messages, _format_received_group, as_json)


@command.command("answer")
@click.argument("notice_id", metavar="ID")
@node_option
@click.option(
    "--coming", "delay_min", type=NumberRange(min=0), metavar="MINUTES", help="Arriving in this time."
)
@click.option("--unavailable", "is_unavailable", is_flag=True, help="Not available.")
@json_option
def answer_callout(
    notice_id: str, directory: Path, delay_min: float | None, is_unavailable: bool, as_json: bool
) -> None:
    """Answer a call-out. A later answer replaces an earlier one."""
    if is_unavailable == (delay_min is not None):
        raise InputError("give either --coming MINUTES or --unavailable")
    message = NodeClient(directory).answer_callout(notice_id, None if delay_min is None else 60 * delay_min)
    print_record(message, _format_received_group, as_json)
