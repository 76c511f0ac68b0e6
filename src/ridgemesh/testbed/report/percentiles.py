"""Percentiles of times, of which some may be infinite."""

import math
from collections.abc import Iterable


def compute_percentiles_s(
    times_s: Iterable[float], percents: Iterable[int] = (50, 95, 99)
) -> dict[str, float | None]:
    """Return the nearest-rank percentiles, with None for an infinite value."""
    ranked_s = sorted(times_s) or [math.inf]
    values_s = {f"p{percent}": ranked_s[math.ceil(len(ranked_s) * percent / 100) - 1] for percent in percents}
    return {key: round(time_s, 3) if time_s < math.inf else None for key, time_s in values_s.items()}
