"""The backbone of a scenario: a hub behind TCP connections with latency, outages and load."""

import math
from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import count, islice
from typing import Protocol

from ridgemesh.backbone.framing import FrameSplitter
from ridgemesh.backbone.packet import (
    PACKET_TYPE_MASK,
    TUNNEL_SYNTHESIS_ADDRESS,
    BackbonePacket,
    PacketType,
    parse_packet,
)
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.scenario.model import Scenario
from ridgemesh.testbed.sim.scheduler import Scheduler

LOAD_INTERVAL_S = 0.2
SOCKET_BUFFER_BYTES = 256 * 1024
# The daemon's limits: the kernel's send buffer, and the write buffer beyond which it drops packets.
SEND_BUFFER_BYTES = 32_768
WRITE_BUFFER_BYTES = 4096
# A stock hub drops a peer after this long in silence, or with full buffers.
HUB_TIMEOUT_S = 27.0


class UplinkClient(Protocol):
    """A node's end of a connection."""

    def handle_connected(self) -> None: ...

    def can_receive(self) -> bool:
        """Return whether an immediate `receive_bytes` would accept its data."""

    def receive_bytes(self, data: bytes) -> None: ...

    def handle_closed(self) -> None: ...


class HubLike(Protocol):
    """The methods of `Hub` that the network calls, so that a proxy for an external hub can replace it."""

    def add_connection(self, connection_id: int, now_s: float) -> None: ...

    def remove_connection(self, connection_id: int, now_s: float) -> None: ...

    def receive_bytes(self, connection_id: int, data: bytes, now_s: float) -> None: ...

    def get_timer(self) -> float: ...

    def handle_timer(self, now_s: float) -> None: ...


# Takes the hub's ports: `send_bytes(connection_id, data)` and `close_connection(connection_id)`.
HubFactory = Callable[[Callable[[int, bytes], None], Callable[[int], None]], HubLike]


class UplinkObserver(Protocol):
    def record_uplink_packet(self, name: str, packet: BackbonePacket, is_outbound: bool) -> None:
        """Note a packet, other than load, that gateway `name` wrote or is about to read."""


class _Direction:
    """One direction of a connection: a delay, then a backlog that grows while `is_blocked()`."""

    def __init__(self, delay_line: "_DelayLine | _LimitedLine", is_blocked: Callable[[], bool]) -> None:
        self.is_blocked = is_blocked
        self.splitter = FrameSplitter(SOCKET_BUFFER_BYTES)
        self.delay_line = delay_line
        self._deliveries: deque[Callable[[], None]] = deque()
        self._due_count = 0

    def schedule_delivery(self, deliver: Callable[[], None], size_bytes: int = 0) -> None:
        self._deliveries.append(deliver)
        self.delay_line.schedule_arrival(self, size_bytes)

    def can_extend_delivery(self) -> bool:
        """Return whether a new delivery would directly follow the previous one, at the same time."""
        return self.delay_line.is_last_arrival(self)

    def flush_backlog(self, arrival_count: int = 0) -> None:
        self._due_count += arrival_count
        while self._due_count and not self.is_blocked():
            self._due_count -= 1
            self._deliveries.popleft()()


class _DelayLine:
    """The latency of all connections. Arrivals with equal times, as of a broadcast, share one event."""

    unsent_bytes = 0

    def __init__(self, scheduler: Scheduler, latency_s: float) -> None:
        self._scheduler = scheduler
        self._latency_s = latency_s
        self._sent_at_s = -math.inf  # The time at which `_arrivals` were scheduled.
        self._arrivals: list[_Direction] = []

    def schedule_arrival(self, direction: _Direction, size_bytes: int) -> None:
        if (now_s := self._scheduler.now_s) != self._sent_at_s:
            self._sent_at_s, self._arrivals = now_s, []
            self._scheduler.call_at(now_s + self._latency_s, self._flush_arrivals, self._arrivals)
        self._arrivals.append(direction)

    def is_last_arrival(self, direction: _Direction) -> bool:
        return self._scheduler.now_s == self._sent_at_s and self._arrivals[-1] is direction

    def _flush_arrivals(self, arrivals: list[_Direction]) -> None:
        if arrivals is self._arrivals:  # Without latency, further writes have the same time.
            self._sent_at_s = -math.inf
        for direction in arrivals:
            direction.flush_backlog(1)


class _LimitedLine:
    """One direction of one connection, which serializes its writes at `bitrate_bps`."""

    def __init__(self, scheduler: Scheduler, latency_s: float, bitrate_bps: float | None) -> None:
        self._scheduler = scheduler
        self._latency_s = latency_s
        self._byte_s = 8 / bitrate_bps if bitrate_bps else 0
        self._idle_at_s = 0.0

    @property
    def unsent_bytes(self) -> float:
        return max(self._idle_at_s - self._scheduler.now_s, 0) / self._byte_s if self._byte_s else 0

    def schedule_arrival(self, direction: _Direction, size_bytes: int) -> None:
        self._idle_at_s = max(self._idle_at_s, self._scheduler.now_s) + size_bytes * self._byte_s
        self._scheduler.call_at(self._idle_at_s + self._latency_s, direction.flush_backlog, 1)

    def is_last_arrival(self, direction: _Direction) -> bool:
        return False


class Connection:
    """A TCP connection from node `name` to the hub. Bytes are delayed, never reordered.

    As at a real hub, whole frames are dropped while the client cannot receive, or while a limited uplink
    has `SOCKET_BUFFER_BYTES` left to deliver.
    """

    def __init__(
        self, network: "BackboneNetwork", connection_id: int, name: str, client: UplinkClient
    ) -> None:
        self.name = name
        self.is_gateway_uplink = False  # A probe of a hub opens no tunnel.
        self._network = network
        self._id = connection_id
        self._client: UplinkClient | None = client
        self._is_gateway = network.scenario.roles[name] is Role.GATEWAY
        self._is_established = False
        self._is_open_at_hub = False
        self._load_backlog_bytes = 0
        self._progress_count = 0  # Invalidates a pending hub timeout.
        self._writes: list[bytes] = []  # The latest, which the hub gets in one read.
        self._is_limited = name in network.scenario.uplinks
        silent_names, paused_names = network.silent_names, network.paused_names
        self._upstream = self._create_direction(lambda: name in silent_names)
        self._downstream = self._create_direction(lambda: name in silent_names or name in paused_names)
        self._upstream.schedule_delivery(self._accept_at_hub)

    @property
    def unsent_bytes(self) -> float:
        """The bytes that the client has written, and a limited uplink has not yet transmitted."""
        return self._upstream.delay_line.unsent_bytes

    def send_bytes(self, data: bytes) -> None:
        if self._client is None:
            return
        self._network.count_bytes(self._network.sent_bytes, self.name, len(data))
        self._observe_bytes(data, is_outbound=True)
        if not (self._writes and self._upstream.can_extend_delivery()):
            self._writes = []
            self._upstream.schedule_delivery(partial(self._deliver_to_hub, self._writes), len(data))
        self._writes.append(data)

    def close(self) -> None:
        self._client = None
        self._upstream.schedule_delivery(self.close_at_hub)

    def detach_client(self) -> None:
        """Lose the client without a reset, so that the hub keeps a half-open connection."""
        self._client = None
        self._upstream.is_blocked = lambda: True
        self.start_timeout()

    def send_to_client(self, data: bytes) -> None:
        if self._downstream.delay_line.unsent_bytes >= SOCKET_BUFFER_BYTES:
            self._count_dropped_packets(data)
            return
        self._network.count_bytes(self._network.received_bytes, self.name, len(data))
        self._downstream.schedule_delivery(partial(self._deliver_to_client, data), len(data))

    def send_load(self, data: bytes) -> None:
        """Insert whole frames into a gateway's stream, unless its socket buffer is full."""
        if not (self._is_gateway and self._is_established and self._is_open_at_hub):
            return
        is_blocked = self._downstream.is_blocked()
        if not (is_blocked or self._is_limited):
            self._deliver_to_client(data, is_load=True)
        elif self._downstream.delay_line.unsent_bytes >= SOCKET_BUFFER_BYTES:
            self._network.dropped_load_bytes += len(data)
        elif self._load_backlog_bytes < SOCKET_BUFFER_BYTES:
            self._load_backlog_bytes += len(data) * is_blocked
            self._downstream.schedule_delivery(partial(self._deliver_to_client, data, True), len(data))
        else:
            self.start_timeout()

    def close_at_hub(self) -> None:
        if self._is_open_at_hub:
            self._is_open_at_hub = False
            self._network.call_hub(self._network.hub.remove_connection, self._id)
        self._downstream.schedule_delivery(self._close_at_client)

    def start_timeout(self) -> None:
        scheduler = self._network.scheduler
        scheduler.call_at(scheduler.now_s + HUB_TIMEOUT_S, self._handle_timeout, self._progress_count)

    def flush_backlogs(self) -> None:
        if not (self._upstream.is_blocked() or self._downstream.is_blocked()):
            self._progress_count += 1
            self._load_backlog_bytes = 0
        self._upstream.flush_backlog()
        self._downstream.flush_backlog()

    def _create_direction(self, is_blocked: Callable[[], bool]) -> _Direction:
        network, scenario = self._network, self._network.scenario
        if not self._is_limited:
            return _Direction(network.delay_line, is_blocked)
        latency_s = scenario.get_uplink_latency_s(self.name)
        bitrate_bps = scenario.uplinks[self.name].bitrate_bps
        return _Direction(_LimitedLine(network.scheduler, latency_s, bitrate_bps), is_blocked)

    def _count_dropped_packets(self, data: bytes) -> None:
        self._network.dropped_packet_counts[self.name] += len(FrameSplitter(len(data)).split_packets(data))

    def _handle_timeout(self, progress_count: int) -> None:
        if progress_count == self._progress_count:
            self._progress_count += 1
            self.close_at_hub()

    def _accept_at_hub(self) -> None:
        if self._progress_count or self._id not in self._network.connections:
            self.close_at_hub()  # An outage interrupted the handshake.
            return
        self._is_open_at_hub = True
        self._downstream.schedule_delivery(self._complete_handshake)
        self._network.call_hub(self._network.hub.add_connection, self._id)

    def _complete_handshake(self) -> None:
        if self._client is not None:
            self._is_established = True
            self._client.handle_connected()

    def _deliver_to_hub(self, writes: list[bytes]) -> None:
        if self._is_open_at_hub:
            self._network.call_hub(self._network.hub.receive_bytes, self._id, b"".join(writes))

    def _deliver_to_client(self, data: bytes, is_load: bool = False) -> None:
        if self._client is None:
            return
        if self._client.can_receive():
            # A simulated node responds inside `receive_bytes`, and the observer must get the cause first.
            if self._is_gateway and not is_load:
                self._observe_bytes(data, is_outbound=False)
            self._client.receive_bytes(data)
        elif is_load:
            self._network.dropped_load_bytes += len(data)
        else:
            packets = self._downstream.splitter.split_packets(data)
            self._network.dropped_packet_counts[self.name] += len(packets)

    def _close_at_client(self) -> None:
        self._network.connections.pop(self._id, None)
        client, self._client = self._client, None
        if client is not None:
            client.handle_closed()

    def _observe_bytes(self, data: bytes, is_outbound: bool) -> None:
        direction = self._upstream if is_outbound else self._downstream
        for packet_bytes in direction.splitter.split_packets(data):
            if not self._is_gateway and packet_bytes[0] & PACKET_TYPE_MASK != PacketType.ANNOUNCE:
                continue
            try:
                packet = parse_packet(packet_bytes)
            except MalformedPacketError:
                continue
            if is_outbound and packet.packet_type is PacketType.ANNOUNCE:
                self._network.announces[packet.destination] = packet
            if self._is_gateway:
                self.is_gateway_uplink |= is_outbound and packet.destination == TUNNEL_SYNTHESIS_ADDRESS
                self._network.observer.record_uplink_packet(self.name, packet, is_outbound)


@dataclass(slots=True)
class _LoadSource:
    frames: Iterator[bytes]
    rate_per_s: float
    start_s: float
    sent_count: int = 0


class BackboneNetwork:
    """Hosts the hub and the load. Load bypasses the hub, which must write whole frames."""

    def __init__(
        self, scenario: Scenario, scheduler: Scheduler, create_hub: HubFactory, observer: UplinkObserver
    ) -> None:
        self.scenario: Scenario = scenario
        self.scheduler: Scheduler = scheduler
        self.observer: UplinkObserver = observer
        self.delay_line = _DelayLine(scheduler, scenario.backbone.latency_s)
        self.connections: dict[int, Connection] = {}
        self.announces: dict[bytes, BackbonePacket] = {}  # The latest of each address, for replay floods.
        self.paused_names: set[str] = set()
        self.is_hub_reachable = True  # Load stops while it is not, as it would if the hub sent it.
        # What clients could not receive: the hub's packets by node name, and load.
        self.dropped_packet_counts: Counter[str] = Counter()
        self.dropped_load_bytes: int = 0
        # By node name, in the measured phase: the bytes to and from the hub, with framing and without load.
        self.sent_bytes: Counter[str] = Counter()
        self.received_bytes: Counter[str] = Counter()
        self.silent_names: set[str] = set()
        self._create_hub = partial(create_hub, self._send_to_client, self._close_connection)
        self.hub: HubLike = self._create_hub()
        self._hub_timer_s = math.inf
        self._connection_ids = count(1)
        self._load_sources: list[_LoadSource] = []

    def open_connection(self, name: str, client: UplinkClient) -> Connection:
        connection_id = next(self._connection_ids)
        connection = self.connections[connection_id] = Connection(self, connection_id, name, client)
        return connection

    def count_bytes(self, totals: Counter[str], name: str, size_bytes: int) -> None:
        if self.scenario.is_measured(self.scheduler.now_s):
            totals[name] += size_bytes

    def is_silent(self, name: str) -> bool:
        return name in self.silent_names

    def start_outage(self, name: str) -> None:
        self.silent_names.add(name)
        self._apply_to_connections(name, Connection.start_timeout)

    def end_outage(self, name: str) -> None:
        self.silent_names.discard(name)
        self._apply_to_connections(name, Connection.flush_backlogs)

    def pause_reading(self, name: str) -> None:
        self.paused_names.add(name)

    def resume_reading(self, name: str) -> None:
        self.paused_names.discard(name)
        self._apply_to_connections(name, Connection.flush_backlogs)

    def abandon_connections(self, name: str) -> None:
        self._apply_to_connections(name, Connection.detach_client)

    def restart_hub(self) -> None:
        """Reset every connection and lose all paths and tunnels. The transport id stays."""
        for connection in list(self.connections.values()):
            connection.close_at_hub()
        self.hub = self._create_hub()

    def add_load(self, frames: Iterator[bytes], rate_per_s: float) -> None:
        """Send `frames` to every connected gateway at `rate_per_s` until they are exhausted."""
        if not self._load_sources:
            self.scheduler.call_at(self.scheduler.now_s + LOAD_INTERVAL_S, self._send_load)
        self._load_sources.append(_LoadSource(frames, rate_per_s, self.scheduler.now_s))

    def call_hub(self, method: Callable[..., None], *args: object) -> None:
        """Call the hub's `method` with `args` and the current time, then schedule the hub's timer."""
        method(*args, self.scheduler.now_s)
        if (timer_s := self.hub.get_timer()) < self._hub_timer_s:
            self._hub_timer_s = timer_s
            self.scheduler.call_at(timer_s, self._handle_hub_timer, timer_s)

    def _handle_hub_timer(self, timer_s: float) -> None:
        if timer_s == self._hub_timer_s:
            self._hub_timer_s = math.inf
            self.call_hub(self.hub.handle_timer)

    def _send_to_client(self, connection_id: int, data: bytes) -> None:
        self.connections[connection_id].send_to_client(data)

    def _close_connection(self, connection_id: int) -> None:
        self.scheduler.call_at(self.scheduler.now_s, self.connections[connection_id].close_at_hub)

    def _apply_to_connections(self, name: str, method: Callable[[Connection], None]) -> None:
        for connection in [c for c in self.connections.values() if c.name == name]:
            method(connection)

    def _send_load(self) -> None:
        now_s = self.scheduler.now_s
        frames: list[bytes] = []
        for source in list(self._load_sources):
            due_count = round((now_s - source.start_s) * source.rate_per_s) - source.sent_count
            due_frames = list(islice(source.frames, due_count))
            source.sent_count += due_count
            frames += due_frames
            if len(due_frames) < due_count:
                self._load_sources.remove(source)
        if self._load_sources:
            self.scheduler.call_at(now_s + LOAD_INTERVAL_S, self._send_load)
        if self.is_hub_reachable and (data := b"".join(frames)):
            for connection in list(self.connections.values()):
                connection.send_load(data)
