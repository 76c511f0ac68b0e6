"""One test interface to our hub in virtual time and to any hub on a loopback port in real time."""

import socket
import time
from itertools import count
from random import Random

from support.stock import LOOPBACK_HOST, POLL_INTERVAL_S

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub.transport import INTERFACE_MTU_BYTES, Hub
from ridgemesh.backbone.packet import BackbonePacket, PacketType, parse_packet
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.crypto.identity import generate_identity

EMISSION_TIME_S = 1_800_000_000
# A stock hub sends a path response within 1.4 s and a rebroadcast within 1.8 s.
SETTLE_TIME_S = 2.5


class Harness:
    """Subclasses provide `now_s`, `transport_id`, `open_stream`, `restart_hub` and `_advance_step`."""

    def __init__(self):
        self.random = Random(1)
        self.step_callbacks = []

    def advance_time(self, duration_s):
        end_s = self.now_s + duration_s
        while self.now_s < end_s - 1e-9:
            self._advance_step(max(0, min(POLL_INTERVAL_S, end_s - self.now_s)))
            for callback in self.step_callbacks:
                callback()

    def wait_until(self, predicate, timeout_s=15):
        deadline_s = self.now_s + timeout_s
        while not (result := predicate()):
            assert self.now_s < deadline_s, f"predicate is still false after {timeout_s=}"
            self.advance_time(POLL_INTERVAL_S)
        return result

    def create_identity(self):
        return generate_identity(self.random)

    def connect_peers(self, peer_count):
        return [RawPeer(self) for _ in range(peer_count)]


class VirtualStream:
    def __init__(self, harness, connection_id):
        self._harness = harness
        self.connection_id = connection_id
        self.buffer = b""
        self.is_closed = False

    def send_bytes(self, data):
        self._harness.hub.receive_bytes(self.connection_id, data, self._harness.now_s)

    def read_bytes(self):
        data, self.buffer = self.buffer, b""
        return data

    def close(self):
        self._harness.hub.remove_connection(self.connection_id, self._harness.now_s)


class VirtualHarness(Harness):
    def __init__(self, transport_id=b"\x7e" * 16, peer_count=0):
        super().__init__()
        self._peer_count = peer_count
        self.now_s = 0.0
        self.transport_id = transport_id
        self._streams = {}
        self._connection_ids = count()
        self.restart_hub()

    def restart_hub(self):
        """Replace the hub by one that has the same transport id and empty tables."""
        for connection_id in self._streams:
            self._close_stream(connection_id)
        random = Random(self.transport_id if self._peer_count else 2)
        self.hub = Hub(self.transport_id, random, self._buffer_bytes, self._close_stream, self._peer_count)

    def open_stream(self, is_peer=False):
        connection_id = next(self._connection_ids)
        self._streams[connection_id] = VirtualStream(self, connection_id)
        (self.hub.add_peer_connection if is_peer else self.hub.add_connection)(connection_id, self.now_s)
        return self._streams[connection_id]

    def _buffer_bytes(self, connection_id, data):
        self._streams[connection_id].buffer += data

    def _close_stream(self, connection_id):
        self._streams[connection_id].is_closed = True

    def _advance_step(self, duration_s):
        self.now_s += duration_s
        self.hub.handle_timer(self.now_s)


class SocketStream:
    def __init__(self, connection):
        self._socket = connection
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.is_closed = False

    def send_bytes(self, data):
        try:
            self._socket.sendall(data)
        except ConnectionError:
            self.is_closed = True

    def read_bytes(self):
        data = b""
        try:
            while not self.is_closed:
                chunk = self._socket.recv(65536, socket.MSG_DONTWAIT)
                data += chunk
                self.is_closed = not chunk
        except BlockingIOError:
            pass
        except ConnectionError:
            self.is_closed = True
        return data

    def close(self):
        self.is_closed = True
        self._socket.close()


class StockHarness(Harness):
    def __init__(self, stock_hub):
        super().__init__()
        self.port = stock_hub.port
        self.transport_id = stock_hub.address
        self._stock_hub = stock_hub
        self._streams = []

    @property
    def now_s(self):
        return time.monotonic()

    def restart_hub(self):
        self._stock_hub.stop_process()
        self._stock_hub.start_process()

    def open_stream(self):
        self._streams.append(SocketStream(socket.create_connection((LOOPBACK_HOST, self.port))))
        return self._streams[-1]

    def close(self):
        for stream in self._streams:
            stream.close()

    def _advance_step(self, duration_s):
        time.sleep(duration_s)


class ListeningHarness(VirtualHarness):
    """Our hub at the pace of real time, which also serves TCP connections on `port` while time advances."""

    def __init__(self):
        super().__init__()
        self._listener = socket.create_server((LOOPBACK_HOST, 0))
        self._listener.setblocking(False)
        self.port = self._listener.getsockname()[1]
        self._bridges = []
        self._stepped_at_s = time.monotonic()

    def close(self):
        self._listener.close()
        for socket_stream, _ in self._bridges:
            socket_stream.close()

    def _advance_step(self, duration_s):
        try:
            self._bridges.append((SocketStream(self._listener.accept()[0]), self.open_stream()))
        except BlockingIOError:
            # Time that a chained harness slept since the last step counts towards this one.
            time.sleep(max(0, self._stepped_at_s + duration_s - time.monotonic()))
        self._stepped_at_s = time.monotonic()
        super()._advance_step(duration_s)
        for socket_stream, hub_stream in self._bridges:
            hub_stream.send_bytes(socket_stream.read_bytes())
            socket_stream.send_bytes(hub_stream.read_bytes())


class RawPeer:
    """A connection that sends exactly the packets it is given, and keeps all that it receives."""

    def __init__(self, harness):
        self._harness = harness
        self.stream = harness.open_stream()
        self._splitter = FrameSplitter(INTERFACE_MTU_BYTES)
        self.packets = []

    def send_packets(self, *packets):
        self.stream.send_bytes(b"".join(encode_frame(packet.encode()) for packet in packets))

    def send_announce(self, identity, emission_time_s=EMISSION_TIME_S, hop_count=0, is_path_response=False):
        self.send_packets(create_announce(identity, emission_time_s).to_packet(hop_count, is_path_response))

    def register_identity(self, hop_count=0):
        """Announce a new identity and return it once the hub has rebroadcast the announce."""
        identity = self._harness.create_identity()
        self.send_announce(identity, hop_count=hop_count)
        self.wait_for_packet(packet_type=PacketType.ANNOUNCE, destination=identity.address)
        return identity

    def send_data(self, address, body=None):
        body = self._harness.random.randbytes(32) if body is None else body
        packet = BackbonePacket(PacketType.DATA, address, body, transport_id=self._harness.transport_id)
        self.send_packets(packet)
        return packet

    def read_packets(self):
        """Return the packets that arrived since the last call."""
        packets = [parse_packet(data) for data in self._splitter.split_packets(self.stream.read_bytes())]
        self.packets += packets
        return packets

    def find_packets(self, **expected_values):
        self.read_packets()
        return [packet for packet in self.packets if expected_values.items() <= packet._asdict().items()]

    def wait_for_packet(self, timeout_s=15, **expected_values):
        return self._harness.wait_until(lambda: self.find_packets(**expected_values), timeout_s)[0]

    def count_packets(self, **expected_values):
        """Count the matching packets after the hub has had time to send any that are pending."""
        self._harness.advance_time(SETTLE_TIME_S)
        return len(self.find_packets(**expected_values))


class SessionDriver:
    """The owner and the `UplinkPort` of a session. The first of `harnesses` supplies the clock."""

    def __init__(self, *harnesses, identity=None, **session_options):
        self._harnesses = harnesses
        self.hub_count = len(harnesses)
        self.identity = identity or harnesses[0].create_identity()
        self.silent_hub_indexes = set()
        self.refusing_hub_indexes = set()
        self.failing_poll_hub_indexes = set()
        self.restoration_reports = []  # `is_tunnel_restored` of each `handle_ready` call.
        self.attempt_count = 0
        self.packets = []
        self._peer = self._hub_index = None
        self.session = UplinkSession(
            identity=self.identity,
            uplink=self,
            random=harnesses[0].random,
            handle_ready=lambda is_restored, _: self.restoration_reports.append(is_restored),
            now_s=harnesses[0].now_s,
            **session_options,
        )
        harnesses[0].step_callbacks.append(self._poll_connection)

    def open_connection(self, hub_index):
        self.close_connection()
        self.attempt_count += 1
        self._hub_index = hub_index

    def count_unsent_bytes(self):
        return 0

    def is_congested(self):
        return False

    def poll_hub(self, hub_index):
        return hub_index not in self.failing_poll_hub_indexes

    def close_connection(self):
        if self._peer is not None:
            self._peer.stream.close()
        self._peer = self._hub_index = None

    def send_bytes(self, data):
        if self._hub_index not in self.silent_hub_indexes:
            self._peer.stream.send_bytes(data)

    def reset_connection(self):
        self.close_connection()
        self.session.handle_closed(self._harnesses[0].now_s)

    def stop_session(self):
        self.close_connection()
        self._harnesses[0].step_callbacks.remove(self._poll_connection)

    def wait_for_reports(self, report_count, timeout_s=60):
        self._harnesses[0].wait_until(lambda: len(self.restoration_reports) >= report_count, timeout_s)
        return self.restoration_reports

    def pop_packet(self, **expected_values):
        """Wait for a packet that has `expected_values`, then remove and return it."""

        def find_packet():
            return next((p for p in self.packets if expected_values.items() <= p._asdict().items()), None)

        packet = self._harnesses[0].wait_until(find_packet, timeout_s=30)
        self.packets.remove(packet)
        return packet

    def _poll_connection(self):
        now_s = self._harnesses[0].now_s
        if self._hub_index in self.refusing_hub_indexes or (self._peer and self._peer.stream.is_closed):
            self.reset_connection()
        elif self._hub_index is not None and self._hub_index not in self.silent_hub_indexes:
            if self._peer is None:
                self._peer = RawPeer(self._harnesses[self._hub_index])
                self.session.handle_connected(now_s)
            for packet in self._peer.read_packets():
                self.session.record_activity(now_s, encode_frame(packet.encode()))
                if packet.packet_type == PacketType.ANNOUNCE and packet.destination == self.identity.address:
                    self.session.receive_own_announce(packet, now_s)
                elif not self.session.receive_echo(packet.body, now_s):
                    self.packets.append(packet)
        if self.session.get_timer() <= now_s:
            self.session.handle_timer(now_s)
