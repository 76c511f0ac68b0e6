"""A message that another handheld brings shows only that its sender was there when it wrote it."""

import pytest
from msgspec import msgpack
from support.canyon import create_canyon, create_clique, move_node, submit_message, wait_for_delivery
from support.simulation import create_simulation

from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.incident.log_entries import MessageEntry, OutcomeEntry, parse_entry
from ridgemesh.incident.team_status import list_last_contacts
from ridgemesh.messaging.model import COMMAND_RECIPIENT


def list_silences_s(simulation, source):
    """Return both measures of the silence of `source` at each coordinator."""
    silences_s = []
    for coordinator in simulation.coordinators:
        context = coordinator.node.messenger.context
        contact = list_last_contacts(context)[source.address]
        silences_s += [context.get_utc_s() - contact.heard_at_s, contact.confirmed_silence_s]
    return silences_s


@pytest.mark.parametrize("recipient", ["command", "coordinator0"])
def test_carried_text_is_no_recent_contact(recipient):
    options = {"gateway_count": 1, "coordinator_count": 2, "backbone": {"announces_per_s": 0}}
    simulation = create_simulation(links=create_clique("handheld0", "handheld1"), startup_s=240, **options)
    carrier, source = simulation.handhelds
    submit_message(simulation, source, to=recipient, text="Found a boot")
    simulation.advance_time(180)
    move_node(simulation, carrier)
    simulation.advance_time(1800)
    move_node(simulation, carrier, simulation.gateways[0])
    simulation.advance_time(300)
    assert list_silences_s(simulation, source) == pytest.approx([2280] * 4, abs=120)


@pytest.mark.parametrize("is_shared", [True, False])
def test_carried_proof_is_no_recent_contact(is_shared):
    simulation = create_canyon(coordinator_count=2)
    (carrier, hidden), coordinator = simulation.handhelds, simulation.coordinators[0]
    move_node(simulation, hidden)
    message_id = submit_message(
        simulation, coordinator, to=hidden, text="Return to the hut", shared=is_shared
    )
    simulation.advance_time(120)
    move_node(simulation, carrier)
    simulation.advance_time(600)
    move_node(simulation, carrier, hidden)
    simulation.wait_until(hidden.list_inbox_contents, 900)
    simulation.advance_time(60)
    move_node(simulation, carrier)
    simulation.advance_time(1800)
    move_node(simulation, carrier, simulation.gateways[0])
    simulation.wait_until(lambda: coordinator.get_status(message_id) == "delivered", 900)
    simulation.advance_time(10)
    assert min(list_silences_s(simulation, hidden)) > 1800


def test_old_text_of_a_sender_in_reach_of_a_connected_handheld_is_a_recent_contact():
    simulation = create_canyon(coordinator_count=2)
    rim, hidden = simulation.handhelds
    move_node(simulation, hidden)
    message_id = submit_message(simulation, hidden, to="command", text="Found a boot")
    simulation.advance_time(1800)
    move_node(simulation, hidden, rim)
    wait_for_delivery(simulation, hidden, message_id, 900)
    assert max(list_silences_s(simulation, hidden)) < 120


@pytest.mark.parametrize(("expiry_s", "carried_s"), [(0, 0), (3600, 0), (0, 1800)])
def test_log_entry_keeps_the_layout_of_earlier_releases(expiry_s, carried_s):
    copies = [(bytes(32), COMMAND_RECIPIENT)]
    entry = MessageEntry(bytes(16), copies, b"record", 1.8e9, expiry_s, False, carried_s)
    fields = [0, bytes(16), [[bytes(32), b""]], b"record", 1.8e9, expiry_s - carried_s, False]
    assert entry.encode() == msgpack.encode(fields)
    assert parse_entry(entry.encode()) == entry


@pytest.mark.parametrize("is_carried", [False, True])
def test_outcome_entry_keeps_the_layout_of_earlier_releases(is_carried):
    entry = OutcomeEntry(bytes(32), False, 1.8e9, StoredProof(bytes(64), b"", b"", bytes(16)), is_carried)
    proof_fields = [bytes(64), b"c" * is_carried, b"", bytes(16), "ed25519", []]
    assert entry.encode() == msgpack.encode([1, bytes(32), False, 1.8e9, proof_fields])
    assert parse_entry(entry.encode()) == entry
