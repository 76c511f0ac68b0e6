"""Who is out, who is overdue, and the roll call."""

import pytest
from support.search import call_messenger, create_search, get_context
from support.simulation import call_node

from ridgemesh.core.errors import InputError
from ridgemesh.incident.accountability import Accountability
from ridgemesh.incident.callouts import answer_callout, list_answers
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.search import roll_calls
from ridgemesh.incident.search.people import PersonStatus, change_people, read_people, report_own_status
from ridgemesh.messaging.model import get_notice
from ridgemesh.messaging.store.conversations import list_urgent_messages

pytestmark = pytest.mark.slow

OVERDUE_AFTER_S = 300


@pytest.fixture
def simulation():
    simulation = create_search(handheld_count=4)
    yield simulation
    simulation.assert_promises_kept()


def change_person(coordinator, handheld, status, name=None):
    change_people(get_context(coordinator), [handheld.address], status and PersonStatus(status), name)
    coordinator.host.schedule_timer()


def read_states(simulation):
    """Return the second coordinator's states of the handhelds and of their team, and its overdue people."""
    accountability = Accountability(get_context(simulation.coordinators[1]), OVERDUE_AFTER_S, ())
    statuses = sorted(accountability.members, key=lambda status: status.member.call_sign)
    states = [status.state for status in statuses if status.state]
    names = [name for _, name, _ in accountability.list_overdue_people()]
    return states, accountability.list_teams()[0][0].state, names


def send_callout(simulation):
    day = simulation.coordinators[0]
    call_node(day, GroupService(day.node.messenger).send_group_message, None, "Search", is_callout=True)
    simulation.advance_time(60)


def test_only_a_deployed_person_becomes_overdue(simulation):
    day, (deployed, waiting, departed, unissued) = simulation.coordinators[0], simulation.handhelds
    simulation.crash_node(unissued)
    send_callout(simulation)
    for handheld, status in (deployed, "deployed"), (waiting, "signed_in"), (departed, "signed_out"):
        change_person(day, handheld, "signed_in", handheld.name.title())
        change_person(day, handheld, status)
    simulation.advance_time(OVERDUE_AFTER_S - 10)
    assert read_states(simulation)[1:] == ("active", [])
    simulation.advance_time(20)
    assert read_states(simulation) == (["overdue", *["inactive"] * 3], "overdue", ["Handheld0"])

    call_messenger(deployed, report_own_status, PersonStatus.RETURNING)
    simulation.advance_time(30)
    assert read_people(simulation.coordinators[1].store)[deployed.address].status == "returning"
    assert read_states(simulation)[1:] == ("active", [])
    change_person(day, deployed, "signed_out")
    simulation.advance_time(2 * OVERDUE_AFTER_S)
    assert read_states(simulation) == (["inactive"] * 4, "inactive", [])


def test_member_that_declined_a_callout_is_not_overdue(simulation):
    send_callout(simulation)
    for handheld, delay_s in zip(simulation.handhelds, (None, None, 900), strict=False):
        call_messenger(handheld, answer_callout, list_urgent_messages(handheld.store)[0], delay_s)
    simulation.advance_time(2 * OVERDUE_AFTER_S)
    assert read_states(simulation)[0] == ["inactive", "inactive", "overdue", "overdue"]


def test_sign_out_prevails_over_a_report_with_a_fast_clock_and_no_handheld_signs_itself_out(simulation):
    day, handheld = simulation.coordinators[0], simulation.handhelds[0]
    change_person(day, handheld, None, "Person1")
    handheld.host.utc_error_s = 86_400
    call_messenger(handheld, report_own_status, PersonStatus.DEPLOYED)
    simulation.advance_time(400)
    assert read_states(simulation)[2] == ["Person1"]
    with pytest.raises(InputError, match="still out"):
        change_person(day, handheld, None, "Person2")
    with pytest.raises(InputError, match="only as deployed or returning"):
        call_messenger(handheld, report_own_status, PersonStatus.SIGNED_OUT)
    change_person(day, handheld, "signed_out")
    simulation.advance_time(30)
    assert read_people(simulation.coordinators[1].store)[handheld.address].status == "signed_out"


def test_roll_call_reaches_those_who_are_signed_in_and_one_answer_ends_its_alarm(simulation):
    (day, night), (first, second, *others) = simulation.coordinators, simulation.handhelds
    with pytest.raises(InputError, match="nobody is signed in"):
        call_messenger(day, roll_calls.start_roll_call, None)
    for handheld in first, second:
        change_person(day, handheld, "deployed", handheld.name)
    for _ in range(2):
        call_messenger(day, roll_calls.start_roll_call, "key")
    simulation.advance_time(60)
    (roll_call,) = list_urgent_messages(first.store)
    call_messenger(first, roll_calls.answer_roll_call, roll_call)
    simulation.advance_time(60)

    assert [len(list_urgent_messages(node.store)) for node in (first, second, *others)] == [0, 1, 0, 0]
    answers = list_answers(get_context(night), get_notice(roll_call).notice_id)
    assert [(answer.address, answer.arrival_delay_s) for answer in answers] == [(first.address, 0)]
