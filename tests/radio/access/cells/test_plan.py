import pytest
from hypothesis import given
from hypothesis import strategies as st

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.radio.access.cells.plan import (
    PLAN_BYTES_MAX,
    Appointment,
    RelayPlan,
    encode_relay_plan,
    parse_relay_plan,
)

VISIT = Appointment(7, 3.0, 6.0)
PLAN = RelayPlan(9, 1000, 15, 12.0, 3, 14, VISIT, (Appointment(8, 4.5, 7.5),), 4, 13, 2, 2, 0.75, 0.5, 0x8001)


def test_plan_with_one_child_takes_28_bytes():
    data = encode_relay_plan(PLAN)
    assert len(data) == 28 and parse_relay_plan(data) == PLAN


@given(st.binary(min_size=18, max_size=PLAN_BYTES_MAX + 4))
def test_any_bytes_are_refused_or_encoded_again_unchanged(data):
    try:
        plan = parse_relay_plan(data)
    except MalformedPacketError:
        return
    assert encode_relay_plan(plan) == data


@pytest.mark.parametrize(
    "plan",
    [
        RelayPlan(1, 0, 0, period_s=0.5),
        RelayPlan(1, 0, 0, 12, parent=3),
        PLAN._replace(children=(VISIT,) * 9),
    ],
)
def test_unusable_plan_is_refused(plan):
    with pytest.raises(MalformedPacketError):
        parse_relay_plan(encode_relay_plan(plan))


def test_next_visit_is_never_in_the_past():
    assert [PLAN.compute_next_visit_s(VISIT, time_s) for time_s in (1000, 1003, 1003.1)] == [1003, 1003, 1015]
