"""What gateways whose trees can disturb each other exchange over the backbone. None of them is a master."""

import struct
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.access.calendar import BOOKING_FORMAT, Booking
from ridgemesh.radio.access.load import PEER_COUNT_MAX, LoadReport
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.queue import compute_age_s, create_stamp
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.location import RELAY_ID_COUNT, encode_addresses, parse_addresses
from ridgemesh.radio.wire.routing_items import MESH_TIME_MAX_S

# timebase id, mesh time, load report, masks of own and heard relays, counts of adjacent gateways and of pages
_HEADER = struct.Struct(">4sde?QQBB")
_BOOKING = struct.Struct(">" + BOOKING_FORMAT)
_MESSAGE_BOOKING_COUNT_MAX = 16
_ADJACENCY_LIFETIME_S = 2000.0


class PeerPort(Protocol):
    """Authenticated datagrams to other gateways."""

    def send_schedule_message(self, peer: int, content: bytes, now_s: float) -> None: ...


class PeerMessage(NamedTuple):
    timebase_id: bytes
    mesh_time_s: float
    report: LoadReport
    is_adjacent: bool  # Relays of the two trees hear each other.
    pages: tuple[int, ...]
    bookings: list[Booking]


class _Peer(NamedTuple):
    address: int
    distance: int  # 1 if relays of the two trees hear each other, else 2.
    stamp: int


class ScheduleExchange:
    """In a roster of many gateways, the peers are those within two trees of this one."""

    def __init__(self, context: RadioContext, port: PeerPort) -> None:
        self._context = context
        self._port = port
        self._peers = AddressTable(context.arena, "radio_peer_gateways", PEER_COUNT_MAX, "BH", _Peer)
        self.own_mask = self.heard_mask = 0

    def add_peers(self, gateways: Iterable[int], distance: int, now_s: float) -> None:
        for peer in self._peers:
            if compute_age_s(peer.stamp, now_s) > _ADJACENCY_LIFETIME_S:
                self._peers.remove_record(peer.address)
        for gateway in gateways:
            known = self._peers.get_record(gateway)
            if distance == 1 or (known.distance > 1 if known else not self._peers.is_full):
                self._peers.put_record(_Peer(gateway, distance, create_stamp(now_s)))

    def send_message(
        self, report: LoadReport, pages: Sequence[int], bookings: Sequence[Booking], now_s: float
    ) -> None:
        context = self._context
        gateways = context.roster.list_short_addresses(Role.GATEWAY)
        adjacent = []
        if len(gateways) > PEER_COUNT_MAX:
            gateways = [peer.address for peer in self._peers if peer.address in gateways]
            adjacent = [peer.address for peer in self._peers if peer.distance == 1]
        time = context.clock.timebase_id, context.clock.get_mesh_time_s(now_s)
        header = _HEADER.pack(*time, *report, self.own_mask, self.heard_mask, len(adjacent), len(pages))
        header += encode_addresses([*adjacent, *pages])
        for index in range(0, max(len(bookings), 1), _MESSAGE_BOOKING_COUNT_MAX):
            body = b"".join(
                _BOOKING.pack(*booking) for booking in bookings[index : index + _MESSAGE_BOOKING_COUNT_MAX]
            )
            for gateway in gateways:
                if gateway != context.own_address:
                    self._port.send_schedule_message(gateway, header + body, now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> PeerMessage:
        """Return what `content` says, with only the bookings that can conflict with this tree's frames."""
        if len(content) < _HEADER.size:
            raise MalformedPacketError(
                f"schedule message has {len(content)} bytes, fewer than {_HEADER.size}"
            )
        timebase_id, mesh_time_s, load, needs_schedule, own_mask, heard_mask, adjacent_count, page_count = (
            _HEADER.unpack_from(content)
        )
        offset = _HEADER.size + 2 * (adjacent_count + page_count)
        if offset > len(content) or (len(content) - offset) % _BOOKING.size:
            raise MalformedPacketError(f"schedule message cannot have {len(content)} bytes")
        if not (0 <= mesh_time_s < MESH_TIME_MAX_S and load >= 0):
            raise MalformedPacketError(f"schedule message has {mesh_time_s=} and {load=}")
        addresses = parse_addresses(content[_HEADER.size : offset])
        known = self._peers.get_record(peer)
        if adjacent_count and (
            self._context.own_address in addresses[:adjacent_count] or (known and known.distance == 1)
        ):
            self.add_peers([peer, *addresses[:adjacent_count]], 2, now_s)
        is_adjacent = bool(own_mask & self.heard_mask or heard_mask & self.own_mask)
        range_mask = self.own_mask | self.heard_mask
        bookings = [
            booking
            for booking in map(Booking._make, _BOOKING.iter_unpack(content[offset:]))
            if booking.relay_id < RELAY_ID_COUNT
            and (booking.harmful_mask | booking.exposed_mask) & range_mask
        ]
        return PeerMessage(
            timebase_id,
            mesh_time_s,
            LoadReport(load, needs_schedule),
            is_adjacent,
            addresses[adjacent_count:],
            bookings,
        )
