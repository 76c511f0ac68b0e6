"""Release 0.2.0 saved the whole text of an SOS as a second row if a truncated copy had arrived first."""

from contextlib import closing

import pytest

from ridgemesh.messaging.model import get_notice
from ridgemesh.messaging.store.conversations import count_unread_messages, list_conversations
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.positions import list_newest_positions
from ridgemesh.node.recovery import prepare_database

SENDER, OTHER_SENDER = b"a" * 16, b"b" * 16


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize(("is_first_shared", "is_last_shared"), [(1, 1), (1, 0), (0, 1)])
def test_copies_of_an_sos_become_one_row(tmp_path, is_damaged, is_first_shared, is_last_shared):
    path = tmp_path / "messages"
    with closing(open_database(path, 5)) as database:
        database.executemany(
            "INSERT INTO inbox (message_id, sender, text, received_at_s, is_to_command, notice_kind,"
            " notice_id, created_at_s, is_emergency, lat, lon, altitude_m, accuracy_m)"
            " VALUES (?, ?, ?, ?, ?, 'sos', x'010203040506', 1, 1, 46, 7, 0, 0)",
            [
                (b"1" * 32, OTHER_SENDER, "Fall", 5, 1),
                (b"2" * 32, SENDER, "Fall", 10, is_first_shared),
                (b"3" * 32, SENDER, "Fall in", 20, is_first_shared and is_last_shared),
                (b"4" * 32, SENDER, "Fall in the gully", 30, is_last_shared),
            ],
        )
    if is_damaged:
        path.write_bytes(bytes(100) + path.read_bytes()[100:])
    assert bool(prepare_database(path)) == is_damaged
    with closing(open_database(path)) as database:
        store = MessageStore(database)
        assert [get_notice(message).text for message in store.list_inbox()] == ["Fall in the gully", "Fall"]
        message, other = store.list_inbox()
        assert (message.received_at_s, message.is_to_command) == (10, True)
        assert message.message_id == (b"4" if is_last_shared else b"2") * 32
        assert list_conversations(store) == [(SENDER, True, 1, message), (OTHER_SENDER, True, 1, other)]
        assert (count_unread_messages(store), len(list_newest_positions(store))) == (2, 2)
    assert prepare_database(path) is None
