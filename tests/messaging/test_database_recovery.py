"""The start-up check of a database with a damaged page."""

from contextlib import closing

import pytest

from ridgemesh.core.errors import StorageError
from ridgemesh.messaging import conversations
from ridgemesh.messaging.database import open_database
from ridgemesh.messaging.recovery import prepare_database
from ridgemesh.messaging.store import RECOVERY_COUNTER, MessageStore

PAGE_BYTES = 4096
MESSAGE_COUNT = 60
PAGE_ROW_COUNT_MAX = 14


def test_any_zeroed_page_leaves_a_working_database_and_the_damaged_file(tmp_path, network, sender, recipient):
    for index in range(MESSAGE_COUNT):
        sender.send_message(recipient, f"{index} {'segment clear ' * 16}", is_emergency=index < 2)
    recipient.send_message(sender, "Copy")
    network.advance_time(600)
    expected_messages = recipient.store.list_inbox()
    conversations.mark_read(recipient.store, sender.identity.address, MESSAGE_COUNT)
    conversations.dismiss_urgent_message(recipient.store, expected_messages[-1].message_id)
    data = recipient.database.serialize()
    root_pages = dict(recipient.database.execute("SELECT rootpage, name FROM sqlite_master"))

    for page_number, offset in enumerate(range(0, len(data), PAGE_BYTES), 1):
        path, root_name = tmp_path / str(page_number), root_pages.get(page_number)
        damaged_data = data[:offset] + bytes(PAGE_BYTES) + data[offset + PAGE_BYTES :]
        path.write_bytes(damaged_data)
        try:
            damaged_path = prepare_database(path)
        except StorageError as error:
            assert page_number == 1 or b"CREATE" in data[offset : offset + PAGE_BYTES]
            assert "restore a backup" in str(error) and path.read_bytes() == damaged_data
            continue
        assert (damaged_path or path).read_bytes() == damaged_data  # A free page needs no recovery.
        with closing(open_database(path)) as database:
            store = MessageStore(database)
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert store.get_counter(RECOVERY_COUNTER) == bool(damaged_path)
            missing = set(expected_messages) - set(store.list_inbox())
            assert len(missing) <= {"inbox": MESSAGE_COUNT, None: PAGE_ROW_COUNT_MAX}.get(root_name, 0)
            assert len(store.list_outbox()) == (root_name != "outbox")
            assert root_name == "contacts" or conversations.count_unread_messages(store) == 0
            assert root_name == "urgent_messages" or len(conversations.list_urgent_messages(store)) <= 1


def test_file_that_is_no_database_is_refused_and_unchanged(tmp_path):
    path = tmp_path / "messages"
    path.write_bytes(b"corrupt" * 1000)
    with pytest.raises(StorageError, match="not a database; restore a backup"):
        prepare_database(path)
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"corrupt" * 1000]
