"""Nodes that have lost their state return to a hub that still has their paths."""

import pytest
from support.gateway_rig import create_attached_rig
from support.simulation import create_chain, create_simulation

from ridgemesh.backbone.announce import create_announce
from ridgemesh.core import payloads
from ridgemesh.messaging.model import MessageStatus
from ridgemesh.testbed.sim.host import create_memory_database


@pytest.mark.parametrize(
    ("previous_clock_error_s", "wiped_gateway_count", "downtime_s"),
    [(0, 2, 30), (86_400, 2, 30), pytest.param(86_400, 0, 6 * 3600, marks=pytest.mark.slow)],
)
def test_wiped_handheld_takes_its_path_from_a_gateway_that_evicted_it(
    previous_clock_error_s, wiped_gateway_count, downtime_s
):
    links = create_chain("gateway0", "handheld0")
    simulation = create_simulation(
        links=links, gateway_count=2, outsider_count=1, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    (handheld,), (outsider,) = simulation.handhelds, simulation.outsiders
    handheld.host.utc_error_s = previous_clock_error_s
    simulation.advance_time(300)
    wiped_gateways = simulation.gateways[:wiped_gateway_count]
    for node in handheld, *wiped_gateways:
        simulation.crash_node(node, disk="empty")
    handheld.host.database, handheld.host.utc_error_s = create_memory_database(), 0
    simulation.apply_event("set_links", node=handheld, links=create_chain("handheld0", "gateway1"))
    for gateway in wiped_gateways:
        simulation.restart_node(gateway)
    simulation.advance_time(downtime_s)
    simulation.restart_node(handheld)
    simulation.advance_time(600)
    backbone = simulation.runner.backbone
    assert backbone.connections[backbone.hub.get_path_connection(handheld.address)].name == "gateway1"
    message_id = outsider.send_text(handheld.address, "Road is open")
    simulation.wait_until(lambda: outsider.get_status(message_id) is MessageStatus.RECEIVED, timeout_s=60)
    simulation.assert_promises_kept()


@pytest.mark.parametrize(
    ("app_data_bytes", "expected_type"), [(0, payloads.PathAnnounce), (500, payloads.PathResponse)]
)
def test_handheld_gets_its_own_announce_only_if_that_fits_the_radio(app_data_bytes, expected_type):
    rig, gateway, handheld = create_attached_rig(gateway_count=1)
    identity = rig.identities[handheld]
    gateway.deliver_payload(handheld, payloads.SenderLookup(identity.address))
    (packet,) = gateway.inject_packet(create_announce(identity, 1, bytes(app_data_bytes)).to_packet())
    assert type(payloads.parse_payload(packet)) is expected_type
