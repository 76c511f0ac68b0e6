"""The boundary behind which channel access can be replaced."""

from typing import Protocol

from ridgemesh.radio.frame import Frame


class ChannelAccess(Protocol):
    """Owns the modem: takes frames from a `Transceiver` and sets their retransmission times."""

    airtime_s: float

    def get_timer(self) -> float: ...

    def handle_timer(self, now_s: float) -> None: ...

    def handle_modem_ready(self, now_s: float) -> None: ...

    def observe_frame(self, frame: Frame, margin_db: float | None, now_s: float) -> None:
        """Learn from an authentic, current frame, whichever node it was meant for."""
