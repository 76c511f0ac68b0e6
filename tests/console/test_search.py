"""A small search in the console: a coordinator and a handheld, on a radio channel."""

import re
import time
from pathlib import Path

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link
from support.inboxes import add_inbox_messages
from support.search import create_photo

from ridgemesh.messaging.model import Location
from ridgemesh.messaging.track_report import TrackFix, create_track_report

pytestmark = pytest.mark.browser

SEGMENT_FILE = Path(__file__).parents[1] / "daemon/feeds/shape_files/caltopo.json"
MARKUP = "<img src=x onerror=alert(1)>"


def open_tab(page, name):
    click_link(page, "Search")
    page.locator(".sections").get_by_role("link", name=name).click()


def choose_file(page, label, file):
    with page.expect_file_chooser() as chooser:
        click_button(page, label)
    chooser.value.set_files(file)


def add_sweep(directory):
    """Add four passes from west to east across the segment, which is 445 m from south to north."""
    reports, start_s = [], int(time.time()) - 3000
    for row in range(4):
        fixes = (
            TrackFix(start_s + 700 * row + 30 * i, 46.5555 + row / 1000, 7.8296 + 4e-4 * i) for i in range(18)
        )
        *trail, last = fixes
        reports.append(("Team 1", last.time_s, create_track_report(Location(*last[1:]), last.time_s, trail)))
    add_inbox_messages(directory, reports, is_to_command=True)


def test_imported_segment_shows_its_coverage_and_reaches_its_team(
    district, open_console, device, tmp_path, save_screenshot
):
    base, handheld = district.start_member("Base"), district.start_member("Team 1")
    add_sweep(tmp_path / "Base")
    page, width = open_console(base, device), device["viewport"]["width"]
    click_link(page, "Search")
    choose_file(page, "Import", {"name": "x.kml", "mimeType": "text/xml", "buffer": b"<kml><Document>"})
    expect(page.locator("#error-dialog")).to_contain_text("not valid GeoJSON, GPX, KML or KMZ")
    click_button(page, "Close")
    choose_file(page, "Import", SEGMENT_FILE)
    expect(page.locator(".shape-row strong")).to_have_text(["AA 101", "LKP", 'Süd <trail> & "gully"'])
    row = page.locator(".shape-row", has_text="AA 101")
    expect(row).to_contain_text(re.compile(r"1[78]% of 20\.\d ha swept at 20 m wide"))
    expect(page.locator("canvas.tracks[aria-busy=false][data-pending-count='0']")).to_be_attached()
    save_screenshot(page, f"segments-{width}")

    row.click()
    page.get_by_label("Team", exact=True).select_option("Team 1")
    page.get_by_label("One searcher sweeps").fill("40")
    page.get_by_label("Instructions").fill(f"Keep 10 m apart {MARKUP}")
    click_button(page, "Save and send")
    expect(row).to_contain_text(re.compile(r"Delivered3[56]% of"))
    save_screenshot(page, f"segment-editor-{width}")
    with page.expect_download() as download:
        page.get_by_label("Export").select_option("kml")
    assert "<name>AA 101</name>" in Path(download.value.path()).read_text()

    phone = open_console(handheld, PHONE)
    click_link(phone, "Search")
    expect(phone.locator("#own-segments strong")).to_have_text(["AA 101", "LKP"])
    expect(phone.locator("#own-segments")).to_contain_text(f"Keep 10 m apart {MARKUP}")
    click_link(phone, "Show on the map")
    expect(phone.locator(".shape-label b")).to_have_text(["AA 101", "Last seen: LKP"])
    save_screenshot(phone, f"team-map-{width}")


def test_drawn_area_is_saved_under_its_name_as_text(
    start_node, open_console, device, tmp_path, save_screenshot
):
    _, base = start_node("Base")
    add_sweep(tmp_path / "Base")
    page = open_console(base, device)
    click_link(page, "Search")
    expect(page.locator(".leaflet-control-scale-line").first).to_have_text("100 m")
    click_button(page, "Draw")
    page.get_by_label("Name").fill(MARKUP)
    for x, y in (70, 120), (200, 60), (250, 170), (120, 230), (90, 200):
        page.locator("#map").click(position={"x": x, "y": y})
    click_button(page, "Undo")
    expect(page.locator(".marker-form small")).to_contain_text("So far: 4.")
    save_screenshot(page, f"drawing-{device['viewport']['width']}")
    click_button(page, "Save")
    expect(page.locator(".shape-label b")).to_have_text(MARKUP)
    expect(page.locator(".shape-row")).to_contain_text("ha swept")


def test_deployed_person_sounds_the_alarm_and_answers_the_roll_call_with_one_tap(
    district, open_console, device, save_screenshot
):
    page, width = (
        open_console(district.start_member("Base", overdue_after_s=8), device),
        device["viewport"]["width"],
    )
    open_tab(page, "People")
    for label, text in ("Name", "Person One"), ("Radio", "team 1"), ("Phone", "555 0100"):
        page.get_by_label(label, exact=True).fill(text)
    click_button(page, "Sign in")
    expect(page.locator("#people-summary h2")).to_have_text("0 still out · 1 at base")
    click_button(page, "Deploy")
    expect(page.locator("#alerts")).to_contain_text("Person One (Team 1) is overdue")
    save_screenshot(page, f"overdue-{width}")
    click_button(page, "Show")
    expect(page.locator("#alerts")).to_be_empty()

    phone = open_console(district.start_member("Team 1"), PHONE)
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Roll call")
    expect(phone.locator("#alerts")).to_contain_text("Roll call from command")
    save_screenshot(phone, f"roll-call-{width}")
    expect(phone.locator("#unread-count")).to_have_text("1")
    click_button(phone, "I am OK")
    expect(phone.locator("#unread-count")).to_be_empty()
    expect(page.locator("#people-summary")).to_contain_text("1 of 1 answered")
    click_link(phone, "Search")
    click_button(phone, "I am returning")
    expect(phone.locator("#own-status")).to_contain_text("Command knows")
    expect(page.locator(".person small")).to_contain_text("Returning since")
    click_link(phone, "SOS")
    click_button(phone, "Send SOS")
    expect(page.locator("#alerts")).to_contain_text("SOS from Person One (Team 1)")


def test_briefing_clue_and_voice_traffic_reach_the_other_end_and_the_forms(
    district, open_console, device, save_screenshot
):
    base, handheld = district.start_member("Base"), district.start_member("Team 1")
    base.open_incident("Hiker", time.time() - 60)
    page, phone, width = (
        open_console(base, device),
        open_console(handheld, PHONE),
        device["viewport"]["width"],
    )
    photo = {"name": "photo.jpg", "mimeType": "image/jpeg", "buffer": create_photo()}
    open_tab(page, "Briefing")
    page.get_by_label("Briefing").fill(f"Male, 71, red jacket. {MARKUP}")
    choose_file(page, "Choose a photo", photo)
    click_button(page, "Send to everyone")
    expect(page.locator("#briefing img")).to_be_visible()
    save_screenshot(page, f"briefing-{width}")

    handheld.send_marker({"kind": "clue", "text": f"Glove {MARKUP}", "location": {"lat": 46.5, "lon": 7.8}})
    click_link(phone, "Search")
    expect(phone.locator("#briefing")).to_contain_text(f"red jacket. {MARKUP}")
    choose_file(phone, "Add a photo", photo | {"buffer": create_photo((64, 48))})
    expect(phone.locator(".clue img")).to_be_visible()
    save_screenshot(phone, f"searcher-{width}")
    open_tab(page, "Clues")
    click_button(page, "Relevant")
    click_button(page, "Fetch the photo")
    expect(page.locator(".clue")).to_contain_text("Clue 1Relevant")
    expect(page.locator(".clue img")).to_be_visible()
    save_screenshot(page, f"clues-{width}")

    open_tab(page, "Voice")
    page.get_by_label("From").fill("Helicopter")
    page.get_by_label("What was said").fill(f"Lifting off {MARKUP}")
    click_button(page, "Log it")
    expect(page.locator("#voice-log")).to_contain_text("Helicopter → command")
    save_screenshot(page, f"voice-{width}")
    open_tab(page, "Forms")
    save_screenshot(page, f"forms-{width}")
    with page.expect_download() as download:
        click_button(page, "ICS 309 Communications")
    form = page.context.new_page()
    form.set_content(Path(download.value.path()).read_text())
    expect(form.locator("td", has_text=MARKUP)).to_have_count(3)
