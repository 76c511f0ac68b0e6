"""An outsider's packet at a node that has restarted and has no routes yet."""

import pytest
from support.radio_mesh import create_settled_mesh
from support.simulation import create_simulation
from support.traffic import assert_delivered, reboot_nodes, wait_until_online

from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind


@pytest.mark.parametrize("chain", ["g0-h4", "g0-r1-r2-r3-h4"])
@pytest.mark.parametrize("is_allowance_spent", [False, True])
def test_restarted_gateway_keeps_the_packet_until_it_has_the_route(chain, is_allowance_spent):
    mesh = create_settled_mesh(chain, duration_s=900, loss=0)
    gateway, handheld = mesh["g0"], mesh["h4"]
    gateway.power_off()
    gateway.boot()
    packet = Packet(PacketKind.OUTSIDER_DATA, UPLINK_ADDRESS, handheld.short_address, bytes(100))
    assert gateway.send_packet(packet)
    mesh.advance_time(2)
    if is_allowance_spent:
        gateway.radio.stop_retries(packet)
    mesh.advance_time(240)
    assert packet in handheld.packets


def test_packets_for_an_absent_handheld_hold_no_other_message_back():
    mesh = create_settled_mesh("g0-h1 g0-h2", loss=0)
    for name in "g0", "h2":
        mesh[name].power_off()
    mesh["g0"].boot()
    for index in range(12):
        payload = bytes([index]) * 100
        mesh["g0"].send_packet(
            Packet(PacketKind.OUTSIDER_DATA, UPLINK_ADDRESS, mesh["h2"].short_address, payload)
        )
    mesh.advance_time(60)
    assert mesh.transfer_payload("h1", "g0", timeout_s=60)
    mesh.advance_time(300)
    assert mesh["g0"].radio.get_status(mesh["g0"].get_time_s())["packets_dropped"] == 12


# Seeds 14, 29 and 47 have many collisions. In seed 138, two frames of the gateway have the same id.
@pytest.mark.slow
@pytest.mark.parametrize("seed", [*range(3), 14, 29, 47, 138])
def test_replies_that_are_sent_once_reach_a_handheld_behind_relays_after_a_restart(seed):
    simulation = create_simulation(seed, relay_count=2, gateway_count=2, handheld_count=1, outsider_count=1)
    (handheld,), (outsider,), gateway = simulation.handhelds, simulation.outsiders, simulation.gateways[0]
    assert_delivered(simulation, handheld, outsider)
    simulation.advance_time(60)
    reboot_nodes(simulation, [gateway])
    wait_until_online(simulation, gateway)
    for index in range(3):
        outsider.send_text(handheld.address, f"Reply {index}: the road is closed at the bridge")
        simulation.advance_time(10)
    simulation.crash_node(outsider)
    simulation.wait_until(lambda: len(handheld.list_inbox_contents()) == 3, 180)


@pytest.mark.parametrize("seed", range(3))
def test_order_reaches_an_idle_handheld_of_a_large_roster_after_its_only_gateway_restarts(seed, monkeypatch):
    simulation = create_simulation(seed, handheld_count=1, startup_s=300)
    monkeypatch.setattr(
        "ridgemesh.radio.routing.handheld._UPDATE_WINDOW_PER_MEMBER_S", 200
    )  # As 600 members.
    reboot_nodes(simulation, simulation.gateways)
    wait_until_online(simulation, simulation.gateways[0])
    simulation.advance_time(5)
    assert_delivered(
        simulation, simulation.coordinators[0], simulation.handhelds[0], 40, priority="emergency"
    )
