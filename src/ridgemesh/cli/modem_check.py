"""`ridgemesh modem-check`."""

import asyncio
import math
from random import SystemRandom
from typing import Any

import click

from ridgemesh.cli.output import print_json
from ridgemesh.cli.setting_options import format_settings
from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.devices.factory import create_modem
from ridgemesh.daemon.devices.modem_check import CheckInitiator, CheckResponder
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.tasks import run_until_stop_signal, wait_for_first
from ridgemesh.node.base import Node
from ridgemesh.node.config import NodeConfig
from ridgemesh.node.config_file import parse_shared_config

_POLL_INTERVAL_S = 0.05


async def _run_checks(config: NodeConfig, round_count: int | None, results: list[dict[str, Any]]) -> None:
    """Add to `results`. Without a `round_count`, respond until cancelled."""
    assert config.modem is not None
    driver = NodeDriver(SystemRandom(), lambda event: None)
    driver.start_node(Node())
    modem = create_modem(config.modem, config.radio, driver)

    async def run_node() -> None:
        while not (modem.is_connected or modem.connection.error):
            await asyncio.sleep(_POLL_INTERVAL_S)
        if modem.is_connected and round_count is None:
            driver.start_node(CheckResponder(modem, modem.parameters))
            click.echo("Responding. Start the check on the other modem; press Ctrl+C to stop.", err=True)
        elif modem.is_connected and round_count:
            initiator = CheckInitiator(modem, modem.parameters, round_count, driver.get_time_s())
            driver.start_node(initiator)
            click.echo(f"Running {initiator.trial_count} trials.", err=True)
        while modem.is_connected:
            if round_count and initiator.get_timer() == math.inf:
                results.extend(initiator.list_results())
                return
            await asyncio.sleep(_POLL_INTERVAL_S)
        raise InputError(f"modem {config.modem} is unavailable: {modem.connection.error}")

    await wait_for_first([run_node(), modem.maintain_connection(), driver.stopped])


def _format_result(result: dict[str, Any]) -> str:
    line = "{verdict}  {check:<14} {replies}/{trials} replies"
    if result["replies"]:
        line += ", delay {delay_median_ms} ms (longest {delay_max_ms}, limit {delay_limit_ms})"
    if result["margin_db"] is not None:
        line += ", margin {margin_db:g} dB"
    return line.format(verdict="pass" if result["is_passed"] else "FAIL", **result)


@click.command("modem-check")
@click.argument("url")
@click.option("--respond", is_flag=True, help="Answer the other modem's check until stopped.")
@click.option(
    "--rounds", type=click.IntRange(1, 1000), default=10, show_default=True, help="Trials of each check."
)
@click.option(
    "--set",
    "assignments",
    multiple=True,
    metavar="SETTING=VALUE",
    help="A radio setting, such as radio.duty_cycle_percent=1. May be repeated.",
)
@click.option("--json", "is_json", is_flag=True, help="Print the results as JSON.")
def command(url: str, respond: bool, rounds: int, assignments: list[str], is_json: bool) -> None:
    """Check the timing and retuning of two real modems.

    Stop any node that uses them. Run the command with --respond at one modem, and then without it at the
    other, with the same radio settings in URL. It transmits, and exits 1 if a check fails.
    """
    config = parse_shared_config(format_settings([], url, assignments, [Role.RELAY]), Role.RELAY)
    results: list[dict[str, Any]] = []
    run_until_stop_signal(_run_checks(config, None if respond else rounds, results))
    if respond:
        return
    if is_json:
        print_json(results)
    else:
        for result in results:
            click.echo(_format_result(result))
    if not (results and all(row["is_passed"] for row in results)):
        raise SystemExit(1)
