import asyncio
import math
import signal
import subprocess
from itertools import repeat
from random import Random
from unittest.mock import Mock

import pytest
from support.cluster_scenarios import create_document
from support.processes import TIMEOUT_S, start_command
from support.simulation import create_scenario_document

from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.packet import (
    BackbonePacket,
    PacketType,
    create_path_request,
    create_tunnel_synthesis,
    parse_packet,
)
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.daemon.connection import open_listener
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.cluster.backbone_server import UplinkConnection, monitor_hub
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.sim.backbone_network import BackboneNetwork
from ridgemesh.testbed.sim.scheduler import VirtualScheduler

PACKET_COUNT = 50_000  # 20 MB, which exceeds the kernel's socket buffers.


def test_observer_gets_exactly_the_packets_that_a_full_socket_accepted():
    observer = Mock()

    async def overflow_socket():
        scheduler = RealTimeScheduler(math.inf)  # Its clock is not started, so only `run_until` advances it.
        hub = Mock(get_timer=lambda: math.inf)
        network = BackboneNetwork(parse_scenario(create_document(9)), scheduler, lambda *_: hub, observer)
        listener, address = await open_listener(
            lambda: UplinkConnection("gate", network, scheduler), TcpAddress("127.0.0.1", 0)
        )
        async with listener, asyncio.timeout(TIMEOUT_S):
            reader, writer = await asyncio.open_connection(*address)
            while not network.connections:
                await asyncio.sleep(0.01)
            (connection,) = network.connections.values()
            scheduler.run_until(1)
            for index in range(PACKET_COUNT):
                packet = BackbonePacket(PacketType.DATA, index.to_bytes(16), bytes(400))
                connection.send_to_client(encode_frame(packet.encode()))
            network.add_load(repeat(bytes(100), 3), rate_per_s=100)
            scheduler.run_until(2)
            connection.close_at_hub()
            scheduler.run_until(3)
            data = await reader.read()
            writer.close()
        return network, list(map(parse_packet, FrameSplitter().split_packets(data)))

    network, received_packets = asyncio.run(overflow_socket())
    assert 0 < len(received_packets) == observer.record_uplink_packet.call_count < PACKET_COUNT
    assert [call.args[1] for call in observer.record_uplink_packet.call_args_list] == received_packets
    assert network.dropped_packet_counts == {"gate": PACKET_COUNT - len(received_packets)}
    assert network.dropped_load_bytes == 300


@pytest.mark.slow
def test_monitor_reports_a_frozen_hub_that_still_accepts_connections():
    scenario = parse_scenario(create_scenario_document(gateway_count=2))
    backbone = BackboneNetwork(scenario, VirtualScheduler(), Mock(), Mock())
    backbone.is_hub_reachable = None
    tunnel = create_tunnel_synthesis(generate_identity(Random(1)), Random(1))
    backbone.open_connection("gateway0", Mock()).send_bytes(encode_frame(tunnel.encode()))
    probe = create_path_request(bytes(16), Random(1))  # This gateway has failed over.
    backbone.open_connection("gateway1", Mock()).send_bytes(encode_frame(probe.encode()))
    record_outage = Mock()

    async def wait_for_state(is_reachable):
        async with asyncio.timeout(TIMEOUT_S):
            while backbone.is_hub_reachable is not is_reachable:
                await asyncio.sleep(0.01)

    async def freeze_hub(hub, address):
        task = asyncio.create_task(monitor_hub(address, backbone, record_outage))
        await wait_for_state(True)
        record_outage.reset_mock()
        hub.send_signal(signal.SIGSTOP)
        await wait_for_state(False)
        assert [call.args[0] for call in record_outage.call_args_list] == ["gateway0"]
        hub.send_signal(signal.SIGCONT)
        await wait_for_state(True)
        task.cancel()

    with start_command("hub", "--listen", "127.0.0.1:0", stderr=subprocess.PIPE) as hub:
        asyncio.run(freeze_hub(hub, TcpAddress("127.0.0.1", int(hub.stderr.readline().split(":")[-1]))))
