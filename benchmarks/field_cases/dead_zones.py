"""Generated districts in which some handhelds have no relay, or are often off. Builders return scenarios."""

from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import replace
from functools import partial
from statistics import fmean, median

from field_cases.districts import has_endpoint
from field_cases.events import (
    COORDINATOR,
    add_events,
    create_fault,
    create_move,
    create_sos,
    create_text,
    label_sends,
)
from field_cases.figures import Sample
from field_cases.runs import RunResult
from field_cases.topology import list_node_links
from ridgemesh.messaging.model import DEFAULT_EXPIRY_S
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, create_send, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.terrain import compute_coordinates, create_link
from ridgemesh.testbed.scenario.uplinks import list_names

COVERAGES = "one_in_range", "none_in_range"
OUT_OF_COVERAGE_S = 3600
SHIFT_S = 900
TEAM_MARGIN_DB = 15
CANYON_DEPTHS = "one", "two"
CARRY_DURATIONS_S = {"sos": 720, "text": 1020}
CARRIER_RUN_S = 2400
ABSENCE_S, RETURN_RUN_S = 3 * 3600, 3000
RETURN_LABELS = "sos", "text", "fix"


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


class _District:
    """A generated district in which nobody walks, and a builder of its further events."""

    def __init__(self, options: GeneratorOptions, duration_s: int, purpose: str) -> None:
        options = replace(options, field=False, fading=options.has_fading, duration=duration_s)
        self.document, self.random = generate_scenario(options), create_random(options.seed, purpose)
        self.events: list[JsonObject] = []
        self._scenario = parse_scenario(self.document)
        self.handhelds, size = list_names(self.document, "handheld"), options.team_size
        self.teams = [self.handhelds[i : i + size] for i in range(0, len(self.handhelds) - size + 1, size)]

    def sample_teams(self, share: float) -> list[list[str]]:
        return self.random.sample(self.teams, max(round(share * len(self.teams)), 2))

    def isolate_handheld(self, at_s: float, name: str, neighbors: Iterable[str]) -> None:
        links = [create_link(name, other, TEAM_MARGIN_DB) for other in neighbors if other != name]
        self.events.append(create_move(at_s, name, links))

    def restore_handheld(self, at_s: float, name: str, absent_names: Container[str] = ()) -> None:
        links = [link for link in list_node_links(self._scenario, name, 0) if link[1] not in absent_names]
        self.events.append(create_move(at_s, name, links))

    def remove_traffic(self, is_removed: Callable[[JsonObject], bool]) -> None:
        self.document["events"] = [
            e for e in self.document["events"] if e["type"] != "send" or not is_removed(e)
        ]


def build_canyons(options: GeneratorOptions) -> JsonObject:
    """Put a fifth of the teams in canyons from the start. The first member of each stays on the rim.

    In every second team, only the second member hears the rim. The messages between the hidden members and
    other members have the labels `one` and `two`, for the number of handhelds between. Each team also has an
    SOS, with the label `sos`, and four further texts. Hidden members exchange nothing with outsiders.
    """
    district, labels = _District(options, options.duration, "canyons"), {}
    random = district.random
    for index, team in enumerate(district.sample_teams(0.2)):
        depth = 1 + index % 2
        for name in team[depth:]:
            district.isolate_handheld(0, name, team[depth - 1 :])
        if depth == 2:
            district.isolate_handheld(0, team[1], team)
        labels |= {name: CANYON_DEPTHS[min(rank, depth) - 1] for rank, name in enumerate(team) if rank}
        times_s = [options.warmup + random.uniform(0, options.duration) for _ in range(5)]
        district.events.append(create_sos(times_s.pop(), team[-1]))
        for at_s, other in zip(times_s, [COORDINATOR, random.choice(district.handhelds)] * 2, strict=True):
            if other not in team:
                district.events.append(create_text(random, at_s, *random.sample([other, team[-2]], 2)))
    outsiders = list_names(district.document, "outsider")
    district.remove_traffic(lambda event: has_endpoint(event, labels) and has_endpoint(event, outsiders))
    document = add_events(district.document, district.events)
    for label in CANYON_DEPTHS:
        names = {name for name, depth in labels.items() if depth == label}
        document = label_sends(document, label, partial(has_endpoint, names=names))
    return document


def build_carriers(options: GeneratorOptions) -> JsonObject:
    """Take a tenth of the teams out of range. Each writes an SOS and four texts, which a carrier takes out.

    The carrier is a teammate or, in every second team, a stranger who stays for five minutes. It walks for
    five minutes without any link, and has its relays back `CARRY_DURATIONS_S[label]` after each message.
    Ten minutes later it returns to the team, with the proofs and an order that has the label `order`.
    """
    district = _District(options, CARRIER_RUN_S, "carriers")
    random, teams = district.random, district.sample_teams(0.1)
    hidden = {name for team in teams for name in team}
    strangers = random.sample([name for name in district.handhelds if name not in hidden], len(teams))
    district.remove_traffic(lambda event: has_endpoint(event, {*hidden, *strangers}))
    for index, (team, stranger) in enumerate(zip(teams, strangers, strict=True)):
        arrival_s = options.warmup + 1200 + random.uniform(0, 300)
        for name in team:
            district.isolate_handheld(options.warmup - 600, name, team)
        carrier = stranger if index % 2 else team[0]
        if index % 2:
            district.isolate_handheld(options.warmup - 600, carrier, ())
            district.isolate_handheld(arrival_s - 600, carrier, team)
        district.events.append(create_sos(arrival_s - CARRY_DURATIONS_S["sos"], team[1]))
        for name in team[-4:]:
            at_s = arrival_s - CARRY_DURATIONS_S["text"]
            district.events.append(create_text(random, at_s, name, COORDINATOR, label="text"))
        district.isolate_handheld(arrival_s - 300, carrier, ())
        district.restore_handheld(arrival_s, carrier, {*hidden, *strangers})
        district.events.append(create_text(random, arrival_s + 300, COORDINATOR, team[-1], label="order"))
        district.isolate_handheld(arrival_s + 600, carrier, team)
    return add_events(district.document, district.events)


def build_return(options: GeneratorOptions) -> JsonObject:
    """Take a tenth of the teams out of range for three hours, and bring them back within one minute.

    Each member has a fix every ten minutes and two texts, with the default expiry, and each team an SOS.
    The labels are `fix`, `text` and `sos`. Other traffic starts a quarter of an hour before the return.
    """
    district = _District(options, ABSENCE_S + RETURN_RUN_S, "return")
    random, teams, return_s = district.random, district.sample_teams(0.1), options.warmup + ABSENCE_S
    hidden = {name for team in teams for name in team}
    district.remove_traffic(lambda event: event["at_s"] < return_s - 900 or has_endpoint(event, hidden))
    for team in teams:
        at_s, fields = return_s + random.uniform(0, 60), {"expiry_s": DEFAULT_EXPIRY_S}
        district.events.append(create_sos(return_s - random.uniform(600, 3600), team[1]))
        for name in team:
            district.isolate_handheld(options.warmup, name, team)
            district.restore_handheld(at_s, name)
            for fix_s in range(options.warmup + random.randrange(60, 600), return_s, 600):
                location = compute_coordinates((random.uniform(0, 5), random.uniform(0, 5)))
                location |= {"altitude_m": 1800, "accuracy_m": 5}
                district.events.append(
                    create_send(fix_s, name, COORDINATOR, location=location, label="fix", **fields)
                )
            for _ in range(2):
                text_s = options.warmup + random.uniform(60, ABSENCE_S)
                district.events.append(create_text(random, text_s, name, COORDINATOR, label="text", **fields))
    return add_events(district.document, district.events)


def measure_carried_share(label: str, limit_s: float, runs: Sequence[RunResult]) -> Sample:
    """Return the share that was shown within `limit_s` of its carrier's arrival."""
    delays_s = _list_carried_delays_s(label, runs)
    return Sample(fmean(delay_s <= limit_s for delay_s in delays_s), len(delays_s))


def measure_slowest_carried_s(label: str, runs: Sequence[RunResult]) -> Sample:
    return Sample(max(_list_carried_delays_s(label, runs)))


def _list_carried_delays_s(label: str, runs: Sequence[RunResult]) -> list[float]:
    messages = (message for message in runs[0].messages if message.event.label == label)
    return [message.shown_at_s - message.event.at_s - CARRY_DURATIONS_S[label] for message in messages]


def measure_return_delay_s(label: str, runs: Sequence[RunResult]) -> Sample:
    """Return the median time from the first shown message of any returning handheld to those of `label`."""
    messages = [message for message in runs[0].messages if message.event.label in RETURN_LABELS]
    start_s = min(message.shown_at_s for message in messages)
    return Sample(
        median(message.shown_at_s - start_s for message in messages if message.event.label == label)
    )
