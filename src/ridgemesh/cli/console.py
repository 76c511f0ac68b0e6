"""`ridgemesh console`."""

from pathlib import Path

import click

from ridgemesh.cli.node_options import node_option
from ridgemesh.core.console_names import HOTSPOT_HOST, ROOT_CERTIFICATE_PATH, get_console_host
from ridgemesh.core.errors import InputError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.layout import NodeLayout, read_api_token


@click.command("console")
@node_option
@click.option("--phone", "is_for_phone", is_flag=True, help="Print QR codes that set up a phone for HTTPS.")
@click.option("--dns", "uses_dns", is_flag=True, help=f"Use the node's host name instead of {HOTSPOT_HOST}.")
def command(directory: Path, is_for_phone: bool, uses_dns: bool) -> None:
    """Print the link to a node's web console. The link contains the node's API token."""
    client = NodeClient(directory)
    if not (is_for_phone or uses_dns):
        click.echo("\n".join(client.list_console_urls()))
        return
    import segno

    status = client.get_status()
    https, http_address = status["daemon"].get("https"), status["daemon"].get("console_address")
    if not (https and http_address):
        raise InputError("--phone requires the settings console.listen and console.https_listen")
    host = get_console_host(bytes.fromhex(status["address"])) if uses_dns else HOTSPOT_HOST
    steps = {
        f"1. Install the district's certificate, once. Its SHA-256 is\n{https['root_fingerprint']}": (
            f"http://{host}:{http_address.rpartition(':')[2]}{ROOT_CERTIFICATE_PATH}"
        ),
        "2. Open the console.": f"https://{host}:{https['port']}/#token={read_api_token(NodeLayout(directory))}",
    }
    for title, url in steps.items():
        click.echo(f"{title}\n{url}")
        segno.make(url).terminal(compact=True)
