"""`ridgemesh hub`."""

import click

from ridgemesh.cli.listen_option import create_listen_option
from ridgemesh.node.config import TcpAddress, parse_tcp_address


@click.command("hub")
@create_listen_option("127.0.0.1:4242")
@click.option(
    "--peer",
    "peers",
    multiple=True,
    metavar="HOST:PORT",
    help="A hub to federate with, which must list this one too. Repeat it; the list may include this hub.",
)
@click.option(
    "--upstream",
    metavar="HOST:PORT",
    help="A public Reticulum hub to connect to, so that members and its clients can reach each other.",
)
def command(address: TcpAddress, peers: tuple[str, ...], upstream: str | None) -> None:
    """Run a backbone hub for gateways and coordinators."""

    from ridgemesh.daemon.hub_server import HubServer
    from ridgemesh.daemon.service import configure_logging
    from ridgemesh.daemon.tasks import run_until_stop_signal

    async def serve_hub() -> None:
        peer_addresses = list(dict.fromkeys(map(parse_tcp_address, peers)))
        server = HubServer(peer_addresses, None if upstream is None else parse_tcp_address(upstream))
        click.echo(f"Hub is listening on {await server.start_listening(address)}", err=True)
        await server.serve_forever()

    configure_logging()
    run_until_stop_signal(serve_hub())
