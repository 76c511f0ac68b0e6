"""The saved state of the steady clock."""

from typing import NamedTuple

from ridgemesh.messaging.store.messages import MessageStore

_LAST_STEADY_TIME = """
    SELECT max(steady_s) FROM (
        SELECT steady_s FROM clock
        UNION ALL SELECT (SELECT received_at_s - clock_offset_s FROM inbox ORDER BY row_id DESC)
        UNION ALL SELECT (SELECT created_at_s - clock_offset_s FROM outbox ORDER BY row_id DESC)
    )"""


class ClockCheckpoint(NamedTuple):
    boot_id: str
    boot_origin_s: float
    boot_start_s: float
    steady_s: float


def read_checkpoint(store: MessageStore) -> ClockCheckpoint | None:
    rows = store.execute_statement("SELECT boot_id, boot_origin_s, boot_start_s, steady_s FROM clock")
    return ClockCheckpoint(*rows[0]) if rows else None


def write_checkpoint(store: MessageStore, checkpoint: ClockCheckpoint) -> None:
    store.execute_statement("REPLACE INTO clock VALUES (0, ?, ?, ?, ?, NULL)", *checkpoint)


def read_last_steady_time_s(store: MessageStore) -> float:
    """Return the steady time of the checkpoint, which must exist, or of a later message."""
    return float(store.execute_statement(_LAST_STEADY_TIME)[0][0])
