"""P3 is judged from a measurement of each node, not from the size of its arena."""

import pytest
from support.simulation import create_simulation

from ridgemesh.crypto.roster import Role
from ridgemesh.node import gateway
from ridgemesh.node.factory import create_node
from ridgemesh.testbed.checker.state import ITEM_COUNT_MAX, OBJECT_BYTES_MAX


@pytest.mark.parametrize("owner", [None, gateway.GatewayNode, gateway], ids=["instance", "class", "module"])
@pytest.mark.parametrize("megabyte", [bytearray(1 << 20), [None] * (1 << 17)], ids=["buffer", "list"])
def test_gateway_that_takes_a_megabyte_at_boot_breaks_p3(monkeypatch, owner, megabyte):
    def create_oversized_node(context, now_s):
        node = create_node(context, now_s)
        if context.role is Role.GATEWAY:
            monkeypatch.setattr(owner or node, "cache", megabyte, raising=False)
        return node

    simulation = create_simulation(relay_count=1, node_factory=create_oversized_node, startup_s=1)
    violations = simulation.create_report()["violations"]
    assert [(violation["promise"], violation["node"]) for violation in violations] == [("P3", "gateway0")]


@pytest.mark.parametrize(("role", "name"), [(Role.GATEWAY, "gateway0"), (Role.RELAY, "relay0")])
@pytest.mark.parametrize(
    "table",
    [{address: address + 1000 for address in range(1000, 1100)}, [0] * 128, "x" * 1200, 1 << 10_000],
    ids=["100 routes", "list", "string", "bitmap"],
)
def test_table_outside_the_arena_breaks_p3(role, name, table):
    def create_oversized_node(context, now_s):
        node = create_node(context, now_s)
        if context.role is role:
            node.cache = table
        return node

    simulation = create_simulation(relay_count=1, node_factory=create_oversized_node, startup_s=1)
    violations = simulation.create_report()["violations"]
    assert [(violation["promise"], violation["node"]) for violation in violations] == [("P3", name)]


def test_routers_keep_a_margin_below_the_limits():
    """A loaded district adds about 1,400 bytes to this measurement, and a real process about 770."""
    simulation = create_simulation(relay_count=1, radio={"frequency_count": 8})
    for node in simulation.gateways + simulation.relays:
        state, role = node.host.measure_status()["state"], node.host.role
        assert state["object_bytes"] <= OBJECT_BYTES_MAX[role] - 3000, role
        assert state["item_count"] <= ITEM_COUNT_MAX[role] - 10, role


def test_peak_state_bytes_follows_the_entries_in_use():
    small, large = (
        create_simulation(handheld_count=count, startup_s=300).create_report() for count in (1, 11)
    )
    assert 0 < small["peak_state_bytes"] <= large["peak_state_bytes"] - 10 * 16  # Ten more addresses.
    assert large["peak_state_bytes"] < large["allocated_state_bytes"] / 2
