"""Link margins over terrain: free-space loss, and diffraction at one equivalent knife edge (Bullington)."""

from typing import NamedTuple

import numpy as np

from ridgemesh.testbed.scenario.plan.elevation import Array, ElevationGrid

_EFFECTIVE_EARTH_RADIUS_M = 6_371_000 * 4 / 3
_DISTANCE_M_MIN = 20
_BATCH_SAMPLE_COUNT = 2**17  # It keeps the temporary arrays in the processor's cache.


class LinkBudget(NamedTuple):
    frequency_mhz: float
    budget_db: float  # Transmit power plus both antenna gains, minus the receiver's sensitivity.
    handheld_loss_db: float  # Vegetation and the body, at each end that is a handheld.


class Antennas(NamedTuple):
    """Arrays of equal length."""

    x_m: Array
    y_m: Array
    altitude_m: Array
    loss_db: Array

    def select_subset(self, indexes: Array | slice | list[int]) -> "Antennas":
        return Antennas(*(values[indexes] for values in self))


class PropagationModel:
    def __init__(self, grid: ElevationGrid, budget: LinkBudget) -> None:
        self.grid = grid
        self._budget = budget

    def create_antennas(
        self, x_m: Array, y_m: Array, height_m: Array | float, is_handheld: Array | bool
    ) -> Antennas:
        loss_db = np.broadcast_to(is_handheld, x_m.shape) * self._budget.handheld_loss_db
        return Antennas(x_m, y_m, self.grid.get_elevations_m(x_m, y_m) + height_m, loss_db)

    def compute_margins_db(self, sources: Antennas, targets: Antennas, sample_count: int) -> Array:
        """Return a row for each source. A path has `sample_count` points; a void does not obstruct."""
        # Samples are densest near the ends, where a low obstacle matters most.
        fractions = (1 - np.cos(np.linspace(0, np.pi, sample_count + 2, dtype=np.float32)[1:-1])) / 2
        margins_db = np.empty((len(sources.x_m), len(targets.x_m)), np.float32)
        batch_size = _BATCH_SAMPLE_COUNT // sample_count
        for index in range(len(margins_db)):
            for start in range(0, margins_db.shape[1], batch_size):
                batch = slice(start, start + batch_size)
                margins_db[index, batch] = self._compute_batch(
                    sources.select_subset([index]), targets.select_subset(batch), fractions
                )
        return margins_db

    def _compute_batch(self, source: Antennas, targets: Antennas, fractions: Array) -> Array:
        def interpolate(start: Array, end: Array) -> Array:
            values: Array = start.astype(np.float32) + (end - start).astype(np.float32)[:, None] * fractions
            return values

        wavelength_m = 299.79 / self._budget.frequency_mhz
        distance_m = np.maximum(np.hypot(targets.x_m - source.x_m, targets.y_m - source.y_m), _DISTANCE_M_MIN)
        ground_m = self.grid.get_elevations_m(
            interpolate(source.x_m, targets.x_m), interpolate(source.y_m, targets.y_m)
        )
        spread = fractions * (1 - fractions)
        bulge_m = (distance_m**2 / (2 * _EFFECTIVE_EARTH_RADIUS_M)).astype(np.float32)[:, None] * spread
        obstruction_m = np.nan_to_num(
            ground_m + bulge_m - interpolate(source.altitude_m, targets.altitude_m), nan=-1e4
        )
        # The diffraction parameter of an edge of height h at fraction f is h / sqrt(f (1 - f)) * scale. On an
        # obstructed path, the edge is where the horizon rays of both ends meet, and the quotient is the
        # geometric mean of their slopes.
        near_slope, far_slope = ((obstruction_m / share).max(axis=1) for share in (fractions, 1 - fractions))
        quotient = np.where(
            near_slope > 0,
            np.sqrt(np.abs(near_slope * far_slope)),
            (obstruction_m / np.sqrt(spread)).max(axis=1),
        )
        parameter = np.maximum(quotient * np.sqrt(2 / (wavelength_m * distance_m)), -0.78)
        edge_db = 6.9 + 20 * np.log10(np.hypot(parameter - 0.1, 1) + parameter - 0.1)
        # Real terrain is rounded, and loses more than a knife edge.
        diffraction_db = edge_db + (1 - np.exp(-edge_db / 6)) * (10 + 0.02 * distance_m / 1000)
        free_space_db = 20 * np.log10(4 * np.pi * distance_m / wavelength_m)
        margin_db = self._budget.budget_db - free_space_db - diffraction_db - source.loss_db - targets.loss_db
        return np.where(np.isnan(targets.altitude_m), -np.inf, margin_db)
