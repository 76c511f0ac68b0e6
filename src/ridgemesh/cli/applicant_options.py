"""Options shared by the commands that admit members or guests."""

import re
from collections.abc import Callable, Sequence
from pathlib import Path

import click

from ridgemesh.node.files import read_text_file
from ridgemesh.provisioning.cards import CARD_PREFIX, parse_card
from ridgemesh.provisioning.members import PendingMember
from ridgemesh.provisioning.spreadsheet import read_spreadsheet

HOUR_RANGE = click.IntRange(1, 366 * 24)


def add_applicant_options(command: Callable[..., None]) -> Callable[..., None]:
    spreadsheet_argument = click.argument(
        "spreadsheet", metavar="[ROSTER.csv]", required=False, type=click.Path(path_type=Path)
    )
    card_option = click.option(
        "--card", "cards", multiple=True, metavar="CARD", help="A contact card's text or file."
    )
    return spreadsheet_argument(card_option(command))


def read_applicants(spreadsheet: Path | None, cards: Sequence[str]) -> list[PendingMember]:
    if spreadsheet is None and not cards:
        raise click.UsageError("expected ROSTER.csv or --card")
    pending_members = list(map(PendingMember, read_spreadsheet(spreadsheet))) if spreadsheet else []
    for card in cards:
        text = card if re.search(rf"{CARD_PREFIX}\d+:", card.upper()) else read_text_file(Path(card))
        pending_members.append(parse_card(text))
    return pending_members
