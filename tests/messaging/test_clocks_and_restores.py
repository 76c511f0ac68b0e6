"""P1 with clocks that are years off, restored backups and unsynced commits."""

import os
from contextlib import closing

import pytest
from support.messaging import UTC_ORIGIN_S

from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.store.positions import list_newest_positions
from ridgemesh.testbed.sim.host import create_memory_database

LOCATION = Location(46.5, 7.25, 2140, 5)


@pytest.mark.parametrize("utc_s", [-5, 1000, 2**33])
def test_restored_sender_with_a_repeating_clock_has_its_location_shown(network, sender, recipient, utc_s):
    network.get_utc_s = lambda: utc_s
    for _ in range(2):
        sender.database = create_memory_database()
        sender.restart_messenger()
        sender.send_message(recipient, LOCATION)
        network.advance_time(30)
    assert recipient.list_event_contents("shown") == [LOCATION, LOCATION]


def test_position_after_a_clock_reset_is_the_newest(network, sender, recipient):
    sender.send_message(recipient, Location(46, 7, 0, 5))
    network.advance_time(30)
    network.get_utc_s = lambda: 1000
    sender.restart_messenger()
    sender.send_message(recipient, LOCATION)
    network.advance_time(30)
    (position,) = list_newest_positions(recipient.store)
    assert position.location == LOCATION
    assert position.fixed_at_s > UTC_ORIGIN_S + 30


def test_log_of_a_killed_process_is_synced_before_it_is_read(tmp_path, monkeypatch):
    path, synced_inodes = tmp_path / "messages", []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))
    with closing(open_database(path)) as database:
        MessageStore(database).advance_counter("counter", 1)
        open_database(path).close()
        assert synced_inodes == [os.stat(f"{path}-wal").st_ino]


def test_lxmf_attempts_stop_when_the_recipient_turns_out_to_be_revoked(network, sender):
    roster, network.roster = network.roster, None
    sender.restart_messenger()
    message = sender.send_message(network.endpoints[3], "Copy", expiry_s=60)
    network.roster = roster
    sender.restart_messenger()
    network.advance_time(61)
    assert network.transmissions == []
    assert sender.get_message_status(message) == "failed"
