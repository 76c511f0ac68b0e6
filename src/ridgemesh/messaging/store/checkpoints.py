"""The saved state of the steady clock."""

from typing import NamedTuple

from ridgemesh.messaging.store.checksums import compute_row_checksum
from ridgemesh.messaging.store.messages import DAMAGED_DETAILS_PREFIX, LOST_MESSAGE_TEXT, MessageStore

# The times of a row that a recovery has marked or substituted are not readings of the steady clock.
_IS_AUTHENTIC = "NOT coalesce(text = ?1 OR instr(text, ?2) = 1, 0) ORDER BY row_id DESC"
_LAST_STEADY_TIME = f"""
    SELECT max(steady_s) FROM (
        SELECT steady_s FROM clock
        UNION ALL SELECT (SELECT received_at_s - clock_offset_s FROM inbox WHERE {_IS_AUTHENTIC})
        UNION ALL SELECT (SELECT created_at_s - clock_offset_s FROM outbox WHERE {_IS_AUTHENTIC})
    )"""


class ClockCheckpoint(NamedTuple):
    boot_id: str
    boot_origin_s: float
    boot_start_s: float
    steady_s: float

    def compute_checksum(self) -> int:
        return compute_row_checksum(*self[1:])


def read_checkpoint(store: MessageStore) -> ClockCheckpoint | None:
    rows = store.execute_statement("SELECT boot_id, boot_origin_s, boot_start_s, steady_s FROM clock")
    return ClockCheckpoint(*rows[0]) if rows else None


def write_checkpoint(store: MessageStore, checkpoint: ClockCheckpoint) -> None:
    checksum = checkpoint.compute_checksum()
    store.execute_statement("REPLACE INTO clock VALUES (0, ?, ?, ?, ?, ?)", *checkpoint, checksum)


def read_last_steady_time_s(store: MessageStore) -> float:
    """Return the steady time of the checkpoint, which must exist, or of a later message."""
    return float(store.execute_statement(_LAST_STEADY_TIME, LOST_MESSAGE_TEXT, DAMAGED_DETAILS_PREFIX)[0][0])
