"""Selects, by their stored proofs, the proven messages to `command` that their sender must resend."""

from collections.abc import Sequence

from ridgemesh.crypto.proof import SINGLE_COPY_DOMAIN
from ridgemesh.messaging.model import COMMAND_RECIPIENT, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore, format_placeholders


def list_alert_signers(store: MessageStore) -> list[bytes]:
    query = (
        "SELECT DISTINCT signer FROM outbox WHERE notice_kind IN ('sos', 'sos_cancel') AND signer NOT NULL"
    )
    return [signer for (signer,) in store.execute_statement(query)]


def find_retained_message(
    store: MessageStore, before_row_id: float, revoked_signers: Sequence[bytes], alert_steady_s_min: float
) -> OutboxMessage | None:
    """Return the newest message with a single copy, or SOS or cancellation with a revoked signer."""
    clause = (
        "WHERE row_id < ? AND +recipient = ? AND (substr(signed_bytes, 1, ?) = ?"
        " OR +notice_kind IN ('sos', 'sos_cancel') AND created_at_s - clock_offset_s > ?"
        f" AND signer IN ({format_placeholders(revoked_signers)})) ORDER BY row_id DESC LIMIT 1"
    )
    parameters = COMMAND_RECIPIENT, len(SINGLE_COPY_DOMAIN), SINGLE_COPY_DOMAIN, alert_steady_s_min
    return next(iter(store.select_outbox(clause, before_row_id, *parameters, *revoked_signers)), None)
