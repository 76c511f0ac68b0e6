"""A roster as a spreadsheet program saves it."""

import re
from pathlib import Path
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX, Role, check_name_size
from ridgemesh.provisioning.table import (
    TableFormat,
    UniqueNames,
    clean_cell,
    normalize_keyword,
    read_table,
)

MEMBER_ROLES = {role.name.lower(): role for role in Role if role is not Role.OUTSIDER}

# A coordinator can read all of `command`, so only words that name that desk are synonyms for it.
_ROLE_SYNONYMS = {
    **dict.fromkeys(
        ("searcher", "rescuer", "volunteer", "teamleader", "teammember", "portable"), Role.HANDHELD
    ),
    **dict.fromkeys(("repeater", "digipeater"), Role.RELAY),
    **dict.fromkeys(("igate", "internetgateway"), Role.GATEWAY),
    **dict.fromkeys(("dispatch", "dispatcher"), Role.COORDINATOR),
}
_INVALID_PATTERN = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff\ufffd]")
_FORMAT = TableFormat(
    ("callsign", "role", "team"),
    lambda heading: re.sub("(s|name)$", "", heading),
    {"callsign", "role"}.issubset,
    'no row names the columns "call sign" and "role"; expected a header: call sign,role,team',
    "no member is listed below the header",
)


class RosterRow(NamedTuple):
    call_sign: str
    role: Role
    team: str


def create_row(call_sign: str, role_name: str, team: str, name_label: str = "call sign") -> RosterRow:
    """Normalize and validate one member's fields. Errors refer to `call_sign` as `name_label`."""
    call_sign, team = clean_cell(call_sign), clean_cell(team)
    for field, value in (name_label, call_sign), ("team", team):
        check_name_size(field, value)
        if _INVALID_PATTERN.search(value):
            raise InputError(f"{field} {value!r} has a control or replacement character")
    if not any(map(str.isalnum, call_sign)):
        raise InputError(f"{name_label} {call_sign!r} has no letter or digit")
    role = (MEMBER_ROLES | _ROLE_SYNONYMS).get(normalize_keyword(role_name).removesuffix("s"))
    if role is None:
        raise InputError(f"role of {call_sign!r} is {role_name!r:.80}, expected {', '.join(MEMBER_ROLES)}")
    return RosterRow(call_sign, role, team)


def read_spreadsheet(path: Path) -> list[RosterRow]:
    call_signs = UniqueNames("call sign")

    def parse_row(cells: dict[str, str], line_number: int) -> RosterRow:
        row = create_row(cells["callsign"], cells["role"], cells["team"])
        call_signs.add_name(row.call_sign, line_number)
        if len(call_signs) > MEMBER_COUNT_MAX:
            raise InputError(f"a district is limited to {MEMBER_COUNT_MAX} members")
        return row

    return read_table(path, _FORMAT, parse_row)
