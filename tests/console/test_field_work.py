"""Markers, call-out answers, last-heard times and teams of the day, across a handheld and coordinators."""

import re
import time

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link, drop_responses
from support.inboxes import add_inbox_messages
from support.processes import wait_until

from ridgemesh.messaging.model import Notice, NoticeKind

pytestmark = pytest.mark.browser

SUMMIT = {"lat": 46.55832, "lon": 7.83521}


def get_width(page):
    return page.viewport_size["width"]


def test_searcher_sends_markers_from_each_source_and_every_coordinator_sees_them(
    district, open_console, device, save_screenshot
):
    handheld = district.start_member("Team 1")
    base, air_desk = district.start_member("Base"), district.start_member("Air Desk")
    handheld.send_message({"to": "command", "location": SUMMIT, "fix_time_s": time.time()})
    page = open_console(handheld, device)
    assert not page.evaluate("isSecureContext")
    click_link(page, "Map")
    expect(page.locator("a.row")).to_have_count(1)
    for kind, note in ("Clue", "Red <b>glove</b>"), ("Hazard", "Loose cornice"), ("Waypoint", "Landing site"):
        click_link(page, "New marker")
        if kind == "Clue":
            click_button(page, "My position")
        elif kind == "Hazard":
            page.locator("#map").click(
                position={"x": 120, "y": page.locator("#map").bounding_box()["height"] - 60}
            )
        else:
            page.get_by_label("Coordinates").fill("32t ms 110 569")
        expect(page.locator("#marker-hint")).to_contain_text("46.5")
        page.get_by_label("Kind").select_option(kind)
        page.get_by_label("Note").fill(note)
        save_screenshot(page, f"marker-form-{get_width(page)}")
        click_button(page, "Send")
        expect(page.locator("a.row[aria-current=true]")).to_contain_text(note)

    wait_until(lambda: len(base.list_markers()) == len(air_desk.list_markers()) == 3)
    locations = {marker["kind"]: marker["location"] for marker in base.list_markers()}
    assert locations["clue"]["lat"] == pytest.approx(SUMMIT["lat"], abs=2e-5)
    assert locations["hazard"]["lat"] < SUMMIT["lat"] < locations["waypoint"]["lat"]
    assert [position["location"]["lat"] for position in base.list_positions()] == [SUMMIT["lat"]]
    page = open_console(air_desk, device)
    click_link(page, "Team 1")
    click_link(page.locator(".message", has_text="Red <b>glove</b>"), "Map")
    expect(page.locator("a.row[aria-current=true]")).to_contain_text("Clue from Team 1")
    click_button(page, "All")
    page.get_by_title("Hazard: Loose cornice").click()
    expect(page.locator("a.row[aria-current=true]")).to_contain_text("Loose cornice")
    save_screenshot(page, f"markers-{get_width(page)}")
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Remove")
    expect(page.locator(".pin")).to_have_count(2)
    wait_until(lambda: len(handheld.list_markers()) == 2)


def test_each_displayed_format_can_be_typed_and_a_wrong_one_loses_nothing(start_node, open_console, device):
    _, client = start_node("Base")
    page = open_console(client, device)
    click_link(page, "Team 1")
    click_link(page, "Send a marker")
    page.get_by_label("Note").fill("Meet here")
    page.get_by_label("Coordinates").fill("32T AS 10719 56742")
    click_button(page, "Send")
    expect(page.get_by_role("dialog")).to_contain_text("zone 32 has no column A")
    page.reload()
    expect(page.get_by_label("Note")).to_have_value("Meet here")
    script = """async (values) => (await import("/static/coordinates.js")).formatCoordinates(...values)"""
    for index, coordinate_format in enumerate(("mgrs", "utm", "degrees", "minutes")):
        point = {"lat": -33.25 - index, "lon": -70.5}
        page.get_by_label("Coordinates").fill(page.evaluate(script, [point, coordinate_format]))
        expect(page.locator("#marker-hint")).to_have_text(
            re.compile(rf"^-{33 + index}\.2(4999|500\d), -70\.(4999|5000)")
        )
    click_button(page, "Send")
    expect(page.locator("a.row[aria-current=true]")).to_contain_text("Clue from BasePending")
    assert [(message["call_sign"], message["is_shared"]) for message in client.list_outbox()] == [
        ("Team 1", True)
    ]


def test_callout_is_answered_with_one_tap_and_counted(district, open_console, device, save_screenshot):
    phone = open_console(district.start_member("Team 1"), device)
    base = district.start_member("Base")
    request = {"is_to_everyone": True, "is_callout": True, "text": "Missing hiker. Muster at the trailhead."}
    base.send_group_message(request)
    expect(phone.locator("#alerts")).to_contain_text("Missing hiker")
    save_screenshot(phone, f"callout-answers-{get_width(phone)}")
    click_button(phone, "30 min")
    expect(phone.locator("#alerts")).to_be_empty()

    page = open_console(base, device)
    click_link(page, "Call-outs")
    click_link(page, "1 coming")
    expect(page.locator("#tally")).to_have_text("1 coming · 0 not available · 1 no answer")
    expect(page.locator("#coming .row")).to_contain_text("Team 1Coming at")
    expect(page.locator("#unread-count")).to_be_hidden()
    save_screenshot(page, f"tally-{get_width(page)}")
    (answer,) = base.get_group_message(base.list_group_messages()[0]["notice_id"])["answers"]
    assert answer["arrives_at_s"] - answer["answered_at_s"] == 1800

    click_link(phone, "Call-outs")
    click_link(phone, "Coming at")
    click_button(phone, "Not available")
    expect(phone.locator("#own-answer")).to_contain_text("Not availableDelivered")
    expect(page.locator("#tally")).to_have_text("0 coming · 1 not available · 1 no answer")

    def add_answer_without_a_delivery(route):
        group = route.fetch().json()
        group["answers"].append(answer | {"address": "ab" * 16, "call_sign": "Volunteer"})
        route.fulfill(json=group | {"coming_count": 1})

    page.route(re.compile("/groups/[0-9a-f]{12}$"), add_answer_without_a_delivery)
    page.reload()
    expect(page.locator("#coming .row")).to_contain_text("VolunteerComing at")
    expect(page.locator("#tally")).to_have_text("1 coming · 1 not available · 1 no answer")


def test_team_is_formed_on_one_console_and_disbanded_on_another(
    district, open_console, device, save_screenshot
):
    first, second = (open_console(district.start_member(name), device) for name in ("Base", "Air Desk"))
    click_link(first, "Teams")
    click_link(first, "New team")
    first.get_by_label("Team name").fill("Hasty / Süd")
    first.get_by_label("Assignment").fill("Sweep the north gully")
    first.get_by_label("Team 1").check()
    first.reload()
    expect(first.get_by_label("Team 1")).to_be_checked()
    save_screenshot(first, f"team-editor-{get_width(first)}")
    click_button(first, "Save and send")
    click_link(second, "Teams")
    card = second.locator("details", has_text="Hasty / Süd")
    expect(card.locator("summary")).to_contain_text("Sweep the north gully")
    expect(card.locator("summary")).to_contain_text("1 not told yet")

    phone = open_console(district.start_member("Team 1"), device)
    click_link(phone, "Teams")
    expect(phone.locator("#own-team")).to_contain_text("Your team: Hasty / Süd")
    expect(card.locator("summary")).not_to_contain_text("not told yet")
    card.locator("summary").click()
    save_screenshot(second, f"teams-{get_width(second)}")
    click_link(card, "Change members or assignment")
    second.once("dialog", lambda dialog: dialog.accept())
    click_button(second, "Disband")
    expect(first.locator("summary h2")).to_have_text(["Team 1"])
    expect(phone.locator("#own-team")).to_have_count(0)


def test_marker_at_the_position_of_a_browser_moves_no_position(start_node, open_console):
    _, client = start_node("Team 1")
    fix = {"latitude": SUMMIT["lat"], "longitude": SUMMIT["lon"], "accuracy": 5}
    page = open_console(client, PHONE, geolocation=fix, permissions=["geolocation"])
    click_link(page, "Map")
    click_link(page, "New marker")
    click_button(page, "My position")
    expect(page.get_by_label("Coordinates")).to_have_value("32T MS 10719 56742")
    drop_responses(page, "markers")
    click_button(page, "Send")
    click_button(page, "Close")
    page.unroute_all(behavior="wait")
    click_button(page, "Send")
    expect(page.locator("a.row")).to_contain_text("Clue from Team 1")
    assert (len(client.list_outbox()), client.list_positions()) == (1, [])


def test_silent_member_with_an_sos_is_named_on_its_team(start_node, open_console, device, tmp_path):
    _, client = start_node("Base")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time() - 3600, Notice(NoticeKind.SOS))])
    page = open_console(client, device)
    click_link(page, "Teams")
    expect(page.locator("summary .chip")).to_have_text(["Overdue", "SOS from Team 1"])
    page.locator("summary").click()
    expect(page.locator("details .row")).to_contain_text("Last heard 60 min agoSOSSilent")
