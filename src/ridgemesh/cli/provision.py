"""`ridgemesh provision`."""

from collections import Counter
from pathlib import Path

import click

from ridgemesh.cli.setting_options import add_setting_options, format_settings


@click.command("provision")
@click.argument("spreadsheet", metavar="ROSTER.csv", type=click.Path(path_type=Path))
@click.argument("directory", type=click.Path(path_type=Path))
@add_setting_options
def command(spreadsheet: Path, directory: Path, hubs: list[str], modem: str, assignments: list[str]) -> None:
    """Create a district and its node directories from a roster.

    ROSTER.csv has the columns "call sign", "role" and, optionally, "team". DIRECTORY must be absent or empty.
    """
    from ridgemesh.provisioning.district import DistrictLayout, create_district
    from ridgemesh.provisioning.spreadsheet import read_spreadsheet

    rows = read_spreadsheet(spreadsheet)
    role_counts = Counter(row.role for row in rows)
    roster = create_district(directory, rows, format_settings(hubs, modem, assignments, role_counts))
    layout = DistrictLayout(directory)
    summary = ", ".join(f"{role.name.lower()}s: {count}" for role, count in sorted(role_counts.items()))
    team_count = len({member.team for member in roster} - {""})
    click.echo(f"Created the district ({summary}; teams: {team_count}).")
    click.echo(f"Move each directory in {layout.nodes_directory} to its device, and start it there:")
    click.echo(f"  ridgemesh district install {directory} CALL_SIGN --to PATH")
    click.echo("  ridgemesh run DIRECTORY")
    click.echo("To try them on this computer without radios, first run: ridgemesh channel")
    click.echo(f"Keep {directory} offline: {layout.authority_key.name} controls the district. Back it up:")
    click.echo(f"  ridgemesh district backup {directory} PATH")
