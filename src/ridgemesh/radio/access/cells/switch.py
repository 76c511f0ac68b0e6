"""The change between contention and cells, which handhelds and relays have in common."""

import math
from abc import ABC, abstractmethod
from typing import Any

from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.access.cells.congestion import CellCongestionControl
from ridgemesh.radio.access.cells.modem import TunedModem
from ridgemesh.radio.access.contention import ContentionAccess
from ridgemesh.radio.access.interface import RadioParts
from ridgemesh.radio.wire.frame import Frame

FREQUENCY_COUNT_MIN = 3

_CONTENTION_FRAME_TIMEOUT_S = 20.0


def supports_cells(parameters: RadioParameters) -> bool:
    """With fewer frequencies, or under a duty cycle, cells carry less than contention does."""
    return (
        parameters.frequency_count >= FREQUENCY_COUNT_MIN
        and parameters.can_retune
        and parameters.duty_cycle_percent == 100
    )


class SwitchingAccess(ABC):
    """Implements `ChannelAccess`. A node starts in contention. `_switch_mode` is due at `_switch_due_s`."""

    def __init__(self, parts: RadioParts, congestion: CellCongestionControl, now_s: float) -> None:
        parameters = parts.context.parameters
        self._parts, self._congestion = parts, congestion
        self._modem = TunedModem(parts.port, parameters)
        self._contention = ContentionAccess(parts._replace(port=self._modem), congestion, now_s)
        self._switch_due_s = math.inf
        self._contention_end_s = -math.inf  # Until then, a frame of contention may be in the modem.

    @property
    def is_in_cell(self) -> bool:
        return self._congestion.is_in_cell

    def _enter_cells(self, now_s: float) -> None:
        self._congestion.is_in_cell, self._switch_due_s = True, math.inf

    def _leave_cells(self, now_s: float) -> None:
        self._congestion.is_in_cell = False
        self._modem.change_frequency(0, now_s)
        self._parts.router.set_preferred_parent(0, now_s)

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        if not self.is_in_cell:
            return self._contention.receive_bytes(data, margin_db, now_s)
        frame = self._parts.transceiver.receive_frame(data, margin_db, now_s)
        return frame if frame and frame.update is None else None

    def handle_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None:
        if frame.header is None:
            self._contention.handle_frame(frame, data, margin_db, now_s)
            return
        if not self.is_in_cell:  # A cell frame also acknowledges the frames of contention.
            self._contention.handle_frame(frame._replace(hops=()), data, margin_db, now_s)
        self._receive_scheduled_frame(frame, data, margin_db, now_s)

    def handle_modem_ready(self, now_s: float) -> None:
        if self._modem.is_transmitting:
            self._modem.finish_frame(now_s)
            self._handle_frame_end(now_s)
        else:
            self._contention_end_s = -math.inf
            self._contention.handle_modem_ready(now_s)

    def check_modem(self, now_s: float) -> None:
        if self._modem.is_transmitting and now_s >= self._modem.free_s:
            self.handle_modem_ready(now_s)
        self._contention.check_modem(now_s)

    def get_timer(self) -> float:
        modem = self._modem
        if modem.is_transmitting:
            return modem.free_s
        if self._congestion.is_in_cell:
            return max(min(self._get_cell_timer(), self._switch_due_s), modem.free_s, self._contention_end_s)
        switch_due_s = max(self._switch_due_s, self._contention_end_s)
        return max(min(self._contention.get_timer(), switch_due_s), modem.free_s)

    def send_due_frame(self, now_s: float) -> bytes | None:
        data = None
        while data is None and now_s >= self.get_timer():
            if now_s >= max(self._switch_due_s, self._contention_end_s):
                data = self._switch_mode(now_s)
            elif self.is_in_cell:
                data = self._handle_cell_timer(now_s)
            else:
                if data := self._contention.send_due_frame(now_s):
                    self._contention_end_s = now_s + _CONTENTION_FRAME_TIMEOUT_S
                break
        return data

    def get_status(self, now_s: float) -> dict[str, Any]:
        status = self._contention.get_status(now_s)
        status["airtime_s"] = round(status["airtime_s"] + self._modem.airtime_s, 2)
        return status | {"cell": {"is_active": self.is_in_cell, "frequency": self._modem.frequency}}

    def _handle_frame_end(self, now_s: float) -> None:  # noqa: B027
        """Handle the end of a frame that `TunedModem.send_frame` has sent."""

    @abstractmethod
    def _switch_mode(self, now_s: float) -> bytes | None:
        """Change the mode if it is time, and set `_switch_due_s`. Return any frame that announces it."""

    @abstractmethod
    def _get_cell_timer(self) -> float: ...

    @abstractmethod
    def _handle_cell_timer(self, now_s: float) -> bytes | None:
        """Do one step that is due. The modem is free."""

    @abstractmethod
    def _receive_scheduled_frame(
        self, frame: Frame, data: bytes, margin_db: float | None, now_s: float
    ) -> None:
        """Handle a frame that has a `header`, in either mode."""
