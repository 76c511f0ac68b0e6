"""Connects the chip's controller to the event loop and to the node."""

import asyncio
import os
from contextlib import ExitStack
from random import SystemRandom

from ridgemesh.core.ports import RadioParameters
from ridgemesh.daemon.devices.modem import ModemDriver
from ridgemesh.daemon.devices.sx126x.bus import LinuxBus, Sx126xBus
from ridgemesh.daemon.devices.sx126x.chip import Sx126xChip
from ridgemesh.daemon.devices.sx126x.controller import AccessSettings, Sx126xController
from ridgemesh.daemon.devices.sx126x.terminal_bus import TerminalBus
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.node.config import ModemAddress
from ridgemesh.node.modem_timing import apply_modem_settings


class Sx126xModem(ModemDriver):
    """After any failure it resets the chip, and restores the selected frequency and the access settings."""

    def __init__(self, address: ModemAddress, parameters: RadioParameters, driver: NodeDriver) -> None:
        super().__init__(address, parameters, driver)
        self.parameters = apply_modem_settings(address.scheme, self.settings, parameters)
        self._access = AccessSettings()
        self._frequency = 0
        self._controller: Sx126xController | None = None
        self._has_work = asyncio.Event()

    def transmit_frame(self, frame: bytes) -> None:
        if self._controller is not None and not self._controller.queue_frame(bytes(frame)):
            self.readings["failed_frame_count"] = self.readings.get("failed_frame_count", 0) + 1
        self._has_work.set()

    def configure_access(self, persistence: int, slot_s: float, full_duplex: bool) -> None:
        self._access = AccessSettings(persistence, slot_s, full_duplex)
        self._update_controller()

    def tune_frequency(self, frequency: int) -> None:
        self.parameters.check_frequency(frequency)
        self._frequency = frequency
        self._update_controller()

    def _update_controller(self) -> None:
        if self._controller is not None:
            self._controller.access, self._controller.selected_frequency = self._access, self._frequency
            self._has_work.set()

    def _open_bus(self, resources: ExitStack) -> Sx126xBus:
        device, wiring = self.settings.device, self.settings.wiring
        assert wiring is not None
        if os.path.realpath(device, strict=True).startswith("/dev/pts/"):
            return TerminalBus(device, resources)
        return LinuxBus(device, wiring, resources)

    async def _serve_connection(self) -> None:
        loop = asyncio.get_running_loop()
        with ExitStack() as resources:
            bus = self._open_bus(resources)
            chip = Sx126xChip(bus, self.settings)
            controller = Sx126xController(chip, self.parameters, SystemRandom(), loop.time())
            loop.add_reader(bus, self._has_work.set)
            resources.callback(loop.remove_reader, bus)
            try:
                self._controller = controller
                self._update_controller()
                self.connection.mark_connected()
                await self._run_controller(controller, bus)
            finally:
                self._controller = None
                self.readings.clear()

    async def _run_controller(self, controller: Sx126xController, bus: Sx126xBus) -> None:
        loop = asyncio.get_running_loop()
        while True:
            self._has_work.clear()
            bus.take_edge()
            controller.run_tasks(loop.time())
            self.readings["receive_error_count"] = controller.error_count
            while controller.events:
                if reception := controller.events.popleft():
                    self._driver.call_handler(self._driver.node.receive_radio_frame, *reception)
                else:
                    self._driver.call_handler(self._driver.node.handle_modem_ready)
            if bus.take_edge():
                self._has_work.set()
            timer = loop.call_at(controller.get_timer(), self._has_work.set)
            try:
                await asyncio.sleep(0) if self._has_work.is_set() else await self._has_work.wait()
            finally:
                timer.cancel()
