"""Group broadcasts in simulated districts, under the promise checker."""

from collections import Counter
from dataclasses import replace
from unittest.mock import patch

import pytest
from support.membership import revoke_node
from support.simulation import create_chain, create_simulation
from support.traffic import assert_delivered, list_radio_packets

from ridgemesh.core.radio_packet import RETRY_TIMEOUT_S, UPLINK_ADDRESS
from ridgemesh.crypto.roster import create_member
from ridgemesh.crypto.roster_changes import encode_revocation
from ridgemesh.incident.groups import GroupService
from ridgemesh.messaging.delivery.broadcasts import (
    HANDHELD_COUNT_MIN,
    REPEAT_INTERVAL_S,
    REPEAT_UNPROVEN_COUNT_MIN,
    Broadcaster,
)
from ridgemesh.messaging.delivery.records import MessageRecord
from ridgemesh.messaging.delivery.repairs import REPAIR_BURST_COUNT, REPAIR_INTERVAL_S
from ridgemesh.messaging.model import MessageStatus, Notice, NoticeKind
from ridgemesh.radio.broadcast import CELL_COPY_COUNT_MAX, CellBroadcaster, is_broadcast_part
from ridgemesh.radio.wire.frame import extract_packets
from ridgemesh.testbed.sim.authority import create_issuer, publish_changes, publish_snapshot

TEXT = "Storm front expected by 15:00. Leave the ridge, return to base and confirm by radio."
RIDGE_NAMES = [f"handheld{index}" for index in range(HANDHELD_COUNT_MIN)]
LINKS = [
    *create_chain("gateway0", "relay0"),
    *(link for name in RIDGE_NAMES for link in create_chain("relay0", name)),
    *create_chain("relay0", "handheld20"),
    *create_chain("gateway1", "handheld21"),
    *create_chain("gateway2", "relay1"),
]


def create_team_member(*arguments, call_sign):
    return create_member(*arguments, call_sign, "Ridge" if call_sign in RIDGE_NAMES else "")


@pytest.fixture
def simulation():
    with patch("ridgemesh.testbed.scenario.district.create_member", create_team_member):
        return create_simulation(links=LINKS, startup_s=300, backbone={"announces_per_s": 0.1})


def send_callout(simulation, sender="coordinator0", text=TEXT, **fields):
    simulation.apply_event("callout", text=text, **{"from": sender}, **fields)


def wait_for_outcomes(simulation):
    records = simulation.runner.recorder.messages.records.values()
    simulation.wait_until(lambda: not any(record.is_pending for record in records), timeout_s=1800)
    simulation.assert_promises_kept()
    return simulation.create_report()["callouts"][-1]


def count_copies(simulation):
    """Return the number of neighbors to which each node has addressed a downward copy."""
    copies = {
        (line["node"], packet.destination)
        for line in simulation.read_trace("transmitted")
        for packet in extract_packets(bytes.fromhex(line["frame"]))
        if is_broadcast_part(packet) and packet.source == UPLINK_ADDRESS
    }
    return Counter(name for name, _ in copies)


def create_broadcast(simulation, context):
    record = MessageRecord(0, 0, False, Notice(NoticeKind.CALLOUT, text=TEXT))
    members = [context.find_member(handheld.address) for handheld in simulation.handhelds]
    return Broadcaster(context, None).create_broadcast(list(filter(None, members)), record, 3600)


@pytest.mark.slow
@pytest.mark.parametrize("sender", ["coordinator0", "handheld0"])
def test_callout_is_proven_after_a_bounded_number_of_copies_in_cells_with_members(simulation, sender):
    send_callout(simulation, sender)
    summary = wait_for_outcomes(simulation)
    assert summary["delivered"] == summary["handhelds"]
    assert simulation.nodes[sender].get_node_status()["messages"]["attempts"] < summary["handhelds"] / 2
    copy_counts = count_copies(simulation)
    del copy_counts[sender]
    assert copy_counts == {"gateway0": 1, "relay0": CELL_COPY_COUNT_MAX, "gateway1": 1}


@pytest.mark.slow
def test_team_message_is_broadcast_and_shown_only_for_the_team(simulation):
    host = simulation.coordinators[0].host
    groups = GroupService(host.node.messenger)
    groups.send_group_message("Ridge", TEXT, host.now_s)
    host.schedule_timer()
    reasons = host.node.messenger.get_status(host.now_s)["pending_reasons"]
    assert reasons == {"proof_deferred": len(RIDGE_NAMES)}
    simulation.advance_time(300)
    assert groups.list_group_messages()[0].proven_count == len(RIDGE_NAMES)
    assert [node.name for node in simulation.handhelds if node.list_inbox_contents()] == RIDGE_NAMES
    assert count_copies(simulation).keys() == {"gateway0", "relay0"}


def test_checker_reports_a_broadcast_for_a_group_that_was_not_mentioned(simulation):
    host = simulation.coordinators[0].host
    with patch("ridgemesh.radio.broadcast.is_in_group", return_value=True):
        GroupService(host.node.messenger).send_group_message("Ridge", TEXT, host.now_s)
        simulation.advance_time(30)
    violations = simulation.create_report()["violations"]
    assert [violation["node"] for violation in violations if violation["promise"] == "P4"] == ["gateway1"]


@pytest.mark.slow
def test_unicast_repairs_a_missed_broadcast_and_a_lost_proof_and_an_absent_member_fails(simulation):
    late, restarted, absent = simulation.handhelds[:3]
    simulation.crash_node(late)
    simulation.crash_node(absent)
    send_callout(simulation, expiry_s=1200)
    simulation.wait_until(restarted.list_inbox_contents)
    simulation.crash_node(restarted)
    simulation.advance_time(400)
    simulation.restart_node(late)
    simulation.restart_node(restarted)
    summary = wait_for_outcomes(simulation)
    assert summary["delivered"] == summary["handhelds"] - 1
    assert [len(node.list_inbox_contents()) for node in (late, restarted, absent)] == [1, 1, 0]


@pytest.mark.slow
def test_second_copy_reaches_a_relay_whose_first_copy_was_lost(simulation):
    with patch.object(CellBroadcaster, "_send_relay_copies"):
        send_callout(simulation)
        simulation.advance_time(10)
    simulation.advance_time(70)
    assert all(simulation.nodes[name].list_inbox_contents() for name in RIDGE_NAMES)
    assert simulation.coordinators[0].get_node_status()["messages"]["attempts"] == 0


def test_callout_survives_a_restart_of_its_sender(simulation):
    send_callout(simulation)
    simulation.advance_time(1)
    simulation.apply_event("crash", node="coordinator0", duration_s=60)
    assert wait_for_outcomes(simulation)["delivered"] == len(simulation.handhelds)


def test_delayed_repair_does_not_block_a_later_text(simulation):
    (base,), handheld = simulation.coordinators, simulation.nodes["handheld21"]
    with patch.object(Broadcaster, "receive_broadcast"):
        send_callout(simulation)
        message_id = base.send_text(handheld.address, "Report")
        simulation.wait_until(lambda: base.get_status(message_id) is MessageStatus.DELIVERED)
    assert handheld.list_inbox_contents() == ["Report"]


def test_broadcast_without_the_senders_signature_is_not_shown(simulation):
    forger, recipient = simulation.handhelds[:2]
    base_context = simulation.coordinators[0].node.messenger.context
    forged_context = replace(base_context, identity=forger.node.messenger.context.identity)
    for context, expected_count in (forged_context, 0), (base_context, 1):
        packet = create_broadcast(simulation, context).packet
        recipient.node.messenger.receive_member_packet(packet, recipient.host.now_s)
        assert len(recipient.list_inbox_contents()) == expected_count


def test_revoked_handheld_cannot_read_a_later_broadcast(simulation):
    (base,), (lost, member) = simulation.coordinators, simulation.handhelds[:2]
    context = base.node.messenger.context
    issuer = create_issuer(simulation.district)
    issuer.replace_key([lost.host.membership.short_address], base.host.get_utc_s())
    base.node.updater.apply_snapshot(issuer.export_snapshot().encode(), base.host.now_s)
    assert create_broadcast(simulation, context) is None

    publish_snapshot(simulation.district, base.host, issuer)
    simulation.wait_until(lambda: member.host.membership.key_epoch == 1, timeout_s=900)
    packet = create_broadcast(simulation, context).packet
    for handheld in lost, member:
        handheld.node.messenger.receive_member_packet(packet, handheld.host.now_s)
    assert [len(handheld.list_inbox_contents()) for handheld in (lost, member)] == [0, 1]
    assert lost.node.messenger.get_status(lost.host.now_s)["rejected_packets"] == 1


@pytest.mark.slow
@pytest.mark.parametrize("delay_s", [0, 10, 120])
def test_callout_soon_after_a_revocation_in_a_large_roster_is_shown_within_three_minutes(delay_s):
    simulation = create_simulation(
        handheld_count=600, relay_count=1, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    (base,), (lost, *running) = simulation.coordinators, simulation.handhelds[:11]
    for handheld in simulation.handhelds[11:]:
        simulation.crash_node(handheld)
    simulation.advance_time(300)
    revoke_node(simulation, lost)
    simulation.advance_time(delay_s)
    GroupService(base.node.messenger).send_group_message(None, TEXT, base.host.now_s, is_callout=True)
    base.host.schedule_timer()
    simulation.advance_time(180)
    assert [len(handheld.list_inbox_contents()) for handheld in (lost, *running)] == [0] + [1] * 10


@pytest.fixture
def depleted_simulation():
    """A district in which only the first two handhelds are on."""
    handheld_count = REPEAT_UNPROVEN_COUNT_MIN + 2
    simulation = create_simulation(
        handheld_count=handheld_count, startup_s=0, backbone={"announces_per_s": 0.1}
    )
    for handheld in simulation.handhelds[2:]:
        simulation.crash_node(handheld)
    simulation.advance_time(200)
    return simulation


def count_attempts(simulation):
    return simulation.coordinators[0].get_node_status()["messages"]["attempts"]


@pytest.mark.slow
@pytest.mark.parametrize("has_restart", [False, True])
def test_absent_members_share_one_allowance_for_attempts(depleted_simulation, has_restart):
    simulation, base = depleted_simulation, depleted_simulation.coordinators[0]
    send_callout(simulation)
    if has_restart:
        simulation.apply_event("crash", node=base, duration_s=1)
    simulation.advance_time(300 + RETRY_TIMEOUT_S)  # After a restart, two attempts need no allowance.
    previous_count = count_attempts(simulation)
    simulation.advance_time(1000)
    assert abs(count_attempts(simulation) - previous_count - 1000 / REPAIR_INTERVAL_S) <= REPAIR_BURST_COUNT

    for handheld in simulation.handhelds[2:5]:  # A member that is heard does not wait for the allowance.
        simulation.restart_node(handheld)
        assert_delivered(simulation, handheld, base)
        simulation.wait_until(handheld.list_inbox_contents, timeout_s=150)
    simulation.assert_promises_kept()


def test_copy_for_an_absent_member_is_not_retransmitted(simulation):
    for name in RIDGE_NAMES:
        simulation.crash_node(simulation.nodes[name])
    send_callout(simulation)
    simulation.advance_time(300)
    absent = {simulation.nodes[name].host.membership.short_address for name in RIDGE_NAMES}
    parts = filter(is_broadcast_part, list_radio_packets(simulation))
    assert max(Counter(part for part in parts if part.destination in absent).values()) == 1
    assert simulation.nodes["handheld20"].list_inbox_contents()


@pytest.mark.slow
def test_repeated_broadcast_reaches_members_that_start_late(depleted_simulation):
    simulation = depleted_simulation
    with patch("ridgemesh.messaging.delivery.repairs.RepairQueue.add_repair"):
        send_callout(simulation)
        simulation.advance_time(REPEAT_INTERVAL_S - 300)
        for handheld in simulation.handhelds[2:]:
            simulation.restart_node(handheld)
        simulation.advance_time(420)
    assert all(len(handheld.list_inbox_contents()) == 1 for handheld in simulation.handhelds)
    simulation.assert_promises_kept()


@pytest.mark.slow
@pytest.mark.parametrize("reason", ["proof", "revocation", "expiry"])
def test_broadcast_is_not_repeated(depleted_simulation, reason):
    simulation, absent = depleted_simulation, depleted_simulation.handhelds[2]
    send_callout(simulation, expiry_s=REPEAT_INTERVAL_S - 1 if reason == "expiry" else 3600)
    if reason == "proof":
        simulation.restart_node(absent)
        assert_delivered(simulation, absent, simulation.coordinators[0])
    elif reason == "revocation":
        revocation = encode_revocation(absent.host.membership.short_address)
        publish_changes(simulation.district, simulation.coordinators[0].host, revocation)
    simulation.advance_time(300)
    assert count_copies(simulation)
    start_s = simulation.scheduler.now_s
    simulation.advance_time(REPEAT_INTERVAL_S)
    assert not any(map(is_broadcast_part, list_radio_packets(simulation, start_s)))


@pytest.fixture
def large_simulation():
    """A gateway and its relay, each with 20 handhelds. No handheld hears another."""
    links = create_chain("gateway0", "relay0")
    for index in range(40):
        links += create_chain(("gateway0", "relay0")[index % 2], f"handheld{index}")
    return create_simulation(links=links, startup_s=1200, backbone={"announces_per_s": 0.1})


@pytest.mark.slow
def test_mutually_hidden_members_of_a_large_group_need_no_repair(large_simulation):
    send_callout(large_simulation)
    assert wait_for_outcomes(large_simulation)["delivered"] == len(large_simulation.handhelds)
    assert count_attempts(large_simulation) == 0


@pytest.mark.slow
def test_unicast_repairs_the_proofs_of_a_cell_whose_relay_restarts(large_simulation):
    send_callout(large_simulation)
    large_simulation.advance_time(60)
    large_simulation.apply_event("crash", node="relay0", duration_s=30, disk="empty")
    assert wait_for_outcomes(large_simulation)["delivered"] == len(large_simulation.handhelds)
