"""A position report with the fixes that preceded it. docs/internals/tracks.md has the layout.

The earlier fixes, the *trail*, lie on one grid, so every report that has a fix states the same point for it.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise, product
from typing import NamedTuple

from ridgemesh.messaging.exp_golomb import encode_words, pack_bits, parse_words, unpack_bits
from ridgemesh.messaging.model import Location

FIX_INTERVAL_S = 30
FIX_ERROR_M_MAX = 5
TRAIL_FIX_COUNT_MAX = 120
TRAIL_AGE_S_MAX = 2**22
# A trail has no accuracy field, so it omits a fix with a larger error.
TRACK_ACCURACY_M_MAX = 60

_ALTITUDE_RANGE_M = -499, 9499  # That of a compact location.
_LAT_STEP = 1 / 16_000  # At most 6.99 m, so the corner of a cell is within `FIX_ERROR_M_MAX` of its center.
_CODE_ORDER_COUNT = 4
_HEADER_BITS = 4  # code order 2, steps are predicted 1, intervals are irregular 1


@dataclass(frozen=True, slots=True)
class TrackReport(Location):
    """The newest fix, which is handled as any other position report, and the encoded `trail`."""

    trail: bytes = b""


class TrackFix(NamedTuple):
    time_s: int
    lat: float
    lon: float


def is_trackable(location: Location) -> bool:
    lowest_m, highest_m = _ALTITUDE_RANGE_M
    return location.accuracy_m <= TRACK_ACCURACY_M_MAX and lowest_m <= location.altitude_m <= highest_m


def create_track_report(newest: Location, time_s: int, earlier_fixes: Sequence[TrackFix]) -> TrackReport:
    """`earlier_fixes` are oldest first, with distinct times from `TRAIL_AGE_S_MAX` before `time_s`."""
    lat, lon = round(newest.lat, 5), round(newest.lon, 5)  # As the recipient decodes them.
    lon_step, fixes = _get_lon_step(lat), [TrackFix(time_s, lat, lon), *reversed(earlier_fixes)]
    intervals_s = _list_differences(-fix.time_s for fix in fixes)
    north_steps = _list_differences(round(fix.lat / _LAT_STEP) for fix in fixes)
    east_steps = _list_differences(round(_wrap_lon(fix.lon, lon) / lon_step) for fix in fixes)
    deviations_s = [interval_s - FIX_INTERVAL_S for interval_s in intervals_s]
    is_irregular = any(deviations_s[1:])

    def encode_bits(order: int, is_predicted: bool) -> str:
        axes = [_list_differences([0, *s]) if is_predicted else s for s in (north_steps, east_steps)]
        columns = [deviations_s, *axes] if is_irregular else axes
        values = [value for row in zip(*columns, strict=True) for value in row]
        words = encode_words(deviations_s[: not is_irregular] + values, order)
        return f"{order:02b}{is_predicted:b}{is_irregular:b}{words}"

    bits = min((encode_bits(*mode) for mode in product(range(_CODE_ORDER_COUNT), (False, True))), key=len)
    return TrackReport(lat, lon, newest.altitude_m, newest.accuracy_m, pack_bits(bits))


def parse_trail(trail: bytes, time_s: int, lat: float, lon: float) -> list[TrackFix]:
    """Return the fixes that precede the newest one, newest first. Any bytes are a valid `trail`."""
    bits = unpack_bits(trail)
    values = parse_words(bits[_HEADER_BITS:], int(bits[:2], 2))
    if bits[3] == "1":
        deviations_s, axes = values[0::3], [values[1::3], values[2::3]]
    else:
        deviations_s, axes = values[:1] + [0] * len(values), [values[1::2], values[2::2]]
    north_steps, east_steps = map(accumulate, axes) if bits[2] == "1" else axes
    lon_step, fixes = _get_lon_step(lat), []
    row, column = round(lat / _LAT_STEP), round(lon / lon_step)
    for deviation_s, north, east in zip(
        deviations_s[:TRAIL_FIX_COUNT_MAX], north_steps, east_steps, strict=False
    ):
        time_s, row, column = time_s - FIX_INTERVAL_S - deviation_s, row + north, column + east
        if deviation_s <= -FIX_INTERVAL_S or abs(row * _LAT_STEP) > 90:
            break
        fix_lon = column * lon_step
        fixes.append(
            TrackFix(time_s, row * _LAT_STEP, fix_lon if -180 <= fix_lon <= 180 else _wrap_lon(fix_lon))
        )
    return fixes


def _list_differences(values: Iterable[int]) -> list[int]:
    return [later - earlier for earlier, later in pairwise(values)]


def _get_lon_step(lat: float) -> float:
    """The step is the same within each whole degree of latitude. The cosine is that of the next lower one."""
    return _LAT_STEP / math.cos(math.radians(max(0, int(abs(lat)) - 1)))


def _wrap_lon(lon: float, center_lon: float = 0) -> float:
    return center_lon + math.remainder(lon - center_lon, 360)
