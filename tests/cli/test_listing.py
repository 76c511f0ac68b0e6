"""A command that omits older items says so, and can list them."""

import json
import time

import pytest
from support.api import invoke_command
from support.inboxes import add_inbox_messages
from support.processes import provision_member, start_command, wait_until

from ridgemesh.daemon.client import NodeClient
from ridgemesh.messaging.model import Notice, NoticeKind


@pytest.mark.slow
def test_conversations_and_group_messages_are_not_truncated_silently(tmp_path, create_listener):
    hub_port = create_listener().getsockname()[1]  # It refuses connections, so no request waits for a peer.
    directory, now_s = provision_member(tmp_path / "base", "Base", hub_port), time.time()
    texts = [f"Report {index}" for index in range(230)]
    notices = [Notice(NoticeKind.GROUP, index.to_bytes(6), "Muster") for index in range(230)]
    add_inbox_messages(directory, [("Team 1", now_s - 900 + index, text) for index, text in enumerate(texts)])
    add_inbox_messages(directory, [("Air Desk", now_s, notice) for notice in notices])
    add_inbox_messages(directory, [(index.to_bytes(16), now_s, "Hello") for index in range(1, 230)])
    with start_command("run", directory):
        client = NodeClient(directory)
        wait_until(client.is_running)
        for index in range(21):
            client.send_group_message({"is_to_everyone": True, "text": f"Order {index}"})
        for arguments, count_min in (
            (("group", "list"), 21),
            (("group", "received"), 230),
            (("conversations",), 230),
            (("conversations", "Team 1"), 230),
        ):
            truncated = invoke_command(directory, *arguments, "--limit", "20", "--json")
            assert len(json.loads(truncated.stdout)) == 20 and "--all" in truncated.stderr
            complete = invoke_command(directory, *arguments, "--all", "--json")
            records = json.loads(complete.stdout)
            assert len(set(map(json.dumps, records))) == len(records) >= count_min and not complete.stderr
        assert [record["text"] for record in records if record["text"] in texts] == texts
