"""The header and the banners tell the truth about the node and its messages."""

import time

import pytest
from playwright.sync_api import expect
from support.inboxes import add_inbox_messages

from ridgemesh.messaging.model import Notice, NoticeKind

pytestmark = pytest.mark.browser


def test_open_page_shows_an_sos_after_its_node_restarts(start_node, open_console, device, tmp_path):
    process, client = start_node("Base")
    page = open_console(client, device)
    expect(page.locator("#link-state")).to_have_text("No hub")
    process.terminate()
    process.wait()
    expect(page.locator("#link-state")).to_have_text("Node not responding")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), Notice(NoticeKind.SOS))])
    start_node("Base")
    expect(page.locator(".alarm")).to_contain_text("SOS from Team 1")
    expect(page.locator("#link-state")).to_have_text("No hub")
