"""A message that another handheld brings shows only that its sender was there when it wrote it."""

import pytest
from msgspec import msgpack
from support.canyon import create_canyon, create_clique, move_node, submit_message, wait_for_delivery
from support.simulation import create_simulation

from ridgemesh.incident.log_entries import MessageEntry, parse_entry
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
