"""Written order, expiry and liveness with late arrivals and wrong clocks."""

import pytest
from support.messaging import MemberNetwork

from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.incident.team_status import INACTIVE_AFTER_S, list_last_contacts, list_team_statuses
from ridgemesh.messaging.delivery.downtime import CLOCK_TOLERANCE_S
from ridgemesh.messaging.model import Location
from ridgemesh.messaging.store import positions
from ridgemesh.messaging.store.conversations import list_conversation_messages
from ridgemesh.testbed.sim.host import create_memory_database

DAY_S = 86_400
CLOCK_ERRORS_S = [-1.7e9, -5 * DAY_S, -3600, -20, 0, 3600, 3650 * DAY_S]


def send_alert(sender, recipient, location=None):
    position = location and positions.Position(sender.identity.address, location, sender.get_utc_s())
    options = {"recipients": [recipient.identity.address]}
    return SosService(sender.messenger).send_alert(position, sender.network.now_s, **options).message


def get_sender_state(recipient):
    context = recipient.messenger.context
    members, contacts = context.list_other_members(), list_last_contacts(context)
    return list_team_statuses(members, contacts, recipient.get_utc_s(), 1800)[0].state


@pytest.mark.parametrize("clock_error_s", CLOCK_ERRORS_S)
def test_overtaken_text_is_shown_in_written_order_and_marked(network, sender, recipient, clock_error_s):
    network.drop_packets(lambda packet: network.now_s < 20)
    sender.send_message(recipient, "Send the helicopter")
    network.advance_time(10)
    sender.clock_error_s = clock_error_s
    network.advance_time(10)
    sender.send_message(recipient, "Cancel the helicopter")
    network.advance_time(60)

    assert recipient.list_event_contents("shown") == ["Cancel the helicopter", "Send the helicopter"]
    messages = list_conversation_messages(recipient.store, sender.identity.address)
    assert [(message.content[:4], message.is_late) for message in messages] == [
        ("Canc", False),
        ("Send", True),
    ]
    assert recipient.store.list_inbox(is_written_order=True) == messages


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_pages_and_tracks_are_in_written_order_under_loss_reboots_and_clock_steps(seed):
    network = MemberNetwork(seed=seed)
    random, (sender, recipient) = network.random, network.endpoints
    store, peer = recipient.store, sender.identity.address
    network.drop_packets(lambda packet: random.random() < 0.4)
    for index in range(40):
        if index % 4 == 0:
            network.advance_time(3)
            sender.clock_error_s = random.choice(CLOCK_ERRORS_S)
            # Two clocks that agree confirm a step of days as time without power, and the messages expire.
            recipient.clock_error_s = random.choice(
                [
                    error_s
                    for error_s in CLOCK_ERRORS_S
                    if abs(error_s - sender.clock_error_s) > CLOCK_TOLERANCE_S
                ]
            )
            for endpoint in network.endpoints:
                endpoint.reboot_host()
        for content in str(index), Location(index, 7):
            sender.send_message(recipient, content, expiry_s=DAY_S, is_emergency=random.random() < 0.2)
        network.advance_time(random.choice([0, 0.3, 20]))
    network.advance_time(DAY_S / 2)

    assert [point.location.lat for point in positions.list_track(store, peer)] == list(range(40))
    assert positions.list_newest_positions(store)[0].location.lat == 39
    conversation = list_conversation_messages(store, peer, limit=3)
    while page := list_conversation_messages(
        store, peer, limit=3, before_inbox_row_id=conversation[-1].row_id
    ):
        conversation += page
    assert [int(message.content) for message in reversed(conversation)] == list(range(40))
    inbox = store.list_inbox(limit=3, after_row_id=0, is_written_order=True)
    while page := store.list_inbox(limit=3, after_row_id=inbox[-1].row_id, is_written_order=True):
        inbox += page
    assert (
        len(inbox) == 80
        and [message for message in reversed(inbox) if message in conversation] == conversation
    )


@pytest.mark.parametrize("slow_index", [0, 1])
def test_backlog_keeps_its_order_and_intervals_with_a_slow_clock(network, sender, recipient, slow_index):
    network.endpoints[slow_index].clock_error_s = -3600
    for index in range(6):
        sender.send_message(recipient, Location(index, 7), fix_time_s=sender.get_utc_s() - (5 - index) * 600)
    network.advance_time(60)
    track = positions.list_track(recipient.store, sender.identity.address)
    assert positions.list_newest_positions(recipient.store) == track[-1:]
    assert [(p.location.lat, p.fixed_at_s - track[0].fixed_at_s) for p in track] == [
        (i, i * 600) for i in range(6)
    ]


def test_older_fix_that_is_submitted_later_is_not_the_newest(network, sender, recipient):
    for lat, age_s in (2, 10), (1, 7200):
        sender.send_message(recipient, Location(lat, 7), fix_time_s=sender.get_utc_s() - age_s)
        network.advance_time(10)
    assert positions.list_newest_positions(recipient.store)[0].location.lat == 2
    assert sender.messenger.context.find_own_position().location.lat == 2


@pytest.mark.parametrize("is_disk_kept", [True, False])
def test_sos_after_a_reboot_with_a_slow_clock_has_the_newest_fix(network, sender, recipient, is_disk_kept):
    sender.send_message(recipient, "before")
    sender.send_message(recipient, Location(46, 7))
    network.advance_time(60)
    sender.clock_error_s = -3600
    if not is_disk_kept:
        sender.database = create_memory_database()
    sender.reboot_host()
    alert = send_alert(sender, recipient, Location(47, 8))
    network.advance_time(10)
    assert positions.list_newest_positions(recipient.store)[0].location == Location(47, 8)
    assert list_conversation_messages(recipient.store, sender.identity.address)[0].content == alert.content


@pytest.mark.slow
@pytest.mark.parametrize(("is_reboot", "counted_downtime_s"), [(False, 1000), (True, 0)])
@pytest.mark.parametrize("clock_error_s", [-DAY_S, DAY_S])
def test_clock_step_at_a_restart_moves_no_expiry(
    network, sender, recipient, clock_error_s, is_reboot, counted_downtime_s
):
    sender.has_route = False
    sender.reboot_host()
    alert = send_alert(sender, recipient)
    network.advance_time(62)
    network.now_s += 1000
    sender.clock_error_s = clock_error_s
    (sender.reboot_host if is_reboot else sender.restart_messenger)()
    network.advance_time(SOS_EXPIRY_S - counted_downtime_s - 63)
    assert sender.get_message_status(alert) == "pending"
    network.advance_time(4)
    assert sender.get_message_status(alert) == "failed"


@pytest.mark.parametrize("clock_errors_s", [(-5 * DAY_S, 0), (0, -5 * DAY_S), (0, 5 * DAY_S)])
def test_team_with_a_wrong_clock_is_active_then_overdue_then_inactive(
    network, sender, recipient, clock_errors_s
):
    sender.clock_error_s, recipient.clock_error_s = clock_errors_s
    recipient.reboot_host()
    sender.send_message(recipient, Location(46, 7))
    network.advance_time(10)
    recipient.clock_error_s = 0
    for duration_s, state in (0, "active"), (1800, "overdue"), (INACTIVE_AFTER_S, "inactive"):
        network.advance_time(duration_s)
        assert get_sender_state(recipient) == state


def test_time_without_power_makes_a_team_inactive_once_a_second_clock_confirms_it(network, sender, recipient):
    recipient.reboot_host()
    sender.send_message(recipient, "Going home")
    network.advance_time(10)
    network.now_s += 5 * DAY_S
    recipient.reboot_host()
    assert get_sender_state(recipient) == "overdue"
    network.endpoints[2].send_message(recipient, "Radio check")
    network.advance_time(10)
    assert get_sender_state(recipient) == "inactive"


SOS_IS_LISTED_WITH_THE_TEXTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a late report precedes the next fix, even if that is an SOS"
)


@pytest.mark.parametrize("has_alert", [False, pytest.param(True, marks=SOS_IS_LISTED_WITH_THE_TEXTS)])
def test_reports_that_arrive_newest_first_are_listed_in_written_order(network, sender, recipient, has_alert):
    """A coordinator that catches up gets them in that order, and the SOS before the older one."""
    network.drop_packets(lambda packet: True)
    deliveries = []
    for lat in 1, 2, 3:
        network.transmissions.clear()
        if lat == 2 and has_alert:
            send_alert(sender, recipient, Location(lat, 7))
        else:
            sender.send_message(recipient, Location(lat, 7), fix_time_s=sender.get_utc_s())
        network.advance_time(5)
        deliveries.append(network.list_packets(sender)[0])
    for packet in reversed(deliveries):
        recipient.receive_packet(packet, network.now_s)

    contents = [message.content for message in recipient.store.list_inbox(is_written_order=True)]
    assert len(contents) == 3
    assert [item.lat for item in contents if isinstance(item, Location) and item.lat != 2] == [3, 1]
