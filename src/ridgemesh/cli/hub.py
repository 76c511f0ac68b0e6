"""`ridgemesh hub`."""

import click

from ridgemesh.cli.listen_option import create_listen_option
from ridgemesh.node.config import TcpAddress


@click.command("hub")
@create_listen_option("127.0.0.1:4242")
def command(address: TcpAddress) -> None:
    """Run a backbone hub for gateways and coordinators."""
    import asyncio

    from ridgemesh.daemon.hub_server import HubServer
    from ridgemesh.daemon.tasks import wait_for_first, wait_for_stop_signal

    async def serve_hub() -> None:
        server = HubServer()
        click.echo(f"Hub is listening on {await server.start_listening(address)}", err=True)
        await server.serve_forever()

    asyncio.run(wait_for_first([wait_for_stop_signal(), serve_hub()]))
