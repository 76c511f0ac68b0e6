"""Derives the state of an SOS solely from each holder's `ALERT` record."""

from functools import reduce
from typing import NamedTuple

from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import COMMAND_RECIPIENT, NoticeKind
from ridgemesh.messaging.store.versioned import OWN_REPLICA, read_holders
from ridgemesh.messaging.versioned.alert_notices import AlertAnswer, get_record_answer
from ridgemesh.messaging.versioned.core import VersionedRecord
from ridgemesh.messaging.versioned.kinds import AlertField, RecordKind


class AlertState(NamedTuple):
    answer: AlertAnswer  # The coordinators' answer.
    own_answer: AlertAnswer  # This node's answer, whose round is at least that of `answer`.
    has_peer_acknowledgement: bool  # Another handheld has acknowledged this node's SOS.
    was_closed: bool  # In any round.
    is_closure_confirmed: bool  # The sender has received a closure, which is final.
    is_cancelled: bool
    needs_cancellation_relay: bool  # The sender has alerted handhelds that may miss the cancellation.

    @property
    def name(self) -> str:
        if self.is_cancelled:
            return "cancelled"
        if self.is_closure_confirmed or self.answer.kind is NoticeKind.SOS_CLOSE:
            return "closed"
        is_answered = NoticeKind.SOS_ACK in (self.answer.kind, self.own_answer.kind)
        return "acknowledged" if is_answered or self.has_peer_acknowledgement else "open"

    @property
    def has_ended(self) -> bool:
        return self.is_end_confirmed or self.answer.kind is NoticeKind.SOS_CLOSE

    @property
    def is_end_confirmed(self) -> bool:
        return self.is_cancelled or self.is_closure_confirmed


def read_alert_state(context: MessagingContext, notice_id: bytes, sender: bytes) -> AlertState:
    """Only a coordinator can close an SOS. Only `sender` can cancel it, though a coordinator relays that."""
    records = read_holders(context.store, RecordKind.ALERT, notice_id)
    empty, is_own = VersionedRecord(RecordKind.ALERT, notice_id), sender == context.identity.address
    own = records.pop(OWN_REPLICA, empty)
    received = reduce(
        VersionedRecord.merge, (r for holder, r in records.items() if _is_coordinator(context, holder)), empty
    )
    command = received.merge(own) if context.incident_log else received
    at_sender = own if is_own else records.get(sender, empty)
    answer = get_record_answer(command)
    own_answer = max(get_record_answer(own), AlertAnswer(answer.round_number), key=lambda a: a.sequence)
    answer_kinds = {get_record_answer(r).kind for h, r in records.items() if not _is_coordinator(context, h)}
    is_relayed = AlertField.CANCELLATION in command.fields
    # A coordinator requires the sender's own cancellation, so a revoked peer cannot forge one.
    accepts_relay = is_own or context.incident_log is None
    return AlertState(
        answer,
        answer if context.incident_log else own_answer,
        has_peer_acknowledgement=is_own and NoticeKind.SOS_ACK in answer_kinds,
        was_closed=AlertField.CLOSURE in command.fields,
        is_closure_confirmed=AlertField.CLOSURE in (received if is_own else at_sender).fields,
        is_cancelled=AlertField.CANCELLATION in at_sender.fields or (is_relayed and accepts_relay),
        needs_cancellation_relay=AlertField.IS_NEARBY_ALERTED in at_sender.fields and not is_relayed,
    )


def _is_coordinator(context: MessagingContext, holder: bytes) -> bool:
    member = context.roster.find_record(holder) if context.roster else None
    return holder == COMMAND_RECIPIENT or (member is not None and member.role is Role.COORDINATOR)
