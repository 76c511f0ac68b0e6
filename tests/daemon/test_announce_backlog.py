"""The backbone's announces must not displace the packets that are addressed to a node."""

import asyncio
import socket
from contextlib import suppress
from unittest.mock import Mock

import pytest
from support.processes import TIMEOUT_S, bind_socket

from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.daemon.hub_server import HubServer, _ClientConnection
from ridgemesh.daemon.receive_window import ReceiveWindow
from ridgemesh.daemon.uplink import TcpUplink
from ridgemesh.node.config import TcpAddress

ANNOUNCE_BYTES = 220
ANNOUNCE_COUNT = 50_000  # More than the kernel's largest send buffer holds.


def test_addressed_packet_overtakes_the_announces_that_wait_for_a_slow_client():
    reply = b"reply" * 10

    async def read_packets():
        server = HubServer()
        reader, writer = await asyncio.open_connection(
            *await server.start_listening(TcpAddress("127.0.0.1", 0))
        )
        task, splitter = asyncio.create_task(server.serve_forever()), FrameSplitter()
        frames = encode_frame(bytes(ANNOUNCE_BYTES)) * ANNOUNCE_COUNT
        server.hub._schedule.schedule_rebroadcast(bytes(16), frames, 0)
        async with asyncio.timeout(TIMEOUT_S):
            packets = splitter.split_packets(await reader.read(1))
            server._send_bytes(*server.connections, encode_frame(reply))
            while len(packets) < ANNOUNCE_COUNT:
                packets += splitter.split_packets(await reader.read(65_536))
        writer.close()
        task.cancel()
        return packets

    packets = asyncio.run(read_packets())
    assert set(packets) == set(packets[: ANNOUNCE_COUNT // 10]) == {reply, bytes(ANNOUNCE_BYTES)}


def test_receive_window_holds_the_announces_of_a_satellite_round_trip():
    async def measure_window_bytes(hub_socket):
        connected = asyncio.Event()
        uplink = TcpUplink(
            [TcpAddress(*hub_socket.getsockname())], Mock(call_handler=lambda *_: connected.set())
        )
        uplink.open_connection(0)
        await asyncio.wait_for(connected.wait(), TIMEOUT_S)
        uplink._connection._window.record_read(100 * 130_000, asyncio.get_running_loop().time() + 100)
        sent_bytes = 0
        with hub_socket.accept()[0] as connection, suppress(TimeoutError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
            connection.settimeout(1)
            while True:  # The event loop is blocked, so the uplink reads nothing.
                sent_bytes += connection.send(bytes(8192))
        uplink.close_connection()
        return sent_bytes

    with bind_socket() as hub_socket:
        hub_socket.listen()
        assert 2 * 300 * ANNOUNCE_BYTES < asyncio.run(measure_window_bytes(hub_socket)) < 500_000


@pytest.mark.parametrize("link_bytes_per_s", [8000, 32_000, 130_000])
def test_window_fills_the_link_but_queues_only_seconds_in_it(link_bytes_per_s):
    connection, round_trip_s = Mock(), 0.7
    window = ReceiveWindow(connection, 0)
    for now_s in range(1, 5):
        window.record_read(
            min(link_bytes_per_s, connection.setsockopt.call_args.args[2] / round_trip_s), now_s
        )
    assert round_trip_s < connection.setsockopt.call_args.args[2] / link_bytes_per_s < 5


@pytest.mark.parametrize("is_peer", [False, True])
def test_only_a_peer_hub_may_fall_behind_by_a_burst_of_announces(is_peer):
    connection = _ClientConnection(Mock(**{"hub.federation.has_connection.return_value": is_peer}), 1)
    connection.transport = Mock(is_closing=lambda: False, get_write_buffer_size=lambda: 5000 * 300)
    connection.receive_bytes(b"hello")
    assert connection.send_bytes(b"path") == is_peer
