"""Queries for when each correspondent was last heard."""

from collections.abc import Iterator
from contextlib import contextmanager
from statistics import median_high
from typing import NamedTuple

from ridgemesh.messaging.store.messages import MessageStore

_OFFSET_TOLERANCE_S = 60
_RECENT_ROW_COUNT = 100


class LastReception(NamedTuple):
    """The times that the inbox has for one sender."""

    address: bytes
    heard_at_s: float
    clock_offset_s: float
    received_steady_s: float
    received_by_s: float


class LastConfirmation(NamedTuple):
    """The arguments of the newest `MessageStore.record_contact` for one address."""

    address: bytes
    heard_at_s: float
    clock_offset_s: float


def format_address_filter(address: bytes | None) -> str:
    """Return an SQL condition with the parameter `address`. None selects every row."""
    return "address = ?" if address else "? IS NULL"


def list_last_receptions(store: MessageStore, address: bytes | None = None) -> list[LastReception]:
    query = (
        "SELECT address, heard_at_s, heard_offset_s, received_steady_s, received_by_s FROM contacts"
        f" WHERE heard_at_s IS NOT NULL AND {format_address_filter(address)}"
    )
    return list(map(LastReception._make, store.execute_statement(query, address)))


@contextmanager
def keep_last_reception(store: MessageStore, address: bytes) -> Iterator[None]:
    """On exit, restore the last reception from `address`, which the inbox's trigger overwrites."""
    columns = "heard_at_s, heard_offset_s, received_steady_s, received_by_s"
    rows = store.execute_statement(f"SELECT {columns} FROM contacts WHERE address = ?", address)
    yield
    values = rows[0] if rows else (None, 0.0, None, None)
    store.execute_statement(
        f"UPDATE contacts SET ({columns}) = (?, ?, ?, ?) WHERE address = ?", *values, address
    )


def list_last_confirmations(store: MessageStore, address: bytes | None = None) -> list[LastConfirmation]:
    query = (
        "SELECT address, confirmed_at_s, confirmed_offset_s FROM contacts"
        f" WHERE confirmed_at_s IS NOT NULL AND {format_address_filter(address)}"
    )
    return list(map(LastConfirmation._make, store.execute_statement(query, address)))


def list_proving_outsiders(store: MessageStore) -> list[tuple[bytes, float]]:
    """Return the public key of each outsider that proved a recent message, with that proof's steady time."""
    query = (
        "SELECT peers.public_key, max(proven_at_s - clock_offset_s) FROM outbox CROSS JOIN peers"
        " ON address = recipient WHERE row_id > (SELECT max(row_id) FROM outbox) - ? AND is_lxmf"
        " AND proven_at_s IS NOT NULL GROUP BY address ORDER BY 2"
    )
    return [(public_key, time_s) for public_key, time_s in store.execute_statement(query, _RECENT_ROW_COUNT)]


def list_outsider_proof_times(store: MessageStore) -> list[tuple[float, float]]:
    """Return the Unix time and clock offset of the proof of each recent message to an outsider."""
    query = (
        "SELECT proven_at_s, clock_offset_s FROM outbox WHERE row_id > (SELECT max(row_id) FROM outbox) - ?"
        " AND is_lxmf AND proven_at_s IS NOT NULL"
    )
    return [(time_s, offset_s) for time_s, offset_s in store.execute_statement(query, _RECENT_ROW_COUNT)]


def find_clock_lag_s(store: MessageStore, clock_offset_s: float, lag_s_max: float) -> float:
    """Return how far most recent senders show the wall clock with `clock_offset_s` to be behind.

    A sender that shows more than `lag_s_max` has a fast clock itself.
    """
    selection = "WHERE abs(clock_offset_s - ?1) < ?2 AND row_id > (SELECT max(row_id) FROM {}) - ?3"
    query = (  # A sent report has the time of the GPS receiver.
        f"SELECT max(created_at_s - received_at_s) FROM inbox {selection.format('inbox')} GROUP BY sender"
        f" UNION ALL SELECT max(written_at_s - created_at_s) FROM outbox {selection.format('outbox')}"
        " AND is_report AND written_at_s > created_at_s + ?2"
    )
    rows = store.execute_statement(query, clock_offset_s, _OFFSET_TOLERANCE_S, _RECENT_ROW_COUNT)
    lags_s: list[float] = [lag_s for (lag_s,) in rows if lag_s is not None and lag_s <= lag_s_max]
    return max(0.0, median_high(lags_s or [0.0]))


def find_contact_time_s(store: MessageStore, address: bytes) -> float | None:
    """Return the steady time of the newest reception from `address`, or other sign of it."""
    query = "SELECT received_steady_s, confirmed_at_s - confirmed_offset_s FROM contacts WHERE address = ?"
    rows = store.execute_statement(query, address)
    return max((time_s for row in rows for time_s in row if isinstance(time_s, float)), default=None)


def has_later_contact(store: MessageStore, address: bytes, utc_s: float, steady_s: float) -> bool:
    """Return whether `address` was heard after one moment, without relying on this node's wall clock.

    That moment is `utc_s` by another coordinator's clock, and at most `steady_s` by the steady clock.
    A message counts if both its sender's time and its reception time, on which coordinators agree, are later.
    """
    query = """
        SELECT 1 FROM contacts WHERE address = ?1
        AND (heard_at_s - heard_offset_s > ?3 OR confirmed_at_s - confirmed_offset_s > ?3)
        UNION ALL SELECT 1 FROM logged_contacts
        WHERE address = ?1 AND heard_at_s > ?2 AND merged_at_s - merged_offset_s >= ?3
        UNION ALL SELECT 1 FROM inbox WHERE min(created_at_s, received_at_s) > ?2 AND row_id IN (
            (SELECT position_row_id FROM contacts WHERE address = ?1),
            (SELECT row_id FROM inbox WHERE sender = ?1 AND NOT is_report ORDER BY order_key DESC LIMIT 1)
        )"""
    return bool(store.execute_statement(query, address, utc_s, steady_s))
