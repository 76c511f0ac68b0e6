import pytest
from support.simulation import create_chain, create_scenario_document

from ridgemesh.core.errors import InputError
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.uplinks import Topology


def test_relay_of_distant_handhelds_ranks_first():
    assert Topology(create_scenario_document(relay_count=3)).rank_uplink_sites() == [
        "relay2",
        "relay1",
        "relay0",
    ]


def test_relay_of_unreachable_handhelds_ranks_first():
    links = create_chain("gateway0", "relay0", "handheld0") + create_chain("relay1", "handheld1")
    assert Topology(create_scenario_document(links=links)).rank_uplink_sites()[0] == "relay1"


def test_extra_uplinks_change_only_the_roles_of_relays():
    district = {"relays": 6, "gateways": 1, "handhelds": 24, "load": 100}
    before, after = (generate_scenario(GeneratorOptions(extra_uplinks=n, **district)) for n in (0, 2))
    changes = [(a["role"], b["role"]) for a, b in zip(before["nodes"], after["nodes"], strict=True) if a != b]
    assert changes == [("relay", "gateway")] * 2
    assert after | {"nodes": before["nodes"]} == before
    with pytest.raises(InputError, match="extra_uplinks=6 exceeds the 5 relays"):
        generate_scenario(GeneratorOptions(extra_uplinks=6, **district))
