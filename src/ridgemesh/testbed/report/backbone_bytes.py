"""The traffic between the nodes and their hubs in the measured phase."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from ridgemesh.testbed.scenario.model import Scenario
from ridgemesh.testbed.sim.backbone_network import BackboneNetwork


def _sum_by_role(scenario: Scenario, sizes_bytes: Counter[str]) -> dict[str, int]:
    totals: Counter[str] = Counter()
    for name, size_bytes in sizes_bytes.items():
        totals[scenario.roles[name].name.lower()] += size_bytes
    return dict(totals)


def summarize_backbone_bytes(
    scenario: Scenario, backbones: Sequence[BackboneNetwork], message_count: int
) -> dict[str, Any]:
    sent_bytes = sum((backbone.sent_bytes for backbone in backbones), Counter[str]())
    received_bytes = sum((backbone.received_bytes for backbone in backbones), Counter[str]())
    measured_s = scenario.get_measured_s(backbones[0].scheduler.now_s)
    node_bytes_max = max([0, *sent_bytes.values(), *received_bytes.values()])
    total_bytes = sent_bytes.total() + received_bytes.total()
    return {
        "per_message": round(total_bytes / message_count) if message_count else None,
        "to_hub": _sum_by_role(scenario, sent_bytes),
        "from_hub": _sum_by_role(scenario, received_bytes),
        "node_bps_max": round(8 * node_bytes_max / measured_s) if measured_s > 0 else 0,
        "dropped_packets": sum(backbone.dropped_packet_counts.total() for backbone in backbones),
    }
