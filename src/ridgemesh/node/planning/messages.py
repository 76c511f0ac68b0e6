"""The reports and orders between relays and the planning coordinator. "Relay" includes gateways.

On the backbone, each has the short address of its reporter or its recipient as a prefix.
"""

import struct
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access.cells.plan import RelayPlan, encode_relay_plan, parse_relay_plan

REPORT_REQUEST = b"\0"  # In place of an order.
NO_CELL = 0xFF

_LINK_REPORT = struct.Struct(">HBB")  # version, frequency count, frequency
_LINK = struct.Struct(">HB")
_TREE_REPORT = struct.Struct(">4sIHB")  # timebase id, mesh time, load, cell count
_CELL = struct.Struct(">HHH")
_TIMEBASE_ID_BYTES = 4


class LinkReport(NamedTuple):
    version: int  # Of the share that the relay holds, or 0.
    frequency_count: int  # 1 if the relay cannot use cells.
    frequency: int  # In that share, or `NO_CELL`.
    levels_db: dict[int, int]  # By the sending relay.


class CellCount(NamedTuple):
    relay: int
    parent: int
    handheld_count: int


class TreeReport(NamedTuple):
    """A gateway knows this from its routes and its traffic, so it costs no airtime."""

    timebase_id: bytes
    mesh_time_s: int
    load_per_hour: int
    cells: list[CellCount]
    links: LinkReport


class PlanOrder(NamedTuple):
    timebase_id: bytes  # Of the share's `effective_s`.
    share: RelayPlan


def encode_link_report(report: LinkReport) -> bytes:
    return _LINK_REPORT.pack(*report[:3]) + b"".join(_LINK.pack(*link) for link in report.levels_db.items())


def parse_link_report(data: bytes) -> LinkReport:
    try:
        version, frequency_count, frequency = _LINK_REPORT.unpack_from(data)
        return LinkReport(
            version, frequency_count, frequency, dict(_LINK.iter_unpack(data[_LINK_REPORT.size :]))
        )
    except struct.error as error:
        raise MalformedPacketError(f"a link report cannot have {len(data)} bytes") from error


def encode_tree_report(report: TreeReport) -> bytes:
    cells = b"".join(_CELL.pack(*cell) for cell in report.cells)
    return _TREE_REPORT.pack(*report[:3], len(report.cells)) + cells + encode_link_report(report.links)


def parse_tree_report(data: bytes) -> TreeReport:
    try:
        timebase_id, mesh_time_s, load_per_hour, cell_count = _TREE_REPORT.unpack_from(data)
        end = _TREE_REPORT.size + cell_count * _CELL.size
        cells = list(map(CellCount._make, _CELL.iter_unpack(data[_TREE_REPORT.size : end])))
    except struct.error as error:
        raise MalformedPacketError(f"a tree report cannot have {len(data)} bytes") from error
    return TreeReport(timebase_id, mesh_time_s, load_per_hour, cells, parse_link_report(data[end:]))


def encode_order(order: PlanOrder) -> bytes:
    return order.timebase_id + encode_relay_plan(order.share)


def parse_order(data: bytes) -> PlanOrder:
    return PlanOrder(data[:_TIMEBASE_ID_BYTES], parse_relay_plan(data[_TIMEBASE_ID_BYTES:]))
