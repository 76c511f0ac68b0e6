"""Acknowledgements that wait for this node's next frames."""

import math
from collections.abc import Collection
from typing import NamedTuple

from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import ACK_COUNT_MAX
from ridgemesh.radio.tables import RecordList

_CAPACITY = ACK_COUNT_MAX + 8
_ACK_COPY_COUNT = 2  # A lost acknowledgement costs a whole frame, and a copy 2 bytes.
_CELL_ACK_COPY_COUNT = 3  # From a relay to a handheld, whose reception no booking protects.


class Ack(NamedTuple):
    neighbor: int
    frame_id: bytes
    sent_count: int


class AckList:
    """`urgent_since_s` is the arrival of the oldest acknowledgement that justifies a frame of its own."""

    def __init__(self, context: RadioContext) -> None:
        self._context = context
        self._acks = RecordList(context.arena, "radio_acks", _CAPACITY, "H2sB", Ack)
        self.urgent_since_s = math.inf

    def add_ack(self, neighbor: int, frame_id: bytes, is_urgent: bool, now_s: float) -> None:
        others = [ack for ack in self._acks.read_records() if ack.frame_id != frame_id]
        self._acks.store_records([Ack(neighbor, frame_id, 0), *others])
        if is_urgent:
            self.urgent_since_s = min(self.urgent_since_s, now_s)

    def remove_sent_acks(self, neighbor: int) -> None:
        self._acks.store_records(
            [ack for ack in self._acks.read_records() if ack.neighbor != neighbor or not ack.sent_count]
        )

    def observe_acks(self, frame_ids: list[bytes]) -> None:
        """Count another relay's acknowledgement of a handheld's frame as a copy."""
        self.record_sent([ack for ack in self._acks.read_records() if ack.frame_id in frame_ids], False)

    def list_acks(self, relays: Collection[int] | None) -> list[Ack]:
        """Return those for handhelds and for `relays`, or for all if that is None. Unsent ones are first."""
        acks = [
            ack
            for ack in self._acks.read_records()
            if relays is None or ack.neighbor in relays or self._context.is_handheld(ack.neighbor)
        ]
        return sorted(acks, key=lambda ack: ack.sent_count)

    def _count_copies(self, ack: Ack) -> int:
        context = self._context
        is_for_cell = context.is_handheld(ack.neighbor) and context.is_relay(context.own_address)
        return _CELL_ACK_COPY_COUNT if is_for_cell else _ACK_COPY_COUNT

    def record_sent(self, sent_acks: Collection[Ack], is_own: bool = True) -> None:
        acks = (
            ack._replace(sent_count=ack.sent_count + (ack in sent_acks)) for ack in self._acks.read_records()
        )
        self._acks.store_records(ack for ack in acks if ack.sent_count < self._count_copies(ack))
        if is_own:
            self.urgent_since_s = math.inf
