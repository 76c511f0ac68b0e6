"""The interface of a channel access method."""

from abc import ABC, abstractmethod
from typing import NamedTuple

from ridgemesh.radio.access.modem import Modem
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import Frame
from ridgemesh.radio.link.layer import LinkLayer
from ridgemesh.radio.link.queue import QueueEntry
from ridgemesh.radio.transceiver import Transceiver


class AccessParts(NamedTuple):
    context: RadioContext
    link: LinkLayer
    transceiver: Transceiver
    modem: Modem


class ChannelAccess(ABC):
    """Decides when a frame leaves, which packets it carries, and how long its acknowledgement may take.

    Packets and acknowledgements stay in the link layer, so a node can change its method at any time.
    """

    def __init__(self, parts: AccessParts) -> None:
        self._context, self._link, self._transceiver, self._modem = parts

    @abstractmethod
    def get_timer(self) -> float: ...

    @abstractmethod
    def handle_timer(self, now_s: float) -> None: ...

    @abstractmethod
    def observe_frame(self, frame: Frame, size_bytes: int, now_s: float) -> None: ...

    @abstractmethod
    def get_ack_timeout_s(self, entry: QueueEntry, now_s: float) -> float: ...

    def handle_frame_end(self, now_s: float) -> None:
        self._link.start_ack_timers(self.get_ack_timeout_s, now_s)
