"""`ridgemesh channel`."""

import click

from ridgemesh.cli.listen_option import create_listen_option
from ridgemesh.node.config import TcpAddress


@click.command("channel")
@create_listen_option("127.0.0.1:8001")
def command(address: TcpAddress) -> None:
    """Simulate a radio channel, to run nodes without modems.

    Each KISS TCP connection gets a 1 kbit/s modem that is in range of all the others.
    """
    import asyncio
    from contextlib import closing
    from random import Random

    from ridgemesh.daemon.connection import open_listener
    from ridgemesh.daemon.tasks import wait_for_first, wait_for_stop_signal
    from ridgemesh.testbed.cluster.channel_server import ChannelServer

    async def serve_channel() -> None:
        listener, bound_address = await open_listener(ChannelServer(Random()).create_connection, address)
        click.echo(f"Simulated radio channel is listening on kiss+tcp://{bound_address}", err=True)
        with closing(listener):  # Unlike `serve_forever`, this does not wait for the nodes to disconnect.
            await asyncio.Future()

    asyncio.run(wait_for_first([wait_for_stop_signal(), serve_channel()]))
