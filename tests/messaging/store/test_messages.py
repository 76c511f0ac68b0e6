from dataclasses import replace

import pytest

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.model import InboxMessage, Location
from ridgemesh.messaging.store.database import SCHEMA_VERSION, open_database
from ridgemesh.messaging.store.messages import MessageStore


def create_message(index, content="text"):
    return InboxMessage(0, index.to_bytes(32), bytes([index % 2]) * 16, content, 1, 2, False)


def test_saved_content_is_visible_to_a_second_connection(tmp_path):
    contents = ["", "12", "a\0b'; DROP TABLE inbox; --", Location(46.5, -121.25, 1800, 5)]
    database = open_database(tmp_path / "messages.db")
    for index, content in enumerate(contents):
        MessageStore(database).add_inbox_message(create_message(index, content))

    messages = MessageStore(open_database(tmp_path / "messages.db")).list_inbox(after_row_id=0)

    assert [message.content for message in messages] == contents
    assert database.execute("SELECT * FROM pragma_journal_mode, pragma_synchronous").fetchone() == ("wal", 2)


def test_pages_follow_row_ids_and_filters():
    store = MessageStore(open_database(":memory:"))
    for index in range(1, 11):
        store.add_inbox_message(create_message(index))

    def list_row_ids(**options):
        return [message.row_id for message in store.list_inbox(limit=3, **options)]

    assert list_row_ids() == [10, 9, 8]
    assert list_row_ids(before_row_id=8) == [7, 6, 5]
    assert list_row_ids(after_row_id=8) == [9, 10]


def test_full_disk_raises_and_keeps_saved_messages():
    database = open_database(":memory:")
    (page_count,) = database.execute("PRAGMA page_count").fetchone()
    database.execute(f"PRAGMA max_page_count={page_count + 4}")
    store, saved_messages = MessageStore(database), []
    with pytest.raises(StorageError, match="full"):
        for index in range(100):
            saved_messages.append(store.add_inbox_message(create_message(index, "x" * 4000)))
    assert saved_messages and store.list_inbox(after_row_id=0) == saved_messages


def test_first_schema_is_upgraded_with_its_messages(tmp_path):
    message = replace(create_message(1), row_id=1)
    open_database(tmp_path / "messages.db", schema_version=1).execute(
        "INSERT INTO inbox (message_id, sender, text, created_at_s, received_at_s, is_emergency)"
        " VALUES (?, ?, 'text', 1, 2, 0)",
        (message.message_id, message.sender),
    )
    database = open_database(tmp_path / "messages.db")
    assert database.execute("PRAGMA user_version").fetchone() == (SCHEMA_VERSION,)
    assert MessageStore(database).list_inbox() == [message]


def test_newer_schema_is_refused(tmp_path):
    open_database(tmp_path / "messages.db").execute(f"PRAGMA user_version={SCHEMA_VERSION + 1}")
    with pytest.raises(InputError, match="schema version"):
        open_database(tmp_path / "messages.db")


def test_corrupt_file_is_reported_and_not_replaced(tmp_path):
    path = tmp_path / "messages.db"
    path.write_bytes(b"corrupt" * 1000)
    with pytest.raises(StorageError, match="not a database"):
        open_database(path)
    assert path.read_bytes() == b"corrupt" * 1000
