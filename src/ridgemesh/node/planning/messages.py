"""The reports and orders between relays and the planning coordinator. "Relay" includes gateways.

On the backbone, each has the short address of its reporter or its recipient as a prefix.
"""

import math
import struct
import zlib
from itertools import starmap
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.plan import RelayPlan, encode_relay_plan, parse_relay_plan

# Instead of a share, an order can be one byte: the seconds until a root must open its cell, or 0.
REPORT_REQUEST = b"\0"
NO_CELL = 0xFF

# version, parent, frequency count, frequency, timing digest, utilization or `NO_CELL`
_LINK_REPORT = struct.Struct(">HHBBBB")
_DISPLACED_FLAG = 0x8000  # In the parent.
_DEAF_FLAG, _FIRST_FREQUENCY_FLAG = 0x80, 0x40  # In the frequency count.
_UTILIZATION_STEPS, _STEPS_PER_DB = 128, 4
_TIMING = struct.Struct(">4f")  # bit rate, preamble, latency, jitter
_LINK = struct.Struct(">HB")
_TREE_REPORT = struct.Struct(f">4sIH{_TIMING.size}sB")  # The first fields of `TreeReport`, and the cell count
_CELL = struct.Struct(">HHB")
_TIMEBASE_ID_BYTES = 4


class LinkReport(NamedTuple):
    version: int  # The version of the relay's share, or 0.
    parent: int  # 0 for a root.
    is_displaced: bool  # Whether the relay has a different parent than its share specifies.
    frequency_count: int  # 1 if the relay cannot use cells.
    frequency: int  # The frequency in that share, or `NO_CELL`.
    timing_digest: int  # A digest of `encode_timing`. Slots require the same timing at both ends.
    utilization: float | None  # As measured, or None while the relay is not in its cell.
    levels_db: dict[int, float]  # By the sending relay.
    is_deaf: bool = False  # Whether the relay's receiver has failed. `levels_db` then predates the failure.
    needs_first_frequency: bool = False  # For a handheld that cannot retune.


class CellCount(NamedTuple):
    relay: int
    handheld_count: int
    message_count: int  # Since the previous report, up to 255.


class TreeReport(NamedTuple):
    """A gateway derives this from its routes and its traffic, so it costs no airtime."""

    timebase_id: bytes
    mesh_time_s: int
    load_per_hour: int
    timing: bytes
    cells: list[CellCount]
    links: LinkReport


class PlanOrder(NamedTuple):
    timebase_id: bytes  # Of the share's `effective_s`.
    share: RelayPlan


def encode_timing(parameters: RadioParameters) -> bytes:
    return _TIMING.pack(
        parameters.bitrate_bps, parameters.preamble_s, parameters.latency_s, parameters.jitter_s
    )


def parse_timing(data: bytes) -> RadioParameters:
    bitrate_bps, preamble_s, latency_s, jitter_s = values = _TIMING.unpack(data)
    if not (bitrate_bps >= 1 and all(0 <= value < math.inf for value in values)):
        raise MalformedPacketError(f"a modem cannot have the timing {values}")
    return RadioParameters(bitrate_bps, preamble_s=preamble_s, latency_s=latency_s, jitter_s=jitter_s)


def compute_timing_digest(timing: bytes) -> int:
    return zlib.crc32(timing) & 0xFF


def encode_link_report(report: LinkReport) -> bytes:
    version, parent, is_displaced, frequency_count, frequency, digest, utilization, levels_db = report[:8]
    frequency_count |= _DEAF_FLAG * report.is_deaf | _FIRST_FREQUENCY_FLAG * report.needs_first_frequency
    code = NO_CELL if utilization is None else min(round(utilization * _UTILIZATION_STEPS), NO_CELL - 1)
    parent |= _DISPLACED_FLAG * is_displaced
    return _LINK_REPORT.pack(version, parent, frequency_count, frequency, digest, code) + b"".join(
        _LINK.pack(peer, min(round(level_db * _STEPS_PER_DB), 0xFF)) for peer, level_db in levels_db.items()
    )


def parse_link_report(data: bytes) -> LinkReport:
    try:
        version, parent, frequency_count, frequency, digest, code = _LINK_REPORT.unpack_from(data)
        levels_db = {
            peer: level / _STEPS_PER_DB for peer, level in _LINK.iter_unpack(data[_LINK_REPORT.size :])
        }
    except struct.error as error:
        raise MalformedPacketError(f"a link report cannot have {len(data)} bytes") from error
    is_displaced, parent = divmod(parent, _DISPLACED_FLAG)
    flags = bool(frequency_count & _DEAF_FLAG), bool(frequency_count & _FIRST_FREQUENCY_FLAG)
    frequency_count %= _FIRST_FREQUENCY_FLAG
    utilization = None if code == NO_CELL else code / _UTILIZATION_STEPS
    return LinkReport(
        version,
        parent,
        bool(is_displaced),
        frequency_count,
        frequency,
        digest,
        utilization,
        levels_db,
        *flags,
    )


def encode_tree_report(report: TreeReport) -> bytes:
    cells = b"".join(starmap(_CELL.pack, report.cells))
    return _TREE_REPORT.pack(*report[:4], len(report.cells)) + cells + encode_link_report(report.links)


def parse_tree_report(data: bytes) -> TreeReport:
    try:
        timebase_id, mesh_time_s, load, timing, cell_count = _TREE_REPORT.unpack_from(data)
        end = _TREE_REPORT.size + cell_count * _CELL.size
        cells = list(map(CellCount._make, _CELL.iter_unpack(data[_TREE_REPORT.size : end])))
    except struct.error as error:
        raise MalformedPacketError(f"a tree report cannot have {len(data)} bytes") from error
    parse_timing(timing)
    return TreeReport(timebase_id, mesh_time_s, load, timing, cells, parse_link_report(data[end:]))


def encode_order(order: PlanOrder) -> bytes:
    return order.timebase_id + encode_relay_plan(order.share)


def parse_order(data: bytes) -> PlanOrder:
    return PlanOrder(data[:_TIMEBASE_ID_BYTES], parse_relay_plan(data[_TIMEBASE_ID_BYTES:]))
