"""A hub's paths, tunnels, scheduled announces and duplicate filter. Every table is bounded."""

from collections import Counter, deque
from collections.abc import Container, Hashable, MutableMapping
from dataclasses import dataclass

from ridgemesh.backbone.announce import Announce
from ridgemesh.backbone.hub.eviction import insert_fairly, list_evicted_keys

PATH_LIFETIME_S = 7 * 86400.0
PATH_COUNT_MAX = 200_000
PATH_USE_INTERVAL_S = 1800.0  # A path is in use for this long after a packet or a request for it.
REBROADCAST_INTERVAL_S = 5.5

# Limits on the pending path responses of one connection.
_RESPONSE_COPY_COUNT_MAX = 2
_REQUESTED_ADDRESS_COUNT_MAX = 2048


class DuplicateFilter:
    """Remembers between `generation_size` and twice that many keys, with no time limit."""

    def __init__(self, generation_size: int) -> None:
        self._generation_size = generation_size
        self._current: set[bytes] = set()
        self._previous: set[bytes] = set()

    def __contains__(self, key: bytes) -> bool:
        return key in self._current or key in self._previous

    def add(self, key: bytes) -> None:
        if len(self._current) >= self._generation_size:
            self._previous, self._current = self._current, set()
        self._current.add(key)


@dataclass(slots=True)
class Path:
    announce: Announce
    hop_count: int  # As counted at the hub: 1 for a destination that announced with 0.
    next_hop: bytes
    connection_id: int
    expires_at_s: float
    tunnel_id: bytes | None = None
    peer_link_count: int = 0  # Links between this hub and the federated hub that owns the path.
    is_unresponsive: bool = False
    requested_at_s: float = float("-inf")
    used_at_s: float = float("-inf")
    superseding_emission_time_s: int = 0  # Still counts if a tunnel restores this path.
    newer_announce: Announce | None = None  # Of a path that the restoration of this one has displaced.

    @property
    def latest_announce(self) -> Announce:
        return self.newer_announce or self.announce

    def get_owner(self) -> Hashable:
        """Return what identifies the client that announced this path, also at a federated hub.

        One connection can open any number of tunnels, so they count only where the connection is unknown.
        """
        return (self.tunnel_id if self.peer_link_count else None) or self.connection_id

    def is_in_use(self, now_s: float) -> bool:
        return now_s < self.used_at_s + PATH_USE_INTERVAL_S

    def is_superseded_by(self, other: "Path") -> bool:
        latest_time_s = max(self.announce.emission_time_s, self.superseding_emission_time_s)
        if other.announce.emission_time_s == latest_time_s:
            return self.is_unresponsive and other.hop_count > self.hop_count
        return other.announce.emission_time_s > latest_time_s


def insert_path(table: MutableMapping[bytes, Path], path: Path, now_s: float) -> None:
    """Insert or replace `path`. A full `table` evicts unused paths of the clients that have the most."""
    if current_path := table.get(path.announce.address):
        path.used_at_s = max(path.used_at_s, current_path.used_at_s)
    insert_fairly(
        table,
        path.announce.address,
        path,
        PATH_COUNT_MAX,
        Path.get_owner,
        lambda other: other.is_in_use(now_s),
    )


class PathTable:
    """Current paths by address, and the copies that tunnels keep across connections."""

    def __init__(self) -> None:
        self.paths: dict[bytes, Path] = {}
        self._tunnels: dict[bytes, dict[bytes, Path]] = {}
        self._tunnel_path_count = 0

    def install_path(self, path: Path, now_s: float) -> bool:
        """Install `path` and return True, unless the current path takes precedence."""
        address = path.announce.address
        current_path = self.paths.get(address)
        if current_path is not None:
            if not current_path.is_superseded_by(path):
                return False
            current_path.superseding_emission_time_s = path.announce.emission_time_s
            current_path.is_unresponsive = False
        insert_path(self.paths, path, now_s)
        self._store_tunnel_path(path, now_s)
        return True

    def replicate_tunnel_path(self, path: Path, now_s: float) -> None:
        """Add another hub's `path` to its tunnel, unless that holds an announce at least as new."""
        stored_path = self._tunnels.get(path.tunnel_id or b"", {}).get(path.announce.address)
        if stored_path is None or stored_path.announce.emission_time_s < path.announce.emission_time_s:
            self._store_tunnel_path(path, now_s)

    def restore_tunnel(self, tunnel_id: bytes, connection_id: int, now_s: float) -> list[bytes]:
        """Point the tunnel's paths at `connection_id` whatever their emission times, and return addresses."""
        tunnel = self._tunnels.get(tunnel_id, {})
        for address, path in list(tunnel.items()):
            current_path = self.paths.get(address)
            if current_path is None or path.hop_count <= current_path.hop_count:
                path.connection_id = connection_id
                announce = (current_path or path).latest_announce
                if announce.emission_time_s > path.latest_announce.emission_time_s:
                    path.newer_announce = announce
                insert_path(self.paths, path, now_s)
            else:
                del tunnel[address]
                self._tunnel_path_count -= 1
        return list(tunnel)

    def remove_stale_paths(self, connection_ids: Container[int], now_s: float) -> list[bytes]:
        """Remove expired paths everywhere, and current ones of closed connections. Return those removed."""
        addresses = [
            address
            for address, path in self.paths.items()
            if path.connection_id not in connection_ids or now_s >= path.expires_at_s
        ]
        for address in addresses:
            del self.paths[address]
        self._tunnels = {
            tunnel_id: live_paths
            for tunnel_id, tunnel in self._tunnels.items()
            if (live_paths := {key: path for key, path in tunnel.items() if now_s < path.expires_at_s})
        }
        self._tunnel_path_count = sum(map(len, self._tunnels.values()))
        return addresses

    def _store_tunnel_path(self, path: Path, now_s: float) -> None:
        if path.tunnel_id is None:
            return
        if path.announce.address not in self._tunnels.get(path.tunnel_id, ()):
            if self._tunnel_path_count >= PATH_COUNT_MAX:
                self._evict_tunnel_paths(now_s)
            self._tunnel_path_count += 1
        self._tunnels.setdefault(path.tunnel_id, {})[path.announce.address] = path

    def _evict_tunnel_paths(self, now_s: float) -> None:
        paths = {
            (tunnel_id, address): path
            for tunnel_id, tunnel in self._tunnels.items()
            for address, path in tunnel.items()
        }
        for tunnel_id, address in list_evicted_keys(
            paths, lambda path: path.tunnel_id, lambda path: path.is_in_use(now_s)
        ):
            del self._tunnels[tunnel_id][address]
            self._tunnel_path_count -= 1
        self._tunnels = {tunnel_id: tunnel for tunnel_id, tunnel in self._tunnels.items() if tunnel}


@dataclass(slots=True)
class ScheduledAnnounce:
    address: bytes
    frame: bytes
    due_s: float
    remaining_count: int
    connection_id: int | None = None  # None: a rebroadcast.


class AnnounceSchedule:
    """One pending rebroadcast per address, and the pending path responses of each connection.

    A request never delays or displaces another entry, because nodes probe their uplinks with path requests.
    """

    def __init__(self) -> None:
        self._rebroadcasts: dict[bytes, ScheduledAnnounce] = {}
        self._responses: deque[ScheduledAnnounce] = deque()  # In order of `due_s`.
        self._response_counts: dict[int | None, Counter[bytes]] = {}  # By connection id and address.

    def schedule_rebroadcast(self, address: bytes, frame: bytes, due_s: float) -> None:
        self._rebroadcasts[address] = ScheduledAnnounce(address, frame, due_s, 2)

    def schedule_response(self, address: bytes, frame: bytes, due_s: float, connection_id: int) -> None:
        counts = self._response_counts.setdefault(connection_id, Counter())
        if counts[address] < _RESPONSE_COPY_COUNT_MAX and len(counts) < _REQUESTED_ADDRESS_COUNT_MAX:
            counts[address] += 1
            self._responses.append(ScheduledAnnounce(address, frame, due_s, 1, connection_id))

    def cancel_repeat(self, address: bytes) -> None:
        """Cancel the second rebroadcast of an announce that another hub has relayed."""
        entry = self._rebroadcasts.get(address)
        if entry is not None and entry.remaining_count == 1:
            del self._rebroadcasts[address]

    def pop_due_announces(self, now_s: float) -> list[ScheduledAnnounce]:
        due_entries = []
        while self._responses and self._responses[0].due_s <= now_s:
            entry = self._responses.popleft()
            due_entries.append(entry)
            counts = self._response_counts[entry.connection_id]
            counts[entry.address] -= 1
            if not counts[entry.address]:
                del counts[entry.address]
        self._response_counts = {key: counts for key, counts in self._response_counts.items() if counts}
        for address, entry in list(self._rebroadcasts.items()):
            if entry.due_s <= now_s:
                due_entries.append(entry)
                entry.due_s = now_s + REBROADCAST_INTERVAL_S
                entry.remaining_count -= 1
                if not entry.remaining_count:
                    del self._rebroadcasts[address]
        return due_entries
