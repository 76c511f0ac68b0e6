"""The recipient of position reports, if a member has the call sign `Command`."""

from unittest.mock import Mock

import pytest
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.messaging.model import COMMAND_RECIPIENT


def send_report(call_sign, recipient_name, revoked_indexes=(), coordinator_call_sign="Base"):
    """Return the address of the member with `call_sign`, and that of the report's recipient."""
    network = MemberNetwork(
        3,
        revoked_indexes=revoked_indexes,
        overrides={
            1: {"call_sign": call_sign},
            2: {"role": Role.COORDINATOR, "call_sign": coordinator_call_sign},
        },
    )
    sender, member, _ = network.endpoints
    mailbox = Mailbox(sender, Mock(get_time_s=lambda: network.now_s), network.roster, None)
    request = {"to": recipient_name, "location": {"lat": 46, "lon": 7}, "fix_time_s": network.get_utc_s()}
    mailbox.send_position_report(request)
    (message,) = sender.store.list_outbox()
    return member.identity.address, message.recipient


@pytest.mark.parametrize("revoked_indexes", [(), (1,)])
@pytest.mark.parametrize("call_sign", ["Command", "command", "Leader"])
def test_default_recipient_is_every_coordinator(call_sign, revoked_indexes):
    assert send_report(call_sign, "command", revoked_indexes)[1] == COMMAND_RECIPIENT


def test_another_spelling_names_the_member():
    member_address, recipient = send_report("Command", "Command")
    assert recipient == member_address


def test_default_recipient_is_every_coordinator_if_members_have_both_of_its_names():
    assert send_report("Command", "command", coordinator_call_sign="All coordinators")[1] == COMMAND_RECIPIENT
