"""The disk space that senders outside the roster can use."""

from contextlib import suppress

import pytest
from support.simulation import create_simulation

from ridgemesh.messaging.delivery.inbox import accept_message
from ridgemesh.messaging.store import quota
from ridgemesh.messaging.store.conversations import list_conversations
from ridgemesh.messaging.store.messages import UNUSED_PEER_COUNT_MAX, Peer
from ridgemesh.messaging.store.positions import is_position_source

STRANGER, CONTACT = bytes(16), bytes(range(16))


def accept_text(endpoint, sender, text="x" * 250):
    endpoint.store.save_peer(Peer(sender, bytes(64), bytes(32), 0, 0, None, "n" * 64))
    message_id = endpoint.network.random.randbytes(32)
    return accept_message(endpoint.messenger.context, message_id, sender, text, endpoint.get_utc_s(), False)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("address_count", "size_bytes_max"),
    [(1, quota.STRANGER_QUOTA_BYTES), (20_000, quota.ALL_STRANGERS_QUOTA_BYTES)],
)
def test_flood_stops_at_the_quota_and_affects_no_member_or_contact(
    network, sender, recipient, address_count, size_bytes_max
):
    with pytest.raises(quota.QuotaError):
        for index in range(20_000):
            accept_text(recipient, (index % address_count).to_bytes(16))
    assert len(recipient.database.serialize()) <= size_bytes_max
    recipient.messenger.send_message(CONTACT, "Where are you?", network.now_s)
    sender.send_message(recipient, "Radio check")
    network.advance_time(10)
    assert accept_text(recipient, CONTACT) and sender.list_event_contents("delivered") == ["Radio check"]
    network.now_s += quota.QUOTA_PERIOD_S
    assert accept_text(recipient, STRANGER)
    assert [c.peer for c in list_conversations(recipient.store, limit=3)][-1] == STRANGER


def test_message_beyond_the_quota_gets_no_proof(monkeypatch):
    monkeypatch.setattr(quota, "STRANGER_QUOTA_BYTES", 2000)
    simulation = create_simulation(handheld_count=0, outsider_count=1)
    (outsider,), (coordinator,) = simulation.outsiders, simulation.coordinators
    message_ids = [outsider.send_text(coordinator.address, "Buy now", expiry_s=120) for _ in range(2)]
    simulation.advance_time(130)
    assert sorted(map(outsider.get_status, message_ids)) == ["failed", "received"]
    assert coordinator.list_inbox_contents() == ["Buy now"]
    assert coordinator.get_node_status()["messages"]["refused_outsider_messages"] > 0


def test_last_free_space_is_reserved_for_members(network, sender, recipient):
    recipient.reboot_host()
    recipient.free_bytes = quota.MEMBER_RESERVE_BYTES
    for index in range(3 * UNUSED_PEER_COUNT_MAX):
        with suppress(quota.QuotaError):
            accept_text(recipient, index.to_bytes(16))
    sender.send_message(recipient, "Radio check")
    network.advance_time(10)
    assert recipient.list_event_contents("shown") == ["Radio check"]
    assert len(recipient.store.execute_statement("SELECT * FROM peers")) <= UNUSED_PEER_COUNT_MAX


def test_only_members_and_contacts_are_position_sources(network, sender, recipient):
    recipient.messenger.send_message(CONTACT, "Where are you?", network.now_s)
    accept_text(recipient, STRANGER)
    addresses = sender.identity.address, CONTACT, STRANGER
    assert [is_position_source(recipient.store, network.roster, a) for a in addresses] == [True, True, False]
