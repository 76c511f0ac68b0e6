"""A migration that fails."""

import sqlite3
from contextlib import closing

import pytest

from ridgemesh.messaging.store.database import (
    SCHEMA_VERSION,
    open_database,
    read_schema_version,
    upgrade_schema,
)


@pytest.mark.slow
def test_migration_without_space_leaves_the_earlier_schema():
    versions = set()
    for free_page_count in range(0, 120, 4):
        with closing(open_database(":memory:", 3)) as database:
            database.executemany(
                "INSERT INTO inbox (message_id, sender, text, created_at_s, received_at_s, is_emergency)"
                " VALUES (?, x'00', 'Segment clear', 1, 2, 0)",
                [(index.to_bytes(32),) for index in range(1000)],
            )
            (page_count,) = database.execute("PRAGMA page_count").fetchone()
            database.execute(f"PRAGMA max_page_count={page_count + free_page_count}")
            try:
                upgrade_schema(database)
            except sqlite3.OperationalError as error:
                assert error.sqlite_errorcode == sqlite3.SQLITE_FULL
            versions.add(read_schema_version(database))
    assert versions == {3, SCHEMA_VERSION}
