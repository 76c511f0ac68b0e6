"""Presents a modem of the radio medium as an emulated SX126x, on a pseudo-terminal."""

from urllib.parse import urlencode

from ridgemesh.core.ports import FREQUENCY_COUNT_MAX
from ridgemesh.daemon.devices.kiss import encode_kiss_frame
from ridgemesh.daemon.devices.sx126x.terminal_bus import BusMessage
from ridgemesh.testbed.cluster.scheduler import RealTimeScheduler
from ridgemesh.testbed.cluster.terminal_server import SerialModemServer
from ridgemesh.testbed.driver import ModemControl
from ridgemesh.testbed.sim.modems import LORA_SETTINGS
from ridgemesh.testbed.sim.sx126x_chip import EmulatedSx126x

FREQUENCIES_HZ = [LORA_SETTINGS.frequency_hz + 200_000 * index for index in range(FREQUENCY_COUNT_MAX)]

_WIRING_OPTIONS = {"reset_pin": 18, "busy_pin": 20, "irq_pin": 16, "tcxo_mv": 1800}


class Sx126xServer(SerialModemServer):
    """The chip itself is the modem's host. The waits for BUSY take no real time."""

    _scheme = "sx126x"

    def __init__(self, modem: ModemControl, scheduler: RealTimeScheduler) -> None:
        super().__init__(modem, scheduler)
        self.chip = EmulatedSx126x(modem, scheduler, LORA_SETTINGS, FREQUENCIES_HZ, self._report_edge)

    def power_on(self) -> None:
        self.chip.reset_chip()
        self.modem.power_on(self.chip)

    def _format_query(self, frequency_count: int) -> str:
        frequencies = {"frequency_hz": ",".join(map(str, FREQUENCIES_HZ[:frequency_count]))}
        return f"?{urlencode(LORA_SETTINGS._asdict() | frequencies | _WIRING_OPTIONS, safe=',')}"

    def _report_edge(self) -> None:
        self._write_bytes(encode_kiss_frame(BusMessage.EDGE, b""))

    def _apply_command(self, command: int, data: bytes) -> None:
        if command == BusMessage.RESET:
            self.chip.reset_chip()
        elif command in (BusMessage.WRITE, BusMessage.EXCHANGE):
            self.chip.advance_time(self.chip.busy_s)
            response = self.chip.transfer_bytes(data)
            if command == BusMessage.EXCHANGE:
                self._write_bytes(encode_kiss_frame(command, response))
