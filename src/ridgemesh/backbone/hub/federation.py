"""The exchange of paths between hubs that list each other, which makes them route as one hub.

A hub opens a connection to each listed peer. It receives that peer's paths on it, and sends the packets for
those paths on it. The peer treats the connection as a subscriber once the secret in its HELLO hashes to an
id that one of the peer's own listed addresses has returned, so only listed hubs can read or set paths.

A hub exports its own paths and those of its direct peers, so a route survives the loss of one peer link.
"""

import struct
from collections.abc import Callable, Container
from dataclasses import dataclass, field, replace
from enum import IntEnum, StrEnum
from hashlib import sha256
from random import Random

from ridgemesh.backbone.announce import parse_announce
from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.hub.eviction import insert_fairly
from ridgemesh.backbone.hub.tables import PATH_COUNT_MAX, PATH_LIFETIME_S, DuplicateFilter, Path, PathTable
from ridgemesh.backbone.packet import (
    FEDERATION_ADDRESS,
    BackbonePacket,
    DestinationType,
    PacketType,
    parse_packet,
)
from ridgemesh.core.errors import MalformedPacketError

PEER_TIMEOUT_S = 10.0
# A hub that has just started needs two ticks and two round trips to join the others.
MINORITY_DELAY_S = 4.0

_BACKLOG_COUNT_PER_TICK = 400  # About 100 kB, well below the daemon's write buffer.
_SECRET_BYTES = 16
_HELLO = struct.Struct(f">{_SECRET_BYTES}s")
_STATUS = struct.Struct(">32s?Q")  # hub id, is_accepted, count of updates sent
_PATH = struct.Struct(">??32s")  # is_transit, is_public, tunnel id; the announce packet follows.
_SYNTHESIS = struct.Struct(">32s")  # The hash of a tunnel synthesis without its signature.
_SYNTHESIS_COUNT_MIN = 200_000  # So many are remembered, and at most twice as many.
_NO_TUNNEL_ID = bytes(32)


class _MessageType(IntEnum):
    HELLO = 0
    STATUS = 1
    PATH = 2
    WITHDRAWAL = 3
    SYNTHESIS = 4


class PeerState(StrEnum):
    CONNECTING = "connecting"
    REFUSED = "refused"  # The peer has not reached this hub at one of its own listed addresses.
    ACCEPTED = "accepted"
    SELF = "self"


@dataclass(slots=True)
class _Peer:
    """A connection that this hub opened."""

    expires_at_s: float
    state: PeerState = PeerState.CONNECTING
    hub_id: bytes = b""
    update_count: int = 0


@dataclass(slots=True)
class _Subscriber:
    """A connection that a listed hub opened."""

    hub_id: bytes
    backlog: list[bytes]  # Addresses that had a path when it was accepted, and are yet to be exported.
    expires_at_s: float = 0
    update_count: int = 0
    exported_paths: dict[bytes, Path] = field(default_factory=dict)


def _rank_path(path: Path) -> tuple[int, int, bytes, int]:
    """All hubs must select the same owner, because a gateway's probe tests only the choice of its own hub."""
    return path.announce.emission_time_s, -path.hop_count, path.tunnel_id or b"", -path.peer_link_count


class Federation:
    """`table` holds the hub's own paths, and `connection_ids` its open connections."""

    def __init__(
        self,
        peer_count: int,
        table: PathTable,
        connection_ids: Container[int],
        random: Random,
        send_bytes: Callable[[int, bytes], None],
    ) -> None:
        self._peer_count = peer_count
        self._table = table
        self._connection_ids = connection_ids
        self._send_bytes = send_bytes
        self._secret = random.randbytes(_SECRET_BYTES) if peer_count else b""
        self._hub_id = sha256(self._secret).digest()
        self._peers: dict[int, _Peer] = {}
        self._subscribers: dict[int, _Subscriber] = {}
        self._remote_paths: dict[bytes, dict[int, Path]] = {}  # By address and connection.
        self._minority_start_s: float | None = None
        self._synthesis_hashes = DuplicateFilter(_SYNTHESIS_COUNT_MIN)

    def has_connection(self, connection_id: int) -> bool:
        return connection_id in self._peers or connection_id in self._subscribers

    def is_subscriber(self, connection_id: int) -> bool:
        return connection_id in self._subscribers

    def get_peer_state(self, connection_id: int) -> PeerState | None:
        return peer.state if (peer := self._peers.get(connection_id)) else None

    def is_in_minority(self, now_s: float) -> bool:
        """Return whether this hub and its peers have lately been fewer than half of the listed hubs."""
        return self._minority_start_s is not None and now_s >= self._minority_start_s + MINORITY_DELAY_S

    def count_peers(self, state: PeerState = PeerState.ACCEPTED) -> int:
        return sum(peer.state is state for peer in self._peers.values())

    def list_peer_connections(self) -> list[int]:
        return [key for key, peer in self._peers.items() if peer.state is PeerState.ACCEPTED]

    def add_peer(self, connection_id: int, now_s: float) -> None:
        self._peers[connection_id] = _Peer(now_s + PEER_TIMEOUT_S)
        self._send_message(connection_id, _MessageType.HELLO, self._secret)

    def remove_connection(self, connection_id: int) -> None:
        self._subscribers.pop(connection_id, None)
        if connection_id in self._peers:
            for address in [
                address for address, paths in self._remote_paths.items() if connection_id in paths
            ]:
                self._remove_remote_path(connection_id, address)
                self.export_path(address)
            del self._peers[connection_id]

    def handle_tick(self, now_s: float) -> list[int]:
        """Send heartbeats and backlogs. Return the connections that the hub must close."""
        for connection_id in self._peers:
            self._send_message(connection_id, _MessageType.HELLO, self._secret)
        for connection_id, subscriber in self._subscribers.items():
            for _ in range(min(len(subscriber.backlog), _BACKLOG_COUNT_PER_TICK)):
                self._update_subscriber(connection_id, subscriber.backlog.pop(), is_public=False)
        if 2 * (1 + self.count_peers()) >= 1 + self._peer_count - self.count_peers(PeerState.SELF):
            self._minority_start_s = None
        elif self._minority_start_s is None:
            self._minority_start_s = now_s
        entries: dict[int, _Peer | _Subscriber] = {**self._peers, **self._subscribers}
        return [connection_id for connection_id, entry in entries.items() if now_s >= entry.expires_at_s]

    def select_path(self, address: bytes, source_connection_id: int | None = None) -> Path | None:
        """Return the path of the highest rank; on a tie, the one received last.

        A packet from a subscriber neither returns to that hub nor crosses more than one further peer link.
        """
        local_path = self._table.paths.get(address)
        if address not in self._remote_paths:
            return local_path
        paths = list(reversed(self._remote_paths[address].values()))
        if source_connection_id in self._subscribers:
            source_id = self._subscribers[source_connection_id].hub_id
            paths = [
                path
                for path in paths
                if path.peer_link_count == 1 and self._peers[path.connection_id].hub_id != source_id
            ]
        if local_path and local_path.connection_id in self._connection_ids:
            paths.append(local_path)
        return max(paths, key=_rank_path, default=local_path)

    def export_path(self, address: bytes, is_public: bool = False) -> None:
        """Report a change of the path to `address`. With `is_public`, peers rebroadcast its announce."""
        for connection_id in self._subscribers:
            self._update_subscriber(connection_id, address, is_public)

    def record_synthesis(self, synthesis_hash: bytes) -> bool:
        """Return False for a replay. The peers are told, because they hold a copy of the tunnel."""
        if synthesis_hash in self._synthesis_hashes:
            return False
        self._synthesis_hashes.add(synthesis_hash)
        for connection_id in self._subscribers:
            self._send_message(connection_id, _MessageType.SYNTHESIS, synthesis_hash)
        return True

    def receive_message(self, connection_id: int, body: bytes, now_s: float) -> tuple[Path, bool] | None:
        """Return any imported path, and whether to rebroadcast it. May raise `MalformedPacketError`."""
        peer, content = self._peers.get(connection_id), body[1:]
        try:
            match body[0]:
                case _MessageType.HELLO if not peer:
                    self._receive_hello(connection_id, sha256(*_HELLO.unpack(content)).digest(), now_s)
                case _MessageType.STATUS if peer:
                    self._receive_status(peer, content, now_s)
                case _MessageType.PATH if peer:
                    peer.update_count += 1
                    return self._import_path(connection_id, content, now_s)
                case _MessageType.WITHDRAWAL if peer:
                    peer.update_count += 1
                    self._remove_remote_path(connection_id, content)
                    self.export_path(content)
                case _MessageType.SYNTHESIS if peer:
                    self.record_synthesis(*_SYNTHESIS.unpack(content))
                case message_type:
                    raise MalformedPacketError(f"unexpected federation {message_type=}")
        except (IndexError, struct.error) as error:
            raise MalformedPacketError(f"federation message of {len(body)} bytes is malformed") from error
        return None

    def _receive_hello(self, connection_id: int, hub_id: bytes, now_s: float) -> None:
        is_listed = hub_id != self._hub_id and any(peer.hub_id == hub_id for peer in self._peers.values())
        if is_listed and connection_id not in self._subscribers:
            backlog = sorted([*self._remote_paths, *self._table.paths], key=self._rank_backlog_address)
            self._subscribers[connection_id] = _Subscriber(hub_id, backlog)
        if subscriber := self._subscribers.get(connection_id):
            subscriber.expires_at_s = now_s + PEER_TIMEOUT_S
        status = _STATUS.pack(self._hub_id, bool(subscriber), subscriber.update_count if subscriber else 0)
        self._send_message(connection_id, _MessageType.STATUS, status)

    def _rank_backlog_address(self, address: bytes) -> tuple[int, float]:
        """Export clients with a tunnel first, then gateways' handhelds, each by the time of the last use."""
        if (path := self.select_path(address)) is None:
            return 0, 0
        is_client = path.tunnel_id is not None and path.next_hop == address
        return is_client * (1 + (path.hop_count == 1)), path.expires_at_s

    def _receive_status(self, peer: _Peer, content: bytes, now_s: float) -> None:
        peer.hub_id, is_accepted, update_count = _STATUS.unpack(content)
        if peer.hub_id == self._hub_id:
            peer.state = PeerState.SELF
        else:
            peer.state = PeerState.ACCEPTED if is_accepted else PeerState.REFUSED
        if update_count != peer.update_count:
            peer.expires_at_s = now_s  # The peer's write buffer overflowed. A new connection gets every path.
        elif peer.state is not PeerState.REFUSED:
            peer.expires_at_s = now_s + PEER_TIMEOUT_S

    def _import_path(self, connection_id: int, content: bytes, now_s: float) -> tuple[Path, bool]:
        is_transit, is_public, tunnel_id = _PATH.unpack_from(content)
        packet = parse_packet(content[_PATH.size :])
        announce, address = parse_announce(packet), packet.destination
        path = Path(
            announce,
            packet.hop_count,
            packet.transport_id or address,
            connection_id,
            now_s + PATH_LIFETIME_S,
            tunnel_id=None if tunnel_id == _NO_TUNNEL_ID else tunnel_id,
            peer_link_count=1 + is_transit,
        )
        known_path = self.select_path(address)
        is_newer = known_path is None or announce.emission_time_s > known_path.announce.emission_time_s
        if known_path:
            path.used_at_s = known_path.used_at_s
        self._remove_remote_path(connection_id, address)
        insert_fairly(
            self._remote_paths,
            address,
            self._remote_paths.get(address, {}) | {connection_id: path},
            PATH_COUNT_MAX,
            lambda paths: max(paths.values(), key=_rank_path).get_owner(),
            lambda paths: any(other.is_in_use(now_s) for other in paths.values()),
        )
        # A gateway that fails over to this hub then restores all its paths with one packet.
        self._table.replicate_tunnel_path(replace(path, peer_link_count=0), now_s)
        self.export_path(address, is_public)
        return path, is_public and is_newer

    def _remove_remote_path(self, connection_id: int, address: bytes) -> None:
        paths = self._remote_paths.get(address, {})
        if paths.pop(connection_id, None) and not paths:
            del self._remote_paths[address]

    def _update_subscriber(self, connection_id: int, address: bytes, is_public: bool) -> None:
        subscriber, path = self._subscribers[connection_id], self.select_path(address, connection_id)
        if path is subscriber.exported_paths.get(address):
            return
        subscriber.update_count += 1
        if path is None:
            del subscriber.exported_paths[address]
            self._send_message(connection_id, _MessageType.WITHDRAWAL, address)
            return
        insert_fairly(subscriber.exported_paths, address, path, PATH_COUNT_MAX, Path.get_owner)
        header = _PATH.pack(path.peer_link_count > 0, is_public, path.tunnel_id or _NO_TUNNEL_ID)
        packet = path.announce.to_packet(path.hop_count)._replace(transport_id=path.next_hop)
        self._send_message(connection_id, _MessageType.PATH, header + packet.encode())

    def _send_message(self, connection_id: int, message_type: _MessageType, content: bytes) -> None:
        body = bytes([message_type]) + content
        packet = BackbonePacket(PacketType.DATA, FEDERATION_ADDRESS, body, DestinationType.PLAIN)
        self._send_bytes(connection_id, encode_frame(packet.encode()))
