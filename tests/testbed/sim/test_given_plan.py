from dataclasses import replace

from ridgemesh.node.config import ROUTER_ROLES
from ridgemesh.testbed.scenario.district import create_district
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import SetLinksEvent, parse_scenario
from ridgemesh.testbed.sim.given_plan import create_given_plan, get_installation_s
from ridgemesh.testbed.sim.medium import RadioLink


def test_plan_follows_earlier_moves_and_anticipates_no_later_one():
    options = GeneratorOptions(
        seed=825, relays=5, gateways=2, handhelds=12, outsiders=0, duration=60, frequencies=8
    )
    scenario = parse_scenario(generate_scenario(options))
    addresses = create_district(scenario).short_addresses
    relays, handheld = scenario.get_names(*ROUTER_ROLES), scenario.links[-1].b
    installation_s = get_installation_s(scenario)
    for relay in relays[:2]:
        moves = [
            SetLinksEvent(0, installation_s + delay_s, handheld, [RadioLink(handheld, name, 9, 0)])
            for delay_s, name in [(-1, relay), (1, relays[2])]
        ]
        plan = create_given_plan(replace(scenario, events=moves), addresses, 900)
        assert plan.shares.keys() == {addresses[name] for name in relays}
        assert plan.cells[addresses[handheld]] == addresses[relay]
