import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind


@pytest.mark.parametrize("leaked_bytes", [b"", b"backbone data", b"backbone bytes"])
def test_gateway_without_an_uplink_may_send_only_a_link_report_of_its_own(leaked_bytes):
    radio = {"frequency_count": 8, "plans_cells": True}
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
