"""Interfaces that a driver (daemon or simulator) passes to protocol logic.

A port never calls back into the node from inside one of these methods.
"""

from dataclasses import dataclass
from typing import Protocol

FLASH_SIZE_BYTES = 1_000_000


@dataclass(frozen=True, slots=True)
class RadioParameters:
    """Physical properties of the channel and the modem."""

    bitrate_bps: float = 1000
    mtu_bytes: int = 500
    preamble_s: float = 0.16
    latency_s: float = 0.2
    jitter_s: float = 0.1
    capture_db: float = 6
    sense_delay_s: float = 0.03
    duty_cycle_percent: float = 100

    def get_airtime_s(self, size_bytes: float) -> float:
        return self.preamble_s + 8 * size_bytes / self.bitrate_bps


class ModemPort(Protocol):
    """A KISS modem."""

    @property
    def is_connected(self) -> bool: ...

    def transmit_frame(self, frame: bytes) -> None:
        """Append `frame` to the modem's queue. It cannot be withdrawn."""

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        """Set KISS P (0-255), the slot time, and whether carrier sense is skipped."""


class UplinkPort(Protocol):
    """At most one TCP connection to a hub."""

    @property
    def hub_count(self) -> int: ...

    def open_connection(self, hub_index: int) -> None:
        """Abandon any connection and start a new one.

        The driver later calls `handle_uplink_connected` or `handle_uplink_closed`, or neither if the
        network is silent.
        """

    def poll_hub(self, hub_index: int) -> bool:
        """Return whether the hub accepted the previous call's test connection, and start another."""

    def close_connection(self) -> None:
        """Abandon the connection. The driver reports nothing more about it."""

    def send_bytes(self, data: bytes) -> None:
        """Write whole HDLC frames. They are dropped if there is no connection or its buffer is full."""


class Flash(Protocol):
    """`FLASH_SIZE_BYTES` of storage that reads as zeros when new. Failures raise `StorageError`."""

    def read(self, offset: int, size_bytes: int) -> bytes: ...

    def write(self, offset: int, data: bytes) -> None:
        """Write `data`. Until `sync` returns, a power loss may discard any part of it."""

    def sync(self) -> None: ...
