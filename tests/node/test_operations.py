"""Health reports and explanations of a gateway's filter, in simulated districts."""

import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.node.health.replicator import REQUEST_INTERVAL_S
from ridgemesh.node.health.report import RELAY_INTERVAL_MAX_S


@pytest.mark.slow
def test_coordinator_sees_reports_a_lost_uplink_and_a_silent_relay():
    links = create_chain("gateway1", "gateway0", "relay0", "relay1", "handheld0")
    simulation = create_simulation(
        links=links, startup_s=RELAY_INTERVAL_MAX_S + 60, backbone={"announces_per_s": 0.1}
    )
    (base,) = simulation.coordinators

    def read_field(name):
        return {
            record["call_sign"]: record[name] for record in base.node.list_health_records(base.host.now_s)
        }

    assert set(read_field("state").values()) == {"up"}
    report = read_field("report")["relay1"]
    assert (report["gateway"], report["parent"], report["handheld_count"]) == ("gateway0", "relay0", 1)

    simulation.crash_node(simulation.nodes["relay1"])
    simulation.apply_event("uplink_outage", node="gateway1", duration_s=3600)
    simulation.advance_time(2.5 * RELAY_INTERVAL_MAX_S)
    assert read_field("state") == {
        "gateway0": "up",
        "gateway1": "no_uplink",
        "relay0": "up",
        "relay1": "silent",
    }
    simulation.assert_promises_kept()


def test_gateway_explains_an_address_before_a_mention_after_it_and_at_its_expiry():
    simulation = create_simulation(gateway_count=2, backbone={"announces_per_s": 0.1})
    gateway, (local, distant), (base,) = simulation.gateways[0], simulation.handhelds, simulation.coordinators

    def explain_node(node):
        return gateway.node.explain_admission(node.address, gateway.host.now_s)

    assert [explain_node(node)["is_admitted"] for node in (gateway, local, distant, base)] == [
        True,
        True,
        False,
        False,
    ]
    local.send_text(base.address, "Segment 3 clear")
    simulation.wait_until(lambda: explain_node(base).get("table") == "remote")
    simulation.advance_time(explain_node(base)["expires_in_s"] - 2)
    assert explain_node(base)["is_admitted"]
    simulation.advance_time(4)
    assert not explain_node(base)["is_admitted"]


def test_coordinator_beyond_the_collectors_gets_a_snapshot_from_a_running_one(monkeypatch):
    monkeypatch.setattr("ridgemesh.node.health.replicator.COLLECTOR_COUNT", 2)
    simulation = create_simulation(gateway_count=2, coordinator_count=3, backbone={"announces_per_s": 0.1})
    *collectors, viewer = sorted(simulation.coordinators, key=lambda node: node.host.membership.short_address)

    def read_states():
        return {row["call_sign"]: row["state"] for row in viewer.node.list_health_records(viewer.host.now_s)}

    simulation.crash_node(simulation.nodes["gateway1"])
    for collector in collectors:
        simulation.advance_time(300)
        simulation.apply_event("pause", node=collector.name, duration_s=30)
        assert set(read_states().values()) == {"unknown"}
        simulation.advance_time(REQUEST_INTERVAL_S + 1)
        read_states()
        simulation.advance_time(1)
        assert read_states() == {"gateway0": "up", "gateway1": "silent"}
