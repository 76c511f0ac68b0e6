"""The chip's SPI device and GPIO lines on Linux. Every failure raises `OSError`."""

import time
from contextlib import ExitStack
from typing import Protocol

from ridgemesh.node.modem_settings import Sx126xWiring

_SPI_CLOCK_HZ = 2_000_000  # An eighth of the chip's limit, for boards on jumper wires.
_RESET_S = 0.001
# A change of mode keeps BUSY high for about 0.1 ms, and a calibration for some milliseconds. The timeout
# counts polls, so that a pause of the host does not cause it.
_BUSY_SPIN_COUNT = 100
_BUSY_POLL_COUNT_MAX = 1000
_BUSY_POLL_INTERVAL_S = 0.0002


class Sx126xBus(Protocol):
    """Each command starts only after the chip has finished the previous one."""

    def fileno(self) -> int:
        """Return a descriptor that becomes readable when DIO1 rises."""

    def take_edge(self) -> bool:
        """Return whether DIO1 has risen since the previous call."""

    def reset_chip(self) -> None: ...

    def select_antenna(self, is_transmitting: bool) -> None: ...

    def write_command(self, command: bytes) -> None: ...

    def exchange_bytes(self, command: bytes) -> bytes:
        """Return the bytes that the chip sends while it receives `command`."""


class LinuxBus:
    """A `Sx126xBus` that is open until `resources` closes."""

    def __init__(self, device: str, wiring: Sx126xWiring, resources: ExitStack) -> None:
        try:
            import gpiod
            import spidev
        except ImportError as error:
            raise OSError(f"an sx126x modem requires the extra ridgemesh[sx126x]: {error}") from error
        self._wiring = wiring
        self._low, self._high = gpiod.line.Value.INACTIVE, gpiod.line.Value.ACTIVE
        direction = gpiod.line.Direction
        config = {
            wiring.busy_pin: gpiod.LineSettings(direction.INPUT),
            wiring.irq_pin: gpiod.LineSettings(direction.INPUT, edge_detection=gpiod.line.Edge.RISING),
        }
        for pin, value in (
            (wiring.reset_pin, self._high),
            (wiring.select_pin, self._high),
            (wiring.transmit_enable_pin, self._low),
            (wiring.receive_enable_pin, self._low),
        ):
            if pin is not None:
                config[pin] = gpiod.LineSettings(direction.OUTPUT, output_value=value)
        path = f"/dev/gpiochip{wiring.gpio_chip}"
        try:
            self._lines = resources.enter_context(gpiod.request_lines(path, config, consumer="ridgemesh"))
        except (OSError, ValueError) as error:
            raise OSError(f"cannot request the lines {sorted(config)} of {path}: {error}") from error
        resources.callback(self._stop_chip)
        self._spi = spidev.SpiDev()
        resources.callback(self._spi.close)
        self._spi.open_path(device)
        self._spi.mode, self._spi.max_speed_hz = 0, _SPI_CLOCK_HZ

    def fileno(self) -> int:
        return int(self._lines.fd)

    def take_edge(self) -> bool:
        return bool(self._lines.wait_edge_events(0) and self._lines.read_edge_events())

    def reset_chip(self) -> None:
        for is_high in False, True:
            self._set_pin(self._wiring.reset_pin, is_high)
            time.sleep(_RESET_S)

    def select_antenna(self, is_transmitting: bool) -> None:
        pins = self._wiring.receive_enable_pin, self._wiring.transmit_enable_pin
        self._set_pin(pins[not is_transmitting], False)  # Never both at once.
        self._set_pin(pins[is_transmitting], True)

    def write_command(self, command: bytes) -> None:
        self.exchange_bytes(command)

    def exchange_bytes(self, command: bytes) -> bytes:
        self._wait_until_ready()
        self._set_pin(self._wiring.select_pin, False)
        try:
            return bytes(self._spi.xfer2(list(command)))
        finally:
            self._set_pin(self._wiring.select_pin, True)

    def _wait_until_ready(self) -> None:
        for poll_count in range(_BUSY_POLL_COUNT_MAX):
            if self._lines.get_value(self._wiring.busy_pin) == self._low:
                return
            if poll_count >= _BUSY_SPIN_COUNT:
                time.sleep(_BUSY_POLL_INTERVAL_S)
        raise OSError(f"BUSY stays high; check busy_pin={self._wiring.busy_pin} and the chip's power supply")

    def _stop_chip(self) -> None:
        self.reset_chip()
        self._set_pin(self._wiring.transmit_enable_pin, False)

    def _set_pin(self, pin: int | None, is_high: bool) -> None:
        if pin is not None:
            self._lines.set_value(pin, self._high if is_high else self._low)
