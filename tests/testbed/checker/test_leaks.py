import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.wire.frame import TAG_BYTES, Frame, Hop, encode_frame
from ridgemesh.radio.wire.routing_items import Advertisement


@pytest.mark.parametrize("leaked_bytes", [b"", b"backbone data", b"backbone bytes"])
def test_gateway_without_an_uplink_may_send_only_a_link_report_of_its_own(leaked_bytes):
    radio = {"frequency_count": 8}
    simulation = create_simulation(links=create_chain("gateway0", "gateway1"), radio=radio)
    gateway, address = simulation.gateways[1], simulation.district.short_addresses["gateway1"]
    simulation.apply_event("uplink_outage", node=gateway, duration_s=600)
    simulation.wait_until(lambda: gateway.node.radio.parent, 300)
    if leaked_bytes:
        packet = Packet(PacketKind.PLAN, address, UPLINK_ADDRESS, leaked_bytes)
        assert gateway.node.radio.send_packet(packet, gateway.host.now_s)
        gateway.host.schedule_timer()
    simulation.advance_time(90)
    details = {violation["detail"] for violation in simulation.create_report()["violations"]}
    assert details == (
        {"transmitted a PLAN packet of its own that is no link report"} if leaked_bytes else set()
    )


def test_relay_counts_as_mentioned_only_where_an_upward_packet_names_it():
    links = create_chain("gateway0", "relay0") + create_chain("gateway1", "relay1", "relay2")
    simulation = create_simulation(links=links)
    addresses, modem = simulation.district.short_addresses, simulation.runner.medium.modems["relay0"]
    leaks = simulation.runner.recorder.boundary._gateways["gateway0"].leaks
    packet = Packet(PacketKind.HEALTH, addresses["relay0"], UPLINK_ADDRESS, b"")
    for name, is_upward in ("relay1", True), ("relay2", False):
        item = (
            packet if is_upward else packet._replace(source=UPLINK_ADDRESS, destination=addresses["gateway0"])
        )
        hop = Hop(item, addresses["gateway0" if is_upward else "relay1"], is_upward, addresses[name])
        frame = encode_frame(Frame(addresses["relay0"], [hop], advertisement=Advertisement()))
        modem.transmit_frame(frame + bytes(TAG_BYTES))
        simulation.advance_time(20)
        assert (addresses[name] in leaks.mentioned_short_addresses) == is_upward
