"""Badges, read marks and paging."""

import time

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link
from support.commands import run_line
from support.inboxes import add_inbox_messages
from support.processes import reserve_port, wait_until

from ridgemesh.messaging.model import Notice, NoticeKind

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


def test_failures_beyond_the_first_200_are_counted_and_can_be_shown(
    start_node, open_console, save_screenshot
):
    _, client = start_node("Base")
    for index in range(205):
        client.send_message({"to": "Team 1", "text": f"Order {index}", "expiry_s": 1})
    wait_until(lambda: not client.list_outbox(1, "pending"))
    page = open_console(client, PHONE)
    click_link(page, "Not delivered 205 failed")
    expect(page.locator(".message")).to_have_count(200)
    expect(page.locator("#failed-count")).to_be_hidden()
    save_screenshot(page, "hidden-failures")
    click_button(page, "Show more (5 hidden)")
    expect(page.locator(".message")).to_have_count(205)
    expect(page.get_by_role("button", name="Show more")).to_be_hidden()


def test_new_failure_that_the_list_omits_has_a_badge(start_node, open_console):
    _, client = start_node("Base")
    page, response = open_console(client), {"messages": [], "omitted_count": 3}
    page.route("**/undelivered/failed*", lambda route: route.fulfill(json=response))
    click_link(page, "Not delivered 3 failed")
    expect(page.get_by_role("button", name="Show more (3 hidden)")).to_be_visible()
    page.evaluate("location.hash = '#teams'")
    expect(page.get_by_role("button", name="Show more (3 hidden)")).to_be_hidden()
    response["omitted_count"] = 4
    expect(page.locator("#failed-count")).to_have_text("1")


def test_text_that_arrives_off_screen_stays_unread(start_node, open_console, device, tmp_path):
    _, client = start_node("Base")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), f"Report {index}") for index in range(30)])
    page = open_console(client, device)
    click_link(page, "Team 1")
    click_button(page, "Mark read")
    expect(page.locator("#unread-count")).to_be_hidden()
    page.locator(".message").last.scroll_into_view_if_needed()
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), "Found her")])
    expect(page.locator(".message")).to_have_count(31)
    with page.expect_response("**/conversations/*?limit=*"):
        pass  # The refresh that rendered the message has ended.
    assert client.list_conversations()[0]["unread_count"] == 1
    page.locator(".message", has_text="Found her").scroll_into_view_if_needed()
    expect(page.locator("#unread-count")).to_be_hidden()


@pytest.mark.parametrize("earlier_count", [30, 70], ids=["first page", "second page"])
def test_late_text_above_the_visible_area_stays_unread(
    start_node, open_console, device, tmp_path, earlier_count, save_screenshot
):
    _, client = start_node("Base")
    add_inbox_messages(
        tmp_path / "Base", [("Team 1", time.time(), f"Report {index}") for index in range(earlier_count)]
    )
    client.mark_read(client.list_inbox()[-1])
    add_inbox_messages(
        tmp_path / "Base", [("Team 1", time.time() - 600, "Found her"), ("Team 1", time.time(), "Returning")]
    )
    page = open_console(client, device)
    click_link(page, "Team 1")
    expect(page.locator(".message").first).to_contain_text("Returning")
    for _ in range(2):
        with page.expect_response("**/conversations/*?limit=*"):
            pass
    assert client.list_conversations()[0]["unread_count"] > 0
    expect(page.locator(".unread p")).to_have_text("1 unread")
    save_screenshot(page, f"unread-{page.viewport_size['width']}")
    click_button(page, "Show")
    expect(page.get_by_text("Found her")).to_be_in_viewport()
    expect(page.locator("#unread-count")).to_be_hidden()


def test_received_callout_is_listed(start_node, open_console, device, tmp_path):
    _, client = start_node("Team 1")
    add_inbox_messages(
        tmp_path / "Team 1", [("Base", time.time(), Notice(NoticeKind.CALLOUT, text="Muster"))]
    )
    page = open_console(client, device)
    click_link(page, "Call-outs")
    expect(page.locator("a.row")).to_contain_text(["From Base"], timeout=15_000)
    click_link(page, "Call-out to everyone")
    expect(page.locator(".detail .text")).to_have_text("Muster")


def test_cut_banner_text_can_be_expanded(start_node, open_console, tmp_path, save_screenshot):
    _, client = start_node("Team 1")
    callout = Notice(
        NoticeKind.CALLOUT, text="Missing hiker.\nMuster at 14:00.\nBring rope.\nAvoid the bridge."
    )
    add_inbox_messages(tmp_path / "Team 1", [("Base", time.time(), callout)])
    page = open_console(client, PHONE)
    text = page.locator("#alerts .text")
    expect(text).to_be_visible()
    expect(page.get_by_role("button", name="Show all")).to_be_visible(timeout=5000)
    save_screenshot(page, "phone-long-callout")
    click_button(page, "Show all")
    assert text.evaluate("element => element.scrollHeight <= element.clientHeight + 1")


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


@pytest.mark.parametrize("name", ["Team1", "team_1"])
def test_editor_asks_to_replace_only_a_team_that_it_replaces(start_node, open_console, name):
    _, client = start_node("Base")
    members = [member["address"] for member in client.list_members() if member["role"] == "handheld"]
    client.save_team({"name": "Team 1", "members": members[:1], "assignment": "North gully"})
    page, prompts = open_console(client), []
    page.on("dialog", lambda dialog: (prompts.append(dialog.message), dialog.accept()))
    click_link(page, "Teams")
    click_link(page, "New team")
    page.get_by_label("Team name").fill(name)
    page.get_by_label("Assignment").fill("South ridge")
    page.get_by_role("checkbox").first.check()
    click_button(page, "Save and send")
    page.wait_for_url("**#teams")
    names = [team["name"] for team in client.list_teams() if team["assignment"] == "South ridge"]
    assert (names, len(prompts)) == ((["Team1"], 0) if name == "Team1" else (["Team 1"], 1))


def test_handheld_without_a_team_is_not_listed_in_the_team_of_its_name(
    start_node, hub_port, open_console, tmp_path
):
    roster = "call sign,role,team\nbase,coordinator,\nBert,handheld,Medic\nMedic,handheld,\n"
    (tmp_path / "roster.csv").write_text(roster)
    run_line(f"provision {tmp_path}/roster.csv {tmp_path}/district --hub 127.0.0.1:{hub_port}")
    page = open_console(start_node("district/nodes/base")[1])
    click_link(page, "Teams")
    expect(page.locator("summary h2")).to_have_text(["Medic", "Medic"])
    cards = page.locator("details").all()
    assert sorted(card.locator(".row strong").all_text_contents() for card in cards) == [["Bert"], ["Medic"]]
