"""Badges, read marks and paging."""

import time

import pytest
from playwright.sync_api import expect
from support.browser import click_button, click_link
from support.commands import run_line
from support.inboxes import add_inbox_messages
from support.processes import reserve_port, wait_until

pytestmark = pytest.mark.browser


def test_failed_message_has_a_badge_and_leaves_the_list_when_resent(
    start_node, open_console, device, save_screenshot
):
    _, client = start_node("Base")
    client.send_message({"to": "Team 1", "text": "Radio check", "expiry_s": 3})
    page = open_console(client, device)
    expect(page.locator("#failed-count")).to_have_text("1")
    save_screenshot(page, f"failed-badge-{page.viewport_size['width']}")
    click_link(page, "Not delivered 1 failed")
    expect(page.locator("#failed-count")).to_be_hidden()
    click_button(page, "Resend")
    expect(page.locator(".message .chip")).to_have_text(["Pending"])


def test_text_that_arrives_off_screen_stays_unread(start_node, open_console, device, tmp_path):
    _, client = start_node("Base")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), f"Report {index}") for index in range(30)])
    page = open_console(client, device)
    click_link(page, "Team 1")
    expect(page.locator("#unread-count")).to_be_hidden()
    page.locator(".message").last.scroll_into_view_if_needed()
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), "Found her")])
    expect(page.locator(".message")).to_have_count(31)
    with page.expect_response("**/conversations/*?limit=*"):
        pass  # The refresh that rendered the message has ended.
    assert client.list_conversations()[0]["unread_count"] == 1
    page.locator(".message", has_text="Found her").scroll_into_view_if_needed()
    expect(page.locator("#unread-count")).to_be_hidden()


def test_older_callouts_can_be_opened(start_node, open_console, device):
    _, client = start_node("Base")
    for index in range(21):
        client.send_group_message({"is_to_everyone": True, "text": f"Order {index:02}"})
    page = open_console(client, device)
    click_link(page, "Call-outs")
    click_button(page, "Show older")
    click_link(page, "Order 00")
    expect(page.locator(".detail .text")).to_have_text("Order 00")


def test_members_whose_proof_is_not_due_are_not_listed_as_missing(
    start_node, hub_port, open_console, device, tmp_path
):
    rows = [
        "call sign,role",
        "base,coordinator",
        "north,gateway",
        *(f"h{index},handheld" for index in range(12)),
    ]
    (tmp_path / "roster.csv").write_text("\n".join(rows))
    with reserve_port() as port:
        run_line(
            f"provision {tmp_path}/roster.csv {tmp_path}/district"
            f" --hub 127.0.0.1:{hub_port} --modem kiss+tcp://127.0.0.1:{port}"
        )
        start_node("district/nodes/north")
        _, client = start_node("district/nodes/base")
        wait_until(lambda: client.get_status()["uplink"]["state"] == "ready")
        client.send_group_message({"is_to_everyone": True, "text": "Muster at noon"})
        page = open_console(client, device)
        click_link(page, "Call-outs")
        click_link(page, "12 unconfirmed")
        expect(page.locator("#deferred h2")).to_have_text("Confirmation not due yet (12)")
        expect(page.locator("#missing")).to_be_hidden()
