"""Nodes that have lost their state return to a hub that still has their paths."""

import pytest
from support.gateway_rig import create_attached_rig

from ridgemesh.radio.translation import sign_announce
from ridgemesh.testbed.sim.flash import SimulatedFlash

SIGNS_OLD_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a hub ignores an older announce"
)


@pytest.mark.parametrize("previous_clock_error_s", [0, pytest.param(86_400, marks=SIGNS_OLD_TIME)])
def test_wiped_handheld_takes_its_path_from_a_wiped_gateway(previous_clock_error_s):
    rig, old_gateway, _ = create_attached_rig(gateway_count=2)
    handheld = rig.handhelds[1]
    old_gateway.attach_handheld(handheld, sends_announce=False)
    emission_time_s = int(rig.now_s) + previous_clock_error_s
    old_gateway.deliver_payload(handheld, sign_announce(rig.identities[handheld], None, emission_time_s))
    rig.advance_time(30)
    for gateway in rig.gateways:
        gateway.crash_node()
        gateway.flash = SimulatedFlash()
        gateway.start_node()
    rig.advance_time(30)
    rig.announced_handhelds.clear()
    rig.gateways[1].attach_handheld(handheld)
    rig.advance_time(600)
    rig.assert_reachable_by_outsider(handheld)
