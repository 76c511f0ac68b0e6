"""Queries for the notices that assign members to teams of the day."""

from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore

# Among a member's copies of its newest notice, a proven one prevails, and then a pending one.
_NEWEST_NOTICES = """
    WHERE row_id IN (SELECT row_id FROM (SELECT row_id, row_number() OVER (
        PARTITION BY recipient ORDER BY notice_id DESC, proven_at_s IS NULL, status != 'pending', row_id DESC
    ) AS rank FROM outbox WHERE notice_kind = 'team') WHERE rank = 1)"""


def list_sent_team_notices(store: MessageStore) -> list[OutboxMessage]:
    """Return each member's newest notice, if it names a team."""
    return store.select_outbox(f"{_NEWEST_NOTICES} AND team != ''")


def list_failed_departures(store: MessageStore, team: str) -> list[bytes]:
    """Return the former members of `team` that were never told that they are in no team of the day."""
    clause = (
        f"{_NEWEST_NOTICES} AND team = '' AND status = 'failed' AND proven_at_s IS NULL"
        " AND recipient IN (SELECT recipient FROM outbox WHERE notice_kind = 'team' AND team = ?)"
    )
    return [message.recipient for message in store.select_outbox(clause, team)]


def read_reported_notice_ids(store: MessageStore, notice_id_max: bytes) -> dict[bytes, bytes]:
    """Return the newest notice that each handheld has reported to this coordinator as its own."""
    query = (
        "SELECT sender, max(notice_id) FROM inbox"
        " WHERE notice_kind = 'team' AND notice_id < ? GROUP BY +sender"
    )
    return {row[0]: row[1] for row in store.execute_statement(query, notice_id_max)}


def list_received_team_notices(store: MessageStore) -> list[InboxMessage]:
    """Return the newest version first."""
    return store.select_inbox("WHERE notice_kind = 'team' ORDER BY notice_id DESC, order_key DESC")


def get_newest_team_notice_id(store: MessageStore) -> bytes:
    """Return the greatest id of a team notice in the outbox, or no bytes."""
    query = "SELECT coalesce(max(notice_id), x'') FROM outbox WHERE notice_kind = 'team'"
    return bytes(store.execute_statement(query)[0][0])


def list_member_team_notices(store: MessageStore, recipient: bytes) -> list[OutboxMessage]:
    """Return every team notice that was sent to `recipient`, oldest version first."""
    return store.select_outbox("WHERE notice_kind = 'team' AND +recipient = ? ORDER BY notice_id", recipient)
