"""What gateways whose trees can disturb each other exchange over the backbone. None of them is a master."""

import struct
from collections.abc import Sequence
from typing import NamedTuple, Protocol

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.schedule.calendar import (
    BOOKING,
    REPORT_SLOT,
    Booking,
    Calendar,
    ReportSlot,
    parse_footprint,
)
from ridgemesh.radio.schedule.footprint import TreeFootprint
from ridgemesh.radio.tables import RecordList

_HEADER = struct.Struct(">4sB")  # timebase id, message type
_STATE = struct.Struct(">BQQ")  # pressure, the tree's footprint
_STATE_MESSAGE, _BOOKINGS_MESSAGE = range(2)
_RECORD_COUNT_MAX = 16
_NEIGHBOR_COUNT = 12
_DISCOVERY_COUNT = 4
_NEIGHBOR_LIFETIME_S = 150
# A busy tree makes those within this many steps schedule too, because their contention would break its slots.
_PRESSURE_MAX = 6


class PeerPort(Protocol):
    """Authenticated datagrams to other gateways."""

    def list_peers(self) -> Sequence[int]: ...

    def send_schedule_message(self, peer: int, content: bytes, now_s: float) -> None: ...


class _Neighbor(NamedTuple):
    gateway: int
    pressure: int
    heard_s: int


class ScheduleExchange:
    def __init__(self, arena: Arena, clock: MeshClock, calendar: Calendar) -> None:
        self._neighbors = RecordList(
            arena, "radio_neighbor_gateways", _NEIGHBOR_COUNT, "HBI", _Neighbor._make
        )
        self._clock = clock
        self._calendar = calendar
        self._discovery_index = 0
        self.port: PeerPort | None = None
        self.tree_footprint = TreeFootprint(0, 0)

    def get_pressure(self, own_pressure: int) -> int:
        """Return a value above 0 if this tree or one nearby is too busy for contention."""
        return max([own_pressure, *(neighbor.pressure - 1 for neighbor in self._neighbors.read_records())])

    def send_state(self, pressure: int, slots: Sequence[ReportSlot], now_s: float) -> None:
        """Tell the neighbors, and a few other gateways in turn, so that new neighbors find each other."""
        if self.port is None:
            return
        for neighbor in self._neighbors.read_records():
            if (int(now_s) - neighbor.heard_s) % 2**32 > _NEIGHBOR_LIFETIME_S:
                self._replace_neighbor(neighbor.gateway, None, ())
        peers = self.port.list_peers()
        self._discovery_index += _DISCOVERY_COUNT
        others = [
            peers[(self._discovery_index + step) % len(peers)] for step in range(_DISCOVERY_COUNT) if peers
        ]
        body = _STATE.pack(pressure, *self.tree_footprint)
        body += b"".join(REPORT_SLOT.pack(*slot) for slot in slots[:_RECORD_COUNT_MAX])
        self._send_message(_STATE_MESSAGE, body, others, now_s)

    def send_bookings(self, bookings: Sequence[Booking], now_s: float) -> None:
        for index in range(0, len(bookings), _RECORD_COUNT_MAX):
            body = b"".join(BOOKING.pack(*booking) for booking in bookings[index : index + _RECORD_COUNT_MAX])
            self._send_message(_BOOKINGS_MESSAGE, body, (), now_s)

    def _send_message(self, message_type: int, body: bytes, others: Sequence[int], now_s: float) -> None:
        if self.port is not None:
            content = _HEADER.pack(self._clock.timebase_id, message_type) + body
            for peer in sorted({*(neighbor.gateway for neighbor in self._neighbors.read_records()), *others}):
                self.port.send_schedule_message(peer, content, now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> None:
        try:
            timebase_id, message_type = _HEADER.unpack_from(content)
            if timebase_id != self._clock.timebase_id:
                return  # No relay links the two trees, and their times cannot be compared.
            if message_type == _STATE_MESSAGE:
                self._receive_state(peer, content[_HEADER.size :], now_s)
            elif message_type == _BOOKINGS_MESSAGE:
                bookings = map(Booking._make, BOOKING.iter_unpack(content[_HEADER.size :]))
                if relevant := list(filter(self._is_relevant, bookings)):
                    self._calendar.add_bookings(relevant, self._clock.get_mesh_time_s(now_s))
        except struct.error as error:
            raise MalformedPacketError(f"invalid schedule message of {len(content)} bytes") from error

    def _receive_state(self, peer: int, body: bytes, now_s: float) -> None:
        pressure, *masks = _STATE.unpack_from(body)
        is_neighbor = self.tree_footprint.overlaps(TreeFootprint(*masks))
        slots = [ReportSlot(peer, *record[1:]) for record in REPORT_SLOT.iter_unpack(body[_STATE.size :])]
        neighbor = _Neighbor(peer, min(pressure, _PRESSURE_MAX), int(now_s) % 2**32) if is_neighbor else None
        self._replace_neighbor(peer, neighbor, list(filter(self._is_relevant, slots)))

    def _replace_neighbor(self, peer: int, neighbor: _Neighbor | None, slots: Sequence[ReportSlot]) -> None:
        others = [other for other in self._neighbors.read_records() if other.gateway != peer]
        is_stored = neighbor is not None and len(others) < _NEIGHBOR_COUNT
        self._neighbors.store_records([*others, neighbor] if neighbor else others)
        self._calendar.replace_report_slots(peer, slots if is_stored else (), is_own=False)

    def _is_relevant(self, booking: Booking | ReportSlot) -> bool:
        return self.tree_footprint.may_conflict_with(parse_footprint(booking))
