"""A coordinator's own SOS, and the markers of revoked members."""

from random import Random

from support.simulation import call_node, create_simulation

from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import Location, Marker, MarkerKind


def test_truncated_copies_of_a_coordinators_own_sos_do_not_enter_its_outbox():
    simulation = create_simulation(coordinator_count=2, backbone={"announces_per_s": 0.1})
    author = simulation.coordinators[0]
    call_node(author, SosService(author.node.messenger).send_alert, None, text=Random(0).randbytes(400).hex())
    simulation.advance_time(200)
    simulation.crash_node(author)
    simulation.restart_node(author)
    simulation.advance_time(200)
    assert [message.status for message in author.store.list_outbox()] == ["delivered"]


def test_private_marker_of_a_revoked_member_can_be_removed(network, sender, recipient):
    sender.send_message(recipient, Marker(MarkerKind.HAZARD, Location(46, 7)))
    network.advance_time(10)
    network.revoke_member(sender)
    (marker,) = list_markers(recipient.store, recipient.identity.address, 0)
    remove_marker(recipient.messenger, marker.marker_id, network.now_s)
    assert list_markers(recipient.store, recipient.identity.address, 0) == []
