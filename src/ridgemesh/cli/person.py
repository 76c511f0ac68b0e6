"""`ridgemesh person`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import escape_text, format_time, print_records
from ridgemesh.daemon.search_client import JsonObject, SearchClient

_STATUSES = "signed-in", "deployed", "returning", "signed-out"


def format_person(person: JsonObject) -> str:
    heard_at_s = person["heard_at_s"]
    parts = (
        person["name"] or "(no name)",
        person["call_sign"],
        person["team"],
        f"{person['status'].replace('_', ' ')} since {format_time(person['changed_at_s'])}",
        f"heard {format_time(heard_at_s)}" if heard_at_s else "never heard",
        "OVERDUE" * person["is_overdue"],
        person["roll_call"] and f"roll call: {person['roll_call'].replace('_', ' ')}",
        person["contact"],
    )
    return escape_text("  ".join(filter(None, parts)))


@click.group("person")
def command() -> None:
    """Sign people in and out, call the roll, and list who is still out."""


@command.command("sign-in")
@click.argument("call_sign")
@click.argument("words", nargs=-1, required=True, metavar="NAME")
@node_option
@click.option("--contact", metavar="TEXT", help="A phone number. Only coordinators have it.")
@json_option
def sign_in_person(
    call_sign: str, words: tuple[str, ...], directory: Path, contact: str | None, as_json: bool
) -> None:
    """Record who has the handheld CALL_SIGN."""
    client = SearchClient(directory)
    people = client.get_resource("/people")["people"]
    names = {person["address"]: person["name"] for person in people if person["status"] == "signed_in"}
    result = client.post_resource("/people", members=[call_sign], name=" ".join(words), contact=contact)
    print_records(result["people"], format_person, as_json)
    for person in result["people"]:
        if (name := names.get(person["address"])) not in (None, person["name"]):
            click.echo(f"Warning: this replaces {name!r}, who was signed in with that radio", err=True)


@command.command("set")
@click.argument("status", type=click.Choice(_STATUSES, case_sensitive=False))
@click.argument("call_signs", nargs=-1, metavar="[CALL_SIGN]...")
@node_option
@click.option("--team", metavar="NAME", help="Everyone of this team who is signed in.")
@json_option
def set_status(
    status: str, call_signs: tuple[str, ...], directory: Path, team: str | None, as_json: bool
) -> None:
    """Change people's status. A handheld reports its own, as deployed or returning."""
    client = SearchClient(directory)
    if not (call_signs or team) and client.get_status()["role"] == "handheld":
        result = client.post_resource("/own-status", status=status)
        print_records([result], lambda own: f"{own['status']}, {own['delivery']}", as_json)
        return
    result = client.post_resource("/people", members=call_signs, team=team, status=status)
    print_records(result["people"], format_person, as_json)


@command.command("list")
@node_option
@click.option("--out", "is_out_only", is_flag=True, help="Only those who are deployed or returning.")
@json_option
def list_people(directory: Path, is_out_only: bool, as_json: bool) -> None:
    """List each person's status, last contact and answer to the last roll call."""
    people = SearchClient(directory).get_resource("/people")["people"]
    people = [person for person in people if person["status"] in ("deployed", "returning") or not is_out_only]
    print_records(
        people, format_person, as_json, "Nobody is out." if is_out_only else "Nobody has signed in."
    )


@command.command("roll-call")
@node_option
def start_roll_call(directory: Path) -> None:
    """Ask everyone who is signed in to answer. `person list` shows the answers."""
    people = SearchClient(directory).post_resource("/roll-calls")["people"]
    click.echo(f"People called: {sum(bool(person['roll_call']) for person in people)}")
