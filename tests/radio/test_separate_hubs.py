"""Routes to outsiders while gateways use hubs that are not connected."""

import pytest
from support.simulation import create_chain, create_simulation
from support.traffic import is_proven


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Outsiders' packets avoid the coordinator's hub."
)
def test_outsider_on_the_coordinators_hub_is_reached_beside_an_isolated_gateway():
    links = create_chain("gateway0", "handheld0", "relay0", "gateway1")
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    simulation.add_hub()
    simulation.runner.backbone.start_outage("gateway0")  # It alone fails over to the added hub.
    simulation.advance_time(500)
    handheld = simulation.handhelds[0]
    message_id = handheld.send_text(simulation.outsiders[0].address, "Send the helicopter", is_emergency=True)
    simulation.advance_time(600)
    assert is_proven(handheld, message_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A relay sends every packet to the post.")
def test_handheld_behind_a_relay_of_a_post_reaches_an_outsider():
    links = create_chain("gateway0", "relay0", "relay1", "gateway1") + create_chain("relay0", "handheld0")
    simulation = create_simulation(links=links, backbone={"announces_per_s": 0.1}, outsider_count=1)
    simulation.add_hub()
    for name in "gateway0", "outsider0":  # They fail over to the added hub.
        simulation.runner.backbone.start_outage(name)
    simulation.advance_time(500)
    handheld = simulation.handhelds[0]
    message_id = handheld.send_text(simulation.outsiders[0].address, "Send the helicopter", is_emergency=True)
    simulation.advance_time(600)
    assert is_proven(handheld, message_id)
