"""`restore` onto a node that has messages or has lost a file, and the targets of the staging commands."""

import os
import signal
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest
from support.commands import run_line
from support.messaging import MemberNetwork
from support.processes import provision_member

from ridgemesh.messaging.model import Location, Notice, NoticeKind
from ridgemesh.messaging.store import conversations
from ridgemesh.messaging.store.contacts import list_last_receptions
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.fanouts import StoredFanout, add_fanout, delete_fanout, list_fanouts
from ridgemesh.node.directory import load_node
from ridgemesh.node.layout import NodeLayout
from ridgemesh.node.recovery import prepare_database
from ridgemesh.testbed.sim.host import create_memory_database

LAYOUT = NodeLayout(Path("base"))


@pytest.fixture(autouse=True)
def provision_node(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    provision_member(LAYOUT.directory, "Base", 1)
    LAYOUT.state_directory.mkdir()
    open_database(LAYOUT.database).close()


@pytest.fixture
def network():
    return MemberNetwork()


def save_database(endpoint):
    LAYOUT.database.write_bytes(endpoint.database.serialize())


def back_up_endpoint(endpoint):
    save_database(endpoint)
    run_line("backup copy --node base")


def restore_endpoint(endpoint):
    save_database(endpoint)
    run_line("restore copy base")
    assert prepare_database(LAYOUT.database) is None
    endpoint.database = open_database(LAYOUT.database)
    endpoint.reboot_host()


def test_restore_keeps_newer_messages_outcomes_read_marks_and_counters(network):
    node, peer = network.endpoints
    peer.send_message(node, "Rockfall", is_emergency=True)
    network.advance_time(30)
    node.send_message(peer, "Delivered after the backup")
    back_up_endpoint(node)
    conversations.mark_read(node.store, peer.identity.address, 1)
    conversations.dismiss_urgent_message(node.store, node.store.list_inbox()[0].message_id)
    network.advance_time(30)
    network.drop_packets(lambda packet: packet.source == node.short_address)
    retried = peer.send_message(node, "Its proof is lost")
    node.send_message(peer, "Pending")
    node.store.advance_counter("emission_time_s", 7)
    network.advance_time(30)
    expected = node.store.list_inbox(), node.store.list_outbox()

    restore_endpoint(node)
    assert (node.store.list_inbox(), node.store.list_outbox()) == expected
    assert [node.store.get_counter(name) for name in ("emission_time_s", "database_recoveries")] == [7, 0]
    assert conversations.count_unread_messages(node.store) == 1
    assert conversations.list_urgent_messages(node.store) == []
    network.drop_packets(lambda _: False)
    network.advance_time(900)
    assert peer.get_message_status(retried) == "delivered" and "Pending" in peer.list_event_contents("shown")
    assert node.list_event_contents("shown") == ["Rockfall", "Its proof is lost"]


@pytest.mark.parametrize("clock_step_s", [-86_400, 86_400])
def test_restore_after_a_start_on_an_empty_disk_keeps_both_sets_and_their_lifetimes(network, clock_step_s):
    node, peer = network.endpoints
    for text, clock_error_s in ("Old", clock_step_s), ("New", 0):
        node.database, node.clock_error_s = create_memory_database(), clock_error_s
        node.reboot_host()  # The steady clock starts at the wall time.
        node.clock_error_s, node.has_route = 0, True
        peer.send_message(node, text)
        network.advance_time(30)
        node.has_route = False
        node.send_message(peer, text, idempotency_key="1", expiry_s=3600)
        if text == "Old":
            back_up_endpoint(node)
    restore_endpoint(node)
    network.advance_time(3400)
    for messages in node.store.list_inbox(), node.store.list_outbox(status="pending"):
        assert [message.content for message in messages] == ["New", "Old"]
    network.advance_time(300)
    assert node.store.list_outbox(status="pending") == []


def test_backup_supplies_a_damaged_text_and_the_node_its_proof(network):
    node, peer = network.endpoints
    node.send_message(peer, "Go left")
    back_up_endpoint(node)
    network.advance_time(30)
    expected = node.store.list_outbox(status="delivered")
    node.database.execute("UPDATE outbox SET text = 'Go lift'")
    restore_endpoint(node)
    assert node.store.list_outbox() == expected


def test_restored_fanout_omits_the_recipients_that_have_their_copies(network):
    node, peer = network.endpoints
    notice, address = Notice(NoticeKind.GROUP, text="Return"), peer.identity.address
    add_fanout(node.store, notice.notice_id, StoredFanout(b"record", [address], 1, 1, 0))
    back_up_endpoint(node)
    delete_fanout(node.store, notice.notice_id)
    node.messenger.send_notice([address], notice, network.now_s, 3600, False)
    restore_endpoint(node)
    assert list_fanouts(node.store) == []


@pytest.mark.parametrize("name", ["identity.key", "district.key", "group.key", "authority.pub", "roster.bin"])
def test_restore_replaces_a_corrupt_file(name):
    run_line("backup copy --node base")
    Path("base", name).write_bytes(b"corrupt")
    run_line("restore copy base")
    load_node(LAYOUT.directory)
    assert Path("base/state.replaced-1", name).read_bytes() == b"corrupt"


def test_node_without_its_identity_does_not_take_that_of_another():
    run_line("backup copy --node base")
    NodeLayout(provision_member(Path("other"), "Air Desk", 1)).identity_key.unlink()
    assert "another node" in run_line("restore copy other", 2)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change an owner")
def test_restore_as_root_keeps_the_owner():
    run_line("backup copy --node base")
    for path in Path("base"), *Path("base").rglob("*"):
        os.chown(path, 65534, 65534)
    run_line("restore copy base")
    assert {path.stat().st_uid for path in Path("base").rglob("*")} == {65534}


def test_empty_target_may_be_the_working_directory_or_a_symbolic_link(monkeypatch):
    for name in "copy", "new":
        Path(name).mkdir()
    Path("link").symlink_to("copy")
    run_line("backup link --node base")
    monkeypatch.chdir("new")
    run_line("restore ../copy .")
    assert sorted(os.listdir()) == sorted(os.listdir("../copy")) != []


def test_export_reads_a_backup_on_a_file_system_without_modes():
    run_line("backup copy --node base")
    for path in Path("copy").rglob("*"):
        path.chmod(0o755)
    run_line("export --node copy")


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_ended_backup_leaves_no_hidden_keys(number):
    script = (
        "import os, pathlib, signal; from ridgemesh.node import backup;"
        "signal.signal(signal.SIGHUP, signal.SIG_DFL);"
        f"backup.copy_database = lambda *_: signal.raise_signal({int(number)});"
        "backup.back_up_node(pathlib.Path('base'), pathlib.Path('usb/copy'))"
    )
    assert subprocess.run([sys.executable, "-c", script], capture_output=True).returncode < 0
    assert bool(os.listdir("usb")) == (number == signal.SIGKILL)
    run_line("backup usb/copy --node base")
    assert os.listdir("usb") == ["copy"]


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_backup_that_is_newer_than_the_node_keeps_its_lifetimes_and_contacts(network, has_old_disk):
    node, peer = network.endpoints
    node.reboot_host()
    peer.send_message(node, "Search the north gully")
    network.advance_time(30)
    old_data = node.database.serialize()
    network.advance_time(7200)
    peer.send_message(node, "Return")
    network.advance_time(30)
    node.has_route = False
    message, expected = node.send_message(peer, "Broken leg", expiry_s=3600), list_last_receptions(node.store)
    back_up_endpoint(node)
    node.database.executescript("DELETE FROM outbox; DELETE FROM inbox WHERE row_id = 2")
    LAYOUT.database.write_bytes(old_data if has_old_disk else node.database.serialize())
    run_line("restore copy base")
    node.database = open_database(LAYOUT.database)
    node.restart_messenger()
    assert list_last_receptions(node.store) == expected
    network.advance_time(3500)
    assert node.get_message_status(message) == "pending"
    network.advance_time(200)
    assert node.get_message_status(message) == "failed"


@pytest.mark.parametrize("read_text", ["Old", "New"])
def test_read_mark_of_one_database_does_not_cover_the_messages_of_the_other(network, read_text):
    node, peer = network.endpoints
    peer.send_message(node, Location(46.5, 7.8))
    network.advance_time(60)
    for text in "Old", "New":
        peer.send_message(node, text)
        network.advance_time(60)
        if text == read_text:
            conversations.mark_read(node.store, peer.identity.address, 2)
        if text == "Old":
            node.database.execute("DELETE FROM inbox WHERE row_id = 1 AND is_report")  # As an archive does.
            back_up_endpoint(node)
            node.database = create_memory_database()
            node.restart_messenger()
    restore_endpoint(node)
    row_ids = {message.content: message.row_id for message in node.store.list_inbox()}
    assert list(row_ids) == ["New", "Old"] and conversations.count_unread_messages(node.store) == 1
    del row_ids[read_text]
    assert set(row_ids.values()) <= set(conversations.list_unread_row_ids(node.store, peer.identity.address))


@pytest.mark.parametrize("texts", [("Fall near the hut", "Fall"), ("Fall", "Fall near the hut")])
def test_whole_and_truncated_copies_of_an_sos_become_one_message(network, texts):
    (node, peer), sos = network.endpoints, Notice(NoticeKind.SOS)
    peer.send_message(node, "Radio check")  # The two copies get different row ids.
    network.advance_time(30)
    for text in texts:
        peer.messenger.send_notice(
            [node.identity.address], replace(sos, text=text), network.now_s, 3600, True
        )
        network.advance_time(30)
        if text == texts[0]:
            back_up_endpoint(node)
            node.database = create_memory_database()
            node.reboot_host()
    restore_endpoint(node)
    contents = [message.content for message in node.store.list_inbox()]
    assert contents == [replace(sos, text="Fall near the hut"), "Radio check"]


def test_backup_supplies_the_idempotency_key_that_the_incident_log_lacks(network):
    node, peer = network.endpoints
    message = node.send_message(peer, "Go left", idempotency_key="1")
    back_up_endpoint(node)
    node.store.update_outbox_message(message.row_id, idempotency_key=None, request_hash=None)
    restore_endpoint(node)
    assert node.send_message(peer, "Go left", idempotency_key="1").message_id == message.message_id


def test_restore_replaces_an_empty_configuration():
    run_line("backup copy --node base")
    LAYOUT.config.write_bytes(b"")
    run_line("restore copy base")
    load_node(LAYOUT.directory)


def test_key_ages_leave_the_key_file_readable_by_earlier_releases_and_may_be_lost():
    membership, ages = load_node(LAYOUT.directory).membership, ((0, 3600),)
    key_file = LAYOUT.district_key.read_bytes()
    membership.store.save_district_key(membership.district_key, 0, 0, ages)
    assert LAYOUT.district_key.read_bytes() == key_file
    assert load_node(LAYOUT.directory).membership.key_ages == ages
    LAYOUT.key_ages.write_bytes(b"corrupt")
    assert load_node(LAYOUT.directory).membership.key_ages == ()
