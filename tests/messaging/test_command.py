"""Messages to `command`: whichever of 20 coordinators are online."""

import pytest
from support.messaging import MemberNetwork

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.database import open_database
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.notices import get_notice
from ridgemesh.messaging.sos import SosService
from ridgemesh.node.names import format_call_sign, resolve_address
from ridgemesh.radio.payloads import COMMAND_ADDRESS

LOCATION = Location(46.5, 7.25, 2140, 5)
LONG_TEXT = "".join(chr(0x700 + index % 2 * 128 + index % 127) for index in range(500))


@pytest.fixture
def network():
    network = MemberNetwork(22, overrides={index: {"role": Role.COORDINATOR} for index in range(2, 22)})
    network.get_delays_s = lambda packet: [2 if min(packet.source, packet.destination) <= 2 else 0.1]
    return network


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


@pytest.mark.parametrize("online_count", [1, 20])
def test_sos_and_its_updates_cross_the_radio_once_each(network, sender, coordinators, online_count):
    online = coordinators[-online_count:]
    set_online(coordinators, online)
    services = [SosService(endpoint.messenger) for endpoint in (sender, *online)]

    def list_states():
        return [alert.state for service in services for alert in service.list_alerts()]

    notice_id = get_notice(services[0].send_alert(None, network.now_s).message).notice_id
    network.advance_time(10)
    assert list_states() == ["open"] * len(services)
    assert [delivery.status for delivery in services[0].get_alert(notice_id).deliveries] == ["delivered"]
    network.advance_time(600)
    # The first SOS has the key for six coordinators. If none of them is online, it costs a key exchange.
    assert pop_radio_sizes(network) == [110, 21, *([11, 45] if online_count == 1 else []), 65]
    for send_update, state in (
        (services[1].acknowledge_alert, "acknowledged"),
        (services[0].cancel_alert, "cancelled"),
    ):
        assert send_update(notice_id, network.now_s).update_deliveries[0].status == "pending"
        network.advance_time(600)
        assert (list_states(), pop_radio_sizes(network)) == ([state] * len(services), [21, 65])


def test_position_takes_21_bytes_and_another_coordinator_takes_over(network, sender, coordinators):
    signer = send_to_command(sender, "Radio check").signer
    online = [coordinator for coordinator in coordinators if coordinator.identity.address != signer][:1]
    set_online(coordinators, online)
    online[0].restart_messenger()
    sender.database = open_database(":memory:")
    sender.restart_messenger()
    pop_radio_sizes(network)
    message = send_to_command(sender, LOCATION)
    assert pop_radio_sizes(network) == [21, 65]
    assert verify_signature(online[0].identity.public_key, message.signature, message.signed_bytes)
    shown = online[0].store.list_inbox()[0]
    assert (shown.message_id, shown.is_to_command) == (message.message_id, True)


def test_new_coordinator_gets_the_key_from_a_peer_or_else_from_the_sender(network, sender, coordinators):
    for online, expected_count in (coordinators[:1], 4), (coordinators[:3], 2), (coordinators[3:], 4):
        set_online(coordinators, online)
        message = send_to_command(sender, LOCATION)
        assert (message.status, len(pop_radio_sizes(network))) == ("delivered", expected_count)
        assert {endpoint.store.list_inbox()[0].message_id for endpoint in online} == {message.message_id}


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
    network.advance_time(30)
    network.transmissions.clear()
    assert send_to_command(sender, "after").status == "delivered"
    (packet,) = (packet for _, packet in network.transmissions if packet.destination == COMMAND_ADDRESS)
    for endpoint in revoked, network.endpoints[1]:
        endpoint.receive_packet(packet, network.now_s)
    network.advance_time(600)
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
