"""Bursts, overloads and moves that can make a radio collapse. Each builder returns a scenario.

Of its `options`, a builder with fixed links uses the seed, the load, and whether signals fade.
"""

from collections.abc import Iterable
from dataclasses import replace
from itertools import combinations, cycle, pairwise
from random import Random
from string import ascii_lowercase, digits
from typing import Any

from field_cases.cells import WARMUP_S, create_document
from field_cases.events import COORDINATOR, create_move, create_text, generate_arrivals_s
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, create_send, generate_scenario
from ridgemesh.testbed.scenario.terrain import create_link

OVERLOAD_MESSAGE_COUNT = 420
OVERLOAD_DURATION_S = 420
OVERLOAD_END_S = 19 * 60  # After the overload starts.
DISTRICT_OVERLOAD = 12_000  # Messages per hour.
DISTRICT_OVERLOAD_DURATION_S = 300
DISTRICT_RECOVERY_S = 1200
MOVE_INTERVAL_S = 600


def _create_cells(routers: Iterable[str], handheld_count: int) -> tuple[list[list[Any]], list[str]]:
    """Return the links and names of `handheld_count` mutually audible handhelds at each of `routers`."""
    links: list[list[Any]] = []
    handhelds: list[str] = []
    for router in routers:
        team = [f"handheld{len(handhelds) + index}" for index in range(handheld_count)]
        links += [create_link(name, router, 18) for name in team]
        links += [create_link(a, b, 25) for a, b in combinations(team, 2)]
        handhelds += team
    return links, handhelds


def _create_chain(relay_count: int) -> tuple[list[list[Any]], list[str]]:
    """Return the links and names of a gateway and `relay_count` relays in a line."""
    routers = ["gateway0", *(f"relay{index}" for index in range(relay_count))]
    return [create_link(a, b, 20) for a, b in pairwise(routers)], routers


def _generate_traffic(
    random: Random, handhelds: list[str], times_s: Iterable[float], label: str
) -> list[JsonObject]:
    """Return 55% positions, 25% texts to the coordinator and 20% texts from it."""
    events = []
    for at_s in times_s:
        handheld, kind_draw = random.choice(handhelds), random.random()
        if kind_draw < 0.55:
            lat, lon = (round(degrees + random.random() / 9, 5) for degrees in (46, 7))
            location = {"lat": lat, "lon": lon, "altitude_m": 1500, "accuracy_m": 5}
            events.append(create_send(at_s, handheld, COORDINATOR, location=location, label=label))
        else:
            sender, recipient = (handheld, COORDINATOR) if kind_draw < 0.8 else (COORDINATOR, handheld)
            events.append(create_text(random, at_s, sender, recipient, label=label))
    return events


def build_sos_burst(options: GeneratorOptions, handheld_count: int, is_emergency: bool) -> JsonObject:
    """Have each handheld of a cell two relay hops from the gateway send one text within a minute."""
    random, (links, routers) = create_random(options.seed, "SOS burst"), _create_chain(2)
    cell_links, handhelds = _create_cells(routers[-1:], handheld_count)
    fields = {"priority": "emergency"} if is_emergency else {}
    events = [
        create_text(random, WARMUP_S + random.uniform(0, 60), name, COORDINATOR, **fields)
        for name in handhelds
    ]
    return create_document(options, links + cell_links, events, 1500)


def build_outsider_overload(options: GeneratorOptions) -> JsonObject:
    """Overload a gateway and three mutually hidden relays, while six contacted outsiders reply thrice each.

    The overload's messages have the label `overload`, and the outsiders' have `reply`.
    """
    random, relays = create_random(options.seed, "outsider overload"), ["relay0", "relay1", "relay2"]
    links, handhelds = _create_cells(relays, 8)
    links += [create_link("gateway0", relay, 20) for relay in relays]
    start_s = WARMUP_S + 900
    times_s = [start_s + random.uniform(0, OVERLOAD_DURATION_S) for _ in range(OVERLOAD_MESSAGE_COUNT - 1)]
    events = _generate_traffic(random, handhelds, [start_s, *times_s], "overload")
    for index, handheld in enumerate(handhelds[::4]):
        outsider = f"outsider{index}"
        events.append(create_text(random, WARMUP_S + 100 * index, handheld, outsider, label="contact"))
        events += [
            create_text(random, start_s + offset_s + 20 * index, outsider, handheld, label="reply")
            for offset_s in (60, 180, 300)
        ]
    return create_document(options, links, events, 900 + OVERLOAD_END_S)


def build_long_texts(options: GeneratorOptions) -> JsonObject:
    """Send ten incompressible texts of 4,096 bytes, with the label `long`, into a chain of two relays."""
    random, (links, routers) = create_random(options.seed, "long texts"), _create_chain(2)
    cell_links, handhelds = _create_cells(routers, 8)
    times_s = generate_arrivals_s(random, WARMUP_S - 500, WARMUP_S + 3600, options.load)
    events = _generate_traffic(random, handhelds, times_s, "routine")
    for index in range(10):
        text = "".join(random.choices(ascii_lowercase + digits + " ", k=4096))
        recipient = handhelds[5 * index % len(handhelds)]
        events.append(
            create_send(WARMUP_S + 5 * index, COORDINATOR, recipient, text=text, expiry_s=7200, label="long")
        )
    return create_document(options, links + cell_links, events, 4200)


def build_chain_burst(options: GeneratorOptions) -> JsonObject:
    """Have each of 33 handhelds along a chain of 10 relays send one extra text within two minutes.

    Other messages have the labels `before`, `first_hour` and `recovered`, which is the second hour.
    """
    random, (links, routers) = create_random(options.seed, "chain burst"), _create_chain(10)
    cell_links, handhelds = _create_cells(routers, 3)
    burst_s = WARMUP_S + 2100
    events = [
        create_text(random, burst_s + random.uniform(0, 120), name, COORDINATOR, label="burst")
        for name in handhelds
    ]
    phases = pairwise(burst_s + offset_s for offset_s in (-1800, 0, 3600, 7200))
    for label, (start_s, end_s) in zip(("before", "first_hour", "recovered"), phases, strict=True):
        times_s = generate_arrivals_s(random, start_s, end_s, options.load)
        events += _generate_traffic(random, handhelds, times_s, label)
    return create_document(options, links + cell_links, events, 2100 + 7200)


def build_roaming_handheld(options: GeneratorOptions) -> JsonObject:
    """Move a handheld 12 times to the other of two trees. A text with the label `moved` follows in 5 s."""
    random, mobile = create_random(options.seed, "roaming"), "handheld99"
    links, handhelds = _create_cells(["gateway0", "relay0", "relay1", "gateway1", "relay2", "relay3"], 5)
    links += [
        create_link(*link)
        for link in (
            ("gateway0", "relay0", 20),
            ("relay0", "relay1", 15),
            ("gateway1", "relay2", 20),
            ("relay2", "relay3", 15),
            ("relay1", "relay3", 8),
            ("relay0", "relay2", 6),
            (mobile, "relay1", 18),
        )
    ]
    duration_s = 12 * MOVE_INTERVAL_S
    times_s = generate_arrivals_s(random, WARMUP_S - 600, WARMUP_S + duration_s, options.load)
    events = _generate_traffic(random, handhelds, times_s, "other")
    routers = cycle(["relay3", "relay0", "gateway1", "relay1"])
    for at_s in range(WARMUP_S, WARMUP_S + duration_s, MOVE_INTERVAL_S):
        events.append(create_move(at_s, mobile, [create_link(mobile, next(routers), 18)]))
        events.append(create_text(random, at_s + 5, COORDINATOR, mobile, label="moved"))
    return create_document(options, links, events, duration_s)


def build_district_overload(options: GeneratorOptions) -> JsonObject:
    """Overload a district. From 20 minutes after that, messages have the label `recovered`."""
    recovered_s = DISTRICT_OVERLOAD_DURATION_S + DISTRICT_RECOVERY_S
    document = generate_scenario(
        replace(
            options,
            duration=recovered_s + options.duration,
            overload=max(1, DISTRICT_OVERLOAD / options.load),
            overload_duration=DISTRICT_OVERLOAD_DURATION_S,
        )
    )
    for event in document["events"]:
        if event["type"] == "send" and event["at_s"] >= options.warmup + recovered_s:
            event["label"] = "recovered"
    return document


def build_single_gateway(options: GeneratorOptions) -> JsonObject:
    """Return 20 routers, of which one is a gateway, with the default district's handhelds for each router."""
    return generate_scenario(replace(options, gateways=1, relays=20, handhelds=20 * 15))


def build_dense_district(options: GeneratorOptions) -> JsonObject:
    return generate_scenario(replace(options, dense=True))
