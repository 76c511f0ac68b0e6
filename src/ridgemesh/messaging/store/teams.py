"""Queries for the notices that carry the records of teams of the day."""

from ridgemesh.messaging.model import COMMAND_RECIPIENT, InboxMessage, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.messaging.versioned.kinds import NOTICE_SEQUENCE_BYTES

_WRITTEN_ORDER = f"substr(notice_id, 1, {NOTICE_SEQUENCE_BYTES}) {{0}}, order_key {{0}}, row_id {{0}}"


def list_unproven_team_notices(store: MessageStore) -> list[OutboxMessage]:
    return store.select_outbox("WHERE notice_kind = 'team' AND proven_at_s IS NULL")


def list_member_team_notices(store: MessageStore, recipient: bytes) -> list[OutboxMessage]:
    """Return every team notice that was sent to `recipient`, oldest first."""
    clause = f"WHERE notice_kind = 'team' AND +recipient = ? ORDER BY {_WRITTEN_ORDER.format('ASC')}"
    return store.select_outbox(clause, recipient)


def find_received_team_notice(store: MessageStore, team: str, text: str) -> InboxMessage | None:
    """Return the last notice of `team` from `command`, preferring those with the assignment `text`."""
    clause = "WHERE notice_kind = 'team' AND +sender = ? AND team = ? ORDER BY text = ? DESC,"
    clause += f" {_WRITTEN_ORDER.format('DESC')} LIMIT 1"
    return next(iter(store.select_inbox(clause, COMMAND_RECIPIENT, team, text)), None)


def read_assignment_times_s(store: MessageStore, is_sent: bool) -> dict[tuple[str, str], float]:
    """Return the Unix time of the last sent or received notice, by its team and its assignment."""
    query = f"SELECT team, text, created_at_s FROM {'outbox' if is_sent else 'inbox'}"
    query += f" WHERE notice_kind = 'team' AND is_shared ORDER BY {_WRITTEN_ORDER.format('ASC')}"
    return {(team, text): time_s for team, text, time_s in store.execute_statement(query)}
