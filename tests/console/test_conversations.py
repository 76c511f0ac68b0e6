"""Command, late arrivals and points of interest in conversations."""

import re

import pytest
from playwright.sync_api import expect
from support.api import invoke_command
from support.browser import click_button, click_link, send_text
from support.processes import wait_until

pytestmark = pytest.mark.browser


def test_text_to_command_names_the_coordinator_that_signed(start_node, hub_port, open_console, device):
    sender, recipient = (open_console(start_node(name, hub_port)[1], device) for name in ("Air Desk", "Base"))
    click_link(sender, "command")
    expect(sender.locator(".detail h1")).to_have_text("command")
    send_text(sender, "Helicopter is ready")
    expect(sender.locator(".message")).to_contain_text("Deliveredto Base")
    # Until the page has the message, the only row of that name opens the private conversation.
    expect(recipient.locator("a.row", has_text="Air Desk").first).to_contain_text("Helicopter is ready")
    click_link(recipient, "Air Desk")
    expect(recipient.locator(".audience")).to_contain_text("All coordinators see this")
    expect(recipient.locator(".message")).to_contain_text("Helicopter is ready")


def test_point_of_interest_is_in_the_conversation_and_moves_no_marker(
    start_node, hub_port, open_console, device, tmp_path
):
    page = open_console(start_node("Base", hub_port)[1], device)
    _, sender = start_node("Air Desk", hub_port)
    for is_emergency in False, True:
        request = {"to": "Base", "location": {"lat": 46.55832, "lon": 7.83521}, "is_emergency": is_emergency}
        sender.wait_for_outcome(sender.send_message(request))
    click_button(page, "Read")
    expect(page.locator(".message", has_text="Point of interest")).to_contain_text("32T MS 10719 56742")
    with page.expect_response("**/api/v1/positions") as response:
        click_link(page, "Map")
    assert response.value.json() == {"positions": []}
    assert "POINT Air Desk" in invoke_command(tmp_path / "Base", "export").stdout


def test_overtaken_text_is_in_written_order_and_marked(start_node, hub_port, open_console, device, tmp_path):
    process, sender = start_node("Air Desk", hub_port)
    sender.send_message({"to": "Base", "text": "Send the helicopter"})
    sender.send_message({"to": "Base", "text": "Cancel it", "is_emergency": True})
    process.kill()
    process.wait()
    _, recipient = start_node("Base", hub_port)
    wait_until(lambda: recipient.get_status()["uplink"]["state"] == "ready")
    start_node("Air Desk")  # It sends the emergency first.
    wait_until(lambda: len(recipient.list_inbox()) == 2)
    output = invoke_command(tmp_path / "Base", "inbox").stdout
    assert re.findall("LATE|Send|Cancel", output) == ["LATE", "Send", "Cancel"]

    page = open_console(recipient, device)
    click_link(page, "Air Desk")
    expect(page.locator(".message .text")).to_have_text(["Cancel it", "Send the helicopter"])  # Newest first.
    expect(page.locator(".message", has_text="Arrived late")).to_contain_text("Send the helicopter")
    expect(page.locator("#unread-count")).to_be_hidden()
