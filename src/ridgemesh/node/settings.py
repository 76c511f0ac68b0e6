"""The settings of `config.toml`. This one table drives validation and the comments in the file."""

import re
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, get_origin

from msgspec import Meta

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Role
from ridgemesh.node.config import (
    ENDPOINT_ROLES,
    RADIO_ROLES,
    ROUTER_ROLES,
    UPLINK_ROLES,
    TcpAddress,
    parse_modem_address,
    parse_tcp_address,
    split_url,
)
from ridgemesh.node.validation import convert_input

# Values reach the operating system and the log, so they may not contain control characters.
_Line = Annotated[
    str, Meta(pattern=r"^[^\x00-\x1f\ud800-\udfff]*\Z", description="a string without control characters")
]


def _parse_optional_text(text: str) -> str | None:
    return text or None


def _parse_text(text: str) -> str:
    if not text:
        raise InputError("expected a non-empty string")
    return text


def _parse_host_name(text: str) -> str:
    return parse_tcp_address(f"{_parse_text(text)}:1").host


def _parse_cot_url(text: str) -> str:
    scheme, target = split_url(text, ("tls", "ssl", "tcp", "udp"))  # TAK's own name for TLS is ssl.
    return f"{scheme.replace('ssl', 'tls')}://{parse_tcp_address(target)}"


def _parse_server_url(text: str) -> str:
    match = re.fullmatch(r"(https?)://([\w.-]+|\[[0-9a-f:]+\])(:\d+)?/?", text.lower())
    if match is None:  # The value is not quoted, because a pasted path can hold a key.
        raise InputError("expected http:// or https:// and a host, without a path")
    parse_tcp_address(match[2] + (match[3] or ":80"))
    return match[0].rstrip("/")


def _parse_role(text: str) -> Role:
    role = Role.__members__.get(text.upper())
    if role is None:
        raise InputError(f"{text!r} is not one of {', '.join(Role.__members__).lower()}")
    return role


def _parse_hubs(texts: list[str]) -> tuple[TcpAddress, ...]:
    if not texts:
        raise InputError('expected at least one "HOST:PORT"')
    return tuple(map(parse_tcp_address, texts))


def _parse_tile_url(url: str) -> str:
    placeholders = set(re.findall(r"\{(.*?)\}", url)) - {"s", "r"}
    if not (url.lower().startswith(("http://", "https://")) and placeholders == {"x", "y", "z"}):
        raise InputError("expected an http:// or https:// URL with the placeholders {z}, {x} and {y}")
    return url


def _create_range(minimum: float, maximum: float) -> Any:
    """Return the type of a number within the limits. Integer limits require an integer."""
    return Annotated[type(minimum), Meta(ge=minimum, le=maximum)]


class Setting(NamedTuple):
    """`key` ends with the name of a field of `NodeConfig` or `RadioParameters`.

    A value must have `value_type`. `convert_value` then gives the value of that field.
    """

    key: str
    value_type: Any
    comment: str
    roles: tuple[Role, ...] = tuple(Role)
    convert_value: Callable[[Any], Any] | None = None
    is_required: bool = False

    def parse_value(self, value: object) -> Any:
        if isinstance(value, str):
            value = [value.strip()] if get_origin(self.value_type) is list else value.strip()
        value = convert_input(value, self.value_type, self.key)
        try:
            return self.convert_value(value) if self.convert_value else value
        except InputError as error:
            raise InputError(f"{self.key}: {error}") from error


SETTINGS = (
    Setting(
        "role",
        _Line,
        "handheld, relay, gateway, coordinator or outsider.",
        tuple(Role),
        _parse_role,
        is_required=True,
    ),
    Setting(
        "api_port", _create_range(0, 65535), "Port of the local API on 127.0.0.1; 0 selects a free port."
    ),
    Setting(
        "radio.modem",
        _Line,
        "The modem's URL; see docs/reference/modems.md.",
        RADIO_ROLES,
        parse_modem_address,
        is_required=True,
    ),
    Setting("radio.bitrate_bps", _create_range(1.0, 1e9), "Bit rate on air.", RADIO_ROLES),
    Setting("radio.mtu_bytes", _create_range(1, 65535), "Longest frame that the modem accepts.", RADIO_ROLES),
    Setting(
        "radio.preamble_s", _create_range(0.0, 60.0), "Airtime before a frame's first byte.", RADIO_ROLES
    ),
    Setting(
        "radio.latency_s", _create_range(0.0, 60.0), "Minimum delay from reception to the host.", RADIO_ROLES
    ),
    Setting("radio.jitter_s", _create_range(0.0, 60.0), "Maximum addition to latency_s.", RADIO_ROLES),
    Setting(
        "radio.capture_db", _create_range(0.0, 1e3), "Signal advantage that survives overlap.", RADIO_ROLES
    ),
    Setting("radio.sense_delay_s", _create_range(0.0, 60.0), "Time to detect a carrier.", RADIO_ROLES),
    Setting("radio.duty_cycle_percent", _create_range(0.1, 100.0), "Airtime limit in any hour.", RADIO_ROLES),
    Setting(
        "radio.frequency_count",
        _create_range(1, FREQUENCY_COUNT_MAX),
        "The district's frequencies. More than one requires retune_s, and three or more allow cells.",
        RADIO_ROLES,
    ),
    Setting(
        "radio.retune_s",
        _create_range(0.0, 60.0),
        "Duration of a retune, only for a KISS modem with the frequency command.",
        RADIO_ROLES,
    ),
    Setting(
        "backbone.hubs",
        list[_Line],
        'Hubs as "HOST:PORT", in failover order.',
        UPLINK_ROLES,
        _parse_hubs,
        is_required=True,
    ),
    Setting(
        "backbone.is_call_sign_public",
        bool,
        "Announce the call sign to every backbone host, as the LXMF display name.",
        MEMBER_ENDPOINT_ROLES,
    ),
    Setting(
        "console.listen",
        _Line,
        'Also serve the console on this "HOST:PORT".',
        ENDPOINT_ROLES,
        parse_tcp_address,
    ),
    Setting(
        "console.https_listen",
        _Line,
        'Serve the console as HTTPS on this "HOST:PORT", with console.pem.',
        MEMBER_ENDPOINT_ROLES,
        parse_tcp_address,
    ),
    Setting("console.tile_file", _Line, "Offline map: a raster MBTiles file.", ENDPOINT_ROLES, _parse_text),
    Setting(
        "console.tile_url", _Line, "Online map: a URL with {z}, {x} and {y}.", ENDPOINT_ROLES, _parse_tile_url
    ),
    Setting("console.tile_attribution", _Line, "The map provider's credit.", ENDPOINT_ROLES, _parse_text),
    Setting(
        "console.overdue_after_s",
        _create_range(1.0, 86_400.0),
        "A team is overdue after this silence.",
        ENDPOINT_ROLES,
    ),
    Setting("limits.state_budget_bytes", _create_range(1, 2**30), "Size of all routing state.", RADIO_ROLES),
    Setting(
        "limits.memory_limit_mib", _create_range(64, 2**20), "OS limit on process data memory.", ROUTER_ROLES
    ),
    Setting(
        "limits.log_store_mib", _create_range(4, 1024), "Size of the incident log's store.", (Role.GATEWAY,)
    ),
    Setting(
        "limits.watchdog_timeout_s", _create_range(0.5, 3600.0), "A stall of this length ends the process."
    ),
    Setting("position.gpsd", _Line, 'gpsd, usually "127.0.0.1:2947".', ENDPOINT_ROLES, parse_tcp_address),
    Setting(
        "position.report_to",
        _Line,
        'Recipient of position reports; "" for none. A handheld defaults to "command".',
        ENDPOINT_ROLES,
        _parse_optional_text,
    ),
    Setting(
        "position.report_interval_s", _create_range(1.0, 86400.0), "Time between reports.", ENDPOINT_ROLES
    ),
    Setting(
        "feeds.cot",
        _Line,
        "TAK: tls://HOST:PORT, or tcp:// or udp://.",
        MEMBER_ENDPOINT_ROLES,
        _parse_cot_url,
    ),
    Setting(
        "feeds.cot_certificate_file",
        _Line,
        "Client certificate: .p12 or PEM.",
        MEMBER_ENDPOINT_ROLES,
        _parse_text,
    ),
    Setting("feeds.cot_key_file", _Line, "Its PEM key, if separate.", MEMBER_ENDPOINT_ROLES, _parse_text),
    Setting(
        "feeds.cot_password", _Line, "Password of the key and .p12 files.", MEMBER_ENDPOINT_ROLES, _parse_text
    ),
    Setting("feeds.cot_ca_file", _Line, "The server's CA: .p12 or PEM.", MEMBER_ENDPOINT_ROLES, _parse_text),
    Setting(
        "feeds.cot_server_name",
        _Line,
        "Its certificate's name, if not HOST.",
        MEMBER_ENDPOINT_ROLES,
        _parse_host_name,
    ),
    Setting("feeds.caltopo_url", _Line, "The CalTopo server.", MEMBER_ENDPOINT_ROLES, _parse_server_url),
    Setting(
        "feeds.caltopo_connect_key", _Line, "Its key for live tracks.", MEMBER_ENDPOINT_ROLES, _parse_text
    ),
)
PREREQUISITE_KEYS = {
    "position.report_to": ["position.gpsd", "console.https_listen"],
    "feeds.cot_key_file": ["feeds.cot_certificate_file"],
    "feeds.caltopo_url": ["feeds.caltopo_connect_key"],
    "feeds.caltopo_connect_key": ["feeds.caltopo_url"],
}
