"""Damage to the write-ahead log, the header and the pages above the rows."""

import errno
import os
import sqlite3
from contextlib import closing
from pathlib import Path
from random import Random

import pytest

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.messaging.model import InboxMessage
from ridgemesh.messaging.store.database import SCHEMA_VERSION, open_database
from ridgemesh.messaging.store.messages import RECOVERY_COUNTER, EncodedMessage, MessageStore
from ridgemesh.messaging.store.snapshot import has_damaged_snapshot, open_current_snapshot
from ridgemesh.node.recovery import can_start_unchecked, prepare_database

PAGE_BYTES = 4096
FRAME_BYTES = 24 + PAGE_BYTES
TEXTS = [f"Order {index}" for index in range(3)]


def add_texts(database, texts):
    store = MessageStore(database)
    for text in texts:
        store.add_inbox_message(InboxMessage(0, Random(text).randbytes(32), bytes(16), text, 1, 1, False))


def write_files(path, files):
    for file in path.parent.iterdir():
        file.unlink()
    for suffix, data in files.items():
        Path(f"{path}{suffix}").write_bytes(data)


def start_on_file(path):
    """Return the texts in the inbox, and the count of recoveries."""
    can_start_unchecked(path)
    prepare_database(path)
    with closing(open_database(path)) as database:
        store = MessageStore(database)
        store.advance_counter("start_count", 1)
        messages = store.list_inbox(after_row_id=0, limit=1000)
        return [message.content for message in messages], store.get_counter(RECOVERY_COUNTER)


def flip_bit(data, offset, bit=0):
    return data[:offset] + bytes([data[offset] ^ 1 << bit]) + data[offset + 1 :]


def erase_bytes(data, offset, size_bytes):
    return data[:offset] + bytes(size_bytes) + data[offset + size_bytes :]


@pytest.fixture
def path(tmp_path):
    return tmp_path / "messages"


@pytest.fixture
def files(path):
    """What a killed node leaves: `TEXTS` are only in the log, in one commit each."""
    open_database(path).close()
    with closing(open_database(path)) as database:
        add_texts(database, TEXTS)
        return {suffix: Path(f"{path}{suffix}").read_bytes() for suffix in ("", "-wal", "-shm")}


@pytest.mark.parametrize("sample_count", [12, pytest.param(200, marks=pytest.mark.slow)])
def test_flipped_bit_in_the_log_loses_no_commit(path, files, sample_count):
    log, random = files["-wal"], Random(1)
    starts = range(32, len(log), FRAME_BYTES)
    offsets = [*range(32), *(start + offset for start in starts for offset in [*range(32), 2000])]
    for offset in [len(log) - 2000, *random.sample(offsets, sample_count)]:
        damaged_log = flip_bit(log, offset, random.randrange(8))
        write_files(path, {"": files[""], "-wal": damaged_log})
        assert start_on_file(path) == (TEXTS, 1), f"{offset=}"
        assert Path(f"{path}.damaged-1-wal").read_bytes() == damaged_log


def test_incomplete_last_commit_is_damage_only_if_it_was_synced(path, files):
    for log in files["-wal"][:-1000], erase_bytes(files["-wal"], len(files["-wal"]) - 512, 512):
        write_files(path, {"": files[""], "-wal": log})
        assert start_on_file(path) == (TEXTS[:-1], 0)
        write_files(path, files | {"-wal": log})
        assert start_on_file(path) == (TEXTS, 1)


def test_lost_log_is_reported_if_the_shared_index_shows_its_commits(path, files):
    for log in {}, {"-wal": b""}, {"-wal": bytes(len(files["-wal"]))}:
        write_files(path, {"": files[""], "-shm": files["-shm"]} | log)
        assert start_on_file(path) == ([], 1)


def test_lost_log_is_no_damage_after_a_checkpoint(path):
    with closing(open_database(path)) as database:
        add_texts(database, TEXTS)
        database.execute("PRAGMA wal_checkpoint")
        files = {suffix: Path(f"{path}{suffix}").read_bytes() for suffix in ("", "-shm")}
    write_files(path, files)
    assert start_on_file(path) == (TEXTS, 0)


def test_frames_of_an_earlier_log_and_of_a_rollback_are_no_damage(path):
    with closing(open_database(path)) as database:
        add_texts(database, TEXTS[:1])
        for should_restart in True, False:
            database.execute("BEGIN")
            add_texts(database, [f"{index:4000}" for index in range(300 if should_restart else 200)])
            database.execute("ROLLBACK")
            if should_restart:
                database.execute("PRAGMA wal_checkpoint(RESTART)")
        add_texts(database, TEXTS[1:])
        files = {suffix: Path(f"{path}{suffix}").read_bytes() for suffix in ("", "-wal", "-shm")}
    write_files(path, files)
    assert start_on_file(path) == (TEXTS, 0)


def test_export_leaves_a_damaged_log_for_the_recovery(path, files):
    write_files(path, files | {"-wal": flip_bit(files["-wal"], 2000)})
    with pytest.raises(InputError, match="is damaged"), open_current_snapshot(path):
        pass
    assert start_on_file(path) == (TEXTS, 1)


@pytest.mark.parametrize("rename_count", range(5))
def test_crash_between_the_renames_of_a_recovery_loses_nothing(path, files, monkeypatch, rename_count):
    write_files(path, files | {"-wal": flip_bit(files["-wal"], 2000)})
    renames = [os.rename] * rename_count

    def rename_file(*paths):
        if not renames:
            raise KeyboardInterrupt
        renames.pop()(*paths)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "rename", rename_file)
        patch.setattr(os, "replace", rename_file)
        prepare_database(path)
    assert start_on_file(path) == (TEXTS, 1)


def test_empty_or_missing_file_is_reported_and_its_log_is_read(path, files):
    for remaining_files, expected in (
        (files | {"": b""}, (TEXTS, 1)),
        ({"-wal": files["-wal"]}, (TEXTS, 1)),
        ({"": b""}, ([], 1)),
        ({}, ([], 0)),
    ):
        write_files(path, remaining_files)
        assert start_on_file(path) == expected


@pytest.mark.parametrize(("suffix", "bad_offset"), [("", 0), ("", 2048), ("-wal", 0), ("-wal", 10_000)])
def test_unreadable_sector_loses_no_other_row(path, files, monkeypatch, suffix, bad_offset):
    write_files(path, files)
    inode, read_bytes = os.stat(f"{path}{suffix}").st_ino, os.pread

    def read_with_fault(descriptor, size_bytes, offset):
        if os.fstat(descriptor).st_ino == inode and offset <= bad_offset < offset + size_bytes:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(descriptor, size_bytes, offset)

    monkeypatch.setattr(os, "pread", read_with_fault)
    assert start_on_file(path) == (TEXTS, 1)


@pytest.mark.parametrize("offsets", [(16, 18, 20, 63), pytest.param(range(100), marks=pytest.mark.slow)])
def test_flipped_bit_in_the_header_leaves_a_writable_database_with_every_row(path, offsets):
    texts = [*TEXTS, "x" * 4096]
    with closing(open_database(path)) as database:
        add_texts(database, texts)
    data = path.read_bytes()
    for offset in offsets:
        for bit in 0, 4:
            write_files(path, {"": flip_bit(data, offset, bit)})
            assert start_on_file(path)[0] == texts, f"{offset=} {bit=}"


def test_later_release_is_refused_even_with_a_damaged_log(path):
    with closing(open_database(path)) as database:
        database.executescript(f"CREATE TABLE later (value); PRAGMA user_version={SCHEMA_VERSION ^ 64}")
        add_texts(database, TEXTS)
        data, log = path.read_bytes(), Path(f"{path}-wal").read_bytes()
    for actual_log in log, flip_bit(log, len(log) - 2000):
        write_files(path, {"": data, "-wal": actual_log})
        with pytest.raises(InputError, match="schema version"):
            prepare_database(path)


def test_rows_survive_the_pages_above_them_and_the_header_of_their_own(path):
    texts = [f"text {index:03}" for index in range(100)]
    with closing(open_database(":memory:")) as database:
        add_texts(database, texts)
        data = database.serialize()
        (root_number,) = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE name = 'inbox'"
        ).fetchone()
    for offset, size_bytes in (
        (0, PAGE_BYTES),
        (data.index(b"CREATE TABLE inbox"), PAGE_BYTES),
        ((root_number - 1) * PAGE_BYTES, PAGE_BYTES),
        (data.index(b"text 050"), 32),
    ):
        write_files(path, {"": erase_bytes(data, offset // PAGE_BYTES * PAGE_BYTES, size_bytes)})
        assert start_on_file(path) == (texts, 1), f"{offset=}"


@pytest.mark.slow
@pytest.mark.parametrize("key", [b"i" * 32, b"pending"])
def test_index_of_a_large_file_is_compared_with_its_table(path, key):
    with closing(open_database(path)) as database:
        encoded = EncodedMessage(b"i" * 32, "Segment 3 clear", 1, False, b"")
        message = MessageStore(database).add_outbox_message(encoded, bytes(16), 2, False, None)
        database.executescript("CREATE TABLE filler (value); INSERT INTO filler VALUES (zeroblob(17000000))")
        name = "outbox_by_status" if key == b"pending" else "sqlite_autoindex_outbox_1"
        (root_number,) = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE name = ?", [name]
        ).fetchone()
    data = path.read_bytes()
    path.write_bytes(flip_bit(data, data.index(key, (root_number - 1) * PAGE_BYTES)))
    assert has_damaged_snapshot(path) and prepare_database(path)
    with closing(open_database(path)) as database:
        assert MessageStore(database).list_outbox() == [message]


def test_commit_whose_sync_fails_is_not_applied_at_the_next_start(path):
    """The cursor does what SQLite does then: it writes the frames, and leaves the shared index as it was."""

    class FailingCursor(sqlite3.Cursor):
        def execute(self, *arguments):
            index_path = Path(f"{path}-shm")
            index = index_path.read_bytes()
            with closing(open_database(path)) as writer:
                writer.execute(*arguments).fetchall()
            with index_path.open("r+b") as file:
                file.write(index)
            error = sqlite3.OperationalError("disk I/O error")
            error.sqlite_errorcode = sqlite3.SQLITE_IOERR_FSYNC
            raise error

    with closing(open_database(path)) as database:
        add_texts(database, TEXTS)
        store = MessageStore(database)
        store._cursor = database.cursor(FailingCursor)
        with pytest.raises(StorageError):
            store.add_inbox_message(InboxMessage(0, bytes(32), bytes(16), "Refused", 1, 1, False))
        files = {suffix: Path(f"{path}{suffix}").read_bytes() for suffix in ("", "-wal")}
    write_files(path, files)
    assert start_on_file(path) == (TEXTS, 0)
