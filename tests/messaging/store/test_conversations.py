"""Paging of conversations, and dismissal of urgent messages."""

import pytest
from support.simulation import create_simulation

from ridgemesh.core.errors import NotFoundError
from ridgemesh.messaging.store.conversations import dismiss_urgent_message, list_conversations


def test_excluded_peer_leaves_no_empty_page():
    simulation = create_simulation(startup_s=1)
    (base,), (older, newer) = simulation.coordinators, simulation.handhelds
    for handheld in older, newer:
        base.send_text(handheld.address, "Radio check")
        simulation.advance_time(5)
    page = list_conversations(base.store, limit=1, excluded_peer=newer.address)
    assert [conversation.peer for conversation in page] == [older.address]


def test_dismissal_of_an_unknown_message_is_refused():
    with pytest.raises(NotFoundError):
        dismiss_urgent_message(create_simulation(startup_s=1).coordinators[0].store, bytes(16))
