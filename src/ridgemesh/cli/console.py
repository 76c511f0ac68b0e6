"""`ridgemesh console`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import node_option
from ridgemesh.daemon.client import NodeClient


@click.command("console")
@node_option
def command(directory: Path) -> None:
    """Print the link to a node's web console. The link contains the node's API token."""
    click.echo("\n".join(NodeClient(directory).list_console_urls()))
