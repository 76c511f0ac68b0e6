"""The generator's traffic on the nodes and links of an existing scenario."""

from random import Random

from ridgemesh.core.errors import InputError
from ridgemesh.testbed.scenario.generator import (
    GeneratorOptions,
    JsonObject,
    TrafficGenerator,
    apply_settings,
)
from ridgemesh.testbed.scenario.uplinks import list_names

# The options that `replace_traffic` reads. The others describe a generated district.
TRAFFIC_OPTION_NAMES = {"seed", "load", "warmup", "duration", "drain", "team_size", "trackers"}
TRAFFIC_OPTION_NAMES |= {
    "extra_uplinks",
    "fading",
    "command",
    "frequencies",
    "given_plan",
    "loss_block",
    "duty_cycle",
    "modem",
}
TRAFFIC_OPTION_NAMES |= {"uplink_kbps", "uplink_round_trip"}
_FIX_DEVIATION_DEGREES = 0.0005


def _draw_angle(random: Random, mean_degrees: float, limit_degrees: float) -> float:
    degrees = random.gauss(mean_degrees, _FIX_DEVIATION_DEGREES)
    return round(min(max(degrees, -limit_degrees), limit_degrees), 5)


def replace_traffic(document: JsonObject, options: GeneratorOptions) -> JsonObject:
    """Return the valid scenario `document` with new sends and announce bursts, and its other events."""
    handhelds, coordinators, outsiders = (
        list_names(document, role) for role in ("handheld", "coordinator", "outsider")
    )
    if len(handhelds) < 2 or not coordinators:
        raise InputError(
            "traffic requires two handhelds and a coordinator, "
            f"but the scenario has {len(handhelds)} and {len(coordinators)}"
        )
    random, nodes = Random(options.seed), {node["name"]: node for node in document["nodes"]}

    def generate_location(name: str, at_s: float) -> dict[str, float]:
        fix = {
            key: _draw_angle(random, float(nodes[name].get(key) or 0), limit)
            for key, limit in (("lat", 90), ("lon", 180))
        }
        return fix | {"altitude_m": random.randint(900, 2300), "accuracy_m": random.randint(3, 30)}

    traffic = TrafficGenerator(options, random, handhelds, coordinators, outsiders, generate_location)
    events = [
        event
        for event in document["events"]
        if event["type"].strip().lower() not in ("send", "announce_burst")
    ]
    events = sorted(events + traffic.generate_events(), key=lambda event: float(event["at_s"]))
    return apply_settings(document | {"events": events}, options)
