"""A delivered message was saved and shown once, and every other message is retried until it fails."""

from collections import Counter
from hashlib import sha256

import pytest
from support.messaging import UTC_ORIGIN_S, MemberNetwork

from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.envelope import derive_pairwise_keys
from ridgemesh.crypto.identity import verify_signature
from ridgemesh.crypto.proof import compute_message_id, create_proof, get_signed_bytes
from ridgemesh.messaging.delivery.records import encode_canonical_message, parse_record
from ridgemesh.messaging.model import Location, Notice, NoticeKind
from ridgemesh.testbed.sim.host import create_memory_database

# Two-byte characters from alternating Unicode blocks do not compress.
LONGEST_TEXT = "".join(chr(0x700 + index % 2 * 128 + index % 127) for index in range(2048))
LOCATION = Location(46.85231, -121.76032, 2950, 8)


def test_location_takes_18_bytes_and_ends_with_the_recipients_signature(network, sender, recipient):
    message = sender.send_message(recipient, LOCATION)
    network.advance_time(600)

    assert [len(packet.payload) for _, packet in network.transmissions] == [18, 65]
    (shown,), (delivered,) = recipient.store.list_inbox(), sender.store.list_outbox()
    assert (shown.message_id, shown.content, shown.created_at_s) == (
        message.message_id,
        LOCATION,
        UTC_ORIGIN_S,
    )
    assert delivered.status == "delivered" and delivered.signed_bytes.endswith(message.message_id)
    assert delivered.public_key == recipient.identity.public_key[32:]
    assert verify_signature(delivered.public_key, delivered.signature, delivered.signed_bytes)


@pytest.mark.parametrize("content", ["ok", LOCATION])
def test_equal_contents_in_one_second_are_separate_messages(network, sender, recipient, content):
    for _ in range(200):
        sender.send_message(recipient, content)
    network.advance_time(600)
    assert recipient.list_event_contents("shown") == [content] * 200


@pytest.mark.parametrize("content", ["Found alive", LOCATION, Notice(NoticeKind.CALLOUT, text="Muster")])
def test_only_the_two_ends_can_confirm_the_exact_content_from_a_proof(network, sender, recipient, content):
    if isinstance(content, Notice):
        sender.messenger.send_notice([recipient.identity.address], content, 0, 60, False)
    else:
        sender.send_message(recipient, content)
    ((_, _, plaintext),) = sender.store.list_pending_messages()
    guess = encode_canonical_message(parse_record(plaintext))
    network.advance_time(10)
    (proof,) = network.list_packets(recipient)

    addresses = sender.identity.address + recipient.identity.address
    message_ids = [sha256(b"ridgemesh message 1" + addresses + guess).digest()]
    for endpoint in network.endpoints[2], recipient:
        key = derive_pairwise_keys(endpoint.identity, sender.identity.public_key).receive_key
        key.addresses = addresses
        message_ids.append(compute_message_id(key, guess))
    assert [
        verify_signature(recipient.identity.public_key, proof.payload[1:], get_signed_bytes(message_id))
        for message_id in message_ids
    ] == [False, False, True]


def test_proof_by_another_key_or_for_another_message_is_ignored(network, sender, recipient):
    network.drop_packets(lambda packet: True)
    message = sender.send_message(recipient, "status?")
    network.advance_time(1)
    for proof in (
        create_proof(network.endpoints[2].identity, message.message_id),
        create_proof(recipient.identity, message.message_id[:1] + bytes(31)),
        b"",
    ):
        sender.receive_packet(Packet(PacketKind.PROOF, 0, 1, proof), network.now_s)
    assert sender.get_message_status(message) == "pending"


def test_failure_is_final_and_a_late_proof_is_recorded_after_a_restart(network, sender, recipient):
    network.get_delays_s = lambda packet: [20]
    sender.send_message(recipient, "late", expiry_s=30)
    network.advance_time(30)
    assert sender.list_event_contents("failed") == ["late"]
    sender.restart_messenger()
    network.advance_time(100)

    (message,) = sender.store.list_outbox()
    assert (message.status, message.proven_at_s, len(sender.events)) == ("failed", UTC_ORIGIN_S + 40, 1)


@pytest.mark.slow
@pytest.mark.parametrize("has_source", [False, True])
def test_late_proof_is_recorded_behind_many_newer_failures(network, sender, recipient, has_source):
    sender.has_route = False
    message = sender.send_message(recipient, "late", expiry_s=30)
    for index in range(3000):
        sender.send_message(network.endpoints[2], Location(0, 0, index), expiry_s=30)
    network.advance_time(31)
    proof = create_proof(recipient.identity, message.message_id)
    sender.receive_packet(Packet(PacketKind.PROOF, has_source * recipient.short_address, 1, proof), 31)
    assert sender.store.get_outbox_message(message.message_id).proven_at_s == UTC_ORIGIN_S + 31


@pytest.mark.parametrize("text", ["short", LONGEST_TEXT], ids=["short", "fragmented"])
def test_unsaved_message_gets_no_proof(network, sender, recipient, text):
    recipient.database.execute("PRAGMA query_only=ON")
    sender.send_message(recipient, text)
    network.advance_time(600)
    assert PacketKind.PROOF not in {packet.kind for packet in network.list_packets(recipient)}
    assert not recipient.events and recipient.messenger.get_status(network.now_s)["storage_errors"] > 0

    recipient.database.execute("PRAGMA query_only=OFF")
    network.advance_time(200)
    assert sender.list_event_contents("delivered") == recipient.list_event_contents("shown") == [text]


def test_sender_reports_no_outcome_until_it_is_saved(network, sender, recipient):
    sender.send_message(recipient, "proven")
    sender.send_message(recipient, "expired", expiry_s=20)
    sender.database.execute("PRAGMA query_only=ON")
    with pytest.raises(StorageError):
        sender.send_message(recipient, "unsaved")
    network.advance_time(100)
    assert sender.events == []

    sender.database.execute("PRAGMA query_only=OFF")
    network.advance_time(200)
    assert {event.message.content: event.kind for event in sender.events} == {
        "proven": "delivered",
        "expired": "failed",
    }


def test_expired_message_is_not_sent_while_its_failure_cannot_be_saved(network, sender, recipient):
    sender.has_route = False
    expired = sender.send_message(recipient, "expired", expiry_s=20)
    sender.send_message(recipient, "current")
    sender.database.execute("PRAGMA query_only=ON")
    network.advance_time(30)
    sender.has_route = True
    network.advance_time(300)
    assert recipient.list_event_contents("shown") == ["current"]
    assert sender.messenger.get_pending_reason(expired.message_id) == "storage_failed"

    sender.database.execute("PRAGMA query_only=OFF")
    network.advance_time(10)
    assert sender.list_event_contents("failed") == ["expired"]


def test_sender_with_rolled_back_database_and_clock_sends_a_new_message(network, sender, recipient):
    network.get_utc_s = lambda: UTC_ORIGIN_S
    for _ in range(3):
        sender.database = create_memory_database()
        sender.restart_messenger()
        sender.send_message(recipient, "on scene")
        network.advance_time(10)
    assert recipient.list_event_contents("shown") == ["on scene"] * 3


def test_idempotency_key_returns_the_first_message(network, sender, recipient):
    location = Location(46.123456789, 7.1)
    first = sender.send_message(recipient, location, idempotency_key="key")
    network.advance_time(10)
    sender.restart_messenger()
    second = sender.send_message(recipient, location, idempotency_key="key")
    assert (second.message_id, second.status) == (first.message_id, "delivered")
    with pytest.raises(InputError, match="different message"):
        sender.send_message(recipient, "other", idempotency_key="key")


@pytest.mark.parametrize(
    ("recipient_index", "text", "expiry_s", "expected_error"),
    [
        (1, LONGEST_TEXT + "x", 60, "limit of 4096"),
        (1, "\ud800", 60, "surrogate"),
        (1, "text", float("nan"), "expiry_s"),
        (0, "text", 60, "own address"),
        (3, "text", 60, "revoked"),
    ],
    ids=["size", "encoding", "expiry", "self", "revoked"],
)
def test_invalid_submission_is_refused(network, sender, recipient_index, text, expiry_s, expected_error):
    with pytest.raises(InputError, match=expected_error):
        sender.send_message(network.endpoints[recipient_index], text, expiry_s=expiry_s)
    assert sender.store.list_outbox() == []


def test_revoked_members_message_is_not_shown_or_proven(network, recipient):
    network.endpoints[3].send_message(recipient, "text")
    network.advance_time(100)
    assert network.transmissions and not recipient.events and not network.list_packets(recipient)


def test_only_lost_fragments_are_resent(network, sender, recipient):
    network.drop_packets(lambda packet: len(network.transmissions) in (1, 2))
    sender.send_message(recipient, LONGEST_TEXT)
    network.advance_time(60)

    assert recipient.list_event_contents("shown") == [LONGEST_TEXT]
    sizes = [len(packet.payload) for packet in network.list_packets(sender)]
    assert (len(sizes), max(sizes)) == (40 + 2, 120)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_each_message_is_shown_once_under_loss_duplication_reordering_and_restarts(seed):
    network = MemberNetwork(member_count=4, seed=seed)
    random = network.random
    network.get_delays_s = lambda packet: [
        random.expovariate(1 / 6) for _ in range(random.choice([0, 1, 1, 2]))
    ]
    submitted = {}
    for _ in range(40):
        sender, recipient = random.sample(network.endpoints, 2)
        content = random.choice(["ok", LOCATION, LONGEST_TEXT[: random.choice([45, 53, 54, 450])]])
        message = sender.send_message(recipient, content, expiry_s=10_000, is_emergency=random.random() < 0.2)
        submitted[message.message_id] = content
        network.advance_time(random.uniform(0, 30))
        random.choice(network.endpoints).restart_messenger()
    network.advance_time(10_000)

    events = [event for endpoint in network.endpoints for event in endpoint.events]
    assert Counter(
        (event.kind, event.message.message_id, event.message.content) for event in events
    ) == Counter((kind, *item) for item in submitted.items() for kind in ("shown", "delivered"))
