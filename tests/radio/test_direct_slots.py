"""Messages between handhelds in range, while the schedule is engaged."""

import pytest
from support.busy_district import create_links, create_scheduled_district, is_scheduled, wait_until_proven
from support.simulation import create_chain
from support.traffic import assert_delivered, list_transmissions

from ridgemesh.radio.access.planner import Planner
from ridgemesh.radio.frame import parse_frame
from ridgemesh.radio.packet import PacketKind

pytestmark = pytest.mark.usefixtures("forced_schedule")


def create_pair(index):
    """Return a scheduled district, and two teammates of which the first has heard the second."""
    simulation = create_scheduled_district(links=[[a, b, 20, 0] for a, b, *_ in create_links([10, 8, 3, 3])])
    sender, recipient = simulation.handhelds[index : index + 2]
    recipient.send_text(simulation.coordinators[0].address, "Hello")
    wait_until_proven(simulation)
    return simulation, sender, recipient


@pytest.mark.parametrize("index", [0, 12], ids=["below_gateway", "below_relay"])
def test_message_and_proof_take_one_frame_each_in_a_slot(index):
    simulation, sender, recipient = create_pair(index)
    assert_delivered(simulation, sender, recipient, 45)
    simulation.advance_time(30)
    pair = {node.host.membership.short_address for node in (sender, recipient)}
    frames = [parse_frame(item.frame) for item in list_transmissions(simulation)]
    kinds = [hop.packet.kind for f in frames for hop in f.hops if {f.sender, hop.next_hop} == pair]
    assert kinds == [PacketKind.MESSAGE, PacketKind.PROOF]
    assert is_scheduled(sender) and is_scheduled(recipient)


def test_message_takes_the_tree_if_the_recipient_has_left():
    simulation, sender, recipient = create_pair(0)
    simulation.apply_event("set_links", node=recipient, links=create_chain(recipient.name, "gateway0"))
    assert_delivered(simulation, sender, recipient)
    simulation.assert_promises_kept()


def test_message_needs_no_granted_slot(monkeypatch):
    simulation, sender, recipient = create_pair(12)
    monkeypatch.setattr(Planner, "plan_round", lambda *_: None)
    assert_delivered(simulation, sender, recipient, 60)


def test_acknowledgement_of_one_receiver_does_not_cover_the_packet_for_another():
    """The limit is below the sender's retry timeout, so only the link layer can repair the loss."""
    simulation, sender, recipient = create_pair(0)
    simulation.apply_event("set_links", node=recipient, links=create_chain(recipient.name, "gateway0"))
    sender.send_text(simulation.coordinators[0].address, "Yes")
    sender.send_text(recipient.address, "No")
    simulation.wait_until(lambda: "No" in recipient.list_inbox_contents(), 80)
