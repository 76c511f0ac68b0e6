"""Gateways share their mesh time over the backbone."""

import pytest
from support.busy_district import create_busy_district, run_traffic
from support.simulation import create_simulation
from support.traffic import list_transmissions

from ridgemesh.radio.wire.frame import parse_frame


def list_beacon_frames(simulation, gateway):
    frames = (parse_frame(item.frame) for item in list_transmissions(simulation))
    return [
        frame for frame in frames if frame.sender == gateway.host.membership.short_address and frame.beacon
    ]


def test_gateways_out_of_radio_range_join_one_timebase():
    simulation = create_simulation(gateway_count=3, startup_s=400)
    frames = [list_beacon_frames(simulation, gateway)[-1] for gateway in simulation.gateways]
    assert len({frame.beacon.timebase_id for frame in frames}) == 1


@pytest.mark.slow
def test_first_beacon_after_a_restart_continues_the_timebase():
    simulation = create_busy_district()
    gateway = simulation.gateways[0]
    earlier = list_beacon_frames(simulation, gateway)
    simulation.apply_event("crash", node=gateway, duration_s=5, disk="empty")
    run_traffic(simulation, 60)
    frame = list_beacon_frames(simulation, gateway)[len(earlier)]
    assert frame.beacon.timebase_id == earlier[-1].beacon.timebase_id
    assert frame.advertisement.has_uplink
