"""Messages to `command`: whichever of 20 coordinators are online."""

from copy import copy
from itertools import product
from random import Random
from unittest.mock import Mock, patch

import pytest
from support.membership import omit_command_key
from support.messaging import MemberNetwork

from ridgemesh.core.errors import InputError
from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.envelope import MessageKey
from ridgemesh.crypto.identity import generate_identity, verify_signature
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import KEY_REPLACEMENT, encode_addition, sign_change, sign_command_key
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.node.names import format_call_sign, resolve_address
from ridgemesh.provisioning.merge import merge_rosters
from ridgemesh.testbed.sim.host import create_memory_database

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
        sender.database = create_memory_database()
        sender.restart_messenger()
        message = send_to_command(sender, LOCATION)
        assert len(pop_radio_sizes(network)) == 2
        assert verify_signature(coordinator.identity.public_key, message.signature, message.signed_bytes)
        shown = coordinator.store.list_inbox()[0]
        assert (shown.message_id, shown.is_to_command) == (message.message_id, True)


def test_packet_from_a_captured_handheld_is_tried_with_few_keys(network, coordinators):
    """The first payload made the release 8669a8f try 65,536 keys for each later one."""
    for revoked in coordinators[1:9]:
        network.revoke_member(revoked)
    payloads = [bytes.fromhex("c76b6579ffff1c68ddecb756621204e5f13ebcf4e8df1943bc46cfbab601"), bytes(21)]
    with patch.object(MessageKey, "decrypt_envelope", autospec=True, return_value=None) as decrypt_envelope:
        for payload in payloads:
            coordinators[0].receive_packet(Packet(PacketKind.MESSAGE, 1, COMMAND_ADDRESS, payload, True), 0)
    assert decrypt_envelope.call_count <= 5 * len(payloads)
    assert len(network.list_packets(coordinators[0])) <= 1


def test_coordinator_that_is_revoked_after_a_merge_reads_nothing_later(network, sender, coordinators):
    roster, backup, stolen = network.roster, copy(network.roster), coordinators[0]
    authority, guest_key = network._authority, generate_identity(Random(99)).public_key
    sign_change(roster, authority, encode_addition(create_member(23, guest_key, Role.COORDINATOR, "guest")))
    network.revoke_member(Mock(short_address=23))
    send_to_command(sender, "before", 60)
    sign_change(backup, authority, KEY_REPLACEMENT)
    roster.replace_data(bytes(merge_rosters(authority, copy(roster), backup).roster))
    network.revoke_member(stolen)
    network.transmissions.clear()
    assert send_to_command(sender, "after", 60).status == "delivered"
    for packet in network.list_packets(sender):
        stolen.receive_packet(packet, network.now_s)
    assert stolen.list_event_contents("shown") == ["before"]


def test_roster_without_a_command_key_names_the_upgrade_and_loses_no_sos():
    with omit_command_key():
        network = create_network()
    sender, other, *coordinators = network.endpoints
    for endpoint in sender, coordinators[0]:
        (warning,) = endpoint.messenger.get_status(0)["warnings"]
        assert "ridgemesh district upgrade" in warning
        with pytest.raises(InputError, match="ridgemesh district upgrade"):
            send_to_command(endpoint, "Glove found")
    set_online(coordinators, coordinators[17:18])
    copies = SosService(sender.messenger).send_alert(None, network.now_s).deliveries
    network.advance_time(180)
    assert [alert.state for alert in SosService(coordinators[17].messenger).list_alerts()] == ["open"]
    (message,) = (copy for copy in copies if copy.recipient == COMMAND_RECIPIENT)
    assert sender.get_message_status(message) == "pending"

    sign_command_key(network.roster, network._authority)
    sender.restart_messenger()
    network.advance_time(30)
    assert (
        sender.get_message_status(message) == "delivered" and not sender.messenger.get_status(0)["warnings"]
    )
    assert [message.is_to_command for message in coordinators[17].store.list_inbox()] == [True]
    for _, packet in list(network.transmissions):
        other.receive_packet(packet._replace(destination=COMMAND_ADDRESS), network.now_s)
    assert not other.events


@pytest.mark.slow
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


def test_name_command_is_explained_without_a_coordinator():
    with pytest.raises(InputError, match="coordinators are absent or revoked"):
        resolve_address("command", MemberNetwork().roster)
