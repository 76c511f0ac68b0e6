"""Simulate one call-out on the default district at 1,000 messages an hour, and count health report airtime.

Usage: python benchmarks/callout.py SEED
"""

import json
import sys
from io import StringIO

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.broadcast import is_broadcast_part
from ridgemesh.radio.frame import FRAME_OVERHEAD_BYTES, ITEM_HEADER_BYTES_MAX, extract_packets
from ridgemesh.radio.packet import PacketKind
from ridgemesh.testbed.generator import GeneratorOptions, generate_scenario
from ridgemesh.testbed.scenario import CalloutEvent, Scenario, parse_scenario
from ridgemesh.testbed.simulator import Simulator

TEXT = "All teams: storm front expected by 15:00. Leave the ridge and return to base, confirm by radio."
ACK_ITEM_BYTES = 3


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


def run_benchmark(seed: int) -> None:
    options = GeneratorOptions(seed=seed, load=1000, duration=900, drain=120)
    scenario = parse_scenario(generate_scenario(options))
    sender = scenario.get_names(Role.COORDINATOR)[0]
    scenario.events.append(CalloutEvent(len(scenario.events), scenario.warmup_s, sender, TEXT, 3600))
    trace_file = StringIO()
    report = Simulator(scenario, trace_file).run_scenario()
    result = {key: report[key] for key in ("callouts", "on_time_share", "violations")}
    print(json.dumps({"seed": seed, **result, "airtime_s": sum_airtimes_s(scenario, trace_file.getvalue())}))


if __name__ == "__main__":
    run_benchmark(int(sys.argv[1]))
