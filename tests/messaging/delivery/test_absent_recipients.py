"""No number of absent recipients delays an SOS or blocks a reachable member."""

from random import Random

import pytest
from support.messaging import MemberNetwork
from support.simulation import call_node, create_chain, create_simulation

from ridgemesh.core.radio_packet import RETRY_TIMEOUT_S
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.groups import GroupService
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, NoticeKind
from ridgemesh.messaging.network import BACKBONE_PROFILE

LONG_TEXT = Random(0).randbytes(150).hex()  # It is too long for a broadcast.
ROUND_TRIP_S = 4
BACKLOG_KINDS = ("text", "emergency", "group", "team", "closure", "sos")


def create_network(seed, absent_count):
    """Return a coordinator, two handhelds and the absent handhelds, all with the radio's timeout."""
    network = MemberNetwork(3 + absent_count, seed, overrides={0: {"role": Role.COORDINATOR}})
    network.endpoints[0].profile = BACKBONE_PROFILE
    network.endpoints[0].restart_messenger()
    for endpoint in network.endpoints:
        endpoint.get_retry_timeout_s = lambda destination: RETRY_TIMEOUT_S
    for endpoint in network.endpoints[3:]:
        endpoint.is_online = False
        del network.timer_owners[endpoint.short_address]
    return network


def submit_backlog(sender, kind):
    network, messenger = sender.network, sender.messenger
    addresses = [endpoint.identity.address for endpoint in network.endpoints[3:]]
    if kind in ("text", "emergency"):
        for address in addresses:
            messenger.send_message(address, "Answer", network.now_s, is_emergency=kind == "emergency")
    elif kind == "group":
        GroupService(messenger).send_group_message(None, "Meet at the hut", network.now_s)
    elif kind == "sos":
        SosService(messenger).send_alert(None, network.now_s, recipients=addresses[:12])
    else:
        notice_kind = NoticeKind.TEAM if kind == "team" else NoticeKind.SOS_CLOSE
        notice = Notice(notice_kind, network.random.randbytes(6))
        messenger.send_notice(addresses, notice, network.now_s, 3600, False)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_absent_recipients_delay_no_sos_and_block_no_reachable_member(seed):
    random = Random(seed)
    network = create_network(seed, absent_count=random.choice([70, 130]))
    sender, member = network.endpoints[seed % 2], network.endpoints[2]
    alert_recipient = COMMAND_RECIPIENT if seed % 2 else member.identity.address
    for kind in BACKLOG_KINDS[seed // 2], *random.sample(BACKLOG_KINDS, 3):
        submit_backlog(sender, kind)
        network.advance_time(random.choice([1, 70, 500]))
        if random.random() < 0.4:
            sender.restart_messenger()
            network.advance_time(1)
        texts = [
            sender.send_message(member, "Go to segment 4", is_emergency=is_emergency)
            for is_emergency in random.sample([False, True], random.choice([1, 2]))
        ]
        if random.random() < 0.4:
            sender.restart_messenger()
        network.advance_time(20)
        assert {sender.get_message_status(text) for text in texts} == {"delivered"}, kind
        alert = SosService(sender.messenger).send_alert(None, network.now_s, recipients=[alert_recipient])
        network.advance_time(ROUND_TRIP_S)
        assert sender.get_message_status(alert.message) == "delivered", kind


def test_sos_does_not_wait_for_unanswered_emergency_texts_to_its_own_recipient():
    network = create_network(1, absent_count=0)
    sender = network.endpoints[1]
    network.drop_packets(lambda packet: network.now_s < 10)
    for index in range(5):
        sender.messenger.send_message(COMMAND_RECIPIENT, str(index), network.now_s, is_emergency=True)
    network.advance_time(10)
    alert = SosService(sender.messenger).send_alert(None, network.now_s)
    network.advance_time(ROUND_TRIP_S)
    assert sender.get_message_status(alert.message) == "delivered"


@pytest.mark.slow
def test_group_message_goes_first_to_the_member_that_was_heard_before_a_restart():
    network = create_network(1, absent_count=130)
    _, sender, member = network.endpoints[:3]
    member.send_message(sender, "Radio check")
    network.advance_time(600)
    submit_backlog(sender, "group")
    sender.restart_messenger()
    network.advance_time(ROUND_TRIP_S)
    assert [notice.text for notice in member.list_event_contents("shown")] == ["Meet at the hut"]
    network.advance_time(1800)
    assert len(network.list_packets(sender)) <= 4 * (2 + 1800 / RETRY_TIMEOUT_S)


def create_district(seed):
    simulation = create_simulation(
        seed, handheld_count=80, coordinator_count=2, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    for handheld in simulation.handhelds[1:]:
        simulation.crash_node(handheld)
    simulation.advance_time(120)
    return simulation


def send_callout(coordinator, text):
    service = GroupService(coordinator.node.messenger)
    call_node(coordinator, service.send_group_message, None, text, is_callout=True)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "trigger"), [(0, "long text"), (1, "restart"), (2, "takeover")])
def test_order_is_delivered_behind_a_callout_to_absent_members(seed, trigger):
    simulation = create_district(seed)
    (sender, peer), member = simulation.coordinators, simulation.handhelds[0]
    send_callout(sender, LONG_TEXT if trigger == "long text" else "Missing hiker")
    simulation.advance_time(20)
    if trigger != "long text":
        simulation.crash_node(sender)
    if trigger == "restart":
        simulation.restart_node(sender)
    sender = peer if trigger == "takeover" else sender
    simulation.advance_time(70)
    order = call_node(sender, sender.node.messenger.send_message, member.address, "Go to segment 4")
    simulation.wait_until(lambda: sender.get_status(order.message_id) == "delivered", timeout_s=30)


@pytest.mark.slow
@pytest.mark.parametrize("off_s", [30, 900], ids=["proof deferred", "repair queued"])
def test_callout_is_resent_when_its_recipient_attaches(off_s):
    simulation = create_district(1)
    members = simulation.handhelds[1:4]
    send_callout(simulation.coordinators[0], "Missing hiker")
    simulation.advance_time(off_s)
    for member in members:
        simulation.restart_node(member)
    simulation.wait_until(lambda: all(member.list_inbox_contents() for member in members), timeout_s=100)


@pytest.mark.slow
def test_long_callout_goes_first_to_members_that_attached_before_the_coordinator_started():
    simulation = create_district(1)
    coordinator, members = simulation.coordinators[0], simulation.handhelds[5::25]
    simulation.crash_node(coordinator)
    for member in members:
        simulation.restart_node(member)
    simulation.advance_time(200)
    simulation.restart_node(coordinator)
    simulation.advance_time(60)
    send_callout(coordinator, LONG_TEXT)
    simulation.wait_until(lambda: all(member.list_inbox_contents() for member in members), timeout_s=120)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "trigger"), [(1, "long text"), (2, "restart")])
def test_handhelds_unicast_group_message_soon_reaches_a_member_that_it_never_heard(seed, trigger):
    simulation, sender, members = create_sparse_district(seed=seed)
    simulation.advance_time(120)
    service = GroupService(sender.node.messenger)
    call_node(
        sender, service.send_group_message, None, LONG_TEXT if trigger == "long text" else "Meet at the hut"
    )
    if trigger == "restart":
        simulation.crash_node(sender)
        simulation.restart_node(sender)
    simulation.wait_until(lambda: all(member.list_inbox_contents() for member in members), timeout_s=300)


def create_sparse_district(**options):
    """Return a district, a sender, and the 5 of its 131 other handhelds that are on."""
    simulation = create_simulation(
        handheld_count=132, startup_s=0, backbone={"announces_per_s": 0.1}, **options
    )
    sender, members = simulation.handhelds[0], simulation.handhelds[1::30]
    for handheld in simulation.handhelds[1:]:
        if handheld not in members:
            simulation.crash_node(handheld)
    return simulation, sender, members


def send_group_text(sender, text):
    call_node(sender, GroupService(sender.node.messenger).send_group_message, None, text)


@pytest.mark.slow
@pytest.mark.parametrize(("fault", "relay_count"), [("uplink_outage", 0), ("crash", 2)])
@pytest.mark.parametrize("text", ["Meet at the hut", LONG_TEXT], ids=["short", "long"])
def test_group_message_without_an_uplink_soon_reaches_a_member_that_it_never_heard(fault, relay_count, text):
    simulation, sender, members = create_sparse_district(relay_count=relay_count)
    simulation.runner.start_fault(fault, "gateway0")
    simulation.advance_time(300)
    send_group_text(sender, text)
    simulation.wait_until(lambda: all(member.list_inbox_contents() for member in members), timeout_s=300)


@pytest.mark.slow
def test_presence_query_is_repeated_for_other_trees_when_the_uplink_returns():
    simulation, sender, members = create_sparse_district(gateway_count=2)
    simulation.runner.start_fault("uplink_outage", "gateway0")
    simulation.advance_time(300)
    send_group_text(sender, "Meet at the hut")
    simulation.advance_time(1200)
    simulation.runner.end_fault("uplink_outage", "gateway0")
    simulation.wait_until(lambda: all(member.list_inbox_contents() for member in members), timeout_s=300)


def test_packets_that_a_root_keeps_for_absent_handhelds_delay_no_other():
    links = create_chain("handheld0", "gateway0", "handheld1")
    links += [link for index in range(2, 8) for link in create_chain("gateway0", f"handheld{index}")]
    simulation = create_simulation(links=links, startup_s=0)
    sender, member, other_sender, *absent_handhelds = simulation.handhelds
    for handheld in absent_handhelds:
        simulation.crash_node(handheld)
    simulation.runner.start_fault("uplink_outage", "gateway0")
    simulation.advance_time(300)
    for handheld in absent_handhelds:
        other_sender.send_text(handheld.address, LONG_TEXT)
    simulation.advance_time(60)
    sender.send_text(member.address, "Go to segment 4")
    simulation.wait_until(member.list_inbox_contents, timeout_s=60)


@pytest.mark.parametrize("lead_s", [0, 5])
def test_earlier_order_is_resent_at_an_attachment_just_after_a_newer_one(lead_s):
    simulation = create_simulation(handheld_count=1, startup_s=0, backbone={"announces_per_s": 0.1})
    coordinator, member = simulation.coordinators[0], simulation.handhelds[0]
    simulation.crash_node(member)
    simulation.advance_time(120)
    coordinator.send_text(member.address, "Go to the north ridge")
    simulation.advance_time(30)
    simulation.restart_node(member)
    simulation.advance_time(lead_s)
    coordinator.send_text(member.address, "Take the litter")
    simulation.wait_until(lambda: len(member.list_inbox_contents()) == 2, timeout_s=60)
