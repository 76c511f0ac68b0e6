"""Coordinators with equal logs have equal views, in any order of entries, roster changes and restarts."""

from random import Random

import pytest
from support.command import exchange_logs, list_log_bodies, list_team_states
from support.messaging import MemberNetwork

from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.crypto.roster_changes import encode_addition, sign_change, sign_roster
from ridgemesh.incident.assignments import list_assigned_members
from ridgemesh.incident.callouts import answer_callout, list_answers
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.incident.sos import SosService
from ridgemesh.incident.team_changes import TeamService
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Location,
    Marker,
    MarkerKind,
    MessageStatus,
    get_notice,
)
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store.groups import list_received_group_messages
from ridgemesh.messaging.store.positions import list_newest_positions
from ridgemesh.messaging.store.timeline import generate_timeline_rows

COORDINATOR_COUNT, FIRST_ROSTER_SIZE, MEMBER_COUNT = 3, 4, 6


def create_network(seed):
    roles = {index: {"role": Role.COORDINATOR} for index in range(COORDINATOR_COUNT)}
    return MemberNetwork(MEMBER_COUNT, seed, overrides=roles)


class Observer:
    """A coordinator of `source` with an empty database, whose roster lacks two members and a BLS key."""

    def __init__(self, source, seed, index):
        network = self.network = create_network(seed)
        members, authority = list(source.roster), network._authority
        network.roster = Roster(sign_roster(authority, 1, members[:FIRST_ROSTER_SIZE]), authority.public_key)
        network.now_s, self.endpoint = source.now_s, network.endpoints[index]
        self.endpoint.has_route = False
        self._missing_members = members[FIRST_ROSTER_SIZE:]
        self.reboot_host()

    def reboot_host(self):
        """Like a coordinator that is catching up, it sends nothing, and so logs no outcome."""
        self.endpoint.reboot_host()
        outbox = self.endpoint.messenger._shared_outbox
        outbox._arbiter = outbox._arbiter._replace(acquire_outbox_lease=lambda *arguments: False)

    def merge_entries(self, bodies):
        self.endpoint.messenger.merge_entries(bodies)
        self.network.advance_time(0.01)

    def update_roster(self):
        network = self.network
        if self._missing_members:
            sign_change(network.roster, network._authority, encode_addition(self._missing_members.pop(0)))
        else:
            network.add_proof_key(network.endpoints[COORDINATOR_COUNT])
        self.endpoint.messenger.handle_roster_change(network.now_s)
        network.advance_time(0.01)


def perform_random_action(network, random):
    handheld, coordinator = (
        random.choice(network.endpoints[COORDINATOR_COUNT:]),
        random.choice(network.endpoints[:2]),
    )
    messenger, now_s = coordinator.messenger, network.now_s
    location, text = Location(46 + random.random(), 7), f"Text {now_s}"
    content = random.choice([text, Marker(MarkerKind.CLUE, location, text)])
    match random.randrange(10):
        case 0:
            handheld.messenger.send_message(COMMAND_RECIPIENT, random.choice([content, location]), now_s)
        case 1:
            coordinator.send_message(handheld, content, expiry_s=30)
        case 2:
            SosService(handheld.messenger).send_alert(None, now_s)
        case 3:
            for alert in SosService(messenger).list_alerts()[:1]:
                method = random.choice([SosService.acknowledge_alert, SosService.close_alert])
                method(SosService(messenger), get_notice(alert.message).notice_id, now_s)
        case 4:
            GroupService(messenger).send_group_message(None, text, now_s, is_callout=True, expiry_s=30)
        case 5:
            member = random.choice([handheld, coordinator])
            for callout in list_received_group_messages(member.store, 1):
                answer_callout(member.messenger, callout, random.choice([None, 600]), now_s)
        case 6:
            TeamService(messenger).save_team(random.choice("AB"), [handheld.identity.address], text, now_s)
        case 7:
            for marker in list_markers(messenger.store, coordinator.identity.address, 0)[:1]:
                remove_marker(messenger, marker.marker_id, now_s)
        case 8:
            for failure in messenger.store.list_outbox(status=MessageStatus.FAILED, limit=1):
                resend_message(messenger, failure, now_s)
        case 9:
            coordinator.send_message(network.endpoints[2], content, is_private=False)
    handheld.is_online = random.random() < 0.7


def read_views(endpoint):
    messenger, store, address = endpoint.messenger, endpoint.store, endpoint.identity.address
    groups = GroupService(messenger).list_group_messages()
    orders = store.select_outbox("WHERE recipient != ?", COMMAND_RECIPIENT)
    return {
        "digest": messenger.log.read_head(),
        "orders": {
            message.message_id: (message.status, message.proof) for message in orders if message.is_shared
        },
        "resent": {m.message_id for m in orders if m.is_shared and store.find_replacement(m)}
        & {message.message_id for message in orders if message.status is MessageStatus.FAILED},
        "alerts": {get_notice(a.message).notice_id: a.state for a in SosService(messenger).list_alerts()},
        "groups": [(get_notice(group.message), *group[1:]) for group in groups],
        "answers": [
            {
                answer.address: answer.arrival_delay_s
                for answer in list_answers(messenger.context, notice.notice_id)
            }
            for notice in (get_notice(group.message) for group in groups)
        ],
        "markers": [marker[:3] for marker in list_markers(store, address, 0)],
        "positions": {position[:2] for position in list_newest_positions(store)},
        "teams": (
            [member.team for member in list_assigned_members(messenger.context)],
            list_team_states(messenger),
        ),
        "timeline": list(generate_timeline_rows(endpoint.database, address, 0, 2**33, True, False)),
    }


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(2, 21))])
def test_equal_logs_give_equal_views(seed):
    network, random = create_network(seed), Random(seed)
    coordinators = network.endpoints[:COORDINATOR_COUNT]
    network.add_proof_key(network.endpoints[COORDINATOR_COUNT])
    for step in range(62):
        if step < 60:
            perform_random_action(network, random)
        network.advance_time(random.uniform(20, 60))
        exchange_logs(*coordinators)
    expected = read_views(coordinators[0])
    # The streams give each coordinator every author's version of an entry.
    bodies = dict.fromkeys(body for endpoint in coordinators for body in list_log_bodies(endpoint.store))
    for index, original in enumerate(coordinators):
        observer = Observer(network, seed, index)
        steps = [lambda o, body=body: o.merge_entries([body]) for body in bodies]
        steps += [Observer.update_roster, Observer.reboot_host] * 3
        for perform_step in random.sample(steps, len(steps)):
            perform_step(observer)
        observer.network.advance_time(0.01)
        assert read_views(original) == expected
        assert read_views(observer.endpoint) == expected
        inboxes = [
            {m.message_id for m in e.store.select_inbox("WHERE is_shared")}
            for e in (original, observer.endpoint)
        ]
        assert inboxes[0] == inboxes[1]


def create_observer_of_delivered_order(expiry_s=60):
    network = create_network(1)
    author = network.endpoints[0]
    order = author.send_message(network.endpoints[-1], "Return", expiry_s=expiry_s)
    network.advance_time(120)
    return Observer(network, 1, 1), order, list_log_bodies(author.store)


def test_delivered_order_to_a_new_member_is_never_reported_as_failed():
    observer, order, bodies = create_observer_of_delivered_order()
    observer.merge_entries(bodies)
    for _ in range(2):
        observer.network.advance_time(60)
        observer.update_roster()
    assert observer.endpoint.get_message_status(order) == "delivered"
    assert [event.kind for event in observer.endpoint.events] == ["delivered"]


def test_order_whose_proof_no_roster_verifies_does_not_stay_pending():
    observer, order, bodies = create_observer_of_delivered_order()
    observer.merge_entries(bodies)
    observer.network.advance_time(order.expires_at_s - order.created_at_s + 610)
    assert observer.endpoint.get_message_status(order) == "failed"


@pytest.mark.parametrize(
    "expiry_s",
    [
        3600,
        pytest.param(
            300,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a roster may yet verify it"),
        ),
    ],
)
def test_order_with_an_unverifiable_proof_has_an_outcome_at_its_expiry(expiry_s):
    observer, order, bodies = create_observer_of_delivered_order(expiry_s)
    observer.merge_entries(bodies)
    observer.network.advance_time(expiry_s - 120 + 2)
    assert observer.endpoint.get_message_status(order) == "failed"


def test_failure_that_was_stored_beside_a_logged_proof_is_corrected_at_the_start():
    observer, order, bodies = create_observer_of_delivered_order()
    observer.merge_entries(bodies)
    observer.endpoint.store.mark_failed(order.message_id)
    del observer.network.timer_owners[observer.endpoint.short_address]
    for _ in range(2):
        observer.update_roster()
    observer.endpoint.restart_messenger()
    observer.network.advance_time(0.01)
    assert observer.endpoint.get_message_status(order) == "delivered"


def test_outcome_that_arrives_with_its_order_has_one_event():
    observer, _, bodies = create_observer_of_delivered_order()
    for _ in range(2):
        observer.update_roster()
    for _ in range(2):
        observer.merge_entries(bodies)
    assert [event.kind for event in observer.endpoint.events] == ["delivered"]
