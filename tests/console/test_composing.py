"""Nothing that a user types is lost, changed or sent twice."""

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link, drop_responses, send_text
from support.processes import reserve_port

from ridgemesh.node.config import TcpAddress

pytestmark = pytest.mark.browser


def lose_response(page, path, button_name):
    """Press the button, and drop the response after the node has executed the request."""
    drop_responses(page, path)
    click_button(page, button_name)
    expect(page.get_by_role("dialog")).to_contain_text("No connection")
    page.unroute_all(behavior="wait")
    page.reload()


def test_drafts_and_their_options_survive_a_closed_page(start_node, open_console, device):
    _, client = start_node("Base")
    page = open_console(client, device)
    click_link(page, "Team 1")
    page.get_by_label("Message", exact=True).fill("Turn back")
    click_button(page, "Options")
    page.get_by_label("Emergency").check()
    page.get_by_label("Expiry").select_option("600")
    click_link(page, "Call-outs")
    click_link(page, "New call-out")
    page.get_by_label("Recipients").select_option(index=1)
    page.get_by_label("Message", exact=True).fill("Muster at noon")
    click_link(page, "SOS")
    page.get_by_label("What happened?").fill("Rockfall")
    page.close()

    page = page.context.new_page()
    page.goto(client.list_console_urls()[0])
    click_link(page, "SOS")
    expect(page.get_by_label("What happened?")).to_have_value("Rockfall")
    click_link(page, "Call-outs")
    click_link(page, "New call-out")
    expect(page.get_by_label("Message", exact=True)).to_have_value("Muster at noon")
    expect(page.get_by_label("Recipients")).to_have_js_property("selectedIndex", 1)
    click_link(page, "Messages")
    click_link(page, "Team 1")
    expect(page.get_by_label("Emergency")).to_be_visible()
    click_button(page, "Send")
    expect(page.get_by_label("Emergency")).to_be_hidden()
    send_text(page, "Routine")
    expect(page.locator(".message")).to_have_count(2)
    assert [
        (
            message["text"],
            message["is_emergency"],
            round(message["expires_at_s"] - message["created_at_s"], -1),
        )
        for message in client.list_outbox()
    ] == [("Turn back", True, 600), ("Routine", False, 172_800)]


def test_retry_after_a_reload_is_one_message_and_a_retyped_text_is_another(start_node, open_console, device):
    with reserve_port() as port:
        _, client = start_node("Base", listen=TcpAddress("127.0.0.1", port))
    page = open_console(client, device)
    click_link(page, "Team 1")
    text = page.get_by_label("Message", exact=True)
    text.fill("Copy")
    lose_response(page, "outbox", "Send")
    click_button(page, "Send")
    expect(text).to_have_value("")
    expect(text).to_have_attribute("placeholder", "Message")
    assert len(client.list_outbox()) == 1

    text.fill("Copy")
    lose_response(page, "outbox", "Send")
    text.clear()
    send_text(page, "Copy")
    expect(page.locator(".message")).to_have_count(3)


def test_two_taps_send_one_sos_and_a_new_text_sends_another(start_node, open_console, device):
    _, client = start_node("Team 1")
    page = open_console(client, device)
    click_link(page, "SOS")
    page.get_by_label("What happened?").fill("Rockfall")
    for _ in range(2):
        page.locator(".sos-button").click()
    expect(page.get_by_text("already active")).to_be_visible()
    page.get_by_label("What happened?").fill("Two injured")
    page.locator(".sos-button").click()
    expect(page.locator("article", has_text="Two injured")).to_be_visible()
    assert sorted(alert["text"] for alert in client.list_sos_alerts()) == ["Rockfall", "Two injured"]


def test_sos_is_called_active_only_between_its_commit_and_its_cancellation(start_node, open_console):
    process, client = start_node("Team 1")
    page = open_console(client, PHONE)
    click_link(page, "SOS")
    expect(page.locator(".sos-button")).to_be_visible()
    process.kill()
    process.wait()
    for _ in range(2):
        page.locator(".sos-button").click()
    expect(page.get_by_text("not sent yet, and this page keeps trying")).to_be_visible()
    expect(page.get_by_text("already active")).to_have_count(0)

    start_node("Team 1")
    expect(page.get_by_text("already active")).to_be_visible()
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Cancel SOS")
    expect(page.get_by_text("One tap alerts")).to_be_visible(timeout=20_000)  # Before the 60 s guard ends.


@pytest.mark.parametrize(("is_accepted", "expected_state"), [(True, "cancelled"), (False, "open")])
def test_cancellation_asks_about_an_earlier_sos(start_node, open_console, is_accepted, expected_state):
    _, client = start_node("Team 1")
    for text in "Rockfall", "Two injured":
        client.send_sos({"text": text})
    page, questions = open_console(client, PHONE), []

    def answer_question(dialog):
        questions.append(dialog.message)
        (dialog.accept if is_accepted or len(questions) == 1 else dialog.dismiss)()

    page.on("dialog", answer_question)
    click_link(page, "SOS")
    page.locator("article", has_text="Two injured").get_by_role("button", name="Cancel SOS").click()
    expect(page.get_by_role("button", name="Cancel SOS")).to_have_count(0 if is_accepted else 1)
    assert len(questions) == 2 and "Rockfall" in questions[1]
    states = {alert["text"]: alert["state"] for alert in client.list_sos_alerts()}
    assert states == {"Rockfall": expected_state, "Two injured": "cancelled"}


def test_lost_response_of_a_cancelled_sos_does_not_suppress_the_next(start_node, open_console):
    _, client = start_node("Team 1")
    page = open_console(client, PHONE)
    click_link(page, "SOS")
    drop_responses(page, "sos")
    click_button(page, "Send SOS")
    expect(page.locator("#alerts")).to_contain_text("has not reached this node")
    client.cancel_sos(client.list_sos_alerts()[0]["notice_id"])
    page.unroute_all(behavior="wait")
    page.reload()
    expect(page.locator("#alerts")).to_have_text("Your SOS cancellation has not reached command yet.")
    expect(page.locator("article")).to_have_count(1)
    click_button(page, "Send SOS")
    expect(page.locator("article")).to_have_count(2)


def test_blank_callout_is_not_sent(start_node, open_console, device):
    _, client = start_node("Base")
    page = open_console(client, device)
    click_link(page, "Call-outs")
    click_link(page, "New call-out")
    page.get_by_label("Recipients").select_option(index=1)
    send_text(page, " \n ")
    expect(page.get_by_role("dialog")).to_contain_text("blank")
    assert client.list_outbox() == []


def test_enter_sends_only_from_a_physical_keyboard(start_node, open_console, device):
    _, client = start_node("Base")
    page = open_console(client, device)
    click_link(page, "Team 1")
    text = page.get_by_label("Message", exact=True)
    text.press_sequentially("Do not\n")
    expect(text).to_have_value("Do not\n" if device is PHONE else "")
    expect(text).to_have_attribute("placeholder", "Message")
    assert len(client.list_outbox()) == (0 if device is PHONE else 1)


def test_send_button_is_uncovered_above_an_open_keyboard(start_node, open_console, save_screenshot):
    _, client = start_node("Team 1")
    client.send_sos({})
    page = open_console(client, PHONE | {"viewport": {"width": 360, "height": 340}})
    click_link(page, "Base")
    click_button(page, "Options")
    page.get_by_label("Message", exact=True).fill("A long report. " * 20)
    save_screenshot(page, "phone-keyboard")
    button = page.get_by_role("button", name="Send", exact=True).bounding_box()
    assert button["y"] + button["height"] <= page.locator("nav").bounding_box()["y"]
