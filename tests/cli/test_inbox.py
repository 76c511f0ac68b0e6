"""`inbox` on a store of many pages."""

import json
import tracemalloc
from contextlib import redirect_stdout

import pytest
from support.api import invoke_command
from support.inboxes import add_inbox_messages
from support.processes import provision_member

from ridgemesh.cli.inbox import command

TEXTS = [f"Report {index}" for index in range(6000)]


@pytest.fixture(scope="module")
def directory(tmp_path_factory, create_listener, start_node):
    directory = provision_member(tmp_path_factory.mktemp("node"), "Base", create_listener().getsockname()[1])
    add_inbox_messages(directory, [("Team 1", 1.79e9, text) for text in TEXTS])
    start_node(directory)
    return directory


@pytest.mark.parametrize("options", [["--all"], ["--all", "--json"], ["--limit", "5999"]])
def test_listing_holds_few_pages_in_memory(directory, tmp_path, options):
    with (tmp_path / "output").open("w") as output, redirect_stdout(output):
        tracemalloc.start()
        try:
            command.main([*options, "--node", str(directory)], standalone_mode=False)
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
    assert (tmp_path / "output").read_text().count("Report") == len(TEXTS) - ("--limit" in options)
    assert peak_bytes < 2**21  # The whole inbox takes over twice as much.


@pytest.mark.parametrize("limit", [1, 200, 201, 6000, 10**30])
def test_limit_selects_the_newest_messages_and_reports_omitted_ones(directory, limit):
    result = invoke_command(directory, "inbox", "--json", "--limit", str(limit))
    assert [message["text"] for message in json.loads(result.stdout)] == TEXTS[-limit:]
    assert ("use --limit or --all" in result.stderr) == (limit < len(TEXTS))


def test_empty_listing_is_valid(directory):
    assert invoke_command(directory, "outbox", "--all").stdout == "No messages.\n"
    assert invoke_command(directory, "outbox", "--all", "--json").stdout == "[]\n"
