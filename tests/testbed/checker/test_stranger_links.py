"""The checker demands all traffic of an accepted link but a stranger's control packets beyond their limit."""

from random import Random

from support.simulation import create_simulation
from support.traffic import assert_delivered

from ridgemesh.backbone.link import open_link
from ridgemesh.backbone.packet import BackbonePacket, Context, DestinationType, PacketType
from ridgemesh.gateway.forwarding import inbound
from ridgemesh.gateway.forwarding.inbound import InboundForwarder
from ridgemesh.gateway.whitelist.filter import Verdict

# What lxmf 0.6.2 sent when its first link had timed out: the link's index, context, body size and delay in s.
STOCK_PACKETS = [
    (0, Context.LINK_RTT, 64, 0),
    (0, Context.NONE, 208, 38),
    (0, Context.LINK_CLOSE, 80, 14),
    (1, Context.LINK_RTT, 64, 0),
    (1, Context.NONE, 208, 17),
    (1, Context.LINK_IDENTIFY, 192, 60),
]


def run_links(packets, has_contact=False):
    """Have an outsider send `packets`. Return the counts of the gateway's rate limits and of each outcome."""
    simulation = create_simulation(handheld_count=1, outsider_count=1, backbone={"announces_per_s": 0.1})
    (handheld,), (outsider,), (gateway,) = simulation.handhelds, simulation.outsiders, simulation.gateways
    assert_delivered(simulation, *((handheld, outsider) if has_contact else (outsider, handheld)))
    public_key, session = handheld.node.messenger.context.identity.public_key, outsider.node._session
    random, link_ids = Random(1), {}

    def count_links():
        return gateway.get_node_status()["whitelist"]["links"]["count"]

    for index, context, body_bytes, delay_s in packets:
        if index not in link_ids:
            link = open_link(public_key, session.send_packet, random, 0, setup_timeout_s=180)
            link_ids[index] = link.link_id
            simulation.wait_until(lambda: count_links() == len(link_ids))
            simulation.advance_time(2)
        body = random.randbytes(body_bytes)
        session.send_packet(
            BackbonePacket(PacketType.DATA, link_ids[index], body, DestinationType.LINK, context)
        )
        simulation.advance_time(delay_s)
    simulation.advance_time(200)
    outcomes = simulation.runner.recorder.boundary.count_reply_outcomes()
    violations = simulation.create_report()["violations"]
    assert len(violations) == outcomes.get("dropped", 0)
    limited_count = gateway.get_node_status()["backbone"]["drops"]["rate_limited"]
    return limited_count, outcomes.get("stranger_link_control", 0), len(violations)


def inject_link_drops(monkeypatch, context):
    receive_packet = InboundForwarder._receive_link_packet

    def receive_or_drop(self, packet, entry, now_s):
        is_dropped = packet.context == context
        return Verdict.RATE_LIMITED if is_dropped else receive_packet(self, packet, entry, now_s)

    monkeypatch.setattr(InboundForwarder, "_receive_link_packet", receive_or_drop)


def test_identification_on_a_strangers_second_link_may_be_dropped():
    assert run_links(STOCK_PACKETS) == (1, 1, 0)


def test_identification_on_a_strangers_first_link_must_pass(monkeypatch):
    inject_link_drops(monkeypatch, Context.LINK_IDENTIFY)
    assert run_links(STOCK_PACKETS[3:]) == (1, 0, 1)


def test_identification_must_pass_after_a_contact(monkeypatch):
    inject_link_drops(monkeypatch, Context.LINK_IDENTIFY)
    assert run_links(STOCK_PACKETS, has_contact=True) == (1, 0, 1)


def test_strangers_message_must_pass_beyond_half_of_the_burst(monkeypatch):
    monkeypatch.setattr(inbound, "_OPTIONAL_LINK_CONTEXTS", [Context.NONE])
    assert run_links([*STOCK_PACKETS[:-1], (1, Context.NONE, 208, 0)]) == (1, 0, 1)


def test_dropped_control_packets_excuse_no_later_one(monkeypatch):
    inject_link_drops(monkeypatch, Context.LINK_IDENTIFY)
    assert run_links([(0, Context.LINK_IDENTIFY, 192, 1)] * 6) == (6, 0, 6)
