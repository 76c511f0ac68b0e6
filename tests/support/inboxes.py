"""Messages written straight into a provisioned node's inbox."""

import os
from contextlib import closing

from support.processes import create_identity

from ridgemesh.messaging.model import InboxMessage, Notice, NoticeKind
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.layout import NodeLayout


def add_inbox_messages(directory, messages, clock_error_s=0, is_to_command=False):
    """Save each (call sign or address, Unix time, content) of `messages`, in one commit."""
    layout = NodeLayout(directory)
    layout.state_directory.mkdir(exist_ok=True)
    with closing(open_database(layout.database)) as database:
        store = MessageStore(database)
        with store.open_transaction():
            for call_sign, time_s, content in messages:
                sender = call_sign if isinstance(call_sign, bytes) else create_identity(call_sign).address
                is_emergency = isinstance(content, Notice) and content.kind is NoticeKind.SOS
                fields = sender, content, time_s + clock_error_s, time_s, is_emergency
                store.add_inbox_message(InboxMessage(0, os.urandom(32), *fields, is_to_command=is_to_command))
