"""Sending messages in a `Simulation`, and observing its radio and uplinks."""

from typing import NamedTuple

from ridgemesh.backbone.framing import encode_frame
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.radio.wire.frame import parse_frame
from ridgemesh.testbed.report.summary import ON_TIME_LIMIT_S


class Transmission(NamedTuple):
    node: str
    frame: bytes
    airtime_s: float

    @property
    def hops(self):
        return parse_frame(self.frame).hops


def is_proven(sender, message_id):
    return sender.get_status(message_id) in (MessageStatus.DELIVERED, MessageStatus.RECEIVED)


def assert_delivered(simulation, sender, recipient, timeout_s=ON_TIME_LIMIT_S, **fields):
    message_id = sender.send_text(recipient.address, "Segment 3 clear", **fields)
    simulation.wait_until(lambda: is_proven(sender, message_id), timeout_s)


def assert_two_way_contact(simulation, first, second, timeout_s=ON_TIME_LIMIT_S, **fields):
    """Send a message in each direction at once, and wait for both proofs."""
    sends = [(a, a.send_text(b.address, "Status?", **fields)) for a, b in ((first, second), (second, first))]
    simulation.wait_until(lambda: all(is_proven(*send) for send in sends), timeout_s)


def list_transmissions(simulation, since_s=0):
    frames = [
        (line["node"], bytes.fromhex(line["frame"]))
        for line in simulation.read_trace("transmitted")
        if line["at_s"] >= since_s
    ]
    get_airtime_s = simulation.scenario.radio.get_airtime_s
    return [Transmission(node, frame, get_airtime_s(len(frame))) for node, frame in frames]


def list_radio_packets(simulation, since_s=0):
    return [hop.packet for item in list_transmissions(simulation, since_s) for hop in item.hops]


def inject_bytes(simulation, node, data):
    """Write `data` to the newest uplink connection of `node`, as its hub."""
    *_, connection = (c for c in simulation.runner.backbone.connections.values() if c.name == node.name)
    connection.send_to_client(data)


def inject_packet(simulation, node, packet):
    inject_bytes(simulation, node, encode_frame(packet.encode()))


def reboot_nodes(simulation, nodes, disk="keep", downtime_s=5):
    for node in nodes:
        simulation.crash_node(node, disk)
    simulation.advance_time(downtime_s)
    for node in nodes:
        simulation.restart_node(node)


def wait_until_online(simulation, gateway):
    simulation.wait_until(lambda: gateway.get_node_status()["uplink"]["phase"] == "online")
