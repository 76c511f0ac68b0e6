"""A node's `config.toml`. One table of settings drives parsing, validation and the comments."""

import json
import re
import tomllib
import unicodedata
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field, fields, replace
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES
from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Role
from ridgemesh.node.modem_settings import (
    OPTIONS_BY_SCHEME,
    TNC_PARAMETERS,
    get_default_duty_cycle_percent,
    parse_modem_settings,
)

FORMAT_VERSION = 2  # Format 1 states `duty_cycle_percent = 100` even if the user gave no limit.

_TYPOGRAPHIC = "\u00a0\u2018\u2019\u201c\u201d"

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
    tile_file: str | None = None
    tile_url: str | None = None
    tile_attribution: str | None = None
    overdue_after_s: float = 1800
    state_budget_bytes: int = DEFAULT_STATE_BUDGET_BYTES
    memory_limit_mib: int = 96
    watchdog_timeout_s: float = 30
    is_call_sign_public: bool = False
    gpsd: TcpAddress | None = None
    report_to: str | None = None
    report_interval_s: float = 600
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


def _split_url(text: object, schemes: Collection[str]) -> tuple[str, str]:
    scheme, _, target = str(text).strip().partition("://")
    if scheme.lower() not in schemes:
        raise InputError(f"{text!r} does not start with {' or '.join(f'{name}://' for name in schemes)}")
    return scheme.lower(), target


def parse_modem_address(text: object) -> ModemAddress:
    address = ModemAddress(*_split_url(text, OPTIONS_BY_SCHEME))
    settings = parse_modem_settings(*address)
    if address.scheme == "kiss+tcp":
        parse_tcp_address(settings.device)
    return address


def _parse_text(value: object) -> str:
    if not isinstance(value, str) or not value.strip():
        raise InputError("expected a non-empty string")
    return value.strip()


def _parse_optional_text(value: object) -> str | None:
    return None if value == "" else _parse_text(value)


def _parse_boolean(value: object) -> bool:
    if not isinstance(value, bool):
        raise InputError(f"{value!r} is not true or false, without quotes")
    return value


def _parse_host_name(value: object) -> str:
    return parse_tcp_address(f"{_parse_text(value)}:1").host


def _parse_cot_url(value: object) -> str:
    scheme, target = _split_url(value, ("tls", "ssl", "tcp", "udp"))  # TAK's own name for TLS is ssl.
    return f"{scheme.replace('ssl', 'tls')}://{parse_tcp_address(target)}"


def _parse_server_url(value: object) -> str:
    match = re.fullmatch(r"(https?)://([\w.-]+|\[[0-9a-f:]+\])(:\d+)?/?", _parse_text(value).lower())
    if match is None:  # The value is not quoted, because a pasted path can hold a key.
        raise InputError("expected http:// or https:// and a host, without a path")
    parse_tcp_address(match[2] + (match[3] or ":80"))
    return match[0].rstrip("/")


def _parse_role(value: object) -> Role:
    role = Role.__members__.get(str(value).strip().upper())
    if role is None:
        raise InputError(f"{value!r} is not one of {', '.join(Role.__members__).lower()}")
    return role


def _parse_hubs(value: object) -> tuple[TcpAddress, ...]:
    if value == []:
        raise InputError('expected at least one "HOST:PORT"')
    return tuple(map(parse_tcp_address, value if isinstance(value, list) else [value]))


def _parse_tile_url(value: object) -> str:
    url = _parse_text(value)
    placeholders = set(re.findall(r"\{(.*?)\}", url)) - {"s", "r"}
    if not (url.lower().startswith(("http://", "https://")) and placeholders == {"x", "y", "z"}):
        raise InputError("expected an http:// or https:// URL with the placeholders {z}, {x} and {y}")
    return url


@dataclass(frozen=True, slots=True)
class _Range:
    """Validates a number. Integer limits require an integer value."""

    minimum: float
    maximum: float

    def __call__(self, value: Any) -> Any:
        is_valid_type = type(value) in (int, type(self.minimum))
        if not is_valid_type or not self.minimum <= value <= self.maximum:
            kind = "an integer" if isinstance(self.minimum, int) else "a number"
            raise InputError(f"{value!r} is not {kind} from {self.minimum} to {self.maximum}")
        return value


class _Setting(NamedTuple):
    """`key` ends with the name of a field of `NodeConfig` or `RadioParameters`."""

    key: str
    parse_value: Callable[[Any], Any]
    comment: str
    roles: tuple[Role, ...] = tuple(Role)
    is_required: bool = False


_RADIO_FIELD_NAMES = frozenset(parameter.name for parameter in fields(RadioParameters))
_LORA_DERIVED_NAMES = ("bitrate_bps", "preamble_s", "latency_s", "jitter_s")
_SETTINGS = (
    _Setting("role", _parse_role, "handheld, relay, gateway, coordinator or outsider.", is_required=True),
    _Setting("api_port", _Range(0, 65535), "Port of the local API on 127.0.0.1; 0 selects a free port."),
    _Setting("radio.modem", parse_modem_address, "The modem's URL; see docs/hardware.md.", RADIO_ROLES, True),
    _Setting("radio.bitrate_bps", _Range(1.0, 1e9), "Bit rate on air.", RADIO_ROLES),
    _Setting("radio.mtu_bytes", _Range(1, 65535), "Longest frame that the modem accepts.", RADIO_ROLES),
    _Setting("radio.preamble_s", _Range(0.0, 60.0), "Airtime before a frame's first byte.", RADIO_ROLES),
    _Setting("radio.latency_s", _Range(0.0, 60.0), "Minimum delay from reception to the host.", RADIO_ROLES),
    _Setting("radio.jitter_s", _Range(0.0, 60.0), "Maximum addition to latency_s.", RADIO_ROLES),
    _Setting("radio.capture_db", _Range(0.0, 1e3), "Signal advantage that survives overlap.", RADIO_ROLES),
    _Setting("radio.sense_delay_s", _Range(0.0, 60.0), "Time to detect a carrier.", RADIO_ROLES),
    _Setting(
        "radio.duty_cycle_percent",
        _Range(0.1, 100.0),
        "Airtime limit in any hour.",
        RADIO_ROLES,
    ),
    _Setting("backbone.hubs", _parse_hubs, 'Hubs as "HOST:PORT", in failover order.', UPLINK_ROLES, True),
    _Setting(
        "backbone.is_call_sign_public",
        _parse_boolean,
        "Announce the call sign to every backbone host, as the LXMF display name.",
        MEMBER_ENDPOINT_ROLES,
    ),
    _Setting(
        "console.listen", parse_tcp_address, 'Also serve the console on this "HOST:PORT".', ENDPOINT_ROLES
    ),
    _Setting("console.tile_file", _parse_text, "Offline map: a raster MBTiles file.", ENDPOINT_ROLES),
    _Setting("console.tile_url", _parse_tile_url, "Online map: a URL with {z}, {x} and {y}.", ENDPOINT_ROLES),
    _Setting("console.tile_attribution", _parse_text, "The map provider's credit.", ENDPOINT_ROLES),
    _Setting(
        "console.overdue_after_s",
        _Range(1.0, 86_400.0),
        "A team is overdue after this silence.",
        ENDPOINT_ROLES,
    ),
    _Setting("limits.state_budget_bytes", _Range(1, 2**30), "Size of all routing state.", RADIO_ROLES),
    _Setting("limits.memory_limit_mib", _Range(64, 2**20), "OS limit on process data memory.", ROUTER_ROLES),
    _Setting("limits.watchdog_timeout_s", _Range(0.5, 3600.0), "A stall of this length ends the process."),
    _Setting("position.gpsd", parse_tcp_address, 'gpsd, usually "127.0.0.1:2947".', ENDPOINT_ROLES),
    _Setting(
        "position.report_to",
        _parse_optional_text,
        'Recipient of position reports; "" for none. A handheld defaults to "command".',
        ENDPOINT_ROLES,
    ),
    _Setting("position.report_interval_s", _Range(1.0, 86400.0), "Time between reports.", ENDPOINT_ROLES),
    _Setting(
        "feeds.cot", _parse_cot_url, "TAK: tls://HOST:PORT, or tcp:// or udp://.", MEMBER_ENDPOINT_ROLES
    ),
    _Setting(
        "feeds.cot_certificate_file", _parse_text, "Client certificate: .p12 or PEM.", MEMBER_ENDPOINT_ROLES
    ),
    _Setting("feeds.cot_key_file", _parse_text, "Its PEM key, if separate.", MEMBER_ENDPOINT_ROLES),
    _Setting("feeds.cot_password", _parse_text, "Password of the key and .p12 files.", MEMBER_ENDPOINT_ROLES),
    _Setting("feeds.cot_ca_file", _parse_text, "The server's CA: .p12 or PEM.", MEMBER_ENDPOINT_ROLES),
    _Setting(
        "feeds.cot_server_name",
        _parse_host_name,
        "Its certificate's name, if not HOST.",
        MEMBER_ENDPOINT_ROLES,
    ),
    _Setting("feeds.caltopo_url", _parse_server_url, "The CalTopo server.", MEMBER_ENDPOINT_ROLES),
    _Setting("feeds.caltopo_connect_key", _parse_text, "Its key for live tracks.", MEMBER_ENDPOINT_ROLES),
)
_PREREQUISITE_KEYS = {
    "position.report_to": "position.gpsd",
    "feeds.cot_key_file": "feeds.cot_certificate_file",
    "feeds.caltopo_url": "feeds.caltopo_connect_key",
    "feeds.caltopo_connect_key": "feeds.caltopo_url",
}


def _flatten_document(document: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    for name, value in document.items():
        if isinstance(value, dict):
            yield from ((f"{name}.{key}", nested_value) for key, nested_value in value.items())
        else:
            yield name, value


def _check_value(key: str, value: object) -> None:
    """Refuse values that no setting takes and that cannot be printed, or passed to the operating system."""
    for item in value if isinstance(value, list) else [value]:
        if isinstance(item, list | dict):
            raise InputError(f"{key:.80}: the value is a nested array or table")
        if isinstance(item, int) and item.bit_length() > 63:
            raise InputError(f"{key:.80}: the integer exceeds 64 bits")
        if isinstance(item, str) and (match := re.search("[\x00-\x1f\ud800-\udfff]", item.strip())):
            raise InputError(f"{key:.80}: the value contains the invalid character {match[0]!r}")


def _parse_document(text: str) -> dict[str, Any]:
    try:
        document = dict(_flatten_document(tomllib.loads(text)))
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        names = sorted(unicodedata.name(character).lower() for character in set(text) & set(_TYPOGRAPHIC))
        hint = f"; the file contains these word processor characters: {', '.join(names)}" if names else ""
        raise InputError(f"invalid TOML: {error}{hint}") from error
    except ValueError as error:  # From Python's limit on the digits of an integer, without a position.
        line = max(text.splitlines(), key=lambda line: sum(map(str.isdigit, line)))
        raise InputError(f"invalid TOML: an integer exceeds 64 bits in the line {line[:40]!r}...") from error
    for key, value in document.items():
        _check_value(key, value)
    return document


def parse_config(text: str) -> NodeConfig:
    return _create_config(_parse_document(text))


def parse_shared_config(text: str, role: Role) -> NodeConfig:
    """Parse settings that a whole district shares, ignoring those that do not apply to `role`."""
    ignored_keys = {setting.key for setting in _SETTINGS if role not in setting.roles}
    document = {key: value for key, value in _parse_document(text).items() if key not in ignored_keys}
    return _create_config(document | {"role": role.name})


def _create_config(document: dict[str, Any]) -> NodeConfig:
    version = document.pop("format", None)
    if version not in (1, FORMAT_VERSION):
        raise InputError(f"format is {version!r}, but this release reads formats 1 and {FORMAT_VERSION}")

    settings = {setting.key: setting for setting in _SETTINGS}
    values = {}
    for key, value in document.items():
        if key not in settings:
            from difflib import get_close_matches  # Only error messages need it.

            (closest_key,) = get_close_matches(key, settings, n=1, cutoff=0)
            raise InputError(f"unknown setting {key!r}; the closest valid setting is {closest_key!r}")
        try:
            values[key.rpartition(".")[2]] = settings[key].parse_value(value)
        except InputError as error:
            raise InputError(f"{key}: {error}") from error

    if "role" not in values:
        raise InputError("role is missing")
    role = values["role"]
    for key, setting in settings.items():
        if key in document and role not in setting.roles:
            raise InputError(f"{key} does not apply to role {role.name.lower()!r}")
        if key not in document and role in setting.roles and setting.is_required:
            raise InputError(f"{key} is required for role {role.name.lower()!r}")
    for key, prerequisite_key in _PREREQUISITE_KEYS.items():
        if document.get(key) and prerequisite_key not in document:
            raise InputError(f"{key} requires {prerequisite_key}")
    tls_keys = [key for key in document if key.startswith("feeds.cot_")]
    if tls_keys and not values.get("cot", "tls:").startswith("tls:"):
        raise InputError(f"{tls_keys[0]} requires tls:// in feeds.cot; {values['cot']} is not encrypted")
    if role is Role.HANDHELD and "gpsd" in values:
        values.setdefault("report_to", "command")
    if modem := values.get("modem"):
        values["duty_cycle_percent"] = _select_duty_cycle(modem, values.get("duty_cycle_percent"), version)
    radio = replace(TNC_PARAMETERS, **{name: values.pop(name) for name in _RADIO_FIELD_NAMES & values.keys()})
    return NodeConfig(radio=radio, **values)


def _select_duty_cycle(modem: ModemAddress, stated_percent: float | None, format_version: int) -> float:
    default_percent = get_default_duty_cycle_percent(parse_modem_settings(*modem))
    if default_percent and (stated_percent is None or (format_version, stated_percent) == (1, 100)):
        return default_percent
    if stated_percent is None:
        raise InputError(
            "radio.duty_cycle_percent is required from 863 to 870 MHz outside 869.4 to 869.65 MHz; "
            "give the limit of your sub-band, which is usually 0.1 or 1"
        )
    return stated_percent


def format_toml_value(value: object) -> str:
    if isinstance(value, Role):
        value = value.name.lower()
    elif isinstance(value, TcpAddress | ModemAddress):
        value = str(value)
    elif isinstance(value, tuple):
        return f"[{', '.join(map(format_toml_value, value))}]"
    # TOML accepts neither JSON's surrogate pairs nor an unescaped U+007F.
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")


def format_config(config: NodeConfig) -> str:
    """Return commented TOML with every setting that applies to `config.role`."""
    lines = ["# ridgemesh node configuration. Restart the node after a change.", f"format = {FORMAT_VERSION}"]
    modem = parse_modem_settings(*config.modem) if config.modem else None
    for setting in _SETTINGS:
        table, _, name = setting.key.rpartition(".")
        value = getattr(config.radio if name in _RADIO_FIELD_NAMES else config, name)
        if config.role not in setting.roles or (modem and modem.lora and name in _LORA_DERIVED_NAMES):
            continue
        if name == "report_to" and config.gpsd:
            value = value or ""  # An omitted setting would select the default.
        # Left unset, the limit follows a later change of the modem's frequency.
        is_unset = value is None or (
            name == "duty_cycle_percent" and modem and value == get_default_duty_cycle_percent(modem) == 100
        )
        if table and f"[{table}]" not in lines:
            lines += "", f"[{table}]"
        lines += (
            f"# {setting.comment}",
            f"{'# ' if is_unset else ''}{name} = {format_toml_value('' if value is None else value)}",
        )
    return "\n".join(lines) + "\n"
