"""The recipient's side of call-outs and other group messages."""

from ridgemesh.core.errors import NotFoundError
from ridgemesh.messaging.groups import GROUP_PAGE_SIZE_DEFAULT
from ridgemesh.messaging.model import InboxMessage
from ridgemesh.messaging.store import MessageStore

_GROUP_ROWS = "WHERE notice_kind IN ('group', 'callout')"


def list_received_group_messages(
    store: MessageStore, limit: int = GROUP_PAGE_SIZE_DEFAULT, offset: int = 0
) -> list[InboxMessage]:
    """Return one page, newest first."""
    return store.select_inbox(
        f"{_GROUP_ROWS} ORDER BY sent_at_s DESC, row_id DESC LIMIT ? OFFSET ?", limit, offset
    )


def get_received_group_message(store: MessageStore, notice_id: bytes) -> InboxMessage:
    messages = store.select_inbox(f"{_GROUP_ROWS} AND notice_id = ? ORDER BY +row_id", notice_id)
    if not messages:
        raise NotFoundError(f"no received group message has the id {notice_id.hex():.80}")
    return messages[0]
