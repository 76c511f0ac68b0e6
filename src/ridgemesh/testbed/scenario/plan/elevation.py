"""Elevations around the sites, resampled from GeoTIFF files to a grid in meters."""

import math
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import rasterio
from numpy.typing import NDArray
from rasterio import warp
from rasterio.errors import NotGeoreferencedWarning, RasterioError
from rasterio.transform import from_origin

from ridgemesh.core.errors import InputError
from ridgemesh.provisioning.sites import METERS_PER_FOOT, Site

Array = NDArray[Any]

BORDER_M = 5000  # The planned area extends this far beyond the outermost sites.
EXTENT_M_MAX = 500_000

_WGS_84 = "EPSG:4326"
_CELL_M_MIN = 20
_SIDE_CELL_COUNT_MAX = 2500
_ELEVATION_RANGE_M = -500, 9000
_FEET_UNITS = ("ft", "foot", "feet", "us survey foot")


@contextmanager
def _open_elevation_file(path: Path) -> Iterator[Any]:
    try:
        with (
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            # Other drivers can read further files or URLs that the file names.
            rasterio.open(path.absolute(), driver="GTiff") as dataset,
        ):
            if dataset.crs is None or not (dataset.crs.is_geographic or dataset.crs.is_projected):
                raise InputError(f"{path} has no coordinate reference system; export it as a GeoTIFF")
            if dataset.dtypes[0] == "uint8":
                raise InputError(f"{path} is an 8-bit image, such as a map or a hillshade, not elevations")
            yield dataset
    except RasterioError as error:
        raise InputError(f"{path} is not a readable GeoTIFF: {error.__cause__ or error}") from error


class ElevationGrid:
    """Positions are meters east and south of the grid's northwest corner. A missing elevation is NaN."""

    def __init__(self, paths: Sequence[Path], sites: Sequence[Site]) -> None:
        # The median site is the origin, so that the error about the extent names a mistyped one.
        center = sorted(sites, key=lambda site: site.lon)[len(sites) // 2]
        self._crs = f"+proj=aeqd +lat_0={center.lat} +lon_0={center.lon} +datum=WGS84"
        eastings, northings = self._project_sites(sites)
        self._west_m, self._north_m = eastings.min() - BORDER_M, northings.max() + BORDER_M
        self.width_m = float(np.ptp(eastings)) + 2 * BORDER_M
        self.height_m = float(np.ptp(northings)) + 2 * BORDER_M
        if not max(self.width_m, self.height_m) <= EXTENT_M_MAX:
            site = sites[np.hypot(eastings - np.median(eastings), northings - np.median(northings)).argmax()]
            raise InputError(
                f"the sites span more than {EXTENT_M_MAX // 1000} km; "
                f"check {site.name!r} at lat {site.lat:g}, lon {site.lon:g}"
            )
        self.cell_m = max(_CELL_M_MIN, max(self.width_m, self.height_m) / _SIDE_CELL_COUNT_MAX)
        shape = math.ceil(self.height_m / self.cell_m), math.ceil(self.width_m / self.cell_m)
        self.values_m: Array = np.full(shape, np.nan, np.float32)
        extents = [self._read_file(path) for path in paths]
        for site, elevation_m in zip(sites, self.get_elevations_m(*self.locate_sites(sites)), strict=True):
            if np.isnan(elevation_m):
                raise InputError(
                    f"site {site.name!r} at lat {site.lat:g}, lon {site.lon:g} has no elevation; "
                    + "; ".join(extents[:4])
                )

    def locate_sites(self, sites: Sequence[Site]) -> tuple[Array, Array]:
        eastings, northings = self._project_sites(sites)
        return eastings - self._west_m, self._north_m - northings

    def compute_coordinates(self, x_m: float, y_m: float) -> tuple[float, float]:
        """Return the latitude and longitude of a position."""
        (lon,), (lat,) = warp.transform(self._crs, _WGS_84, [self._west_m + x_m], [self._north_m - y_m])
        return round(lat, 5), round(lon, 5)

    def get_elevations_m(self, x_m: Array, y_m: Array) -> Array:
        """Interpolate bilinearly. The arguments are broadcast against each other."""
        row_count, column_count = self.values_m.shape
        columns = np.clip(x_m / self.cell_m - 0.5, 0, column_count - 1.01).astype(np.float32)
        rows = np.clip(y_m / self.cell_m - 0.5, 0, row_count - 1.01).astype(np.float32)
        left, top = np.floor(columns), np.floor(rows)
        indexes = top.astype(np.intp) * column_count + left.astype(np.intp)
        values_m, u, v = self.values_m.ravel(), columns - left, rows - top
        north_m, south_m = (
            values_m[row_indexes] * (1 - u) + values_m[row_indexes + 1] * u
            for row_indexes in (indexes, indexes + column_count)
        )
        elevations_m: Array = north_m * (1 - v) + south_m * v
        return elevations_m

    def _project_sites(self, sites: Sequence[Site]) -> tuple[Array, Array]:
        xs, ys = warp.transform(_WGS_84, self._crs, [s.lon for s in sites], [s.lat for s in sites])
        return np.array(xs), np.array(ys)

    def _read_file(self, path: Path) -> str:
        """Fill the cells that have no elevation yet, and return a description of the file's extent."""
        values = np.full_like(self.values_m, np.nan)
        with _open_elevation_file(path) as dataset:
            warp.reproject(
                rasterio.band(dataset, 1),
                values,
                dst_transform=from_origin(self._west_m, self._north_m, self.cell_m, self.cell_m),
                dst_crs=self._crs,
                dst_nodata=np.nan,
                resampling=warp.Resampling.bilinear,
            )
            values = values * dataset.scales[0] + dataset.offsets[0]
            if (dataset.units[0] or "").lower() in _FEET_UNITS:
                values *= METERS_PER_FOOT
            west, south, east, north = warp.transform_bounds(dataset.crs, _WGS_84, *dataset.bounds)
        lowest_m, highest_m = _ELEVATION_RANGE_M
        if (values > highest_m).any():
            raise InputError(f"{path} has elevations up to {np.nanmax(values):.0f}, expected meters")
        # Lower values are voids in a file that does not declare its no-data value.
        np.copyto(self.values_m, values, where=np.isnan(self.values_m) & (values >= lowest_m))
        return f"{path} covers lat {south:.3f} to {north:.3f}, lon {west:.3f} to {east:.3f}"
