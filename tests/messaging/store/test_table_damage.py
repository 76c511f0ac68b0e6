"""Damage to the tables other than the inbox and the outbox, and to rows that earlier releases saved."""

import struct
from contextlib import closing, suppress
from random import Random

import pytest
from support.api import send_request
from support.processes import provision_member, start_command, wait_until

from ridgemesh.core.errors import StorageError
from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import InboxMessage, Location, Notice, NoticeKind, TypedPayload
from ridgemesh.messaging.store import contacts, conversations
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.fanouts import StoredFanout, add_fanout, list_fanouts
from ridgemesh.messaging.store.groups import list_sent_messages
from ridgemesh.messaging.store.incidents import Incident, create_incident_record, list_incidents
from ridgemesh.messaging.store.logged_contacts import LoggedContact, list_logged_contacts, save_logged_contact
from ridgemesh.messaging.store.messages import (
    LOST_MESSAGE_COUNTER,
    EncodedMessage,
    LxmfAttempt,
    MessageStore,
    Peer,
)
from ridgemesh.messaging.store.positions import list_newest_positions
from ridgemesh.messaging.store.quota import charge_quota
from ridgemesh.messaging.store.versioned import merge_record, read_records
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.node.recovery import prepare_database

PAGE_BYTES = 4096
MEMBER, OUTSIDER = b"m" * 16, b"o" * 16
TIME_S = 1_800_000_000.25
TABLES = [
    "urgent_messages",
    "contacts",
    "conversations",
    "counters",
    "fanouts",
    "logged_contacts",
    "lxmf_attempts",
    "outsider_usage",
    "peers",
    "records",
    "sent_notices",
]


@pytest.fixture
def database():
    with closing(open_database(":memory:")) as database:
        store = MessageStore(database)
        for index, content in enumerate(["Fall", "Rockfall", "Clear", Location(46, 7), Location(47, 8)]):
            times_s = [TIME_S + index] * 2
            store.add_inbox_message(
                InboxMessage(0, bytes([index]) * 32, MEMBER, content, *times_s, index < 2)
            )
        conversations.dismiss_urgent_message(store, bytes(32))
        conversations.mark_read(store, MEMBER, 1)
        encoded = EncodedMessage(b"g" * 32, Notice(NoticeKind.GROUP, b"group1", "Muster"), TIME_S, False, b"")
        store.add_outbox_message(encoded, MEMBER, TIME_S + 600, False, None)
        add_fanout(store, b"group1", StoredFanout(b"record", [b"r" * 16], TIME_S, 600, 0))
        merge_record(
            store,
            create_incident_record(
                Incident(b"incident", "North gully", TIME_S, MEMBER, TIME_S + 9, MEMBER, None)
            ),
        )
        save_logged_contact(store, LoggedContact(b"l" * 16, TIME_S, TIME_S, 0))
        store.record_contact(MEMBER, TIME_S + 8, 0)
        store.save_peer(Peer(OUTSIDER, b"k" * 64, None, 5, TIME_S, 1, "Sheriff", 8))
        store.add_lxmf_attempt(LxmfAttempt(b"h" * 32, b"i" * 32, 1, 1))
        store.advance_counter("emission_time_s", int(TIME_S))
        merge_record(store, VersionedRecord(2, b"Hasty").write(1, "Sweep", b"writer", int(TIME_S)))
        charge_quota(store, OUTSIDER, "Hello", TIME_S, 2**40)
        yield database


def read_state(database):
    store = MessageStore(database)
    return (
        conversations.list_urgent_messages(store),
        conversations.list_conversations(store),
        conversations.list_unread_row_ids(store, MEMBER),
        contacts.list_last_receptions(store),
        contacts.list_last_confirmations(store),
        list_newest_positions(store),
        list_incidents(store),
        list_fanouts(store),
        read_records(store, 2),
        list_sent_messages(store, 10, 0),
        list_logged_contacts(store),
        store.get_peer(OUTSIDER),
        store.find_lxmf_attempt(b"h"),
        store.get_counter("emission_time_s"),
        database.execute("SELECT period, account, used_bytes FROM outsider_usage").fetchall(),
    )


def get_cell_offsets(database, table):
    """Return the file offsets of the rows of `table`, which has one page."""
    (number,) = database.execute("SELECT rootpage FROM sqlite_master WHERE name = ?", [table]).fetchone()
    start = (number - 1) * PAGE_BYTES
    return range(start + int.from_bytes(database.serialize()[start + 5 : start + 7]), start + PAGE_BYTES)


def find_value(database, table, value):
    return database.serialize().index(value, get_cell_offsets(database, table).start)


def write_damaged_file(database, directory, offset, mask):
    data = bytearray(database.serialize())
    data[offset] ^= mask
    for file in directory.iterdir():
        file.unlink()
    (path := directory / "messages").write_bytes(data)
    return path


def recover_database(path):
    prepare_database(path)
    return closing(open_database(path))


@pytest.mark.parametrize("table", TABLES)
def test_flipped_bit_in_a_value_is_corrected(tmp_path, database, table):
    offsets = get_cell_offsets(database, table)
    # A cell starts with its size and its row id, and ends with its values.
    for offset in [offsets[1]] if table == "urgent_messages" else [offsets[-1], offsets[-7], offsets[-14]]:
        path = write_damaged_file(database, tmp_path, offset, 1 << Random(offset).randrange(7))
        with recover_database(path) as recovered:
            assert read_state(recovered) == read_state(database), f"{offset=}"


@pytest.mark.parametrize("mask", [0x03, 0x10, 0xFF])
def test_damage_never_dismisses_an_urgent_message(tmp_path, database, mask):
    for offset in get_cell_offsets(database, "urgent_messages")[:7]:
        with recover_database(write_damaged_file(database, tmp_path, offset, mask)) as recovered:
            messages = conversations.list_urgent_messages(MessageStore(recovered))
        assert "Rockfall" in [message.content for message in messages], f"{offset=}"


def test_altered_group_message_is_reported_as_lost_and_not_sent(tmp_path, database):
    path = write_damaged_file(database, tmp_path, find_value(database, "fanouts", b"record"), 3)
    with recover_database(path) as recovered:
        store = MessageStore(recovered)
        assert (list_fanouts(store), store.get_counter(LOST_MESSAGE_COUNTER)) == ([], 1)


@pytest.mark.parametrize("index", [0, 9001, 16 * 2000 - 1])
def test_flipped_bit_in_a_long_list_of_recipients_is_corrected(tmp_path, database, index):
    data = Random(1).randbytes(16 * 2000)
    recipients = [data[start : start + 16] for start in range(0, len(data), 16)]
    add_fanout(MessageStore(database), b"group2", StoredFanout(b"record", recipients, TIME_S, 600, 0))
    offset = database.serialize().index(recipients[index // 16]) + index % 16
    with recover_database(write_damaged_file(database, tmp_path, offset, 1 << index % 8)) as recovered:
        assert list_fanouts(MessageStore(recovered)) == list_fanouts(MessageStore(database))


def test_running_node_answers_nothing_from_an_altered_summary(tmp_path, database):
    database.executescript("DELETE FROM fanouts; DELETE FROM outbox; DELETE FROM sent_notices")
    directory = provision_member(tmp_path / "base", "Base", 1)
    (directory / "state").mkdir(exist_ok=True)
    (path := directory / "state/messages.sqlite").write_bytes(database.serialize())
    with start_command("run", directory):
        wait_until(NodeClient(directory).is_running)
        for table, resource in (
            ("urgent_messages", "/urgent"),
            ("conversations", "/conversations"),
            ("logged_contacts", "/members"),
            ("contacts", "/positions"),
        ):
            assert send_request(directory, "GET", resource)[0] == 200
            with closing(open_database(path)) as writer:
                writer.execute(f"UPDATE {table} SET row_checksum = row_checksum + 1")
            status_code, response = send_request(directory, "GET", resource)
            assert status_code == 507 and table in response["error"]


def test_outsiders_row_that_is_altered_before_a_recovery_is_not_used(database):
    peer = MessageStore(database).get_peer(OUTSIDER)
    database.deserialize(database.serialize().replace(b"Sheriff", b"Sherifg"))
    store = MessageStore(database)
    assert store.get_peer(OUTSIDER) is None
    store.save_peer(peer)
    assert store.get_peer(OUTSIDER).display_name == "Sheriff"


def test_altered_attempt_does_not_turn_the_proof_of_a_part_into_that_of_the_message(database):
    store = MessageStore(database)
    assert store.find_lxmf_attempt(b"h").remaining_part_count == 1
    database.executescript(
        "DROP TRIGGER renew_lxmf_attempts_checksum; UPDATE lxmf_attempts SET remaining_part_count = 0"
    )
    assert store.find_lxmf_attempt(b"h") is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a start checks the counters")
def test_counter_that_is_altered_while_the_node_runs_is_not_used(database):
    value = int(TIME_S)
    database.deserialize(database.serialize().replace(value.to_bytes(4), (value + 1).to_bytes(4)))
    with suppress(StorageError):
        assert MessageStore(database).get_counter("emission_time_s") == value


def test_altered_incident_is_not_returned_before_a_recovery(database):
    data = database.serialize().replace(struct.pack(">d", TIME_S + 9), struct.pack(">d", TIME_S + 8))
    database.deserialize(data)
    with pytest.raises(StorageError, match="damaged"):
        list_incidents(MessageStore(database))


@pytest.fixture
def old_database():
    with closing(open_database(":memory:", 3)) as database:
        database.executemany(
            "INSERT INTO inbox (message_id, sender, text, lat, lon, altitude_m, accuracy_m, created_at_s,"
            " received_at_s, is_emergency, team) VALUES (?1, ?2, ?3, ?4, ?4, ?4, ?4, ?5, ?5, 0, ?6)",
            [(b"1" * 32, MEMBER, "Clear", None, TIME_S, "Alpha"), (b"2" * 32, OUTSIDER, None, 46.5, 5, None)],
        )
        yield database


@pytest.mark.parametrize("value", [MEMBER, struct.pack(">d", TIME_S), struct.pack(">d", 46.5)])
def test_migrated_row_is_never_shown_altered(tmp_path, old_database, value):
    with recover_database(write_damaged_file(old_database, tmp_path, 0, 0)) as migrated:
        expected = MessageStore(migrated).list_inbox()
        migrated.backup(old_database)
    path = write_damaged_file(old_database, tmp_path, find_value(old_database, "inbox", value) + 3, 1)
    with recover_database(path) as recovered:
        assert MessageStore(recovered).list_inbox() in (expected, expected[1:])


def test_text_that_is_not_utf_8_does_not_prevent_the_migration(tmp_path, old_database):
    path = write_damaged_file(old_database, tmp_path, find_value(old_database, "inbox", b"Alpha"), 0x80)
    with recover_database(path) as recovered:
        assert len(MessageStore(recovered).list_inbox()) == 2


def test_flipped_bit_in_a_payload_is_corrected(tmp_path, database):
    payload = TypedPayload(77, b"opaque track")
    MessageStore(database).add_inbox_message(
        InboxMessage(0, b"p" * 32, MEMBER, payload, TIME_S, TIME_S, False)
    )
    start = database.serialize().index(payload.data)
    for offset in start - 1, start, start + len(payload.data):  # The type, the data and the checksum.
        with recover_database(write_damaged_file(database, tmp_path, offset, 2)) as recovered:
            assert MessageStore(recovered).list_inbox()[0].content == payload
