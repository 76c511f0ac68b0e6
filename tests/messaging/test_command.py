"""Messages to `command`: whichever of 20 coordinators are online."""

from itertools import product

import pytest
from support.membership import omit_command_key
from support.messaging import MemberNetwork

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.command import CommandKeys
from ridgemesh.messaging.database import open_database
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.sos import SosService
from ridgemesh.node.names import format_call_sign, resolve_address
from ridgemesh.radio.packet import Packet, PacketKind
from ridgemesh.radio.payloads import COMMAND_ADDRESS

LOCATION = Location(46.5, 7.25, 2140, 5)
LONG_TEXT = "".join(chr(0x700 + index % 2 * 128 + index % 127) for index in range(500))


def create_network():
    network = MemberNetwork(22, overrides={index: {"role": Role.COORDINATOR} for index in range(2, 22)})
    network.get_delays_s = lambda packet: [2 if min(packet.source, packet.destination) <= 2 else 0.1]
    return network


@pytest.fixture
def network():
    return create_network()


@pytest.fixture
def coordinators(network):
    return network.endpoints[2:]


def send_to_command(sender, content, duration_s=12):
    message = sender.messenger.send_message(COMMAND_RECIPIENT, content, sender.network.now_s)
    sender.network.advance_time(duration_s)
    return sender.store.get_outbox_message(message.message_id)


def pop_radio_sizes(network):
    sizes = [len(p.payload) for _, p in network.transmissions if 1 in (p.source, p.destination)]
    network.transmissions.clear()
    return sizes


def set_online(coordinators, online):
    for coordinator in coordinators:
        coordinator.is_online = coordinator in online


def test_message_to_command_is_as_long_as_one_to_a_named_coordinator():
    sizes = []
    for is_named in False, True:
        network = create_network()
        sender, coordinator = network.endpoints[0], network.endpoints[-1]
        set_online(network.endpoints[2:], [coordinator])
        recipient = coordinator.identity.address if is_named else COMMAND_RECIPIENT
        for content in "Segment 3 clear", LOCATION, LOCATION, LONG_TEXT:
            sender.messenger.send_message(recipient, content, network.now_s)
            network.advance_time(30)
        SosService(sender.messenger).send_alert(None, network.now_s, recipients=[recipient])
        network.advance_time(30)
        assert len(sender.store.list_outbox(status="delivered")) == 5
        sizes.append(pop_radio_sizes(network))
    assert sizes[0] == sizes[1]


def test_order_is_as_long_as_a_private_message_and_is_from_command(network, sender, coordinators):
    sizes = []
    for is_private in False, True:
        coordinators[0].send_message(sender, "Leave the slope", is_private=is_private)
        network.advance_time(30)
        sizes.append(pop_radio_sizes(network))
    assert sizes[0] == sizes[1]
    author = coordinators[0].identity.address
    messages = sender.store.list_inbox(after_row_id=0)
    assert [(m.sender, m.author) for m in messages] == [(COMMAND_RECIPIENT, author), (author, None)]


def test_any_coordinator_reads_a_first_message_without_a_peer(network, sender, coordinators):
    for coordinator in coordinators:
        set_online(coordinators, [coordinator])
        sender.database = open_database(":memory:")
        sender.restart_messenger()
        message = send_to_command(sender, LOCATION)
        assert len(pop_radio_sizes(network)) == 2
        assert verify_signature(coordinator.identity.public_key, message.signature, message.signed_bytes)
        shown = coordinator.store.list_inbox()[0]
        assert (shown.message_id, shown.is_to_command) == (message.message_id, True)


def test_undecryptable_packet_costs_a_bounded_number_of_keys_and_one_reply(network, sender, coordinators):
    for revoked in coordinators[1:9]:
        network.revoke_member(revoked)
    keys = CommandKeys(coordinators[0].messenger.context).generate_receive_keys(network.roster.get_member(1))
    assert len(list(keys)) == 5
    for index in range(20):
        payload = b"\xc7key\xff\xff" + bytes([index]) * 104
        coordinators[0].receive_packet(Packet(PacketKind.MESSAGE, 1, COMMAND_ADDRESS, payload, True), 0)
    assert coordinators[0].messenger.get_status(0)["rejected_packets"] == 20
    assert len(network.list_packets(coordinators[0])) == 1 and not coordinators[0].events


@pytest.mark.parametrize("content", [LOCATION, "Glove found", LONG_TEXT], ids=["position", "text", "long"])
def test_roster_without_a_command_key_warns_and_still_reaches_each_shift(content):
    with omit_command_key():
        network = create_network()
    sender, other, *coordinators = network.endpoints
    for endpoint in sender, coordinators[0]:
        (warning,) = endpoint.messenger.get_status(0)["warnings"]
        assert "ridgemesh district upgrade" in warning
    for coordinator in coordinators[19], coordinators[3]:
        set_online(coordinators, [coordinator])
        assert send_to_command(sender, content, 900).signer == coordinator.identity.address
        pop_radio_sizes(network)
        assert send_to_command(sender, LOCATION).status == "delivered"
        assert len(pop_radio_sizes(network)) == 2
    set_online(coordinators, coordinators[17:18])
    SosService(sender.messenger).send_alert(None, network.now_s)
    network.advance_time(180)
    assert [alert.state for alert in SosService(coordinators[17].messenger).list_alerts()] == ["open"]

    sender.has_route = False
    message = send_to_command(sender, "pending at the upgrade")
    network.roster.sign_command_key(network._authority)
    sender.restart_messenger()
    sender.has_route = True
    network.advance_time(30)
    assert (
        sender.get_message_status(message) == "delivered" and not sender.messenger.get_status(0)["warnings"]
    )
    for _, packet in list(network.transmissions):
        other.receive_packet(packet._replace(destination=COMMAND_ADDRESS), network.now_s)
    assert not other.events


@pytest.mark.parametrize("seed", range(4))
def test_messages_are_delivered_under_loss_and_shift_changes(network, sender, coordinators, seed):
    random = network.random
    random.seed(seed)
    network.drop_packets(lambda packet: random.random() < 0.3)
    for index in range(12):
        set_online(coordinators, random.sample(coordinators, 2))
        random.choice(network.endpoints).restart_messenger()
        send_to_command(sender, random.choice([str(index), LONG_TEXT]), 30)
    network.advance_time(3000)
    stores = {coordinator.identity.address: coordinator.store for coordinator in coordinators}
    for message in sender.store.list_outbox():
        assert message.status == "delivered"
        assert stores[message.signer].find_inbox_id(sender.identity.address, message.message_id)


def test_handheld_and_revoked_coordinator_cannot_read_a_captured_message(network, sender, coordinators):
    send_to_command(sender, "before")
    sender.has_route = False
    send_to_command(sender, "pending at the revocation")
    revoked = coordinators[0]
    network.revoke_member(revoked)
    sender.has_route = True
    network.transmissions.clear()
    network.advance_time(30)
    assert send_to_command(sender, "after").status == "delivered"
    packets = [packet for _, packet in network.transmissions if packet.destination == COMMAND_ADDRESS]
    assert len(packets) == 2
    for endpoint, packet in product((revoked, network.endpoints[1]), packets):
        endpoint.receive_packet(packet, network.now_s)
    assert (revoked.list_event_contents("shown"), network.endpoints[1].events) == (["before"], [])
    assert coordinators[1].list_event_contents("shown") == ["before", "pending at the revocation", "after"]


def test_member_keeps_the_call_sign_command(network):
    assert resolve_address("Command", network.roster) == COMMAND_RECIPIENT
    roster = MemberNetwork(overrides={0: {"call_sign": "COMMAND"}, 1: {"role": Role.COORDINATOR}}).roster
    assert resolve_address("command", roster) == roster.get_member(1).address
    assert resolve_address(format_call_sign(COMMAND_RECIPIENT, roster), roster) == COMMAND_RECIPIENT


def test_command_is_refused_without_a_coordinator():
    with pytest.raises(InputError, match="no other coordinator"):
        send_to_command(MemberNetwork().endpoints[0], "text")
