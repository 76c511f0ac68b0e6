"""Databases that the release with schema 2 wrote for the first two endpoints of `MemberNetwork`.

The recipient has eight of the sender's nine messages. Two of those are proven, two failed and five pending.
"""

import gzip
from pathlib import Path

import pytest
from support.messaging import MemberNetwork

from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import get_signed_bytes
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.positions import list_track
from ridgemesh.node.recovery import prepare_database


@pytest.fixture
def network(tmp_path):
    network = MemberNetwork(overrides={1: {"role": Role.COORDINATOR}})
    network.now_s = 200
    for name, endpoint in zip(("sender", "recipient"), network.endpoints, strict=True):
        data = (Path(__file__).parent / "data" / f"schema2_{name}.sqlite.gz").read_bytes()
        (tmp_path / name).write_bytes(gzip.decompress(data))
        assert prepare_database(tmp_path / name) is None
        endpoint.database = open_database(tmp_path / name)
        endpoint.reboot_host()
    return network


def test_pending_messages_keep_their_ids_and_are_shown_once_and_delivered(network, sender, recipient):
    pending_ids = [message.message_id for message in sender.store.list_outbox(status="pending")]
    assert (len(pending_ids), len(recipient.store.list_inbox())) == (5, 8)
    network.advance_time(30)

    assert recipient.list_event_contents("shown") == ["never sent"]
    assert {m.message_id for m in recipient.store.list_inbox()} == {
        m.message_id for m in sender.store.list_outbox()
    }
    for message in map(sender.store.get_outbox_message, pending_ids):
        assert message.status == "delivered" and message.message_id in message.signed_bytes
        assert verify_signature(message.public_key, message.signature, message.signed_bytes)
        assert not verify_signature(
            message.public_key, message.signature, get_signed_bytes(message.message_id)
        )


def test_resent_failures_that_had_arrived_are_proven_and_not_shown_again(network, sender, recipient):
    network.advance_time(30)
    failures = sender.store.list_outbox(status="failed")
    messages = [resend_message(sender.messenger, message, network.now_s) for message in failures]
    network.advance_time(60)
    assert list(map(sender.get_message_status, messages)) == ["delivered"] * 2
    assert recipient.list_event_contents("shown") == ["never sent"]


def test_new_messages_follow_the_stored_ones(network, sender, recipient):
    sender.send_message(recipient, "new", is_emergency=True)
    sender.send_message(recipient, Location(48, 9))
    network.advance_time(60)
    messages = list_conversation_messages(recipient.store, sender.identity.address)
    assert [messages[index].content for index in (0, 1, -1)] == ["new", "never sent", "proven"]
    assert [point.location.lat for point in list_track(recipient.store, sender.identity.address)] == [
        46,
        47,
        48,
    ]
