"""The report fields that only a run on real processes has."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from ridgemesh.crypto.roster import Role

LATE_SHARE_MAX = 0.01  # More could move the share of messages on time across its target of 99%.


class ProcessMetrics(NamedTuple):
    process_count: int
    scheduler_lag_max_s: float
    testbed_late_share: float
    peak_pss_bytes_by_node: dict[str, int]
    cpu_shares_by_node: dict[str, list[float]]  # Running, and waiting for a core.
    socket_dropped_packets_by_node: dict[str, int]
    socket_dropped_load_bytes: int

    def format_report_fields(self, roles: Mapping[str, Role]) -> dict[str, Any]:
        fields = self._asdict()
        shares_by_role: dict[str, list[list[float]]] = {}
        for name, shares in fields.pop("cpu_shares_by_node").items():
            shares_by_role.setdefault(roles[name].name.lower(), []).append(shares)
        return fields | {
            "cpu_by_role": {role: _summarize_cpu(shares) for role, shares in shares_by_role.items()},
            "scheduler_lag_max_s": round(self.scheduler_lag_max_s, 3),
            "testbed_late_share": round(self.testbed_late_share, 4),
            "is_timing_valid": self.testbed_late_share <= LATE_SHARE_MAX,
            "peak_pss_bytes": max(self.peak_pss_bytes_by_node.values(), default=None),
        }


def _summarize_cpu(shares: Sequence[Sequence[float]]) -> dict[str, float]:
    running_shares, waiting_shares = zip(*shares, strict=True)
    return {
        "core_count": round(sum(running_shares), 4),
        "running_share_max": round(max(running_shares), 4),
        "waiting_share_max": round(max(waiting_shares), 4),
    }


def merge_metrics(
    shards: Sequence[ProcessMetrics], scheduler_lag_max_s: float, late_shares: Sequence[float]
) -> ProcessMetrics:
    """Return the totals of `shards`, with the controller's `scheduler_lag_max_s` and `late_shares`."""
    return ProcessMetrics(
        sum(shard.process_count for shard in shards),
        scheduler_lag_max_s,
        max([*late_shares, *(shard.testbed_late_share for shard in shards)]),
        dict(item for shard in shards for item in shard.peak_pss_bytes_by_node.items()),
        dict(item for shard in shards for item in shard.cpu_shares_by_node.items()),
        dict(item for shard in shards for item in shard.socket_dropped_packets_by_node.items()),
        sum(shard.socket_dropped_load_bytes for shard in shards),
    )
