"""Custody's codecs, and every role's handling of arbitrary payloads."""

from random import Random

from support.canyon import create_canyon, submit_message, wait_for_delivery

from ridgemesh.core.radio_packet import CUSTODY_KINDS, NEARBY_ADDRESS, Packet
from ridgemesh.custody.bundle import Bundle, parse_bundle
from ridgemesh.custody.wire import (
    CustodyStatus,
    PeerPacket,
    PeerType,
    Reach,
    Receipt,
    encode_reaches,
    parse_custody_payload,
    parse_peer_packet,
)

BUNDLE = Bundle(8000, 0x1FFF, bytes(range(8)), b"envelope", 7200, is_emergency=True)
RECEIPT = Receipt(CustodyStatus.CARRIED, BUNDLE.key)
REACHES = [Reach(8000, 1, 3), Reach(2, 8000, 1)]
PEER_PACKET = PeerPacket(PeerType.RECEIPT, 8000, 7, RECEIPT.encode(), 3, 15, 15, b"abc", b"def")


def test_each_format_survives_a_round_trip():
    assert parse_bundle(BUNDLE.encode()) == BUNDLE
    assert parse_custody_payload(RECEIPT.encode()) == RECEIPT
    assert parse_custody_payload(encode_reaches(REACHES)) == REACHES
    assert parse_peer_packet(PEER_PACKET.create_packet(1, False).payload) == PEER_PACKET


def test_key_covers_the_body_but_not_the_lifetime_or_the_class():
    assert BUNDLE._replace(lifetime_s=60, is_emergency=False).key == BUNDLE.key
    assert BUNDLE._replace(body=b"Envelope").key != BUNDLE.key


def test_mutated_payloads_harm_no_role():
    simulation, random = create_canyon(), Random(1)
    rim, hidden = simulation.handhelds
    gateway, coordinator = simulation.gateways[0], simulation.coordinators[0]
    addresses = [0, 0x1FFF, NEARBY_ADDRESS, *simulation.district.short_addresses.values()]
    receivers = [
        (rim, rim.node.custody),
        (gateway, gateway.node.boundary._router.custody),
        (coordinator, coordinator.node.messenger.custody),
    ]
    for _ in range(1500):
        bundle = Bundle(
            *random.choices(addresses, k=2), bytes(8), bytes(88), 600, False, random.random() < 0.5
        )
        reaches = [Reach(*random.choices(addresses, k=2), random.randrange(4))]
        body = random.choice([bundle.encode(), RECEIPT.encode(), encode_reaches(reaches)])
        header = PEER_PACKET._replace(
            peer_type=random.choice(list(PeerType)), target=random.choice(addresses), body=body
        )
        payload = bytearray(random.choice([body, header.create_packet(1, False).payload]))
        payload[random.randrange(len(payload))] ^= random.choice([0, random.getrandbits(8)])
        payload = bytes(payload[: random.choice([None, None, random.randrange(len(payload))])])
        node, custody = random.choice(receivers)
        custody.receive_packet(
            Packet(random.choice(CUSTODY_KINDS), *random.choices(addresses, k=2), payload), node.host.now_s
        )
        node.host.schedule_timer()
    simulation.advance_time(300)
    wait_for_delivery(simulation, hidden, submit_message(simulation, hidden, "sos"), 300)
    assert len(coordinator.list_inbox_contents()) == 1
