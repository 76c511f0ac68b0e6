"""Records, the versions of their fields, and their merge. journal/versioned-records.md has the alternatives.

A field holds each value that no other value supersedes, so the merge is commutative, associative and
idempotent. A value supersedes those that its author had seen. The others are concurrent with it.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

AUTHOR_PREFIX_BYTES = 4
INCARNATION_BYTES = 2
WRITER_BYTES = AUTHOR_PREFIX_BYTES + INCARNATION_BYTES
SHARED_WRITER = bytes(WRITER_BYTES)  # Of values whose sequence follows from their content.

Data = str | bytes | int | None


class Value(NamedTuple):
    """`version` is a version vector of (writer, sequence). Its first entry is that of the value's author.

    A writer is the start of a member's address, and the incarnation of its database.
    """

    version: tuple[tuple[bytes, int], ...]
    data: Data

    @property
    def author_prefix(self) -> bytes:
        return self.version[0][0][:AUTHOR_PREFIX_BYTES]

    @property
    def sequence(self) -> int:
        return self.version[0][1]

    def supersedes(self, other: "Value") -> bool:
        sequences = dict(self.version)
        return self.sequence > other.sequence and all(sequences.get(w, -1) >= s for w, s in other.version)


class VersionedRecord(NamedTuple):
    """`fields` has the concurrent values of each field number. The first of them is the winning value."""

    kind: int
    key: bytes
    fields: Mapping[int, tuple[Value, ...]] = {}

    def get_values(self, field: int) -> tuple[Value, ...]:
        return self.fields.get(field, ())

    def get_data(self, field: int) -> Data:
        return next((value.data for value in self.get_values(field)), None)

    def get_text(self, field: int) -> str:
        return data if isinstance(data := self.get_data(field), str) else ""

    def get_bytes(self, field: int) -> bytes:
        return data if isinstance(data := self.get_data(field), bytes) else b""

    def list_overridden_values(self, field: int) -> list[Value]:
        """Return the values that are concurrent with the winning one, without empty or repeated data."""
        values = {value.data: value for value in reversed(self.get_values(field))}
        return [value for data, value in values.items() if data and data != self.get_data(field)]

    def get_sequence(self) -> int:
        """Return the highest sequence of any field, or 0."""
        return max((values[0].sequence for values in self.fields.values()), default=0)

    def merge(self, other: "VersionedRecord") -> "VersionedRecord":
        numbers = sorted({*self.fields, *other.fields})
        return self._replace(
            fields={n: merge_values(self.get_values(n) + other.get_values(n)) for n in numbers}
        )

    def write(self, field: int, data: Data, writer: bytes, sequence_min: int) -> "VersionedRecord":
        """Return the record in which `data` supersedes every value of `field`.

        Pass the Unix time as `sequence_min`, so that a writer with an old disk repeats no sequence.
        """
        values = self.get_values(field)
        seen = dict(sorted(entry for value in values for entry in value.version))  # The highest of each.
        sequence = max(sequence_min, seen.pop(writer, 0) + 1, *(value.sequence + 1 for value in values))
        value = Value(((writer, sequence), *seen.items()), data)
        return self._replace(fields={**self.fields, field: (value,)})


def create_constant(data: Data = None) -> tuple[Value, ...]:
    """Return the values of a field that any node may set to the same `data`, under `SHARED_WRITER`."""
    return (Value(((SHARED_WRITER, 0),), data),)


def create_flag(kind: int, key: bytes) -> VersionedRecord:
    """Return a record without data, whose presence is the flag."""
    return VersionedRecord(kind, key, {0: create_constant()})


def merge_values(values: Iterable[Value]) -> tuple[Value, ...]:
    """Return the `values` that none supersedes, by descending sequence. Any tie is broken by content."""
    ranked = sorted(set(values), key=lambda v: (v.sequence, v.version, ascii(v.data)), reverse=True)
    return tuple(value for value in ranked if not any(other.supersedes(value) for other in ranked))
