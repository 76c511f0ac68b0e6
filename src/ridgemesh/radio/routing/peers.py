"""What the radios of adjacent gateways tell each other over the backbone. None of them is a master.

A heartbeat has the mesh time, the sender's relays and the handhelds to page. A gateway that overhears an
upward frame of another tree acknowledges it and passes it to that tree's root, which saves its other hops.
"""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple, Protocol

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.routing.handheld_routes import RELAY_COUNT_MAX
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import AddressTable
from ridgemesh.radio.wire.addresses import encode_addresses, parse_addresses
from ridgemesh.radio.wire.routing_items import MESH_TIME_MAX_S

PEER_COUNT_MAX = 16

_HEADER = struct.Struct(">B4sd")  # `_MessageType`, timebase id, mesh time
_HEARTBEAT = struct.Struct(">?B")  # accepts new messages, relay count; relays and paging requests follow
_HEARTBEAT_INTERVAL_S = 10.0
_CURRENT_AGE_MAX_S = 12  # Of the last heartbeat of a gateway that gets frames, and of such a frame.
_TIMEOUT_S = 22
_TIME_MODULUS = 256


class PeerPort(Protocol):
    """Authenticated datagrams to other gateways."""

    def list_adjacent_gateways(self) -> list[int]: ...

    def add_adjacent_gateway(self, peer: int) -> None: ...

    def send_radio_message(self, peers: Sequence[int], content: bytes, now_s: float) -> None: ...


class _MessageType(IntEnum):
    HEARTBEAT = 0
    FRAME = 1


class _Peer(NamedTuple):
    address: int
    heard_s: int  # Modulo _TIME_MODULUS.
    accepts_messages: bool

    def get_age_s(self, now_s: float) -> float:
        return (now_s - self.heard_s) % _TIME_MODULUS


class _ForeignRelay(NamedTuple):
    address: int
    root: int


class PeerGateways:
    """A full table follows no further peer."""

    def __init__(self, context: RadioContext, router: RelayRouter, port: PeerPort, now_s: float) -> None:
        self._context = context
        self._router = router
        self._port = port
        self._peers = AddressTable(context.arena, "radio_peer_gateways", PEER_COUNT_MAX, "B?", _Peer)
        self._relays = AddressTable(context.arena, "radio_peer_relays", RELAY_COUNT_MAX, "H", _ForeignRelay)
        self.timer_s = now_s

    def handle_timer(self, accepts_messages: bool, now_s: float) -> None:
        """The backbone shows a peer's failure long before the radio does, so its neighbors are told."""
        silent_peers = [peer.address for peer in self._peers if peer.get_age_s(now_s) > _TIMEOUT_S]
        for peer in silent_peers:
            self._peers.remove_record(peer)
        self._router.request_gateway_paging(silent_peers, now_s)
        self.send_heartbeat(accepts_messages, (), now_s)

    def send_heartbeat(self, accepts_messages: bool, paging_requests: Sequence[int], now_s: float) -> None:
        self.timer_s = now_s + _HEARTBEAT_INTERVAL_S
        router = self._router
        if not router.has_own_uplink:
            return
        for root in {other.root for other in router.neighbors if other.has_uplink} - {0, router.root}:
            self._port.add_adjacent_gateway(root)
        relays = router.tree.list_relays()
        body = _HEARTBEAT.pack(accepts_messages, len(relays)) + encode_addresses([*relays, *paging_requests])
        self._send_message(self._port.list_adjacent_gateways(), _MessageType.HEARTBEAT, body, now_s)

    def pass_frame(self, data: bytes, next_hop: int, is_new_message: bool, now_s: float) -> bool:
        """Send the frame `data` to the root of `next_hop`, or return False if that might not take it."""
        relay = self._relays.get_record(next_hop)
        root = self._peers.get_record(next_hop) or (relay and self._peers.get_record(relay.root))
        if not root or root.get_age_s(now_s) > _CURRENT_AGE_MAX_S or is_new_message > root.accepts_messages:
            return False
        self._send_message([root.address], _MessageType.FRAME, data, now_s)
        return True

    def _send_message(
        self, peers: Sequence[int], message_type: _MessageType, body: bytes, now_s: float
    ) -> None:
        clock = self._context.clock
        header = _HEADER.pack(message_type, clock.timebase_id, clock.get_mesh_time_s(now_s))
        self._port.send_radio_message(peers, header + body, now_s)

    def receive_message(self, peer: int, content: bytes, now_s: float) -> bytes | None:
        """Return the frame that `peer` has just overheard, if `content` has one. May raise `struct.error`."""
        message_type, timebase_id, mesh_time_s = _HEADER.unpack_from(content)
        if not 0 <= mesh_time_s < MESH_TIME_MAX_S:
            raise MalformedPacketError(f"radio message of {peer=} has {mesh_time_s=}")
        self._router.command_reach.record_peer(peer)
        self._router.receive_peer_time(timebase_id, mesh_time_s, now_s)
        body = content[_HEADER.size :]
        if message_type == _MessageType.FRAME:
            return (
                body
                if self._context.clock.get_mesh_time_s(now_s) - mesh_time_s < _CURRENT_AGE_MAX_S
                else None
            )
        accepts_messages, relay_count = _HEARTBEAT.unpack_from(body)
        addresses = parse_addresses(body[_HEARTBEAT.size :])
        self._router.request_handheld_paging(addresses[relay_count:], now_s)
        self._port.add_adjacent_gateway(peer)
        if not self._peers.is_full or self._peers.get_record(peer):
            self._peers.put_record(_Peer(peer, int(now_s) % _TIME_MODULUS, accepts_messages))
            for relay in addresses[:relay_count]:
                self._relays.put_record(_ForeignRelay(relay, peer))
        return None
