"""`ridgemesh plan` on a plain at 1,000 m with one north-south ridge of 600 m."""

import json
import math
import re

import numpy as np
import pytest
import rasterio
from click.testing import CliRunner
from rasterio import warp
from rasterio.transform import from_bounds

from ridgemesh.cli.main import main
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.provisioning.sites import Site, read_sites
from ridgemesh.testbed.scenario.model import load_scenario
from ridgemesh.testbed.scenario.plan.elevation import ElevationGrid
from ridgemesh.testbed.scenario.plan.propagation import LinkBudget, PropagationModel

pytestmark = pytest.mark.filterwarnings("ignore:Use `@` matmul:PendingDeprecationWarning")

RIDGE_LON = 7.5
BOUNDS = 7.3, 46.4, 7.7, 46.6
VALLEY_SITES = "name,role,lat,lon\nHut,gateway,46.5,7.44\nFar <i>,relay,46.5,7.56\n"
HANDHELDS = "West,handheld,46.505,7.44\nEast,handheld,46.505,7.56\n"


def write_elevations(path, bounds=BOUNDS, crs="EPSG:4326", dtype="float32", unit="m", has_crs=True):
    bounds = warp.transform_bounds("EPSG:4326", crs, *bounds)
    transform = from_bounds(*bounds, 400, 200)
    xs, ys = transform * np.meshgrid(np.arange(400) + 0.5, np.arange(200) + 0.5)
    lons = np.reshape(warp.transform(crs, "EPSG:4326", xs.ravel(), ys.ravel())[0], xs.shape)
    values = 1000 + np.maximum(0, 600 - 30_000 * abs(lons - RIDGE_LON))
    options = {"crs": crs if has_crs else None, "transform": transform, "dtype": dtype}
    with rasterio.open(path, "w", "GTiff", 400, 200, 1, **options) as dataset:
        dataset.write((values / (0.3048 if unit == "ft" else 1)).astype(int).astype(dtype), 1)
        dataset.units = [unit]
    return path


def run_plan(directory, sites, *arguments):
    (directory / "sites.csv").write_text(sites)
    if not (directory / "dem.tif").exists():
        write_elevations(directory / "dem.tif")
    outputs = "-o", directory / "plan.json", "--report", directory / "plan.html"
    arguments = "plan", directory / "sites.csv", directory / "dem.tif", *outputs, *arguments
    return CliRunner().invoke(main, list(map(str, arguments)))


def read_summary(result):
    assert result.exit_code == 0, result.output
    return dict(re.findall(r"(?m)^(\S.*?)  +(.*)$", result.stdout))


def compute_margin_db(paths, *sites):
    model = PropagationModel(ElevationGrid(paths, sites), LinkBudget(869.5, 146, 15))
    heights_m = np.array([site.antenna_height_m for site in sites])
    antennas = model.create_antennas(*model.grid.locate_sites(sites), heights_m, False)
    margins_db = model.compute_margins_db(antennas, antennas, 256)
    assert margins_db[0, 1] == pytest.approx(margins_db[1, 0], abs=0.01)
    return margins_db[0, 1]


def test_clear_path_has_free_space_loss(tmp_path):
    sites = [Site("", Role.RELAY, lat, 7.4, 200) for lat in (46.45, 46.55)]
    expected_loss_db = 32.45 + 20 * math.log10(869.5 * 11.116)
    margin_db = compute_margin_db([write_elevations(tmp_path / "dem.tif")], *sites)
    assert margin_db == pytest.approx(146 - expected_loss_db, abs=0.1)


@pytest.mark.parametrize(
    "files",
    [
        [{}],
        [{"crs": "EPSG:32632", "dtype": "int16"}],
        [{"unit": "ft"}],
        [{"bounds": (7.3, 46.4, 7.52, 46.6)}, {"bounds": (7.52, 46.4, 7.7, 46.6)}],
    ],
)
def test_ridge_has_knife_edge_loss_in_any_projection_unit_or_tiling(tmp_path, files):
    paths = [write_elevations(tmp_path / f"{index}.tif", **options) for index, options in enumerate(files)]
    distance_m, wavelength_m = 9210, 0.3448
    edge_db = 12.95 + 20 * math.log10(580 * math.sqrt(8 / (wavelength_m * distance_m)))
    expected_loss_db = 20 * math.log10(4 * math.pi * distance_m / wavelength_m) + edge_db + 10.2
    margin_db = compute_margin_db(paths, *(Site("", Role.RELAY, 46.5, lon, 10) for lon in (7.44, 7.56)))
    assert margin_db == pytest.approx(146 - expected_loss_db, abs=0.5)


@pytest.mark.slow
def test_suggested_relay_connects_the_far_valley_and_is_then_its_single_point_of_failure(tmp_path):
    before = read_summary(run_plan(tmp_path, VALLEY_SITES + HANDHELDS))
    assert (before["no reliable route"], before["best next gateway"]) == ("Far <i>, East", "Far <i>")
    page = (tmp_path / "plan.html").read_text()
    assert "Far &lt;i&gt;" in page and "<i>" not in page
    lat, lon = map(float, re.findall(r"[\d.]+", before["best next relay"])[:2])
    assert lon == pytest.approx(RIDGE_LON, abs=0.002)

    after = read_summary(run_plan(tmp_path, f"{VALLEY_SITES}{HANDHELDS}Crest,relay,{lat},{lon}\n"))
    assert after["no reliable route"] == "none" and after["single points of failure"].startswith("Hut, Crest")
    assert int(after["coverage"].split("%")[0]) > int(before["coverage"].split("%")[0]) + 30
    weak = read_summary(run_plan(tmp_path, (tmp_path / "sites.csv").read_text(), "--link-budget-db", 113))
    assert "Crest to Hut" in weak["weak links"]


@pytest.mark.slow
def test_sim_and_capacity_accept_the_scenario_and_show_the_cut_off_valley(tmp_path):
    read_summary(run_plan(tmp_path, VALLEY_SITES, "--handhelds", 24, "--load", 100))
    assert len(load_scenario(tmp_path / "plan.json").get_names(Role.HANDHELD)) == 24
    search = "--seeds 1 --start-load 150 --resolution 1 --warmup 400 --duration 600 --drain 150"
    result = CliRunner().invoke(main, f"capacity {tmp_path}/plan.json --json {search}")
    (seed,) = json.loads(result.stdout)["seeds"]
    assert "no route to a gateway" in result.stderr and seed["capacity"] == 0
    assert seed["next_uplink"]["relay"] == "Far <i>" and seed["next_uplink"]["gain"] > 0
    assert (
        "applies only to a generated"
        in CliRunner().invoke(main, f"capacity {tmp_path}/plan.json --relays 3").stderr
    )


@pytest.mark.parametrize(
    "text",
    [
        "name,lat,lon,antenna\nHut,46.5,-7.25,3.048",
        "Winter sites\n\nSite name;Type;Latitude (°);Longitude;Elevation;Mast (m)\n;;;;;\n"
        "Hut;RELAY;46,5;-7,25;2100;3,048",
        "Site\tLat\tLong\tAntenna height (ft)\nHut\t46°30'00\"N\t7° 15' W\t10",
        'name,position,antenna\nHut,"46.5, -7.25",10 ft',
    ],
)
def test_spreadsheet_spellings_give_the_same_site(tmp_path, text):
    (tmp_path / "sites.csv").write_text(text)
    assert read_sites(tmp_path / "sites.csv") == [Site("Hut", Role.RELAY, 46.5, -7.25, pytest.approx(3.048))]


@pytest.mark.parametrize(
    ("sites", "expected_error"),
    [
        ("name,x,y\nHut,1,2", "expected a header: name,role,lat,lon"),
        ("name,lat,lon\nHut,46.5,", "line 2: site 'Hut' lacks lat or lon"),
        ("name,lat,lon\n,46.5,7.5", "line 2: name '' has no letter"),
        ("name,lat,lon\nHut,146.5,7.5", "line 2: .*lat=146.5"),
        ("name,lat,lon\nHut,46.5,7.5\nhut,46.5,7.4", "line 3: name 'hut' repeats"),
        ("name,lat,lon,role\nHut,46.5,7.5,tower", "line 2: role of 'Hut' is 'tower'"),
        (
            "name,lat,lon,antenna\nHut,46.5,7.5,2100",
            "line 2: antenna '2100' is not a height above the ground",
        ),
        ("name,lat,lon,role\nHut,46.5,7.5,handheld", "0 relays and gateways"),
        (
            "name,lat,lon\nHut,7.5,46.5",
            "'Hut' at lat 7.5, lon 46.5 has no elevation; .* covers lat 46.400 to 46.600",
        ),
        (VALLEY_SITES + "Typo,relay,-46.5,7.5", "more than 500 km; check 'Typo'"),
    ],
)
def test_invalid_site_is_named_and_nothing_is_written(tmp_path, sites, expected_error):
    result = run_plan(tmp_path, sites)
    assert result.exit_code == 2 and re.search(expected_error, result.stderr)
    assert not list(tmp_path.glob("plan.*"))


def test_unusable_elevation_file_is_named(tmp_path):
    path, sites = tmp_path / "dem.tif", [Site("Hut", Role.RELAY, 46.5, 7.5, 10)]
    for write_file, expected_error in (
        (lambda: path.write_text("<html>"), "not a readable GeoTIFF"),
        (lambda: path.write_bytes(write_elevations(path).read_bytes()[:100_000]), "not a readable GeoTIFF"),
        (lambda: write_elevations(path, dtype="uint8"), "8-bit image"),
        (lambda: write_elevations(path, has_crs=False), "no coordinate reference system"),
    ):
        path.unlink(missing_ok=True)
        write_file()
        with pytest.raises(InputError, match=f"dem.tif .*{expected_error}"):
            ElevationGrid([path], sites)


@pytest.mark.slow
def test_no_relay_is_suggested_beside_a_void(tmp_path):
    def fill_columns(columns, value):
        with rasterio.open(tmp_path / "dem.tif", "r+") as dataset:
            values, dataset.nodata = dataset.read(1), -32768
            values[:, columns] = value
            dataset.write(values, 1)

    sites = VALLEY_SITES + HANDHELDS
    write_elevations(tmp_path / "dem.tif")
    fill_columns(np.r_[110:114, 286:290], 1500)  # Two more ridges, so that no summit covers everything.
    complete = read_summary(run_plan(tmp_path, sites))
    fill_columns(np.r_[200:203], -32768)
    suggestion = read_summary(run_plan(tmp_path, sites))["best next relay"]
    gain_km2, expected_km2 = (
        float(re.search(r"\+(\S+) km", text)[1]) for text in (suggestion, complete["best next relay"])
    )
    assert gain_km2 < 1.1 * expected_km2


@pytest.mark.slow
def test_one_listed_handheld_is_planned(tmp_path):
    summary = read_summary(run_plan(tmp_path, f"{VALLEY_SITES}East,handheld,46.505,7.56\n"))
    assert summary["no reliable route"] == "Far <i>, East"
    assert load_scenario(tmp_path / "plan.json").get_names(Role.HANDHELD) == ["East"]
