"""The airtime, frame limit, latency, channel access and retuning of each LoRa modem."""

import math
from dataclasses import replace

from ridgemesh.core.lora import BANDWIDTHS_HZ, LoraSettings
from ridgemesh.core.ports import LORA_PACKET_BYTES_MAX, RadioParameters
from ridgemesh.node.modem_settings import TNC_PARAMETERS, ModemSettings

RNODE_MTU_BYTES = 508

_RNODE_SLOT_SYMBOL_COUNT = 12
_RNODE_SLOT_S_MIN, _RNODE_SLOT_S_MAX = 0.024, 0.1
_RNODE_PREAMBLE_SYMBOL_COUNT_MIN = 18
_RNODE_PREAMBLE_S_MIN = 0.024  # An allowance for the longer preamble of fast settings.
_RNODE_LOW_DATA_RATE_SYMBOL_S = 0.017  # The firmware truncates to milliseconds, and then requires over 16.
# An allowance for a Linux host, which `ridgemesh modem-check` tests. The chip itself needs well under 1 ms.
_SX126X_RETUNE_S = 0.01
_SX126X_DETECTION_SYMBOL_COUNT = 5  # Assumed: the part of a preamble that the chip needs to report it.


class _RNodeLoraSettings(LoraSettings):
    @property
    def is_low_data_rate(self) -> bool:
        return self.symbol_s >= _RNODE_LOW_DATA_RATE_SYMBOL_S


def get_sx126x_preamble_symbol_count(lora: LoraSettings) -> int:
    return 8 if lora.spreading_factor >= 7 else 12


def _describe_packets(
    lora: LoraSettings, preamble_symbol_count: int, mtu_bytes: int, configured: RadioParameters
) -> RadioParameters:
    return replace(
        configured,
        bitrate_bps=lora.bitrate_bps,
        mtu_bytes=min(configured.mtu_bytes, mtu_bytes),
        preamble_s=lora.compute_preamble_s(preamble_symbol_count),
        latency_s=TNC_PARAMETERS.latency_s,
        jitter_s=TNC_PARAMETERS.jitter_s,
        retune_s=None,  # Neither firmware restarts reception after a change of frequency.
        lora=lora,
    )


def _describe_rnode(lora: LoraSettings, configured: RadioParameters) -> RadioParameters:
    bandwidth_hz = next((hz for hz in BANDWIDTHS_HZ if hz >= lora.bandwidth_hz), lora.bandwidth_hz)
    lora = _RNodeLoraSettings(*lora._replace(bandwidth_hz=bandwidth_hz))  # The firmware rounds it up.
    symbol_count = max(_RNODE_PREAMBLE_SYMBOL_COUNT_MIN, math.ceil(_RNODE_PREAMBLE_S_MIN / lora.symbol_s))
    slot_s = min(max(_RNODE_SLOT_SYMBOL_COUNT * lora.symbol_s, _RNODE_SLOT_S_MIN), _RNODE_SLOT_S_MAX)
    parameters = _describe_packets(lora, symbol_count, RNODE_MTU_BYTES, configured)
    return replace(parameters, lora_header_bytes=1, csma_slot_s=slot_s)


def _describe_sx126x(lora: LoraSettings, configured: RadioParameters) -> RadioParameters:
    return replace(
        _describe_packets(lora, get_sx126x_preamble_symbol_count(lora), LORA_PACKET_BYTES_MAX, configured),
        sense_delay_s=_SX126X_DETECTION_SYMBOL_COUNT * lora.symbol_s,
        retune_s=_SX126X_RETUNE_S,
    )


def describe_lora_modem(scheme: str, lora: LoraSettings, configured: RadioParameters) -> RadioParameters:
    """Return `configured` with the timing of the modem of `scheme`."""
    if scheme == "rnode":
        return _describe_rnode(lora, configured)
    if scheme == "sx126x":
        return _describe_sx126x(lora, configured)
    symbol_count = 32 if lora.spreading_factor <= 8 else 16
    return _describe_packets(lora, symbol_count, LORA_PACKET_BYTES_MAX, configured)


def apply_modem_settings(
    scheme: str, settings: ModemSettings, configured: RadioParameters
) -> RadioParameters:
    """Return `configured` with the timing and the number of frequencies that a modem's URL implies."""
    if settings.lora is None:
        return configured
    parameters = describe_lora_modem(scheme, settings.lora, configured)
    return replace(parameters, frequency_count=len(settings.frequencies_hz))
