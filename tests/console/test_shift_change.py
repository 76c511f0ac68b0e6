"""What a coordinator's console shows of another coordinator's work."""

import pytest
from playwright.sync_api import expect
from support.browser import click_button, click_link, send_text
from support.processes import wait_until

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
    click_link(page, "Private ›")
    expect(page.locator(".detail h1")).to_have_text("Team 1 (private)")
    page.get_by_role("textbox", name="Message").fill("Call me")
    save_screenshot(page, f"private-{page.viewport_size['width']}")
    page.get_by_role("button", name="Send", exact=True).click()
    expect(page.locator("article.message")).to_have_count(1)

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


def change_shift(district, outgoing, incoming):
    """Stop the coordinator `outgoing`, a client, once the client `incoming` has its log."""
    wait_until(
        lambda: len({client.get_status()["incident_log"]["digest"] for client in (outgoing, incoming)}) == 1
    )
    district.stop_member(outgoing.get_status()["call_sign"])


def test_next_shift_resends_a_failed_order_and_sends_a_pending_one(
    district, open_console, device, save_screenshot
):
    base, air_desk = district.start_member("Base"), district.start_member("Air Desk")
    base.send_message({"to": "Team 1", "text": "Leave the slope"})
    base.wait_for_outcome(base.send_message({"to": "Team 1", "text": "Report in", "expiry_s": 15}))
    change_shift(district, base, air_desk)
    page = open_console(air_desk, device)
    expect(page.get_by_role("link", name="Not delivered")).to_contain_text("1 pending1 failed")
    click_link(page, "Not delivered")
    save_screenshot(page, f"shared-outbox-{page.viewport_size['width']}")

    phone = open_console(district.start_member("Team 1"), device)
    click_link(phone, "command")
    expect(phone.locator(".message")).to_contain_text(["Sent by BaseLeave the slope"])
    click_button(page, "Resend")
    expect(phone.locator(".message .text")).to_have_text(["Report in", "Leave the slope"])
    expect(page.locator(".message")).to_have_count(0)


def test_next_shift_sees_that_the_sender_of_an_sos_was_not_told(district, open_console, device):
    base, air_desk = district.start_member("Base"), district.start_member("Air Desk")
    notice_id = district.start_member("Team 1").send_sos({"text": "Rockfall"})["notice_id"]
    wait_until(base.list_sos_alerts)
    district.stop_member("Team 1")
    base.acknowledge_sos(notice_id)
    change_shift(district, base, air_desk)
    page = open_console(air_desk, device)
    click_link(page, "SOS")
    expect(page.locator("article .chip").first).to_have_text("Sender not told yet")
    expect(page.locator("article")).to_contain_text("Sender last heard")
    phone = open_console(district.start_member("Team 1"), device)
    expect(phone.locator("#alerts")).to_have_text("Your SOS was acknowledged by Base.")
    expect(page.locator("article .chip").first).to_have_text("Acknowledged")


def test_called_out_team_that_never_reports_becomes_overdue(start_node, open_console, device):
    _, base = start_node("Base", overdue_after_s=10)
    page = open_console(base, device)
    click_link(page, "Teams")
    base.send_group_message({"text": "Muster", "is_to_everyone": True, "is_callout": True})
    expect(page.locator("summary .chip")).to_have_text("Called out")
    expect(page.locator("summary .chip")).to_have_text("Overdue")


def test_replies_stay_in_the_conversation_with_command_and_private_ones_apart(
    district, open_console, device, save_screenshot
):
    clients = [district.start_member(name) for name in ("Team 1", "Base", "Air Desk")]
    phone, base, air_desk = (open_console(client, device) for client in clients)
    click_link(phone, "command")
    send_text(phone, "Segment 4 clear")
    for page, text in (base, "Move to segment 5"), (air_desk, "Helicopter at noon"):
        click_link(page, "Segment 4 clear" if page is base else "Move to segment 5")
        send_text(page, text)
        expect(phone.locator(".message .text").first).to_have_text(text)
    expect(phone.locator(".message strong")).to_have_text(["Sent by Air Desk", "Sent by Base"])
    save_screenshot(phone, f"command-{phone.viewport_size['width']}")

    click_link(phone, "Messages")
    click_link(phone, "Base Private")
    expect(phone.locator(".audience")).to_contain_text("reaches only Base")
    send_text(phone, "I feel unwell")
    save_screenshot(phone, f"private-handheld-{phone.viewport_size['width']}")
    clients[0].wait_for_outcome(clients[0].send_message({"to": "command", "text": "Routine check"}))
    click_link(base, "Messages")
    expect(base.locator("a.row", has_text="Team 1")).to_have_count(2)
    save_screenshot(base, f"two-conversations-{base.viewport_size['width']}")
    click_link(base, "Team 1 Private")
    send_text(base, "Come down")
    expect(phone.locator(".message .text")).to_have_text(["Come down", "I feel unwell"])
    change_shift(district, *clients[1:])
    assert [message["text"] for message in clients[2].list_conversation_messages("Team 1")] == [
        "Routine check",
        "Helicopter at noon",
        "Move to segment 5",
        "Segment 4 clear",
    ]


def test_member_is_heard_by_its_proof(district, open_console, device):
    district.start_member("Team 1")
    base = district.start_member("Base")
    page = open_console(base, device)
    click_link(page, "Teams")
    page.locator("summary").click()
    expect(page.locator("details .row")).to_contain_text("Never heard")
    base.send_message({"to": "Team 1", "text": "Radio check"})
    expect(page.locator("details .row")).to_contain_text("Last heard just now")
