import pytest
from support.frames import create_frame
from support.radio_context import FIRST_HANDHELD, FIRST_RELAY, create_context

from ridgemesh.radio.access.demands import DEMAND_COUNT_MAX, DemandTable
from ridgemesh.radio.frame import ControlType, encode_control
from ridgemesh.radio.link.acks import AckList
from ridgemesh.radio.routing.relay import RelayRouter
from ridgemesh.radio.wire.access_items import Direction, Grant, Request, encode_request
from ridgemesh.radio.wire.location import Location

GRANT = Grant(FIRST_HANDHELD, Direction.UP, 0, 100)


class Cell:
    def __init__(self):
        context = create_context(FIRST_RELAY)
        self.acks = AckList(context)
        self.table = DemandTable(context, RelayRouter(context, 0), self.acks)

    def receive_request(self, sender=FIRST_HANDHELD, backlog_bytes=80, relay=FIRST_RELAY, now_s=0):
        """Return whether the request is acknowledged."""
        body = encode_request(Request(Location(relay), backlog_bytes, False, False))
        frame = create_frame(sender, encode_control(ControlType.REQUEST, body), tag=sender.to_bytes(4))
        self.table.observe_frame(frame, now_s)
        return any(ack.frame_id == frame.frame_id for ack in self.acks.list_acks(None))

    def list_demands(self):
        return [(demand.address, demand.size_bytes) for demand, _ in self.table.list_aged_demands(0)]


def test_repeated_request_is_one_demand():
    cell = Cell()
    assert cell.receive_request() and cell.receive_request(backlog_bytes=120)
    assert cell.list_demands() == [(FIRST_HANDHELD, 120)]


@pytest.mark.parametrize("fields", [{"backlog_bytes": 0}, {"relay": FIRST_RELAY + 1}], ids=str)
def test_demand_ends_when_it_is_served_or_the_handheld_moves(fields):
    cell = Cell()
    cell.receive_request()
    cell.table.record_grants([GRANT], 0)
    cell.receive_request(**fields)
    assert cell.list_demands() == []


def test_unused_slot_is_demanded_again_a_limited_number_of_times():
    cell = Cell()
    cell.receive_request()
    cell.table.record_grants([GRANT], 0)
    assert cell.list_demands() == [(FIRST_HANDHELD, 80)]
    for _ in range(5):
        cell.table.record_grants([GRANT], 0)
    assert cell.list_demands() == []


@pytest.mark.parametrize("request_count", [DEMAND_COUNT_MAX, 2 * DEMAND_COUNT_MAX])
def test_full_table_acknowledges_only_the_demands_that_it_keeps(request_count):
    cell, senders = Cell(), range(FIRST_HANDHELD + 1, FIRST_HANDHELD + 1 + request_count)
    acknowledged = list(filter(cell.receive_request, senders))
    assert acknowledged == list(senders[:DEMAND_COUNT_MAX]) == list(dict(cell.list_demands()))
    assert cell.receive_request(now_s=600)
    assert cell.list_demands() == [(FIRST_HANDHELD, 80)]
