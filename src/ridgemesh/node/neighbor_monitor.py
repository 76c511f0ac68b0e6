"""Detects that a neighboring relay or gateway has stopped or returned, for the health report."""

import math
import struct
from collections.abc import Iterator
from typing import Any, NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.node.health import MONITORED_NEIGHBOR_COUNT, RELAY_SILENCE_TIMEOUT_S, encode_neighbor

# The longest time between two calls of `observe_neighbors`.
OBSERVATION_INTERVAL_S = 20

_INTERVAL_MIN_S = 60  # A busy relay can become idle.
_INTERVAL_FACTOR = 1.5  # The estimates of the interval and of the reception rest on few frames.
_TIMEOUT_STEP_S = 10
_RECEPTION_PERCENT_MIN = 50
_RECEPTION_PERCENT_MAX = 95
_FALSE_ALARM_PROBABILITY = 1e-4
_ENTRY = struct.Struct(">HBd?")


def _count_timeout_steps(neighbor: dict[str, Any]) -> int:
    """Return the time in which so many frames are missed that loss on the link is no explanation."""
    reception = min(max(neighbor["reception_percent"], 1), _RECEPTION_PERCENT_MAX) / 100
    frame_count = math.log(_FALSE_ALARM_PROBABILITY, 1 - reception)
    timeout_s = frame_count * max(neighbor["interval_s"] * _INTERVAL_FACTOR, _INTERVAL_MIN_S)
    return min(int(timeout_s / _TIMEOUT_STEP_S), 255)


class _Entry(NamedTuple):
    address: int  # 0 in a free slot.
    timeout_steps: int  # As of the last frame.
    heard_at_s: float
    is_reported_lost: bool

    def is_lost(self, now_s: float) -> bool:
        return now_s - self.heard_at_s > self.timeout_steps * _TIMEOUT_STEP_S

    def is_expired(self, now_s: float) -> bool:
        """Return whether coordinators' own timeout has passed, so that the loss needs no further report."""
        return now_s - self.heard_at_s > RELAY_SILENCE_TIMEOUT_S


class NeighborMonitor:
    """Follows the best-received neighbors, also after the radio has dropped them from its table."""

    STATE_BYTES = MONITORED_NEIGHBOR_COUNT * _ENTRY.size

    def __init__(self, arena: Arena) -> None:
        self._buffer = arena.allocate_buffer("monitored_neighbors", self.STATE_BYTES)

    def observe_neighbors(self, neighbors: list[dict[str, Any]], now_s: float) -> None:
        """Take the `neighbors` of the radio status."""
        entries = {entry.address: entry for entry in self._read_entries()}
        for neighbor in neighbors:
            address, heard_at_s = neighbor["short_address"], now_s - neighbor["silent_s"]
            steps = _count_timeout_steps(neighbor)
            if address not in entries:
                if neighbor["reception_percent"] >= _RECEPTION_PERCENT_MIN:
                    entries[address] = _Entry(address, steps, heard_at_s, False)
            elif heard_at_s > entries[address].heard_at_s + 1:  # `silent_s` is rounded.
                entries[address] = entries[address]._replace(timeout_steps=steps, heard_at_s=heard_at_s)
        ranking = sorted(
            entries.values(),
            key=lambda entry: (entry.is_expired(now_s), not entry.is_reported_lost, entry.timeout_steps),
        )
        self._write_entries(ranking[:MONITORED_NEIGHBOR_COUNT])

    def is_report_due(self, now_s: float) -> bool:
        """Return whether a neighbor was lost or has returned since the last `encode_changes`."""
        entries = (entry for entry in self._read_entries() if not entry.is_expired(now_s))
        return any(entry.is_lost(now_s) != entry.is_reported_lost for entry in entries)

    def encode_changes(self, now_s: float) -> bytes:
        """Return the suffix of a health report. A loss is repeated, because a report can be lost too."""
        entries = list(self._read_entries())
        self._write_entries([entry._replace(is_reported_lost=entry.is_lost(now_s)) for entry in entries])
        return b"".join(
            encode_neighbor(entry.address, round(now_s - entry.heard_at_s), entry.is_lost(now_s))
            for entry in entries
            if (entry.is_lost(now_s) or entry.is_reported_lost) and not entry.is_expired(now_s)
        )

    def _read_entries(self) -> Iterator[_Entry]:
        return (entry for entry in map(_Entry._make, _ENTRY.iter_unpack(self._buffer)) if entry.address)

    def _write_entries(self, entries: list[_Entry]) -> None:
        self._buffer[:] = b"".join(_ENTRY.pack(*entry) for entry in entries).ljust(self.STATE_BYTES, b"\0")
