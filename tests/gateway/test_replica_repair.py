"""Replicas that are stale, incomplete or damaged."""

from support.gateway_rig import LATENCY_S, create_attached_rig


def move_handheld(rig, handheld, gateway):
    gateway.attach_handheld(handheld)
    rig.advance_time(12)


def restart_gateway(rig, gateway):
    gateway.crash_node()
    gateway.start_node()
    rig.advance_time(12)


def test_stale_replica_does_not_detach_a_handheld():
    rig, gateway, handheld = create_attached_rig(gateway_count=4)
    rig.gateways[1].crash_node()  # The last gateway takes over its replica.
    move_handheld(rig, handheld, rig.gateways[2])
    restart_gateway(rig, rig.gateways[1])
    move_handheld(rig, handheld, gateway)
    restart_gateway(rig, gateway)
    assert gateway.boundary.get_status()["handhelds"]["attached"] == 1
    rig.assert_reachable_by_outsider(handheld)


def test_stale_replica_that_arrives_after_the_survey_is_corrected_at_once():
    rig, gateway, handheld = create_attached_rig(gateway_count=4)
    rig.gateways[1].crash_node()
    move_handheld(rig, handheld, rig.gateways[2])
    restart_gateway(rig, gateway)
    rig.gateways[1].start_node()
    attached_s = 0
    for _ in range(150):
        rig.advance_time(LATENCY_S)
        attached_s += LATENCY_S * gateway.boundary.get_status()["handhelds"]["attached"]
    assert attached_s < 1
    rig.assert_reachable_by_outsider(handheld)
