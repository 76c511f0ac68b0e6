"""`ridgemesh status`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import json_option, node_option
from ridgemesh.cli.output import format_status_lines, print_json
from ridgemesh.daemon.client import NodeClient


@click.command("status")
@node_option
@json_option
@click.option(
    "--explain",
    "address",
    metavar="ADDRESS",
    help="Show why a gateway admits or drops an address or call sign.",
)
@click.option(
    "--metrics-token",
    "should_print_token",
    is_flag=True,
    help="Print the token that can read only the metrics.",
)
def command(directory: Path, as_json: bool, address: str | None, should_print_token: bool) -> None:
    """Show a running node's connections, tables and counters."""
    client = NodeClient(directory)
    if should_print_token:
        click.echo(client.get_metrics_token())
        return
    status = client.get_status() if address is None else client.explain_admission(address)
    if as_json:
        print_json(status)
    else:
        click.echo("\n".join(format_status_lines(status)))
