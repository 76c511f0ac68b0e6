"""The device and options in a modem URL, such as `kiss+serial:///dev/ttyUSB0?baud=9600`."""

import re
from dataclasses import dataclass
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

from ridgemesh.core.errors import InputError

RNODE_MTU_BYTES = 508


class LoraSettings(NamedTuple):
    frequency_hz: int
    bandwidth_hz: int
    power_dbm: int
    spreading_factor: int
    coding_rate: int  # The denominator of 4/5 to 4/8.

    @property
    def bitrate_bps(self) -> float:
        symbol_s: float = 2**self.spreading_factor / self.bandwidth_hz
        # Low data rate optimization takes two bits from each symbol longer than 16 ms.
        symbol_bits = self.spreading_factor - (2 if symbol_s > 0.016 else 0)
        return symbol_bits * 4 / self.coding_rate / symbol_s

    @property
    def snr_min_db(self) -> float:
        """The lowest signal-to-noise ratio that can be demodulated."""
        return 10 - 2.5 * self.spreading_factor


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
    if scheme != "rnode":
        return ModemSettings(device, **options)
    # No default is legal in every region.
    if missing_names := [name for name in LoraSettings._fields if name not in options]:
        raise InputError(f"an RNode also requires the options {', '.join(missing_names)}")
    return ModemSettings(device, lora=LoraSettings(**options))
