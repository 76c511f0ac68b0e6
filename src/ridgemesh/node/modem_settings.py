"""The device and options in a modem URL, such as `kiss+serial:///dev/ttyUSB0?baud=9600`, and its timing."""

import math
import re
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import parse_qsl

from ridgemesh.core.errors import InputError
from ridgemesh.core.lora import LoraSettings
from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX, RadioParameters

RNODE_MTU_BYTES = 508
# What a node assumes of a KISS TNC unless its configuration says otherwise.
TNC_PARAMETERS = RadioParameters(latency_s=0.015, jitter_s=0.01, retune_s=None)

# The European band for short-range devices, and its one sub-band that allows 10%.
_LIMITED_BAND_HZ = range(863_000_000, 870_000_001)
_TEN_PERCENT_BAND_HZ = range(869_400_000, 869_650_001)
_RNODE_SLOT_SYMBOL_COUNT = 12
_RNODE_PREAMBLE_SYMBOL_COUNT_MIN = 18
_RNODE_PREAMBLE_S_MIN = 0.024  # An allowance for the longer preamble of fast settings.


@dataclass(frozen=True, slots=True)
class ModemSettings:
    device: str  # HOST:PORT, or the path of a serial port.
    baud: int = 115_200
    min_frame_bytes: int = 0
    ax25_source: str | None = None
    lora: LoraSettings | None = None


_FRAMING_OPTIONS = ("min_frame_bytes", "ax25_source")
OPTIONS_BY_SCHEME = {
    "kiss+tcp": _FRAMING_OPTIONS,
    "kiss+serial": ("baud", *_FRAMING_OPTIONS),
    "meshcore": LoraSettings._fields,
    "rnode": LoraSettings._fields,
}
_OPTION_LIMITS = {
    "baud": (300, 4_000_000),
    "min_frame_bytes": (0, 64),
    "frequency_hz": (137_000_000, 3_000_000_000),
    "bandwidth_hz": (7_800, 1_625_000),
    "power_dbm": (0, 22),
    "spreading_factor": (5, 12),
    "coding_rate": (5, 8),
}


def _parse_option(name: str, text: str) -> int | str:
    if name == "ax25_source":
        if not re.fullmatch(r"[A-Z0-9]{1,6}(-([0-9]|1[0-5]))?", text.upper()):
            raise InputError(
                f"{name} is {text!r}, expected 1 to 6 letters or digits and optionally -0 to -15"
            )
        return text.upper()
    minimum, maximum = _OPTION_LIMITS[name]
    if not re.fullmatch("[0-9]{1,10}", text) or not minimum <= int(text) <= maximum:
        raise InputError(f"{name} is {text!r}, expected an integer from {minimum} to {maximum}")
    return int(text)


def parse_modem_settings(scheme: str, target: str) -> ModemSettings:
    """Parse `target`, the part of a modem URL after `scheme`://."""
    device, _, query = target.partition("?")
    if scheme != "kiss+tcp" and not (device.startswith("/") and device.isprintable()):
        raise InputError(f"serial port {device!r} is not an absolute path, as in {scheme}:///dev/ttyUSB0")
    options: dict[str, Any] = {}
    for name, text in parse_qsl(query, keep_blank_values=True):
        if name not in OPTIONS_BY_SCHEME[scheme]:
            raise InputError(
                f"unknown option {name!r}; {scheme} takes {', '.join(OPTIONS_BY_SCHEME[scheme])}"
            )
        if name in options:
            raise InputError(f"option {name} is given twice")
        options[name] = _parse_option(name, text.strip())
    if all(name in options for name in _FRAMING_OPTIONS):
        raise InputError(f"{' and '.join(_FRAMING_OPTIONS)} are mutually exclusive")
    if OPTIONS_BY_SCHEME[scheme] != LoraSettings._fields:
        return ModemSettings(device, **options)
    # No default is legal in every region.
    if missing_names := [name for name in LoraSettings._fields if name not in options]:
        raise InputError(f"{scheme}:// also requires the options {', '.join(missing_names)}")
    return ModemSettings(device, lora=LoraSettings(**options))


def get_default_duty_cycle_percent(settings: ModemSettings) -> float | None:
    """Return the limit that the modem's frequency implies, or None if the user must state it."""
    if settings.lora is None or settings.lora.frequency_hz not in _LIMITED_BAND_HZ:
        return 100
    return 10 if settings.lora.frequency_hz in _TEN_PERCENT_BAND_HZ else None


def check_frequency_count(settings: ModemSettings, radio: RadioParameters) -> None:
    """Raise `InputError` if `radio` has several frequencies and the modem cannot change between them."""
    if radio.frequency_count == 1:
        return
    prefix = f"radio.frequency_count is {radio.frequency_count}, but"
    if settings.lora:
        raise InputError(f"{prefix} this modem's firmware does not restart reception after a retune")
    if not radio.can_retune:
        raise InputError(
            f"{prefix} a plain TNC cannot retune; set radio.retune_s if the modem has the frequency command"
        )


def describe_lora_modem(scheme: str, lora: LoraSettings, configured: RadioParameters) -> RadioParameters:
    """Return `configured` with the airtime, frame limit, latency and access of the firmware of `scheme`."""
    if scheme == "rnode":
        symbol_count = max(_RNODE_PREAMBLE_SYMBOL_COUNT_MIN, math.ceil(_RNODE_PREAMBLE_S_MIN / lora.symbol_s))
        mtu_bytes, header_bytes, slot_s = RNODE_MTU_BYTES, 1, _RNODE_SLOT_SYMBOL_COUNT * lora.symbol_s
    else:
        symbol_count = 32 if lora.spreading_factor <= 8 else 16
        mtu_bytes, header_bytes, slot_s = LORA_PACKET_BYTES_MAX, 0, 0
    return replace(
        configured,
        bitrate_bps=lora.bitrate_bps,
        mtu_bytes=min(configured.mtu_bytes, mtu_bytes),
        preamble_s=lora.compute_preamble_s(symbol_count),
        latency_s=TNC_PARAMETERS.latency_s,
        jitter_s=TNC_PARAMETERS.jitter_s,
        retune_s=None,  # Neither firmware restarts reception after a change of frequency.
        lora=lora,
        lora_header_bytes=header_bytes,
        csma_slot_s=slot_s,
    )
