"""Interfaces that a driver (daemon or simulator) passes to protocol logic.

A port never calls back into the node from inside one of these methods.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Protocol

from ridgemesh.core.lora import LoraSettings

FLASH_SIZE_BYTES = 1_000_000
FREQUENCY_COUNT_MAX = 16
LORA_PACKET_BYTES_MAX = 255

# An RNode's CSMA waits for `CSMA_IDLE_SLOT_COUNT` slots and a random number of further ones. That range
# moves up for each threshold that its own share of the airtime in the last `CSMA_AIRTIME_WINDOW_S` exceeds.
CSMA_AIRTIME_WINDOW_S = 15
CSMA_IDLE_SLOT_COUNT = 2
_CSMA_AIRTIME_THRESHOLDS = 0.07, 0.39, 0.78
_CSMA_RANDOM_SLOT_COUNT_MAX = 13
_CSMA_BAND_SLOT_COUNT = 15


def get_csma_slot_range(airtime_share: float) -> tuple[int, int]:
    """Return the fewest and the most idle slots for which an RNode waits, at its own `airtime_share`."""
    band = bisect_left(_CSMA_AIRTIME_THRESHOLDS, airtime_share)
    count_min = CSMA_IDLE_SLOT_COUNT + band * _CSMA_BAND_SLOT_COUNT
    return count_min, count_min + _CSMA_RANDOM_SLOT_COUNT_MAX


@dataclass(frozen=True, slots=True)
class RadioParameters:
    """Physical properties of the channel and the modem. The defaults are those of the testbed's modem."""

    bitrate_bps: float = 1000
    mtu_bytes: int = 500
    preamble_s: float = 0.16
    latency_s: float = 0.2  # A frame reaches the host this long after its end, plus up to `jitter_s`.
    jitter_s: float = 0.1
    capture_db: float = 6
    sense_delay_s: float = 0.03
    duty_cycle_percent: float = 100
    frequency_count: int = 1  # The district's frequencies are numbered from 0.
    # After `ModemPort.tune_frequency`, the modem is inactive for this long. None if it cannot retune.
    retune_s: float | None = 0.05
    follows_planner: bool = True  # Not a setting. The testbed clears it when it supplies the cell plan.
    # A LoRa modem's driver states the rest. They are no settings.
    lora: LoraSettings | None = None
    lora_header_bytes: int = 0  # Added by the firmware to each LoRa packet.
    csma_slot_s: float = 0  # The slot of the firmware's own CSMA, or 0 if the host controls access.

    @property
    def can_retune(self) -> bool:
        return self.retune_s is not None

    def check_frequency(self, frequency: int) -> None:
        """Raise `ValueError` unless the modem can be tuned to `frequency`."""
        if not 0 <= frequency < self.frequency_count:
            raise ValueError(f"{frequency=} is out of range for frequency_count={self.frequency_count}")
        if frequency and not self.can_retune:
            raise ValueError(f"cannot tune to {frequency=}: this modem cannot retune")

    @property
    def is_persistence_honored(self) -> bool:
        """Whether `ModemPort.configure_access` has any effect."""
        return not self.csma_slot_s

    @property
    def access_delay_s(self) -> float:
        """The mean wait that the modem itself adds on a clear channel, if it has not transmitted lately."""
        return sum(self.get_access_delay_range_s(0)) / 2

    def get_access_delay_range_s(self, airtime_share: float) -> tuple[float, float]:
        """Return the limits of that wait at its own `airtime_share` of the last `CSMA_AIRTIME_WINDOW_S`."""
        count_min, count_max = get_csma_slot_range(airtime_share)
        return count_min * self.csma_slot_s, count_max * self.csma_slot_s

    def count_packets(self, size_bytes: float) -> int:
        """Return the number of LoRa packets into which the firmware splits a frame of `size_bytes`."""
        return math.ceil(size_bytes / (LORA_PACKET_BYTES_MAX - self.lora_header_bytes)) or 1

    def get_airtime_s(self, size_bytes: float) -> float:
        if self.lora is None:
            return self.preamble_s + 8 * size_bytes / self.bitrate_bps
        packet_count = self.count_packets(size_bytes)
        last_bytes = (
            size_bytes + packet_count * self.lora_header_bytes - (packet_count - 1) * LORA_PACKET_BYTES_MAX
        )
        airtime_s = packet_count * self.preamble_s + self.lora.compute_payload_s(last_bytes)
        if packet_count > 1:
            airtime_s += (packet_count - 1) * self.lora.compute_payload_s(LORA_PACKET_BYTES_MAX)
        return airtime_s

    @property
    def allows_overtaking(self) -> bool:
        """Whether the duty cycle leaves airtime for packets beside a backlog of outsiders' replies."""
        return self.duty_cycle_percent >= 10

    def get_drain_time_s(self, size_bytes: int) -> float:
        """Return the least time in which the duty cycle lets a node transmit a backlog of `size_bytes`."""
        return 8 * size_bytes / self.bitrate_bps * (100 / self.duty_cycle_percent)

    def find_frame_bytes(self, airtime_s: float) -> int:
        """Return the size of the longest frame, up to `mtu_bytes`, that lasts at most `airtime_s`, or 0."""
        return bisect_right(range(1, self.mtu_bytes + 1), airtime_s, key=self.get_airtime_s)


class ModemPort(Protocol):
    """A KISS modem."""

    @property
    def is_connected(self) -> bool: ...

    @property
    def readings(self) -> Mapping[str, float]:
        """What the device has reported, such as `battery_voltage_v` or `battery_percent`."""

    def transmit_frame(self, frame: bytes) -> None:
        """Append `frame` to the modem's queue. It cannot be withdrawn."""

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        """Set KISS P (0-255), the slot time, and whether carrier sense is skipped."""

    def tune_frequency(self, frequency: int) -> None:
        """Change to `frequency` once the queued frames have left, or at once if there are none.

        A frame is thus sent on the frequency that was selected when it was queued. A change stops reception,
        carrier sense and transmission for `RadioParameters.retune_s`; selecting the current frequency does
        nothing. The modem boots on frequency 0. `RadioParameters.check_frequency` raises for a refusal.
        """


class UplinkPort(Protocol):
    """At most one TCP connection to a hub."""

    @property
    def hub_count(self) -> int: ...

    def is_congested(self) -> bool:
        """Return whether the socket's buffer is full, so that a few more writes would be dropped."""

    def count_unsent_bytes(self) -> int:
        """Return the bytes queued ahead of a further write, in the process and in the socket."""

    def open_connection(self, hub_index: int) -> None:
        """Abandon any connection and start a new one.

        The driver later calls `handle_uplink_connected` or `handle_uplink_closed`, or neither if the
        network is silent.
        """

    def poll_hub(self, hub_index: int) -> bool:
        """Return whether the hub answered on the previous call's test connection, and start another."""

    def close_connection(self) -> None:
        """Abandon the connection. The driver reports nothing more about it."""

    def send_bytes(self, data: bytes) -> None:
        """Write whole HDLC frames. They are dropped if there is no connection or its buffer is full."""


class Flash(Protocol):
    """Storage that reads as zeros when new. Failures raise `StorageError`."""

    @property
    def size_bytes(self) -> int: ...

    def read(self, offset: int, size_bytes: int) -> bytes: ...

    def write(self, offset: int, data: bytes) -> None:
        """Write `data`. Until `sync` returns, a power loss may discard any part of it."""

    def sync(self) -> None: ...
