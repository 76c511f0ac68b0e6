"""Requests that wait for a coordinator's second copy neither time out nor block the console."""

import sys

import pytest
from playwright.sync_api import expect
from support.browser import click_button, click_link, send_text
from support.processes import provision_member, start_process, wait_until

from ridgemesh.daemon.client import NodeClient

pytestmark = pytest.mark.browser

RUN_WITH_SLOW_PEER = """
import os, runpy, sys
from ridgemesh.incident.streams.second_copies import SecondCopies
release_path = sys.argv.pop(1)
SecondCopies.list_pending_keys = lambda self: [] if os.path.exists(release_path) else [b"key"]
SecondCopies.is_any_pending = lambda self, keys: bool(keys and self.list_pending_keys())
runpy.run_module("ridgemesh", run_name="__main__")
"""


@pytest.fixture
def coordinator(tmp_path, hub_port):
    """Yield a process and its client. No entry has a second copy until the file `release` exists."""
    directory = provision_member(tmp_path / "Base", "Base", hub_port)
    command = [sys.executable, "-c", RUN_WITH_SLOW_PEER, tmp_path / "release", "run", directory]
    with start_process(command) as process:
        client = NodeClient(directory)
        wait_until(client.is_running)
        yield process, client


def send_waiting_text(open_console, client):
    page = open_console(client)
    click_link(page, "Team 1")
    send_text(page, "Turn back")
    wait_until(client.list_outbox)
    return page, page.get_by_label("Message", exact=True)


def test_waiting_texts_delay_neither_another_text_nor_an_sos(coordinator, open_console):
    _, client = coordinator
    page = open_console(client)
    for name in "Team 1", "Air Desk":
        click_link(page, name)
        expect(page.get_by_role("heading", name=name)).to_be_visible()
        page.get_by_label("Message", exact=True).press_sequentially("1\n2\n3\n4\n")
    wait_until(lambda: len(client.list_outbox()) >= 5)
    click_link(page, "SOS")
    click_button(page, "Send SOS")
    wait_until(lambda: client.list_sos_alerts() or page.get_by_role("dialog").is_visible())
    assert not page.get_by_role("dialog").is_visible()
    wait_until(lambda: len(client.list_outbox()) >= 9)
    for name in "Team 1", "Air Desk":
        assert [item["text"] for item in client.list_outbox() if item["call_sign"] == name] == list("1234")


def test_order_that_waits_for_a_second_copy_does_not_time_out(coordinator, open_console, tmp_path):
    page, text = send_waiting_text(open_console, coordinator[1])
    page.clock.install()
    for _ in range(4):  # No request stays open, so none can reach its timeout.
        page.wait_for_event("requestfinished", lambda request: "/confirmations/" in request.url)
        page.clock.fast_forward(10_000)
    assert text.get_attribute("placeholder") == "Sending 1…"
    (tmp_path / "release").touch()
    expect(text).to_have_attribute("placeholder", "Message")
    assert text.input_value() == "" and not page.get_by_role("dialog").is_visible()


def test_restart_does_not_confirm_a_waiting_text(coordinator, start_node, open_console):
    process, client = coordinator
    page, text = send_waiting_text(open_console, client)
    routes = []
    page.route("**/confirmations/*", lambda route: routes.append(route), times=1)
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    process.kill()
    process.wait()
    start_node("Base")
    routes[0].continue_()
    expect(page.get_by_role("dialog")).to_contain_text("The result is unknown")
    click_button(page, "Send")
    expect(text).to_have_attribute("placeholder", "Message")
    assert text.input_value() == "" and len(client.list_outbox()) == 1
