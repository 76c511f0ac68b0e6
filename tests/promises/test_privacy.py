"""What the backbone can read under default settings."""

from dataclasses import replace

import pytest
from support.simulation import create_simulation

from ridgemesh.backbone.framing import FrameSplitter
from ridgemesh.backbone.packet import PacketType, parse_packet
from ridgemesh.core.errors import InputError
from ridgemesh.node.config_file import parse_config
from ridgemesh.node.factory import create_node


def record_uplink_packets(simulation):
    packets, observer = [], simulation.runner.recorder.boundary
    observer.record_uplink_packet = lambda name, packet, is_outbound: packets.append(packet)
    return packets


def record_hub_input(simulation):
    """Collect what every node sends to the hub, which includes all that the hub could pass on."""
    packets, hub = [], simulation.runner.backbone.hub
    receive_bytes = hub.receive_bytes

    def record_bytes(connection_id, data, now_s):
        packets.extend(map(parse_packet, FrameSplitter().split_packets(data)))
        receive_bytes(connection_id, data, now_s)

    hub.receive_bytes = record_bytes
    return packets


@pytest.mark.parametrize("options", [{}, {"is_call_sign_public": True}])
def test_call_sign_is_announced_only_after_opting_in(options):
    simulation = create_simulation(
        startup_s=0, node_factory=lambda context, now_s: create_node(replace(context, **options), now_s)
    )
    packets = record_hub_input(simulation)
    simulation.advance_time(300)
    announces = {packet.destination for packet in packets if packet.packet_type is PacketType.ANNOUNCE}
    for node in simulation.handhelds + simulation.coordinators:
        assert node.address in announces
        assert any(node.name.encode() in packet.body for packet in packets) == bool(options)


def test_opting_in_requires_a_boolean():
    text = 'format = 1\nrole = "coordinator"\n[backbone]\nhubs = "127.0.0.1:1"\n'
    assert not parse_config(text).is_call_sign_public
    assert parse_config(text + "is_call_sign_public = true").is_call_sign_public
    with pytest.raises(InputError, match="is 'false', expected true or false"):
        parse_config(text + 'is_call_sign_public = "false"')


def test_packets_for_an_outsider_share_no_bytes_with_each_other_or_the_sender_key():
    simulation = create_simulation(outsider_count=1)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    packets = record_uplink_packets(simulation)
    message_ids = [handheld.send_text(outsider.address, "Copy") for _ in range(3)]
    simulation.wait_until(lambda: set(map(handheld.get_status, message_ids)) == {"received"}, 900)
    bodies = {
        p.body for p in packets if (p.packet_type, p.destination) == (PacketType.DATA, outsider.address)
    }
    assert len(bodies) >= 3
    bodies |= {simulation.district.identities[handheld.name].public_key, handheld.address}
    substrings = [body[offset : offset + 8] for body in bodies for offset in range(len(body) - 7)]
    assert len(set(substrings)) == len(substrings)
