"""A flooded handheld opens an identified link, on which a contacted outsider's replies arrive."""

import pytest
from support.simulation import create_simulation
from support.traffic import assert_delivered, inject_packet, reboot_nodes

from ridgemesh.backbone.packet import BackbonePacket, PacketType


def start_flood(simulation, kind="data", rate_per_s=1):
    simulation.apply_event(
        "backbone_flood", kind=kind, rate_per_s=rate_per_s, duration_s=9000, target="handheld0"
    )


def count_links(simulation):
    return simulation.gateways[0].get_node_status()["whitelist"]["links"]["count"]


@pytest.mark.slow
@pytest.mark.parametrize(("kind", "rate_per_s"), [("data", 1), ("data", 50), ("link_request", 1)])
@pytest.mark.parametrize("is_flood_first", [False, True])
def test_replies_are_on_time_under_a_targeted_flood(kind, rate_per_s, is_flood_first):
    simulation = create_simulation(outsider_count=1)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    if is_flood_first:
        start_flood(simulation, kind, rate_per_s)
        simulation.advance_time(400)
    assert_delivered(simulation, handheld, outsider)
    if not is_flood_first:
        start_flood(simulation, kind, rate_per_s)
    for index in range(14):
        simulation.advance_time(15)
        outsider.send_text(handheld.address, f"The road is open up to km {index}")
    simulation.advance_time(120)
    report = simulation.create_report()
    assert (report["messages"]["delivered"], report["on_time_share"], report["violations"]) == (15, 1, [])


@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(1, 6), 23, 174, 199])
def test_reply_link_is_ready_30_s_after_its_request(seed):
    simulation = create_simulation(seed, handheld_count=1, outsider_count=1)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    start_flood(simulation, rate_per_s=50)
    simulation.wait_until(lambda: count_links(simulation) == 1)
    links, public_key = (
        outsider.node.messenger._outsiders._links,
        handheld.node.messenger.context.identity.public_key,
    )
    simulation.wait_until(lambda: links.find_reply_link(public_key), timeout_s=30)


@pytest.mark.slow
def test_reply_link_is_replaced_after_a_gateway_restart_and_ends_with_the_contact():
    simulation = create_simulation(outsider_count=1, relay_count=1)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    contacted_at_s = simulation.scheduler.now_s
    simulation.advance_time(100)
    assert count_links(simulation) == 0
    start_flood(simulation, rate_per_s=20)
    simulation.advance_time(100)
    assert count_links(simulation) == 1
    reboot_nodes(simulation, simulation.gateways)
    assert_delivered(simulation, outsider, handheld, timeout_s=360)
    simulation.scheduler.run_until(contacted_at_s + 29 * 60)
    assert_delivered(simulation, outsider, handheld)
    simulation.advance_time(600)
    assert count_links(simulation) == 0
    simulation.assert_promises_kept()


def test_spare_airtime_returns_after_a_flood():
    simulation = create_simulation(outsider_count=1)
    gateway, handheld = simulation.gateways[0], simulation.handhelds[0]
    assert_delivered(simulation, handheld, simulation.outsiders[0])
    simulation.apply_event("backbone_flood", kind="data", rate_per_s=20, duration_s=60, target=handheld)
    simulation.advance_time(180)
    limited_count = gateway.get_node_status()["backbone"]["drops"]["rate_limited"]
    for index in range(3):
        inject_packet(
            simulation, gateway, BackbonePacket(PacketType.DATA, handheld.address, bytes([index]) * 400)
        )
        simulation.advance_time(5)
    assert gateway.get_node_status()["backbone"]["drops"]["rate_limited"] == limited_count > 0
