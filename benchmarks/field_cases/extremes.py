"""Generated districts at their limits: overloads, crowds, deaf radios and lost uplinks.

Each builder returns a scenario file's contents. Those of one case have the same events until their difference
begins, so that their runs can share that time.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import combinations
from typing import Any

from field_cases.districts import (
    CALLOUT_TEXT,
    create_labeled_district,
    exclude_from_moves,
    exclude_links,
    has_endpoint,
)
from field_cases.events import (
    COORDINATOR,
    add_events,
    create_fault,
    create_move,
    create_sos,
    create_text,
    generate_arrivals_s,
    label_sends,
)
from field_cases.topology import Topology, list_node_links
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.terrain import create_link
from ridgemesh.testbed.scenario.uplinks import list_names

SOS_INTERVAL_S = 120
SETTLING_S = 300
RECOVERY_S = 600
OUTAGE_S = 1200
BURST_FACTOR, BURST_S = 10, 600
STEP_BASE_LOAD = 1000
COLD_START_S = 1200
BETWEEN_TEAMS_LOAD = 240
POSITION_INTERVAL_S = 120
ARRIVAL_S = 600  # All handhelds boot in this time, and each stays for `STAY_S`.
STAY_S = 900
CHECK_IN_LIMIT_S = 1800
# At 200 m: between a handheld and a gateway, and between two gateways.
_SITE_MARGIN_DB, _SITE_GATEWAY_MARGIN_DB = 55, 62
_MARGIN_DB_MIN = -32


def add_alerts(document: JsonObject, options: GeneratorOptions) -> JsonObject:
    """Add an SOS every `SOS_INTERVAL_S`, each from another handheld, and from the crowd if there is one."""
    handhelds = list_names(document, "handheld")[: options.crowd_size or None]
    create_random(options.seed, "alerts").shuffle(handhelds)
    times_s = range(options.warmup + 5, options.warmup + options.duration, SOS_INTERVAL_S)
    return add_events(document, map(create_sos, times_s, handhelds))


def _add_load(document: JsonObject, options: GeneratorOptions, load: int, duration_s: float) -> JsonObject:
    """Add `load` messages per hour to the district of `options`, for the first measured `duration_s`."""
    if load <= 0:
        return document
    events = generate_scenario(replace(options, load=load, field=False, moves=False))["events"]
    sends = (e for e in events if e["type"] == "send" and 0 <= e["at_s"] - options.warmup < duration_s)
    return add_events(document, sends)


def _label_from(document: JsonObject, label: str, start_s: float) -> JsonObject:
    return label_sends(document, label, lambda event: event["at_s"] >= start_s)


def build_load_with_alerts(options: GeneratorOptions) -> JsonObject:
    """Messages from and to a crowd have the label `crowd`."""
    document = generate_scenario(options)
    crowd = set(list_names(document, "handheld")[: options.crowd_size])
    return add_alerts(label_sends(document, "crowd", lambda event: has_endpoint(event, crowd)), options)


def build_sustained_overload(options: GeneratorOptions, factor: int) -> JsonObject:
    """Offer `factor` times the load for twice `options.duration`."""
    options = replace(options, duration=2 * options.duration)
    document = add_alerts(generate_scenario(options), options)
    return _add_load(document, options, (factor - 1) * options.load, options.duration)


def build_overload_recovery(options: GeneratorOptions, has_overload: bool) -> JsonObject:
    """Offer `BURST_FACTOR` times the load for `BURST_S`. The label `recovered` starts `RECOVERY_S` later."""
    options = replace(options, duration=BURST_S + RECOVERY_S + options.duration // 2)
    document = _label_from(generate_scenario(options), "recovered", options.warmup + BURST_S + RECOVERY_S)
    return _add_load(document, options, has_overload * (BURST_FACTOR - 1) * options.load, BURST_S)


def build_load_step(options: GeneratorOptions) -> JsonObject:
    """Raise the load from `STEP_BASE_LOAD` after the warm-up. The label `settled` follows in 300 s."""
    document = generate_scenario(replace(options, load=STEP_BASE_LOAD))
    document = _add_load(document, options, options.load - STEP_BASE_LOAD, options.duration)
    return _label_from(document, "settled", options.warmup + SETTLING_S)


def build_cold_start(options: GeneratorOptions) -> JsonObject:
    """Start the traffic at the boot. The label `settled` starts at `COLD_START_S`."""
    options = replace(options, warmup=0, duration=COLD_START_S + options.duration // 2)
    return _label_from(generate_scenario(options), "settled", COLD_START_S)


def build_idle_district(options: GeneratorOptions) -> JsonObject:
    document = generate_scenario(options)
    return document | {"events": [event for event in document["events"] if event["type"] != "send"]}


def build_full_callout(options: GeneratorOptions) -> JsonObject:
    callout = {"at_s": options.warmup, "type": "callout", "from": COORDINATOR, "text": CALLOUT_TEXT}
    return add_events(generate_scenario(replace(options, duration=options.duration // 2)), [callout])


def build_positions(options: GeneratorOptions) -> JsonObject:
    """Keep the texts, with the label `text`, and add a position from each handheld every 120 s."""
    document, random = generate_scenario(options), create_random(options.seed, "positions")
    document["events"] = [event for event in document["events"] if "location" not in event]
    events = []
    for node in (node for node in document["nodes"] if node["role"] == "handheld"):
        first_s = options.warmup // 2 + random.randrange(POSITION_INTERVAL_S)
        for at_s in range(first_s, options.warmup + options.duration, POSITION_INTERVAL_S):
            fix = {key: round(random.gauss(node[key], 0.0005), 5) for key in ("lat", "lon")}
            location = fix | {"altitude_m": 1500, "accuracy_m": random.randint(3, 30)}
            send = {"at_s": at_s, "type": "send", "from": node["name"], "to": COORDINATOR}
            events.append(send | {"location": location, "label": "position"})
    return add_alerts(add_events(label_sends(document, "text", lambda event: True), events), options)


def build_gateway_return(options: GeneratorOptions, has_fault: bool) -> JsonObject:
    """Switch the busiest gateway off for `OUTAGE_S`.

    From `RECOVERY_S` after its return, the messages of its handhelds have the label `recovered`.
    """
    options = replace(options, duration=OUTAGE_S + RECOVERY_S + options.duration // 2)
    document, gateway = create_labeled_district(options, Role.GATEWAY)
    start_s = options.warmup + OUTAGE_S + RECOVERY_S
    document = label_sends(document, "recovered", lambda event: "label" in event and event["at_s"] >= start_s)
    return add_events(document, [create_fault("crash", options.warmup, gateway, OUTAGE_S)] * has_fault)


def build_total_uplink_loss(options: GeneratorOptions, has_fault: bool) -> JsonObject:
    """Cut every uplink for `OUTAGE_S`, with further texts between teams.

    From `SETTLING_S` into the outage these have the label `between_teams`. From `RECOVERY_S` after it, all
    messages have `recovered`.
    """
    options = replace(options, duration=OUTAGE_S + RECOVERY_S + options.duration // 2)
    document, random = generate_scenario(options), create_random(options.seed, "between teams")
    handhelds, end_s = list_names(document, "handheld"), options.warmup + OUTAGE_S
    teams = [
        handhelds[index : index + options.team_size] for index in range(0, len(handhelds), options.team_size)
    ]
    # A text of the last 120 s could be on time through a restored uplink.
    events = [
        create_text(random, at_s, *map(random.choice, random.sample(teams, 2)), label="between_teams")
        for at_s in generate_arrivals_s(random, options.warmup + SETTLING_S, end_s - 120, BETWEEN_TEAMS_LOAD)
    ]
    gateways = list_names(document, "gateway") if has_fault else []
    events += [create_fault("uplink_outage", options.warmup, name, OUTAGE_S) for name in gateways]
    return add_events(_label_from(document, "recovered", end_s + RECOVERY_S), events)


def build_deaf_router(options: GeneratorOptions, role: Role, noise_db: float) -> JsonObject:
    """From the end of the warm-up, lower every margin at the busiest router of `role` by `noise_db`.

    It still transmits and keeps its uplink. The labels are those of `build_router_failure`.
    """
    document, router = create_labeled_district(options, role)

    def add_noise(link: list[Any]) -> list[Any]:
        if router not in link[:2]:
            return link
        inbound = create_link("", "", max(link[2] - noise_db, _MARGIN_DB_MIN))[2:]
        return [*link, *inbound] if link[0] == router else [*link[:2], *inbound, *link[2:]]

    links = list_node_links(parse_scenario(document), router, options.warmup)
    for event in document["events"]:
        if event["type"] == "set_links" and event["at_s"] > options.warmup:
            event["links"] = list(map(add_noise, event["links"]))
    return add_events(document, [create_move(options.warmup, router, list(map(add_noise, links)))])


def _copy_site_links(links: list[list[Any]], site: str, gateways: Sequence[str]) -> list[list[Any]]:
    """Return `links`, and for each of `gateways` a copy of those of `site`, which is 200 m away."""
    return links + [
        create_link(b if a == site else a, gateway, min(margin_db, _SITE_MARGIN_DB))
        for a, b, margin_db, _ in links
        if site in (a, b)
        for gateway in gateways
    ]


def build_staging(options: GeneratorOptions, gateway_count: int) -> JsonObject:
    """Have two fifths of the handhelds boot at the first gateway, check in, and drive to their areas.

    The site has `gateway_count` gateways. Check-ins have the label `check_in`, and the messages between the
    backbone or handhelds that other gateways serve have `distant`.
    """
    options = replace(options, duration=ARRIVAL_S + CHECK_IN_LIMIT_S)
    document, random = generate_scenario(options), create_random(options.seed, "staging")
    count = options.handhelds * 2 // 5
    arrivals, site = list_names(document, "handheld")[:count], list_names(document, "gateway")[0]
    others = set(list_names(document, "handheld")[count:])
    paths = Topology(parse_scenario(document), options.warmup).find_paths()
    local_names = {*arrivals, *(name for name in others if name not in paths or paths[name][-1] == site)}
    crowd_options = replace(options, handhelds=2 * (count + options.team_size), crowd="staging", field=False)
    crowd = generate_scenario(replace(crowd_options, warmup=0, duration=0))
    site_links = exclude_links(crowd["links"], set(list_names(crowd, "handheld")[count:]))
    boot_times_s = {name: options.warmup + ARRIVAL_S * index / count for index, name in enumerate(arrivals)}

    def is_due(event: JsonObject) -> bool:
        """The arrivals neither walk nor get messages before they have driven out."""
        ends_s = (boot_times_s.get(event.get(key, ""), -STAY_S) + STAY_S for key in ("from", "to"))
        return event.get("node") not in boot_times_s and event["at_s"] >= max(ends_s)

    document["events"] = list(filter(is_due, document["events"]))
    exclude_from_moves(document, set(arrivals))
    document = label_sends(document, "distant", lambda event: not has_endpoint(event, local_names))
    events = []
    for index, (name, boot_s) in enumerate(boot_times_s.items()):
        links = exclude_links(
            [link for link in document["links"] if name in link[:2]], set(arrivals[index + 1 :])
        )
        events += [
            create_fault("crash", 0, name, boot_s),
            create_text(random, boot_s + 0.1, name, COORDINATOR, label="check_in"),
            create_move(boot_s + STAY_S, name, links),
        ]
    document = add_events(document, events)
    gateways = [f"gateway{900 + index}" for index in range(gateway_count - 1)]
    for event in document["events"]:
        if event["type"] == "set_links":
            event["links"] = _copy_site_links(event["links"], site, gateways)
    links = exclude_links(document["links"], set(arrivals))
    links += [link for link in site_links if link[0] in boot_times_s or link[1] in boot_times_s]
    links = _copy_site_links(links, site, gateways)
    links += [create_link(a, b, _SITE_GATEWAY_MARGIN_DB) for a, b in combinations([site, *gateways], 2)]
    nodes = document["nodes"] + [{"name": name, "role": "gateway"} for name in gateways]
    return document | {"nodes": nodes, "links": links}
