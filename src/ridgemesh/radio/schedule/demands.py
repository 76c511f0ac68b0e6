"""The demands that a relay or gateway holds until they are served.

A child's demand stays until the child has used its slot, so the parent repairs a lost grant or a lost upward
frame, and the child need not ask again.
"""

from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import PUBLIC_KEY_BYTES
from ridgemesh.radio.fragments import split_fragment
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.schedule.items import DIRECT_DEPTH, Demand
from ridgemesh.radio.tables import RecordList

PROOF_ITEM_BYTES = 71

_CAPACITY = 44
_OUTSIDER_PROOF_ITEM_BYTES = 86
_OUTSIDER_MESSAGE_BYTES = 286
_ANNOUNCE_REQUEST_BYTES = 2
_ANNOUNCE_ITEM_BYTES = 75


def estimate_reply_bytes(packet: Packet) -> int:
    """Return the size of the packets with which a handheld answers `packet` at once."""
    kind = packet.kind
    if kind is PacketKind.FRAGMENT:
        with suppress(MalformedPacketError):
            fragment = split_fragment(packet)
            kind = fragment.kind if fragment.fragment_index == fragment.fragment_count - 1 else kind
    match kind:
        case PacketKind.MESSAGE:
            return PROOF_ITEM_BYTES
        case PacketKind.OUTSIDER_DATA | PacketKind.LINK:
            return _OUTSIDER_PROOF_ITEM_BYTES
        case PacketKind.GATEWAY_CONTROL if len(packet.payload) > PUBLIC_KEY_BYTES:
            return _OUTSIDER_MESSAGE_BYTES  # A message waits for this key.
        case PacketKind.GATEWAY_CONTROL if len(packet.payload) == _ANNOUNCE_REQUEST_BYTES:
            return _ANNOUNCE_ITEM_BYTES
    return 0


class DemandState(IntEnum):
    NEW = 0
    REPORTED = 1  # It has been in a frame to the parent.
    GRANTED = 2  # A child has a slot, whose frame arrives by `due_s`.
    SERVED = 3  # Until `due_s`, an equal demand is a late copy.


class PendingDemand(NamedTuple):
    address: int
    holder_depth: int
    size_bytes: int
    state: int
    due_s: float
    attempt_count: int

    @property
    def demand(self) -> Demand:
        return Demand(*self[:3])

    @property
    def is_downward(self) -> bool:
        return self.holder_depth not in (0, DIRECT_DEPTH)

    @property
    def key(self) -> tuple[float, ...]:
        """A child can have several slots at once."""
        return self if self.state == DemandState.GRANTED else self[:2]


class DemandTable:
    """When it is full, the branch with the most waiting demands loses its newest. Its source repeats it."""

    def __init__(self, arena: Arena) -> None:
        self._records = RecordList(arena, "radio_demands", _CAPACITY, "HBHBdB", PendingDemand._make)
        self.get_branch: Callable[[int], int] = lambda address: 0

    def list_waiting(self) -> list[PendingDemand]:
        return [record for record in self._records.read_records() if record.state < DemandState.GRANTED]

    def add_demand(self, demand: Demand, now_s: float, is_remainder: bool = False) -> None:
        """Store `demand` unless a slot for it is under way. A remainder came in that slot's own frame."""
        record = self._get_record(demand)
        if record and record.state < DemandState.GRANTED:
            self._put_record(record._replace(size_bytes=demand.size_bytes or record.size_bytes))
        elif not record or is_remainder or record.due_s <= now_s:
            self._put_record(PendingDemand(*demand, DemandState.NEW, now_s, 0))

    def mark_reported(self, demands: Collection[Demand], now_s: float) -> None:
        keys = {demand[:2] for demand in demands}
        for record in self.list_waiting():
            if record[:2] in keys:
                self._put_record(record._replace(state=DemandState.REPORTED, due_s=now_s))

    def mark_served(self, demand: Demand, until_s: float) -> None:
        self._put_record(PendingDemand(*demand, DemandState.SERVED, until_s, 0))

    def add_grant(self, demand: Demand, arrival_s: float) -> None:
        record = self._get_record(demand)
        attempt_count = record.attempt_count if record else 0
        self._put_record(PendingDemand(*demand, DemandState.GRANTED, arrival_s, attempt_count + 1))

    def list_grants(self, child: int) -> list[PendingDemand]:
        return [
            r for r in self._records.read_records() if (r.address, r.state) == (child, DemandState.GRANTED)
        ]

    def pop_unused_grants(self, now_s: float) -> list[PendingDemand]:
        """Remove the expired records, and return those of slots in which no frame arrived."""
        expired = [
            record
            for record in self._records.read_records()
            if record.state >= DemandState.GRANTED and record.due_s <= now_s
        ]
        self.remove_records(expired)
        return [record for record in expired if record.state == DemandState.GRANTED]

    def repeat_demand(self, record: PendingDemand) -> None:
        other = self._get_record(record.demand)
        if other and other.state < DemandState.GRANTED:
            record = record._replace(size_bytes=record.size_bytes + other.size_bytes)
        self._put_record(record._replace(state=DemandState.NEW))

    def remove_records(self, records: Collection[PendingDemand]) -> None:
        if records:
            self._records.store_records(r for r in self._records.read_records() if r not in records)

    def clear(self) -> None:
        self._records.store_records(())

    def _get_record(self, demand: Demand) -> PendingDemand | None:
        return next((record for record in self._records.read_records() if record.key == demand[:2]), None)

    def _put_record(self, record: PendingDemand) -> None:
        records = list({other.key: other for other in (*self._records.read_records(), record)}.values())
        if len(records) > _CAPACITY:
            waiting = [other for other in records if other.state < DemandState.GRANTED]
            served = [
                other for other in records if other.state == DemandState.SERVED and not other.size_bytes
            ]
            counts = Counter(self.get_branch(other.address) for other in waiting)
            waiting.sort(key=lambda other: counts[self.get_branch(other.address)])
            records.remove((served[:1] or waiting or records)[-1])
        self._records.store_records(records)
