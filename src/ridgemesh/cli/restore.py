"""`ridgemesh restore`."""

from pathlib import Path

import click


@click.command("restore")
@click.argument("backup", type=click.Path(path_type=Path))
@click.argument("directory", type=click.Path(path_type=Path))
def command(backup: Path, directory: Path) -> None:
    """Restore a node from the output of `ridgemesh backup`.

    DIRECTORY is absent or empty, or holds the same node, which must be stopped. That node keeps its
    messages, and gets those that it lacks. Its settings, roster and keys are replaced only if they are lost.
    """
    from ridgemesh.node.backup import restore_node

    if old_directory := restore_node(backup, directory):
        click.echo(f"The backup was merged. The files from before the restore are in {old_directory}.")
    click.echo(f"Make sure that no other copy of this node is running, then run: ridgemesh run {directory}")
