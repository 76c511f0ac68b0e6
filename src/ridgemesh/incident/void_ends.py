"""The ends of an SOS that a thief may have written, with a coordinator that has since been revoked.

Those are its own closures, and the unsigned ends that it has published under other names. The verdict on one
of the latter is logged, so that it also holds where that end arrives from an honest stream or checkpoint.
"""

from ridgemesh.incident.log import ALARM_AGE_S_MAX, IncidentLog, is_end_signed
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.sos import list_foreign_ends
from ridgemesh.messaging.store.versioned import read_held_records, read_records
from ridgemesh.messaging.versioned.kinds import RecordKind


def list_void_ends(context: MessagingContext) -> list[InboxMessage | OutboxMessage]:
    """An end counts as history once both it and its SOS are older than `ALARM_AGE_S_MAX`."""
    store, log, roster = context.store, context.incident_log, context.roster
    assert isinstance(log, IncidentLog) and roster is not None
    if not (ends := list_foreign_ends(store, context.clock.get_steady_s() - ALARM_AGE_S_MAX)):
        return []
    sources = read_held_records(store, RecordKind.ALERT_END)
    suspect_ids = {message_id for source, message_id in sources if context.is_revoked(source)}
    logged_ids, void_ends = read_records(store, RecordKind.ALERT_END), []
    for end in ends:
        author, message_id = context.get_author(end), end.message_id
        if context.is_from_coordinator(end) and context.is_revoked(author):
            void_ends.append(end)
        elif (message_id in suspect_ids or message_id in logged_ids) and not (
            (author, message_id) in sources or is_end_signed(roster, end.content, author)
        ):
            void_ends.append(end)
            if message_id not in logged_ids:
                with store.open_transaction():
                    log.append_flags(RecordKind.ALERT_END, [message_id])
    return void_ends
