"""Field districts in the input format of the models."""

import math
import tempfile
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import NamedTuple

from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.uplinks import add_best_uplinks

CACHE_DIRECTORY = Path(tempfile.gettempdir()) / "ridgemesh-studies"
ROLES = ["gateway", "relay", "handheld", "coordinator", "outsider"]
GATEWAY, RELAY, HANDHELD, COORDINATOR, OUTSIDER = range(len(ROLES))
RELAY_COUNT, RADIO_COUNT = 40, 640
BYTES_PER_CHARACTER = 0.37
TUNING_SEEDS = 825, 848
SCENARIO_LOAD = 40000  # The models thin this traffic to their `load` option.
DENSE_MARGIN_DB = 8.0


class District(NamedTuple):
    roles: list[int]
    links: list[tuple[int, int, float]]  # At time 0, with the lower index first.
    sends: list[tuple[int, int, int]]  # The sender, the recipient and the text's bytes, or 0 for a position.


def export_district(seed, uplink_count=0, is_dense=False):
    """Write the district of `seed`, unless it is cached. Return its path."""
    path = CACHE_DIRECTORY / f"{seed}-{uplink_count}{'-dense' * is_dense}.txt"
    if path.exists():
        return path
    scenario = generate_scenario(
        GeneratorOptions(seed=seed, field=True, load=SCENARIO_LOAD, warmup=1200, duration=3600, drain=130)
    )
    scenario = add_best_uplinks(scenario, uplink_count)
    indices = {node["name"]: index for index, node in enumerate(scenario["nodes"])}

    def index_links(links):
        return {(indices[a], indices[b]): margin_db for a, b, margin_db, _ in links}

    def format_links(margins_db):
        return f"{len(margins_db)} " + " ".join(f"{a} {b} {value}" for (a, b), value in margins_db.items())

    margins_db = index_links(scenario["links"])
    for pair in combinations(range(RELAY_COUNT * is_dense), 2):
        margins_db[pair] = max(margins_db.get(pair, 0), DENSE_MARGIN_DB)
    lines = [
        f"{len(indices)} {scenario['warmup_s']} {scenario['duration_s']}",
        " ".join(str(ROLES.index(node["role"])) for node in scenario["nodes"]),
        format_links(margins_db),
    ]
    for event in scenario["events"]:
        if event["type"] == "send":
            text_bytes = math.ceil(BYTES_PER_CHARACTER * len(event.get("text", "")))
            endpoints = f"{indices[event['from']]} {indices[event['to']]}"
            lines.append(f"S {event['at_s']} {endpoints} {text_bytes} {int('priority' in event)}")
        elif event["type"] == "set_links":
            links = format_links(index_links(event["links"]))
            lines.append(f"L {event['at_s']} {indices[event['node']]} {links}")
    CACHE_DIRECTORY.mkdir(exist_ok=True)
    partial_path = path.with_suffix(".partial")
    partial_path.write_text("\n".join(lines) + "\n")
    return partial_path.replace(path)


def export_districts(pool, seeds=TUNING_SEEDS, **variant):
    """`seeds` are the first and the last."""
    return list(pool.map(partial(export_district, **variant), range(seeds[0], seeds[1] + 1)))


def parse_links(fields):
    return list(zip(map(int, fields[1::3]), map(int, fields[2::3]), map(float, fields[3::3]), strict=True))


def read_district(path, has_sends=True):
    with path.open() as file:
        _, roles, links = (next(file).split() for _ in range(3))
        sends = [tuple(map(int, line.split()[2:5])) for line in (file if has_sends else ()) if line[0] == "S"]
    return District(list(map(int, roles)), parse_links(links), sends)


def read_links(path, time_s):
    """Return the links of the relays at `time_s`, as in `District`. Only handhelds move."""
    links, moves = read_district(path, has_sends=False).links, {}
    with path.open() as file:
        for fields in (line.split() for line in file if line[0] == "L"):
            if float(fields[1]) > time_s:
                break
            moves[int(fields[2])] = parse_links(fields[3:])
    moved = [(min(a, b), max(a, b), margin_db) for move in moves.values() for a, b, margin_db in move]
    return [
        link for link in [*(link for link in links if link[1] not in moves), *moved] if link[0] < RELAY_COUNT
    ]
