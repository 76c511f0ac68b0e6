"""`ridgemesh segment`."""

from collections import Counter
from pathlib import Path

import click

from ridgemesh.cli.export_files import create_output_options, parse_time, select_format, write_parts
from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import escape_text, format_time, print_record, print_records
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.search_client import JsonObject, SearchClient

_FORMATS_BY_SUFFIX = {".geojson": "geojson", ".json": "geojson", ".gpx": "gpx", ".kml": "kml"}
_KINDS = "segment", "hazard", "last-seen", "reference"


def _format_shape(shape: JsonObject) -> str:
    parts = [shape["name"], shape["kind"].replace("_", " "), f"outline within {shape['error_m']} m"]
    if coverage := shape.get("coverage"):
        size = (
            f"{coverage['length_m'] / 1000:.2f} km"
            if coverage["length_m"]
            else f"{coverage['area_m2'] / 1e4:.1f} ha"
        )
        since = format_time(coverage["since_s"])
        parts.append(
            f"{size}, {int(100 * coverage['swept_share'])}% swept at {shape['width_m']} m since {since}"
        )
    if shape["team"]:
        counts = Counter(delivery["status"] for delivery in shape["deliveries"])
        parts.append(", ".join([f"team {shape['team']}", *(f"{n} {status}" for status, n in counts.items())]))
    parts += (f"CONFLICT, also given to {team}" for team in shape["concurrent_teams"])
    return escape_text("  ".join(parts)) + f"\n  {escape_text(shape['note'])}" * bool(shape["note"])


@click.group("segment")
def command() -> None:
    """Import, assign and export segments and other shapes, and see how much is swept."""


@command.command("import")
@click.argument("path", type=click.Path(exists=True, dir_okay=False, path_type=Path), metavar="FILE")
@node_option
@click.option(
    "--replace", "should_replace", is_flag=True, help="Replace the outline of a shape of the same name."
)
@json_option
def import_shapes(path: Path, directory: Path, should_replace: bool, as_json: bool) -> None:
    """Add the shapes in a GeoJSON, GPX, KML or KMZ file."""
    client = SearchClient(directory)
    upload_id = client.upload_file(path)
    try:
        result = client.post_resource("/shapes/import", upload_id=upload_id, should_replace=should_replace)
    except InputError as error:
        raise InputError(f"{error}{'; pass --replace' * ('another outline' in str(error))}") from error
    print_records(result["shapes"], _format_shape, as_json)
    if track_count := result["skipped_track_count"]:
        click.echo(f"Warning: a recorded track is not a segment. Tracks left out: {track_count}", err=True)


@command.command("list")
@node_option
@click.option(
    "--since",
    metavar="TIME",
    help="Count the tracks from this hour on.  [default: the open incident]",
)
@json_option
def list_shapes(directory: Path, since: str | None, as_json: bool) -> None:
    """List the shapes, and at a coordinator the share of each segment that is swept."""
    client = SearchClient(directory)
    since_s = None if since is None else max(0, int(parse_time("--since", since)))
    shapes = client.get_resource("/shapes")["shapes"]
    if client.get_status()["role"] == "coordinator":
        result = client.measure_coverage(since_s)
        segments = {item.pop("name"): item | {"since_s": result["since_s"]} for item in result["segments"]}
        shapes = [shape | {"coverage": segments.get(shape["name"])} for shape in shapes]
    print_records(shapes, _format_shape, as_json, "No shapes.")


@command.command("set")
@click.argument("name")
@node_option
@click.option("--team", metavar="NAME", help='Send it to this team. "" ends the assignment.')
@click.option("--width", "width_m", type=int, metavar="METERS", help="The strip that one searcher sweeps.")
@click.option("--note", metavar="TEXT", help="Instructions for the team.")
@click.option("--kind", type=click.Choice(_KINDS, case_sensitive=False))
@json_option
def change_shape(name: str, directory: Path, as_json: bool, **fields: object) -> None:
    """Assign a shape to a team, or change its sweep width, note or kind."""
    print_record(
        SearchClient(directory).post_resource("/shapes", name=name, **fields), _format_shape, as_json
    )


@command.command("remove")
@click.argument("names", nargs=-1, required=True, metavar="NAME...")
@node_option
def remove_shapes(names: tuple[str, ...], directory: Path) -> None:
    """Remove shapes from every map."""
    SearchClient(directory).post_resource("/shapes/remove", names=names)


@command.command("export")
@node_option
@create_output_options(("geojson", "gpx", "kml"), "geojson")
def export_shapes(directory: Path, output_path: Path | None, format_name: str | None) -> None:
    """Write the shapes as GeoJSON, GPX or KML."""
    format_name = select_format(format_name, output_path, _FORMATS_BY_SUFFIX) or "geojson"
    write_parts([SearchClient(directory).get_document(f"/shapes/export/{format_name}")], output_path)
