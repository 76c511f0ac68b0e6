"""`ridgemesh run`."""

from pathlib import Path

import click

from ridgemesh.daemon.main import run_daemon


@click.command("run")
@click.argument("directory", type=click.Path(path_type=Path))
def command(directory: Path) -> None:
    """Run the node provisioned in DIRECTORY.

    The node logs to standard error and stops on SIGINT or SIGTERM.
    """
    run_daemon(directory)
