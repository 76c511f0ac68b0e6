import math
from dataclasses import replace
from itertools import repeat
from unittest.mock import Mock

import pytest
from support.simulation import create_scenario_document

from ridgemesh.backbone.framing import encode_frame
from ridgemesh.testbed.scenario.generator import GeneratorOptions, apply_settings
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.schema import UplinkParameters
from ridgemesh.testbed.sim.backbone_network import HUB_TIMEOUT_S, SOCKET_BUFFER_BYTES, BackboneNetwork
from ridgemesh.testbed.sim.scheduler import VirtualScheduler
from ridgemesh.testbed.sim.simulator import Simulator

OPTIONS = GeneratorOptions(warmup=200, duration=60, drain=0)


class Uplink:
    """A gateway's established connection to a mock hub, at time 1."""

    def __init__(self, **limits):
        self.scheduler, self.client, self.hub = VirtualScheduler(), Mock(), Mock(get_timer=lambda: math.inf)
        scenario = parse_scenario(create_scenario_document())
        scenario.uplinks.update({"gateway0": UplinkParameters(**limits)} if limits else {})
        self.network = BackboneNetwork(scenario, self.scheduler, lambda *_: self.hub, Mock())
        self.connection = self.network.open_connection("gateway0", self.client)
        self.scheduler.run_until(1)
        self.client.handle_connected.assert_called_once()

    def count_received_bytes(self):
        return sum(len(call.args[0]) for call in self.client.receive_bytes.call_args_list)


def test_bytes_arrive_after_latency():
    uplink = Uplink()
    uplink.connection.send_bytes(b"a")
    uplink.scheduler.run_until(2)
    uplink.hub.receive_bytes.assert_called_once_with(1, b"a", pytest.approx(1.08))


def test_load_has_exact_rate_and_count():
    uplink = Uplink()
    uplink.network.add_load(repeat(b"x", 1000), 300)
    uplink.scheduler.run_until(3.01)
    assert uplink.count_received_bytes() == 600
    uplink.scheduler.run_until(10)
    assert uplink.count_received_bytes() == 1000


@pytest.mark.parametrize(("duration_s", "is_reset"), [(10, False), (60, True)])
def test_outage_is_silent_until_it_ends(duration_s, is_reset):
    uplink, new_client = Uplink(), Mock()
    uplink.network.start_outage("gateway0")
    uplink.network.open_connection("gateway0", new_client)
    uplink.connection.send_bytes(b"a")
    uplink.connection.send_to_client(b"b")
    uplink.scheduler.run_until(duration_s)
    assert len(uplink.client.mock_calls) == 1 and not uplink.hub.receive_bytes.called
    uplink.network.end_outage("gateway0")
    uplink.scheduler.run_until(200)
    assert uplink.client.handle_closed.called == is_reset != uplink.hub.receive_bytes.called
    assert new_client.handle_closed.called and not new_client.handle_connected.called


def test_power_loss_leaves_half_open_connection_until_hub_timeout():
    uplink = Uplink()
    uplink.network.abandon_connections("gateway0")
    uplink.scheduler.run_until(100)
    uplink.hub.remove_connection.assert_called_once_with(1, 1 + HUB_TIMEOUT_S)
    assert not uplink.network.connections


def test_hub_drops_paused_reader_whose_buffer_is_full():
    uplink = Uplink()
    uplink.network.pause_reading("gateway0")
    uplink.network.add_load(repeat(bytes(200)), 300)
    uplink.scheduler.run_until(60)
    assert uplink.count_received_bytes() == 0
    uplink.network.resume_reading("gateway0")
    assert uplink.count_received_bytes() == pytest.approx(SOCKET_BUFFER_BYTES, rel=0.05)
    uplink.client.handle_closed.assert_called_once()


def test_limited_uplink_serializes_each_direction():
    uplink = Uplink(bitrate_bps=8000, round_trip_s=0.6)
    for _ in range(2):
        uplink.connection.send_bytes(bytes(500))
    uplink.connection.send_to_client(bytes(1000))
    assert uplink.connection.unsent_bytes == pytest.approx(1000)
    uplink.scheduler.run_until(2.29)
    assert uplink.count_received_bytes() == 0
    uplink.scheduler.run_until(2.31)
    assert uplink.count_received_bytes() == 1000
    assert [call.args[2] for call in uplink.hub.receive_bytes.call_args_list] == pytest.approx([1.8, 2.3])
    assert uplink.network.sent_bytes == uplink.network.received_bytes == {"gateway0": 1000}


def test_load_above_the_rate_of_an_uplink_fills_the_buffer_that_packets_share():
    uplink = Uplink(bitrate_bps=64_000)
    uplink.network.add_load(repeat(bytes(200)), 300)
    uplink.scheduler.run_until(61)
    assert uplink.count_received_bytes() == pytest.approx(60 * 8000, abs=15_000)
    for _ in range(100):
        uplink.connection.send_to_client(encode_frame(bytes(400)))
    assert uplink.network.dropped_load_bytes > 0 and uplink.network.dropped_packet_counts["gateway0"] >= 70


def test_slow_uplinks_delay_a_proof_by_four_crossings_and_the_report_counts_bytes():
    reports = []
    for round_trip_s in 0.2, 4.2:
        send = {"at_s": 200, "type": "send", "from": "handheld0", "to": "coordinator0", "text": "Copy"}
        document = create_scenario_document(warmup_s=200, duration_s=60, events=[send])
        document = apply_settings(document, replace(OPTIONS, uplink_round_trip=round_trip_s))
        reports.append(Simulator(parse_scenario(document)).run_scenario())
    fast_s, slow_s = (report["time_to_proof_s"]["p50"] for report in reports)
    assert slow_s - fast_s == pytest.approx(4 * 2, abs=1.5)
    sizes = reports[0]["backbone_bytes"]
    assert sizes["to_hub"]["coordinator"] > 66 and sizes["from_hub"]["coordinator"] > 0
    assert sizes["per_message"] == sum([*sizes["to_hub"].values(), *sizes["from_hub"].values()])


def test_host_reports_congestion_and_then_drops_its_packets():
    document = apply_settings(create_scenario_document(), replace(OPTIONS, uplink_kbps=64))
    simulator = Simulator(parse_scenario(document))
    simulator.scheduler.run_until(200)
    host, congestion_states = simulator.hosts["coordinator0"], []
    for _ in range(100):
        host.send_bytes(bytes(1024))
        congestion_states.append(host.is_congested())
    assert congestion_states.index(True) in (31, 32)
    assert simulator.runner.backbone.sent_bytes["coordinator0"] in (36 * 1024, 37 * 1024)
