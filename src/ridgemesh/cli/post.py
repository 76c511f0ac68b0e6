"""`ridgemesh post`."""

from pathlib import Path

import click

from ridgemesh.cli.listen_option import create_listen_option
from ridgemesh.node.config import TcpAddress


@click.command("post")
@click.argument("gateway", type=click.Path(path_type=Path))
@click.argument("coordinator", type=click.Path(path_type=Path))
@create_listen_option("127.0.0.1:4242")
def command(gateway: Path, coordinator: Path, address: TcpAddress) -> None:
    """Run a command post that needs no internet.

    It runs a hub, and the nodes in the directories GATEWAY and COORDINATOR. They use their configured hubs
    while one answers, and otherwise this one. A node that exits is restarted.
    """

    from ridgemesh.daemon.command_post import serve_command_post
    from ridgemesh.daemon.service import configure_logging
    from ridgemesh.daemon.tasks import run_until_stop_signal

    configure_logging()
    run_until_stop_signal(serve_command_post(gateway, coordinator, address))
