"""`ridgemesh plan`."""

from importlib.util import find_spec
from pathlib import Path

import click

from ridgemesh.cli.number_range import NumberRange
from ridgemesh.cli.output_files import OUTPUT_FILE, check_output_paths
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import RADIO_ROLES, ROUTER_ROLES
from ridgemesh.node.files import convert_storage_errors
from ridgemesh.provisioning.sites import HANDHELD_COUNT_MAX, read_sites
from ridgemesh.testbed.scenario.generator import GeneratorOptions
from ridgemesh.testbed.scenario.model import save_document

_HANDHELDS_PER_ROUTER = 15
_INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command("plan", context_settings={"show_default": True})
@click.argument("sites_path", metavar="SITES", type=_INPUT_FILE)
@click.argument("elevation_paths", metavar="ELEVATION...", nargs=-1, required=True, type=_INPUT_FILE)
@click.option("-o", "--output", "scenario_path", type=OUTPUT_FILE, default="plan.json", help="The scenario.")
@click.option("--report", "html_path", type=OUTPUT_FILE, default="plan.html", help="The coverage page.")
@click.option("--frequency-mhz", type=NumberRange(30, 3000), default=869.5, help="The radio frequency.")
@click.option(
    "--link-budget-db",
    type=NumberRange(60, 200),
    default=146.0,
    help="Transmit power plus both antenna gains, minus the receiver's sensitivity.",
)
@click.option(
    "--handheld-loss-db",
    type=NumberRange(0, 60),
    default=15.0,
    help="Vegetation and body loss at a handheld.",
)
@click.option(
    "--handhelds",
    "handheld_count",
    type=click.IntRange(2, HANDHELD_COUNT_MAX),
    help=f"Handhelds to place if SITES lists none. Default: {_HANDHELDS_PER_ROUTER} for each site.",
)
@click.option(
    "--load", type=click.IntRange(1, 100_000), default=1000, help="The scenario's messages per hour."
)
@click.option("--seed", default=1, help="Seed of the handhelds' positions and the traffic.")
def command(
    sites_path: Path,
    elevation_paths: tuple[Path, ...],
    scenario_path: Path,
    html_path: Path,
    frequency_mhz: float,
    link_budget_db: float,
    handheld_loss_db: float,
    handheld_count: int | None,
    load: int,
    seed: int,
) -> None:
    """Predict coverage from a spreadsheet of SITES and GeoTIFF files of ELEVATION in meters.

    SITES is a CSV file with the columns name, role, lat, lon and antenna. The role is relay, gateway,
    handheld or coordinator, and the antenna is its height above the ground in meters.
    """
    if find_spec("rasterio") is None:
        raise InputError(
            "plan requires rasterio; install ridgemesh with its 'plan' extra: pip install '.[plan]'"
        )
    from ridgemesh.testbed.scenario.plan.analysis import DistrictPlan
    from ridgemesh.testbed.scenario.plan.elevation import ElevationGrid
    from ridgemesh.testbed.scenario.plan.plan_html import PlanAnalysis
    from ridgemesh.testbed.scenario.plan.propagation import LinkBudget, PropagationModel

    budget = LinkBudget(frequency_mhz, link_budget_db, handheld_loss_db)
    check_output_paths([sites_path, *elevation_paths], [scenario_path, html_path])
    sites = read_sites(sites_path)
    if handheld_count and any(site.role is Role.HANDHELD for site in sites):
        raise InputError(f"--handhelds does not apply, because {sites_path} lists handhelds")
    router_count = sum(site.role in ROUTER_ROLES for site in sites)
    handheld_count = handheld_count or min(_HANDHELDS_PER_ROUTER * router_count, HANDHELD_COUNT_MAX)
    grid = ElevationGrid(elevation_paths, [site for site in sites if site.role in RADIO_ROLES])
    options = GeneratorOptions(seed=seed, load=load, handhelds=handheld_count, fading=True)
    plan = DistrictPlan(sites, PropagationModel(grid, budget), options)
    report = PlanAnalysis(plan, budget)
    save_document(scenario_path, plan.document)
    with convert_storage_errors(f"write {html_path}"):
        html_path.write_text(report.render_html(), encoding="utf-8")
    click.echo(report.format_summary())
    if not any(site.role is Role.GATEWAY for site in sites):
        click.echo(f"Warning: no site in {sites_path} has the role gateway, so nothing is covered.", err=True)
    click.echo(f"Wrote {html_path} and {scenario_path}")
