"""The airtime and the signal levels of LoRa packets with an explicit header and a CRC."""

import math
from typing import NamedTuple

MARGIN_DB_MAX = 31  # Signal reports saturate here on every modem.
BANDWIDTHS_HZ = (
    7_800,
    10_400,
    15_600,
    20_800,
    31_250,
    41_700,
    62_500,
    125_000,
    250_000,
    500_000,
)  # Below 1 GHz.
SNR_DB_MAX = 10  # A receiver reports about this for every stronger signal.

_SNR_LINEAR_DB_MAX = 7  # Above this, the reported SNR may understate the signal.
_THERMAL_NOISE_DBM_PER_HZ = -174
_NOISE_FIGURE_DB = 6
_LOW_DATA_RATE_SYMBOL_S = 0.016
_FIXED_SYMBOL_COUNT = 12.25  # The synchronization word and the first block.


class LoraSettings(NamedTuple):
    frequency_hz: int
    bandwidth_hz: int
    power_dbm: int
    spreading_factor: int
    coding_rate: int  # The denominator of 4/5 to 4/8.

    @property
    def symbol_s(self) -> float:
        return (1 << self.spreading_factor) / self.bandwidth_hz

    @property
    def is_low_data_rate(self) -> bool:
        return self.symbol_s >= _LOW_DATA_RATE_SYMBOL_S

    @property
    def block_bits(self) -> int:
        """The payload of `coding_rate` symbols. Low data rate optimization takes two bits from a symbol."""
        return 4 * (self.spreading_factor - 2 * self.is_low_data_rate)

    @property
    def bitrate_bps(self) -> float:
        return self.block_bits / (self.coding_rate * self.symbol_s)

    @property
    def snr_min_db(self) -> float:
        """The lowest signal-to-noise ratio that can be demodulated."""
        return 10 - 2.5 * self.spreading_factor

    @property
    def noise_floor_dbm(self) -> int:
        return round(_THERMAL_NOISE_DBM_PER_HZ + 10 * math.log10(self.bandwidth_hz) + _NOISE_FIGURE_DB)

    def compute_preamble_s(self, preamble_symbol_count: int) -> float:
        """Return the part of a packet's airtime that does not depend on its size."""
        extra_symbol_count = 2 * (self.spreading_factor < 7)
        return self.symbol_s * (preamble_symbol_count + _FIXED_SYMBOL_COUNT + extra_symbol_count)

    def compute_payload_s(self, size_bytes: float) -> float:
        """Return the rest of the airtime of a packet of `size_bytes`."""
        overhead_bits = 44 if self.spreading_factor >= 7 else 36
        block_count = math.ceil(
            (8 * size_bytes - 4 * self.spreading_factor + overhead_bits) / self.block_bits
        )
        return max(block_count, 0) * self.coding_rate * self.symbol_s

    def compute_margin_db(self, snr_db: float, rssi_dbm: float | None) -> float:
        """Return how far a reported signal is above the receiver's limit, from 0 to `MARGIN_DB_MAX`."""
        if snr_db > _SNR_LINEAR_DB_MAX and rssi_dbm is not None:
            snr_db = max(snr_db, rssi_dbm - self.noise_floor_dbm)
        return min(max(snr_db - self.snr_min_db, 0.0), MARGIN_DB_MAX)

    def compute_signal_levels(self, margin_db: float) -> tuple[float, int]:
        """Return the SNR, in steps of 0.25 dB, and the RSSI that a receiver reports at `margin_db`."""
        snr_db = margin_db + self.snr_min_db
        return min(math.floor(snr_db * 4) / 4, SNR_DB_MAX), math.floor(snr_db + self.noise_floor_dbm)
