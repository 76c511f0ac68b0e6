"""Times `ridgemesh plan` for randomly placed sites on synthetic mountains of 3,600 x 3,600 points.

Run: PYTHONPATH=tests uv run python benchmarks/site_plan.py [SITE_COUNT]
"""

import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import rasterio
from rasterio.transform import from_bounds
from scipy.ndimage import zoom
from support.processes import run_command

POINT_COUNT = 3600
WEST, SOUTH = 7, 46  # The tile covers one degree each way.
GATEWAY_SHARE = 0.3


def write_elevations(path, random):
    elevations_m = zoom(random.uniform(1000, 2000, (30, 30)).astype("float32"), POINT_COUNT / 30)
    transform = from_bounds(WEST, SOUTH, WEST + 1, SOUTH + 1, POINT_COUNT, POINT_COUNT)
    with rasterio.open(
        path, "w", "GTiff", POINT_COUNT, POINT_COUNT, 1, "EPSG:4326", transform, "int16"
    ) as file:
        file.write(elevations_m.astype("int16"), 1)


def write_sites(path, site_count, random):
    """Every `site_count` has the same density: 40 sites in a square of 0.25 degrees."""
    offsets = 0.5 + random.uniform(-0.125, 0.125, (site_count, 2)) * (site_count / 40) ** 0.5
    rows = (
        f"site{index},{'gateway' if index < GATEWAY_SHARE * site_count else 'relay'},{lat:.5f},{lon:.5f}\n"
        for index, (lat, lon) in enumerate(offsets + np.array([SOUTH, WEST]))
    )
    path.write_text("name,role,lat,lon\n" + "".join(rows))


def main(site_count=40):
    with TemporaryDirectory() as parent:
        directory, random = Path(parent), np.random.default_rng(1)
        write_elevations(elevation_path := directory / "elevation.tif", random)
        write_sites(sites_path := directory / "sites.csv", site_count, random)
        outputs = "-o", directory / "plan.json", "--report", directory / "plan.html"
        for _ in range(3):
            start_s = time.monotonic()
            run_command("plan", sites_path, elevation_path, *outputs, timeout_s=3600).check_returncode()
            print(f"{site_count} sites: {time.monotonic() - start_s:.1f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
