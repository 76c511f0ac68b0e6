"""A district's cold start must not trip the ingress control of what lies behind its hub."""

import socket
import time
from bisect import bisect
from contextlib import closing, suppress
from random import Random
from unittest.mock import Mock

import pytest
from support import gateway_rig
from support.gateway_rig import HubClient, Rig
from support.stock import LOOPBACK_HOST

from ridgemesh.backbone.hub.ingress import IngressLimiter
from ridgemesh.backbone.pacing import SLOT_INTERVAL_S


class DownstreamLimiter(HubClient):
    """Applies ingress control to the hub's rebroadcasts."""

    def __init__(self, rig):
        super().__init__(rig)
        self.addresses, self.admitted_addresses = set(), set()
        self.limiter = IngressLimiter(rig.now_s)
        self.open_connection()

    def handle_connected(self):
        pass

    def receive_bytes(self, data):
        self.received_packets.clear()
        super().receive_bytes(data)
        for packet in self.received_packets:
            if self.limiter.admit_announce(packet, packet.destination in self.addresses, self.rig.now_s):
                self.addresses.add(packet.destination)
                self.admitted_addresses.add(packet.destination)


class StockHubProxy:
    """Replaces a rig's `Hub` with sockets to a stock hub, and slows the rig to real time."""

    def __init__(self, port):
        self._port = port
        self._sockets = {}

    def start_proxy(self, transport_id, random, send_bytes, close_connection):
        self._send_bytes, self._started_at_s = send_bytes, time.monotonic()
        return self

    def add_connection(self, connection_id, now_s):
        self._sockets[connection_id] = socket.create_connection((LOOPBACK_HOST, self._port))

    def receive_bytes(self, connection_id, data, now_s):
        self._sockets[connection_id].sendall(data)

    def get_timer(self):
        return 0

    def handle_timer(self, now_s):
        time.sleep(max(0, self._started_at_s + now_s - time.monotonic()))
        self._started_at_s = time.monotonic() - now_s  # Catching up after a stall would cause a burst.
        for connection_id, connection in self._sockets.items():
            with suppress(BlockingIOError):
                self._send_bytes(connection_id, connection.recv(2**20, socket.MSG_DONTWAIT))

    def close(self):
        for connection in self._sockets.values():
            connection.close()


def power_on_handhelds(rig, gateways):
    """Attach every handheld at once with its first announce, and return their addresses."""
    for handheld in rig.handhelds:
        gateway = gateways[0] if handheld % 5 == 0 else rig.random.choice(gateways)
        gateway.attach_handheld(handheld)
        gateway.deliver_payload(handheld, rig.sign_announce(handheld))
    return {rig.identities[handheld].address for handheld in rig.handhelds}


@pytest.mark.parametrize(
    ("handheld_count", "crashed_count"), [(60, 0), (60, 1), pytest.param(600, 0, marks=pytest.mark.slow)]
)
def test_cold_start_does_not_trip_a_downstream_limiter(handheld_count, crashed_count):
    rig = Rig(gateway_count=12, handheld_count=handheld_count)
    rig.advance_time(40)
    for gateway in rig.gateways[:crashed_count]:
        gateway.crash_node()
    downstream = DownstreamLimiter(rig)
    addresses = power_on_handhelds(rig, rig.gateways[crashed_count:])
    rig.advance_time(60 + 1.86 * handheld_count)
    assert addresses <= downstream.addresses
    assert downstream.limiter.held_count == 0


def simulate_stock_hub(arrival_times_s, random):
    """Return the times of a busy hub's rebroadcasts and of their repetitions, which fall on its ticks."""
    ticks_s = [random.random()]
    while ticks_s[-1] < arrival_times_s[-1] + 10:
        ticks_s.append(ticks_s[-1] + random.uniform(1, 1.1))
    times_s = sorted(ticks_s[bisect(ticks_s, at_s + random.uniform(0, 0.5))] for at_s in arrival_times_s)
    return times_s, [ticks_s[bisect(ticks_s, at_s + 5.5)] for at_s in times_s]


def test_slots_do_not_trip_a_client_at_any_phase_of_two_hubs():
    packet, tripped_seeds = Mock(), []
    for seed in range(100):
        random, limiter = Random(seed), IngressLimiter(0)
        slots_s = [0] + [4 + index * SLOT_INTERVAL_S + random.uniform(0, 0.2) for index in range(631)]
        times_s, repetitions_s = simulate_stock_hub(simulate_stock_hub(slots_s, random)[0], random)
        if not all(limiter.admit_announce(packet, False, at_s) for at_s in sorted(times_s + repetitions_s)):
            tripped_seeds.append(seed)
    assert tripped_seeds == []


def test_unpaced_replays_after_a_hub_restart_are_not_held_downstream():
    rig = Rig(gateway_count=12, handheld_count=60)
    rig.advance_time(40)
    downstream = DownstreamLimiter(rig)
    addresses = power_on_handhelds(rig, rig.gateways)
    rig.advance_time(150)
    downstream.admitted_addresses.clear()
    rig.restart_hub()
    rig.advance_time(60)
    assert addresses <= downstream.admitted_addresses


@pytest.mark.interop
@pytest.mark.parametrize("handheld_count", [60, pytest.param(600, marks=pytest.mark.slow)])
def test_default_client_behind_a_second_stock_hub_learns_every_path(stock, monkeypatch, handheld_count):
    district_hub = stock.start_hub()
    client = stock.start_client(stock.start_hub(upstream_port=district_hub.port).port)
    with closing(StockHubProxy(district_hub.port)) as proxy:
        monkeypatch.setattr(gateway_rig, "Hub", proxy.start_proxy)
        monkeypatch.setattr(gateway_rig, "Coordinator", lambda *_: Mock())  # Its announce is not paced.
        rig = Rig(gateway_count=12, handheld_count=handheld_count)
        addresses = power_on_handhelds(rig, rig.gateways)
        rig.advance_time(50 + 1.81 * handheld_count)
        addresses |= {gateway.address for gateway in rig.gateways}
        assert [address for address in addresses if not client.report_path(address)["has_path"]] == []
