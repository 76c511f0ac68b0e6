"""The checker notices each planted fault in a track report or a shape."""

from dataclasses import replace
from random import Random

import pytest
from support.search import assign_shape, call_messenger, create_search, create_segment, get_context
from support.tracks import Walker

from ridgemesh.incident.search.shapes import add_shapes
from ridgemesh.messaging.model import EventKind, MessageEvent, MessageStatus
from ridgemesh.testbed.checker.messages import list_mailboxes

pytestmark = pytest.mark.slow


@pytest.fixture
def simulation():
    simulation = create_search(handheld_count=1)
    simulation.walker = Walker(simulation, simulation.handhelds[0].host, 60)
    add_shapes(get_context(simulation.coordinators[0]), [create_segment("A", Random(1))], False)
    call_messenger(simulation.coordinators[0], assign_shape, "A", "Team 0")
    simulation.advance_time(200)
    simulation.assert_promises_kept()
    return simulation


def assert_violation(simulation, expected_text):
    assert expected_text in str(simulation.create_report()["violations"])


@pytest.mark.parametrize(
    ("role", "statement", "expected_text"),
    [
        ("handhelds", "DELETE FROM inbox", "its signer has not saved it"),
        ("coordinators", "DELETE FROM inbox", "is in the inbox 0 times"),
        ("handhelds", "DELETE FROM outbox", "is missing from the outbox"),
        ("coordinators", "DELETE FROM outbox", "is not in its sender's outbox"),
    ],
)
def test_lost_row_is_a_violation(simulation, role, statement, expected_text):
    getattr(simulation, role)[0].store.execute_statement(statement)
    assert_violation(simulation, expected_text)


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"signature": bytes(48)}, "without the recipient's signature"),
        ({"content": "other"}, "altered content"),
        ({"recipient": bytes(range(16))}, "wrong recipient"),
        ({"status": MessageStatus.PENDING}, "its reported outcomes are"),
    ],
)
def test_altered_message_is_a_violation(simulation, monkeypatch, changes, expected_text):
    def list_altered_mailboxes(store):
        inbox, outbox = list_mailboxes(store)
        return inbox, [replace(message, **changes) for message in outbox]

    monkeypatch.setattr("ridgemesh.testbed.sim.simulator.list_mailboxes", list_altered_mailboxes)
    assert_violation(simulation, expected_text)


def test_second_showing_is_a_violation(simulation):
    event = MessageEvent(EventKind.SHOWN, simulation.handhelds[0].store.list_inbox()[0])
    simulation.runner.recorder.record_message_event("handheld0", event)
    assert_violation(simulation, "was shown twice")


def test_fix_that_is_off_by_more_than_its_stated_error_is_a_violation(simulation):
    fix = simulation.walker.fixes[1]
    simulation.runner.recorder.unscripted.record_fix("handheld0", fix._replace(lat=fix.lat + 1e-4))
    assert_violation(simulation, "that handheld0 did not have")
