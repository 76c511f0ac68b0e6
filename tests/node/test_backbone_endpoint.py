"""Coordinators and outsiders connected by the embedded hub, in virtual time."""

from itertools import permutations
from random import Random

import pytest
from support.messaging import EventLoop, create_roster

from ridgemesh.backbone.announce import create_announce
from ridgemesh.backbone.framing import FrameSplitter, encode_frame
from ridgemesh.backbone.hub.transport import Hub
from ridgemesh.backbone.lxmf import create_message
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_proof, parse_packet
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import TokenMode, decrypt_with_identity, encrypt_to_identity
from ridgemesh.messaging.delivery.member_receiver import MemberReceiver
from ridgemesh.messaging.model import Location
from ridgemesh.node.context import EndpointPorts, NodeContext
from ridgemesh.node.factory import create_node
from ridgemesh.node.membership import Membership
from ridgemesh.testbed.sim.host import create_memory_database

LATENCY_S = 0.05


class Host:
    """A node and its `UplinkPort`."""

    hub_count = 1

    def __init__(self, backbone, connection_id, identity, membership):
        self.backbone, self.connection_id, self.identity = backbone, connection_id, identity
        self._events, self.sent_packets = [], []
        self.database = create_memory_database()
        role = Role.COORDINATOR if membership else Role.OUTSIDER
        ports = EndpointPorts(self.database, backbone.get_utc_s)
        context = self.context = NodeContext(
            role, identity, backbone.random, membership, uplink=self, endpoint=ports
        )
        self.node = backbone.timer_owners[connection_id] = create_node(context, 0)

    @property
    def events(self):
        self._events += self.node.take_events()
        return self._events

    def open_connection(self, hub_index):
        self.backbone.call_later(LATENCY_S, self.backbone.hub.add_connection, self.connection_id)
        self.backbone.call_later(LATENCY_S, lambda now_s: self.node.handle_uplink_connected(now_s))

    def count_unsent_bytes(self):
        return 0

    def is_congested(self):
        return False

    def send_bytes(self, data):
        self.sent_packets += map(parse_packet, FrameSplitter().split_packets(data))
        self.backbone.call_later(LATENCY_S, self.backbone.hub.receive_bytes, self.connection_id, data)

    def send_message(self, address, content):
        return self.node.messenger.send_message(address, content, self.backbone.now_s)

    def inject_packet(self, packet):
        self.node.receive_uplink_bytes(encode_frame(packet.encode()), self.backbone.now_s)

    def inject_message(self, message):
        plaintext = message.encode_opportunistic()
        body = encrypt_to_identity(
            self.identity.public_key, plaintext, TokenMode.AES_128, self.backbone.random
        )
        self.inject_packet(BackbonePacket(PacketType.DATA, message.destination, body))

    def list_packets(self, destination):
        return [packet for packet in self.sent_packets if packet.destination == destination]

    def count_proofs(self):
        return sum(packet.packet_type == PacketType.PROOF for packet in self.sent_packets)


class Backbone(EventLoop):
    """Two coordinators followed by two outsiders."""

    def __init__(self):
        super().__init__()
        self.random = Random(1)
        self.hub = self.timer_owners["hub"] = Hub(bytes(range(16)), self.random, self.send_bytes, pytest.fail)
        identities, roster = create_roster(self.random, [Role.COORDINATOR] * 2)
        self.hosts = [
            Host(self, index, identity, Membership(CertifiedRoster(roster), bytes(32), index + 1))
            for index, identity in enumerate(identities)
        ] + [Host(self, index, generate_identity(self.random), None) for index in (2, 3)]
        self.advance_time(30)

    def send_bytes(self, connection_id, data):
        self.call_later(LATENCY_S, self.hosts[connection_id].node.receive_uplink_bytes, data)


@pytest.fixture
def backbone():
    return Backbone()


@pytest.mark.parametrize(
    "content",
    ["é" * 126 + "x", "é" * 2048, Location(46.85231, -121.76032, 2950, 8)],
    ids=["text", "long_text", "location"],
)
def test_every_endpoint_writes_to_every_other(backbone, content):
    for sender, recipient in permutations(backbone.hosts, 2):
        message = sender.send_message(recipient.identity.address, content)
        backbone.advance_time(10)
        shown, outcome = recipient.events.pop(), sender.events.pop()
        assert (shown.message.message_id, shown.message.content) == (message.message_id, content)
        assert shown.message.sender == sender.identity.address
        assert outcome.kind == ("delivered" if {sender, recipient} == set(backbone.hosts[:2]) else "received")
        assert not sender.events and not recipient.events
        assert max(len(packet.encode()) for packet in sender.sent_packets) <= 500


def test_forged_message_is_dropped_and_repeated_copies_get_one_proof(backbone):
    coordinator, _, outsider, _ = backbone.hosts
    message = create_message(outsider.identity, coordinator.identity.address, 1.5, b"text")
    coordinator.inject_message(message._replace(signature=bytes(64)))
    backbone.advance_time(10)
    assert (coordinator.events, coordinator.count_proofs()) == ([], 0)

    for _ in range(3):
        coordinator.inject_message(message)
    assert (len(coordinator.events), coordinator.count_proofs()) == (1, 1)
    backbone.advance_time(30)
    coordinator.inject_message(message)
    assert (len(coordinator.events), coordinator.count_proofs()) == (1, 2)


def test_lxmf_message_is_proven_only_after_it_is_saved(backbone):
    coordinator, _, outsider, _ = backbone.hosts
    outsider.send_message(coordinator.identity.address, "first")
    backbone.advance_time(10)
    coordinator.database.execute("PRAGMA query_only=ON")
    outsider.send_message(coordinator.identity.address, "second")
    backbone.advance_time(200)
    assert coordinator.count_proofs() == 1
    coordinator.database.execute("PRAGMA query_only=OFF")
    backbone.advance_time(200)
    assert [event.kind for event in outsider.events] == ["received"] * 2


def test_ratchet_is_used_and_the_proven_token_mode_is_remembered(backbone):
    coordinator = backbone.hosts[0]
    client, ratchet = generate_identity(backbone.random), generate_identity(backbone.random)
    coordinator.send_message(client.address, "first")
    backbone.advance_time(1)
    announce = create_announce(client, 1, ratchet=ratchet.public_key[:32]).to_packet()
    coordinator.inject_packet(announce)
    backbone.advance_time(60)  # The first retry has jitter, and can come after 67 s.
    packet_hash = coordinator.list_packets(client.address)[1].compute_hash()
    coordinator.inject_packet(create_proof(packet_hash, ratchet.sign(packet_hash)))
    assert coordinator.events == []
    coordinator.inject_packet(create_proof(packet_hash, client.sign(packet_hash)))
    coordinator.send_message(client.address, "second")
    backbone.advance_time(0.5)
    coordinator.inject_packet(announce)  # The answer to the lookup that precedes each text.
    backbone.advance_time(0.5)

    bodies = [packet.body for packet in coordinator.list_packets(client.address)]
    modes = [decrypt_with_identity(client, body, [ratchet.exchange_key])[1] for body in bodies]
    assert modes == [TokenMode.AES_256, TokenMode.AES_128, TokenMode.AES_128]
    with pytest.raises(MalformedPacketError):
        decrypt_with_identity(client, bodies[0])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replayed_member_packet_never_reaches_the_messenger(backbone, is_restarted, monkeypatch):
    sender, recipient, *_ = backbone.hosts
    sender.send_message(recipient.identity.address, "text")
    backbone.advance_time(2)
    assert [event.kind for event in sender.events] == ["delivered"]
    captured, received = sender.list_packets(recipient.identity.address), []

    def record_packet(receiver, packet, now_s):
        received.append(packet)
        return None, None, None

    monkeypatch.setattr(MemberReceiver, "receive_envelope", record_packet)
    if is_restarted:
        recipient.node = create_node(recipient.context, backbone.now_s)
        backbone.timer_owners[recipient.connection_id] = recipient.node
    for delay_s in 2, 60:
        backbone.advance_time(delay_s)
        for packet in captured:
            recipient.inject_packet(packet)
    backbone.advance_time(2)
    assert not received
    sender.send_message(recipient.identity.address, "new")
    backbone.advance_time(2)
    assert len(received) == 1
