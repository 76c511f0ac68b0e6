"""The sender's side of group messages and call-outs. Each member has an outbox entry."""

from collections.abc import Container
from functools import partial
from typing import Any, NamedTuple

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES
from ridgemesh.incident.assignments import list_other_assigned_members
from ridgemesh.messaging.messenger import Messenger
from ridgemesh.messaging.model import (
    CALLOUT_EXPIRY_S,
    DEFAULT_EXPIRY_S,
    MessageStatus,
    Notice,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.notices import resend_notice, submit_notice
from ridgemesh.messaging.store import groups
from ridgemesh.messaging.store.groups import GROUP_PAGE_SIZE_DEFAULT
from ridgemesh.messaging.store.notices import list_deliveries


class GroupMessage(NamedTuple):
    """`message` is the first member's outbox entry. A late proof counts in `proven_count`."""

    message: OutboxMessage
    member_count: int
    proven_count: int


class GroupService:
    def __init__(self, messenger: Messenger) -> None:
        self._messenger = messenger
        self._store = messenger.store

    def send_group_message(self, team: str | None, text: str, now_s: float, **options: Any) -> GroupMessage:
        """Call `start_group_message`, then create all outbox entries."""
        group_message = self.start_group_message(team, text, now_s, **options)
        self._messenger.fanout.save_all_batches(now_s)
        return group_message

    def start_group_message(
        self,
        team: str | None,
        text: str,
        now_s: float,
        *,
        is_callout: bool = False,
        expiry_s: float | None = None,
        idempotency_key: str | None = None,
    ) -> GroupMessage:
        """Save `text` for each other handheld and coordinator of `team`, or of the roster if it is None."""
        if not text.strip():
            raise InputError("text of a group message is blank")
        if expiry_s is None:
            expiry_s = CALLOUT_EXPIRY_S if is_callout else DEFAULT_EXPIRY_S
        context = self._messenger.context
        members = [
            member
            for member in list_other_assigned_members(context)
            if member.role in MEMBER_ENDPOINT_ROLES and team in (None, member.team)
        ]
        if not members:
            raise InputError(f"{'the roster' if team is None else f'team {team!r}'} has no other member")
        notice = Notice(NoticeKind.CALLOUT if is_callout else NoticeKind.GROUP, text=text, team=team or "")
        save_notice = partial(
            self._messenger.start_group_notice,
            members,
            now_s=now_s,
            expiry_s=expiry_s,
            idempotency_key=idempotency_key,
        )
        return self.get_group_message(submit_notice(self._messenger, notice, idempotency_key, save_notice))

    def resend_group_message(
        self, notice_id: bytes, now_s: float, candidates: Container[bytes] | None = None
    ) -> GroupMessage:
        """Submit the message again, in one commit, for each failed recipient, or those in `candidates`."""
        group_message = self.get_group_message(notice_id)
        recipients = [
            recipient
            for recipient in self.list_failed_recipients(group_message)
            if candidates is None or recipient in candidates
        ]
        resend_notice(self._messenger, group_message.message, recipients, now_s)
        return group_message

    def list_failed_recipients(self, group_message: GroupMessage) -> list[bytes]:
        """Return the members whose entry failed without a proof, and to which this node can write."""
        context = self._messenger.context
        return [
            delivery.recipient
            for delivery in list_deliveries(self._store, get_notice(group_message.message))
            if delivery.status == MessageStatus.FAILED
            and delivery.proven_at_s is None
            and delivery.recipient != context.identity.address
            and (context.find_member(delivery.recipient) or context.is_revoked(delivery.recipient))
        ]

    def get_group_message(self, notice_id: bytes) -> GroupMessage:
        message = groups.find_sent_message(self._store, notice_id)
        if message is None:
            raise NotFoundError(f"no group message has the id {notice_id.hex():.80}")
        return self._count_proofs(message)

    def list_group_messages(
        self, limit: int = GROUP_PAGE_SIZE_DEFAULT, offset: int = 0
    ) -> list[GroupMessage]:
        """Return one page of the group messages sent here or in the incident log, newest first."""
        messages = groups.list_sent_messages(self._store, limit, offset)
        return list(map(self._count_proofs, messages))

    def _count_proofs(self, message: OutboxMessage) -> GroupMessage:
        notice = get_notice(message)
        member_count, proven_count = groups.count_proofs(self._store, notice)
        member_count += self._messenger.fanout.count_remaining_recipients(notice.notice_id)
        return GroupMessage(message, member_count, proven_count)
