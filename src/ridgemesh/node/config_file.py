"""Parsing and formatting of a node's `config.toml`."""

import json
import tomllib
import unicodedata
from collections.abc import Iterator
from dataclasses import fields, replace
from typing import Annotated, Any, TypedDict

from msgspec import Meta

from ridgemesh.core.errors import InputError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Role
from ridgemesh.node.config import (
    ModemAddress,
    NodeConfig,
    TcpAddress,
)
from ridgemesh.node.modem_limits import check_modem, get_default_duty_cycle_percent
from ridgemesh.node.modem_settings import TNC_PARAMETERS, parse_modem_settings
from ridgemesh.node.settings import PREREQUISITE_KEYS, SETTINGS
from ridgemesh.node.validation import convert_input

FORMAT_VERSION = 2  # Format 1 states `duty_cycle_percent = 100` even if the user gave no limit.

_TYPOGRAPHIC = "\u00a0\u2018\u2019\u201c\u201d"

_RADIO_FIELD_NAMES = frozenset(parameter.name for parameter in fields(RadioParameters))
_LORA_DERIVED_NAMES = ("bitrate_bps", "preamble_s", "latency_s", "jitter_s", "frequency_count", "retune_s")
_IGNORED_KEYS = "format", "radio.plans_cells"  # Release 0.7.0 wrote `radio.plans_cells`.
_SETTINGS_BY_KEY = {setting.key: setting for setting in SETTINGS}


class _Header(TypedDict):
    format: Annotated[int, Meta(ge=1, le=FORMAT_VERSION)]


def _flatten_document(document: dict[str, Any]) -> Iterator[tuple[str, Any]]:
    for name, value in document.items():
        if isinstance(value, dict):
            yield from ((f"{name}.{key}", nested_value) for key, nested_value in value.items())
        else:
            yield name, value


def _parse_document(text: str) -> dict[str, Any]:
    try:
        return dict(_flatten_document(tomllib.loads(text)))
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        names = sorted(unicodedata.name(character).lower() for character in set(text) & set(_TYPOGRAPHIC))
        hint = f"; the file contains these word processor characters: {', '.join(names)}" if names else ""
        raise InputError(f"invalid TOML: {error}{hint}") from error
    except ValueError as error:  # From Python's limit on the digits of an integer, without a position.
        line = max(text.splitlines(), key=lambda line: sum(map(str.isdigit, line)))
        raise InputError(f"invalid TOML: an integer exceeds 64 bits in the line {line[:40]!r}...") from error


def parse_config(text: str) -> NodeConfig:
    return _create_config(_parse_document(text))


def change_config(config: NodeConfig, text: str) -> NodeConfig:
    """Return `config` with the settings in the TOML `text`."""
    return _create_config(_parse_document(format_config(config)) | _parse_document(text))


def parse_shared_config(text: str, role: Role) -> NodeConfig:
    """Parse settings that a whole district shares, ignoring those that do not apply to `role`."""
    ignored_keys = {setting.key for setting in SETTINGS if role not in setting.roles}
    document = {key: value for key, value in _parse_document(text).items() if key not in ignored_keys}
    return _create_config(document | {"role": role.name})


def _parse_setting(key: str, value: object) -> Any:
    if key not in _SETTINGS_BY_KEY:
        from difflib import get_close_matches  # Only error messages need it.

        (closest_key,) = get_close_matches(key.lower(), _SETTINGS_BY_KEY, n=1, cutoff=0)
        raise InputError(f"unknown setting {key!r}; the closest valid setting is {closest_key!r}")
    return _SETTINGS_BY_KEY[key].parse_value(value)


def _check_combination(document: dict[str, Any], role: Role, cot_url: str | None) -> None:
    """Raise `InputError` unless the settings in `document` suit `role` and each other."""
    for key, setting in _SETTINGS_BY_KEY.items():
        if key in document and role not in setting.roles:
            raise InputError(f"{key} does not apply to role {role.name.lower()!r}")
        if key not in document and role in setting.roles and setting.is_required:
            raise InputError(f"{key} is required for role {role.name.lower()!r}")
    for key, prerequisite_keys in PREREQUISITE_KEYS.items():
        if document.get(key) and document.keys().isdisjoint(prerequisite_keys):
            raise InputError(f"{key} requires {' or '.join(prerequisite_keys)}")
    tls_keys = [key for key in document if key.startswith("feeds.cot_")]
    if tls_keys and cot_url and not cot_url.startswith("tls:"):
        raise InputError(f"{tls_keys[0]} requires tls:// in feeds.cot; {cot_url} is not encrypted")


def _create_config(document: dict[str, Any]) -> NodeConfig:
    version = convert_input(document, _Header)["format"]
    values = {
        key.rpartition(".")[2]: _parse_setting(key, value)
        for key, value in document.items()
        if key not in _IGNORED_KEYS
    }
    if "role" not in values:
        raise InputError("role is missing")
    role = values["role"]
    _check_combination(document, role, values.get("cot"))
    if role is Role.HANDHELD and ("gpsd" in values or "https_listen" in values):
        values.setdefault("report_to", "command")
    if modem := values.get("modem"):
        values["duty_cycle_percent"] = _select_duty_cycle(modem, values.get("duty_cycle_percent"), version)
    radio = replace(TNC_PARAMETERS, **{name: values.pop(name) for name in _RADIO_FIELD_NAMES & values.keys()})
    if modem:
        check_modem(parse_modem_settings(*modem), radio)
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
    for setting in SETTINGS:
        table, _, name = setting.key.rpartition(".")
        value = getattr(config.radio if name in _RADIO_FIELD_NAMES else config, name)
        if config.role not in setting.roles or (modem and modem.lora and name in _LORA_DERIVED_NAMES):
            continue
        if name == "report_to" and (config.gpsd or config.https_listen):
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
