"""What a coordinator's console shows of another coordinator's work."""

import pytest
from playwright.sync_api import expect

pytestmark = pytest.mark.browser


def test_next_shift_sees_the_shared_message_and_the_callout(
    start_node, hub_port, open_console, device, save_screenshot
):
    _, base = start_node("Base", hub_port)
    (address,) = (member["address"] for member in base.list_members() if member["role"] == "handheld")
    base.send_group_message({"text": "Meet at base", "is_to_everyone": True})
    base.send_message({"to": address, "text": "Search segment 4"})
    page = open_console(base, device)
    expect(page.locator("#warnings")).to_contain_text("No other coordinator answers")
    page.evaluate("hash => location.hash = hash", f"messages/{address}")
    page.get_by_role("button", name="Options").click()
    page.get_by_label("Private").check()
    page.get_by_role("textbox", name="Message").fill("Call me")
    save_screenshot(page, f"private-{page.viewport_size['width']}")
    page.get_by_role("button", name="Send", exact=True).click()
    expect(page.locator("article.message")).to_have_count(3)

    _, air_desk = start_node("Air Desk", hub_port)
    expect(page.locator("#warnings")).to_be_empty()
    page = open_console(air_desk, device)
    expect(page.locator("#link-state")).to_have_text("Connected")
    page.evaluate("hash => location.hash = hash", f"messages/{address}")
    expect(page.locator("article.message", has_text="Search segment 4")).to_contain_text("Sent by Base")
    expect(page.locator("article.message")).to_have_count(2)
    page.evaluate("hash => location.hash = hash", f"groups/{base.list_group_messages()[0]['notice_id']}")
    expect(page.locator(".card", has=page.locator("progress"))).to_contain_text("Sent by Base")


def test_warning_in_the_status_is_a_banner(start_node, open_console):
    _, base = start_node("Base")
    status = base.get_status()
    status["messages"]["warnings"].append("The roster has no key for command.")
    page = open_console(base)
    page.route("**/api/v1/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#warnings .danger")).to_contain_text("no key for command")
