"""Acknowledgements and proof indications, which wait for this node's next frames and are sent in several."""

import math
from typing import NamedTuple

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.tables import RecordList

INDICATION_COPY_COUNT = 3

_CAPACITY = 14
ACK_LIFETIME_S = 70.0  # Two beacons of a quiet relay. By then, a sender that has missed it has tried again.
_CELL_ACK_COPY_COUNT = 2
_ACK_COPY_COUNT = 3  # A lost acknowledgement costs a whole frame, and a copy 2 bytes.


def create_indication(handheld: int) -> int:
    return handheld % 256


class _Ack(NamedTuple):
    neighbor: int
    frame_id: bytes
    sent_count: int


class _Indication(NamedTuple):
    indication: int
    sent_count: int


class Feedback:
    """From `due_s` on, it justifies a frame of its own. Full lists drop their oldest items."""

    def __init__(self, context: RadioContext) -> None:
        self._acks = RecordList(context.arena, "radio_acks", _CAPACITY, "H2sB", _Ack)
        self._indications = RecordList(context.arena, "radio_indications", _CAPACITY, "BB", _Indication)
        self._is_handheld = context.is_handheld
        self._ack_lifetime_s = ACK_LIFETIME_S * context.time_scale
        self.due_s = self._expiry_s = math.inf

    def add_ack(self, neighbor: int, frame_id: bytes, due_s: float, now_s: float) -> None:
        self._remove_expired_acks(now_s)
        self._expiry_s = now_s + self._ack_lifetime_s
        others = [ack for ack in self._acks.read_records() if ack.frame_id != frame_id]
        self._acks.store_records([_Ack(neighbor, frame_id, 0), *others])
        self.due_s = min(self.due_s, due_s)

    def request_frame(self, due_s: float) -> None:
        """Request a frame by `due_s`, even if it is empty."""
        self.due_s = min(self.due_s, due_s)

    def add_indication(self, handheld: int, keeps_acks: bool = False) -> None:
        """Indicate that the proof for `handheld` has been sent, which ends its repeated acknowledgements.

        In a cell, a handheld inquires only about an acknowledged message, and so needs `keeps_acks`.
        """
        indication = create_indication(handheld)
        others = [other for other in self._indications.read_records() if other.indication != indication]
        self._indications.store_records([_Indication(indication, 0), *others])
        if not keeps_acks:
            acks = self._acks.read_records()
            self._acks.store_records(ack for ack in acks if ack.neighbor != handheld or not ack.sent_count)

    def _remove_expired_acks(self, now_s: float) -> None:
        if now_s > self._expiry_s and self.due_s == math.inf:
            self._acks.store_records(())

    def list_acks(self, now_s: float) -> list[bytes]:
        """Return the frame ids, the newest first."""
        self._remove_expired_acks(now_s)
        return [ack.frame_id for ack in self._acks.read_records()]

    def list_indications(self) -> bytes:
        return bytes(indication for indication, _ in self._indications.read_records())

    def record_frame(self) -> None:
        """Count a copy of each item."""
        self.due_s = math.inf
        acks = (ack._replace(sent_count=ack.sent_count + 1) for ack in self._acks.read_records())
        self._acks.store_records(
            ack
            for ack in acks
            if ack.sent_count < (_CELL_ACK_COPY_COUNT if self._is_handheld(ack.neighbor) else _ACK_COPY_COUNT)
        )
        indications = (
            _Indication(indication, count + 1) for indication, count in self._indications.read_records()
        )
        self._indications.store_records(
            indication for indication in indications if indication.sent_count < INDICATION_COPY_COUNT
        )
