"""Paths and links between outsiders and handhelds survive other nodes' requests."""

import pytest
from support.gateway_rig import Rig, create_attached_rig
from support.mentions import request_path

from ridgemesh.backbone.framing import encode_frame
from ridgemesh.backbone.hub import transport
from ridgemesh.backbone.packet import PacketType, compute_link_id, create_path_request
from ridgemesh.crypto.identity import generate_identity


def test_fifth_path_request_replaces_an_unanswered_one():
    rig, gateway, _ = create_attached_rig(gateway_count=1)
    stranger = generate_identity(rig.random)
    for handheld in rig.handhelds[:5]:
        response = request_path(gateway, handheld, stranger)
    assert rig.handhelds[4] in [packet.destination for packet in gateway.inject_packet(response)]


NO_FORWARDING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gateway sees no request")


@pytest.mark.parametrize(
    ("is_forwarded", "is_presigned"),
    [(True, False), (False, True), pytest.param(False, False, marks=NO_FORWARDING)],
)
def test_outsiders_path_request_fetches_the_announce_of_an_idle_handheld(is_forwarded, is_presigned):
    rig = Rig(gateway_count=1, has_presigned_announces=is_presigned)
    if not is_forwarded:  # As by a stock hub.
        rig.hub._request_path = lambda *arguments: None
    for handheld in rig.handhelds:
        rig.gateways[0].attach_handheld(handheld, sends_announce=False)
    rig.advance_time(60)
    request = create_path_request(rig.identities[rig.handhelds[3]].address, rig.random)
    rig.coordinator.send_bytes(encode_frame(request.encode()))
    rig.advance_time(20)
    rig.assert_reachable_by_outsider(rig.handhelds[3])


def test_path_requests_for_every_handheld_keep_the_request_interval_of_a_shared_channel():
    rig = Rig(gateway_count=1, handheld_count=30)
    (gateway,) = rig.gateways
    gateway.is_dense = True
    for handheld in rig.handhelds:
        gateway.attach_handheld(handheld, sends_announce=False)
    for handheld in rig.handhelds:
        gateway.inject_packet(create_path_request(rig.identities[handheld].address, rig.random))
        rig.advance_time(10)
    assert 0 < gateway.boundary.get_status()["handhelds"]["announces_requested"] <= 5


def test_one_clients_flood_evicts_no_other_link_or_reverse_entry(monkeypatch):
    for name in "LINK_COUNT_MAX", "REVERSE_COUNT_MAX":
        monkeypatch.setattr(transport, name, 40)
    rig, _, handheld = create_attached_rig(gateway_count=1, coordinator_count=2)
    (client, flooder), address = rig.coordinators, rig.identities[handheld].address
    request = client.send_packet(address, bytes(64), PacketType.LINK_REQUEST)
    data = client.send_packet(address, bytes(96))
    for packet_type in [PacketType.LINK_REQUEST, PacketType.DATA] * 200:
        flooder.send_packet(flooder.identity.address, rig.random.randbytes(64), packet_type)
    rig.advance_time(1)
    assert compute_link_id(request) in rig.hub._links and len(rig.hub._links) <= 40
    assert data.compute_hash()[:16] in rig.hub._reverse_entries
