"""SOS alerts. Their state is derived from the saved notices, so it is independent of arrival order."""

from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.incident.team_status import LastContact, list_last_contacts
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    DEFAULT_EXPIRY_S,
    InboxMessage,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.notices import clamp_fix_age_s, submit_notice
from ridgemesh.messaging.store.conversations import get_steady_time_s
from ridgemesh.messaging.store.notices import (
    NoticeCopy,
    list_deliveries,
    list_received_copies,
    list_sent_copies,
)
from ridgemesh.messaging.store.positions import Position
from ridgemesh.messaging.store.sos import list_alert_messages

SOS_EXPIRY_S = 6 * 3600
ALERT_PAGE_SIZE_DEFAULT = 50


_Message = InboxMessage | OutboxMessage


class SosAlert(NamedTuple):
    """`message` is an `OutboxMessage` if this node raised the alert. Only then are there `deliveries`."""

    message: _Message
    deliveries: list[NoticeCopy]
    acknowledgements: list[_Message]  # At a coordinator, one by `command` is an `OutboxMessage`.
    cancellation: _Message | None
    closure: _Message | None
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
        if not alert.update_deliveries or _is_undelivered(alert.update_deliveries[0]):
            self._send_answer(NoticeKind.SOS_ACK, alert.message, now_s)
        return self.get_alert(notice_id)

    def close_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """End another member's SOS, once. Its sender is notified, and then stops repeating it."""
        alert = self.get_alert(notice_id)
        if self._context.incident_log is None or isinstance(alert.message, OutboxMessage):
            raise InputError(f"only a coordinator that received SOS {notice_id.hex()} can close it")
        if alert.end is None:
            self._send_answer(NoticeKind.SOS_CLOSE, alert.message, now_s)
        return self.get_alert(notice_id)

    def cancel_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """Notify every recipient of this node's SOS, once, with the priority of its copy."""
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, InboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is another member's; only its sender can cancel it")
        if alert.cancellation is None:
            copies = list_sent_copies(self._store, NoticeKind.SOS, notice_id)
            notice = Notice(NoticeKind.SOS_CANCEL, notice_id)
            for is_emergency, expiry_s in (True, SOS_EXPIRY_S), (False, DEFAULT_EXPIRY_S):
                recipients = dict.fromkeys(c.recipient for c in copies if c.is_emergency == is_emergency)
                self._messenger.send_notice(list(recipients), notice, now_s, expiry_s, is_emergency)
        return self.get_alert(notice_id)

    def get_alert(self, notice_id: bytes) -> SosAlert:
        return self._create_alert(notice_id, list_last_contacts(self._context))

    def list_alerts(self, limit: int = ALERT_PAGE_SIZE_DEFAULT) -> list[SosAlert]:
        """Return every open alert, and the newest `limit` sent and received ones, newest first."""
        messages = list_alert_messages(self._store, limit)
        notice_ids = dict.fromkeys(get_notice(message).notice_id for message in messages)
        contacts = list_last_contacts(self._context) if notice_ids else {}
        alerts = (self._create_alert(notice_id, contacts) for notice_id in notice_ids)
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
        acknowledgements = self._list_answers(NoticeKind.SOS_ACK, notice_id, sender, heard_at_s)
        closures = self._list_answers(NoticeKind.SOS_CLOSE, notice_id, sender, heard_at_s)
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
            next(filter(self._context.is_from_coordinator, closures), None),
            update_deliveries,
            heard_at_s,
            is_delivered,
        )

    def _filter_by_author(self, messages: list[_Message], author: bytes) -> list[_Message]:
        return [message for message in messages if self.get_author(message) == author]

    def _list_answers(
        self, kind: NoticeKind, notice_id: bytes, sender: bytes, heard_at_s: float | None
    ) -> list[_Message]:
        """Return each author's first. They lapse if they never reached a `sender` that is heard later."""
        messages = self._list_notices(kind, notice_id)
        sent = [m for m in messages if isinstance(m, OutboxMessage) and m.recipient == sender]
        if sent and all(_is_undelivered(m) and m.expires_at_s < (heard_at_s or 0) for m in sent):
            return []
        return list({self.get_author(message): message for message in reversed(messages)}.values())[::-1]

    def _list_notices(self, kind: NoticeKind, notice_id: bytes) -> list[_Message]:
        """Return the sent ones first."""
        store = self._store
        return [*list_sent_copies(store, kind, notice_id), *list_received_copies(store, kind, notice_id)]

    def _send_answer(self, kind: NoticeKind, alert: InboxMessage, now_s: float) -> None:
        """The incident log tells the other coordinators, unless the SOS named its recipients."""
        recipients = [alert.sender]
        if self._context.incident_log and not alert.is_to_command:
            recipients += [member.address for member in self._context.list_other_coordinators()]
        self._messenger.send_notice(
            list(dict.fromkeys(recipients)),
            Notice(kind, get_notice(alert).notice_id),
            now_s,
            SOS_EXPIRY_S,
            is_emergency=kind is NoticeKind.SOS_ACK,
            is_shared=alert.is_to_command,
        )
