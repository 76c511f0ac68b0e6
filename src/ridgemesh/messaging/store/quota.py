"""Limits on the disk space that senders outside the roster can use."""

from ridgemesh.messaging.model import Content
from ridgemesh.messaging.store.messages import MessageStore

MEMBER_RESERVE_BYTES = 64 * 2**20  # About 100,000 messages.
QUOTA_PERIOD_S = 86_400
STRANGER_QUOTA_BYTES = 2**20
ALL_STRANGERS_QUOTA_BYTES = 8 * 2**20  # Addresses cost nothing, so this is the effective limit.
CONTACT_QUOTA_BYTES = 8 * 2**20

_ROW_BYTES = 1024  # An upper bound for a message's columns, its index entries and its sender's key.
_ALL_STRANGERS = b""


class QuotaError(Exception):
    """An outsider's message may not be saved. It gets no proof."""


def charge_quota(
    store: MessageStore, sender: bytes, content: Content, steady_s: float, free_bytes: float
) -> None:
    """Account for a new message, or raise `QuotaError`. Call this in the transaction that saves it."""
    size_bytes = _ROW_BYTES + (len(content.encode()) if isinstance(content, str) else 0)
    if free_bytes - size_bytes < MEMBER_RESERVE_BYTES:
        raise QuotaError(f"{free_bytes=} is reserved for members")
    quotas = (
        {sender: CONTACT_QUOTA_BYTES}
        if store.is_contacted(sender)
        else {sender: STRANGER_QUOTA_BYTES, _ALL_STRANGERS: ALL_STRANGERS_QUOTA_BYTES}
    )
    period = int(steady_s // QUOTA_PERIOD_S)
    store.execute_statement("DELETE FROM outsider_usage WHERE period < ?", period)
    for account, quota_bytes in quotas.items():
        ((used_bytes,),) = store.execute_statement(
            "INSERT INTO outsider_usage (period, account, used_bytes) VALUES (?, ?, ?)"
            " ON CONFLICT DO UPDATE SET used_bytes = used_bytes + excluded.used_bytes RETURNING used_bytes",
            period,
            account,
            size_bytes,
        )
        if used_bytes > quota_bytes:
            raise QuotaError(f"{used_bytes=} exceeds {quota_bytes=}")
