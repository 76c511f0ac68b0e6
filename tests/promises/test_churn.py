"""A gateway whose tables were filled by radio frames keeps admitting replies across restarts."""

from random import Random

import pytest
from support.mentions import open_link, request_path, send_data
from support.simulation import create_chain, create_simulation
from support.traffic import inject_packet, is_proven, list_radio_packets, reboot_nodes, wait_until_online

from ridgemesh.core import payloads
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.identity import generate_identity

CAPACITIES = [600, 2000, 200, 32]
FAST_RADIO = {"bitrate_bps": 50_000, "preamble_s": 0.004, "sense_delay_s": 0.001}
RELAY_COUNT = 12
STARTUP_S = 1200


class FullGateway:
    """Makes mentions through the handhelds' radios, and counts the replies that reach them."""

    def __init__(self):
        links = [link for i in range(RELAY_COUNT) for link in create_chain("gateway0", f"relay{i}")]
        links += [
            link for i in range(600) for link in create_chain(f"relay{i % RELAY_COUNT}", f"handheld{i}")
        ]
        self.simulation = create_simulation(
            links=links, gateway_count=3, outsider_count=1, radio=FAST_RADIO, startup_s=STARTUP_S
        )
        self.node = self.simulation.gateways[0]
        self.random = Random(1)
        self.replies = []  # For each kind of mention, the packets that answer them.
        self.received_payloads = set()

    def fill_tables(self):
        handhelds = self.simulation.handhelds[1:]  # The first keeps its messenger.
        for handheld in handhelds:
            handheld.node.messenger.receive_payload = lambda payload, _: self.received_payloads.add(payload)
        strangers = [generate_identity(self.random) for _ in range(2000)]
        for mention, entry_count in (open_link, 32), (send_data, 200), (request_path, 2000):
            self.replies.append(
                [mention(self, handhelds[i % len(handhelds)], strangers[i]) for i in range(entry_count)]
            )
        self.simulation.wait_until(lambda: self.get_entry_counts() == CAPACITIES)

    def deliver_payload(self, handheld, payload):
        packet = payloads.create_outbound_packet(
            self.simulation.district.short_addresses[handheld.name], payload
        )
        assert handheld.node.radio.send_packet(packet, handheld.host.now_s)
        handheld.host.schedule_timer()
        self.simulation.advance_time(0.25)

    def get_entry_counts(self):
        return [table["count"] for table in self.node.node.boundary.whitelist.get_status().values()]

    def send_replies(self):
        """Send the oldest outstanding reply of each kind, and return the id of a member's message."""
        for packets in self.replies:
            inject_packet(self.simulation, self.node, packets.pop(0))
        recipient = self.random.choice(self.simulation.handhelds)
        return self.simulation.coordinators[0].send_text(recipient.address, "Copy")


@pytest.mark.slow
def test_full_gateway_admits_every_reply_across_restarts_and_refuses_without_eviction():
    gateway = FullGateway()
    simulation = gateway.simulation
    simulation.snapshot_disk(gateway.node)
    gateway.fill_tables()
    simulation.advance_time(60)  # The last mentions are acknowledged.
    filled_at_s = simulation.scheduler.now_s
    message_ids = []
    for disk in "keep", "stale", "empty":
        reboot_nodes(simulation, [gateway.node], disk)
        restarted_at_s = simulation.scheduler.now_s
        if disk != "keep":  # The hub routes nothing to the handhelds before the catch-up has ended.
            wait_until_online(simulation, gateway.node)
        for elapsed_s in 1, 10, 30, 60:
            simulation.advance_time(max(0, restarted_at_s + elapsed_s - simulation.scheduler.now_s))
            message_ids.append(gateway.send_replies())
        simulation.advance_time(200)
        assert len(gateway.received_payloads) == 3 * len(message_ids)
    packets = [p for p in list_radio_packets(simulation, filled_at_s) if p.kind is PacketKind.GATEWAY_CONTROL]
    assert payloads.PathRequest not in {type(payloads.parse_payload(packet)) for packet in packets}

    sender = simulation.handhelds[0]
    refused_id = sender.send_text(simulation.outsiders[0].address, "Past capacity")
    simulation.scheduler.run_until(STARTUP_S + 29 * 60)
    assert sender.get_node_status()["messages"]["pending_reasons"] == {"refused": 1}
    assert gateway.get_entry_counts() == CAPACITIES
    message_ids.append(gateway.send_replies())
    simulation.wait_until(lambda: is_proven(sender, refused_id), 2400)  # Restarts prolong lifetimes.
    assert len(gateway.received_payloads) == 3 * len(message_ids)
    assert all(is_proven(simulation.coordinators[0], message_id) for message_id in message_ids)
    simulation.assert_promises_kept()
