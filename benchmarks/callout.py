"""Simulate one call-out on the default district at 1,000 messages an hour, and count health report airtime.

Usage: python benchmarks/callout.py SEED [--field] [--text-burst]

With --text-burst, the coordinator sends a separate text to each handheld instead, and each one replies.
"""

import argparse
import json
from io import StringIO

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.wire.frame import FRAME_OVERHEAD_BYTES, ITEM_HEADER_BYTES_MAX, extract_packets
from ridgemesh.testbed.scenario.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario.model import CalloutEvent, Scenario, parse_scenario
from ridgemesh.testbed.sim.simulator import Simulator

TEXT = "All teams: storm front expected by 15:00. Leave the ridge and return to base, confirm by radio."
ACK_ITEM_BYTES = 3
TEXT_BURST_TARGET_S = 1200


def sum_airtimes_s(scenario: Scenario, trace: str) -> dict[str, float]:
    """Charge each packet for its bytes. Packets alone in a frame also pay for it and its acknowledgement."""
    get_airtime_s = scenario.radio.get_airtime_s
    totals = {"all": 0.0, "health": 0.0, "broadcast": 0.0}
    for line in map(json.loads, trace.splitlines()):
        if line["event"] != "transmitted" or not scenario.is_measured(line["at_s"]):
            continue
        frame = bytes.fromhex(line["frame"])
        packets = extract_packets(frame)
        totals["all"] += get_airtime_s(len(frame))
        reports = [packet for packet in packets if packet.kind is PacketKind.HEALTH]
        for name, selected in ("health", reports), ("broadcast", list(filter(is_broadcast_part, packets))):
            size_bytes = sum(
                len(packet.payload) + ITEM_HEADER_BYTES_MAX + ACK_ITEM_BYTES for packet in selected
            )
            totals[name] += get_airtime_s(size_bytes) - get_airtime_s(0)
            if selected and selected == packets:
                totals[name] += 2 * get_airtime_s(FRAME_OVERHEAD_BYTES)
    return {name: round(total_s, 1) for name, total_s in totals.items()}


def run_callout(seed: int, is_field: bool) -> None:
    options = GeneratorOptions(seed=seed, load=1000, duration=900, drain=120, field=is_field)
    scenario = parse_scenario(generate_scenario(options))
    sender = scenario.get_names(Role.COORDINATOR)[0]
    scenario.events.append(CalloutEvent(len(scenario.events), scenario.warmup_s, sender, TEXT, 3600))
    trace_file = StringIO()
    report = Simulator(scenario, trace_file).run_scenario()
    result = {key: report[key] for key in ("callouts", "on_time_share", "violations")}
    print(json.dumps({"seed": seed, **result, "airtime_s": sum_airtimes_s(scenario, trace_file.getvalue())}))


def run_text_burst(seed: int, is_field: bool) -> None:
    options = GeneratorOptions(
        seed=seed, load=1000, duration=TEXT_BURST_TARGET_S, drain=300, text_burst=True, field=is_field
    )
    document = generate_scenario(options)
    simulator = Simulator(parse_scenario(document))
    violations = simulator.run_scenario()["violations"]
    indexes = {index for index, event in enumerate(document["events"]) if event.get("label") == "text_burst"}
    proven_times_s = [
        record.delivered_at_s - options.warmup
        for record in simulator.runner.recorder.messages.records.values()
        if record.event.index in indexes and record.delivered_at_s is not None
    ]
    result = {
        "messages": len(indexes),
        "proven_within_target": sum(time_s <= TEXT_BURST_TARGET_S for time_s in proven_times_s),
        "last_proof_s": round(max(proven_times_s)) if len(proven_times_s) == len(indexes) else None,
    }
    print(json.dumps({"seed": seed, **result, "violations": violations}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--field", action="store_true", help="Add fading and walking teams.")
    parser.add_argument("--text-burst", action="store_true")
    arguments = parser.parse_args()
    (run_text_burst if arguments.text_burst else run_callout)(arguments.seed, arguments.field)
