"""The ends of an SOS that a since revoked coordinator may have forged.

Those are its own closures, and the unsigned ends that it has published under other authors. A void unsigned
end is flagged in the log, so that it stays void if it arrives from another stream or a checkpoint.
"""

from ridgemesh.incident.log import ALARM_AGE_S_MAX, IncidentLog, is_end_signed
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import InboxMessage, OutboxMessage
from ridgemesh.messaging.store.sos import list_foreign_ends
from ridgemesh.messaging.store.versioned import read_held_records, read_records
from ridgemesh.messaging.versioned.kinds import RecordKind


def list_void_ends(context: MessagingContext) -> list[InboxMessage | OutboxMessage]:
    """Return the void ends, except those that are, like their SOS, older than `ALARM_AGE_S_MAX`."""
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
