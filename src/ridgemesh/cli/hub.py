"""`ridgemesh hub`."""

import click


@click.command("hub")
@click.option(
    "--listen",
    "listen_address",
    default="127.0.0.1:4242",
    show_default=True,
    metavar="HOST:PORT",
    help="Address to listen on. Port 0 selects a free port.",
)
def command(listen_address: str) -> None:
    """Run a backbone hub for gateways and coordinators."""
    import asyncio

    from ridgemesh.daemon.hub_server import HubServer
    from ridgemesh.daemon.service import wait_for_stop_signal
    from ridgemesh.daemon.tasks import wait_for_first
    from ridgemesh.node.config import parse_tcp_address

    address = parse_tcp_address(listen_address, port_min=0)

    async def serve_hub() -> None:
        server = HubServer()
        click.echo(f"Hub is listening on {await server.start_listening(address)}", err=True)
        await wait_for_first([wait_for_stop_signal(), server.serve_forever()])

    asyncio.run(serve_hub())
