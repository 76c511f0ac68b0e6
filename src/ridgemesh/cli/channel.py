"""`ridgemesh channel`."""

from pathlib import Path

import click

from ridgemesh.cli.listen_option import create_listen_option
from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.node.config import TcpAddress
from ridgemesh.testbed.sim.modems import MODEM_CLASSES


@click.command("channel")
@create_listen_option("127.0.0.1:8001")
@click.option(
    "--modem",
    type=click.Choice(list(MODEM_CLASSES), case_sensitive=False),
    help="Serve this modem's serial protocol on pseudo-terminals, instead of KISS on TCP.",
)
@click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    default="modems",
    show_default=True,
    help="With --modem: where the links modem0, modem1 and so on to the ports are created.",
)
@click.option(
    "--count", type=click.IntRange(1, 64), default=8, show_default=True, help="With --modem: number of ports."
)
@click.option(
    "--frequencies",
    "frequency_count",
    type=click.IntRange(1, FREQUENCY_COUNT_MAX),
    default=1,
    show_default=True,
    help="With --modem sx126x: number of frequencies in each URL.",
)
def command(
    address: TcpAddress, modem: str | None, directory: Path, count: int, frequency_count: int
) -> None:
    """Simulate a radio channel, to run nodes without modems.

    Each KISS TCP connection, or each serial port with --modem, gets a 1 kbit/s modem that is in range of all
    the others. With --modem, the command prints each port's URL.
    """
    import asyncio
    from contextlib import ExitStack
    from random import Random

    from ridgemesh.daemon.connection import open_listener
    from ridgemesh.daemon.tasks import run_until_stop_signal
    from ridgemesh.testbed.cluster.channel_server import ChannelServer, open_serial_channel

    async def serve_channel() -> None:
        with ExitStack() as resources:
            if modem:
                for url in open_serial_channel(modem, directory, count, frequency_count, Random(), resources):
                    click.echo(url)
            else:
                server = ChannelServer(Random())
                listener, bound_address = await open_listener(server.create_connection, address)
                # Unlike `serve_forever`, this does not wait for the nodes to disconnect.
                resources.callback(listener.close)
                click.echo(f"Simulated radio channel is listening on kiss+tcp://{bound_address}", err=True)
            await asyncio.Future()

    run_until_stop_signal(serve_channel())
