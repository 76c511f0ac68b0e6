"""The query for all that was received and sent in a period."""

from collections.abc import Iterator
from sqlite3 import Connection
from typing import NamedTuple

from ridgemesh.messaging.model import COMMAND_RECIPIENT
from ridgemesh.messaging.store.checksums import format_checksum_column, has_message_mismatch
from ridgemesh.messaging.store.messages import DamagedRowError

IS_POSITION_REPORT = "is_report AND notice_kind IS NULL AND NOT is_emergency"

_CONTENT = (
    "coalesce(notice_kind, CASE WHEN is_emergency THEN 'emergency' WHEN is_point THEN 'point'"
    " WHEN is_report THEN 'position' ELSE 'message' END) AS kind,"
    " iif(notice_kind = 'answer', (SELECT text FROM outbox AS callout WHERE notice_kind = 'callout'"
    " AND notice_id BETWEEN {0}.notice_id AND CAST({0}.notice_id || x'ffff' AS BLOB)), NULL) AS callout_text,"
    " text, lat, lon, altitude_m, accuracy_m, team, members, arrival_delay_s, NOT is_shared AS is_private,"
    " row_id"
)
_FILTER = (
    f"(is_shared OR :has_private) AND (:has_positions OR NOT ({IS_POSITION_REPORT}))"
    " AND notice_kind IS NOT 'payload'"
)
# The rows of one event: a notice's copies and resends, by any coordinator. Each answer is its own event.
# A change of a team's members or a marker's removal is one event, although it has several notices.
_EVENT = """
    notice_kind, text, team, members, arrival_delay_s,
    CASE WHEN notice_kind = 'team' AND team != '' OR notice_kind = 'marker_removal' THEN change_at_s
        ELSE coalesce(notice_id, iif(recipient = :command, order_key, NULL), message_id) END,
    iif(notice_kind IN ('answer', 'sos_ack', 'sos_close', 'sos_open'), coalesce(order_key, author), 0)
"""
# A notice has a row for each recipient, and one of them may be this node.
_QUERY = f"""
    SELECT received_at_s AS time_s, created_at_s AS written_at_s, message_id,
        coalesce(author, sender) AS source, iif(is_to_command, :command, :own) AS target, NULL AS status,
        0 AS recipient_count, 0 AS proven_count, '' AS team_recipients,
        {_CONTENT.format("inbox")}, {format_checksum_column("inbox")}
    FROM inbox NOT INDEXED WHERE received_at_s BETWEEN :start AND :end AND {_FILTER}
    AND (author IS NULL OR message_id NOT IN (SELECT message_id FROM outbox))
    AND (notice_kind IS NULL OR is_to_command OR NOT EXISTS (
        SELECT 1 FROM outbox WHERE notice_kind = inbox.notice_kind AND notice_id = inbox.notice_id
        AND coalesce(author, :own) = coalesce(inbox.author, inbox.sender)
    ))
    UNION ALL SELECT min(created_at_s), min(coalesce(written_at_s, created_at_s)), min(message_id),
        first_author, coalesce(min(nullif(recipient, :command)), :command),
        iif(max(recipient != :command), min(iif(recipient = :command, NULL, status)), NULL),
        count(DISTINCT nullif(recipient, :command)),
        count(DISTINCT iif(proven_at_s IS NULL, NULL, nullif(recipient, :command))),
        coalesce(group_concat(DISTINCT iif(notice_kind = 'team', hex(recipient), NULL)), ''),
        {_CONTENT.format("outbox")}, {format_checksum_column("outbox")}
    FROM (
        SELECT *, first_value(coalesce(author, :own)) OVER (PARTITION BY {_EVENT} ORDER BY created_at_s)
            AS first_author
        FROM (
            SELECT *, min(coalesce(written_at_s, created_at_s)) OVER (
                PARTITION BY notice_kind, team, members
                ORDER BY coalesce(written_at_s, created_at_s) RANGE 1 PRECEDING
            ) AS change_at_s
            FROM outbox WHERE created_at_s BETWEEN :start AND :end AND {_FILTER}
            AND NOT (recipient = :command AND notice_kind IS NULL AND EXISTS (
                -- Peers have only the original.
                SELECT 1 FROM outbox AS original WHERE original.order_key = outbox.order_key
                AND +original.recipient = :command AND original.text = outbox.text
                AND original.created_at_s < :start
            ))
        )
    ) AS outbox GROUP BY {_EVENT}
    ORDER BY time_s, message_id"""


class TimelineRow(NamedTuple):
    """A received message, or all copies of a sent one."""

    time_s: float
    written_at_s: float
    message_id: bytes
    source: bytes
    target: bytes
    status: str | None
    recipient_count: int
    proven_count: int
    team_recipients: str  # The addresses of a sent team notice, in hexadecimal with commas.
    kind: str
    callout_text: str | None  # Of an answer.
    text: str | None
    lat: float | None
    lon: float | None
    altitude_m: float | None
    accuracy_m: float | None
    team: str | None
    members: bytes
    arrival_delay_s: int | None
    is_private: int


def find_previous_team(database: Connection, message_id: bytes) -> str | None:
    """Return the team of the day from which the sent notice `message_id` releases its recipient.

    A release repeats an earlier one only if that has failed. Otherwise its recipient leaves a roster team.
    """
    query = (
        "SELECT earlier.team FROM outbox AS sent, outbox AS earlier WHERE sent.message_id = ?"
        " AND earlier.notice_kind = 'team' AND +earlier.recipient = sent.recipient"
        " AND (earlier.team != '' OR earlier.status != 'failed')"
        " AND earlier.notice_id < sent.notice_id ORDER BY earlier.notice_id DESC LIMIT 1"
    )
    return next((team or None for (team,) in database.execute(query, (message_id,))), None)


def generate_timeline_rows(
    database: Connection,
    own_address: bytes,
    start_s: float,
    end_s: float,
    has_positions: bool,
    has_private: bool,
) -> Iterator[TimelineRow]:
    """Yield the messages saved from Unix time `start_s` to `end_s`, oldest first, in constant memory."""
    parameters = {"start": start_s, "end": end_s, "own": own_address, "command": COMMAND_RECIPIENT}
    parameters |= {"has_positions": has_positions, "has_private": has_private}
    for *values, row_id, checksum in database.execute(_QUERY, parameters):
        row = TimelineRow._make(values)
        if has_message_mismatch(checksum, row.text, row.lat, row.lon, row.altitude_m, row.accuracy_m):
            raise DamagedRowError(row_id)
        yield row
