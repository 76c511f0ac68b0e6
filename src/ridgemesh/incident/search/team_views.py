"""The response to a searcher's update request: the teammates' positions and the nearest markers."""

import math
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from ridgemesh.backbone.serialization import pack_value, unpack_value
from ridgemesh.core.errors import InputError, MalformedPacketError
from ridgemesh.crypto.roster import Member
from ridgemesh.incident.markers import MARKER_LIFETIME_S, list_markers
from ridgemesh.incident.search.field_maps import get_team_name, list_handhelds
from ridgemesh.incident.search.records import write_fields
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.location_codec import UNITS_PER_DEGREE
from ridgemesh.messaging.model import Location, Marker, MarkerKind
from ridgemesh.messaging.store.positions import Position, list_feed_fixes
from ridgemesh.messaging.store.versioned import read_record
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import RecordKind

TEAMMATE_COUNT_MAX = 20
MARKER_COUNT_MAX = 8

_NOTE_LENGTH_MAX = 40
_POSITION_AGE_S_MAX = 12 * 3600


class TeamView(NamedTuple):
    created_at_s: float  # By the coordinator's clock, as are the times of the positions.
    positions: list[Position]
    markers: list[Marker]


def create_view_record(context: MessagingContext, member: Member) -> VersionedRecord:
    """Encode the view of `member`. Coordinates and times are deltas from its position and the present."""
    utc_s = int(context.get_utc_s())
    fixes = {fix.position.address: fix.position for fix in list_feed_fixes(context.store, 0, True)}
    teammates = [
        (other.short_address, fixes[other.address])
        for other in list_handhelds(context)
        if other.address in fixes
        and get_team_name(other) == get_team_name(member)
        and utc_s - fixes[other.address].fixed_at_s < _POSITION_AGE_S_MAX
    ]
    reports = list_markers(context.store, context.identity.address, utc_s - MARKER_LIFETIME_S)
    markers = [r.marker for r in reports if r.message.is_shared and r.marker.kind is not MarkerKind.WAYPOINT]
    teammates.sort(key=lambda item: (item[0] != member.short_address, -item[1].fixed_at_s))
    origin = next(iter([p.location for _, p in teammates] + [m.location for m in markers]), Location(0, 0))
    east_scale = math.cos(math.radians(origin.lat))
    markers.sort(
        key=lambda m: math.hypot(m.location.lat - origin.lat, (m.location.lon - origin.lon) * east_scale)
    )

    def encode_offset(location: Location, reference: Location = origin) -> list[int]:
        pairs = (location.lat, reference.lat), (location.lon, reference.lon)
        return [round(value * UNITS_PER_DEGREE) - round(base * UNITS_PER_DEGREE) for value, base in pairs]

    others = [item for item in teammates if item[0] != member.short_address][:TEAMMATE_COUNT_MAX]
    items: list[object] = [
        [a, *encode_offset(p.location), max(0, round(utc_s - p.fixed_at_s))] for a, p in others
    ]
    items += (
        [list(MarkerKind).index(m.kind), *encode_offset(m.location), _shorten_note(m.text)]
        for m in markers[:MARKER_COUNT_MAX]
    )
    data = pack_value([utc_s, *encode_offset(origin, Location(0, 0)), *items])
    record = read_record(context.store, RecordKind.TEAM_VIEW, member.short_address.to_bytes(2))
    return record.merge(write_fields(context, record, {0: data}))


def read_team_view(context: MessagingContext) -> TeamView | None:
    """Return the last view that this handheld has received."""
    data = read_record(context.store, RecordKind.TEAM_VIEW, context.short_address.to_bytes(2)).get_bytes(0)
    with suppress(MalformedPacketError, InputError):
        match unpack_value(data) if data else None:
            case [int(time_s), int(lat), int(lon), *items]:
                entries = list(_parse_items(context, time_s, lat, lon, items))
                positions = [entry for entry in entries if isinstance(entry, Position)]
                return TeamView(time_s, positions, [entry for entry in entries if isinstance(entry, Marker)])
    return None


def _shorten_note(text: str) -> str:
    return text if len(text) <= _NOTE_LENGTH_MAX else text[: _NOTE_LENGTH_MAX - 1] + "…"


def _parse_items(
    context: MessagingContext, time_s: int, lat: int, lon: int, items: list[object]
) -> Iterator[Position | Marker]:
    for item in items:
        match item:
            case [int(number), int(north), int(east), int() | str() as detail]:
                location = Location((lat + north) / UNITS_PER_DEGREE, (lon + east) / UNITS_PER_DEGREE)
                if isinstance(detail, str):
                    yield Marker(
                        dict(enumerate(MarkerKind)).get(number, MarkerKind.WAYPOINT), location, detail
                    )
                elif member := context.get_member(number):
                    yield Position(member.address, location, time_s - detail)
