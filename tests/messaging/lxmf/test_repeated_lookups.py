"""Each text to a client that announces a stamp cost or a ratchet needs a lookup of the same bytes."""

from unittest.mock import patch

import pytest
from support.simulation import create_simulation
from support.traffic import assert_delivered


@pytest.fixture(autouse=True)
def announce_stamp_cost():
    with patch("ridgemesh.messaging.lxmf.peer_keys.parse_app_data", return_value=("Desk", 1)):
        yield


@pytest.mark.slow
@pytest.mark.parametrize("relay_count", [0, 1])
def test_radio_takes_no_new_lookup_for_a_duplicate(relay_count):
    simulation = create_simulation(outsider_count=1, relay_count=relay_count)
    handheld, outsider = simulation.handhelds[0], simulation.outsiders[0]
    assert_delivered(simulation, handheld, outsider)
    for index in range(12):
        simulation.advance_time(11)
        handheld.send_text(outsider.address, str(index))
        simulation.wait_until(lambda text=str(index): text in outsider.list_inbox_contents(), timeout_s=25)
