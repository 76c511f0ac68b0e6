"""Generated districts with one fault or condition added. Each builder returns a scenario file's contents."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import replace
from typing import Any

from field_cases.events import (
    COORDINATOR,
    add_events,
    create_fault,
    create_move,
    create_text,
    generate_arrivals_s,
    generate_coordinator_texts,
)
from field_cases.topology import Topology
from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.scenario.district import create_random
from ridgemesh.testbed.scenario.generator import GeneratorOptions, JsonObject, generate_scenario
from ridgemesh.testbed.scenario.model import parse_scenario
from ridgemesh.testbed.scenario.uplinks import list_names
from ridgemesh.testbed.sim.fading import FIELD_FADING

FAILOVER_S = 60
EARLY_WINDOW_END_S = 300
OUTAGE_PROOF_LIMIT_S = 300
REMAINING_UPLINK_COUNT = 2
UPLINK_LOAD_SHARE = 0.1
EMERGENCY_INTERVAL = 25  # In messages.
EXTRA_PREAMBLE_S = 0.3
DRIVE_INTERVAL_S = 300
DRIVEN_SHARE = 0.05
DRIVEN_LOAD_PER_HANDHELD = 8
POWER_OFF_LEAD_S = 300
BOOT_LOOP_PERIOD_S = 30
BOOT_LOOP_DOWNTIME_S = 5
CALLOUT_TEXT = (
    "All teams: storm front expected by 15:00. Leave the ridge and return to base, confirm by radio."
)


def has_endpoint(event: JsonObject, names: Collection[str]) -> bool:
    return event.get("from") in names or event.get("to") in names


def exclude_links(links: list[list[Any]], names: Collection[str]) -> list[list[Any]]:
    return [link for link in links if link[0] not in names and link[1] not in names]


def exclude_from_moves(document: JsonObject, names: Collection[str]) -> None:
    for event in document["events"]:
        if event["type"] == "set_links":
            event["links"] = exclude_links(event["links"], names)


def create_labeled_district(options: GeneratorOptions, role: Role) -> tuple[JsonObject, str]:
    """Return a district and its busiest router of `role` at the end of the warm-up.

    Messages from and to the router's handhelds have the label `early` from `FAILOVER_S` after the warm-up,
    and `later` from `EARLY_WINDOW_END_S` after it.
    """
    document = generate_scenario(options)
    router, handhelds = Topology(parse_scenario(document), options.warmup).find_busiest_router(role)
    for event in document["events"]:
        if has_endpoint(event, handhelds) and event["at_s"] >= options.warmup + FAILOVER_S:
            event["label"] = "early" if event["at_s"] < options.warmup + EARLY_WINDOW_END_S else "later"
    return document, router


def build_faults(options: GeneratorOptions) -> JsonObject:
    return generate_scenario(replace(options, faults=True))


def build_router_failure(options: GeneratorOptions, role: Role) -> JsonObject:
    """Stop the busiest router of `role` permanently at the end of the warm-up."""
    document, router = create_labeled_district(options, role)
    return add_events(document, [create_fault("crash", options.warmup, router)])


def build_router_absence(options: GeneratorOptions, role: Role) -> JsonObject:
    """Omit the router that `build_router_failure` stops, and keep the same messages and labels."""
    document, router = create_labeled_district(options, role)
    exclude_from_moves(document, {router})
    nodes = [node for node in document["nodes"] if node["name"] != router]
    return document | {"nodes": nodes, "links": exclude_links(document["links"], {router})}


def build_boot_loop(options: GeneratorOptions) -> JsonObject:
    """Restart the busiest relay every `BOOT_LOOP_PERIOD_S` of the measured phase."""
    document, relay = create_labeled_district(options, Role.RELAY)
    times_s = range(options.warmup, options.warmup + options.duration, BOOT_LOOP_PERIOD_S)
    return add_events(
        document, (create_fault("crash", at_s, relay, BOOT_LOOP_DOWNTIME_S) for at_s in times_s)
    )


def build_uplink_loss(options: GeneratorOptions) -> JsonObject:
    """Cut all but two uplinks for `options.duration`, then all for as long, in chains of 5 relays.

    Texts between handhelds replace the traffic. Their labels join the phase (`partial`, `total`) and the
    recipient's valley (`same`, `adjacent`), as in `total/same`. Further texts from and to a coordinator have
    the label `partial/uplink`.
    """
    document = generate_scenario(replace(options, chain_length=5, duration=2 * options.duration))
    document["events"] = [event for event in document["events"] if event["type"] != "send"]
    random, gateways = create_random(options.seed, "uplink loss"), list_names(document, "gateway")
    paths = Topology(parse_scenario(document), options.warmup).find_paths()
    handhelds, valleys = list(paths), defaultdict(list)
    valley_indexes = {name: gateways.index(path[-1]) for name, path in paths.items()}
    for name, index in valley_indexes.items():
        valleys[index].append(name)
    total_loss_s = options.warmup + options.duration
    events = []
    for at_s in generate_arrivals_s(
        random, options.warmup / 2, total_loss_s + options.duration, options.load
    ):
        sender = random.choice(handhelds)
        index = valley_indexes[sender]
        pools = {
            "same": [name for name in valleys[index] if name != sender],
            "adjacent": valleys[index - 1] + valleys[index + 1],
        }
        pool_name = random.choice([name for name, pool in pools.items() if pool])
        label = f"{'partial' if at_s < total_loss_s else 'total'}/{pool_name}"
        events.append(create_text(random, at_s, sender, random.choice(pools[pool_name]), label=label))
    for event in events[::EMERGENCY_INTERVAL]:
        event["priority"] = "emergency"
    uplink_times_s = generate_arrivals_s(
        random, options.warmup / 2, total_loss_s - OUTAGE_PROOF_LIMIT_S, UPLINK_LOAD_SHARE * options.load
    )
    events += generate_coordinator_texts(random, handhelds, uplink_times_s, label="partial/uplink")
    remaining = random.sample(gateways, REMAINING_UPLINK_COUNT)
    events += [
        create_fault("uplink_outage", total_loss_s if name in remaining else options.warmup, name)
        for name in gateways
    ]
    return add_events(document, events)


def build_double_fading(options: GeneratorOptions) -> JsonObject:
    """Double each standard deviation of `--fading`."""
    fading = {
        key: 2 * value if key.endswith("_db") else value for key, value in FIELD_FADING._asdict().items()
    }
    return generate_scenario(options) | {"fading": fading}


def build_slow_modem_district(options: GeneratorOptions) -> JsonObject:
    return generate_scenario(options) | {"extra_preamble_s": EXTRA_PREAMBLE_S}


def build_driven_handhelds(options: GeneratorOptions) -> JsonObject:
    """Move some handhelds to another gateway's area every `DRIVE_INTERVAL_S`.

    Each takes the initial links of a handheld there. Further texts to them have the label `driven`.
    """
    document, random = generate_scenario(options), create_random(options.seed, "driven handhelds")
    gateways = {name: path[-1] for name, path in Topology(parse_scenario(document), 0).find_paths().items()}
    walking = {event["node"] for event in document["events"] if event["type"] == "set_links"}
    stationary = [name for name in gateways if name not in walking]
    driven = random.sample(stationary, max(1, round(DRIVEN_SHARE * options.handhelds)))
    exclude_from_moves(document, set(driven))
    site_links = defaultdict(list)
    for a, b, *values in exclude_links(document["links"], set(driven)):
        site_links[a].append([b, *values])
        site_links[b].append([a, *values])
    start_s, end_s = options.warmup // 2, options.warmup + options.duration
    events = []
    for name in driven:
        site = name
        for at_s in range(
            start_s + random.randrange(DRIVE_INTERVAL_S), end_s + options.drain, DRIVE_INTERVAL_S
        ):
            site = random.choice([n for n in gateways if gateways[n] != gateways[site] and n not in driven])
            events.append(create_move(at_s, name, [[name, *link] for link in site_links[site]]))
    events += [
        create_text(random, at_s, COORDINATOR, random.choice(driven), label="driven")
        for at_s in generate_arrivals_s(random, start_s, end_s, DRIVEN_LOAD_PER_HANDHELD * len(driven))
    ]
    return add_events(document, events)


def build_half_powered_district(options: GeneratorOptions) -> JsonObject:
    """Power half of the handhelds off shortly before the warm-up ends, and omit their messages."""
    document, random = generate_scenario(options), create_random(options.seed, "power off")
    names = random.sample(list_names(document, "handheld"), options.handhelds // 2)
    document["events"] = [event for event in document["events"] if not has_endpoint(event, names)]
    at_s = max(options.warmup - POWER_OFF_LEAD_S, 0)
    return add_events(document, (create_fault("crash", at_s, name) for name in names))


def build_callout(options: GeneratorOptions) -> JsonObject:
    """Add a call-out at the end of the warm-up to `build_half_powered_district`."""
    callout = {"at_s": options.warmup, "type": "callout", "from": COORDINATOR, "text": CALLOUT_TEXT}
    return add_events(build_half_powered_district(options), [callout])
