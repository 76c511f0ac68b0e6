"""Where the time to proof goes. docs/reference/scenario-format.md defines each field."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from statistics import fmean
from typing import Any

from ridgemesh.testbed.report.critical_path import PHASES, MessagePath
from ridgemesh.testbed.report.percentiles import compute_percentiles_s

LIMIT_METHOD = (
    "a lossless frame with only the packet and the modem's latency for each hop taken, "
    "and the backbone's latency for each crossing"
)

_PERCENTS = 50, 90, 99, 100
_NODE_COUNT = 5


def _measure_duration_s(path: MessagePath) -> float:
    return sum(step.duration_s for step in path.steps)


def _get_rank(path: MessagePath) -> tuple[bool, float]:
    return path.open_phase is not None, _measure_duration_s(path)


def _sum_steps(paths: Iterable[MessagePath], field: str) -> dict[str, float]:
    """Return the seconds by each value of the `field` of `Step`."""
    totals_s: defaultdict[str, float] = defaultdict(float)
    for path in paths:
        for step in path.steps:
            totals_s[getattr(step, field)] += step.duration_s
    return totals_s


def _compute_shares(totals: Mapping[str, float], count_max: int | None = None) -> dict[str, float]:
    """Return the largest share first."""
    total, items = sum(totals.values()), sorted(totals.items(), key=lambda item: -item[1])
    return {key: round(value / total, 4) for key, value in items[:count_max] if value > 1e-9}


def _summarize_phase(times_s: Sequence[float], limits_s: Sequence[float]) -> dict[str, Any]:
    return {
        "messages": len(times_s),
        "time_s": compute_percentiles_s(times_s, _PERCENTS),
        "limit_s": compute_percentiles_s(limits_s, _PERCENTS),
    }


def _summarize_phases(paths: Sequence[MessagePath]) -> dict[str, Any]:
    times_s, limits_s = defaultdict(list), defaultdict(list)
    for path in paths:
        durations_s = _sum_steps([path], "phase") | {"total": _measure_duration_s(path)}
        if path.open_phase:
            durations_s |= dict.fromkeys([path.open_phase, "total"], math.inf)
        for phase, duration_s in durations_s.items():
            times_s[phase].append(duration_s)
            if duration_s < math.inf:
                limit_s = sum(path.limits_s.values()) if phase == "total" else path.limits_s.get(phase, 0)
                limits_s[phase].append(limit_s)
    return {phase: _summarize_phase(times_s[phase], limits_s[phase]) for phase in ("total", *PHASES)}


def _summarize_group(paths: Sequence[MessagePath]) -> dict[str, Any] | None:
    if not paths:
        return None
    losses = Counter(outcome for path in paths for outcome in path.lost_attempts)
    return {
        "messages": len(paths),
        "mean_s": round(fmean(map(_measure_duration_s, paths)), 3),
        "causes": _compute_shares(_sum_steps(paths, "cause")),
        "phases": _compute_shares(_sum_steps(paths, "phase")),
        "nodes": _compute_shares(_sum_steps(paths, "node"), _NODE_COUNT),
        "mean_hops": round(fmean(path.hop_count for path in paths), 2),
        "mean_lost_attempts": round(losses.total() / len(paths), 2),
        "losses": _compute_shares(losses),
        "with_fault": sum(path.has_fault for path in paths),
        "with_outsider": sum(path.has_outsider for path in paths),
        "unproven": dict(Counter(path.open_phase for path in paths if path.open_phase).most_common()),
    }


def summarize_paths(paths: Sequence[MessagePath]) -> dict[str, Any]:
    paths = sorted(paths, key=_get_rank)
    return {
        "limit_method": LIMIT_METHOD,
        "phases": _summarize_phases(paths),
        "up_to_p90": _summarize_group(paths[: math.ceil(len(paths) * 0.9)]),
        "slowest_1_percent": _summarize_group(paths[len(paths) * 99 // 100 :]),
        "outsiders": _summarize_group([path for path in paths if path.has_outsider]),
        "unproven": _summarize_group([path for path in paths if path.open_phase]),
    }


def _format_percentiles(times_s: Mapping[str, float | None]) -> str:
    return " / ".join("unproven" if time_s is None else f"{time_s:.1f}" for time_s in times_s.values())


def format_shares(shares: Mapping[str, float]) -> str:
    return ", ".join(f"{key} {share:.0%}" for key, share in shares.items() if share >= 0.005) or "none"


def format_breakdown(breakdown: Mapping[str, Any]) -> dict[str, str]:
    """Return rows of text by their headings."""
    rows = {"seconds by phase": f"p50 / p90 / p99 / last; the limit is {breakdown['limit_method']}"}
    for name, phase in breakdown["phases"].items():
        if phase["messages"]:
            times, limits = (_format_percentiles(phase[key]) for key in ("time_s", "limit_s"))
            rows[f"  {name} ({phase['messages']})"] = f"{times:<33} limit {limits}"
    for name in "up_to_p90", "slowest_1_percent", "outsiders", "unproven":
        if group := breakdown[name]:
            rows[f"{name} ({group['messages']})"] = "\n".join(
                [
                    "mean {mean_s:.1f} s, {mean_hops} hops, {mean_lost_attempts} lost attempts; "
                    "{with_fault} met a fault, {with_outsider} have an outsider".format_map(group),
                    *(
                        f"{key}: {format_shares(group[key])}"
                        for key in ("causes", "phases", "nodes", "losses")
                    ),
                    *(f"unproven in {phase}: {count}" for phase, count in group["unproven"].items()),
                ]
            )
    return rows
