"""A node's configuration, and the addresses in it. `config_file` reads and writes it."""

from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple
from urllib.parse import urlsplit

from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES
from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.node.modem_settings import (
    OPTIONS_BY_SCHEME,
    TNC_PARAMETERS,
    parse_modem_settings,
)

RADIO_ROLES = (Role.HANDHELD, Role.RELAY, Role.GATEWAY)
UPLINK_ROLES = (Role.GATEWAY, Role.COORDINATOR, Role.OUTSIDER)
ENDPOINT_ROLES = (Role.HANDHELD, Role.COORDINATOR, Role.OUTSIDER)
ROUTER_ROLES = (Role.RELAY, Role.GATEWAY)


class TcpAddress(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class ModemAddress(NamedTuple):
    """`scheme` selects the modem driver, which interprets `target`."""

    scheme: str
    target: str

    def __str__(self) -> str:
        return f"{self.scheme}://{self.target}"


@dataclass(frozen=True, slots=True)
class NodeConfig:
    role: Role
    modem: ModemAddress | None = None
    radio: RadioParameters = TNC_PARAMETERS
    hubs: tuple[TcpAddress, ...] = ()
    api_port: int = 0
    listen: TcpAddress | None = None
    https_listen: TcpAddress | None = None
    tile_file: str | None = None
    tile_url: str | None = None
    tile_attribution: str | None = None
    overdue_after_s: float = 1800
    state_budget_bytes: int = DEFAULT_STATE_BUDGET_BYTES
    memory_limit_mib: int = 96
    log_store_mib: int = 32
    watchdog_timeout_s: float = 30
    is_call_sign_public: bool = False
    gpsd: TcpAddress | None = None
    report_to: str | None = None
    report_interval_s: float = 180
    cot: str | None = None
    cot_certificate_file: str | None = None
    cot_key_file: str | None = None
    cot_password: str | None = field(default=None, repr=False)
    cot_ca_file: str | None = None
    cot_server_name: str | None = None
    caltopo_url: str | None = None
    caltopo_connect_key: str | None = field(default=None, repr=False)

    @property
    def has_cot_tls(self) -> bool:
        return (self.cot or "").startswith("tls:")


def parse_tcp_address(text: object, port_min: int = 1) -> TcpAddress:
    message = f"{text!r} is not HOST:PORT with a port from {port_min} to 65535"
    try:
        parts = urlsplit(f"//{str(text).strip()}")
        host, port = parts.hostname or "", parts.port
        host.encode("idna")
    except ValueError as error:
        raise InputError(message) from error
    if not host or port is None or port < port_min or parts.path or parts.query or parts.username:
        raise InputError(message)
    return TcpAddress(host, port)


def split_url(text: object, schemes: Collection[str]) -> tuple[str, str]:
    scheme, _, target = str(text).strip().partition("://")
    if scheme.lower() not in schemes:
        raise InputError(f"{text!r} does not start with {' or '.join(f'{name}://' for name in schemes)}")
    return scheme.lower(), target


def parse_modem_address(text: object) -> ModemAddress:
    address = ModemAddress(*split_url(text, OPTIONS_BY_SCHEME))
    settings = parse_modem_settings(*address)
    if address.scheme == "kiss+tcp":
        parse_tcp_address(settings.device)
    return address
