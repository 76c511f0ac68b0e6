"""Detects that a child in the relay tree has stopped or returned, for the health report.

Only the parent monitors a relay: its link is the best, and one probe then suffices. Any frame shows that the
child works, so only a child that has missed its beacons is probed.
"""

import math
import struct
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.node.health.report import LinkMargin
from ridgemesh.node.health.table import RELAY_SILENCE_TIMEOUT_S
from ridgemesh.radio.link.estimator import NEIGHBOR_COUNT_MAX

OBSERVATION_INTERVAL_S = 15.0  # Between two calls of `observe_neighbors`.
CHILD_COUNT_MAX = max(NEIGHBOR_COUNT_MAX.values())

_SILENCE_MIN_S = 135.0
_SILENCE_PER_INTERVAL = 1.1
_PROBE_COUNT = 3
_OBSERVATIONS_PER_PROBE = 2
_LOST_OBSERVATION_COUNT = _PROBE_COUNT * _OBSERVATIONS_PER_PROBE + 1
_ENTRY = struct.Struct(">HBIB?")


class _Entry(NamedTuple):
    address: int  # 0 in a free slot.
    silence_step_count: int  # The silence that is allowed, in observation intervals.
    heard_at_s: int
    overdue_count: int = 0  # Observations since that silence passed.
    is_reported_lost: bool = False

    @property
    def is_lost(self) -> bool:
        return self.overdue_count == _LOST_OBSERVATION_COUNT


class NeighborMonitor:
    """Follows a silent child also after the radio has dropped it from its tables."""

    STATE_BYTES = CHILD_COUNT_MAX * _ENTRY.size

    def __init__(self, arena: Arena) -> None:
        self._buffer = arena.allocate_buffer("monitored_neighbors", self.STATE_BYTES)

    def observe_neighbors(
        self, neighbors: list[dict[str, Any]], is_child: Callable[[int], bool], now_s: float
    ) -> list[int]:
        """Take the `neighbors` of the radio status, and return the children to probe."""
        entries = {entry.address: entry for entry in self._read_entries()}
        for neighbor in neighbors:
            address, heard_at_s = neighbor["short_address"], int(now_s) - neighbor["silent_s"]
            previous = entries.get(address)
            if previous and heard_at_s <= previous.heard_at_s + 2:  # `silent_s` is rounded.
                continue
            is_reported_lost = previous is not None and previous.is_reported_lost
            silence_max_s = max(_SILENCE_MIN_S, _SILENCE_PER_INTERVAL * neighbor["interval_s"])
            step_count = min(math.ceil(silence_max_s / OBSERVATION_INTERVAL_S), 0xFF)
            if is_reported_lost or (neighbor["silent_s"] < silence_max_s and is_child(address)):
                entries[address] = _Entry(address, step_count, heard_at_s, 0, is_reported_lost)
            elif previous:
                del entries[address]
        # Beyond that silence, the coordinators' own timeout has passed.
        current_entries = [
            entry._replace(overdue_count=entry.overdue_count + 1)
            if now_s - entry.heard_at_s >= entry.silence_step_count * OBSERVATION_INTERVAL_S
            and not entry.is_lost
            else entry
            for entry in entries.values()
            if now_s - entry.heard_at_s <= RELAY_SILENCE_TIMEOUT_S
        ][:CHILD_COUNT_MAX]
        self._write_entries(current_entries)
        return [
            entry.address
            for entry in current_entries
            if entry.overdue_count % _OBSERVATIONS_PER_PROBE == 1 and not entry.is_lost
        ]

    def retain_children(self, is_audible: Callable[[int], bool]) -> None:
        """Stop following the former children that have moved to another frequency."""
        self._write_entries(
            [entry for entry in self._read_entries() if entry.is_reported_lost or is_audible(entry.address)]
        )

    def is_report_due(self) -> bool:
        """Return whether a child was lost or has returned since the last `encode_changes`."""
        return any(entry.is_lost != entry.is_reported_lost for entry in self._read_entries())

    def encode_changes(self, now_s: float) -> bytes:
        """Return the suffix of a health report. A loss is repeated, because a report can be lost too."""
        entries = list(self._read_entries())
        self._write_entries([entry._replace(is_reported_lost=entry.is_lost) for entry in entries])
        return b"".join(
            LinkMargin(entry.address, round(now_s - entry.heard_at_s), is_lost=entry.is_lost).encode()
            for entry in entries
            if entry.is_lost or entry.is_reported_lost
        )

    def _read_entries(self) -> Iterator[_Entry]:
        return (entry for entry in map(_Entry._make, _ENTRY.iter_unpack(self._buffer)) if entry.address)

    def _write_entries(self, entries: list[_Entry]) -> None:
        self._buffer[:] = b"".join(_ENTRY.pack(*entry) for entry in entries).ljust(self.STATE_BYTES, b"\0")
