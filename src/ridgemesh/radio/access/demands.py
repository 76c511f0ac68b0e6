"""The demands for slots that a relay or gateway has heard from the nodes below it."""

from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import PUBLIC_KEY_BYTES
from ridgemesh.radio.access.cycle import CONTROL_ALLOWANCE_BYTES, RELAY_OVERHEAD_BYTES
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.frame import ControlType, Frame
from ridgemesh.radio.link.acks import AckList
from ridgemesh.radio.link.queue import QueueEntry, compute_age_s, create_stamp
from ridgemesh.radio.packet import PacketKind
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.tables import RecordList
from ridgemesh.radio.wire.access_items import Demand, Direction, Grant, parse_demands
from ridgemesh.radio.wire.location import Location

DEMAND_COUNT_MAX = 32

_GRANT_COUNT_MAX = 3
_POLLED_COUNT_MAX = 8
_POLL_GRANT_COUNT = 2  # A polled handheld may be off, so its demand starts with this many grants counted.
_DEMAND_LIFETIME_S = 300.0
_REGRANT_BYTES_MAX = 400
_PROOF_ITEM_BYTES = 70
_OUTSIDER_PROOF_ITEM_BYTES = 84
_OUTSIDER_MESSAGE_BYTES = 250


def estimate_reply_bytes(entry: QueueEntry) -> int:
    """Return what a handheld usually sends on receiving the packet of `entry`."""
    if entry.kind == PacketKind.GATEWAY_CONTROL:  # An outsider's key, or a request for an announce.
        return (
            _OUTSIDER_MESSAGE_BYTES if entry.payload_bytes > PUBLIC_KEY_BYTES else _OUTSIDER_PROOF_ITEM_BYTES
        )
    if entry.kind == PacketKind.FRAGMENT:  # An outsider's message has two.
        return _OUTSIDER_PROOF_ITEM_BYTES // 2
    return _PROOF_ITEM_BYTES * (entry.kind == PacketKind.MESSAGE)


class _Record(NamedTuple):
    child: int  # The neighbor that reported it.
    address: int
    parent: int
    is_downward: bool
    size_bytes: int
    grant_count: int
    stamp: int


class DemandTable:
    """Each frame of a child replaces that child's demands, so a slot that brought no frame is granted again.

    A full table does not acknowledge a request, and the handheld backs off.
    """

    def __init__(self, context: RadioContext, router: RelayRouter, acks: AckList) -> None:
        self._context = context
        self._router = router
        self._acks = acks
        self._records = RecordList(context.arena, "radio_demands", DEMAND_COUNT_MAX, "HHH?HBH", _Record)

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
        stamps = {
            (record.address, record.is_downward): record.stamp for record in records if not record.grant_count
        }
        records = [record for record in self._list_current_records(now_s) if record.child != sender]
        for address, location, is_downward, size_bytes in demands:
            stamp = stamps.get((address, is_downward), create_stamp(now_s))
            records.append(_Record(sender, address, location.relay, is_downward, size_bytes, 0, stamp))
            if not is_downward and self._context.is_handheld(address):
                self._router.locations.set_footprint(address, location.footprint)
        self._records.store_records(records)
        if request and demands and len(records) <= DEMAND_COUNT_MAX and not frame.hops:
            self._acks.add_ack(sender, frame.frame_id, True, now_s)
        return is_from_child

    def demand_proof_slot(self, handheld: int, now_s: float) -> bool:
        """Add a demand on behalf of `handheld`. Return False while many of this cell's demands wait."""
        own_address, records = self._context.own_address, self._list_current_records(now_s)
        addresses = [record.address for record in records if record.parent == own_address]
        if len(addresses) >= _POLLED_COUNT_MAX or len(records) >= DEMAND_COUNT_MAX - _POLLED_COUNT_MAX:
            return False
        if handheld not in addresses:
            stamp = create_stamp(now_s)
            records.append(
                _Record(handheld, handheld, own_address, False, _PROOF_ITEM_BYTES, _POLL_GRANT_COUNT, stamp)
            )
        self._records.store_records(records)
        return True

    def _list_current_records(self, now_s: float) -> list[_Record]:
        records = self._records.read_records()
        return [record for record in records if compute_age_s(record.stamp, now_s) < _DEMAND_LIFETIME_S]

    def list_aged_demands(self, now_s: float) -> list[tuple[Demand, float]]:
        demands = []
        for _, address, parent, is_downward, size_bytes, _, stamp in self._records.read_records():
            footprint = None if is_downward else self._router.locations.get_footprint(address)
            demand = Demand(address, Location(parent, footprint or b""), is_downward, size_bytes)
            demands.append((demand, compute_age_s(stamp, now_s)))
        return demands

    def record_grants(self, grants: list[Grant], now_s: float) -> None:
        """Forget the demands that `grants` serve, but keep a child's own until its frame is heard."""
        own_address = self._context.own_address
        sizes = {grant.address: grant.size_bytes for grant in grants if grant.direction & Direction.UP}
        records = self._records.read_records()
        own_records = {record.child: record for record in records if record.child == record.address in sizes}
        for relay in sizes.keys() & self._router.tree.list_children(own_address):
            size_bytes = min(
                max(sizes[relay] - RELAY_OVERHEAD_BYTES - CONTROL_ALLOWANCE_BYTES, 0), _REGRANT_BYTES_MAX
            )
            record = own_records.get(relay) or _Record(
                relay, relay, own_address, False, 0, 0, create_stamp(now_s)
            )
            own_records[relay] = record._replace(size_bytes=size_bytes)
        records = [record for record in records if record.address not in sizes]
        records += [record._replace(grant_count=record.grant_count + 1) for record in own_records.values()]
        self._records.store_records(record for record in records if record.grant_count < _GRANT_COUNT_MAX)
