"""A pending message follows the roster that is current at each attempt."""

from contextlib import nullcontext
from copy import copy
from random import Random

import pytest
from support.membership import omit_command_key
from support.messaging import Endpoint, MemberNetwork

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role, create_member
from ridgemesh.crypto.roster_changes import encode_addition, sign_change, sign_command_key
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT


@pytest.fixture
def network():
    return MemberNetwork(overrides={1: {"role": Role.COORDINATOR}})


def add_member(network, call_sign, role=Role.HANDHELD):
    identity, short_address = generate_identity(Random(call_sign)), len(network.roster) + 1
    member = create_member(short_address, identity.public_key, role, call_sign)
    sign_change(network.roster, network._authority, encode_addition(member))
    sign_command_key(network.roster, network._authority)
    network.endpoints[short_address - 1 :] = [Endpoint(network, identity, short_address)]
    return network.endpoints[-1]


def test_order_waits_until_the_roster_has_its_recipient(network):
    coordinator, old_roster = network.endpoints[1], bytes(network.roster)
    order = coordinator.send_message(add_member(network, "alpha"), "Leave the slope")
    new_roster = bytes(network.roster)
    network.roster.replace_data(old_roster)
    coordinator.restart_messenger()
    network.advance_time(10)
    assert coordinator.messenger.get_pending_reason(order.message_id) == "no_route"
    network.roster.replace_data(new_roster)
    network.advance_time(10)
    assert coordinator.get_message_status(order) == "delivered"


def test_order_follows_its_recipient_to_another_short_address(network):
    coordinator, common_roster = network.endpoints[1], copy(network.roster)
    coordinator.send_message(add_member(network, "alpha"), "Leave the slope")
    network.roster.replace_data(bytes(common_roster))
    bravo, alpha = add_member(network, "bravo"), add_member(network, "alpha")
    network.advance_time(10)
    assert (alpha.list_event_contents("shown"), bravo.events) == (["Leave the slope"], [])


def test_sos_reaches_the_replacement_of_the_only_coordinator_after_a_restart(network, sender):
    alert = SosService(sender.messenger).send_alert(None, network.now_s)
    network.revoke_member(network.endpoints[1])
    sender.restart_messenger()
    network.advance_time(10)
    add_member(network, "post", Role.COORDINATOR)
    network.advance_time(10)
    assert sender.get_message_status(alert.message) == "delivered"


@pytest.mark.parametrize("has_command_key", [True, False])
def test_sos_without_a_coordinator_alerts_the_team_and_awaits_a_replacement(has_command_key):
    with nullcontext() if has_command_key else omit_command_key():
        network = MemberNetwork(
            3, overrides={0: {"team": "A"}, 1: {"team": "A"}, 2: {"role": Role.COORDINATOR}}
        )
        network.revoke_member(network.endpoints[2])
    sender, teammate = (SosService(endpoint.messenger) for endpoint in network.endpoints[:2])
    notice_id = sender.send_alert(None, network.now_s).message.content.notice_id
    network.advance_time(400)
    assert teammate.get_alert(notice_id).state == "open"
    sender.cancel_alert(notice_id, network.now_s)
    replacement = SosService(add_member(network, "post", Role.COORDINATOR).messenger)
    network.advance_time(10)
    assert [service.get_alert(notice_id).state for service in (teammate, replacement)] == ["cancelled"] * 2
    assert network.endpoints[0].store.list_outbox(status="pending") == []


def test_message_under_the_command_key_of_an_abandoned_fork_is_delivered(network, sender):
    common_roster = bytes(network.roster)
    network.revoke_member(add_member(network, "guest", Role.COORDINATOR))
    message = sender.messenger.send_message(COMMAND_RECIPIENT, "Glove found", network.now_s)
    network.roster.replace_data(common_roster)
    sender.restart_messenger()
    network.advance_time(60)
    assert sender.get_message_status(message) == "delivered"


@pytest.mark.parametrize("text", ["Glove found", bytes(range(150)).hex()], ids=["short", "long"])
@pytest.mark.parametrize("history", ["upgraded before the merge", "unsent", "saved without a proof"])
def test_message_without_a_stored_salt_survives_an_abandoned_fork(network, sender, text, history):
    (coordinator, *_) = (
        network.endpoints[a - 1] for a in network.roster.list_short_addresses(Role.COORDINATOR)
    )
    if history != "upgraded before the merge":  # A BLS proof under a replacement salt matches no message.
        network.add_proof_key(coordinator)
    common_roster = bytes(network.roster)
    network.revoke_member(add_member(network, "guest", Role.COORDINATOR))
    message = sender.messenger.send_message(COMMAND_RECIPIENT, text, network.now_s)
    sender.store.update_outbox_message(message.row_id, command_salt=None)  # As release 0.2.0 left it.
    if history == "upgraded before the merge":
        sender.restart_messenger()
    elif history == "saved without a proof":
        sender.is_online = False
        network.advance_time(10)
        sender.is_online = True
    network.roster.replace_data(common_roster)
    for _ in range(2):
        sender.restart_messenger()
    network.advance_time(60)
    assert sender.get_message_status(message) == "delivered"
    assert coordinator.list_event_contents("shown") == [text]
