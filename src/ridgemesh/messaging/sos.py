"""SOS alerts. Their state is derived from the saved notices, so it is independent of arrival order."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.conversations import get_steady_time_s
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, Notice, NoticeKind, OutboxMessage
from ridgemesh.messaging.notices import Delivery, clamp_fix_age_s, get_notice, list_deliveries, submit_notice
from ridgemesh.messaging.positions import Position

SOS_EXPIRY_S = 6 * 3600
ALERT_PAGE_SIZE_DEFAULT = 50

# Selects the rows of SOS notices in `table` that are recent, or neither acknowledged nor cancelled.
_LISTED_ALERTS = """
    WHERE notice_kind = 'sos' AND (
        notice_id IN (SELECT notice_id FROM {table} WHERE notice_kind = 'sos'
                      GROUP BY notice_id ORDER BY min(row_id) DESC LIMIT ?)
        OR notice_id NOT IN (SELECT notice_id FROM inbox WHERE notice_kind = 'sos_ack')
        AND notice_id NOT IN (SELECT notice_id FROM outbox WHERE notice_kind = 'sos_ack')
        AND ({key}) NOT IN (SELECT {key} FROM {table} WHERE notice_kind = 'sos_cancel')
    ) ORDER BY +row_id DESC"""


class SosAlert(NamedTuple):
    """`message` is an `OutboxMessage` if this node raised the alert. Only then are there `deliveries`."""

    message: InboxMessage | OutboxMessage
    deliveries: list[Delivery]
    acknowledgements: list[InboxMessage | OutboxMessage]  # This node's own is an `OutboxMessage`.
    cancellation: InboxMessage | OutboxMessage | None
    update_deliveries: Sequence[Delivery] = ()  # Of this node's cancellation or acknowledgement.

    @property
    def state(self) -> str:
        if self.cancellation:
            return "cancelled"
        return "acknowledged" if self.acknowledgements else "open"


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
        """Notify the SOS's sender, once. A coordinator also notifies the other coordinators."""
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, OutboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is this node's own; only a recipient can acknowledge it")
        if not any(isinstance(message, OutboxMessage) for message in alert.acknowledgements):
            own_member = self._context.find_member(self._context.identity.address)
            recipients = [alert.message.sender]
            if own_member is not None and own_member.role is Role.COORDINATOR:
                peers = [member.address for member in self._context.list_other_coordinators()]
                if set(peers) - {alert.message.sender}:
                    recipients += [COMMAND_RECIPIENT] if alert.message.is_to_command else peers
            self._send_update(NoticeKind.SOS_ACK, notice_id, recipients, now_s)
        return self.get_alert(notice_id)

    def cancel_alert(self, notice_id: bytes, now_s: float) -> SosAlert:
        """Notify every recipient of this node's SOS, once."""
        alert = self.get_alert(notice_id)
        if isinstance(alert.message, InboxMessage):
            raise InputError(f"SOS {notice_id.hex()} is another member's; only its sender can cancel it")
        if alert.cancellation is None:
            recipients = [delivery.recipient for delivery in alert.deliveries]
            self._send_update(NoticeKind.SOS_CANCEL, notice_id, recipients, now_s)
        return self.get_alert(notice_id)

    def get_alert(self, notice_id: bytes) -> SosAlert:
        messages = self._list_notices(NoticeKind.SOS, notice_id)
        if not messages:
            raise NotFoundError(f"no SOS has the id {notice_id.hex():.80}")
        return self._create_alert(messages[0])

    def list_alerts(self, limit: int = ALERT_PAGE_SIZE_DEFAULT) -> list[SosAlert]:
        """Return every open alert, and the newest `limit` sent and received ones, newest first."""
        messages: list[InboxMessage | OutboxMessage] = [
            *self._store.select_inbox(_LISTED_ALERTS.format(table="inbox", key="notice_id, sender"), limit),
            *self._store.select_outbox(_LISTED_ALERTS.format(table="outbox", key="notice_id"), limit),
        ]
        first_messages = {get_notice(message).notice_id: message for message in messages}
        alerts = map(self._create_alert, first_messages.values())
        return sorted(alerts, key=lambda alert: get_steady_time_s(alert.message), reverse=True)

    def _create_alert(self, message: InboxMessage | OutboxMessage) -> SosAlert:
        notice_id = get_notice(message).notice_id
        cancellations = (
            cancellation
            for cancellation in self._list_notices(NoticeKind.SOS_CANCEL, notice_id)
            if self.get_author(cancellation) == self.get_author(message)
        )
        update_kind = NoticeKind.SOS_CANCEL if isinstance(message, OutboxMessage) else NoticeKind.SOS_ACK
        update_deliveries = list_deliveries(self._store, Notice(update_kind, notice_id))
        return SosAlert(
            message,
            list_deliveries(self._store, get_notice(message)),
            self._list_notices(NoticeKind.SOS_ACK, notice_id),
            next(cancellations, None),
            sorted(update_deliveries, key=lambda delivery: delivery.recipient != self.get_author(message)),
        )

    def get_author(self, message: InboxMessage | OutboxMessage) -> bytes:
        return message.sender if isinstance(message, InboxMessage) else self._context.identity.address

    def _list_notices(self, kind: NoticeKind, notice_id: bytes) -> list[InboxMessage | OutboxMessage]:
        """Return the first matching notice of each author, starting with this node's."""
        rows = "SELECT min(+row_id) FROM {} WHERE notice_kind = ? AND notice_id = ?"
        return [
            *self._store.select_outbox(f"WHERE row_id = ({rows.format('outbox')})", kind, notice_id),
            *self._store.select_inbox(
                f"WHERE row_id IN ({rows.format('inbox')} GROUP BY sender) ORDER BY row_id", kind, notice_id
            ),
        ]

    def _send_update(self, kind: NoticeKind, notice_id: bytes, recipients: list[bytes], now_s: float) -> None:
        recipients = list(dict.fromkeys(recipients))
        self._messenger.send_notice(recipients, Notice(kind, notice_id), now_s, SOS_EXPIRY_S, True)
