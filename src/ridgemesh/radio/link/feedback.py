"""Acknowledgements and proof notices, which wait for this node's next frames and are sent in several."""

import math
from typing import NamedTuple

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.tables import RecordList

NOTICE_COPY_COUNT = 3

_CAPACITY = 14
_CELL_ACK_COPY_COUNT = 2
_ACK_COPY_COUNT = 3  # A lost acknowledgement costs a whole frame, and a copy 2 bytes.


def create_notice(handheld: int) -> int:
    return handheld % 256


class _Ack(NamedTuple):
    neighbor: int
    frame_id: bytes
    sent_count: int


class _Notice(NamedTuple):
    notice: int
    sent_count: int


class Feedback:
    """From `due_s` on, it justifies a frame of its own. Full lists drop their oldest items."""

    def __init__(self, context: RadioContext) -> None:
        self._acks = RecordList(context.arena, "radio_acks", _CAPACITY, "H2sB", _Ack)
        self._notices = RecordList(context.arena, "radio_notices", _CAPACITY, "BB", _Notice)
        self._is_handheld = context.is_handheld
        self.due_s = math.inf

    def add_ack(self, neighbor: int, frame_id: bytes, due_s: float) -> None:
        others = [ack for ack in self._acks.read_records() if ack.frame_id != frame_id]
        self._acks.store_records([_Ack(neighbor, frame_id, 0), *others])
        self.due_s = min(self.due_s, due_s)

    def add_notice(self, handheld: int) -> None:
        """Name `handheld`, whose proof has just been sent. That makes further acknowledgements needless."""
        notice = create_notice(handheld)
        others = [other for other in self._notices.read_records() if other.notice != notice]
        self._notices.store_records([_Notice(notice, 0), *others])
        acks = self._acks.read_records()
        self._acks.store_records(ack for ack in acks if ack.neighbor != handheld or not ack.sent_count)

    def list_acks(self) -> list[bytes]:
        """Return the frame ids, the newest first."""
        return [ack.frame_id for ack in self._acks.read_records()]

    def list_notices(self) -> bytes:
        return bytes(notice for notice, _ in self._notices.read_records())

    def record_frame(self) -> None:
        """Count a copy of each item."""
        self.due_s = math.inf
        acks = (ack._replace(sent_count=ack.sent_count + 1) for ack in self._acks.read_records())
        self._acks.store_records(
            ack
            for ack in acks
            if ack.sent_count < (_CELL_ACK_COPY_COUNT if self._is_handheld(ack.neighbor) else _ACK_COPY_COUNT)
        )
        notices = (_Notice(notice, count + 1) for notice, count in self._notices.read_records())
        self._notices.store_records(notice for notice in notices if notice.sent_count < NOTICE_COPY_COUNT)
