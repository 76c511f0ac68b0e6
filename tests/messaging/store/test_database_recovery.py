"""The start-up check of a damaged database."""

import struct
from contextlib import closing
from random import Random

import pytest
from support.messaging import MemberNetwork

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.log_entries import parse_entry
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store import conversations
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import DAMAGED_TEXT_PREFIX, RECOVERY_COUNTER, MessageStore
from ridgemesh.node.recovery import prepare_database

PAGE_BYTES = 4096
MESSAGE_COUNT = 60
BLOCK_ROW_COUNT_MAX = 14


@pytest.mark.slow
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
        damaged_path = prepare_database(path)
        assert (damaged_path or path).read_bytes() == damaged_data  # A free page needs no recovery.
        with closing(open_database(path)) as database:
            store = MessageStore(database)
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert store.get_counter(RECOVERY_COUNTER) == bool(damaged_path)
            if page_number == 1 or b"CREATE" in data[offset : offset + PAGE_BYTES]:
                continue  # Without the schema, no row can be found.
            missing = set(expected_messages) - set(store.list_inbox())
            assert len(missing) <= {"inbox": MESSAGE_COUNT, None: BLOCK_ROW_COUNT_MAX}.get(root_name, 0)
            assert len(store.list_outbox()) == (root_name != "outbox")
            assert store.get_counter("lost_outbox_messages") == (root_name == "outbox")
            assert root_name == "conversations" or conversations.count_unread_messages(store) == 0
            assert root_name == "urgent_messages" or len(conversations.list_urgent_messages(store)) <= 1


def test_file_that_is_no_database_is_kept_and_replaced(tmp_path):
    path = tmp_path / "messages"
    path.write_bytes(b"corrupt" * 1000)
    assert prepare_database(path).read_bytes() == b"corrupt" * 1000
    with closing(open_database(path)) as database:
        assert MessageStore(database).get_counter(RECOVERY_COUNTER) == 1


@pytest.fixture
def data(network, sender, recipient):
    """The recipient's database, with 10 received messages, a delivered one and three pending ones."""
    for index in range(5):
        sender.send_message(recipient, f"received {index}")
        sender.send_message(recipient, Location(46, 7 + index))
    recipient.send_message(sender, "delivered")
    network.advance_time(300)
    recipient.has_route = False
    recipient.send_message(sender, "unsent")
    recipient.send_message(sender, Location(46, 7))
    recipient.messenger.send_message(bytes(16), "to an outsider", network.now_s)
    return recipient.database.serialize()


def restart_from_file(endpoint, path, data):
    path.write_bytes(data)
    prepare_database(path)
    endpoint.database = open_database(path)
    endpoint.restart_messenger()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("original", "altered"),
    [
        (b"received 4", b"\xf2eceived 4"),
        (b"unsent", b"\xf5nsent"),
        (b"received_at_s REAL NOT", b"received_at_r REAL NOT"),
        (b"CREATE TABLE outbox", b"CREATE TABLD outbox"),
    ],
)
def test_flipped_bit_in_a_text_or_the_schema_loses_no_message(
    tmp_path, network, sender, recipient, data, original, altered
):
    restart_from_file(recipient, tmp_path / "messages", data.replace(original, altered))
    recipient.has_route = True
    network.advance_time(60)
    assert len(recipient.store.list_inbox()) == 10 and len(recipient.store.list_outbox()) == 4
    assert "unsent" in sender.list_event_contents("shown")
    assert recipient.messenger.get_status(network.now_s)[RECOVERY_COUNTER] == 1


def test_altered_texts_are_marked_once_and_a_pending_one_is_sent_as_written(
    tmp_path, network, sender, recipient, data
):
    for original, altered in (b"received 4", b"received 5"), (b"unsent", b"unsemt"):
        data = data.replace(original, altered)
    restart_from_file(recipient, tmp_path / "messages", data)
    recipient.has_route = True
    network.advance_time(60)
    contents = [message.content for message in recipient.store.list_inbox() + recipient.store.list_outbox()]
    assert [text for text in contents if DAMAGED_TEXT_PREFIX in str(text)] == [
        f"{DAMAGED_TEXT_PREFIX}received 5",
        f"{DAMAGED_TEXT_PREFIX}unsemt",
    ]
    assert "unsent" in sender.list_event_contents("shown")
    recipient.database.close()
    assert prepare_database(tmp_path / "messages") is None


@pytest.mark.parametrize("text", ["Go left", f"Go left {Random(1).randbytes(500).hex()}"], ids=len)
def test_retry_restores_an_altered_text_before_it_is_proven(tmp_path, network, sender, recipient, text):
    message = sender.send_message(recipient, text)
    pending_data = sender.database.serialize()
    network.advance_time(60)
    altered_data = recipient.database.serialize().replace(b"Go left", b"Go lift")
    restart_from_file(recipient, tmp_path / "recipient", altered_data)
    restart_from_file(sender, tmp_path / "sender", pending_data)
    network.advance_time(600)
    assert sender.store.get_outbox_message(message.message_id).status == "delivered"
    assert [message.content for message in recipient.store.list_inbox()] == [text]


def test_altered_text_to_command_is_restored_from_the_log(tmp_path):
    network = MemberNetwork(2, overrides={1: {"role": Role.COORDINATOR}})
    sender, base = network.endpoints
    sender.messenger.send_message(COMMAND_RECIPIENT, "Go left", network.now_s)
    network.advance_time(60)
    base.database.execute("UPDATE inbox SET text = 'Go lift'")
    (path := tmp_path / "messages").write_bytes(base.database.serialize())
    assert prepare_database(path, base.identity.address, base.messenger.context.roster)
    with closing(open_database(path)) as database:
        assert [message.content for message in MessageStore(database).list_inbox()] == ["Go left"]


def test_altered_position_is_removed(tmp_path, network, sender, recipient):
    for lat in 46.25, 46.5:
        sender.send_message(recipient, Location(lat, -0.0, 1200, 5))
        network.advance_time(60)
    data = recipient.database.serialize().replace(struct.pack(">d", 46.5), struct.pack(">d", 47.5))
    restart_from_file(recipient, tmp_path / "messages", data)
    assert [message.content.lat for message in recipient.store.list_inbox()] == [46.25]


def test_altered_log_entry_is_not_replicated(tmp_path):
    network = MemberNetwork(2, overrides={1: {"role": Role.COORDINATOR}})
    sender, base = network.endpoints
    for text in "Segment 3 clear", "Do not climb to the summit":
        sender.messenger.send_message(COMMAND_RECIPIENT, text, network.now_s)
        network.advance_time(60)
    query = "SELECT body FROM incident_log"
    *intact_bodies, body = (body for (body,) in base.database.execute(query))
    altered_body = body[:-14] + bytes([body[-14] ^ 1]) + body[-13:]
    assert parse_entry(altered_body).plaintext != parse_entry(body).plaintext
    restart_from_file(base, tmp_path / "messages", base.database.serialize().replace(body, altered_body))
    assert [body for (body,) in base.database.execute(query)] == intact_bodies
    assert base.store.list_inbox()[0].content == "Do not climb to the summit"


def test_lost_outbox_rows_are_counted_and_pending_texts_fail(tmp_path, network, recipient, data):
    outsider_text, _, text, _ = recipient.store.list_outbox()
    offset = data.index(b"unsent") // PAGE_BYTES * PAGE_BYTES
    damaged_data = data[:offset] + bytes(PAGE_BYTES) + data[offset + PAGE_BYTES :]
    restart_from_file(recipient, tmp_path / "messages", damaged_data)

    failures = recipient.store.list_outbox(status="failed")
    assert [(message.message_id, message.recipient) for message in failures] == [
        (message.message_id, message.recipient) for message in (outsider_text, text)
    ]
    assert recipient.messenger.get_status(network.now_s)["lost_outbox_messages"] == 4
    with pytest.raises(InputError, match="write it again"):
        resend_message(recipient.messenger, failures[0], network.now_s)


@pytest.mark.parametrize("mask", [1, 4, 16, 64])
def test_pending_record_with_a_flipped_bit_fails_and_is_not_sent(tmp_path, network, sender, recipient, mask):
    sender.has_route = False
    message = sender.send_message(recipient, "Do not climb to the summit")
    plaintext = sender.store.get_plaintext(message.message_id)
    altered = plaintext[:-3] + bytes([plaintext[-3] ^ mask]) + plaintext[-2:]
    restart_from_file(sender, tmp_path / "messages", sender.database.serialize().replace(plaintext, altered))
    sender.has_route = True
    network.advance_time(60)
    assert recipient.store.list_inbox() == []
    assert sender.store.get_outbox_message(message.message_id).status == "failed"


@pytest.mark.parametrize("flip_count", [15, pytest.param(1000, marks=pytest.mark.slow)])
def test_node_works_after_any_flipped_bit(tmp_path, network, sender, recipient, data, flip_count):
    """The file's header is left out: an altered version reads as that of a later release."""
    random, path = Random(flip_count), tmp_path / "messages"
    for offset in random.sample(
        [index for index, byte in enumerate(data) if byte and index > 100], flip_count
    ):
        damaged_data = bytearray(data)
        damaged_data[offset] ^= 1 << random.randrange(8)
        restart_from_file(recipient, path, damaged_data)
        message = recipient.send_message(sender, "new")
        assert message in recipient.store.list_outbox(), f"{offset=}"
        conversations.list_conversations(recipient.store)
        recipient.store.list_inbox()
        recipient.database.close()
        assert prepare_database(path) is None, f"{offset=}"
        for file in tmp_path.iterdir():
            file.unlink()
