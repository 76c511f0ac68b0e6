"""The `--listen` option of the commands that run a server."""

from collections.abc import Callable

import click

from ridgemesh.node.config import parse_tcp_address


def create_listen_option(default_address: str) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Return a decorator that passes a `TcpAddress` as the parameter `address`."""
    return click.option(
        "--listen",
        "address",
        default=default_address,
        show_default=True,
        metavar="HOST:PORT",
        callback=lambda context, parameter, text: parse_tcp_address(text, port_min=0),
        help="Address to listen on. Port 0 selects a free port.",
    )
