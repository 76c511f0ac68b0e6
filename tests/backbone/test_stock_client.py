"""Our codecs, session and links against an lxmf 0.6.2 client, through a stock hub and through ours."""

import time
from contextlib import closing

import pytest
from support.hubs import SessionDriver, StockHarness

from ridgemesh.backbone import lxmf
from ridgemesh.backbone.announce import AppData, encode_app_data, parse_announce, parse_app_data
from ridgemesh.backbone.link import KEEPALIVE_RESPONSE, LinkSignal, accept_link, open_link
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_path_request, create_proof
from ridgemesh.crypto.identity import compute_address, verify_signature
from ridgemesh.crypto.token import TokenMode, decrypt_with_identity, encrypt_to_identity

pytestmark = [pytest.mark.interop, pytest.mark.parametrize("hub", ["ours_on_tcp", "stock"], indirect=True)]

DIRECT_CONTENT_BYTES_MAX = 319  # One link packet, for a message with no title, fields or stamp.


class Conversation:
    """One of our sessions and a stock client, each holding the other's announce."""

    def __init__(self, hub, client, is_chained=False):
        self.hub = hub
        self.client = client
        self.driver = SessionDriver(hub, app_data=encode_app_data("Équipe 7"), get_emission_time_s=time.time)
        self.identity = self.driver.identity
        self.send_packet = self.driver.session.send_packet
        self.driver.wait_for_reports(1)
        if is_chained:  # A path request would defer the relay of our announce to the tick of the client's.
            hub.wait_until(
                lambda: client.report_path(self.identity.address, hub.advance_time)["has_path"], timeout_s=30
            )
        self.display_name = client.resolve_path(self.identity.address, advance_time=hub.advance_time)
        # Only after ours has arrived: two announces relayed in one tick trip a new connection's limiter.
        client.send_announce()
        self.send_packet(create_path_request(client.address, hub.random))  # Our hub sends none unrequested.
        self.client_announce = parse_announce(self.driver.pop_packet(destination=client.address))

    def wait_for_event(self, event):
        return self.client.wait_for_event(event, advance_time=self.hub.advance_time)

    def create_message(self, content, **options):
        return lxmf.create_message(self.identity, self.client.address, time.time(), content, **options)

    def send_opportunistic(self, message, mode=TokenMode.AES_128, ratchet=None):
        public_key, plaintext = self.client_announce.public_key, message.encode_opportunistic()
        body = encrypt_to_identity(public_key, plaintext, mode, self.hub.random, ratchet)
        packet = BackbonePacket(PacketType.DATA, self.client.address, body)
        self.send_packet(packet)
        return packet.compute_hash()

    def receive_link_event(self, link):
        return link.receive_packet(self.driver.pop_packet(destination=link.link_id), self.hub.now_s)

    def accept_client_link(self):
        request = self.driver.pop_packet(packet_type=PacketType.LINK_REQUEST)
        self.hub.advance_time(0.5)  # The client's receipt timeout is six times the setup round trip.
        link = accept_link(self.identity, request, self.send_packet, self.hub.random, self.hub.now_s)
        assert self.receive_link_event(link) is LinkSignal.ESTABLISHED
        return link


@pytest.fixture
def conversation(hub, stock):
    return Conversation(hub, stock.start_client(hub.port))


def test_client_verifies_and_proves_opportunistic_messages(conversation):
    announce = conversation.client_announce
    assert conversation.display_name == "Équipe 7"
    assert len(announce.ratchet) == 32
    for ratchet in announce.ratchet, None:
        message = conversation.create_message(b"x" * lxmf.OPPORTUNISTIC_CONTENT_BYTES_MAX)
        packet_hash = conversation.send_opportunistic(message, ratchet=ratchet)
        proof = conversation.driver.pop_packet(destination=packet_hash[:16])
        assert verify_signature(announce.public_key, proof.body, packet_hash)
        event = conversation.wait_for_event("received")
        assert (event["message_id"], event["is_verified"]) == (message.message_id.hex(), True)


def test_client_ignores_aes_256(conversation):
    conversation.send_opportunistic(conversation.create_message(b"AES-256"), TokenMode.AES_256)
    conversation.send_opportunistic(conversation.create_message(b"AES-128"))
    assert conversation.wait_for_event("received")["content"] == "AES-128"
    assert conversation.client.find_events("received") == []


def test_opportunistic_message_from_client_is_proved(conversation):
    identity = conversation.identity
    telemetry = lxmf.Telemetry(46.5, -121.25, 1500, fix_time_s=1_800_000_000)
    conversation.client.send_message(identity.address, "Höhe 1500", fields=lxmf.encode_telemetry(telemetry))
    packet = conversation.driver.pop_packet(destination=identity.address)
    plaintext, mode = decrypt_with_identity(identity, packet.body)
    message = lxmf.parse_message(packet.destination + plaintext)
    assert (message.content.decode(), mode) == ("Höhe 1500", TokenMode.AES_128)
    assert message.is_signed_by(conversation.client_announce.public_key)
    assert lxmf.parse_telemetry(message.fields) == telemetry
    conversation.send_packet(create_proof(packet.compute_hash(), identity.sign(packet.compute_hash())))
    assert conversation.wait_for_event("delivered")["content"] == "Höhe 1500"


def test_client_that_enforces_stamps_accepts_ours(hub, stock):
    conversation = Conversation(hub, stock.start_client(hub.port, stamp_cost=12))
    assert parse_app_data(conversation.client_announce.app_data) == AppData("Stock", 12)
    conversation.send_opportunistic(conversation.create_message(b"unstamped"))
    message = conversation.create_message(b"stamped")
    conversation.send_opportunistic(message._replace(stamp=lxmf.generate_stamp(message.message_id, 12)))
    event = conversation.wait_for_event("received")
    assert (event["content"], event["is_verified"]) == ("stamped", True)


def test_direct_message_from_client_is_proved(conversation):
    content = "x" * DIRECT_CONTENT_BYTES_MAX
    conversation.client.send_message(conversation.identity.address, content, is_direct=True)
    link = conversation.accept_client_link()
    data = conversation.receive_link_event(link)
    assert lxmf.parse_message(data.plaintext).content.decode() == content
    link.prove_packet(data.packet_hash)
    assert conversation.wait_for_event("delivered")["content"] == content
    assert conversation.receive_link_event(link) is LinkSignal.IDENTIFIED
    assert compute_address(link.peer_public_key) == conversation.client.address

    packet_hash = link.send_data(conversation.create_message(b"reply").encode_direct())
    assert conversation.receive_link_event(link).packet_hash == packet_hash
    assert conversation.wait_for_event("received")["content"] == "reply"


def test_client_accepts_our_link(hub, conversation):
    link = open_link(conversation.client_announce.public_key, conversation.send_packet, hub.random, hub.now_s)
    assert conversation.receive_link_event(link) is LinkSignal.ESTABLISHED
    packet_hash = link.send_data(conversation.create_message(b"direct").encode_direct())
    assert conversation.receive_link_event(link).packet_hash == packet_hash
    event = conversation.wait_for_event("received")
    assert (event["content"], event["is_verified"], event["is_direct"]) == ("direct", True, True)

    link.send_identity(conversation.identity)
    link.handle_timer(link.get_timer())
    assert conversation.driver.pop_packet(destination=link.link_id).body == KEEPALIVE_RESPONSE
    conversation.client.send_message(conversation.identity.address, "same link", is_direct=True)
    assert lxmf.parse_message(conversation.receive_link_event(link).plaintext).content == b"same link"


def test_rejected_resource_fails_at_client(conversation):
    content = "x" * (DIRECT_CONTENT_BYTES_MAX + 1)
    conversation.client.send_message(conversation.identity.address, content, is_direct=True)
    assert conversation.receive_link_event(conversation.accept_client_link()) is LinkSignal.RESOURCE_REJECTED
    assert conversation.wait_for_event("failed")["content"] == content


def test_message_crosses_chain_of_two_hubs(hub, stock):
    with closing(StockHarness(stock.start_hub(upstream_port=hub.port))) as second_hub:
        second_hub.step_callbacks.append(lambda: hub.advance_time(0.05))
        conversation = Conversation(second_hub, stock.start_client(hub.port), is_chained=True)
        packet_hash = conversation.send_opportunistic(conversation.create_message(b"two hubs"))
        assert conversation.driver.pop_packet(destination=packet_hash[:16]).hop_count == 2
        assert conversation.wait_for_event("received")["content"] == "two hubs"
