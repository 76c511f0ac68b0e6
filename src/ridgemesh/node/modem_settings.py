"""The device and options in a modem URL, such as `kiss+serial:///dev/ttyUSB0?baud=9600`."""

import re
from dataclasses import dataclass
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

from ridgemesh.core.errors import InputError
from ridgemesh.core.lora import LoraSettings
from ridgemesh.core.ports import RadioParameters

# What a node assumes of a KISS TNC unless its configuration says otherwise.
TNC_PARAMETERS = RadioParameters(latency_s=0.015, jitter_s=0.01, retune_s=None)
# These drivers set the radio chip's power. More than `SAFE_POWER_DBM` may damage a board's amplifier.
CHIP_POWER_SCHEMES = "meshcore", "sx126x"
SAFE_POWER_DBM = 8


class Sx126xWiring(NamedTuple):
    """Each pin is a line offset on /dev/gpiochip`gpio_chip`."""

    reset_pin: int
    busy_pin: int
    irq_pin: int  # DIO1.
    select_pin: int | None = None  # NSS, unless the SPI controller drives it.
    transmit_enable_pin: int | None = None  # The antenna switch, as far as DIO2 does not drive it.
    receive_enable_pin: int | None = None
    gpio_chip: int = 0
    tcxo_mv: int | None = None  # The supply of an oscillator on DIO3, or None for a crystal.


@dataclass(frozen=True, slots=True)
class ModemSettings:
    device: str  # HOST:PORT, or the path of a serial port or an SPI device.
    baud: int = 115_200
    min_frame_bytes: int = 0
    ax25_source: str | None = None
    lora: LoraSettings | None = None  # With the first frequency, and at most `power_max_dbm`.
    frequencies_hz: tuple[int, ...] = ()
    power_max_dbm: int | None = None
    wiring: Sx126xWiring | None = None


_FRAMING_OPTIONS = ("min_frame_bytes", "ax25_source")
OPTIONS_BY_SCHEME = {
    "kiss+tcp": _FRAMING_OPTIONS,
    "kiss+serial": ("baud", *_FRAMING_OPTIONS),
    "meshcore": (*LoraSettings._fields, "power_max_dbm"),
    "rnode": LoraSettings._fields,
    "sx126x": (*LoraSettings._fields, "power_max_dbm", *Sx126xWiring._fields),
}
# No default of a LoRa setting is legal in every region.
_REQUIRED_OPTIONS = (*LoraSettings._fields, "reset_pin", "busy_pin", "irq_pin")
_OPTION_LIMITS = dict.fromkeys(Sx126xWiring._fields, (0, 1023)) | {
    "baud": (300, 4_000_000),
    "min_frame_bytes": (0, 64),
    "frequency_hz": (137_000_000, 3_000_000_000),
    "bandwidth_hz": (7_800, 1_625_000),
    "power_dbm": (0, 22),
    "power_max_dbm": (0, 22),
    "spreading_factor": (5, 12),
    "coding_rate": (5, 8),
    "tcxo_mv": (1600, 3300),
}


def _parse_integer(name: str, text: str) -> int:
    minimum, maximum = _OPTION_LIMITS[name]
    if not re.fullmatch("[0-9]{1,10}", text) or not minimum <= int(text) <= maximum:
        raise InputError(f"{name} is {text!r}, expected an integer from {minimum} to {maximum}")
    return int(text)


def _parse_option(name: str, text: str) -> int | str | tuple[int, ...]:
    if name == "frequency_hz":
        return tuple(_parse_integer(name, item.strip()) for item in text.split(","))
    if name != "ax25_source":
        return _parse_integer(name, text)
    if not re.fullmatch(r"[A-Z0-9]{1,6}(-([0-9]|1[0-5]))?", text.upper()):
        raise InputError(f"{name} is {text!r}, expected 1 to 6 letters or digits and optionally -0 to -15")
    return text.upper()


def parse_modem_settings(scheme: str, target: str) -> ModemSettings:
    """Parse `target`, the part of a modem URL after `scheme`://."""
    device, _, query = target.partition("?")
    if scheme != "kiss+tcp" and not (device.startswith("/") and device.isprintable()):
        kind, name = ("SPI device", "spidev0.0") if scheme == "sx126x" else ("serial port", "ttyUSB0")
        raise InputError(f"{kind} {device!r} is not an absolute path, as in {scheme}:///dev/{name}")
    names = OPTIONS_BY_SCHEME[scheme]
    options: dict[str, Any] = {}
    for name, text in parse_qsl(query, keep_blank_values=True):
        if name not in names:
            raise InputError(f"unknown option {name!r}; {scheme} takes {', '.join(names)}")
        if name in options:
            raise InputError(f"option {name} is given twice")
        options[name] = _parse_option(name, text.strip())
    if all(name in options for name in _FRAMING_OPTIONS):
        raise InputError(f"{' and '.join(_FRAMING_OPTIONS)} are mutually exclusive")
    if missing_names := [name for name in _REQUIRED_OPTIONS if name in names and name not in options]:
        raise InputError(f"{scheme}:// also requires the options {', '.join(missing_names)}")
    if "frequency_hz" not in names:
        return ModemSettings(device, **options)
    frequencies_hz, power_max_dbm = options["frequency_hz"], options.pop("power_max_dbm", None)
    lora = LoraSettings(*map(options.pop, LoraSettings._fields))._replace(frequency_hz=frequencies_hz[0])
    if power_max_dbm is not None:
        lora = lora._replace(power_dbm=min(lora.power_dbm, power_max_dbm))
    wiring = Sx126xWiring(**options) if options else None
    return ModemSettings(
        device, lora=lora, frequencies_hz=frequencies_hz, power_max_dbm=power_max_dbm, wiring=wiring
    )
