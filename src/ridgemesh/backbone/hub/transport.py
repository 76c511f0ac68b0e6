"""A Reticulum transport node without I/O, which drops whatever a default rns 0.9.3 hub drops.

The stock behavior is reproduced on purpose, defects included, so that nodes tested against this hub
also work through one that the district does not run. docs/internals/backbone.md lists the exceptions.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from hashlib import sha256
from random import Random
from typing import Any

from ridgemesh.backbone.announce import parse_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub.eviction import insert_fairly
from ridgemesh.backbone.hub.federation import Federation
from ridgemesh.backbone.hub.ingress import IngressLimiter
from ridgemesh.backbone.hub.loss_monitor import LossMonitor, Route, WatchedPacket
from ridgemesh.backbone.hub.tables import PATH_LIFETIME_S, AnnounceSchedule, DuplicateFilter, Path, PathTable
from ridgemesh.backbone.hub.upstream import Upstream
from ridgemesh.backbone.link import limit_link_mtu, verify_link_proof
from ridgemesh.backbone.member_codec import MEMBER_FORMAT
from ridgemesh.backbone.packet import (
    FEDERATION_ADDRESS,
    HOP_COUNT_MAX,
    PATH_REQUEST_ADDRESS,
    TUNNEL_SYNTHESIS_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
    compute_link_id,
    create_path_request,
    parse_packet,
    parse_path_request,
    parse_session_address,
    parse_tunnel_synthesis,
)
from ridgemesh.backbone.session import KEEPALIVE_INTERVAL_S
from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES

INTERFACE_MTU_BYTES = 131_072
# Twice Reticulum's MTU. The hub stores each announce, and adds headers when it passes one on.
ANNOUNCE_BODY_BYTES_MAX = 1000
TICK_INTERVAL_S = 1.0
SWEEP_INTERVAL_S = 5.0
EXPIRY_CHECK_INTERVAL_S = 3600.0
REBROADCAST_JITTER_S = 0.5
PATH_RESPONSE_DELAY_S = 0.4
PATH_REQUEST_INTERVAL_S = 20.0
DISCOVERY_INTERVAL_S = 0.2  # Between the requests for unknown paths that one connection may cause.
DISCOVERY_BURST_COUNT = 20
DISCOVERY_COUNT_MAX = 4096
REVERSE_LIFETIME_S = 1800.0
LINK_SETUP_TIMEOUT_PER_HOP_S = 6.0
LINK_IDLE_TIMEOUT_S = 900.0
REVERSE_COUNT_MAX = 200_000
# Members' datagrams get no proof, and would keep that table full. One other packet in 256 looks like one.
_DATAGRAM_COUNT_MAX = 100_000
LINK_COUNT_MAX = 50_000
SUBSCRIPTION_COUNT_MAX = 4096  # Above the local and remote addresses of a gateway's whitelist.

_REPEATABLE_CONTEXTS = frozenset(
    (
        Context.RESOURCE_PART,
        Context.RESOURCE_REQUEST,
        Context.RESOURCE_PROOF,
        Context.CACHE_REQUEST,
        Context.CHANNEL,
        Context.KEEPALIVE,
    )
)


@dataclass(slots=True)
class _Connection:
    splitter: FrameSplitter
    limiter: IngressLimiter
    tunnel_id: bytes | None = None
    session_address: bytes | None = None
    next_discovery_s: float = -math.inf
    # The addresses that a ridgemesh node has announced or requested. It gets no other rebroadcasts.
    subscriptions: OrderedDict[bytes, None] = field(default_factory=OrderedDict)

    def subscribe_to_address(self, address: bytes) -> None:
        if self.session_address:
            insert_bounded(self.subscriptions, address, None, SUBSCRIPTION_COUNT_MAX)


@dataclass(slots=True)
class _ReverseEntry:
    sender_connection_id: int
    recipient_connection_id: int
    expires_at_s: float


@dataclass(slots=True)
class _LinkEntry:
    path: Path
    initiator: tuple[int, int]  # connection id, hop count
    responder: tuple[int, int]
    expires_at_s: float
    is_validated: bool = False


class Hub:
    """Routes between connections. A `connection_id` must never be reused.

    After the hub calls `close_connection`, it ignores further calls for that connection. The driver keeps a
    connection open to each of `peer_count` listed hubs, and reports it with `add_peer_connection`. It
    reports at most one open connection to a public hub, with `add_upstream_connection`.
    Rebroadcasts go to `send_announces`, if given, which may delay or drop them in favor of other frames.
    """

    def __init__(
        self,
        transport_id: bytes,
        random: Random,
        send_bytes: Callable[[int, bytes], None],
        close_connection: Callable[[int], None],
        peer_count: int = 0,
        send_announces: Callable[[int, bytes], None] | None = None,
    ) -> None:
        self.transport_id = transport_id
        self.drop_counts: Counter[str] = Counter()
        self._random = random
        self._send_bytes = send_bytes
        self._send_announces = send_announces or send_bytes
        self._close_connection = close_connection
        self._connections: dict[int, _Connection] = {}
        self._table = PathTable()
        self.federation = Federation(peer_count, self._table, self._connections, random, send_bytes)
        self._is_federated = peer_count > 0
        self._keepalive_at_s = -math.inf
        self._datagram_entries: OrderedDict[bytes, _ReverseEntry] = OrderedDict()
        self._upstream = Upstream(random)
        self._losses = LossMonitor()
        self._schedule = AnnounceSchedule()
        self._packet_hashes = DuplicateFilter(500_000)
        self._path_request_tags = DuplicateFilter(32_000)
        self._discoveries: OrderedDict[bytes, set[int]] = OrderedDict()  # Requesters, by address.
        self._reverse_entries: OrderedDict[bytes, _ReverseEntry] = OrderedDict()
        self._links: OrderedDict[bytes, _LinkEntry] = OrderedDict()
        self._tick_at_s = self._sweep_at_s = self._cleanup_at_s = math.inf

    def add_connection(self, connection_id: int, now_s: float) -> None:
        self._connections[connection_id] = _Connection(
            FrameSplitter(INTERFACE_MTU_BYTES), IngressLimiter(now_s)
        )
        if self._tick_at_s == math.inf:
            self._tick_at_s = self._sweep_at_s = self._cleanup_at_s = now_s + TICK_INTERVAL_S

    def add_peer_connection(self, connection_id: int, now_s: float) -> None:
        self.add_connection(connection_id, now_s)
        self.federation.add_peer(connection_id, now_s)

    def add_upstream_connection(self, connection_id: int, now_s: float) -> None:
        self.add_connection(connection_id, now_s)
        self._send_bytes(connection_id, encode_frame(self._upstream.open_tunnel(connection_id).encode()))

    def remove_connection(self, connection_id: int, now_s: float) -> None:
        """Forget the connection. Its paths remain, and drop their traffic, until the next sweep."""
        if self._connections.pop(connection_id, None) is not None:
            self._cleanup_at_s = now_s
            self.federation.remove_connection(connection_id)

    def receive_bytes(self, connection_id: int, data: bytes, now_s: float) -> None:
        connection = self._connections.get(connection_id)
        for raw_packet in connection.splitter.split_packets(data) if connection else ():
            try:
                drop_reason = self._receive_packet(connection_id, parse_packet(raw_packet), now_s)
            except MalformedPacketError:
                drop_reason = "malformed"
            if drop_reason is not None:
                self.drop_counts[drop_reason] += 1
            if connection_id not in self._connections:
                return

    def get_timer(self) -> float:
        return self._tick_at_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self._tick_at_s:
            return
        self._tick_at_s = now_s + TICK_INTERVAL_S
        for connection_id in self.federation.handle_tick(now_s):
            self._abort_connection(connection_id, now_s)
        for connection_id, reply_address in self._losses.pop_lost_packets(self._find_route, now_s):
            self._send_warning(connection_id, Context.LOSS_WARNING, reply_address)
        self._send_due_announces(now_s)
        if now_s >= self._keepalive_at_s and self.federation.count_peers():
            self._keepalive_at_s = now_s + KEEPALIVE_INTERVAL_S - TICK_INTERVAL_S / 2
            for connection_id in self._connections:
                self._send_warning(connection_id, Context.FEDERATION_KEEPALIVE, b"\0")
        if now_s >= self._sweep_at_s:
            self._sweep_at_s = now_s + SWEEP_INTERVAL_S - TICK_INTERVAL_S / 2
            self._sweep_tables(now_s)
            for connection_id in self._connections:
                self._report_minority(connection_id, now_s)

    def _send_due_announces(self, now_s: float) -> None:
        frames = {}
        for entry in self._schedule.pop_due_announces(now_s):
            if entry.connection_id is None:
                frames[entry.address] = entry.frame
            elif entry.connection_id in self._connections:
                self._send_bytes(entry.connection_id, entry.frame)
        all_frames, upstream_id = b"".join(frames.values()), self._upstream.connection_id
        for connection_id in self._list_clients() if frames else ():
            connection, data = self._connections[connection_id], all_frames
            if connection.session_address:
                data = b"".join(
                    map(frames.__getitem__, filter(connection.subscriptions.__contains__, frames))
                )
            if data and connection_id != upstream_id:
                self._send_announces(connection_id, data)
        if upstream_id in self._connections and (
            path := self._upstream.pop_due_path(self.federation.select_path)
        ):
            self._send_bytes(upstream_id, self._encode_announce(path))

    def get_path_connection(self, address: bytes) -> int | None:
        """Return the id of the connection that packets for `address` are sent to, if there is a path."""
        path = self.federation.select_path(address)
        return None if path is None else path.connection_id

    def get_status(self) -> dict[str, Any]:
        return {
            "transport_id": self.transport_id.hex(),
            "connection_count": len(self._connections),
            "peer_count": self.federation.count_peers(),
            "path_count": len(self._table.paths),
            "link_count": len(self._links),
            "held_announce_count": sum(entry.limiter.held_count for entry in self._connections.values()),
            "drops": dict(self.drop_counts),
        }

    # Each handler below returns the reason for dropping the packet, or None.

    def _receive_packet(self, connection_id: int, packet: BackbonePacket, now_s: float) -> str | None:
        is_announce = packet.packet_type == PacketType.ANNOUNCE
        if not is_announce and packet.transport_id not in (None, self.transport_id):
            return "wrong_transport_id"
        if not is_announce and packet.destination_type in (DestinationType.PLAIN, DestinationType.GROUP):
            return self._receive_control_packet(connection_id, packet, now_s)
        if packet.hop_count >= HOP_COUNT_MAX:
            return "hop_limit"
        packet = packet.replace_route(packet.hop_count + 1, packet.transport_id)
        if is_announce:
            return self._receive_announce(connection_id, packet, now_s)

        packet_hash = packet.compute_hash()[:ADDRESS_BYTES]
        if packet_hash in self._packet_hashes and packet.context not in _REPEATABLE_CONTEXTS:
            return "duplicate"
        if packet.destination in self._links:
            return self._route_link_packet(connection_id, packet, packet_hash, now_s)
        self._packet_hashes.add(packet_hash)
        if packet.packet_type == PacketType.PROOF:
            return self._route_proof(connection_id, packet)
        if packet.transport_id is None and not self.federation.is_subscriber(connection_id):
            return "not_in_transport"
        return self._route_by_path(connection_id, packet, packet_hash, now_s)

    def _receive_control_packet(self, connection_id: int, packet: BackbonePacket, now_s: float) -> str | None:
        if packet.hop_count:  # A stock hub raises an exception here, which closes the connection.
            self._abort_connection(connection_id, now_s)
            return "relayed_plain_packet"
        is_plain_data = (
            packet.packet_type == PacketType.DATA and packet.destination_type == DestinationType.PLAIN
        )
        if is_plain_data and packet.destination == PATH_REQUEST_ADDRESS:
            return self._answer_path_request(connection_id, packet.body, now_s)
        if is_plain_data and packet.destination == TUNNEL_SYNTHESIS_ADDRESS:
            connection = self._connections[connection_id]
            connection.tunnel_id = parse_tunnel_synthesis(packet.body)
            # The packet has no time or challenge, but a client signs a new random tag each time.
            is_new = self.federation.record_synthesis(sha256(packet.body[:-SIGNATURE_BYTES]).digest())
            if is_new:
                for address in self._table.restore_tunnel(connection.tunnel_id, connection_id, now_s):
                    self.federation.export_path(address)
            if session_address := parse_session_address(packet.body):
                connection.session_address = session_address
                self._report_minority(connection_id, now_s)
            return None if is_new else "duplicate"
        if is_plain_data and packet.destination == FEDERATION_ADDRESS:
            if imported := self.federation.receive_message(connection_id, packet.body, now_s):
                self._report_path(*imported, now_s)
            return None
        return "no_path"

    def _answer_path_request(self, connection_id: int, body: bytes, now_s: float) -> str | None:
        address, tag = parse_path_request(body)
        if address + tag in self._path_request_tags:
            return "duplicate"
        self._path_request_tags.add(address + tag)
        self._connections[connection_id].subscribe_to_address(address)
        path = self.federation.select_path(address)
        requester_transport_id = body[ADDRESS_BYTES : -len(tag)]
        if path is None:
            self._discover_path(connection_id, address, tag, now_s)
        if path is None or path.next_hop == requester_transport_id:
            return "unanswered_path_request"
        path.used_at_s = now_s
        self._schedule_response(connection_id, path, now_s)
        return None

    def _discover_path(self, connection_id: int, address: bytes, tag: bytes, now_s: float) -> None:
        """Ask the peers, whose backlog may hold the path, the upstream hub, and the stock clients.

        Those open a tunnel and do not announce again, because a stock hub keeps tunnels across a restart.
        So does a gateway, which then asks an idle handheld for its announce.
        """
        connection = self._connections[connection_id]
        if now_s < connection.next_discovery_s or address == connection.session_address:
            return
        earliest_s = now_s - DISCOVERY_BURST_COUNT * DISCOVERY_INTERVAL_S
        connection.next_discovery_s = max(connection.next_discovery_s, earliest_s) + DISCOVERY_INTERVAL_S
        upstream_id = self._upstream.connection_id
        recipients = [
            key for key, other in self._connections.items() if other.tunnel_id or key == upstream_id
        ]
        if not self.federation.has_connection(connection_id):
            recipients += self.federation.list_peer_connections()
        if recipients:
            self._request_path(address, recipients, connection_id, tag)
            requesters = self._discoveries.get(address, set()) & self._connections.keys()
            insert_bounded(self._discoveries, address, requesters | {connection_id}, DISCOVERY_COUNT_MAX)

    def _report_path(self, path: Path, is_public: bool, now_s: float) -> None:
        if is_public:
            self._schedule_rebroadcast(path, now_s)
            self._upstream.publish_path(path)
        for connection_id in self._discoveries.pop(path.announce.address, ()):
            self._schedule_response(connection_id, path, now_s)

    def _schedule_response(self, connection_id: int, path: Path, now_s: float) -> None:
        address = path.announce.address
        if self.federation.has_connection(connection_id):
            self.federation.export_path(address)
        else:
            frame = self._encode_announce(path, is_path_response=True)
            self._schedule.schedule_response(address, frame, now_s + PATH_RESPONSE_DELAY_S, connection_id)

    def _receive_announce(self, connection_id: int, packet: BackbonePacket, now_s: float) -> str | None:
        if self.federation.has_connection(connection_id):
            return "peer_announce"  # The peer has not accepted this hub yet, and treats it as a client.
        if len(packet.body) > ANNOUNCE_BODY_BYTES_MAX:
            return "oversized_announce"
        announce = parse_announce(packet)
        connection = self._connections[connection_id]
        current_path = self.federation.select_path(announce.address)
        connection.subscribe_to_address(announce.address)
        # A public hub's announces always exceed the limit, which would then hold its path responses too.
        is_exempt = current_path is not None or connection_id == self._upstream.connection_id
        if not connection.limiter.admit_announce(packet, is_exempt, now_s):
            return "ingress_limit"
        if current_path and packet.transport_id and packet.hop_count == current_path.hop_count + 2:
            self._schedule.cancel_repeat(announce.address)
        next_hop = packet.transport_id or announce.address
        path = Path(
            announce, packet.hop_count, next_hop, connection_id, now_s + PATH_LIFETIME_S, connection.tunnel_id
        )
        # A transport node echoes each rebroadcast, which must not displace a peer's path either.
        is_stale = current_path and current_path.peer_link_count and not current_path.is_superseded_by(path)
        if is_stale or not self._table.install_path(path, now_s):
            return "stale_announce"
        is_public = packet.context != Context.PATH_RESPONSE
        self.federation.export_path(announce.address, is_public)
        self._report_path(path, is_public, now_s)
        return None

    def _route_by_path(
        self, connection_id: int, packet: BackbonePacket, packet_hash: bytes, now_s: float
    ) -> str | None:
        is_link_request = packet.packet_type == PacketType.LINK_REQUEST
        reply_address = compute_link_id(packet) if is_link_request else packet_hash
        is_from_node = self._connections[connection_id].session_address or self.federation.has_connection(
            connection_id
        )
        is_datagram = is_from_node and not is_link_request and packet.body.startswith(MEMBER_FORMAT)
        if not is_datagram:
            self._watch_packet(connection_id, reply_address, packet.destination, now_s)
        path = self.federation.select_path(packet.destination, connection_id)
        if path is None:
            return "no_path"
        path.used_at_s, path.expires_at_s = now_s, now_s + PATH_LIFETIME_S
        if is_link_request:
            link = _LinkEntry(
                path,
                (connection_id, packet.hop_count),
                (path.connection_id, path.hop_count),
                now_s + LINK_SETUP_TIMEOUT_PER_HOP_S * path.hop_count,
            )
            insert_fairly(self._links, reply_address, link, LINK_COUNT_MAX, lambda other: other.initiator[0])
            packet = limit_link_mtu(packet, INTERFACE_MTU_BYTES)
        elif is_datagram:
            entry = _ReverseEntry(connection_id, path.connection_id, math.inf)
            insert_bounded(self._datagram_entries, packet_hash, entry, _DATAGRAM_COUNT_MAX)
        else:
            entry = _ReverseEntry(connection_id, path.connection_id, now_s + REVERSE_LIFETIME_S)
            insert_fairly(
                self._reverse_entries,
                packet_hash,
                entry,
                REVERSE_COUNT_MAX,
                lambda other: other.sender_connection_id,
            )
        transport_id = path.next_hop if path.hop_count > 1 else None
        return self._forward_packet(path.connection_id, packet.replace_route(packet.hop_count, transport_id))

    def _route_proof(self, connection_id: int, packet: BackbonePacket) -> str | None:
        entry = self._reverse_entries.pop(packet.destination, None)
        entry = entry or self._datagram_entries.pop(packet.destination, None)
        if entry is None or entry.recipient_connection_id != connection_id:
            return "no_reverse_entry"
        self._losses.record_proof(WatchedPacket(entry.sender_connection_id, packet.destination))
        return self._forward_packet(entry.sender_connection_id, packet)

    def _route_link_packet(
        self, connection_id: int, packet: BackbonePacket, packet_hash: bytes, now_s: float
    ) -> str | None:
        link = self._links[packet.destination]
        origin = (connection_id, packet.hop_count)
        if origin not in (link.initiator, link.responder) or packet.packet_type == PacketType.LINK_REQUEST:
            return "link_mismatch"
        if packet.context != Context.LINK_PROOF:
            self._packet_hashes.add(packet_hash)
        elif origin == link.responder and verify_link_proof(packet, link.path.announce.public_key):
            link.is_validated = True
        else:
            return "invalid_link_proof"
        if link.is_validated:
            link.expires_at_s = now_s + LINK_IDLE_TIMEOUT_S
        if origin == link.initiator and packet.context == Context.NONE:
            self._watch_packet(connection_id, packet.destination, link.path.announce.address, now_s)
        peer_connection_id, _ = link.initiator if origin == link.responder else link.responder
        return self._forward_packet(peer_connection_id, packet)

    def _watch_packet(self, connection_id: int, reply_address: bytes, recipient: bytes, now_s: float) -> None:
        if self._is_federated and self._connections[connection_id].session_address:
            route = self._find_route(recipient)
            self._losses.watch_packet(WatchedPacket(connection_id, reply_address), recipient, route, now_s)

    def _find_route(self, address: bytes) -> Route | None:
        path = self.federation.select_path(address)
        if path is None or path.connection_id not in self._connections:
            return None
        return path.connection_id, path.peer_link_count

    def _forward_packet(self, connection_id: int, packet: BackbonePacket) -> str | None:
        if connection_id not in self._connections:
            return "connection_closed"
        if self.federation.has_connection(connection_id):
            # Federated hubs count as one hop, so that a client's paths stay valid when a node changes hubs.
            packet = packet._replace(hop_count=packet.hop_count - 1, transport_id=None)
        self._send_bytes(connection_id, encode_frame(packet.encode()))
        return None

    def _list_clients(self) -> list[int]:
        return [key for key in self._connections if not self.federation.has_connection(key)]

    def _request_path(
        self, address: bytes, connection_ids: list[int], excluded_connection_id: int, tag: bytes = b""
    ) -> None:
        frame = encode_frame(create_path_request(address, self._random, self.transport_id, tag).encode())
        for connection_id in connection_ids:
            if connection_id != excluded_connection_id:
                self._send_bytes(connection_id, frame)

    def _abort_connection(self, connection_id: int, now_s: float) -> None:
        self.remove_connection(connection_id, now_s)
        self._close_connection(connection_id)

    def _report_minority(self, connection_id: int, now_s: float) -> None:
        """Tell a ridgemesh node to prefer another hub, while this one is cut off from most of its peers."""
        if self.federation.is_in_minority(now_s):
            # The body only brings the packet to the minimum size.
            self._send_warning(connection_id, Context.MINORITY_WARNING, b"\0")

    def _send_warning(self, connection_id: int, context: Context, body: bytes) -> None:
        """No client can forge one, because every announce that a hub passes on has its transport id."""
        if (connection := self._connections.get(connection_id)) and connection.session_address:
            warning = BackbonePacket(PacketType.ANNOUNCE, connection.session_address, body, context=context)
            self._send_bytes(connection_id, encode_frame(warning.encode()))

    def _schedule_rebroadcast(self, path: Path, now_s: float) -> None:
        due_s = now_s + self._random.uniform(0, REBROADCAST_JITTER_S)
        self._schedule.schedule_rebroadcast(path.announce.address, self._encode_announce(path), due_s)

    def _encode_announce(self, path: Path, is_path_response: bool = False) -> bytes:
        packet = path.latest_announce.to_packet(path.hop_count, is_path_response)
        return encode_frame(packet._replace(transport_id=self.transport_id).encode())

    def _sweep_tables(self, now_s: float) -> None:
        while self._reverse_entries and next(iter(self._reverse_entries.values())).expires_at_s < now_s:
            self._reverse_entries.popitem(last=False)
        for link_id in [link_id for link_id, link in self._links.items() if link.expires_at_s < now_s]:
            link = self._links.pop(link_id)
            if not link.is_validated:
                self._rediscover_path(link, now_s)
        if now_s >= self._cleanup_at_s:
            self._cleanup_at_s = now_s + EXPIRY_CHECK_INTERVAL_S
            for address in self._table.remove_stale_paths(self._connections, now_s):
                self.federation.export_path(address)
        for connection_id, connection in self._connections.items():
            if packet := connection.limiter.release_announce(now_s):
                self._receive_announce(connection_id, packet, now_s)

    def _rediscover_path(self, link: _LinkEntry, now_s: float) -> None:
        """Ask the other connections for a path whose link request timed out."""
        address = link.path.announce.address
        initiator_connection_id, initiator_hop_count = link.initiator
        if path := self._table.paths.get(address):
            is_adjacent = 1 in (path.hop_count, initiator_hop_count)
            if not is_adjacent or now_s < path.requested_at_s + PATH_REQUEST_INTERVAL_S:
                return
            path.is_unresponsive = True
            path.requested_at_s = now_s
        self._request_path(address, self._list_clients(), initiator_connection_id)
