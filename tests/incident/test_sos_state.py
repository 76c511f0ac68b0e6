"""The state of an SOS follows from its record: in any order, from the right authors, and after an upgrade."""

from itertools import permutations
from random import Random

import pytest
from support.command import create_command_district, exchange_logs, list_log_bodies, raise_alert
from support.messaging import MemberNetwork
from support.simulation import call_node

from ridgemesh.crypto.envelope import TAG_BYTES
from ridgemesh.crypto.identity import generate_identity
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.sos import SOS_EXPIRY_S, SosService
from ridgemesh.messaging.delivery.records import (
    ENVELOPE_BYTES_MAX,
    MessageRecord,
    encode_record,
    parse_record,
)
from ridgemesh.messaging.model import COMMAND_RECIPIENT, Notice, NoticeKind
from ridgemesh.messaging.store.notices import list_received_copies, list_sent_copies
from ridgemesh.messaging.versioned.alert_notices import UPDATE_KINDS, create_alert_notice, create_cancellation
from ridgemesh.testbed.sim.host import create_memory_database


class AlertDistrict(MemberNetwork):
    """The first handheld has sent an SOS to `command` and to its teammate."""

    def __init__(self):
        roles = [{"team": "Ridge"}] * 2 + [{}] + [{"role": Role.COORDINATOR}] * 2
        super().__init__(5, overrides=dict(enumerate(roles)))
        self.sender, self.teammate, self.stranger, self.day, self.night = self.endpoints
        recipients = [COMMAND_RECIPIENT, self.teammate.identity.address]
        alert = SosService(self.sender.messenger).send_alert(None, 0, recipients=recipients)
        self.notice_id = alert.message.content.notice_id
        self.advance_time(10)

    def send_notice(self, author, recipient, notice):
        address = recipient if recipient == COMMAND_RECIPIENT else recipient.identity.address
        author.messenger.send_notice([address], notice, self.now_s, 600, False, is_shared=True)
        self.advance_time(10)

    def list_states(self, *nodes):
        return [SosService(node.messenger).get_alert(self.notice_id).state for node in nodes]


@pytest.mark.parametrize("kind", UPDATE_KINDS)
def test_update_with_its_record_survives_encoding(kind):
    is_cancellation = kind is NoticeKind.SOS_CANCEL
    notice = create_alert_notice(kind, b"notice", "SOS of Alpha", 7)
    if is_cancellation:
        notice = create_cancellation(generate_identity(Random(1)), b"notice", True)
        assert len(encode_record(MessageRecord(1, 2, True, notice))) < ENVELOPE_BYTES_MAX - TAG_BYTES
    assert parse_record(encode_record(MessageRecord(1, 2, False, notice))).content == notice


def test_update_of_the_first_round_takes_no_bytes_for_its_record():
    assert (
        len(encode_record(MessageRecord(1, 2, True, create_alert_notice(NoticeKind.SOS_ACK, b"notice"))))
        == 13
    )


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ([("sos_ack", 0), ("sos_close", 0), ("sos_open", 1)], "open"),
        ([("sos_close", 0), ("sos_open", 1), ("sos_ack", 1)], "acknowledged"),
        ([("sos_open", 1), ("sos_close", 1), ("sos_ack", 1)], "closed"),
    ],
)
def test_teammate_shows_the_same_state_for_any_order_of_answers(answers, expected):
    for order in permutations(answers):
        rig = AlertDistrict()
        for author, (kind, round_number) in zip([rig.day, rig.night, rig.day], order, strict=True):
            author.database = create_memory_database()  # It would renew an answer of an earlier round.
            author.restart_messenger()
            rig.send_notice(
                author, rig.teammate, create_alert_notice(NoticeKind(kind), rig.notice_id, "", round_number)
            )
        assert rig.list_states(rig.teammate) == [expected]


@pytest.mark.parametrize("kind", [NoticeKind.SOS_CANCEL, NoticeKind.SOS_CLOSE])
def test_other_handheld_ends_an_sos_nowhere(kind):
    rig = AlertDistrict()
    for recipient in rig.sender, rig.teammate, rig.day, COMMAND_RECIPIENT:
        rig.send_notice(rig.stranger, recipient, create_alert_notice(kind, rig.notice_id, round_number=9))
    assert rig.list_states(rig.sender, rig.teammate, rig.day) == ["open"] * 3


def test_cancellation_that_only_a_coordinator_states_hides_no_sos_from_its_peers():
    rig = AlertDistrict()
    rig.night.messenger.send_message(
        COMMAND_RECIPIENT, Notice(NoticeKind.SOS_CANCEL, rig.notice_id), rig.now_s
    )
    exchange_logs(rig.day, rig.night)
    assert rig.list_states(rig.day, rig.night) == ["open"] * 2


def test_coordinators_that_reopen_an_sos_separately_agree_and_a_later_closure_prevails():
    rig = AlertDistrict()
    rig.sender.is_online = rig.sender.has_route = False
    SosService(rig.day.messenger).close_alert(rig.notice_id, rig.now_s)
    rig.now_s += SOS_EXPIRY_S
    rig.advance_time(60)
    exchange_logs(rig.day, rig.night)
    rig.sender.has_route = True
    rig.advance_time(200)
    assert rig.list_states(rig.day, rig.night, rig.teammate) == ["open"] * 3
    rig.sender.has_route = False
    SosService(rig.day.messenger).close_alert(rig.notice_id, rig.now_s)
    rig.advance_time(10)
    exchange_logs(rig.day, rig.night)
    assert rig.list_states(rig.day, rig.night, rig.teammate) == ["closed"] * 3
    bodies = list_log_bodies(rig.day.store)
    for order in bodies, bodies[::-1]:
        rig.night.database = create_memory_database()
        rig.night.restart_messenger()
        for body in order:
            rig.night.messenger.log.merge_entries([body], rig.night.get_utc_s(), 0)
            rig.advance_time(4)
        assert rig.list_states(rig.night) == ["closed"]


def test_cancellation_is_not_relayed_if_nobody_nearby_was_alerted():
    rig = AlertDistrict()
    SosService(rig.sender.messenger).cancel_alert(rig.notice_id, rig.now_s)
    rig.advance_time(600)
    assert rig.list_states(rig.day) == ["cancelled"]
    assert list_sent_copies(rig.day.store, NoticeKind.SOS_CANCEL, rig.notice_id) == []


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ([("sos_close", "SOS of A"), ("sos_ack", "")], "closed"),
        ([("sos_close", "SOS of A"), ("sos_ack", "SOS of A is open again")], "acknowledged"),
        ([("sos_ack", "SOS is open again"), ("sos_close", "SOS is closed again")], "closed"),
        ([("sos_close", "SOS is closed again"), ("sos_ack", "SOS is open again (2)")], "acknowledged"),
    ],
)
def test_migration_reads_the_round_of_an_unversioned_answer_from_its_text(answers, expected):
    rig = AlertDistrict()
    for kind, text in answers:
        rig.send_notice(rig.day, rig.teammate, Notice(NoticeKind(kind), rig.notice_id, text))
    rig.teammate.database.execute("DELETE FROM records")
    rig.teammate.store.merge_saved_records()
    assert rig.list_states(rig.teammate) == [expected]


def test_closure_that_schema_7_marked_as_lapsed_stays_lapsed():
    rig = AlertDistrict()
    rig.send_notice(rig.day, rig.teammate, Notice(NoticeKind.SOS_CLOSE, rig.notice_id))
    (closure,) = list_received_copies(rig.teammate.store, NoticeKind.SOS_CLOSE, rig.notice_id)
    rig.teammate.store.advance_counter(f"lapsed_closure {closure.message_id.hex()}", 1)
    for _ in range(2):
        rig.teammate.restart_messenger()
        assert rig.list_states(rig.teammate) == ["open"]


def test_handheld_reopens_an_sos_whose_acknowledgement_failed_and_polls_only_after_a_packet():
    rig = AlertDistrict()
    rig.sender.is_online = rig.sender.has_route = False
    SosService(rig.teammate.messenger).acknowledge_alert(rig.notice_id, rig.now_s)
    rig.now_s += SOS_EXPIRY_S
    rig.advance_time(60)
    assert rig.list_states(rig.teammate) == ["acknowledged"]
    assert rig.teammate.messenger.get_timer() > rig.now_s + 60
    rig.sender.has_route = True
    rig.advance_time(200)
    assert rig.list_states(rig.teammate) == ["open"]
    rig.sender.is_online = True
    SosService(rig.teammate.messenger).acknowledge_alert(rig.notice_id, rig.now_s)
    SosService(rig.day.messenger).close_alert(rig.notice_id, rig.now_s)
    assert rig.list_states(rig.teammate) == ["acknowledged"]
    rig.advance_time(30)
    assert rig.list_states(rig.teammate, rig.sender) == ["closed"] * 2


def test_relayed_cancellation_is_sent_by_one_coordinator_once():
    simulation = create_command_district(3, handheld_count=2)
    sender = simulation.handhelds[0]
    notice_id = raise_alert(simulation, sender)
    notice = create_cancellation(sender.node.messenger.context.identity, notice_id, is_nearby_alerted=True)
    call_node(
        sender,
        sender.node.messenger.send_notice,
        [COMMAND_RECIPIENT],
        notice,
        expiry_s=600,
        is_emergency=True,
    )
    simulation.advance_time(200)
    for coordinator in simulation.coordinators:
        copies = SosService(coordinator.node.messenger).list_notices(NoticeKind.SOS_CANCEL, notice_id)
        assert [copy.content.text for copy in copies].count("SOS of handheld0") == 1
