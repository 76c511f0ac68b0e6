"""Seeded district scenarios.

Capacity is defined on this generator's output, so the order of its random draws must not change.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass, field, fields
from itertools import accumulate, combinations, islice
from random import Random
from typing import Any

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.testbed.scenario.model import COMMAND_NAME, Scenario, parse_scenario
from ridgemesh.testbed.scenario.schema import FORMAT_VERSION
from ridgemesh.testbed.scenario.shapes import TeamMovement, load_prose
from ridgemesh.testbed.scenario.terrain import (
    CROWDS,
    HANDHELD_MAST_M,
    RELAY_LINK_MARGIN_DB_MIN,
    RELAY_MAST_M,
    Terrain,
    ValleyTerrain,
    compute_coordinates,
    create_link,
    generate_crowd_points,
    generate_handheld_points,
    generate_relay_points,
    iterate_nearby_pairs,
    list_valley_points,
    perturb_point,
    select_gateways,
)
from ridgemesh.testbed.scenario.texts import BASE_TEXTS, FIELD_TEXTS, generate_text
from ridgemesh.testbed.scenario.uplinks import add_best_uplinks, list_names
from ridgemesh.testbed.sim.fading import FIELD_FADING
from ridgemesh.testbed.sim.modems import MODEM_CLASSES

JsonObject = dict[str, Any]

DEFAULT_SETTINGS: JsonObject = {
    "expiry_s": 3600,
    "radio": {
        "bitrate_bps": 1000,
        "mtu_bytes": 500,
        "preamble_s": 0.16,
        "latency_s": 0.2,
        "jitter_s": 0.1,
        "capture_db": 6,
        "sense_delay_s": 0.03,
    },
    "backbone": {"destinations": 50000, "announces_per_s": 300, "latency_s": 0.08},
    "state_budget_bytes": 65536,
}

_LOCATION_SHARE = 0.58  # Of exchanges.
_MESSAGES_PER_EXCHANGE = 1.12  # 12% of exchanges draw a reply, and `load` counts every message.
_TEXT_BURST_S = 30


def _define_option(default: float | str, description: str, minimum: int | None = None) -> Any:
    return field(default=default, metadata={"description": description, "minimum": minimum})


@dataclass(frozen=True, slots=True)
class GeneratorOptions:
    """The options of `ridgemesh scenario`."""

    seed: int = _define_option(1, "Terrain, placement and traffic seed.")
    load: int = _define_option(4000, "Offered messages per hour.", 1)
    relays: int = _define_option(40, "Relay count, gateways included.", 1)
    gateways: int = _define_option(12, "Gateway count.", 0)
    extra_uplinks: int = _define_option(0, "Make gateways of this many more relays, at the best sites.", 0)
    handhelds: int = _define_option(600, "Handheld count.", 2)
    coordinators: int = _define_option(20, "Coordinator count.", 1)
    outsiders: int = _define_option(100, "Outsider count.", 0)
    warmup: int = _define_option(1800, "Seconds before measurement; traffic starts half-way.", 0)
    duration: int = _define_option(3600, "Measured seconds.", 0)
    drain: int = _define_option(600, "Seconds after the last send.", 0)
    dense: bool = _define_option(False, "Every relay hears every other relay.")
    crowd: str = _define_option(
        "",
        "Put two thirds of the handhelds in 150 km² around the first gateway ('area'), "
        "or half of them within a few km ('gateway') or 100 m ('staging') of it.",
    )
    faults: bool = _define_option(False, "Inject a fault every 240 s.")
    moves: bool = _define_option(False, "Every second team walks at 3 km/h.")
    fading: bool = _define_option(
        False, "Signal levels vary, interference adds up, transmissions start late."
    )
    field: bool = _define_option(False, "Both --moves and --fading.")
    command: bool = _define_option(False, "Messages go to and from `command` instead of named coordinators.")
    frequencies: int = _define_option(1, "The district's number of frequencies.", 1)
    given_plan: bool = _define_option(False, "The simulator gives the relays a plan of cells, at no airtime.")
    loss_block: int = _define_option(0, "Apply a link's loss to each block of this many bytes in a frame.", 0)
    duty_cycle: float = _define_option(100.0, "Each radio's airtime limit, in percent of any hour.")
    modem: str = _define_option("", f"Replace the radio model's modem with {' or '.join(MODEM_CLASSES)}.")
    uplink_kbps: float = _define_option(0.0, "Limit each gateway's and coordinator's uplink to this rate.", 0)
    uplink_round_trip: float = _define_option(0.0, "Give those uplinks this round trip to the hub, in s.", 0)
    chain_length: int = _define_option(0, "Put relays in valleys, this many in a row behind a gateway.", 0)
    team_size: int = _define_option(6, "Handhelds per team.", 1)
    moving_teams: int = _define_option(0, "Number of teams that walk at 4 km/h.", 0)
    trackers: bool = _define_option(False, "Every handheld sends its locations at one fixed interval.")
    prose: str = _define_option("", "Use model-written prose: 'all', or language codes such as de,ja.")
    text_burst: bool = _define_option(False, "A coordinator texts every handheld in 30 s, and each replies.")
    overload: float = _define_option(1.0, "Factor on the load at the start of the measured phase.", 1)
    overload_duration: int = _define_option(900, "Seconds that --overload lasts.", 0)

    def __post_init__(self) -> None:
        for option in fields(self):
            value, minimum = getattr(self, option.name), option.metadata["minimum"]
            if minimum is not None and not value >= minimum:
                raise InputError(f"{option.name}={value} is below the minimum of {minimum}")
        if not 0.1 <= self.duty_cycle <= 100:
            raise InputError(f"duty_cycle={self.duty_cycle} is not from 0.1 to 100 percent")
        if self.frequencies > FREQUENCY_COUNT_MAX:
            raise InputError(f"frequencies={self.frequencies} exceeds the maximum of {FREQUENCY_COUNT_MAX}")
        if self.modem and self.modem not in MODEM_CLASSES:
            raise InputError(f"modem={self.modem!r} is not one of {', '.join(MODEM_CLASSES)}")
        if self.crowd and self.crowd not in CROWDS:
            raise InputError(f"crowd={self.crowd!r} is not one of {', '.join(CROWDS)}")
        if self.gateways > self.relays:
            raise InputError(f"gateways={self.gateways} exceeds relays={self.relays}, which includes them")
        if self.faults and not self.gateways:
            raise InputError("faults requires at least one gateway, but gateways=0")
        if self.moving_teams and (self.moves or self.field):
            raise InputError(f"moving_teams={self.moving_teams} cannot be combined with moves or field")
        if self.overload > 100:
            raise InputError(f"overload={self.overload} exceeds the maximum of 100")
        if self.chain_length and self.relays > self.gateways * (self.chain_length + 1):
            raise InputError(
                f"relays={self.relays} do not fit gateways={self.gateways} "
                f"valleys with chain_length={self.chain_length}"
            )
        self.list_prose_texts()

    @property
    def has_fading(self) -> bool:
        return self.fading or self.field

    @property
    def crowd_size(self) -> int:
        """The number of handhelds in the crowd. They are the first ones, in whole teams."""
        share = CROWDS[self.crowd].handheld_share if self.crowd else 0
        return min(round(self.handhelds * share / self.team_size) * self.team_size, self.handhelds)

    def list_prose_texts(self) -> list[str]:
        prose = load_prose()
        languages = self.prose.lower().replace(",", " ").split()
        if languages == ["all"]:
            languages = list(prose)
        if not prose.keys() >= set(languages):
            raise InputError(f"prose={self.prose!r} is not 'all' or a list of {', '.join(prose)}")
        return [text for language in languages for text in prose[language]]


def create_send(at_s: float, sender: str, recipient: str, **content: Any) -> JsonObject:
    return {"at_s": round(at_s, 2), "type": "send", "from": sender, "to": recipient, **content}


class TrafficGenerator:
    """Draws messages and announce bursts. `generate_location(name, at_s)` returns a handheld's fix."""

    def __init__(
        self,
        options: GeneratorOptions,
        random: Random,
        handhelds: list[str],
        coordinators: list[str],
        outsiders: list[str],
        generate_location: Callable[[str, float], dict[str, float]],
    ) -> None:
        team_size = options.team_size
        self.teams = [handhelds[index : index + team_size] for index in range(0, len(handhelds), team_size)]
        self._options = options
        self._random = random
        self._handhelds = handhelds
        self._coordinators = coordinators
        self._outsiders = outsiders
        self._generate_location = generate_location
        self._end_s = options.warmup + options.duration

    def generate_events(self) -> list[JsonObject]:
        events = self._generate_sends()
        for event in [e for e in events if "text" in e and e["to"] in self._coordinators][::25]:
            event["priority"] = "emergency"
        events += [
            {"at_s": at_s, "type": "announce_burst", "count": 5000, "duration_s": 1}
            for at_s in range(self._options.warmup + 300, self._end_s, 900)
        ]
        return events

    def _get_exchange_rate_per_s(self, at_s: float) -> float:
        options = self._options
        factor = options.overload if 0 <= at_s - options.warmup < options.overload_duration else 1
        return factor * options.load / _MESSAGES_PER_EXCHANGE / 3600

    def _generate_tracker_sends(self, team_coordinators: list[str]) -> list[JsonObject]:
        """Return periodic locations at the rate of the random ones, with a random phase per handheld."""
        events = []
        for index, name in enumerate(self._handhelds):
            peer = team_coordinators[index // self._options.team_size]
            at_s = self._options.warmup / 2
            at_s += self._random.random() * self._get_tracker_interval_s(at_s)
            while at_s < self._end_s:
                events.append(create_send(at_s, name, peer, location=self._generate_location(name, at_s)))
                at_s += self._get_tracker_interval_s(at_s)
        return events

    def _get_tracker_interval_s(self, at_s: float) -> float:
        return len(self._handhelds) / (_LOCATION_SHARE * self._get_exchange_rate_per_s(at_s))

    def _generate_sends(self) -> list[JsonObject]:
        random, coordinators, names = self._random, self._coordinators, self._handhelds
        coordinator_weights = [1 / (rank + 1) for rank in range(len(coordinators))]
        team_coordinators = random.choices(coordinators, coordinator_weights, k=len(self.teams))
        sender_ranks = random.sample(range(len(names)), len(names))
        sender_weight_sums = list(accumulate(1 / (rank + 20) for rank in sender_ranks))
        events: list[JsonObject] = []

        def add_send(at_s: float, sender: str, recipient: str, **content: Any) -> None:
            if at_s < self._end_s:
                events.append(create_send(at_s, sender, recipient, **content))

        at_s = self._options.warmup / 2
        while (at_s := at_s + random.expovariate(self._get_exchange_rate_per_s(at_s))) < self._end_s:
            index = random.choices(range(len(names)), cum_weights=sender_weight_sums)[0]
            name, team_index, kind = names[index], index // self._options.team_size, random.random()
            peer = team_coordinators[team_index]
            if kind < _LOCATION_SHARE:
                add_send(at_s, name, peer, location=self._generate_location(name, at_s))
            elif kind < 0.82:
                if self._outsiders and kind < 0.61:
                    peer = random.choice(self._outsiders)
                elif kind >= 0.72:
                    peer = random.choices(coordinators, coordinator_weights)[0]
                add_send(at_s, name, peer, text=generate_text(random, FIELD_TEXTS))
                if random.random() < 0.5:
                    delay_s = min(20 + random.expovariate(1 / 150), 1700)
                    add_send(at_s + delay_s, peer, name, text=generate_text(random, BASE_TEXTS))
            elif kind < 0.90:
                add_send(at_s, peer, name, text=generate_text(random, BASE_TEXTS))
            else:
                pool = self.teams[team_index] if kind < 0.96 else names
                peers = [n for n in pool if n != name] or [n for n in names if n != name]
                add_send(at_s, name, random.choice(peers), text=generate_text(random, FIELD_TEXTS))
        if self._options.trackers:
            return [event for event in events if "text" in event] + self._generate_tracker_sends(
                team_coordinators
            )
        return events


class _Generator:
    def __init__(self, options: GeneratorOptions) -> None:
        self._options = options
        self._random = random = Random(options.seed)
        self._terrain = terrain = (ValleyTerrain if options.chain_length else Terrain)(random)
        if options.chain_length:
            relay_points = list_valley_points(options.relays, options.gateways, options.chain_length)
            gateway_indices = set(range(options.gateways))
        else:
            relay_points = generate_relay_points(random, terrain, options.relays)
            gateway_indices = select_gateways(relay_points, options.gateways)
        self._relays = {
            f"{'gateway' if index in gateway_indices else 'relay'}{index:02}": point
            for index, point in enumerate(relay_points)
        }
        handheld_points = generate_handheld_points(
            random, terrain, relay_points, options.handhelds, options.team_size
        )
        if options.crowd:
            center, crowd = relay_points[min(gateway_indices, default=0)], CROWDS[options.crowd]
            points = generate_crowd_points(random, terrain, relay_points, center, crowd, options.team_size)
            handheld_points[: options.crowd_size] = islice(points, options.crowd_size)
        self._handhelds = {f"handheld{index:03}": point for index, point in enumerate(handheld_points)}
        self._coordinators = [f"coordinator{index:02}" for index in range(options.coordinators)]
        self._outsiders = [f"outsider{index:04}" for index in range(options.outsiders)]
        self._end_s = options.warmup + options.duration
        self._traffic = TrafficGenerator(
            options,
            random,
            list(self._handhelds),
            self._coordinators,
            self._outsiders,
            self._generate_location,
        )
        self._teams = self._traffic.teams
        self._movement = TeamMovement(terrain, self._relays, self._handhelds)

    def list_nodes(self) -> list[JsonObject]:
        points = self._relays | self._handhelds
        return [
            {"name": name, "role": name.rstrip("0123456789")}
            | (compute_coordinates(points[name]) if name in points else {})
            for name in (*points, *self._coordinators, *self._outsiders)
        ]

    def compute_links(self) -> list[list[Any]]:
        radios = [(name, point, RELAY_MAST_M) for name, point in self._relays.items()]
        radios += [(name, point, HANDHELD_MAST_M) for name, point in self._handhelds.items()]
        points = [point for _, point, _ in radios]
        pairs = combinations(range(len(radios)), 2) if self._options.dense else iterate_nearby_pairs(points)
        links = []
        for index_a, index_b in pairs:
            (name_a, a, mast_a_m), (name_b, b, mast_b_m) = radios[index_a], radios[index_b]
            margin_db = self._terrain.get_margin_db(a, mast_a_m, b, mast_b_m)
            if self._options.dense and name_b in self._relays:
                margin_db = max(margin_db, RELAY_LINK_MARGIN_DB_MIN)
            if margin_db >= 0:
                links.append(create_link(name_a, name_b, margin_db))
        return links

    def generate_events(self) -> list[JsonObject]:
        options = self._options
        # A separate stream keeps the other traffic the same with and without these shapes.
        shape_random = Random(f"shapes/{options.seed}")
        moving_teams = self._teams[: options.moving_teams]
        moves = self._movement.generate_events(shape_random, moving_teams, options.warmup // 2, self._end_s)
        events = self._traffic.generate_events()
        if self._options.faults:
            events += self._generate_faults()
        if options.text_burst:
            events += self._generate_text_burst(shape_random)
        if texts := options.list_prose_texts():
            events = [e | {"text": shape_random.choice(texts)} if "text" in e else e for e in events]
        if options.moves or options.field:
            end_s = self._end_s + options.drain
            moves = self._movement.generate_field_events(Random(options.seed), self._teams[::2], end_s)
        return sorted(events + moves, key=lambda event: event["at_s"])

    def _generate_text_burst(self, random: Random) -> list[JsonObject]:
        coordinator, events = self._coordinators[0], []
        for index, name in enumerate(self._handhelds):
            at_s = self._options.warmup + _TEXT_BURST_S * index / len(self._handhelds)
            reply_at_s = at_s + random.uniform(60, 300)
            events += [
                create_send(at_s, coordinator, name, text=generate_text(random, BASE_TEXTS)),
                create_send(reply_at_s, name, coordinator, text=generate_text(random, FIELD_TEXTS)),
            ]
        return [event | {"label": "text_burst"} for event in events]

    def _generate_location(self, name: str, at_s: float) -> dict[str, float]:
        fix = perturb_point(self._random, self._movement.get_point(name, at_s), 0.05)
        altitude_m = round(self._terrain.get_elevation_m(fix))
        return {
            **compute_coordinates(fix),
            "altitude_m": altitude_m,
            "accuracy_m": self._random.randint(3, 30),
        }

    def _generate_faults(self) -> list[JsonObject]:
        random, relays, handhelds = self._random, list(self._relays), list(self._handhelds)
        gateways = [name for name in relays if name.startswith("gateway")]
        crash = {"type": "crash", "disk": "keep"}
        fault_kinds = [
            (crash, gateways, 5),
            (crash | {"disk": "empty"}, gateways, 5),
            ({"type": "uplink_outage"}, gateways, 200),
            (crash, relays, 200),
            ({"type": "pause"}, relays, 60),
            (crash, self._coordinators[:2], 20),
            (crash | {"disk": "stale"}, gateways, 5),
        ]
        events: list[JsonObject] = []
        for index, at_s in enumerate(range(self._options.warmup + 60, self._end_s, 240)):
            fault, candidates, duration_s = fault_kinds[index % len(fault_kinds)]
            events.append(
                {"at_s": at_s, **fault, "node": random.choice(candidates), "duration_s": duration_s}
            )
            for name in random.sample(handhelds, max(1, len(handhelds) // 100)):
                events.append({"at_s": at_s + random.randrange(200), **crash, "node": name, "duration_s": 30})
        return events


def redirect_to_command(document: JsonObject) -> JsonObject:
    """Return `document` with every message between a handheld and a coordinator to or from `command`."""
    handhelds, coordinators = set(list_names(document, "handheld")), set(list_names(document, "coordinator"))

    def redirect_event(event: JsonObject) -> JsonObject:
        if event.get("from") in handhelds and event.get("to") in coordinators:
            return event | {"to": COMMAND_NAME}
        if event.get("from") in coordinators and event.get("to") in handhelds:
            return event | {"shared": True}
        return event

    return document | {"events": list(map(redirect_event, document["events"]))}


def _limit_uplinks(document: JsonObject, options: GeneratorOptions) -> JsonObject:
    values = {"bitrate_bps": 1000 * options.uplink_kbps, "round_trip_s": options.uplink_round_trip}
    uplink = {key: value for key, value in values.items() if value}
    names = {*list_names(document, "gateway"), *list_names(document, "coordinator")} if uplink else ()
    nodes = [node | {"uplink": uplink} if node["name"] in names else node for node in document["nodes"]]
    return document | {"nodes": nodes}


def apply_conditions(document: JsonObject, options: GeneratorOptions) -> JsonObject:
    """Return the scenario `document` with the radio, recipients and uplink limits of `options`."""
    document = _limit_uplinks(document, options)
    if options.duty_cycle != 100:
        document["radio"] = document["radio"] | {"duty_cycle_percent": options.duty_cycle}
    if options.frequencies != 1:
        document["radio"] = document["radio"] | {"frequency_count": options.frequencies}
    if options.given_plan:
        document["given_plan"] = True
    if options.loss_block:
        document["loss_block_bytes"] = options.loss_block
    if options.modem:
        document["modem"] = options.modem
    return redirect_to_command(document) if options.command else document


def apply_settings(document: JsonObject, options: GeneratorOptions) -> JsonObject:
    """Return the scenario `document` with the seed, times, gateways, fading and conditions of `options`."""
    times = {"warmup_s": options.warmup, "duration_s": options.duration, "drain_s": options.drain}
    header = {"format": FORMAT_VERSION, "seed": options.seed, **times}
    document = apply_conditions(add_best_uplinks(header | document | header, options.extra_uplinks), options)
    if options.has_fading:
        document["fading"] = FIELD_FADING._asdict()
    for key in "state_budget_bytes", "nodes", "links", "events":  # The long lists stay at the file's end.
        document[key] = document.pop(key)
    return document


def generate_scenario(options: GeneratorOptions) -> JsonObject:
    """Return the contents of a scenario file."""
    generator = _Generator(options)
    document = {
        **deepcopy(DEFAULT_SETTINGS),
        "nodes": generator.list_nodes(),
        "links": generator.compute_links(),
        "events": generator.generate_events(),
    }
    return apply_settings(document, options)


def create_unbounded_scenario(
    seed: int, roles: Mapping[str, str], links: Iterable[Sequence[Any]], events: Iterable[JsonObject]
) -> Scenario:
    """Return a scenario with the default settings that runs until its command is stopped."""
    return parse_scenario(
        {
            **DEFAULT_SETTINGS,
            "format": FORMAT_VERSION,
            "seed": seed,
            "warmup_s": 0,
            "duration_s": 10**9,
            "drain_s": 0,
            "nodes": [{"name": name, "role": role} for name, role in roles.items()],
            "links": list(links),
            "events": list(events),
        }
    )
