"""SOS alerts. Their state is derived from the saved notices, so it is independent of arrival order."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.crypto.roster import Role
from ridgemesh.incident.assignments import list_possible_teams
from ridgemesh.incident.sos_repeats import SOS_EXPIRY_S as SOS_EXPIRY_S
from ridgemesh.incident.sos_repeats import TEAMMATE_COUNT_MAX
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
    is_closure_lapsed,
    is_closure_superseded,
    list_ended_alert_ids,
    list_newest_alert_ids,
    list_unended_alert_ids,
    mark_closure_lapsed,
)

ALERT_PAGE_SIZE_DEFAULT = 50

_TRANSIT_TIME_S_MAX = 600.0  # A repetition can cross a closure for this long.

_Message = InboxMessage | OutboxMessage


class SosAlert(NamedTuple):
    """`message` is an `OutboxMessage` if this node raised the alert. Only then are there `deliveries`."""

    message: _Message
    deliveries: list[NoticeCopy]
    acknowledgements: list[_Message]  # At a coordinator, one by `command` is an `OutboxMessage`.
    cancellation: _Message | None
    closure: _Message | None  # A coordinator's, or else the one that the SOS's sender has forwarded.
    update_deliveries: Sequence[NoticeCopy]  # Of the cancellation or the acknowledgement, the sender's first.
    heard_at_s: float | None  # When its sender was last heard, unless that is this node.
    is_acknowledgement_delivered: bool | None  # None if there is none, or this node cannot know.

    @property
    def state(self) -> str:
        if self.cancellation or self.closure:
            return "cancelled" if self.cancellation else "closed"
        return "acknowledged" if self.acknowledgements else "open"

    @property
    def end(self) -> _Message | None:
        return self.cancellation or self.closure


def _is_undelivered(message: _Message | NoticeCopy) -> bool:
    return (
        not isinstance(message, InboxMessage)
        and message.status == MessageStatus.FAILED
        and not message.proven_at_s
    )


def _is_written_after(message: _Message, other: _Message) -> bool:
    if isinstance(message, OutboxMessage) and isinstance(other, OutboxMessage):
        return (message.order_key or 0) > (other.order_key or 0)
    if (
        isinstance(message, InboxMessage)
        and isinstance(other, InboxMessage)
        and (message.sender, message.author) == (other.sender, other.author)
    ):
        return message.created_at_s > other.created_at_s
    return get_steady_time_s(message) > get_steady_time_s(other)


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
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, OutboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is this node's own; only a recipient can acknowledge it")
        if (
            alert.state == "open"
            or not alert.update_deliveries
            or _is_undelivered(alert.update_deliveries[0])
        ):
            closures = [] if alert.end else self._list_notices(NoticeKind.SOS_CLOSE, notice_id)
            if self._context.incident_log and any(map(self._context.is_from_coordinator, closures)):
                self._send_reopening(alert.message, closures, now_s)
            else:
                self._send_answer(NoticeKind.SOS_ACK, alert.message, now_s)
        return self.get_alert(notice_id)

    def close_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """End another member's SOS, once. Its sender is notified, and then stops repeating it.

        A cancelled SOS can be closed too, because its sender may have stopped before it told its team.
        A closed one is closed again if the field was last told that it is open.
        """
        alert = self.get_alert(notice_id)
        if self._context.incident_log is None or isinstance(alert.message, OutboxMessage):
            raise InputError(f"only a coordinator that received SOS {notice_id.hex()} can close it")
        if alert.closure is None or self._is_last_answer_reopening(notice_id):
            self._send_closure(alert.message, now_s)
        return self.get_alert(notice_id)

    def cancel_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """Notify every recipient of this node's SOS, once, with the priority of its copy."""
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, InboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is another member's; only its sender can cancel it")
        if alert.cancellation is None:
            copies = list_sent_copies(self._store, NoticeKind.SOS, notice_id)
            notice = Notice(NoticeKind.SOS_CANCEL, notice_id)
            original = None  # All copies are one written message, which a recipient shows once.
            with self._messenger.fanout.open_transaction():
                for is_emergency in True, False:
                    recipients = dict.fromkeys(c.recipient for c in copies if c.is_emergency == is_emergency)
                    sent = self._messenger.send_notice(
                        list(recipients), notice, now_s, SOS_EXPIRY_S, is_emergency, original=original
                    )
                    original = next(iter(sent), None)
        return self.get_alert(notice_id)

    def record_repetition(self, notice_id: bytes) -> None:
        """Reopen the SOS, which its sender has just repeated, if its received closures have expired.

        Only their authors see them fail, but a sender that has a closure repeats nothing.
        """
        for closure in list_received_copies(self._store, NoticeKind.SOS_CLOSE, notice_id):
            age_s = self._context.clock.estimate_age_s(closure.received_at_s, closure.clock_offset_s)
            is_expired = max(age_s, self._context.get_utc_s() - closure.created_at_s) > SOS_EXPIRY_S
            if is_expired and age_s > _TRANSIT_TIME_S_MAX and not is_closure_lapsed(self._store, closure):
                mark_closure_lapsed(self._store, closure)

    def complete_resent_closure(self, notice_id: bytes, now_s: float) -> None:
        """Tell the other recipients, if a person has just resent the sender of a reopened SOS its closure.

        They discard a resend as a duplicate, and its order key precedes that of the reopening.
        """
        copies = list_sent_copies(self._store, NoticeKind.SOS_CLOSE, notice_id)
        keys = [(copy.recipient, copy.order_key) for copy in copies]
        if not keys or keys.count(keys[-1]) == 1:
            return
        alert, original = self.get_alert(notice_id), copies[keys.index(keys[-1])]
        if (
            isinstance(alert.message, InboxMessage)
            and alert.message.sender == original.recipient
            and self._is_heard_after_failure(original, alert.heard_at_s)
        ):
            self._send_closure(alert.message, now_s)

    def create_withdrawal(self, alert: SosAlert) -> Notice | None:
        """Return the closure that withdraws the last reopening, if the sender has confirmed the end.

        An unproven closure is no such confirmation, because the SOS can reopen after it.
        """
        notice_id, sender = get_notice(alert.message).notice_id, self.get_author(alert.message)
        is_confirmed = alert.cancellation is not None or any(
            m.sender == sender if isinstance(m, InboxMessage) else m.recipient == sender and m.proven_at_s
            for m in self._list_notices(NoticeKind.SOS_CLOSE, notice_id)
        )
        if not (is_confirmed and isinstance(alert.message, InboxMessage)):
            return None
        text = f"{self._describe_alert(alert.message, [], 'closed')} has ended"
        is_needed = self._is_last_answer_reopening(notice_id)
        return Notice(NoticeKind.SOS_CLOSE, notice_id, text) if is_needed else None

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

    def _create_alert(self, notice_id: bytes, contacts: Mapping[bytes, LastContact]) -> SosAlert:
        copies = self._list_notices(NoticeKind.SOS, notice_id)
        if not copies:
            raise NotFoundError(f"no SOS has the id {notice_id.hex():.80}")
        sender, is_own = self.get_author(copies[0]), isinstance(copies[0], OutboxMessage)
        # A repetition may have only the start of the text.
        message = max(self._filter_by_author(copies, sender), key=lambda copy: len(get_notice(copy).text))
        heard_at_s = contacts[sender].heard_at_s if sender in contacts and not is_own else None
        acknowledgements = self._list_notices(NoticeKind.SOS_ACK, notice_id)
        closures = self._list_notices(NoticeKind.SOS_CLOSE, notice_id)
        forwarded_closures = self._filter_by_author(closures, sender)
        if not forwarded_closures:
            lapsed = self._list_lapsed_answers(closures, sender, heard_at_s)
            obsolete = self._list_obsolete_closures(closures, lapsed, is_own)
            closures = [m for m in closures if m not in obsolete]
            lapsed_closures: Sequence[_Message] = lapsed or ([] if closures else obsolete)
            acknowledgements = [
                m for m in acknowledgements if all(_is_written_after(m, c) for c in lapsed_closures)
            ]
        is_bystander = not is_own and self._context.incident_log is None
        if closures and is_bystander and is_closure_superseded(self._store, notice_id):
            closures = []
        if self._list_lapsed_answers(acknowledgements, sender, heard_at_s):
            acknowledgements = []
        acknowledgements = list({self.get_author(m): m for m in reversed(acknowledgements)}.values())[::-1]
        closures = [
            m for m in closures if self._context.is_from_coordinator(m) and m not in forwarded_closures
        ]
        cancellations = self._filter_by_author(self._list_notices(NoticeKind.SOS_CANCEL, notice_id), sender)
        update_kind = NoticeKind.SOS_CANCEL if is_own else NoticeKind.SOS_ACK
        update_deliveries = list_deliveries(self._store, Notice(update_kind, notice_id))
        update_deliveries.sort(key=lambda delivery: delivery.recipient != sender)
        is_delivered = None
        if acknowledgements and (is_own or update_deliveries):
            is_delivered = is_own or update_deliveries[0].proven_at_s is not None
        return SosAlert(
            message,
            list_deliveries(self._store, get_notice(message)),
            acknowledgements,
            next(iter(cancellations), None),
            next(iter(closures + forwarded_closures), None),
            update_deliveries,
            heard_at_s,
            is_delivered,
        )

    def _filter_by_author(self, messages: list[_Message], author: bytes) -> list[_Message]:
        return [message for message in messages if self.get_author(message) == author]

    def _list_lapsed_answers(
        self, answers: list[_Message], sender: bytes, heard_at_s: float | None
    ) -> list[OutboxMessage]:
        """Return the copies for `sender`, if all have failed and `sender` was heard afterward."""
        sent = [m for m in answers if isinstance(m, OutboxMessage) and m.recipient == sender]
        is_lapsed = all(_is_undelivered(m) and self._is_heard_after_failure(m, heard_at_s) for m in sent)
        return sent if is_lapsed else []

    def _list_obsolete_closures(
        self, closures: list[_Message], lapsed: list[OutboxMessage], is_own: bool
    ) -> list[_Message]:
        """Return the `closures` that no longer count, given the `lapsed` copies for the SOS's sender."""

        def is_obsolete(closure: _Message) -> bool:
            if isinstance(closure, OutboxMessage):
                return bool(lapsed)
            is_written_anew = all(
                closure.created_at_s > sent.expires_at_s
                and get_steady_time_s(closure) > get_answer_failure_time_s(self._store, sent)
                for sent in lapsed
            )
            return not is_own and (not is_written_anew or is_closure_lapsed(self._store, closure))

        return list(filter(is_obsolete, closures))

    def _is_heard_after_failure(self, answer: OutboxMessage, heard_at_s: float | None) -> bool:
        """Any one sign suffices, so that a wrong clock or a missed contact keeps no live SOS closed.

        The time of a revocation is unknown, so a revoked author's answer counts as failed from its creation.
        """
        is_revoked = self._context.is_revoked(self.get_author(answer))
        failed_at_s = answer.created_at_s if is_revoked else answer.expires_at_s
        steady_s = get_answer_failure_time_s(self._store, answer)
        return (
            answer.recipient == self._context.identity.address
            or (heard_at_s or 0) > failed_at_s
            or has_later_contact(self._store, answer.recipient, failed_at_s, steady_s)
            or self._has_later_reopening(answer)
        )

    def _has_later_reopening(self, answer: OutboxMessage) -> bool:
        """Return whether `answer` is a closure that the author of a later reopening found to have lapsed."""
        notice = get_notice(answer)
        return notice.kind is NoticeKind.SOS_CLOSE and any(
            get_notice(acknowledgement).text and _is_written_after(acknowledgement, answer)
            for acknowledgement in list_sent_copies(self._store, NoticeKind.SOS_ACK, notice.notice_id)
        )

    def _is_last_answer_reopening(self, notice_id: bytes) -> bool:
        """Return whether the field was last told that the SOS is open again. Such answers have a text."""
        kinds = NoticeKind.SOS_CLOSE, NoticeKind.SOS_ACK
        answers = (answer for kind in kinds for answer in list_sent_copies(self._store, kind, notice_id))
        last = max((a for a in answers if get_notice(a).text), key=lambda a: a.order_key or 0, default=None)
        return last is not None and get_notice(last).kind is NoticeKind.SOS_ACK

    def _list_notices(self, kind: NoticeKind, notice_id: bytes) -> list[_Message]:
        """Return the sent ones first."""
        store = self._store
        return [*list_sent_copies(store, kind, notice_id), *list_received_copies(store, kind, notice_id)]

    def _send_answer(
        self, kind: NoticeKind, alert: InboxMessage, now_s: float, text: str = ""
    ) -> OutboxMessage:
        """The incident log tells the other coordinators, unless the SOS named its recipients."""
        recipients = [alert.sender]
        if self._context.incident_log and not alert.is_to_command:
            recipients += [member.address for member in self._context.list_other_coordinators()]
        return self._messenger.send_notice(
            list(dict.fromkeys(recipients)),
            Notice(kind, get_notice(alert).notice_id, text),
            now_s,
            SOS_EXPIRY_S,
            is_emergency=kind is NoticeKind.SOS_ACK,
            is_shared=alert.is_to_command,
        )[0]

    def _send_closure(self, alert: InboxMessage, now_s: float) -> None:
        """Also tell the sender's team, because a radio that is off or destroyed forwards nothing."""
        context = self._context
        written_at_s = min(alert.created_at_s, alert.received_at_s) - alert.clock_offset_s
        teams = list_possible_teams(context, alert.sender, written_at_s) if alert.is_to_command else []
        teammates = sorted({address for team in teams for address in team[:TEAMMATE_COUNT_MAX]})
        notice_id = get_notice(alert).notice_id
        closures = list_sent_copies(self._store, NoticeKind.SOS_CLOSE, notice_id)
        has_text = teammates or closures or self._is_last_answer_reopening(notice_id)
        text = self._describe_alert(alert, closures, "closed") if has_text else ""
        self._send_team_answer(NoticeKind.SOS_CLOSE, alert, text, teammates, now_s)

    def _send_reopening(self, alert: InboxMessage, closures: list[_Message], now_s: float) -> None:
        """Acknowledge an SOS whose `closures` have failed, also to the handhelds that were sent one."""
        recipients = {closure.recipient for closure in closures if isinstance(closure, OutboxMessage)}
        members = filter(None, map(self._context.find_member, recipients))
        teammates = sorted({m.address for m in members if m.role is Role.HANDHELD} - {alert.sender})
        text = self._describe_alert(alert, closures, "open")
        self._send_team_answer(NoticeKind.SOS_ACK, alert, text, teammates, now_s)

    def _describe_alert(self, alert: InboxMessage, closures: Sequence[_Message], state: str) -> str:
        """Name the sender, because a teammate may never have had the SOS, or may have its own.

        The number of earlier `closures` keeps a recipient from discarding the answer as a duplicate.
        The answer can be broadcast, so that of a private SOS names nobody.
        """
        sender = self._context.roster.find_record(alert.sender) if self._context.roster else None
        text = f"SOS of {sender.call_sign}" if sender and alert.is_to_command else "SOS"
        if state == "closed" and any(
            self.get_author(other.message) == alert.sender and _is_written_after(other.message, alert)
            for other in self.list_active_alerts()
            if get_notice(other.message).notice_id != get_notice(alert).notice_id
        ):
            text = f"Earlier {text}"
        closure_count = len({m.order_key if isinstance(m, OutboxMessage) else m.message_id for m in closures})
        if closure_count:
            text += f" is {state} again" + (f" ({closure_count})" if closure_count > 1 else "")
        return text

    def _send_team_answer(
        self, kind: NoticeKind, alert: InboxMessage, text: str, teammates: list[bytes], now_s: float
    ) -> None:
        """The sender's copy has a log entry of its own, which fits a gateway's slot."""
        with self._messenger.fanout.open_transaction():
            answer = self._send_answer(kind, alert, now_s, text)
            self._messenger.send_notice(
                teammates, get_notice(answer), now_s, SOS_EXPIRY_S, False, original=answer, is_shared=True
            )
