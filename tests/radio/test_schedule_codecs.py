from contextlib import suppress
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from ridgemesh.radio.schedule import items
from ridgemesh.radio.schedule.cycle import Cycle
from ridgemesh.radio.schedule.footprint import TreeFootprint
from ridgemesh.radio.schedule.gateway import GatewayTables
from ridgemesh.radio.schedule.items import Demand, Grant, Request, SlotKind
from ridgemesh.radio.schedule.survey import (
    MARGIN_DB_MAX,
    Survey,
    SurveyTable,
    encode_survey,
    encode_surveys,
    parse_surveys,
)

from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.radio.clock import MeshClock

seeded = settings(derandomize=True, deadline=None, max_examples=60)
addresses = st.integers(1, 8191)
sizes = st.integers(0, 500).map(items.round_size_bytes)
mesh_times = st.floats(0, 1e7)
links = st.lists(st.integers(0, 0xFFFF), max_size=18).map(tuple)


@seeded
@given(
    st.builds(
        Request,
        sizes,
        st.integers(0, items.TREE_ID_MODULUS - 1),
        st.integers(0, items.ALL_PROOF_FRAMES),
        st.integers(0, 8191),
        sizes,
    )
)
def test_request_round_trips(slot_request):
    assert items.parse_request(items.encode_request(slot_request)) == slot_request


@seeded
@given(st.lists(st.builds(Demand, addresses, st.integers(0, items.MISSING_PROOF_DEPTH), sizes), max_size=5))
def test_demands_round_trip(demands):
    assert items.parse_demands(items.encode_timestamp(0, 0) + items.encode_demands(demands)) == demands


@seeded
@given(
    addresses,
    st.sampled_from([SlotKind.UP, SlotKind.DOWN, SlotKind.LOCAL]),
    mesh_times,
    st.floats(0, 100),
    sizes,
)
def test_grant_round_trips_at_any_mesh_time(address, kind, mesh_time_s, delay_s, size_bytes):
    grant = Grant(address, kind, mesh_time_s + delay_s, size_bytes)
    body = items.encode_timestamp(mesh_time_s, 0) + items.encode_grants([grant])
    expected = grant._replace(start_s=pytest.approx(grant.start_s, abs=0.0051))
    assert items.parse_grants(body, mesh_time_s) == [expected]


@seeded
@given(mesh_times, st.floats(-0.4, 0.2), st.integers(0, 3))
def test_timestamp_never_advances_a_clock_past_its_sender(mesh_time_s, lead_s, proof_frame_count):
    (timestamp,) = items.encode_timestamp(mesh_time_s + 1 + lead_s, proof_frame_count)
    assert items.parse_proof_frame_count(timestamp) == proof_frame_count
    assert lead_s - 0.0101 <= items.compute_clock_lead_s(timestamp, mesh_time_s + 1) <= max(0, lead_s) + 1e-6


@seeded
@given(st.lists(st.builds(Survey, addresses, addresses, st.integers(0, MARGIN_DB_MAX), links), max_size=4))
def test_surveys_round_trip(surveys):
    assert list(parse_surveys(b"".join(map(encode_survey, surveys)))) == surveys


@seeded
@given(st.binary(max_size=80))
def test_parsers_accept_arbitrary_bytes(data):
    assert (items.parse_request(data) is None) == (len(data) not in (2, 3, 4, 5))
    assert len(items.parse_demands(data)) <= len(data) // items.DEMAND_BYTES
    assert len(items.parse_grants(data, 0)) <= len(data) // items.GRANT_BYTES
    table = SurveyTable(1, Arena(8000))
    for survey in parse_surveys(data):
        table.put_survey(survey, is_handheld=survey.address % 2 == 0)
        assert table.get_survey(survey.address)[:3] == survey[:3]


@seeded
@given(
    st.integers(0, 2),
    st.integers(0, 70),
    st.integers(0, 200).flatmap(lambda size: st.binary(min_size=size, max_size=size)),
)
def test_gateway_exchange_accepts_or_rejects_arbitrary_bytes(message_type, index_count, body):
    clock = MeshClock(Random(1), False, 0)
    tables = GatewayTables(1, None, Arena(16000), Cycle(RadioParameters()), clock)
    tables.relays.tree = TreeFootprint(2**64 - 1, 2**64 - 1)
    with suppress(MalformedPacketError):
        header = clock.timebase_id + bytes(8) + bytes([message_type, index_count])
        tables.schedule_exchange.receive_message(2, header + body, 0)
    assert {slot.gateway for slot in tables.calendar.report_slots.read_records()} <= {2}


def test_surveys_that_form_a_loop_give_no_path():
    table = SurveyTable(1, Arena(8000))
    for address, parent in ((2, 1), (3, 2), (4, 5), (5, 4)):
        table.put_survey(Survey(address, parent, 10, ()), is_handheld=False)
    assert [table.get_path(address) for address in (3, 4, 6)] == [[1, 2, 3], [], []]


def test_assumed_surveys_of_one_parent_take_two_bytes_each():
    surveys = [Survey(2, 1, 12, (70,)), *(Survey(address, 2, 0, ()) for address in range(10, 30))]
    payload = encode_surveys(surveys)
    assert (len(payload), list(parse_surveys(payload))) == (8 + 6 + 2 * 20, surveys)
