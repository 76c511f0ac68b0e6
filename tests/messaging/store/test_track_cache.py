import sqlite3
from array import array
from contextlib import closing

import pytest

from ridgemesh.incident.track_index import TrackIndex
from ridgemesh.messaging.model import InboxMessage, Location
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.track_cache import InboxMark, TrackCache, read_inbox_mark
from ridgemesh.messaging.track_lines import HOUR_S, TrackChunk
from ridgemesh.messaging.track_report import TrackFix, create_track_report

START_S = 1_800_000_000
CHUNK = TrackChunk(b"a", START_S, 1, array("i", [0, 1, 2]))


@pytest.fixture
def store(tmp_path):
    with closing(open_database(tmp_path / "messages.sqlite")) as database:
        yield MessageStore(database)


def add_report(store, index):
    time_s = START_S + 1000 * index
    report = create_track_report(
        Location(46.5, 7.8 + index / 100), time_s, [TrackFix(time_s - 30, 46.5, 7.8)]
    )
    fields = bytes([index]) * 32, b"a" * 16, report, time_s, time_s, False
    with store.open_transaction():
        store.add_inbox_message(InboxMessage(0, *fields, is_to_command=True))


def read_contents(index):
    while index.read_rows(START_S + 10 * HOUR_S):
        pass
    return sorted(chunk._replace(version=0) for chunk in index.list_chunks(0))


def test_restored_index_continues_to_the_contents_of_a_new_one(store, tmp_path):
    cache, index = TrackCache(tmp_path / "tracks.sqlite"), TrackIndex(store, b"")
    for first in 1, 4:
        version = index.version
        for number in range(first, first + 3):
            add_report(store, number)
        read_contents(index)
        mark = read_inbox_mark(store, index.newest_row_id)
        assert cache.save_chunks(mark, index.list_chunks(version), 0, not version)
    add_report(store, 7)

    restored, (mark, chunks) = TrackIndex(store, b""), cache.load_chunks()
    assert mark == read_inbox_mark(store, 6)
    restored.restore_chunks(mark.row_id, chunks)
    assert read_contents(restored) == read_contents(TrackIndex(store, b"")) and len(chunks) == 2


def test_mark_changes_when_an_earlier_row_is_removed(store):
    for number in 1, 2, 3:
        add_report(store, number)
    mark = read_inbox_mark(store, 3)
    store.execute_statement("DELETE FROM inbox WHERE row_id = 1")
    assert read_inbox_mark(store, 3) != mark


@pytest.mark.parametrize("damage", ["removed", "overwritten", "altered"])
def test_damaged_cache_is_not_loaded_and_can_be_written_again(tmp_path, damage):
    cache = TrackCache(path := tmp_path / "tracks.sqlite")
    cache.save_chunks(InboxMark(1, ""), [CHUNK], 0, True)
    if damage == "altered":
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE chunks SET fixes = zeroblob(12)")
    else:
        path.unlink() if damage == "removed" else path.write_bytes(b"x" * 8192)
    cache.save_chunks(InboxMark(2, ""), [CHUNK._replace(address=b"b")], 0, False)
    assert cache.load_chunks() is None
    assert cache.save_chunks(InboxMark(3, ""), [CHUNK], 0, True)
    assert cache.load_chunks() == (InboxMark(3, ""), [CHUNK])
