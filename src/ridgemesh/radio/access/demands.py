"""The demands for slots that a relay or gateway has heard from the nodes below it."""

from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.link.acks import AckList
from ridgemesh.radio.link.queue import compute_age_s, create_stamp
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.wire.access_items import Demand, parse_demands
from ridgemesh.radio.wire.location import Location

DEMAND_COUNT_MAX = 40

_GRANT_COUNT_MAX = 3


class _Record(NamedTuple):
    child: int  # The neighbor that reported it.
    address: int
    parent: int
    is_downward: bool
    size_bytes: int
    grant_count: int
    stamp: int


class DemandTable:
    """Each frame of a child replaces that child's demands, so one whose slot went unused is granted again.

    A full table does not acknowledge a request, and the handheld backs off.
    """

    def __init__(self, context: RadioContext, router: RelayRouter, acks: AckList) -> None:
        self._context = context
        self._router = router
        self._acks = acks
        self._records = RecordList(context.arena, "radio_demands", DEMAND_COUNT_MAX, "HHH?HBH", _Record)

    def __len__(self) -> int:
        return self._records.count

    def observe_frame(self, frame: Frame, now_s: float) -> bool:
        """Return whether `frame` is a child's frame for this node."""
        sender, own_address = frame.sender, self._context.own_address
        demands = []
        if request := frame.request:
            is_from_child = request.location.relay == own_address
            if is_from_child and request.backlog_bytes:
                demands.append(Demand(sender, request.location, False, request.backlog_bytes))
        elif is_from_child := self._router.tree.get_parent(sender) == own_address:
            try:
                demands = parse_demands(frame.controls[ControlType.DEMANDS], sender, own_address)
            except (KeyError, MalformedPacketError):
                return False
        records = self._records.read_records()
        stamps = {(record.address, record.is_downward): record.stamp for record in records}
        records = [record for record in records if record.child != sender]
        for address, location, is_downward, size_bytes in demands:
            records.append(_Record(sender, address, location.relay, is_downward, size_bytes, 0, stamps.get((address, is_downward), create_stamp(now_s))))
            if not is_downward and location.footprint or self._context.is_handheld(address) and not self._router.locations.get_record(address):
                self._router.locations.set_location(address, location)
        self._records.store_records(records)
        if request and demands and len(records) <= DEMAND_COUNT_MAX and not frame.hops:
            self._acks.add_ack(sender, frame.frame_id, True, now_s)
        return is_from_child

    def list_demands(self) -> list[Demand]:
        get_footprint = self._router.locations.get_footprint
        return [
            Demand(address, Location(parent, (not is_downward and get_footprint(address)) or b""), is_downward, size_bytes)
            for _, address, parent, is_downward, size_bytes, *_ in self._records.read_records()
        ]

    def list_ages_s(self, now_s: float) -> list[float]:
        return [compute_age_s(record.stamp, now_s) for record in self._records.read_records()]

    def record_grants(self, addresses: set[int]) -> None:
        """Forget the demands that children in `addresses` will report again if they remain."""
        records = []
        for record in self._records.read_records():
            grant_count = record.grant_count + (record.address in addresses)
            if grant_count < (_GRANT_COUNT_MAX if self._context.is_handheld(record.child) else 1):
                records.append(record._replace(grant_count=grant_count))
        self._records.store_records(records)
