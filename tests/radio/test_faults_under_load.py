"""Faults during steady traffic. The checker also reports timer spins and arena growth."""

from random import Random
from typing import get_args

import pytest
from support.busy_district import (
    ROUTERS,
    compute_on_time_share,
    create_busy_district,
    run_traffic,
    wait_until_proven,
)
from support.simulation import create_chain

from ridgemesh.testbed.scenario.schema import FloodKind


def create_fault(event_type, node, duration_s, **fields):
    return {"event_type": event_type, "node": node, "duration_s": duration_s, **fields}


def create_move(handheld, router):
    return {"event_type": "set_links", "node": handheld, "links": create_chain(handheld, router)}


def create_flood(kind, target):
    return {
        "event_type": "backbone_flood",
        "kind": kind,
        "rate_per_s": 3,
        "duration_s": 100,
        "target": target,
    }


FAULTS = {
    "gateway_restart": [create_fault("crash", "gateway0", 5, disk="keep")],
    "gateway_empty_disk": [create_fault("crash", "gateway0", 5, disk="empty")],
    "gateway_pause": [create_fault("pause", "gateway0", 60)],
    "gateway_death": [
        create_fault("crash", "gateway1", 80000, disk="keep"),
        *(create_move(f"handheld{index}", "relay1") for index in range(21, 24)),
    ],
    "silent_uplink": [create_fault("uplink_outage", "gateway0", 200)],
    "no_uplink": [create_fault("uplink_outage", name, 200) for name in ("gateway0", "gateway1")],
    "relay_restart": [create_fault("crash", "relay0", 5, disk="empty")],
    "relay_crash": [create_fault("crash", "relay0", 200, disk="keep")],
    "relay_pause": [create_fault("pause", "relay0", 60)],
    "team_move": [create_move(f"handheld{index}", "relay1") for index in range(4)],
    "targeted_flood": [create_flood(kind, "handheld12") for kind in get_args(FloodKind)],
}
QUICK_FAULT = "gateway_empty_disk"


def assert_recovery(simulation):
    """Traffic continues, so that an idle channel cannot be what clears a stall."""
    run_traffic(simulation, 720, 350)
    records = run_traffic(simulation, 300, 350)
    wait_until_proven(simulation, 300)
    assert compute_on_time_share(records) >= 0.9


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[pytest.mark.slow] * (name != QUICK_FAULT)) for name in FAULTS]
)
def test_busy_district_recovers_from_fault(name):
    simulation = create_busy_district()
    for fault in FAULTS[name]:
        simulation.apply_event(**fault)
    assert_recovery(simulation)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 61))
def test_busy_district_recovers_from_random_faults(seed):
    random = Random(seed)
    simulation = create_busy_district(seed)
    for _ in range(8):
        handheld, gateway = random.choice(simulation.handhelds).name, random.choice(simulation.gateways).name
        router, duration_s = random.choice(ROUTERS), random.choice([1, 5, 30, 100])
        faults = [
            create_fault("crash", router, duration_s, disk=random.choice(["keep", "empty"])),
            create_fault("crash", handheld, duration_s, disk="keep"),
            create_fault("pause", random.choice([router, handheld]), duration_s),
            create_fault("uplink_outage", gateway, duration_s),
            create_move(handheld, router),
            create_flood(random.choice(get_args(FloodKind)), handheld),
        ]
        simulation.apply_event(**random.choice(faults))
        run_traffic(simulation, random.uniform(1, 120), 400)
    assert_recovery(simulation)
