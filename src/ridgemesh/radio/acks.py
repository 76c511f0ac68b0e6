"""Acknowledgements that await a frame."""

import math
from collections.abc import Collection
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.radio.frame import ACK_BYTES, ACK_COUNT_MAX, encode_acks
from ridgemesh.radio.tables import RecordList

_CAPACITY = 20
_SPARE_COPY_COUNT = 2
_CONTENTION_SPARE_COUNT = 3  # Outside a slot, spare copies lengthen the frame.
_LIFETIME_S = 90.0  # After it has become due.
_BROADCAST_COPY_COUNT = 1  # After more copies than this, the neighbor has probably overheard one.


class _Ack(NamedTuple):
    neighbor: int
    digest: bytes
    due_s: float  # From then on it is worth a frame of its own.
    is_urgent: bool
    copy_count: int
    is_sent: bool = False  # It has been in a frame to its neighbor.


def _get_order(ack: _Ack) -> tuple[bool, int]:
    return ack.is_sent, ack.copy_count


class PendingAcks:
    """An urgent acknowledgement causes a frame. Any other waits for a frame to its neighbor.

    Each is repeated in the next frame to that neighbor, and in spare room of others, which it may overhear.
    """

    def __init__(self, arena: Arena) -> None:
        self._acks = RecordList(arena, "radio_acks", _CAPACITY, f"H{ACK_BYTES}sd?B?", _Ack._make)
        self.urgent_since_s = math.inf

    def add_ack(
        self, neighbor: int, digest: bytes, is_urgent: bool, due_s: float, is_repeatable: bool = True
    ) -> None:
        copy_count = _SPARE_COPY_COUNT if is_urgent and not is_repeatable else 0
        ack = _Ack(neighbor, digest[:ACK_BYTES], due_s, is_urgent, copy_count)
        others = [other for other in self._acks.read_records() if other[:2] != ack[:2]]
        if len(others) == _CAPACITY:
            others.remove(max(reversed(others[_CAPACITY // 2 :]), key=_get_order))
        self._store_acks([ack, *others])

    def list_overdue_neighbors(self, now_s: float) -> list[int]:
        return [
            ack.neighbor
            for ack in self._acks.read_records()
            if not ack.is_sent
            and 0 <= now_s - ack.due_s < _LIFETIME_S
            and ack.copy_count <= _BROADCAST_COPY_COUNT
        ]

    def has_unsent_ack(self, neighbor: int) -> bool:
        return any(ack.neighbor == neighbor and not ack.is_sent for ack in self._acks.read_records())

    def mark_sent(self, neighbor: int) -> None:
        """Let the acknowledgements for `neighbor` cause no frame."""
        acks = self._acks.read_records()
        self._store_acks([ack._replace(is_sent=ack.is_sent or ack.neighbor == neighbor) for ack in acks])

    def measure_item_bytes(self, receivers: Collection[int]) -> int:
        """Return the size of the item for a frame to `receivers`."""
        ack_count = min(len(self._split_acks(receivers)[0]), ACK_COUNT_MAX)
        return ack_count and 1 + ack_count * ACK_BYTES

    def take_item(self, receivers: Collection[int], limit_bytes: int, now_s: float) -> bytes:
        if not self._acks.count:
            return b""
        self._store_acks([ack for ack in self._acks.read_records() if ack.due_s > now_s - _LIFETIME_S])
        required, optional = self._split_acks(receivers)
        optional = optional if receivers else optional[:_CONTENTION_SPARE_COUNT]
        taken = (required + optional)[: max(0, min(ACK_COUNT_MAX, (limit_bytes - 1) // ACK_BYTES))]
        remaining = []
        for ack in self._acks.read_records():
            is_received = ack.neighbor in receivers
            if ack not in taken:
                remaining.append(ack)
            elif ack.is_urgent:
                if not ack.copy_count:
                    remaining.append(ack._replace(is_urgent=False, is_sent=True))
            elif not (is_received and ack.is_sent):
                remaining.append(
                    ack._replace(copy_count=ack.copy_count + 1, is_sent=ack.is_sent or is_received)
                )
        self._store_acks(remaining)
        return encode_acks([ack.digest for ack in taken]) if taken else b""

    def _split_acks(self, receivers: Collection[int]) -> tuple[list[_Ack], list[_Ack]]:
        acks = self._acks.read_records()
        required = [ack for ack in acks if ack.is_urgent or ack.neighbor in receivers]
        optional = [ack for ack in acks if ack not in required and ack.copy_count < _SPARE_COPY_COUNT]
        return sorted(required, key=_get_order), sorted(optional, key=_get_order)

    def _store_acks(self, acks: list[_Ack]) -> None:
        self._acks.store_records(acks)
        self.urgent_since_s = min((ack.due_s for ack in acks if ack.is_urgent), default=math.inf)
