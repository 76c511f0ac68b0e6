"""The spreadsheet of sites."""

import re
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.coordinates import parse_coordinates
from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.provisioning.spreadsheet import create_row
from ridgemesh.provisioning.table import TableFormat, UniqueNames, read_table

RELAY_MAST_M = 10.0
HANDHELD_MAST_M = 1.5
ROUTER_COUNT_MAX = 400
HANDHELD_COUNT_MAX = 2000
COORDINATOR_COUNT_MAX = 200
ANTENNA_HEIGHT_M_MAX = 300

METERS_PER_FOOT = 0.3048
_ANTENNA_HEADING = "(antheight|(antenna|mast)(height)?){ground}(in)?{unit}{ground}"
_GROUND = "(agl|above(the)?ground(level)?)?"
_HEADING_PATTERNS = {
    "name": "(site|callsign)?(name)?",
    "role": "role|type",
    "lat": "lat(itude)?(deg(rees)?|dd|wgs84)?",
    "lon": "(lon|lng|long|longitude)(deg(rees)?|dd|wgs84)?",
    "position": "position|coordinates|mgrs|usng|utm",
    "antenna": _ANTENNA_HEADING.format(ground=_GROUND, unit="(m|meters|metres)?"),
    "antenna_ft": _ANTENNA_HEADING.format(ground=_GROUND, unit="(ft|feet)"),
    "other antenna height": "(?=.*height).*(antenna|mast).*",
}
_HEIGHT_PATTERN = re.compile(r"(\d+(?:[.,]\d+)?) ?(m|ft|')?")


class Site(NamedTuple):
    """A coordinator has no radio, so its position and antenna are 0."""

    name: str
    role: Role
    lat: float
    lon: float
    antenna_height_m: float


def _parse_heading(heading: str) -> str:
    matches = (column for column, pattern in _HEADING_PATTERNS.items() if re.fullmatch(pattern, heading))
    return next(matches, "") if heading else ""


_FORMAT = TableFormat(
    tuple(_HEADING_PATTERNS),
    _parse_heading,
    lambda columns: {"name", "lat", "lon"} <= columns or {"name", "position"} <= columns,
    'no row names the columns "name", "lat" and "lon"; expected a header: name,role,lat,lon,antenna',
    "no site is listed below the header",
    ["other antenna height"],
)


def _parse_antenna_height_m(cells: dict[str, str], role: Role) -> float:
    text = cells["antenna"] or cells["antenna_ft"]
    if not text and cells["other antenna height"][:1].isdigit():
        raise InputError(
            f"antenna height {cells['other antenna height']!r:.40} has an unknown heading; "
            'put heights above the ground under "antenna (m)" or "antenna (ft)"'
        )
    if not text:
        return RELAY_MAST_M if role in ROUTER_ROLES else HANDHELD_MAST_M
    if match := _HEIGHT_PATTERN.fullmatch(text.lower()):
        is_metric = match[2] == "m" if match[2] else bool(cells["antenna"])
        height_m = float(match[1].replace(",", ".")) * (1 if is_metric else METERS_PER_FOOT)
        if height_m <= ANTENNA_HEIGHT_M_MAX:
            return height_m
    raise InputError(
        f"antenna {text!r:.40} is not a height above the ground from 0 to {ANTENNA_HEIGHT_M_MAX} m"
    )


def _normalize_angle(cell: str) -> str:
    """Replace a decimal comma, and a spreadsheet's scientific notation, whose E would mean east."""
    text = cell.replace(",", ".")
    return f"{float(text):.8f}" if re.fullmatch(r"-?\d(\.\d+)?[Ee][-+]\d+", text) else text


def _parse_site(cells: dict[str, str]) -> Site:
    name, role, _ = create_row(cells["name"], cells["role"] or "relay", "", name_label="name")
    if role is Role.COORDINATOR:
        return Site(name, role, 0, 0, 0)
    if cells["lat"] and cells["lon"]:
        position = f"{_normalize_angle(cells['lat'])}; {_normalize_angle(cells['lon'])}"
    elif not (position := cells["position"]):
        raise InputError(f"site {name!r} lacks lat or lon")
    location = parse_coordinates(position)
    return Site(name, role, location.lat, location.lon, _parse_antenna_height_m(cells, role))


def read_sites(path: Path) -> list[Site]:
    names = UniqueNames("name")

    def parse_row(cells: dict[str, str], line_number: int) -> Site:
        site = _parse_site(cells)
        names.add_name(site.name, line_number)
        return site

    sites = read_table(path, _FORMAT, parse_row)
    counts = Counter(site.role for site in sites)
    for label, count, minimum, maximum in (
        ("relays and gateways", counts[Role.RELAY] + counts[Role.GATEWAY], 1, ROUTER_COUNT_MAX),
        ("handhelds", counts[Role.HANDHELD], 0, HANDHELD_COUNT_MAX),
        ("coordinators", counts[Role.COORDINATOR], 0, COORDINATOR_COUNT_MAX),
    ):
        if not minimum <= count <= maximum:
            raise InputError(f"{path} lists {count} {label}, expected {minimum} to {maximum}")
    return sites
