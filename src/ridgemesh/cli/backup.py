"""`ridgemesh backup`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import node_option


@click.command("backup")
@node_option
@click.argument("destination", type=click.Path(path_type=Path))
def command(directory: Path, destination: Path) -> None:
    """Copy a running or stopped node, with its keys and messages.

    DESTINATION must be absent or empty.
    """
    from ridgemesh.node.backup import back_up_node

    back_up_node(directory, destination)
    click.echo(f"{destination} has this node's keys and messages. Keep it secret, and do not run it.")
