"""Queries for the notices that assign members to teams of the day."""

from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore


def list_sent_team_notices(store: MessageStore) -> list[OutboxMessage]:
    """Return each member's newest notice, if it names a team.

    Among a member's copies of one notice, a proven one prevails, and then the last resend.
    """
    return store.select_outbox(
        "WHERE row_id IN (SELECT row_id FROM (SELECT row_id, row_number() OVER ("
        " PARTITION BY recipient ORDER BY notice_id DESC, proven_at_s IS NULL, row_id DESC"
        ") AS rank FROM outbox WHERE notice_kind = 'team') WHERE rank = 1) AND team != ''"
    )


def list_received_team_notices(store: MessageStore) -> list[InboxMessage]:
    """Return the newest version first."""
    return store.select_inbox("WHERE notice_kind = 'team' ORDER BY notice_id DESC")


def get_newest_team_notice_id(store: MessageStore) -> bytes:
    """Return the greatest id of a team notice in the outbox, or no bytes."""
    query = "SELECT coalesce(max(notice_id), x'') FROM outbox WHERE notice_kind = 'team'"
    return bytes(store.execute_statement(query)[0][0])
