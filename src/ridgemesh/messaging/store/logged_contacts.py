"""When other coordinators last heard each member.

Such a time is by another clock, so neither a step of this node's clock nor its time without power applies to
it. It is stored unchanged, with the time of the merge as an upper bound that is applied on reading.
"""

from typing import NamedTuple

from ridgemesh.messaging.store.contacts import format_address_filter
from ridgemesh.messaging.store.messages import MessageStore


class LoggedContact(NamedTuple):
    address: bytes
    heard_at_s: float
    merged_at_s: float  # By this node's wall clock.
    merged_offset_s: float


_COLUMNS = ", ".join(LoggedContact._fields)


def save_logged_contact(store: MessageStore, contact: LoggedContact) -> None:
    """A contact replaces one with a later time only if it is later than the merge of that one."""
    store.execute_statement(
        f"INSERT INTO logged_contacts ({_COLUMNS}) VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE"
        " SET (heard_at_s, merged_at_s, merged_offset_s) = (max(?2, iif(?2 > ?3, heard_at_s, 0)), ?3, ?4)"
        " WHERE ?2 > min(heard_at_s, merged_at_s, merged_at_s - merged_offset_s + ?4)",
        *contact,
    )


def list_logged_contacts(store: MessageStore, address: bytes | None = None) -> list[LoggedContact]:
    query = f"SELECT {_COLUMNS} FROM logged_contacts WHERE {format_address_filter(address)}"
    return list(map(LoggedContact._make, store.execute_statement(query, address)))
