"""Options shared by the commands that write a node's configuration."""

import re
from collections.abc import Callable, Iterable, Sequence

import click

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import UPLINK_ROLES, ModemAddress, NodeConfig
from ridgemesh.node.config_file import FORMAT_VERSION, format_toml_value, parse_shared_config
from ridgemesh.node.modem_limits import find_bandwidth_error, list_modem_warnings
from ridgemesh.node.modem_settings import CHIP_POWER_SCHEMES, SAFE_POWER_DBM, parse_modem_settings

DEFAULT_MODEM = "kiss+tcp://127.0.0.1:8001"  # Where `ridgemesh channel` listens.


def add_setting_options(command: Callable[..., None]) -> Callable[..., None]:
    hub_option = click.option(
        "--hub",
        "hubs",
        multiple=True,
        metavar="HOST:PORT",
        help="A backbone hub. Repeat it in failover order.",
    )
    modem_option = click.option(
        "--modem",
        default=DEFAULT_MODEM,
        show_default=True,
        metavar="URL",
        help="The radio modem.",
    )
    set_option = click.option(
        "--set",
        "assignments",
        multiple=True,
        metavar="SETTING=VALUE",
        help="Any other setting, such as radio.bitrate_bps=1200. May be repeated.",
    )
    return hub_option(modem_option(set_option(command)))


def warn_of_default_modem(config: NodeConfig) -> None:
    """A device that joins a district does not inherit the modem of that district's provisioning."""
    if str(config.modem) == DEFAULT_MODEM:
        click.echo(f"Warning: radio.modem is the default, {DEFAULT_MODEM}; --modem sets another", err=True)


def parse_assignment(assignment: str) -> tuple[str, str]:
    """Return the setting of a `--set` option, and its value as TOML."""
    match = re.fullmatch(r"\s*([\w.]+)\s*=\s*(.+?)\s*", assignment)
    if match is None:
        raise InputError(f"--set {assignment!r} is not SETTING=VALUE")
    key, value = match.groups()
    is_toml = re.fullmatch(r"""true|false|-?\d+(\.\d+)?|["'\[].*""", value)
    return key, value if is_toml else format_toml_value(value)


def format_settings(
    hubs: Sequence[str], modem: str, assignments: Sequence[str], roles: Iterable[Role]
) -> str:
    """Return the options as TOML, after validating them for each of `roles`."""
    values = {"radio.modem": format_toml_value(modem)}
    if hubs:
        values["backbone.hubs"] = format_toml_value(tuple(hubs))
    values |= map(parse_assignment, assignments)
    address = None
    for role in sorted(set(roles)):
        if role in UPLINK_ROLES and "backbone.hubs" not in values:
            raise InputError(f"a {role.name.lower()} requires --hub HOST:PORT")
        address = parse_shared_config(_format_values(values), role).modem or address
    if address:
        values["radio.modem"] = format_toml_value(_review_modem(address))
    return _format_values(values)


def _format_values(values: dict[str, str]) -> str:
    lines = ["# Settings of the nodes that are added from now on.", f"format = {FORMAT_VERSION}"]
    return "\n".join([*lines, *(f"{key} = {value}" for key, value in values.items()), ""])


def _review_modem(address: ModemAddress) -> ModemAddress:
    """Apply the rules from which a stored configuration is exempt, and return `address` with a safe power."""
    settings = parse_modem_settings(*address)
    if (lora := settings.lora) is None:
        return address
    if error := find_bandwidth_error(lora):
        raise InputError(f"radio.modem: {error}")
    warnings = list_modem_warnings(address.scheme, lora)
    is_unlimited = address.scheme in CHIP_POWER_SCHEMES and settings.power_max_dbm is None
    if is_unlimited and lora.power_dbm > SAFE_POWER_DBM:
        address = address._replace(target=f"{address.target}&power_max_dbm={SAFE_POWER_DBM}")
        warnings.append(
            f"power_dbm={lora.power_dbm} can destroy a board's amplifier, so the modem's URL now has "
            f"power_max_dbm={SAFE_POWER_DBM}; raise that to the limit from the board's data sheet"
        )
    for warning in warnings:
        click.echo(f"Warning: {warning}", err=True)
    return address
