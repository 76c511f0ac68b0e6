"""The cells that a handheld has heard, their costs, and the frequencies on which it looks for others."""

import math
from dataclasses import dataclass
from random import Random

from ridgemesh.radio.planning.costs import PlannerSettings
from ridgemesh.radio.wire.cell_headers import CellAnnouncement, CellHeader, PollHeader

_LEVEL_MEMORY_S = 40.0
_FADE_DB_PER_S = 0.005
_UNREPORTED_MARGIN_DB = 12.0
_MISS_COST = 2.75  # Times the share of the cell's frames and acknowledgements that the handheld misses.
_MISS_GAIN = 0.08
_MISS_MEMORY_S = 300.0
_NO_UPLINK_COST = 12.0
_POLL_PRICE_OFFSET = 0.5  # A poll's price omits the path cost and the cell's own share.
_CANDIDATE_AGE_MAX_S = 400.0
_SCANNED_AGE_MAX_S = 900.0
_KNOWN_SCAN_SHARE = 0.45


@dataclass(slots=True)
class KnownCell:
    frequency: int
    price: float
    margin_db: float
    heard_s: float
    has_uplink: bool = True
    miss_share: float = 0.0
    miss_updated_s: float = 0.0

    def get_miss_share(self, now_s: float) -> float:
        return self.miss_share and self.miss_share * math.exp((self.miss_updated_s - now_s) / _MISS_MEMORY_S)

    def record_misses(self, miss_count: int, hit_count: int, now_s: float) -> None:
        hit_share = (1 - self.get_miss_share(now_s)) * (1 - _MISS_GAIN) ** miss_count
        self.miss_share, self.miss_updated_s = (1 - hit_share) * (1 - _MISS_GAIN) ** hit_count, now_s


class CellTable:
    """`cells` has at most one item for each relay of the roster."""

    def __init__(self, settings: PlannerSettings, frequency_count: int, random: Random) -> None:
        self._settings, self._frequency_count, self._random = settings, frequency_count, random
        self.cells: dict[int, KnownCell] = {}
        self._scan_index = random.randrange(frequency_count)

    def record_frame(
        self,
        relay: int,
        header: CellHeader | PollHeader | CellAnnouncement,
        margin_db: float | None,
        now_s: float,
    ) -> KnownCell:
        margin_db = _UNREPORTED_MARGIN_DB if margin_db is None else margin_db
        if (cell := self.cells.get(relay)) is None:
            cell = self.cells[relay] = KnownCell(
                header.frequency, header.price + _POLL_PRICE_OFFSET, margin_db, now_s
            )
        cell.margin_db += (1 - math.exp((cell.heard_s - now_s) / _LEVEL_MEMORY_S)) * (
            margin_db - cell.margin_db
        )
        cell.heard_s = now_s
        if not isinstance(header, CellAnnouncement):
            cell.frequency = header.frequency
        if not isinstance(header, PollHeader):
            cell.price = header.price
        return cell

    def compute_cost(self, cell: KnownCell, now_s: float, price_weight: float = 1.0) -> float:
        margin_db = cell.margin_db - _FADE_DB_PER_S * (now_s - cell.heard_s)
        cost = price_weight * cell.price + self._settings.compute_access_cost(max(margin_db, -10))
        return cost + _MISS_COST * cell.get_miss_share(now_s) + _NO_UPLINK_COST * (not cell.has_uplink)

    def select_cell(self, current: int, hysteresis: float, now_s: float, price_weight: float = 1.0) -> int:
        """Return the cheapest of `current` and the recently heard relays, or 0 if there is none."""
        costs = (
            (self.compute_cost(cell, now_s, price_weight) - hysteresis * (relay == current), relay)
            for relay, cell in self.cells.items()
            if relay == current or now_s - cell.heard_s < _CANDIDATE_AGE_MAX_S
        )
        return min(costs, default=(0, 0))[1]

    def draw_scan_frequency(self, current: int, now_s: float) -> int:
        """Return the frequency of another known relay, or the next of all frequencies."""
        if self._random.random() < _KNOWN_SCAN_SHARE and (
            frequencies := [
                cell.frequency
                for relay, cell in self.cells.items()
                if relay != current and now_s - cell.heard_s < _SCANNED_AGE_MAX_S
            ]
        ):
            return self._random.choice(frequencies)
        self._scan_index = (self._scan_index + 1) % self._frequency_count
        return self._scan_index

    def list_known_frequencies(self, now_s: float) -> list[int]:
        """Return the frequency of each recently heard relay, the cheapest first."""
        cells = [cell for cell in self.cells.values() if now_s - cell.heard_s < 2 * _SCANNED_AGE_MAX_S]
        return [cell.frequency for cell in sorted(cells, key=lambda cell: self.compute_cost(cell, now_s))]
