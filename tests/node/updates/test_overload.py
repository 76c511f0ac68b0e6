"""The spread of a revocation on a channel that is several times overloaded."""

import pytest
from support.membership import revoke_node
from support.simulation import Simulation

from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario

UPDATES_CONTEND = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="update frames contend with the backlog, and back off"
)


@pytest.mark.slow
@pytest.mark.parametrize("load", [300, pytest.param(4000, marks=UPDATES_CONTEND)])
def test_revocation_reaches_every_relay_in_five_minutes(load):
    sizes = {"relays": 7, "gateways": 3, "handhelds": 30, "coordinators": 2, "outsiders": 0}
    options = GeneratorOptions(
        seed=7443, field=True, command=True, warmup=120, duration=900, load=load, **sizes
    )
    document = generate_scenario(options)
    document["backbone"] = document["backbone"] | {"destinations": 200, "announces_per_s": 0.1}
    document["events"] = [event for event in document["events"] if event["type"] != "announce_burst"]
    simulation = Simulation(parse_scenario(document))
    simulation.advance_time(400)
    revoke_node(simulation, simulation.handhelds[0])
    simulation.advance_time(300)
    assert [relay.host.membership.key_epoch for relay in simulation.relays] == [1] * 4
