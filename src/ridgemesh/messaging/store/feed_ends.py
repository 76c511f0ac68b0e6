"""The uids of the alerts and markers whose end only a TAK server has reported, as rows of `counters`."""

from ridgemesh.messaging.store.messages import MessageStore

_PREFIX = "feed_end "


def read_ended_uids(store: MessageStore) -> set[str]:
    rows = store.execute_statement("SELECT name FROM counters WHERE name GLOB ?", _PREFIX + "*")
    return {name.removeprefix(_PREFIX) for (name,) in rows}


def write_ended_uids(store: MessageStore, uids: set[str]) -> None:
    stored_uids = read_ended_uids(store)
    for uid in stored_uids - uids:
        store.execute_statement("DELETE FROM counters WHERE name = ?", _PREFIX + uid)
    for uid in uids - stored_uids:
        store.advance_counter(_PREFIX + uid, 1)
