"""What gateways whose trees can disturb each other exchange over the backbone. None of them is a master."""

import struct
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, Protocol, TypeVar

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.beacon import MESH_TIME_MAX_S, encode_addresses, parse_addresses
from ridgemesh.radio.clock import MeshClock
from ridgemesh.radio.schedule.calendar import (
    BOOKING,
    REPORT_SLOT,
    Booking,
    Calendar,
    ReportSlot,
    encode_footprint,
    parse_footprint,
)
from ridgemesh.radio.schedule.footprint import IdTranslator, RelayDirectory, TreeFootprint
from ridgemesh.radio.tables import RecordList

TURN_COUNT = 6  # Neighbors plan in turns, so that each knows the others' latest bookings.

_HEADER = struct.Struct(">4sdBB")  # timebase id, mesh time, message type, length of the relay directory
_STATE = struct.Struct(
    ">BBBQQB"
)  # pressure, load, turn, the tree's footprint, count of the neighbors that follow
_STATE_MESSAGE, _BOOKINGS_MESSAGE = range(2)
_RECORD_COUNT_MAX = 12
_NEIGHBOR_COUNT = 13
_NEIGHBOR_LIFETIME_S = 150
_LOAD_STEPS = 200
# Neighbors are found by radio or through other neighbors. A slow scan of all gateways finds any that remain.
_SCAN_COUNT = 1
_CANDIDATE_COUNT = 2
# A busy tree makes those within this many steps schedule too, because their contention would break its slots.
_PRESSURE_MAX = 6

_RecordT = TypeVar("_RecordT", Booking, ReportSlot)


class PeerPort(Protocol):
    """Authenticated datagrams to other gateways."""

    def list_peers(self) -> Sequence[int]: ...

    def send_schedule_message(self, peer: int, content: bytes, now_s: float) -> None: ...


class _Neighbor(NamedTuple):
    gateway: int
    pressure: int
    load_steps: int
    turn: int
    heard_s: int  # Modulo 2**16.
    candidate: int  # One of its own neighbors that is none of this gateway, or 0.


class ScheduleExchange:
    def __init__(
        self, own_address: int, arena: Arena, clock: MeshClock, calendar: Calendar, relays: RelayDirectory
    ) -> None:
        self._neighbors = RecordList(
            arena, "radio_neighbor_gateways", _NEIGHBOR_COUNT, "HBBBHH", _Neighbor._make
        )
        self._own_address = own_address
        self._clock = clock
        self._calendar = calendar
        self._relays = relays
        self._state_count = 0
        self.turn = own_address % TURN_COUNT
        self.port: PeerPort | None = None
        self.receive_peer_time: Callable[[bytes, float, float], None] = lambda *arguments: None

    @property
    def neighbor_load(self) -> float:
        return sum(neighbor.load_steps for neighbor in self._neighbors.read_records()) / _LOAD_STEPS

    def get_pressure(self, own_pressure: int) -> int:
        """Return a value above 0 if this tree or one nearby is too busy for contention."""
        return max([own_pressure, *(neighbor.pressure - 1 for neighbor in self._neighbors.read_records())])

    def send_state(
        self, pressure: int, load: float, slots: Sequence[ReportSlot], heard_roots: set[int], now_s: float
    ) -> None:
        """Tell the neighbors, and some gateways that may be neighbors."""
        if self.port is None:
            return
        for neighbor in self._neighbors.read_records():
            if (int(now_s) - neighbor.heard_s) % 2**16 > _NEIGHBOR_LIFETIME_S:
                self._replace_neighbor(neighbor.gateway, None, ())
        self._state_count += 1
        self._select_turn()
        neighbors = self._list_neighbors()
        candidates = {neighbor.candidate for neighbor in self._neighbors.read_records()} - {0, *neighbors}
        others = [
            *heard_roots,
            *self._select_in_turn(sorted(candidates), _CANDIDATE_COUNT),
            *self._select_in_turn(self.port.list_peers(), _SCAN_COUNT),
        ]
        body = _STATE.pack(
            pressure, min(round(load * _LOAD_STEPS), 255), self.turn, *self._relays.tree, len(neighbors)
        )
        body += encode_addresses(neighbors)
        body += b"".join(REPORT_SLOT.pack(*slot) for slot in slots[:_RECORD_COUNT_MAX])
        self._send_message(_STATE_MESSAGE, body, others, now_s)

    def send_bookings(self, bookings: Sequence[Booking], now_s: float) -> None:
        for index in range(0, len(bookings), _RECORD_COUNT_MAX):
            body = b"".join(BOOKING.pack(*booking) for booking in bookings[index : index + _RECORD_COUNT_MAX])
            self._send_message(_BOOKINGS_MESSAGE, body, (), now_s)

    def _select_turn(self) -> None:
        """Take the turn of the fewest neighbors. Of two gateways that share one, the higher address moves."""
        neighbors = self._neighbors.read_records()
        if any(neighbor.turn == self.turn and neighbor.gateway < self._own_address for neighbor in neighbors):
            turns = [neighbor.turn for neighbor in neighbors]
            # The order varies, so that two gateways that move at once do not keep meeting.
            others = [
                (self._own_address * self._state_count // 7 + step) % TURN_COUNT for step in range(TURN_COUNT)
            ]
            self.turn = min([self.turn, *others], key=turns.count)

    def _list_neighbors(self) -> list[int]:
        return [neighbor.gateway for neighbor in self._neighbors.read_records()]

    def _select_in_turn(self, gateways: Sequence[int], count: int) -> list[int]:
        return [
            gateways[(self._state_count * count + step) % len(gateways)] for step in range(count) if gateways
        ]

    def _send_message(self, message_type: int, body: bytes, others: Sequence[int], now_s: float) -> None:
        if self.port is not None:
            indexes = self._relays.list_indexes()
            header = _HEADER.pack(
                self._clock.timebase_id, self._clock.get_mesh_time_s(now_s), message_type, len(indexes)
            )
            for peer in sorted({*self._list_neighbors(), *others} - {self._own_address}):
                self.port.send_schedule_message(peer, header + encode_addresses(indexes) + body, now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> None:
        try:
            timebase_id, mesh_time_s, message_type, index_count = _HEADER.unpack_from(content)
            if not 0 <= mesh_time_s < MESH_TIME_MAX_S:
                raise MalformedPacketError(f"schedule message has an invalid {mesh_time_s=}")
            self.receive_peer_time(timebase_id, mesh_time_s, now_s)
            if timebase_id != self._clock.timebase_id:
                return  # The peer will join this timebase.
            end = _HEADER.size + 2 * index_count
            translator = IdTranslator(parse_addresses(content[_HEADER.size : end]), self._relays)
            if message_type == _STATE_MESSAGE:
                self._receive_state(peer, content[end:], translator, now_s)
            elif message_type == _BOOKINGS_MESSAGE:
                bookings = map(Booking._make, BOOKING.iter_unpack(content[end:]))
                if relevant := self._translate_relevant(bookings, translator):
                    self._calendar.add_bookings(relevant, self._clock.get_mesh_time_s(now_s))
        except struct.error as error:
            raise MalformedPacketError(f"invalid schedule message of {len(content)} bytes") from error

    def _receive_state(self, peer: int, body: bytes, translator: IdTranslator, now_s: float) -> None:
        pressure, load_steps, turn, *masks, neighbor_count = _STATE.unpack_from(body)
        end = _STATE.size + 2 * neighbor_count
        slots = [ReportSlot(peer, *record[1:]) for record in REPORT_SLOT.iter_unpack(body[end:])]
        neighbor = None
        if self._relays.tree.overlaps(TreeFootprint(*map(translator.translate_mask, masks))):
            unknown = {*parse_addresses(body[_STATE.size : end])} - {
                self._own_address,
                *self._list_neighbors(),
            }
            candidate = sum(self._select_in_turn(sorted(unknown), 1))
            neighbor = _Neighbor(
                peer, min(pressure, _PRESSURE_MAX), load_steps, turn, int(now_s) % 2**16, candidate
            )
        self._replace_neighbor(peer, neighbor, self._translate_relevant(slots, translator))

    def _replace_neighbor(self, peer: int, neighbor: _Neighbor | None, slots: Sequence[ReportSlot]) -> None:
        others = [other for other in self._neighbors.read_records() if other.gateway != peer]
        is_stored = neighbor is not None and len(others) < _NEIGHBOR_COUNT
        self._neighbors.store_records([*others, neighbor] if neighbor else others)
        self._calendar.replace_report_slots(peer, slots if is_stored else (), is_own=False)

    def _translate_relevant(self, records: Iterable[_RecordT], translator: IdTranslator) -> list[_RecordT]:
        pairs = ((record, translator.translate_footprint(parse_footprint(record))) for record in records)
        return [
            record._replace(encoded_footprint=encode_footprint(footprint))
            for record, footprint in pairs
            if self._relays.tree.may_conflict_with(footprint)
        ]
