"""`ridgemesh run`."""

from pathlib import Path

import click


@click.command("run")
@click.argument("directory", type=click.Path(path_type=Path))
def command(directory: Path) -> None:
    """Run the node provisioned in DIRECTORY.

    The node logs to standard error and stops on SIGINT or SIGTERM.
    """
    import asyncio

    from ridgemesh.daemon.service import serve_nodes

    asyncio.run(serve_nodes([directory]))
