"""The interface between `RadioNetwork` and a channel access mode."""

from typing import Any, NamedTuple, Protocol

from ridgemesh.core.ports import ModemPort
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.routing.forwarder import Forwarder
from ridgemesh.radio.routing.handheld import HandheldRouter
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.transceiver import Transceiver
from ridgemesh.radio.wire.frame import Frame


class RadioParts(NamedTuple):
    """The parts that all access modes share.

    Each mode gets packets from `link`, and reports results to it.
    """

    context: RadioContext
    port: ModemPort
    router: HandheldRouter | RelayRouter
    link: LinkLayer
    forwarder: Forwarder
    transceiver: Transceiver


class ChannelAccess(Protocol):
    """Owns the modem and its timers, and decides when a frame leaves."""

    def receive_bytes(self, data: bytes, margin_db: float | None, now_s: float) -> Frame | None:
        """Return the frame in `data` if it is authentic, current and relevant to routing."""

    def handle_frame(self, frame: Frame, data: bytes, margin_db: float | None, now_s: float) -> None:
        """Process the packets and the feedback of `frame`, which routing has just observed."""

    def handle_modem_ready(self, now_s: float) -> None: ...

    def get_timer(self) -> float: ...

    def check_modem(self, now_s: float) -> None:
        """End the wait for a READY that is overdue. This precedes the other parts' timers."""

    def send_due_frame(self, now_s: float) -> bytes | None:
        """Do the work that was due at `get_timer()`, and return any frame that went to the modem."""

    def get_status(self, now_s: float) -> dict[str, Any]:
        """Return the fields that this mode adds to the radio's status."""
