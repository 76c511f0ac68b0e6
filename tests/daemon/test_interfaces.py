"""The modem and uplink drivers, against sockets that the test owns."""

import asyncio
import resource
import signal
from random import Random

import pytest
from support.processes import TIMEOUT_S, provision_member, wait_until

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices.kiss import KissCommand, encode_kiss_frame
from ridgemesh.daemon.devices.modem import KissModem
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.uplink import READ_SIZE_BYTES, TcpUplink
from ridgemesh.node.base import Node
from ridgemesh.node.config import ModemAddress, TcpAddress
from ridgemesh.testbed.sim.load import generate_announces


class RecordingNode(Node):
    def __init__(self):
        self.inputs = asyncio.Queue()

    def receive_radio_frame(self, frame, margin_db, now_s):
        self.inputs.put_nowait((frame, margin_db))

    def handle_modem_ready(self, now_s):
        self.inputs.put_nowait("ready")

    def handle_uplink_connected(self, now_s):
        self.inputs.put_nowait("connected")

    def handle_uplink_closed(self, now_s):
        self.inputs.put_nowait("closed")

    def receive_uplink_bytes(self, data, now_s):
        self.inputs.put_nowait(data)


def run_with_server(check_interface):
    """Await `check_interface(driver, address, connections)` with a queue of a server's connections."""

    async def run_check():
        connections = asyncio.Queue()
        server = await asyncio.start_server(lambda *streams: connections.put_nowait(streams), "127.0.0.1", 0)
        driver = NodeDriver(Random(1), lambda event: None)
        driver.start_node(RecordingNode())
        async with asyncio.timeout(TIMEOUT_S):
            await check_interface(driver, TcpAddress(*server.sockets[0].getsockname()), connections)
        server.close()

    asyncio.run(run_check())


def test_modem_reports_signals_and_restores_settings_after_reconnecting():
    async def check_modem(driver, address, connections):
        modem = KissModem(ModemAddress("kiss+tcp", str(address)), RadioParameters(), driver)
        modem.configure_access(127, 0.05, False)
        task = asyncio.create_task(modem.maintain_connection())
        for _ in range(3):
            reader, writer = await connections.get()
            assert await reader.readexactly(12) == bytes.fromhex("c0027fc0 c00305c0 c00500c0")
            modem.transmit_frame(b"out")
            assert await reader.readexactly(6) == b"\xc0\x00out\xc0"
            writer.write(encode_kiss_frame(KissCommand.SIGNAL_REPORT, b"\xf6"))
            writer.write(encode_kiss_frame(KissCommand.DATA, b"in") * 2)
            writer.write(encode_kiss_frame(KissCommand.READY, b""))
            assert [await driver.node.inputs.get() for _ in range(3)] == [
                (b"in", -2.5),
                (b"in", None),
                "ready",
            ]
            writer.close()
        task.cancel()

    run_with_server(check_modem)


def test_uplink_bounds_reads_and_writes_and_reports_only_its_current_connection():
    async def check_uplink(driver, address, connections):
        inputs, uplink = driver.node.inputs, TcpUplink([address], driver)
        uplink.open_connection(0)
        abandoned_reader, abandoned_writer = await connections.get()
        assert await inputs.get() == "connected"
        uplink.open_connection(0)
        assert await abandoned_reader.read() == b""
        abandoned_writer.close()
        _, writer = await connections.get()
        assert await inputs.get() == "connected"

        writer.write(bytes(100_000))
        sizes = []
        while sum(sizes) < 100_000:
            sizes.append(len(await inputs.get()))
        assert max(sizes) <= READ_SIZE_BYTES

        for _ in range(10_000):
            uplink.send_bytes(bytes(1000))
        assert uplink.dropped_write_count > 9000
        writer.transport.abort()
        assert await inputs.get() == "closed"

    run_with_server(check_uplink)


@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="reads another process's limits")
def test_gateway_filters_more_bytes_than_its_memory_limit(tmp_path, create_listener, start_node):
    modem, hub = create_listener(), create_listener()
    hub.listen()
    hubs = (TcpAddress(*hub.getsockname()),)
    process, client = start_node(
        provision_member(tmp_path / "node", "North", modem.getsockname()[1], hubs=hubs, memory_limit_mib=64)
    )
    assert resource.prlimit(process.pid, resource.RLIMIT_DATA) == (64 * 2**20, 64 * 2**20)

    announces = b"".join(generate_announces(0, 100))
    repeat_count = 64 * 2**20 // len(announces) + 1
    with hub.accept()[0] as connection:
        connection.sendall(announces * repeat_count)
        wait_until(lambda: client.get_status()["backbone"]["received"] == 100 * repeat_count)
    assert client.get_status()["backbone"]["admitted"] == 0
    process.send_signal(signal.SIGTERM)
    assert process.wait(TIMEOUT_S) == 0
