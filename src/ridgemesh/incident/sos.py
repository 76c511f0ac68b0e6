"""SOS alerts. `sos_state.py` derives their state, and saved notices give each change's author and time."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.assignments import list_possible_teams
from ridgemesh.incident.sos_repeats import SOS_EXPIRY_S as SOS_EXPIRY_S
from ridgemesh.incident.sos_repeats import TEAMMATE_COUNT_MAX, is_nearby_alerted
from ridgemesh.incident.sos_state import AlertState, read_alert_state
from ridgemesh.incident.team_status import LastContact, list_last_contacts
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    InboxMessage,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.notices import clamp_fix_age_s, submit_notice
from ridgemesh.messaging.store.contacts import has_later_contact
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.notices import (
    NoticeCopy,
    list_deliveries,
    list_received_copies,
    list_sent_copies,
)
from ridgemesh.messaging.store.positions import Position
from ridgemesh.messaging.store.sos import (
    get_answer_failure_time_s,
    list_ended_alert_ids,
    list_newest_alert_ids,
    list_unended_alert_ids,
)
from ridgemesh.messaging.store.versioned import OWN_REPLICA, merge_record
from ridgemesh.messaging.versioned.alert_notices import (
    ANSWER_KINDS,
    AlertAnswer,
    convert_alert_notice,
    create_alert_notice,
    create_cancellation,
    get_notice_answer,
)

ALERT_PAGE_SIZE_DEFAULT = 50

_Message = InboxMessage | OutboxMessage


class SosAlert(NamedTuple):
    """`message` is an `OutboxMessage` if this node raised the alert. Only then are there `deliveries`."""

    message: _Message
    sender: bytes
    status: AlertState
    deliveries: list[NoticeCopy]
    acknowledgements: list[_Message]  # At a coordinator, one by `command` is an `OutboxMessage`.
    cancellation: _Message | None
    closure: _Message | None  # A coordinator's, or else the one that the SOS's sender has forwarded.
    update_deliveries: Sequence[NoticeCopy]  # Of the cancellation or the acknowledgement, the sender's first.
    heard_at_s: float | None  # When its sender was last heard, unless that is this node.
    is_acknowledgement_delivered: bool | None  # None if there is none, or this node cannot know.

    @property
    def state(self) -> str:
        return self.status.name

    @property
    def end(self) -> _Message | None:
        return self.cancellation or self.closure


def _is_undelivered(message: _Message | NoticeCopy) -> bool:
    return (
        not isinstance(message, InboxMessage)
        and message.status == MessageStatus.FAILED
        and not message.proven_at_s
    )


class SosService:
    def __init__(self, messenger: Messenger) -> None:
        self._messenger = messenger
        self._context = messenger.context
        self._store = messenger.store

    def send_alert(
        self,
        position: Position | None,
        now_s: float,
        *,
        recipients: Sequence[bytes] = (),
        text: str = "",
        expiry_s: float = SOS_EXPIRY_S,
        idempotency_key: str | None = None,
    ) -> SosAlert:
        """Save an SOS for `recipients`, or for `command` if there are none."""
        recipients = list(dict.fromkeys(recipients)) or [COMMAND_RECIPIENT]
        if COMMAND_RECIPIENT in recipients and self._messenger.is_command_key_missing:
            coordinators = (member.address for member in self._context.list_other_coordinators())
            recipients = list(dict.fromkeys([*recipients, *coordinators]))
        notice = Notice(
            NoticeKind.SOS,
            text=text,
            location=position.location if position else None,
            fix_age_s=clamp_fix_age_s(self._context.get_utc_s() - position.fixed_at_s) if position else 0,
        )
        save_notice = partial(
            self._messenger.send_notice,
            recipients,
            now_s=now_s,
            expiry_s=expiry_s,
            is_emergency=True,
            idempotency_key=idempotency_key,
        )
        return self.get_alert(submit_notice(self._messenger, notice, idempotency_key, save_notice))

    def acknowledge_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """Notify the SOS's sender, unless an acknowledgement is pending or delivered."""
        self.reopen_lapsed_alert(notice_id)
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, OutboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is this node's own; only a recipient can acknowledge it")
        if alert.state == "open" or all(map(_is_undelivered, alert.update_deliveries[:1])):
            self.send_update(alert, NoticeKind.SOS_ACK, now_s)
        return self.get_alert(notice_id)

    def close_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """End another member's SOS, once in each round. Its sender is notified, and then stops repeating it.

        A cancelled SOS can be closed too, because its sender may have stopped before it told its team.
        """
        self.reopen_lapsed_alert(notice_id)
        alert = self.get_alert(notice_id)
        if self._context.incident_log is None or isinstance(alert.message, OutboxMessage):
            raise InputError(f"only a coordinator that received SOS {notice_id.hex()} can close it")
        if alert.status.answer.kind is not NoticeKind.SOS_CLOSE:
            # A log that received the SOS late may lack earlier rounds, each of which lasted `SOS_EXPIRY_S`.
            round_count = int((alert.message.received_at_s - alert.message.written_at_s) // SOS_EXPIRY_S)
            if round_count > alert.status.answer.round_number:
                alert = alert._replace(status=alert.status._replace(own_answer=AlertAnswer(round_count)))
            self.send_update(alert, NoticeKind.SOS_CLOSE, now_s)
        return self.get_alert(notice_id)

    def cancel_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """Notify every recipient of this node's SOS, once, with the priority of its copy."""
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, InboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is another member's; only its sender can cancel it")
        if alert.cancellation is None:
            copies = list_sent_copies(self._store, NoticeKind.SOS, notice_id)
            is_nearby = is_nearby_alerted(self._store, notice_id)
            notice = create_cancellation(self._context.identity, notice_id, is_nearby)
            original = None  # All copies are one written message, which a recipient shows once.
            with self._messenger.fanout.open_transaction():
                for is_emergency in True, False:
                    recipients = dict.fromkeys(c.recipient for c in copies if c.is_emergency == is_emergency)
                    sent = self._messenger.send_notice(
                        list(recipients), notice, now_s, SOS_EXPIRY_S, is_emergency, original=original
                    )
                    original = next(iter(sent), None)
        return self.get_alert(notice_id)

    def reopen_lapsed_alert(self, notice_id: bytes) -> AlertState:
        """Start the next round if every copy of the answer failed and the sender transmitted afterward."""
        sender, state = self.read_state(notice_id)
        answer = state.own_answer
        sent = [
            copy
            for copy in list_sent_copies(self._store, answer.kind, notice_id)
            if copy.recipient == sender and get_notice_answer(get_notice(copy)) == answer
        ]
        is_lapsed = sent and all(_is_undelivered(m) and self._is_heard_after_failure(m) for m in sent)
        if is_lapsed and not state.is_end_confirmed:
            self.reopen_alert(notice_id, answer, OWN_REPLICA)
            return self.read_state(notice_id)[1]
        return state

    def reopen_alert(self, notice_id: bytes, answer: AlertAnswer, holder: bytes) -> None:
        """Supersede the `answer` of `holder` on this node."""
        notice = create_alert_notice(NoticeKind.SOS_OPEN, notice_id, round_number=answer.round_number + 1)
        merge_record(self._store, convert_alert_notice(notice), holder)

    def renew_resent_answer(self, notice: Notice, now_s: float) -> None:
        """If the submitted `notice` is a resend from an earlier round, also answer the current round."""
        _, state = self.read_state(notice.notice_id)
        if get_notice_answer(notice).round_number < state.own_answer.round_number:
            answer_alert = self.close_alert if notice.kind is NoticeKind.SOS_CLOSE else self.acknowledge_alert
            answer_alert(notice.notice_id, now_s)

    def read_state(self, notice_id: bytes) -> tuple[bytes, AlertState]:
        """Return the sender and the state of an SOS."""
        sender = self.get_author(self._list_copies(notice_id)[0])
        return sender, read_alert_state(self._context, notice_id, sender)

    def get_alert(self, notice_id: bytes) -> SosAlert:
        return self._create_alert(notice_id, list_last_contacts(self._context))

    def list_alerts(self, limit: int = ALERT_PAGE_SIZE_DEFAULT) -> list[SosAlert]:
        """Return every open alert, and the newest `limit` sent and received ones, newest first."""
        newest_ids = list_newest_alert_ids(self._store, limit)
        return [
            alert
            for alert in self._create_alerts(newest_ids + list_unended_alert_ids(self._store))
            if alert.state == "open" or get_notice(alert.message).notice_id in newest_ids
        ]

    def list_active_alerts(self) -> list[SosAlert]:
        """Return every alert that has not ended, newest first."""
        return [alert for alert in self._create_alerts(list_unended_alert_ids(self._store)) if not alert.end]

    def list_ended_alerts(self, duration_s: float) -> list[SosAlert]:
        """Return every alert that has ended in the last `duration_s`."""
        notice_ids = list_ended_alert_ids(self._store, self._context.clock.get_steady_s() - duration_s)
        return [alert for alert in self._create_alerts(notice_ids) if alert.end]

    def _create_alerts(self, notice_ids: list[bytes]) -> list[SosAlert]:
        contacts = list_last_contacts(self._context) if notice_ids else {}
        alerts = (self._create_alert(notice_id, contacts) for notice_id in dict.fromkeys(notice_ids))
        return sorted(alerts, key=lambda alert: get_steady_time_s(alert.message), reverse=True)

    def get_author(self, message: _Message) -> bytes:
        return self._context.get_author(message)

    def list_notices(self, kind: NoticeKind, notice_id: bytes) -> list[_Message]:
        """Return the sent ones first."""
        store = self._store
        return [*list_sent_copies(store, kind, notice_id), *list_received_copies(store, kind, notice_id)]

    def _list_copies(self, notice_id: bytes) -> list[_Message]:
        if copies := self.list_notices(NoticeKind.SOS, notice_id):
            return copies
        raise NotFoundError(f"no SOS has the id {notice_id.hex():.80}")

    def _create_alert(self, notice_id: bytes, contacts: Mapping[bytes, LastContact]) -> SosAlert:
        copies = self._list_copies(notice_id)
        sender, is_own = self.get_author(copies[0]), isinstance(copies[0], OutboxMessage)
        message = max(  # A damaged row may have only the start of the text.
            (copy for copy in copies if self.get_author(copy) == sender),
            key=lambda copy: len(get_notice(copy).text),
        )
        state = read_alert_state(self._context, notice_id, sender)
        round_min = 0 if is_own and not self._context.incident_log else state.own_answer.round_number
        answers = self.list_notices(NoticeKind.SOS_ACK, notice_id)
        answers = [answer for answer in answers if _get_round(answer) >= round_min and state.name != "open"]
        acknowledgements = list({self.get_author(m): m for m in reversed(answers)}.values())[::-1]
        cancellation = closure = None
        if state.is_cancelled:
            ends = self._list_ends(NoticeKind.SOS_CANCEL, notice_id, sender)
            cancellation = min(ends, key=lambda end: self.get_author(end) != sender, default=message)
        if state.is_closure_confirmed or state.answer.kind is NoticeKind.SOS_CLOSE:
            ends = self._list_ends(NoticeKind.SOS_CLOSE, notice_id, sender)
            closure = min(ends, key=lambda m: (self.get_author(m) == sender, -_get_round(m)), default=message)
        update_kind = NoticeKind.SOS_CANCEL if is_own else NoticeKind.SOS_ACK
        update_deliveries = list_deliveries(self._store, Notice(update_kind, notice_id))
        update_deliveries.sort(key=lambda delivery: delivery.recipient != sender)
        is_delivered = None
        if acknowledgements and (is_own or update_deliveries):
            is_delivered = is_own or update_deliveries[0].proven_at_s is not None
        return SosAlert(
            message,
            sender,
            state,
            list_deliveries(self._store, get_notice(message)),
            acknowledgements,
            cancellation,
            closure,
            update_deliveries,
            contacts[sender].heard_at_s if sender in contacts and not is_own else None,
            is_delivered,
        )

    def _list_ends(self, kind: NoticeKind, notice_id: bytes, sender: bytes) -> list[_Message]:
        ends = self.list_notices(kind, notice_id)
        return [
            end for end in ends if self.get_author(end) == sender or self._context.is_from_coordinator(end)
        ]

    def _is_heard_after_failure(self, answer: OutboxMessage) -> bool:
        """Any one sign suffices, so that a wrong clock or a missed contact keeps no live SOS closed.

        The time of a revocation is unknown, so a revoked author's answer counts as failed from its creation.
        """
        is_revoked = self._context.is_revoked(self.get_author(answer))
        failed_at_s = answer.created_at_s if is_revoked else answer.expires_at_s
        steady_s = get_answer_failure_time_s(self._store, answer)
        contact = list_last_contacts(self._context, answer.recipient).get(answer.recipient)
        return (
            answer.recipient == self._context.identity.address
            or (contact is not None and contact.heard_at_s > failed_at_s)
            or has_later_contact(self._store, answer.recipient, failed_at_s, steady_s)
        )

    def send_update(self, alert: SosAlert, kind: NoticeKind, now_s: float) -> None:
        """Send an answer or a relayed cancellation to each party whose state it changes."""
        messenger, handhelds = self._messenger, self._list_handhelds(alert, kind)
        with messenger.fanout.open_transaction():
            if kind in (NoticeKind.SOS_ACK, NoticeKind.SOS_CLOSE):
                first = self.send_answer(alert, kind, now_s, has_text=bool(handhelds))
            else:  # The sender's state does not change.
                recipients = (
                    [COMMAND_RECIPIENT] if alert.message.is_shared else self._list_coordinators(alert)
                )
                first = self._send_notice(alert, self.create_update(alert, kind, True), recipients, now_s)
            notice = get_notice(first) if first else self.create_update(alert, kind, True)
            messenger.send_notice(
                handhelds, notice, now_s, SOS_EXPIRY_S, False, original=first, is_shared=True
            )

    def send_answer(
        self, alert: SosAlert, kind: NoticeKind, now_s: float, has_text: bool = False
    ) -> OutboxMessage | None:
        """Notify the sender, and any named coordinators. The other coordinators read the incident log."""
        recipients = dict.fromkeys([alert.sender, *self._list_coordinators(alert)])
        return self._send_notice(alert, self.create_update(alert, kind, has_text), list(recipients), now_s)

    def create_update(self, alert: SosAlert, kind: NoticeKind, has_text: bool) -> Notice:
        """A text names the sender, because a teammate may never have had the SOS, or may have its own.

        The answer can be broadcast, so that of a private SOS names nobody.
        """
        notice_id, round_number = get_notice(alert.message).notice_id, alert.status.own_answer.round_number
        sender = self._context.roster.find_record(alert.sender) if self._context.roster else None
        text = f"SOS of {sender.call_sign}" if sender and alert.message.is_shared else "SOS"
        is_end = kind in (NoticeKind.SOS_CLOSE, NoticeKind.SOS_CANCEL)
        if is_end and any(
            other.sender == alert.sender and other.message.created_at_s > alert.message.created_at_s
            for other in self.list_active_alerts()
        ):
            text = f"Earlier {text}"
        is_repeated = round_number > 0 and (kind is NoticeKind.SOS_OPEN or alert.status.was_closed)
        if is_repeated := is_repeated and kind in ANSWER_KINDS and self._context.incident_log is not None:
            text += " is closed again" if is_end else " is open again"
        round_number *= kind in ANSWER_KINDS
        return create_alert_notice(kind, notice_id, text if has_text or is_repeated else "", round_number)

    def _send_notice(
        self, alert: SosAlert, notice: Notice, recipients: list[bytes], now_s: float
    ) -> OutboxMessage | None:
        if recipients == [COMMAND_RECIPIENT]:
            return self._messenger.send_message(COMMAND_RECIPIENT, notice, now_s, expiry_s=SOS_EXPIRY_S)
        is_emergency, is_shared = notice.kind is NoticeKind.SOS_ACK, alert.message.is_shared
        sent = self._messenger.send_notice(
            recipients, notice, now_s, SOS_EXPIRY_S, is_emergency, is_shared=is_shared
        )
        return next(iter(sent), None)

    def _list_coordinators(self, alert: SosAlert) -> list[bytes]:
        is_private = self._context.incident_log and not alert.message.is_shared
        return [member.address for member in self._context.list_other_coordinators() if is_private]

    def _list_handhelds(self, alert: SosAlert, kind: NoticeKind) -> list[bytes]:
        """Return the handhelds that get an update of `kind`.

        An end goes to the sender's team, because an offline sender forwards nothing. A reopening goes to the
        recipients of a closure.
        """
        context, message = self._context, alert.message
        if context.incident_log is None or not isinstance(message, InboxMessage) or not message.is_to_command:
            return []
        if kind in (NoticeKind.SOS_CLOSE, NoticeKind.SOS_CANCEL):
            written_at_s = min(message.created_at_s, message.received_at_s) - message.clock_offset_s
            teams = list_possible_teams(context, alert.sender, written_at_s)
            return sorted({address for team in teams for address in team[:TEAMMATE_COUNT_MAX]})
        closures = list_sent_copies(self._store, NoticeKind.SOS_CLOSE, get_notice(message).notice_id)
        members = filter(None, (context.find_member(copy.recipient) for copy in closures if not alert.end))
        return sorted({member.address for member in members if member.role is Role.HANDHELD} - {alert.sender})


def _get_round(message: _Message) -> int:
    return get_notice_answer(get_notice(message)).round_number
