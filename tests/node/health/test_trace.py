"""Traces from a coordinator, in a simulated district."""

import pytest
from support.simulation import create_chain, create_simulation

from ridgemesh.core.errors import InputError


@pytest.fixture
def simulation():
    links = create_chain("gateway0", "relay0", margin_db=25) + create_chain("relay0", "relay1", margin_db=20)
    links += create_chain("relay1", "handheld0", margin_db=14) + create_chain("handheld1", "handheld2")
    return create_simulation(links=links, gateway_count=2, startup_s=300, backbone={"announces_per_s": 0.1})


def run_trace(simulation, name):
    (base,) = simulation.coordinators
    base.node.start_trace(simulation.nodes[name].address, base.host.now_s)
    simulation.wait_until(lambda: base.node.list_traces(base.host.now_s)[0]["state"] != "pending")
    return base.node.list_traces(base.host.now_s)[0]


def test_trace_gives_the_route_margins_and_battery_of_each_role(simulation):
    simulation.runner.medium.modems["handheld0"].readings = {"battery_voltage_v": 3.9}
    expected_hops = [("gateway0", None), ("relay0", 25), ("relay1", 20), ("handheld0", 14)]
    for index, (name, _) in enumerate(expected_hops):
        trace = run_trace(simulation, name)
        assert trace["state"] == "answered"
        assert [(hop["call_sign"], hop["margin_db"]) for hop in trace["hops"]] == expected_hops[: index + 1]
    assert trace["answer"]["report"]["battery_voltage_v"] == 3.9 and trace["answer"]["round_trip_s"] > 1
    simulation.assert_promises_kept()


def test_trace_tells_a_stopped_handheld_from_one_that_never_joined(simulation):
    simulation.crash_node(simulation.nodes["handheld0"])
    trace = run_trace(simulation, "handheld0")
    assert (trace["state"], trace["hops"][-2]["call_sign"]) == ("no_answer", "relay1")
    assert run_trace(simulation, "handheld1")["state"] == "no_route"
    simulation.assert_promises_kept()


def test_trace_is_refused_beyond_three_pending_or_for_a_coordinator(simulation):
    (base,) = simulation.coordinators
    with pytest.raises(InputError, match="must be a handheld, relay or gateway"):
        base.node.start_trace(base.address, base.host.now_s)
    for node in simulation.handhelds * 2:
        base.node.start_trace(node.address, base.host.now_s)
    with pytest.raises(InputError, match="3 traces are pending"):
        base.node.start_trace(simulation.relays[0].address, base.host.now_s)
