"""Gateways share their mesh time over the backbone."""

from ridgemesh.radio.beacon import parse_beacon
from support.busy_district import create_scheduled_district, run_traffic
from support.simulation import create_simulation
from support.traffic import list_transmissions

from ridgemesh.radio.frame import ControlType, parse_frame


def list_beacons(simulation, gateway):
    frames = (parse_frame(item.frame) for item in list_transmissions(simulation))
    return [
        parse_beacon(frame.controls[ControlType.BEACON])
        for frame in frames
        if frame.sender == gateway.host.membership.short_address and ControlType.BEACON in frame.controls
    ]


def test_gateways_out_of_radio_range_join_one_timebase():
    simulation = create_simulation(gateway_count=3, startup_s=400)
    assert len({list_beacons(simulation, gateway)[-1].timebase_id for gateway in simulation.gateways}) == 1


def test_first_beacon_after_a_restart_continues_the_schedule():
    simulation = create_scheduled_district()
    gateway = simulation.gateways[0]
    earlier = list_beacons(simulation, gateway)
    simulation.apply_event("crash", node=gateway, duration_s=5, disk="empty")
    run_traffic(simulation, 60)
    beacon = list_beacons(simulation, gateway)[len(earlier)]
    assert (beacon.timebase_id, beacon.has_uplink, beacon.is_scheduled) == (
        earlier[-1].timebase_id,
        True,
        True,
    )
