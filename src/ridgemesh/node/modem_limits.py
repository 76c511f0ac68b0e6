"""The limits that a modem's chip and the radio regulations impose."""

from itertools import pairwise

from ridgemesh.core.errors import InputError
from ridgemesh.core.lora import BANDWIDTHS_HZ, LoraSettings
from ridgemesh.core.ports import FREQUENCY_COUNT_MAX, RadioParameters
from ridgemesh.node.modem_settings import SAFE_POWER_DBM, ModemSettings

TCXO_VOLTAGES_MV = 1600, 1700, 1800, 2200, 2400, 2700, 3000, 3300  # In the order of the chip's codes.

# European bands for short-range devices. The first match applies; None means that the sub-bands differ.
_DUTY_CYCLES_PERCENT = {
    range(433_050_000, 434_790_001): 10,
    range(869_400_000, 869_650_001): 10,
    range(863_000_000, 870_000_001): None,
}
_US_BAND_HZ = range(902_000_000, 928_000_001)
_US_FIXED_BANDWIDTH_HZ_MIN = 500_000
_SX126X_BAND_HZ = range(150_000_000, 960_000_001)
_SX1280_FREQUENCY_HZ_MIN = 2_400_000_000  # Such a chip has other bandwidths, which are not checked.
_SPACING_FACTOR_MIN = 1.5  # Times the bandwidth. The model's 40 dB of rejection is assumed only from here.
_SPAN_HZ_MAX = 26_000_000  # The widest band for which the chip's image rejection is calibrated at once.


def get_default_duty_cycle_percent(settings: ModemSettings) -> float | None:
    """Return the lowest limit that the modem's frequencies imply, or None if the user must state it."""
    limits = [
        next((percent for band, percent in _DUTY_CYCLES_PERCENT.items() if frequency_hz in band), 100)
        for frequency_hz in settings.frequencies_hz
    ]
    return min((limit or 0 for limit in limits), default=100) or None


def find_bandwidth_error(lora: LoraSettings) -> str | None:
    if lora.bandwidth_hz in BANDWIDTHS_HZ or lora.frequency_hz >= _SX1280_FREQUENCY_HZ_MIN:
        return None
    return f"bandwidth_hz is {lora.bandwidth_hz}; LoRa chips have only {', '.join(map(str, BANDWIDTHS_HZ))}"


def list_modem_warnings(scheme: str, lora: LoraSettings) -> list[str]:
    """Return the problems that depend on the country or on the board, neither of which is known."""
    warnings = []
    if lora.frequency_hz in _US_BAND_HZ and lora.bandwidth_hz < _US_FIXED_BANDWIDTH_HZ_MIN:
        warnings.append(
            f"bandwidth_hz is {lora.bandwidth_hz}, but in the US a fixed channel requires "
            f"{_US_FIXED_BANDWIDTH_HZ_MIN} (47 CFR 15.247); spreading_factor=12 then gives about 1 kbit/s"
        )
    if scheme != "sx126x" and lora.spreading_factor == 5:
        warnings.append("an SX127x chip has no spreading_factor=5, and its board will use another value")
    return warnings


def check_modem(settings: ModemSettings, radio: RadioParameters) -> None:
    """Raise `InputError` for a list of frequencies or an SX126x that cannot work with `radio`."""
    frequency_count = max(radio.frequency_count, len(settings.frequencies_hz))
    if settings.lora and radio.frequency_count > 1:
        raise InputError("radio.frequency_count does not apply to a LoRa modem; list them in frequency_hz")
    if settings.wiring:
        _check_sx126x(settings)
    elif frequency_count > 1 and settings.lora:
        raise InputError(
            f"frequency_hz lists {frequency_count} frequencies, but this modem's firmware does not restart "
            "reception after a retune; give one frequency, or use an sx126x:// modem"
        )
    elif frequency_count > 1 and not radio.can_retune:
        raise InputError(
            f"radio.frequency_count is {frequency_count}, but a plain TNC cannot retune; "
            "set radio.retune_s if the modem has the frequency command"
        )
    if len(settings.frequencies_hz) > 1 and radio.duty_cycle_percent < 100:
        raise InputError(
            f"frequency_hz lists {frequency_count} frequencies, but with duty_cycle_percent="
            f"{radio.duty_cycle_percent:g} a relay has no airtime to poll a cell; give one frequency"
        )


def _check_sx126x(settings: ModemSettings) -> None:
    lora, wiring = settings.lora, settings.wiring
    assert lora and wiring
    frequencies_hz = sorted(settings.frequencies_hz)
    if len(frequencies_hz) > FREQUENCY_COUNT_MAX:
        raise InputError(f"frequency_hz lists {len(frequencies_hz)} frequencies, over {FREQUENCY_COUNT_MAX}")
    for frequency_hz in frequencies_hz:
        if frequency_hz not in _SX126X_BAND_HZ:
            raise InputError(f"{frequency_hz=} is outside an SX126x's range of 150 to 960 MHz")
    if error := find_bandwidth_error(lora):
        raise InputError(error)
    spacing_hz = round(_SPACING_FACTOR_MIN * lora.bandwidth_hz)
    for lower_hz, upper_hz in pairwise(frequencies_hz):
        if upper_hz - lower_hz < spacing_hz:
            raise InputError(
                f"frequencies {lower_hz} and {upper_hz} would interfere: "
                f"bandwidth_hz={lora.bandwidth_hz} requires a spacing of at least {spacing_hz} Hz"
            )
    if (span_hz := frequencies_hz[-1] - frequencies_hz[0]) > _SPAN_HZ_MAX:
        raise InputError(f"the frequencies span {span_hz} Hz, but one calibration covers {_SPAN_HZ_MAX} Hz")
    if settings.power_max_dbm is None and lora.power_dbm > SAFE_POWER_DBM:
        raise InputError(
            f"power_dbm={lora.power_dbm} can destroy a board's amplifier; "
            "add power_max_dbm with the limit from the board's data sheet"
        )
    if wiring.tcxo_mv not in (None, *TCXO_VOLTAGES_MV):
        raise InputError(f"tcxo_mv is {wiring.tcxo_mv}, expected one of {TCXO_VOLTAGES_MV}")
    pins = [pin for name, pin in wiring._asdict().items() if name.endswith("_pin") and pin is not None]
    if len(set(pins)) < len(pins):
        raise InputError(f"pin {max(pins, key=pins.count)} is given for two signals")
