"""Checks the promises on machines whose power is cut from outside.

Keys and API tokens come from a public seed, so use an isolated network.

The ports are 7000 to 7300. In this example, host0 keeps its power:

\b
    P="env PYTHONPATH=tests python benchmarks/power_loss.py"
    $P serve >serve.json & echo $! >serve.pid                # host0
    $P provision host0 nodes gateway0                        # host1, once
    $P provision host0 nodes gateway1                        # host2, once
    $P provision host0 nodes relay{0..2}                     # host3, once
    $P provision host0 nodes coordinator0 handheld{0..11}    # host4, once
    $P provision host0 nodes outsider0 handheld{12..23}      # host5, once
    $P boot host0 nodes &                                    # host1 to host5, after each power loss too
    $P load record.jsonl 1080 --messages-per-hour 300 \\
        {coordinator0,handheld{0..11}}=host4 {outsider0,handheld{12..23}}=host5    # host0
    kill "$(cat serve.pid)"                                  # host0

Cut the power only while `load` is sending, because it reads every endpoint at the end. Restart a machine
within 120 s, or the replies that it missed can be reported as P5 violations.
"""

import asyncio
import json
import sys
from pathlib import Path
from typing import Any

import click
from support.power_loss.client import record_traffic
from support.power_loss.history import check_record
from support.power_loss.machine import provision_durable_node, run_nodes
from support.power_loss.server import serve_district
from support.power_loss.settings import API_PORTS, FAST_SCENARIO, NAMES, SCENARIO

main = click.Group(help=__doc__)
fast_radio_option = click.option(
    "--fast-radio", is_flag=True, help="Use 100 kbit/s, which puts many commits next to each power loss."
)
listen_host_option = click.option("--listen-host", default="0.0.0.0", help="The address to listen on.")


def print_report(report: dict[str, Any]) -> None:
    print(json.dumps(report))
    sys.exit(bool(report["violations"]))


@main.command("serve")
@fast_radio_option
@listen_host_option
def run_server(fast_radio: bool, listen_host: str) -> None:
    """Run the radio medium and a loaded hub. Print the P3 to P5 results at SIGTERM."""
    print_report(asyncio.run(serve_district(FAST_SCENARIO if fast_radio else SCENARIO, listen_host)))


@main.command("provision")
@click.argument("host")
@click.argument("directory", type=Path)
@click.argument("names", nargs=-1, type=click.Choice(NAMES))
@fast_radio_option
@listen_host_option
def provision_nodes(
    host: str, directory: Path, names: tuple[str, ...], fast_radio: bool, listen_host: str
) -> None:
    """Create this machine's nodes in DIRECTORY. HOST runs `serve`."""
    scenario = FAST_SCENARIO if fast_radio else SCENARIO
    for name in names:
        provision_durable_node(scenario, name, directory / name, host, listen_host)


@main.command("boot")
@click.argument("host")
@click.argument("directory", type=Path)
def boot_nodes(host: str, directory: Path) -> None:
    """Run the nodes in DIRECTORY, and report the routers' memory (Linux) to HOST."""
    run_nodes(host, directory)


@main.command("load")
@click.argument("record", type=Path)
@click.argument("duration_s", type=float)
@click.argument("endpoints", nargs=-1)
@click.option("--messages-per-hour", type=click.FloatRange(min=0), default=600, help="Over all endpoints.")
def run_load(record: Path, duration_s: float, endpoints: tuple[str, ...], messages_per_hour: float) -> None:
    """Send from all ENDPOINTS, each given as NAME=HOST, then drain and run `check`."""
    hosts = {name: host for name, _, host in (endpoint.partition("=") for endpoint in endpoints) if host}
    if names := hosts.keys() ^ API_PORTS.keys():
        raise click.UsageError(f"expected NAME=HOST for every endpoint; missing or unknown: {sorted(names)}")
    record_traffic(record, hosts, duration_s, messages_per_hour)
    print_report(check_record(record))


@main.command("check")
@click.argument("record", type=Path)
def run_check(record: Path) -> None:
    """Print the P1 and P2 results of RECORD."""
    print_report(check_record(record))


if __name__ == "__main__":
    main()
