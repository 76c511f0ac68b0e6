"""Damage to one row, which must not alter it unnoticed or harm any other."""

import math
import struct

import pytest
from support.messaging import MemberNetwork

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.log import IncidentLog
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Notice, NoticeKind
from ridgemesh.messaging.store.contacts import list_last_confirmations
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.logged_contacts import LoggedContact, list_logged_contacts, save_logged_contact
from ridgemesh.messaging.store.messages import LOST_MESSAGE_TEXT, EncodedMessage, MessageStore
from ridgemesh.messaging.store.positions import find_last_sent_fix, list_newest_positions
from ridgemesh.messaging.store.timeline import generate_timeline_rows
from ridgemesh.messaging.store.tracks import TrackReader
from ridgemesh.node.recovery import prepare_database

PAGE_BYTES = 4096
YEAR_S = 365 * 86_400


def edit_root_page(endpoint, table, edit_page):
    (number,) = endpoint.database.execute(
        "SELECT rootpage FROM sqlite_master WHERE name = ?", [table]
    ).fetchone()
    data, span = (
        bytearray(endpoint.database.serialize()),
        slice((number - 1) * PAGE_BYTES, number * PAGE_BYTES),
    )
    page = edit_page(bytes(data[span]))
    assert page != data[span]
    data[span] = page
    return data


def alter_value(endpoint, table, value, mask):
    altered = (int.from_bytes(value) ^ mask).to_bytes(len(value))
    return edit_root_page(endpoint, table, lambda page: page.replace(value, altered))


def reboot_from_file(endpoint, tmp_path, data):
    (path := tmp_path / "messages").write_bytes(data)
    assert prepare_database(path)
    endpoint.database = open_database(path)
    endpoint.reboot_host()


@pytest.mark.slow
@pytest.mark.parametrize("damage", ["clock page", "clock value", "record", "outbox row", "old substitute"])
def test_damage_elsewhere_leaves_a_pending_message_its_lifetime(tmp_path, network, sender, recipient, damage):
    sender.has_route, sender.clock_error_s = False, -10 * YEAR_S
    sender.reboot_host()
    sender.clock_error_s = 0  # The steady clock is now behind, as after a time without power.
    first, message = (
        sender.send_message(recipient, text, expiry_s=3600) for text in ("Leaving the hut", "Subject found")
    )
    match damage:
        case "clock page":
            reboot_from_file(sender, tmp_path, edit_root_page(sender, "clock", lambda _: bytes(PAGE_BYTES)))
        case "clock value":
            sender.database.execute("UPDATE clock SET steady_s = steady_s + 65536")
            reboot_from_file(sender, tmp_path, sender.database.serialize())
        case "record":
            record = sender.store.get_plaintext(first.message_id)
            reboot_from_file(sender, tmp_path, alter_value(sender, "outbox", record, 1 << 20))
        case "outbox row":
            data = sender.database.serialize()
            offset = data.index(first.message_id + b"Leaving")
            reboot_from_file(sender, tmp_path, data[: offset - 30] + bytes(30) + data[offset:])
        case "old substitute":
            encoded = EncodedMessage(bytes(32), LOST_MESSAGE_TEXT, sender.get_utc_s(), False, b"")
            sender.store.add_outbox_message(encoded, bytes(16), encoded.created_at_s, False, None)
            sender.store.mark_failed(encoded.message_id)
            sender.reboot_host()
    network.advance_time(3500)
    assert sender.get_message_status(message) == "pending"
    network.advance_time(200)
    assert sender.get_message_status(message) == "failed"


@pytest.mark.parametrize("table", ["inbox", "outbox"])
@pytest.mark.parametrize("mask", [1 << 52, 3 << 52])
def test_sos_with_a_latitude_out_of_range_is_kept_and_sent(tmp_path, network, sender, recipient, table, mask):
    sos = Notice(NoticeKind.SOS, text="Fallen", location=Location(46.5, 7.8))
    sender.has_route = table == "inbox"
    sender.messenger.send_notice([recipient.identity.address], sos, network.now_s, 3600, True)
    network.advance_time(30)
    endpoint = recipient if table == "inbox" else sender
    reboot_from_file(endpoint, tmp_path, alter_value(endpoint, table, struct.pack(">d", 46.5), mask))
    sender.has_route = True
    network.advance_time(60)

    (message,) = endpoint.store.list_inbox() + endpoint.store.list_outbox()
    if mask.bit_count() == 1:
        assert message.content == sos
    else:
        assert (message.content.kind, message.content.location) == (NoticeKind.SOS, None)
        assert message.content.text.startswith("[Damaged on disk") and message.content.text.endswith("Fallen")
    assert recipient.list_event_contents("shown") == [sos]


@pytest.mark.slow
@pytest.mark.parametrize("column", ["sender", "message_id", "received_at_s"])
@pytest.mark.parametrize("mask", [1 << 36, 3 << 36])
def test_altered_column_is_corrected_or_marked(tmp_path, network, sender, recipient, column, mask):
    network.advance_time(0.125)
    sender.send_message(recipient, "Go left")
    network.advance_time(30)
    (original,) = recipient.store.list_inbox()
    value = getattr(original, column)
    data = alter_value(recipient, "inbox", value if type(value) is bytes else struct.pack(">d", value), mask)
    recipient.database.deserialize(data)
    with pytest.raises(StorageError, match="damaged"):
        MessageStore(recipient.database).list_inbox()

    reboot_from_file(recipient, tmp_path, data)
    (message,) = recipient.store.list_inbox()
    if mask.bit_count() == 1:
        assert message == original
    else:
        assert message.content.startswith("[Damaged on disk: the sender") and message.content.endswith(
            "Go left"
        )


def test_update_does_not_make_an_altered_row_valid(sender, recipient):
    sender.has_route = False
    message = sender.send_message(recipient, "Go left")
    sender.database.deserialize(alter_value(sender, "outbox", recipient.identity.address, 1))
    with pytest.raises(StorageError, match="damaged"):
        sender.store.mark_failed(message.message_id)


@pytest.mark.parametrize("table", ["inbox", "outbox"])
def test_position_that_cannot_be_corrected_is_no_fix(tmp_path, network, sender, recipient, table):
    sos = Notice(NoticeKind.SOS, text="Fallen", location=Location(46.5, 7.8))
    sender.messenger.send_notice([recipient.identity.address], sos, network.now_s, 3600, True)
    network.advance_time(30)
    endpoint = recipient if table == "inbox" else sender
    reboot_from_file(endpoint, tmp_path, alter_value(endpoint, table, struct.pack(">d", 46.5), 3 << 43))
    assert list_newest_positions(endpoint.store) == [] and find_last_sent_fix(endpoint.store) is None


@pytest.mark.parametrize("page_name", ["lxmf_attempts_by_message", "contacts"])
def test_recovery_keeps_the_contacts_that_have_no_inbox_row(tmp_path, network, sender, recipient, page_name):
    sender.send_message(recipient, "Search the north gully")
    network.advance_time(30)
    save_logged_contact(sender.store, LoggedContact(b"\1", 1, 2, 3))
    expected = list_last_confirmations(sender.store)
    reboot_from_file(sender, tmp_path, edit_root_page(sender, page_name, lambda _: bytes(PAGE_BYTES)))
    assert list_last_confirmations(sender.store) == expected != []
    assert list_logged_contacts(sender.store) == [(b"\1", 1, 2, 3)]


@pytest.mark.parametrize("mask", [1, 3])
def test_repetition_of_a_damaged_sos_leaves_the_received_copy_alone(
    tmp_path, network, sender, recipient, mask
):
    sos = Notice(NoticeKind.SOS, text="Fallen", location=Location(46.5, 7.8))
    sender.messenger.send_notice([recipient.identity.address], sos, network.now_s, 3600, True)
    network.advance_time(30)
    reboot_from_file(sender, tmp_path, alter_value(sender, "outbox", b"Fallen", mask))
    packet_count = len(network.list_packets(sender))
    network.advance_time(600)
    assert len(network.list_packets(sender)) > packet_count
    assert [message.content for message in recipient.store.list_inbox()] == [sos]


def test_no_query_returns_a_position_with_an_altered_time(network, sender, recipient):
    network.advance_time(0.125)
    sender.send_message(recipient, Location(46.5, 7.8))
    network.advance_time(30)
    (message,), database = recipient.store.list_inbox(), recipient.database
    database.deserialize(alter_value(recipient, "inbox", struct.pack(">d", message.received_at_s), 1 << 36))
    for run_query in (
        lambda: list_newest_positions(recipient.store),
        lambda: TrackReader(database, 0, math.inf).find_newest_point(message.sender),
        lambda: list(generate_timeline_rows(database, b"", 0, math.inf, True, True)),
    ):
        with pytest.raises(StorageError, match="damaged"):
            run_query()


@pytest.mark.parametrize("page_name", ["lxmf_attempts_by_message", "inbox"])
def test_replay_keeps_the_limits_on_the_times_of_a_fast_peer(tmp_path, page_name):
    network = MemberNetwork(3, overrides={index: {"role": Role.COORDINATOR} for index in (1, 2)})
    sender, base, peer = network.endpoints
    base.is_online, peer.clock_error_s = False, 86_400
    base.reboot_host()
    sender.messenger.send_message(COMMAND_RECIPIENT, "Segment 3 clear", network.now_s)
    network.advance_time(30)
    bodies = [body for (body,) in peer.database.execute("SELECT body FROM incident_log")]
    IncidentLog(base.store, base.identity.address).merge_entries(bodies, base.get_utc_s(), 0)
    expected = list_logged_contacts(base.store)

    def replay_as_at_a_start():
        IncidentLog(base.store, base.identity.address).replay_entries(base.get_utc_s(), 0)

    replay_as_at_a_start()
    reboot_from_file(base, tmp_path, edit_root_page(base, page_name, lambda _: bytes(PAGE_BYTES)))
    assert base.store.list_inbox() and base.messenger.context.clock.get_steady_s() <= base.get_utc_s()
    network.advance_time(60)
    replay_as_at_a_start()
    assert list_logged_contacts(base.store) == expected != []
