"""Scenarios with one gateway and fixed links. Each builder returns a scenario file's contents.

Of its `options`, a builder uses the seed, the load, and whether signals fade.
"""

from copy import deepcopy
from dataclasses import replace
from itertools import combinations, cycle
from typing import Any

from field_cases.districts import EXTRA_PREAMBLE_S
from field_cases.events import (
    COORDINATOR,
    create_fault,
    create_move,
    create_text,
    generate_arrivals_s,
    generate_coordinator_texts,
)
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import DEFAULT_SETTINGS, GeneratorOptions, JsonObject, create_send
from ridgemesh.testbed.scenario.schema import FORMAT_VERSION
from ridgemesh.testbed.scenario.terrain import create_link
from ridgemesh.testbed.sim.fading import FIELD_FADING

WARMUP_S = 900
CROWD_HANDHELD_COUNT = 120
CROWD_START_INTERVAL_S = 4
OUT_OF_RANGE_S = 3300  # The oldest position is then 300 s from its expiry.
POSITION_INTERVAL_S = 30
UNDECODABLE_MARGIN_DB = -30


def create_document(
    options: GeneratorOptions, links: list[list[Any]], events: list[JsonObject], duration_s: float
) -> JsonObject:
    """Return a scenario whose nodes are named by role and index, as in `links` and `events`."""
    senders = (event["from"] for event in events if event["type"] == "send")
    names = dict.fromkeys([*(name for link in links for name in link[:2]), COORDINATOR, *senders])
    return {
        "format": FORMAT_VERSION,
        "seed": options.seed,
        "warmup_s": WARMUP_S,
        "duration_s": duration_s,
        "drain_s": 300,
        **deepcopy(DEFAULT_SETTINGS),
        **({"fading": FIELD_FADING._asdict()} if options.has_fading else {}),
        "nodes": [{"name": name, "role": name.rstrip("0123456789")} for name in names],
        "links": links,
        "events": sorted(events, key=lambda event: event["at_s"]),
    }


def build_slow_modem_cell(options: GeneratorOptions) -> JsonObject:
    """Return a gateway, 3 relays and 48 handhelds whose frames last `EXTRA_PREAMBLE_S` too long."""
    random, duration_s = create_random(options.seed, "slow modem"), 3600
    handhelds = [f"handheld{index}" for index in range(48)]
    pairs = ("gateway0", "relay0"), ("gateway0", "relay1"), ("relay0", "relay2")
    links = [create_link(a, b, 20) for a, b in pairs]
    routers = cycle(["gateway0", "relay0", "relay1", "relay2"])
    links += [create_link(name, next(routers), random.uniform(10, 25)) for name in handhelds]
    times_s = generate_arrivals_s(random, WARMUP_S - 200, WARMUP_S + duration_s, options.load)
    events = generate_coordinator_texts(random, handhelds, times_s)
    return create_document(options, links, events, duration_s) | {"extra_preamble_s": EXTRA_PREAMBLE_S}


def build_one_way_link(options: GeneratorOptions) -> JsonObject:
    """Return a handheld behind relay1, which hears the gateway but reaches it only through relay0."""
    random, duration_s = create_random(options.seed, "one-way link"), 4 * 3600
    links = [
        create_link("gateway0", "relay0", 20),
        create_link("relay1", "relay0", 12),
        create_link("handheld0", "relay1", 20),
        [*create_link("gateway0", "relay1", 20), UNDECODABLE_MARGIN_DB, 1],
    ]
    times_s = generate_arrivals_s(random, WARMUP_S, WARMUP_S + duration_s, options.load)
    return create_document(
        options, links, generate_coordinator_texts(random, ["handheld0"], times_s), duration_s
    )


def build_crowded_cell(options: GeneratorOptions) -> JsonObject:
    """Return handhelds that all hear each other equally, boot in turn, and send one text each at once."""
    random = create_random(options.seed, "crowded cell")
    handhelds = [f"handheld{index}" for index in range(CROWD_HANDHELD_COUNT)]
    events = []
    for index, name in enumerate(handhelds):
        boot_s = WARMUP_S + CROWD_START_INTERVAL_S * index
        events += [
            create_fault("crash", 0, name, boot_s),
            create_text(random, boot_s + 0.1, name, COORDINATOR),
        ]
    links = [create_link(a, b, 20) for a, b in combinations(["gateway0", *handhelds], 2)]
    return create_document(options, links, events, 1200)


def build_static_crowded_cell(options: GeneratorOptions) -> JsonObject:
    """Return `build_crowded_cell` without fading, so that no frame survives a collision."""
    return build_crowded_cell(replace(options, fading=False, field=False))


def build_position_backlog(
    options: GeneratorOptions, position_count: int = OUT_OF_RANGE_S // POSITION_INTERVAL_S
) -> JsonObject:
    """Queue positions on a handheld that is out of range, and a text with the label `text` on its return."""
    links = [create_link("gateway0", "relay0", 20), create_link("relay0", "handheld0", 20)]
    random, return_s = create_random(options.seed, "position backlog"), WARMUP_S + OUT_OF_RANGE_S
    events = [
        create_move(WARMUP_S, "handheld0", []),
        create_move(return_s, "handheld0", links[1:]),
        create_text(random, return_s + 2, "handheld0", COORDINATOR, label="text"),
    ]
    for index in range(position_count):
        location = {"lat": 46 + index / 1e4, "lon": 7, "altitude_m": 2000, "accuracy_m": 5}
        at_s = WARMUP_S + 10 + POSITION_INTERVAL_S * index
        events.append(create_send(at_s, "handheld0", COORDINATOR, location=location))
    return create_document(options, links, events, OUT_OF_RANGE_S + 1800)
