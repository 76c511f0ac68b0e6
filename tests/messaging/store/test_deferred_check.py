"""A database that is in use before all of it has been checked."""

import math
import struct
from contextlib import closing

import pytest
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, Location, Notice, NoticeKind
from ridgemesh.messaging.store import damage, log_rows, positions
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import DamagedRowError, MessageStore
from ridgemesh.messaging.store.snapshot import has_damaged_snapshot
from ridgemesh.messaging.store.timeline import generate_timeline_rows
from ridgemesh.messaging.store.tracks import TrackReader
from ridgemesh.node.recovery import can_start_unchecked, prepare_database

PAGE_BYTES = 4096


def add_messages(store, contents):
    for content in contents:
        message_id = str(content).encode()[-32:].rjust(32, b"\0")[::-1]
        store.add_inbox_message(InboxMessage(0, message_id, bytes(16), content, 1, 1, False))


def write_altered_file(endpoint, path, original, altered):
    data = endpoint.database.serialize()
    assert original in data
    path.write_bytes(data.replace(original, altered))
    return path


def test_no_query_returns_an_altered_position_or_log_entry(tmp_path):
    network = MemberNetwork(2, overrides={1: {"role": Role.COORDINATOR}})
    sender, base = network.endpoints
    sender.messenger.send_message(COMMAND_RECIPIENT, Location(46.5, 7), network.now_s)
    network.advance_time(60)
    (message,), (log_row,) = base.store.list_inbox(), log_rows.list_rows(base.store, 0, 1)
    path = write_altered_file(base, tmp_path / "messages", struct.pack(">d", 46.5), struct.pack(">d", 47.5))
    path.write_bytes(path.read_bytes().replace(log_row.body, log_row.body[::-1]))
    with closing(open_database(path)) as database:
        store = MessageStore(database)
        for run_query in (
            store.list_inbox,
            lambda: store.find_inbox_id(message.sender, message.message_id),
            lambda: positions.list_newest_positions(store),
            lambda: positions.list_track(store, message.sender),
            lambda: positions.find_newest_location(store, message.sender),
            lambda: TrackReader(database, 0, math.inf).find_newest_point(message.sender),
            lambda: list(generate_timeline_rows(database, b"", 0, math.inf, True, True)),
            lambda: log_rows.list_rows(store, 0, 1),
            lambda: log_rows.list_bodies(store, [log_row.key]),
        ):
            with pytest.raises(DamagedRowError):
                run_query()


@pytest.mark.parametrize(("text", "expected_status"), [(b"Go left", "delivered"), (b"Go lift", "pending")])
def test_duplicate_is_proven_only_from_an_intact_row(
    tmp_path, network, sender, recipient, text, expected_status
):
    message = sender.send_message(recipient, "Go left")
    (tmp_path / "sender").write_bytes(sender.database.serialize())
    network.advance_time(60)
    write_altered_file(recipient, tmp_path / "recipient", b"Go left", text)
    for endpoint, name in (sender, "sender"), (recipient, "recipient"):
        endpoint.database = open_database(tmp_path / name)
        endpoint.restart_messenger()
    network.advance_time(600)
    assert sender.store.get_outbox_message(message.message_id).status == expected_status


def test_rows_that_a_start_needs_are_checked_before_it(tmp_path, monkeypatch, sender, recipient):
    monkeypatch.setattr(damage, "_UNDEFERRED_PAGE_COUNT_MAX", 0)
    monkeypatch.setattr(damage, "_CONVERSATION_COUNT_MAX", 0)
    sender.has_route = False
    plaintext = sender.store.get_plaintext(sender.send_message(recipient, "Do not climb").message_id)
    add_messages(
        sender.store, [Notice(NoticeKind.SOS, text="Rockfall"), *(f"text {i:03}" for i in range(300))]
    )
    for original, can_defer in (
        (b"text 000", True),
        (b"text 298", False),
        (b"Rockfall", False),
        (plaintext, False),
    ):
        altered = original[:-2] + bytes([original[-2] ^ 1]) + original[-1:]
        path = write_altered_file(sender, tmp_path / "messages", original, altered)
        assert can_start_unchecked(path) == can_defer, original
        assert has_damaged_snapshot(path)


def test_message_saved_after_a_long_unreadable_range_is_recovered(tmp_path, recipient):
    add_messages(recipient.store, [f"text {index:03}" for index in range(300)])
    data, path = recipient.database.serialize(), tmp_path / "messages"
    offset = data.index(b"text 150") // PAGE_BYTES * PAGE_BYTES
    path.write_bytes(data[:offset] + bytes(PAGE_BYTES) + data[offset + PAGE_BYTES :])
    with closing(open_database(path)) as database:
        add_messages(MessageStore(database), ["Found her"])
    assert prepare_database(path)
    with closing(open_database(path)) as database:
        assert MessageStore(database).list_inbox()[0].content == "Found her"


@pytest.mark.slow
def test_free_list_that_names_a_page_in_use_is_found_before_the_first_write(tmp_path, monkeypatch):
    monkeypatch.setattr(damage, "_UNDEFERRED_PAGE_COUNT_MAX", 0)
    with closing(open_database(path := tmp_path / "messages")) as database:
        add_messages(MessageStore(database), [f"text {index:03}" for index in range(900)])
        database.execute("DELETE FROM inbox WHERE row_id BETWEEN 300 AND 600")
        assert can_start_unchecked(path)
    data = bytearray(path.read_bytes())
    trunk_offset = (int.from_bytes(data[32:36]) - 1) * PAGE_BYTES
    struct.pack_into(">I", data, trunk_offset + 8, data.index(b"text 150") // PAGE_BYTES + 1)
    path.write_bytes(data)
    assert not can_start_unchecked(path)
    assert prepare_database(path) and can_start_unchecked(path)
    with closing(open_database(path)) as database:
        assert len(MessageStore(database).list_inbox(limit=900)) == 599
