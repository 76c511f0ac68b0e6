"""Generated districts in which some handhelds have no relay, or are often off. Builders return scenarios."""

from dataclasses import replace

from field_cases.districts import has_endpoint
from field_cases.events import COORDINATOR, add_events, create_fault, create_move, create_sos, create_text
from field_cases.topology import list_node_links
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.terrain import create_link
from ridgemesh.testbed.scenario.uplinks import list_names

COVERAGES = "one_in_range", "none_in_range"
OUT_OF_COVERAGE_S = 3600
SHIFT_S = 900


def build_out_of_coverage(options: GeneratorOptions) -> JsonObject:
    """Take a fifth of the teams away from the relays for an hour. Nobody walks.

    In every second one, the first member keeps its links. Each has an SOS and an order, with labels such as
    `one_in_range/sos` and `none_in_range/order`.
    """
    options = replace(options, field=False, fading=options.has_fading, duration=OUT_OF_COVERAGE_S)
    document, random = generate_scenario(options), create_random(options.seed, "out of coverage")
    scenario, handhelds, size = parse_scenario(document), list_names(document, "handheld"), options.team_size
    teams = [handhelds[index : index + size] for index in range(0, len(handhelds) - size + 1, size)]
    events = []
    for index, team in enumerate(random.sample(teams, max(len(teams) // 5, 2))):
        coverage, at_s = COVERAGES[index % 2], options.warmup + 300 + 30 * index
        for name in team[coverage == "one_in_range" :]:
            team_links = [create_link(name, other, 20) for other in team if other != name]
            events.append(create_move(options.warmup, name, team_links))
            events.append(
                create_move(options.warmup + OUT_OF_COVERAGE_S, name, list_node_links(scenario, name, 0))
            )
        events.append(create_sos(at_s, team[1], f"{coverage}/sos"))
        events.append(create_text(random, at_s + 300, COORDINATOR, team[-1], label=f"{coverage}/order"))
    return add_events(document, events)


def build_disjoint_shifts(options: GeneratorOptions) -> JsonObject:
    """Switch the two handhelds of some pairs on in turn. One sends a text with the label `never_both_on`."""
    options = replace(options, duration=4 * SHIFT_S)
    document, random = generate_scenario(options), create_random(options.seed, "disjoint shifts")
    names = random.sample(list_names(document, "handheld"), 2 * max(options.handhelds // 30, 1))
    document["events"] = [event for event in document["events"] if not has_endpoint(event, names)]
    events = []
    for index, (sender, recipient) in enumerate(zip(names[::2], names[1::2], strict=True)):
        start_s = options.warmup + 10 * index
        events.append(create_text(random, start_s + 60, sender, recipient, label="never_both_on"))
        for shift_index in range(5):
            name = sender if shift_index % 2 else recipient
            events.append(create_fault("crash", start_s + shift_index * SHIFT_S, name, SHIFT_S + 60))
    return add_events(document, events)
