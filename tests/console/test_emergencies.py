"""An emergency is neither hidden, acknowledged by accident nor lost before the node has it."""

import re
import time

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link, drop_responses
from support.inboxes import add_inbox_messages
from support.processes import wait_until

from ridgemesh.messaging.model import Location, Notice, NoticeKind

pytestmark = pytest.mark.browser

SMALL_PHONE = PHONE | {"viewport": {"width": 360, "height": 440}}


def test_double_click_acknowledges_one_sos(start_node, open_console, device, tmp_path):
    _, client = start_node("Base")
    add_inbox_messages(
        tmp_path / "Base",
        [(name, time.time(), Notice(NoticeKind.SOS, name.encode()[:6])) for name in ("Team 1", "Air Desk")],
    )
    page = open_console(client, device)
    box = page.get_by_role("button", name="Acknowledge").first.bounding_box()
    session, start_s = page.context.new_cdp_session(page), time.time()

    def click_first_button(delay_s):
        """The event's timestamp is explicit, so that the interval does not depend on this machine's load."""
        event = {"x": box["x"] + 20, "y": box["y"] + 20, "button": "left", "timestamp": start_s + delay_s}
        for event_type in "mousePressed", "mouseReleased":
            session.send("Input.dispatchMouseEvent", {"type": event_type, "clickCount": 1, **event})

    click_first_button(0)
    expect(page.locator(".alarm")).to_have_count(1)
    click_first_button(0.3)
    with page.expect_response("**/api/v1/sos"):
        pass
    assert sorted(alert["state"] for alert in client.list_sos_alerts()) == ["acknowledged", "open"]
    click_first_button(2)
    expect(page.locator(".alarm")).to_have_count(0)


def test_emergency_precedes_other_banners_and_hidden_ones_are_counted(
    start_node, hub_port, open_console, save_screenshot
):
    _, client = start_node("Base", hub_port)
    _, sender = start_node("Air Desk", hub_port)
    client.send_sos({})
    sender.wait_for_outcome(sender.send_message({"to": "Base", "text": "Avalanche", "is_emergency": True}))
    for index in range(3):
        sender.send_group_message({"is_to_everyone": True, "is_callout": True, "text": f"Muster {index}"})
    page = open_console(client, SMALL_PHONE)
    expect(page.locator("#alerts > *")).to_have_count(5)
    expect(page.locator("#alerts").get_by_text("Avalanche")).to_be_in_viewport(ratio=1, timeout=5000)
    expect(page.locator("#more-banners")).to_contain_text("more")
    save_screenshot(page, "phone-banners")

    page.locator("#alerts > *").last.scroll_into_view_if_needed()
    sender.send_sos({})
    expect(page.get_by_role("heading", name="SOS from Air Desk")).to_be_in_viewport(ratio=1)


def test_sos_tapped_while_the_node_restarts_is_sent_once(start_node, open_console, device, save_screenshot):
    process, client = start_node("Team 1")
    page = open_console(client, device)
    click_link(page, "SOS")
    page.get_by_label("What happened?").fill("Rockfall")
    process.kill()
    process.wait()
    with page.expect_event("requestfailed", lambda request: request.method == "POST"):
        click_button(page, "Send SOS")
    save_screenshot(page, f"unsaved-sos-{page.viewport_size['width']}")
    start_node("Team 1")
    wait_until(client.list_sos_alerts, timeout_s=30)
    expect(page.locator("#alerts")).to_contain_text("Sending your SOS")
    assert [alert["text"] for alert in client.list_sos_alerts()] == ["Rockfall"]


def test_unsaved_sos_is_shown_in_every_view_and_survives_a_reload(start_node, open_console):
    _, client = start_node("Team 1")
    fix = {"latitude": 46.55832, "longitude": 7.83521, "accuracy": 5}
    page = open_console(client, PHONE, geolocation=fix, permissions=["geolocation"])
    drop_responses(page, "sos")
    click_link(page, "SOS")
    expect(page.locator("#sos-position")).to_contain_text("32T MS")
    click_button(page, "Send SOS")
    click_link(page, "Messages")
    page.reload()
    expect(page.locator("#alerts")).to_contain_text("has not reached this node yet")
    page.unroute_all(behavior="wait")
    expect(page.locator("#alerts")).not_to_contain_text("has not reached this node yet")
    assert [alert["location"]["lat"] for alert in client.list_sos_alerts()] == [46.55832]


def test_guest_without_the_key_raises_the_alarm_until_it_is_silenced(start_node, open_console):
    _, client = start_node("Base")
    page, status = open_console(client), client.get_status()
    alert = {"kind": "guest_emergency", "call_sign": "Guest 7", "text": "Renew that guest now."}
    alert |= {"location": {"lat": 46.55832, "lon": 7.83521}, "fix_age_s": 3 * 3600 + 60}
    page.route("**/api/v1/status", lambda route: route.fulfill(json=status))
    for _ in range(2):  # The second emergency of a guest is not silenced by the first.
        status["membership"]["alerts"] = [alert]
        for text in "SOS from Guest 7", "32T MS 10719 56742", "fix 3 h ago":
            expect(page.locator(".alarm")).to_contain_text(text)
        expect(page).to_have_title(re.compile("^SOS!"))
        click_button(page, "Silence")
        expect(page).not_to_have_title(re.compile("^SOS!"))
        expect(page.locator("#alerts .danger")).to_contain_text("SOS from Guest 7")
        status["membership"]["alerts"] = []
        expect(page.locator("#alerts")).to_be_empty()


def test_click_survives_a_change_of_its_banner(start_node, open_console, tmp_path):
    _, client = start_node("Base")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), Notice(NoticeKind.SOS, text="Rockfall"))])
    page = open_console(client)
    page.get_by_role("button", name="Acknowledge").hover()
    page.mouse.down()
    alerts = [alert | {"text": "Two injured"} for alert in client.list_sos_alerts()]
    page.route("**/api/v1/sos", lambda route: route.fulfill(json={"alerts": alerts}))
    expect(page.locator(".alarm")).to_contain_text("Two injured")
    with page.expect_response("**/acknowledge"):
        page.mouse.up()
    assert client.list_sos_alerts()[0]["state"] == "acknowledged"


@pytest.mark.parametrize(
    ("clock_error_s", "fix_age_s", "expected_text"),
    [(7200, 3 * 3600, "fix 3 h ago"), (0, 2**24 - 1, "fix of unknown age")],
)
def test_sos_does_not_show_an_old_fix_as_newer(
    start_node, open_console, tmp_path, clock_error_s, fix_age_s, expected_text
):
    _, client = start_node("Base")
    notice = Notice(NoticeKind.SOS, location=Location(46.55832, 7.83521), fix_age_s=fix_age_s)
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), notice)], clock_error_s)
    assert expected_text in open_console(client).locator(".alarm").inner_text()


@pytest.mark.parametrize("change", ["older alert arrives", "peer acknowledges"])
def test_click_does_not_acknowledge_an_sos_that_has_just_taken_the_position_of_another(
    start_node, open_console, tmp_path, change
):
    _, client = start_node("Base")
    add_inbox_messages(
        tmp_path / "Base",
        [(name, time.time(), Notice(NoticeKind.SOS, name.encode()[:6])) for name in ("Team 1", "Air Desk")],
    )
    newer, older = client.list_sos_alerts()
    before, after = (
        ([newer], [newer, older]) if change == "older alert arrives" else ([newer, older], [newer])
    )
    page = open_console(client)
    script = """async ([before, after]) => {
      const { renderBanners } = await import("/static/banners.js");
      const button = () => document.querySelector(".alarm > button");
      for (const alerts of [[], before, after]) renderBanners({ alerts });
      button().click();
      return button().disabled;
    }"""
    expect(page.locator(".alarm")).to_have_count(2)
    assert page.evaluate(script, [before, after]) is False
    page.wait_for_timeout(1000)
    assert [alert["state"] for alert in client.list_sos_alerts()] == ["open", "open"]


def test_reply_to_an_sos_for_this_coordinator_opens_the_private_conversation(
    start_node, open_console, tmp_path
):
    _, client = start_node("Base")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), Notice(NoticeKind.SOS, text="Rockfall"))])
    page = open_console(client)
    page.locator(".alarm").get_by_role("link", name="Reply").click()
    expect(page.locator(".message")).to_contain_text("Rockfall", timeout=10_000)
    expect(page.get_by_text("Private: the other coordinators do not see this.")).to_be_visible()
