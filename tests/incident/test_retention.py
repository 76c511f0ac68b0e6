"""What only a revoked coordinator has proven reaches the others, from a gateway or from its sender."""

import math
from dataclasses import replace
from random import Random
from unittest.mock import patch

import pytest
from support.canyon import create_canyon, wait_for_delivery
from support.command import (
    create_command_district,
    raise_alert,
    restart_with_steady_clock,
    set_disk_failing,
    submit_message,
)
from support.membership import ignore_revocation, revoke_node
from support.simulation import call_node
from support.stream_log import destroy_disk, stop_nodes

from ridgemesh.core.payloads import COMMAND_ADDRESS
from ridgemesh.crypto.roster import Roster
from ridgemesh.incident.archive import remove_positions
from ridgemesh.incident.markers import list_markers, remove_marker
from ridgemesh.incident.retention import has_single_copy
from ridgemesh.incident.sos import SosService
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Location, Marker, MarkerKind
from ridgemesh.messaging.store.conversations import list_urgent_messages
from ridgemesh.messaging.store.incidents import Incident
from ridgemesh.messaging.store.timeline import generate_timeline_rows


class HandoverRig:
    """With `is_store_failing`, the gateway stores no record, and the sender retains each message."""

    def __init__(self, coordinator_count=2, is_store_failing=False):
        self.simulation = create_command_district(coordinator_count, handheld_count=1)
        self.set_store_failing(is_store_failing)
        self.day, self.night = self.simulation.coordinators[:2]
        (self.handheld,) = self.simulation.handhelds

    def set_store_failing(self, is_failing):
        if flash := self.simulation.gateways[0].host.log_flash:
            flash.is_failing = is_failing

    def list_retained_contents(self):
        return [message.content for message in self.handheld.store.list_outbox() if has_single_copy(message)]

    def deliver_message(self, content, **options):
        message_id = submit_message(self.handheld, COMMAND_RECIPIENT, content, **options)
        self.simulation.wait_until(lambda: self.handheld.get_status(message_id) == "delivered", 300)
        return message_id

    def replace_coordinator(self, revoked, successor):
        self.simulation.crash_node(revoked)
        self.set_store_failing(False)
        self.simulation.restart_node(successor)
        self.simulation.advance_time(60)
        revoke_node(self.simulation, revoked, publisher=successor)

    def hand_over(self):
        """Let `night` fetch what `day` has proven alone, and stop it again."""
        self.simulation.restart_node(self.night)
        self.simulation.advance_time(60)
        self.simulation.crash_node(self.night)

    def count_packets(self, duration_s):
        """Return how many packets the handheld sends to `command` in the next `duration_s`."""
        radio, destinations = self.handheld.node.radio, []
        send_packet = radio.send_packet
        radio.send_packet = lambda p, now_s: destinations.append(p.destination) or send_packet(p, now_s)
        self.simulation.advance_time(duration_s)
        del radio.send_packet
        return destinations.count(COMMAND_ADDRESS)


@pytest.fixture
def rig(request):
    rig = HandoverRig(is_store_failing=getattr(request, "param", False))
    rig.simulation.crash_node(rig.night)
    return rig


FROM_EITHER_SOURCE = pytest.mark.parametrize("rig", [False, True], ids=["store", "sender"], indirect=True)
FROM_THE_SENDER = pytest.mark.parametrize("rig", [True], ids=["sender"], indirect=True)


def read_outbox(node):
    """A proof that states a second copy replaces one that does not."""
    assert all(message.proof.verify_signature() for message in node.store.list_outbox())
    fields = dict.fromkeys(("signature", "signed_bytes", "public_key", "signer"))
    return [replace(message, **fields) for message in node.store.list_outbox()]


def read_inbox(node):
    messages = node.store.list_inbox()
    return sorted(
        (m.message_id, repr(m.content), m.created_at_s, m.is_emergency, m.is_point) for m in messages
    )


@pytest.mark.slow
@FROM_EITHER_SOURCE
def test_each_kind_of_message_arrives_under_its_id_after_its_expiry(rig):
    point = Location(46.5, 7.5)
    for content, options in (
        ("Glove found", {"expiry_s": 60}),
        (Random(1).randbytes(500).hex(), {}),
        ("Rockfall", {"is_emergency": True}),
        (point, {}),
        (Location(46.6, 7.5, accuracy_m=500), {"fix_time_s": 1_700_000_000}),
        (point, {"is_point": True}),
        (Marker(MarkerKind.CLUE, point, "Boot print"), {}),
    ):
        rig.deliver_message(content, **options)
    expected_inbox, outbox = read_inbox(rig.day), read_outbox(rig.handheld)
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(900)
    assert read_inbox(rig.night) == expected_inbox
    assert read_outbox(rig.handheld) == outbox and not rig.list_retained_contents()
    rig.simulation.crash_node(rig.handheld)
    rig.simulation.restart_node(rig.handheld)
    assert rig.count_packets(300) == 0


@pytest.mark.slow
@FROM_THE_SENDER
def test_restarts_of_the_sender_skip_no_message(rig):
    for index in range(5):
        rig.deliver_message(f"Segment {index} clear")
        rig.simulation.advance_time(400)
    rig.replace_coordinator(rig.day, rig.night)
    for count in range(1, 6):
        rig.simulation.wait_until(lambda count=count: len(read_inbox(rig.night)) == count, 600)
        rig.simulation.crash_node(rig.handheld)
        rig.simulation.restart_node(rig.handheld)
    assert sorted(rig.night.list_inbox_contents()) == [f"Segment {index} clear" for index in range(5)]


@pytest.mark.slow
@pytest.mark.parametrize("is_archived", [False, True])
def test_history_that_a_peer_has_fetched_costs_no_packet(rig, is_archived):
    for index in range(12):
        rig.deliver_message(Location(46 + index / 100, 7.5))
        rig.simulation.advance_time(310)
    rig.hand_over()
    rig.deliver_message(Location(47, 7.5))
    rig.replace_coordinator(rig.day, rig.night)
    if is_archived:
        incident = Incident(b"", "Search", 0, b"", 2e9, b"", None)
        assert remove_positions(rig.night.host.database, incident, 2e9) == 12
    assert rig.count_packets(900) == 0
    assert len(read_inbox(rig.night)) == (1 if is_archived else 13)


@pytest.mark.slow
@pytest.mark.parametrize("interval_s", [0, 210], ids=["brief", "peer_that_never_caught_up"])
def test_overlap_without_a_fetch_does_not_hide_the_earlier_messages(rig, interval_s):
    rig.deliver_message("Glove found")
    rig.simulation.restart_node(rig.night)
    rig.night.node.replica.receive_datagram = lambda *arguments: None
    rig.night.node._transport.receive_message = lambda *arguments: None  # `day` proves every message.
    rig.simulation.advance_time(10)
    for index in range(4):
        rig.deliver_message(f"Segment {index} clear")
        rig.simulation.advance_time(interval_s)
    assert not read_inbox(rig.night)
    rig.simulation.crash_node(rig.night)
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(600)
    assert len(read_inbox(rig.night)) == 5


def test_message_of_a_sender_that_stays_off_reaches_the_successor(rig):
    rig.deliver_message("Glove found")
    rig.simulation.crash_node(rig.handheld)
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.restart_node(rig.day)
    rig.simulation.advance_time(600)
    assert rig.night.list_inbox_contents() == ["Glove found"]


def test_message_survives_the_revocation_of_the_successor_too():
    rig = HandoverRig(coordinator_count=3)
    spare = rig.simulation.coordinators[2]
    for node in rig.night, spare:
        rig.simulation.crash_node(node)
    rig.deliver_message("Glove found")
    for revoked, successor in (rig.day, rig.night), (rig.night, spare):
        rig.replace_coordinator(revoked, successor)
        rig.simulation.advance_time(500)
        assert successor.list_inbox_contents() == ["Glove found"]


@pytest.mark.slow
@pytest.mark.parametrize(("state", "first_state"), [("cancelled", "cancelled"), ("closed", "open")])
@pytest.mark.parametrize("is_store_lost", [False, True])
def test_ended_sos_arrives_as_ended_unless_an_attacker_may_have_closed_it(
    rig, state, first_state, is_store_lost
):
    notice_id = raise_alert(rig.simulation, rig.handheld)
    if state == "closed":
        call_node(rig.day, SosService(rig.day.node.messenger).close_alert, notice_id)
    else:
        call_node(rig.handheld, SosService(rig.handheld.node.messenger).cancel_alert, notice_id)
    rig.simulation.advance_time(60)
    if is_store_lost:
        rig.simulation.crash_node(rig.simulation.gateways[0], disk="wipe")
    rig.replace_coordinator(rig.day, rig.night)
    if is_store_lost:
        rig.simulation.restart_node(rig.simulation.gateways[0])
    else:
        rig.simulation.advance_time(4)
    service, states = SosService(rig.night.node.messenger), set()
    for _ in range(600):
        rig.simulation.advance_time(1)
        states |= {alert.state for alert in service.list_alerts()}
    assert states == {first_state} and len(service.list_active_alerts()) == (first_state == "open")
    call_node(rig.night, service.acknowledge_alert, notice_id)
    rig.simulation.wait_until(lambda: service.get_alert(notice_id).state == state)


@FROM_EITHER_SOURCE
@pytest.mark.parametrize("remover", ["handheld", "day"])
def test_removed_marker_does_not_return(rig, remover):
    rig.deliver_message("Glove found")
    rig.deliver_message(Marker(MarkerKind.HAZARD, Location(46.5, 7.5), "Cornice"))
    node = getattr(rig, remover)
    (marker,) = list_markers(node.store, node.address, 0)
    call_node(node, remove_marker, node.node.messenger, marker.marker_id)
    rig.simulation.advance_time(60)
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.wait_until(lambda: "Glove found" in rig.night.list_inbox_contents(), 600)
    assert not list_markers(rig.night.store, rig.night.address, 0)


def backdate_message(rig, message_id, age_s):
    message = rig.handheld.store.get_outbox_message(message_id)
    rig.handheld.store.update_outbox_message(message.row_id, created_at_s=message.created_at_s - age_s)


def test_history_of_an_earlier_search_sounds_no_alarm(rig):
    for text, is_emergency, age_s in (
        ("Need a helicopter now", True, 73 * 3600),
        ("Glove found", False, 71 * 3600),
    ):
        rig.day.host.utc_error_s = rig.handheld.host.utc_error_s = -age_s
        rig.deliver_message(text, is_emergency=is_emergency)
    rig.handheld.host.utc_error_s = 0
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(400)
    assert "Glove found" in rig.night.list_inbox_contents()
    assert not list_urgent_messages(rig.night.store)


@FROM_EITHER_SOURCE
def test_message_of_a_late_revocation_reaches_the_successor(rig):
    backdate_message(rig, rig.deliver_message("Glove found"), 73 * 3600)
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(400)
    assert rig.night.list_inbox_contents() == ["Glove found"]


@pytest.mark.slow
@FROM_THE_SENDER
def test_full_disks_only_delay_the_message(rig):
    rig.deliver_message("Glove found")
    rig.replace_coordinator(rig.day, rig.night)
    for node in rig.night, rig.handheld:
        set_disk_failing(node)
    assert 0 < rig.count_packets(1200) < 20
    set_disk_failing(rig.night, False)
    rig.simulation.wait_until(lambda: rig.night.list_inbox_contents() == ["Glove found"], 3600)
    set_disk_failing(rig.handheld, False)
    rig.simulation.wait_until(lambda: rig.handheld.node.messenger._retained.timer_s == math.inf, 3600)


@FROM_EITHER_SOURCE
def test_revoked_coordinator_cannot_answer_for_its_peer(rig):
    rig.deliver_message("Glove found")
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.wait_until(lambda: rig.handheld.host.membership.roster.is_revoked(rig.day.address), 600)
    rig.simulation.crash_node(rig.night)
    rig.simulation.restart_node(rig.day)
    for _ in range(30):
        ignore_revocation(rig.day)
        rig.simulation.advance_time(10)
    rig.simulation.restart_node(rig.night)
    rig.simulation.wait_until(lambda: rig.night.list_inbox_contents() == ["Glove found"], 900)


@pytest.mark.parametrize(("busy_share", "interval_s"), [(0, 1200), (0.2, 4800)])
def test_handhelds_of_a_large_roster_share_the_airtime(rig, busy_share, interval_s):
    with (
        patch.object(Roster, "list_short_addresses", return_value=range(600)),
        patch.object(type(rig.handheld.node.radio), "busy_share", busy_share),
    ):
        assert interval_s / 2 <= rig.handheld.node.messenger._retained._draw_delay_s() <= interval_s * 1.5


def test_resent_message_stays_out_of_a_later_timeline(rig):
    rig.deliver_message("Glove found")
    start_s = rig.handheld.node.messenger.context.get_utc_s() + 10
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(400)
    assert not list(
        generate_timeline_rows(rig.night.host.database, rig.night.address, start_s, 4e9, False, False)
    )


@FROM_EITHER_SOURCE
@pytest.mark.parametrize("lag_s", [0, 73 * 3600], ids=["correct_clock", "slow_clock_before_a_handover"])
def test_message_from_before_a_reboot_reaches_the_successor(rig, lag_s):
    restart_with_steady_clock(rig.simulation, rig.handheld)
    message = rig.handheld.store.get_outbox_message(rig.deliver_message("Glove found"))
    rig.handheld.store.update_outbox_message(
        message.row_id,
        created_at_s=message.created_at_s - lag_s,
        clock_offset_s=message.clock_offset_s - lag_s,
    )
    rig.simulation.advance_time(70)
    restart_with_steady_clock(rig.simulation, rig.handheld, "second")
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(400)
    assert rig.night.list_inbox_contents() == ["Glove found"]


@FROM_EITHER_SOURCE
def test_message_that_looks_old_does_not_hide_the_earlier_ones(rig):
    rig.deliver_message("Glove found")
    backdate_message(rig, rig.deliver_message("Written at a slow clock"), 73 * 3600)
    rig.replace_coordinator(rig.day, rig.night)
    rig.simulation.advance_time(400)
    assert "Glove found" in rig.night.list_inbox_contents()


@FROM_THE_SENDER
@pytest.mark.parametrize("second_disk", ["store", "peer"])
def test_sender_retains_a_message_until_it_has_a_second_copy(rig, second_disk):
    rig.deliver_message("Glove found")
    assert 0 < rig.count_packets(1800) < 12 and rig.list_retained_contents() == ["Glove found"]
    rig.set_store_failing(False) if second_disk == "store" else rig.simulation.restart_node(rig.night)
    rig.simulation.wait_until(lambda: not rig.list_retained_contents(), 900)
    assert rig.count_packets(900) == 0 and rig.day.list_inbox_contents() == ["Glove found"]


@FROM_THE_SENDER
def test_single_copies_outlive_the_disk_of_their_owner_while_no_gateway_can_store_them(rig):
    for text in "Glove found", "Boot found":
        rig.deliver_message(text)
    destroy_disk(rig.simulation, rig.day)
    rig.simulation.restart_node(rig.day)
    rig.simulation.wait_until(lambda: len(rig.day.list_inbox_contents()) == 2, 600)
    assert len(rig.list_retained_contents()) == 2


def test_sender_without_a_route_learns_that_its_message_has_a_single_copy():
    simulation = create_canyon()
    hidden = simulation.handhelds[-1]
    stop_nodes(simulation, *simulation.coordinators[1:])
    simulation.gateways[0].host.log_flash.is_failing = True
    message_id = submit_message(hidden, COMMAND_RECIPIENT, "Glove found")
    wait_for_delivery(simulation, hidden, message_id)
    assert has_single_copy(hidden.store.get_outbox_message(message_id))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sender offers one message at a time")
@FROM_THE_SENDER
def test_retained_sos_does_not_return_before_its_cancellation(rig):
    simulation, messenger = rig.simulation, rig.handheld.node.messenger
    call_node(rig.handheld, SosService(messenger).cancel_alert, raise_alert(simulation, rig.handheld))
    sos, _ = sorted(rig.handheld.store.list_outbox(), key=lambda message: message.row_id)
    simulation.advance_time(30)
    while not (offer := messenger._retained._offer) or offer.message.row_id != sos.row_id:
        simulation.advance_time(1)
    simulation.crash_node(rig.day)
    simulation.restart_node(rig.night)
    while not (alerts := SosService(rig.night.node.messenger).list_alerts()):
        simulation.advance_time(1)
    assert alerts[0].state == "cancelled"
