"""An SOS on a server that repeats the first alert of each uid."""

from random import Random
from xml.etree.ElementTree import fromstring

import pytest

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.daemon.feeds.alert_moves import AlertMover
from ridgemesh.daemon.feeds.cot import encode_alert, get_alert_uid
from ridgemesh.daemon.feeds.peer_events import PeerEvents
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store.positions import Position

MEMBER = create_member(1, generate_identity(Random(1)).public_key, Role.HANDHELD, "Team 1")
NOTICE_ID = bytes(6)


def create_alert(lat, is_cancelled=False):
    position = Position(MEMBER.address, Location(lat, 7), 0)
    return encode_alert(MEMBER, position, NOTICE_ID, 'type="b-a-o-tbl"', is_cancelled, 0)


def test_alert_is_cancelled_only_when_it_has_left_the_point_that_the_server_repeats():
    mover = AlertMover(PeerEvents())
    latitudes = 46.5, 46.5, 46.5002, 46.5004, 46.5004
    cancellations = [mover.encode_cancellation(create_alert(lat)) for lat in latitudes]
    assert list(map(bool, cancellations)) == [False, False, False, True, False]
    event = fromstring(cancellations[3])
    assert (event.get("type"), event.get("uid")) == ("b-a-o-can", get_alert_uid(MEMBER, NOTICE_ID))
    assert event.find("detail/emergency").attrib == {"cancel": "true"}
    assert not mover.encode_cancellation(create_alert(47, is_cancelled=True))


@pytest.mark.parametrize("is_move", [False, True])
def test_peer_takes_no_move_for_the_end_of_an_sos(is_move):
    peer_events, observer = PeerEvents(), PeerEvents()
    peer_events.receive_bytes(create_alert(46.5), 0)  # Another coordinator has raised it.
    move = AlertMover(peer_events).encode_cancellation(create_alert(46.6))
    assert move
    observer.receive_bytes(move if is_move else create_alert(46.6, is_cancelled=True), 1)
    assert observer.get_end_time_s(get_alert_uid(MEMBER, NOTICE_ID)) == (None if is_move else 1)
