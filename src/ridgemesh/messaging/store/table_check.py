"""The check of whole summary tables before an answer. An altered row can also be missing from a result."""

from ridgemesh.messaging.store.checksums import format_row_mismatch_sql
from ridgemesh.messaging.store.messages import DamagedRowError, MessageStore


def verify_tables(store: MessageStore, *tables: str) -> None:
    """Raise `DamagedRowError` if any row of `tables` fails its checksum."""
    for table in tables:
        if store.execute_statement(f"SELECT 1 FROM {table} WHERE {format_row_mismatch_sql(table)} LIMIT 1"):
            raise DamagedRowError(f"one of {table}")
