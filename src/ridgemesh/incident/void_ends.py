"""The ends of an SOS that a thief may have written, with a coordinator that has since been revoked."""

from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.incident.log import ALARM_AGE_S_MAX, is_end_attested
from ridgemesh.incident.log_entries import compute_message_key
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import InboxMessage, OutboxMessage, get_notice
from ridgemesh.messaging.store import stream_rows
from ridgemesh.messaging.store.sos import list_foreign_ends


class VoidEnds:
    """Those are its own closures, and the unsigned ends that it has published under other names."""

    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._forged_ids: set[bytes] = set()
        self._roster_number: int | None = None  # The log rejects the forged ends that arrive later.

    def list_void_ends(self) -> list[InboxMessage | OutboxMessage]:
        """An end counts as history once both it and its SOS are older than `ALARM_AGE_S_MAX`."""
        context = self._context
        ends = list_foreign_ends(context.store, context.clock.get_steady_s() - ALARM_AGE_S_MAX)
        if context.roster and self._roster_number != context.roster.number:
            self._forged_ids = self._find_forged_ids(ends)
            self._roster_number = context.roster.number
        return [
            end
            for end in ends
            if end.message_id in self._forged_ids
            or (context.is_from_coordinator(end) and context.is_revoked(context.get_author(end)))
        ]

    def _find_forged_ids(self, ends: list[InboxMessage | OutboxMessage]) -> set[bytes]:
        context, forged_ids = self._context, set()
        ends_by_key = {compute_message_key(end.message_id): end for end in ends}
        for number, stream_id, _ in stream_rows.list_streams(context.store) if ends else ():
            if context.is_revoked(source := stream_id[:ADDRESS_BYTES]):
                for key in stream_rows.find_keys(context.store, number, list(ends_by_key)):
                    end = ends_by_key[key]
                    if not is_end_attested(context.roster, get_notice(end), context.get_author(end), source):
                        forged_ids.add(end.message_id)
        return forged_ids
