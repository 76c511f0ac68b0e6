"""Segments and other shapes on the map. Each is a versioned record keyed by its name."""

import unicodedata
from collections.abc import Sequence
from enum import StrEnum
from functools import lru_cache
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.incident.search.geometry import Dimension, Geometry, encode_geometry, parse_geometry
from ridgemesh.incident.search.radio_log import SHAPE_KIND, LogLine, create_line_record
from ridgemesh.incident.search.records import clean_line, get_incident_log, log_records, write_fields
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.versioned import read_record, read_records
from ridgemesh.messaging.versioned.core import Data, VersionedRecord
from ridgemesh.messaging.versioned.kinds import RecordKind, ShapeField

NAME_LENGTH_MAX = 40
NOTE_LENGTH_MAX = 200
SHAPE_COUNT_MAX = 500
WIDTH_M_DEFAULT = 20
WIDTH_M_MAX = 1000

_parse_geometry = lru_cache(2 * SHAPE_COUNT_MAX)(parse_geometry)


class ShapeKind(StrEnum):
    """The index of a kind in this list is its stored value."""

    SEGMENT = "segment"  # An area or a line to search.
    HAZARD = "hazard"
    LAST_SEEN = "last_seen"
    REFERENCE = "reference"


COMMON_KINDS = ShapeKind.HAZARD, ShapeKind.LAST_SEEN  # Sent to every team that has an assigned shape.


class Shape(NamedTuple):
    name: str
    kind: ShapeKind
    geometry: Geometry
    team: str = ""
    width_m: int = WIDTH_M_DEFAULT  # The sweep width of one searcher.
    concurrent_teams: tuple[str, ...] = ()  # Concurrent assignments that `team` has superseded.
    note: str = ""  # Instructions for the team.

    @property
    def is_swept(self) -> bool:
        return self.kind is ShapeKind.SEGMENT and self.geometry.dimension is not Dimension.POINT

    def format_description(self) -> str:
        width = f" (sweep width {self.width_m} m)" * self.is_swept
        return ": ".join(filter(None, (self.name + width, self.note)))


def parse_shape(record: VersionedRecord) -> Shape | None:
    """Return None for a removed shape, and for one whose outline has not arrived."""
    geometry = _parse_geometry(record.get_bytes(ShapeField.GEOMETRY))
    if geometry is None:
        return None
    kind_index, width_m = record.get_data(ShapeField.KIND) or 0, record.get_data(ShapeField.WIDTH_M)
    return Shape(
        record.key.decode(errors="replace"),
        dict(enumerate(ShapeKind)).get(kind_index, ShapeKind.REFERENCE)
        if isinstance(kind_index, int)
        else ShapeKind.REFERENCE,
        geometry,
        record.get_text(ShapeField.TEAM),
        width_m if isinstance(width_m, int) and 0 < width_m <= WIDTH_M_MAX else WIDTH_M_DEFAULT,
        tuple(str(value.data) for value in record.list_overridden_values(ShapeField.TEAM)),
        record.get_text(ShapeField.NOTE),
    )


def list_shapes(store: MessageStore) -> list[Shape]:
    return sorted(filter(None, map(parse_shape, read_records(store, RecordKind.SHAPE).values())))


def resolve_shape(store: MessageStore, name: str) -> Shape:
    """Return the shape named `name`, ignoring case."""
    shapes = [shape for shape in list_shapes(store) if fold_name(shape.name) == fold_name(name)]
    if not shapes:
        raise NotFoundError(f"no shape has the name {name!r:.80}")
    return next((shape for shape in shapes if shape.name == name), shapes[0])


def add_shapes(context: MessagingContext, shapes: Sequence[Shape], should_replace: bool) -> list[Shape]:
    """Save `shapes` atomically, and return them. A replaced shape keeps its team, kind and width."""
    log = get_incident_log(context, "change the map")
    existing = {fold_name(shape.name): shape for shape in list_shapes(context.store)}
    named = [s._replace(name=clean_line("name", s.name, NAME_LENGTH_MAX, may_be_empty=False)) for s in shapes]
    previous = [existing.get(fold_name(shape.name)) for shape in named]
    pairs = list(zip(named, previous, strict=True))
    changed_names = [repr(old.name) for new, old in pairs if old and old.geometry.parts != new.geometry.parts]
    if changed_names and not should_replace:
        raise InputError(f"the map already has another outline for {', '.join(changed_names):.300}")
    if (count := len(existing) + previous.count(None)) > SHAPE_COUNT_MAX:
        raise InputError(f"the map would have {count} shapes, exceeding {SHAPE_COUNT_MAX}; remove some")
    saved = [
        old._replace(geometry=new.geometry, note=new.note or old.note) if old else new for new, old in pairs
    ]
    log_records(log, [[_write_shape(context, shape, _list_data(shape))] for shape in saved])
    return saved


def change_shape(
    context: MessagingContext,
    shape: Shape,
    team: str | None,
    kind: ShapeKind | None,
    width_m: int | None,
    note: str | None = None,
) -> None:
    """Set the fields that are not None. An empty `team` ends the assignment."""
    log = get_incident_log(context, "change the map")
    changed = shape._replace(
        team=shape.team if team is None else team,
        kind=kind or shape.kind,
        width_m=width_m or shape.width_m,
        note=shape.note if note is None else clean_line("note", note, NOTE_LENGTH_MAX),
    )
    data = _list_data(changed)
    given = {ShapeField.TEAM: team, ShapeField.KIND: kind, ShapeField.WIDTH_M: width_m, ShapeField.NOTE: note}
    changes = {int(field): data[field] for field, value in given.items() if value is not None}
    log_records(
        log, [[_write_shape(context, shape, changes), *_list_assignment_lines(context, shape, changed)]]
    )


def remove_shapes(context: MessagingContext, shapes: Sequence[Shape]) -> None:
    log = get_incident_log(context, "change the map")
    groups = (
        [
            _write_shape(context, s, {ShapeField.GEOMETRY: None}),
            *_list_assignment_lines(context, s, s._replace(team="")),
        ]
        for s in shapes
    )
    log_records(log, groups)


def fold_name(name: str) -> str:
    return " ".join(unicodedata.normalize("NFKC", name).casefold().split())


def _list_data(shape: Shape) -> dict[int, Data]:
    """Return the field values. A default is encoded as None, so that it takes no bytes."""
    return {
        ShapeField.GEOMETRY: encode_geometry(shape.geometry),
        ShapeField.TEAM: shape.team or None,
        ShapeField.KIND: list(ShapeKind).index(shape.kind) or None,
        ShapeField.WIDTH_M: None if shape.width_m == WIDTH_M_DEFAULT else shape.width_m,
        ShapeField.NOTE: shape.note or None,
    }


def _list_assignment_lines(context: MessagingContext, old: Shape, new: Shape) -> list[VersionedRecord]:
    """Return a log line if the assignment has changed. The shape's record keeps no history."""
    text = new.format_description()
    if old.team == new.team and not (new.team and text != old.format_description()):
        return []
    return [
        create_line_record(
            context, LogLine(context.get_utc_s(), SHAPE_KIND, new.name, "", text, "", new.team)
        )
    ]


def _write_shape(context: MessagingContext, shape: Shape, data: dict[int, Data]) -> VersionedRecord:
    return write_fields(context, read_record(context.store, RecordKind.SHAPE, shape.name.encode()), data)
