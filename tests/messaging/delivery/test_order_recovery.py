"""Only a sender that has lost its order keys moves a message above those that its recipient has."""

from unittest.mock import Mock, patch

import pytest
from support.command import list_log_bodies
from support.messaging import MemberNetwork

from ridgemesh.cli.output import format_inbox_message
from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.crypto.roster import Role
from ridgemesh.daemon.api.mailbox import create_inbox_record
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.delivery.records import UNCHANGED_KEYS, EnvelopeHeader, split_envelope_header
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.messaging.store.positions import Position, list_newest_positions, list_track
from ridgemesh.testbed.sim.host import create_memory_database

DAY_S = 86_400
GROUP_KEYS = Mock(get_confidential_group_key=lambda: bytes(32), list_group_keys=lambda: [bytes(32)])


@pytest.fixture
def network():
    network = MemberNetwork(4, overrides={index: {"role": Role.COORDINATOR} for index in (2, 3)})
    for endpoint in network.endpoints:
        endpoint.reboot_host()
    network.advance_time(10)
    return network


def list_texts(endpoint, peer):
    messages = reversed(list_conversation_messages(endpoint.store, peer))
    return [(message.content, message.is_late) for message in messages]


def copy_log(source, destination):
    bodies = list_log_bodies(source.store)
    clock_offset_s = destination.messenger.context.clock.get_offset_s()
    destination.messenger.log.merge_entries(bodies, destination.get_utc_s(), clock_offset_s)


def lose_database(endpoint, clock_error_s):
    endpoint.database, endpoint.clock_error_s = create_memory_database(), clock_error_s
    endpoint.reboot_host()
    endpoint.network.advance_time(3)


def delay_next_attempt(network, duration_s=20):
    network.get_delays_s = lambda packet: [duration_s]
    network.advance_time(1)
    network.get_delays_s = lambda packet: [2]


def test_countermand_from_a_fast_clock_stays_newest_and_a_resend_is_shown_once(network, recipient):
    base, post = network.endpoints[2:]
    post.clock_error_s = 3600
    failure = base.send_message(recipient, "Leave the hut", expiry_s=1)
    network.advance_time(10)
    base.send_message(recipient, "Enter the gully")
    delay_next_attempt(network)
    copy_log(base, post)
    post.send_message(recipient, "Do NOT enter the gully")
    network.advance_time(60)
    resend_message(base.messenger, base.store.get_outbox_message(failure.message_id), network.now_s)
    network.advance_time(60)
    assert list_texts(recipient, COMMAND_RECIPIENT) == [
        ("Leave the hut", False),
        ("Enter the gully", True),
        ("Do NOT enter the gully", False),
    ]
    assert all(message.proof for message in base.store.list_outbox())


def test_attempts_in_transit_during_a_forward_clock_step_stay_older(network, sender, recipient):
    for content in "All fine here", Location(46.1, 7):
        sender.send_message(recipient, content)
    delay_next_attempt(network)
    sender.clock_error_s = 3600
    position = Position(sender.identity.address, Location(46.2, 7), sender.get_utc_s())
    service = SosService(sender.messenger)
    alert = service.send_alert(position, network.now_s, recipients=[recipient.identity.address])
    network.advance_time(60)
    texts = list_texts(recipient, sender.identity.address)
    assert texts == [("All fine here", True), (alert.message.content, False)]
    assert list_newest_positions(recipient.store)[0].location.lat == 46.2
    assert len(sender.list_event_contents("delivered")) == 3


def test_repeated_broadcast_stays_older_than_its_countermand(network, recipient):
    base = network.endpoints[2]
    for endpoint in base, recipient:
        object.__setattr__(endpoint.messenger.context, "group_keys", GROUP_KEYS)
    network.drop_packets(lambda packet: True)
    with patch("ridgemesh.messaging.delivery.broadcasts.HANDHELD_COUNT_MIN", 1):
        group = GroupService(base.messenger).send_group_message(None, "Enter", network.now_s)
    (broadcast,) = (packet for packet in network.list_packets(base) if packet.kind is PacketKind.GROUP)
    network.advance_time(4200)
    network.drop_packets(lambda packet: False)
    base.send_message(recipient, "Do NOT enter")
    network.advance_time(10)
    recipient.receive_packet(broadcast, network.now_s)
    assert list_texts(recipient, COMMAND_RECIPIENT) == [
        (group.message.content, True),
        ("Do NOT enter", False),
    ]


def broadcast_countermand(network, recipient, interval_s=6):
    """Return the countermand of an order that its author lacks and that came from a fast clock."""
    base, post = network.endpoints[2:]
    base.clock_error_s = 300
    for endpoint in post, recipient:
        object.__setattr__(endpoint.messenger.context, "group_keys", GROUP_KEYS)
    base.send_message(recipient, "Enter")
    network.advance_time(interval_s)
    with patch("ridgemesh.messaging.delivery.broadcasts.HANDHELD_COUNT_MIN", 1):
        group = GroupService(post.messenger).send_group_message(None, "Do NOT enter", network.now_s)
    (broadcast,) = (packet for packet in network.list_packets(post) if packet.kind is PacketKind.GROUP)
    recipient.receive_packet(broadcast, network.now_s)
    return group.message.content


def test_broadcast_countermand_is_newest_although_its_reply_is_held(network, recipient):
    countermand = broadcast_countermand(network, recipient)
    network.advance_time(300)
    assert list_texts(recipient, COMMAND_RECIPIENT) == [("Enter", False), (countermand, False)]


def test_order_that_arrives_while_a_broadcasts_reply_is_held_stays_newest(network, recipient):
    base, post = network.endpoints[2:]
    countermand = broadcast_countermand(network, recipient)
    network.advance_time(1)
    base.send_message(recipient, "Return")
    network.advance_time(300)
    assert list_texts(recipient, COMMAND_RECIPIENT)[-1] == ("Return", False)
    (copy,) = (m for m in post.store.list_outbox() if m.recipient == recipient.identity.address)
    assert copy.content == countermand and copy.proof


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an order status reports only the newest key")
def test_broadcast_countermand_is_listed_between_two_orders_of_a_fast_clock(network, recipient):
    countermand = broadcast_countermand(network, recipient)
    network.advance_time(1)
    network.endpoints[2].send_message(recipient, "Return")
    network.advance_time(300)
    assert [text for text, _ in list_texts(recipient, COMMAND_RECIPIENT)] == ["Enter", countermand, "Return"]


def mark_open_bug(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("delay_s", [300, mark_open_bug(1, "a raised key passes its author's proven keys")])
def test_broadcast_countermand_stays_before_its_authors_next_text(network, recipient, delay_s):
    base, post = network.endpoints[2:]
    countermand = broadcast_countermand(network, recipient, interval_s=170)
    network.advance_time(delay_s)
    copy_log(base, post)
    post.send_message(recipient, "Report")
    network.advance_time(300)
    assert [text for text, _ in list_texts(recipient, COMMAND_RECIPIENT)] == ["Enter", countermand, "Report"]


@pytest.mark.parametrize("is_broadcast", [False, True])
@pytest.mark.parametrize("delay_s", [2, mark_open_bug(40, "an order status omits its time in transit")])
def test_countermand_is_newest_after_a_delayed_order_status(network, recipient, delay_s, is_broadcast):
    if is_broadcast:
        countermand = broadcast_countermand(network, recipient, interval_s=14)
    else:
        base, post = network.endpoints[2:]
        base.clock_error_s = 300
        base.send_message(recipient, "Enter")
        network.advance_time(14)
        countermand = post.send_message(recipient, "Do NOT enter").content
    network.get_delays_s = lambda packet: [delay_s if packet.source == recipient.short_address else 2]
    network.advance_time(300)
    assert [text for text, _ in list_texts(recipient, COMMAND_RECIPIENT)] == ["Enter", countermand]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_backlog_of_a_sender_with_a_new_database_and_a_slow_clock_is_newest(network, sender, seed):
    random, (base, post), address = network.random, network.endpoints[2:], sender.identity.address
    random.seed(seed)
    post.is_online = False
    for index in range(5):
        if index == 1:
            lose_database(sender, -DAY_S)
            sender.has_route = False
        for content in str(index) * (1 + 300 * (seed % 2)), Location(index, 7):
            sender.messenger.send_message(COMMAND_RECIPIENT, content, network.now_s, expiry_s=DAY_S)
        network.advance_time(700)
    sender.has_route = True
    network.drop_packets(lambda packet: random.random() < 0.3)
    for _ in range(3):
        network.advance_time(random.uniform(1, 20))
        sender.restart_messenger()
    network.advance_time(7200)
    copy_log(base, post)
    assert len(sender.list_event_contents("delivered")) == 10
    for coordinator in base, post:
        assert [text[0] for text, _ in list_texts(coordinator, address)] == list("01234")
        inbox = coordinator.store.list_inbox(after_row_id=0, is_written_order=True)
        assert [m.content[0] for m in inbox if isinstance(m.content, str)] == list("01234")
        assert [point.location.lat for point in list_track(coordinator.store, address)] == list(range(5))
        assert list_newest_positions(coordinator.store)[0].location.lat == 4


def test_sender_with_a_new_database_follows_the_keys_of_each_recipient(network, sender, recipient):
    recipients = [recipient, network.endpoints[2]]
    for lat in 46, 47:
        for endpoint in recipients:
            sender.send_message(endpoint, Location(lat, 7))
            network.advance_time(60)
        assert [list_newest_positions(e.store)[0].location.lat for e in recipients] == [lat, lat]
        lose_database(sender, -DAY_S)


@pytest.mark.parametrize("skew_s", [300, 3600])
def test_next_shift_without_the_log_of_a_fast_clock_writes_the_newest_order(network, recipient, skew_s):
    base, post = network.endpoints[2:]
    base.clock_error_s = skew_s
    for coordinator, text in (base, "Enter"), (post, "Return"), (post, "Rest"):
        coordinator.send_message(recipient, text)
        network.advance_time(60)
    assert list_texts(recipient, COMMAND_RECIPIENT) == [("Enter", False), ("Return", False), ("Rest", False)]


def test_pending_message_of_a_restored_backup_stays_older(network, sender, recipient):
    sender.has_route = False
    message = sender.send_message(recipient, "Send the helicopter", expiry_s=DAY_S)
    backup = create_memory_database()
    sender.database.backup(backup)
    sender.store.mark_failed(message.message_id)
    sender.restart_messenger()
    network.advance_time(4000)
    sender.has_route = True
    sender.send_message(recipient, "Cancel the helicopter")
    network.advance_time(60)
    sender.database = backup
    sender.reboot_host()
    network.advance_time(60)
    texts = list_texts(recipient, sender.identity.address)
    assert texts == [("Send the helicopter", True), ("Cancel the helicopter", False)]


def test_failed_resend_is_sent_again_after_the_clock_was_set_back(network, recipient):
    base, recipient.is_online = network.endpoints[2], False
    message = base.send_message(recipient, "Return", expiry_s=60)
    base.clock_error_s = -3600
    for _ in range(2):
        network.advance_time(70)
        message = resend_message(
            base.messenger, base.store.get_outbox_message(message.message_id), network.now_s
        )
        assert message.status == "pending"


@pytest.mark.parametrize("outage_s", [30, 900])
def test_countermand_stays_newest_if_the_fast_clocks_log_arrives_first(network, recipient, outage_s):
    base, post = network.endpoints[2:]
    base.clock_error_s = 3600
    base.send_message(recipient, "Enter")
    network.advance_time(60)
    post.has_route = False
    post.send_message(recipient, "Do NOT enter")
    copy_log(base, post)
    network.advance_time(outage_s)
    post.has_route = True
    network.advance_time(300)
    assert list_texts(recipient, COMMAND_RECIPIENT) == [("Enter", False), ("Do NOT enter", False)]


@pytest.mark.parametrize(("outage_s", "is_delayed"), [(60, False), (1800, True)])
def test_text_that_waited_is_marked_although_a_fast_clock_hides_it(
    network, sender, recipient, outage_s, is_delayed
):
    sender.clock_error_s, sender.has_route = outage_s, False
    sender.send_message(recipient, "Yes")
    network.advance_time(outage_s)
    sender.has_route = True
    network.advance_time(300)
    record = create_inbox_record(recipient.store.list_inbox()[0], "alpha")
    assert (record["is_delayed"], "DELAYED" in format_inbox_message(record)) == (is_delayed, is_delayed)


@pytest.mark.parametrize(("order_keys", "size_bytes"), [((), 2), (UNCHANGED_KEYS, 1)])
def test_unrequested_order_header_is_short_and_survives_beside_an_author(order_keys, size_bytes):
    assert len(EnvelopeHeader(order_keys=order_keys).encode()) == size_bytes
    for header in (EnvelopeHeader(author, order_keys=order_keys) for author in (0, 7)):
        assert split_envelope_header(header.encode() + b"record") == (header, b"record")


def test_failed_order_can_be_resent_at_its_recipient(network):
    base, post = network.endpoints[2:]
    base.has_route = False
    order = base.send_message(post, "Take over", expiry_s=60, is_private=False)
    network.advance_time(70)
    copy_log(base, post)
    resend_message(post.messenger, post.store.get_outbox_message(order.message_id), network.now_s)
    network.advance_time(5)
    assert [message.status for message in post.store.list_outbox()] == ["delivered", "failed"]
    assert [message.content for message in post.store.list_inbox()] == ["Take over"]
    copy_log(post, base)
    assert [message.status for message in base.store.list_outbox()] == ["delivered", "failed"]
