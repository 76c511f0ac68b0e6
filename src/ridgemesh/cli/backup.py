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

    has_database = back_up_node(directory, destination)
    contents = "keys and messages" if has_database else "keys but no messages, because no database was found"
    click.echo(f"{destination} has this node's {contents}. Keep it secret, and do not run it.")
