"""An incident, run from consoles on a phone and a laptop against a cluster of node processes."""

import re
import time

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link, send_text

pytestmark = pytest.mark.browser


def test_map_shows_newest_position_age_track_and_team_contact(cluster, open_console, save_screenshot):
    page = open_console(cluster.clients["Base"])
    click_link(page, "Map")
    expect(page.locator(".graticule-label").first).to_be_attached()
    reports = [  # The newest fix of Ridge 1 is submitted first.
        ("Ridge 1", 46.55832, 7.83521, 0),
        ("Ridge 1", 46.5511, 7.8172, 1500),
        ("Ridge 1", 46.5528, 7.8265, 1000),
        ("Ridge 1", 46.5569, 7.8281, 500),
        ("Gully 1", 46.5642, 7.8158, 900),
        ("Dog 1", 46.5478, 7.8419, 3 * 3600),
    ]
    messages = []
    for name, lat, lon, age_s in reports:
        location = {"lat": lat, "lon": lon, "altitude_m": 2140, "accuracy_m": 5}
        request = {"to": "Base", "location": location, "fix_time_s": time.time() - age_s}
        messages.append((cluster.clients[name], cluster.clients[name].send_message(request)))
    for client, message in messages:
        assert client.wait_for_outcome(message, 300)["status"] == "delivered"

    expect(page.locator("a.row", has_text="Dog 1")).to_contain_text("3 h ago")
    row = page.locator("a.row", has_text="Ridge 1")
    row.click()
    expect(row).to_contain_text("32T MS 10719 56742")
    page.wait_for_function("() => document.querySelector('.track').getAttribute('d').split('L').length === 4")
    click_button(page, "All")
    expect(page.locator(".leaflet-tooltip")).to_have_count(3)
    save_screenshot(page, "laptop-map")
    page.get_by_label("Coordinate format").select_option("Degrees")
    expect(row).to_contain_text("46.55832, 7.83521")

    phone = open_console(cluster.clients["Base"], PHONE)
    click_link(phone, "Teams")
    expect(phone.locator("summary .line:first-child")).to_have_text(
        ["Dog unitIn contact", "GullyIn contact", "RidgeIn contact"]  # An old fix counts at its arrival.
    )
    phone.get_by_text("Dog unit").click()
    save_screenshot(phone, "phone-teams")
    click_link(phone, "Map")
    expect(phone.locator("a.row")).to_have_count(3)
    save_screenshot(phone, "phone-map")


def test_text_is_delivered_and_stays_text(cluster, open_console, save_screenshot):
    phone, laptop = open_console(cluster.clients["Gully 1"], PHONE), open_console(cluster.clients["Base"])
    text = 'Boot print at the creek <img src="x"> & <b>fresh</b>'
    phone.get_by_role("searchbox").fill("BASE")
    expect(phone.get_by_role("link", name="Air Desk")).to_have_count(0)
    click_link(phone, "Base")
    send_text(phone, text)
    expect(phone.locator(".message .chip")).to_have_text("Delivered")
    expect(phone.locator("#link-state")).to_have_text("Connected")

    expect(laptop.locator("#unread-count")).to_have_text("1")
    click_link(laptop, "Gully 1 Private")
    expect(laptop.locator(".message .text")).to_have_text(text)
    expect(laptop.locator("main img")).to_have_count(0)
    expect(laptop.locator("#unread-count")).to_be_hidden()

    # The node executes the first request, but its response is lost.
    laptop.route("**/api/v1/outbox", lambda route: route.fetch() and route.abort(), times=1)
    send_text(laptop, "Flag it and follow the creek upstream")
    expect(laptop.get_by_role("dialog")).to_contain_text("No connection")
    click_button(laptop, "Close")
    click_button(laptop, "Send")
    expect(laptop.get_by_label("Message", exact=True)).to_be_empty()
    expect(laptop.locator(".sent .chip")).to_have_text(["Delivered"])
    expect(phone.locator(".message .text")).to_have_text(["Flag it and follow the creek upstream", text])
    save_screenshot(laptop, "laptop-messages")
    save_screenshot(phone, "phone-conversation")


def test_message_fails_at_expiry_and_is_resent(cluster, open_console, save_screenshot):
    page = open_console(cluster.clients["Ridge 2"], PHONE, color_scheme="dark")
    expect(page.locator("#link-state")).to_have_text("No gateway")
    click_link(page, "Base")
    click_button(page, "Options")
    page.get_by_label("Expiry").evaluate("select => select.add(new Option('Try for 3 s', 3, true, true))")
    send_text(page, "Radio check")
    expect(page.locator(".message")).to_contain_text("FailedNo confirmation in time")
    cluster.clients["Ridge 2"].send_message({"to": "Base", "text": "Climbing to the saddle for coverage"})
    expect(page.locator(".message").first).to_contain_text("PendingNo route yet")
    save_screenshot(page, "phone-failed")
    click_button(page, "Resend")
    expect(page.locator(".message", has_text="Radio check")).to_have_count(2)
    expect(page.locator(".message").last).to_contain_text("Sent again")
    click_link(page, "Back")
    save_screenshot(page, "phone-messages")
    click_link(page, "Not delivered")
    expect(page.locator(".message", has_text="To Base")).to_have_count(2)


def test_callout_alerts_the_team_and_lists_the_missing_member(cluster, open_console, save_screenshot):
    phone, laptop = open_console(cluster.clients["Ridge 1"], PHONE), open_console(cluster.clients["Base"])
    click_link(laptop, "Call-outs")
    laptop.get_by_label("Recipients").select_option("Ridge (2)")
    send_text(laptop, "Missing hiker. Muster at the trailhead at 14:00.")
    expect(laptop.get_by_text("Reached 1 of 2")).to_be_visible()
    expect(laptop.locator("#missing .row strong")).to_have_text(["Ridge 2"])
    save_screenshot(laptop, "laptop-callout")
    assert not any("notice" in message for message in cluster.clients["Gully 1"].list_inbox())

    expect(phone.locator("#alerts")).to_contain_text("Call-out to Ridge from command (Base)")
    save_screenshot(phone, "phone-callout")
    click_button(phone, "Read")
    expect(phone.locator(".message").first).to_contain_text("Missing hiker")
    expect(phone.locator("#alerts")).to_be_empty()


def test_sos_alerts_until_acknowledged_and_can_be_cancelled(cluster, open_console, save_screenshot):
    geolocation = {"latitude": 46.55832, "longitude": 7.83521, "accuracy": 5}
    phone = open_console(
        cluster.clients["Ridge 1"], PHONE, geolocation=geolocation, permissions=["geolocation"]
    )
    base, air_desk = open_console(cluster.clients["Base"]), open_console(cluster.clients["Air Desk"], PHONE)
    click_link(phone, "SOS")
    expect(phone.locator("#sos-position")).to_contain_text("32T MS 10719 56742")
    phone.get_by_label("What happened?").fill("Rockfall, one rescuer with a broken leg")
    click_button(phone, "Send SOS")
    expect(phone.locator("#alerts")).to_have_text(
        re.compile("^Your SOS reached (Base|Air Desk). Nobody has acknowledged it yet.$")
    )
    air_desk.reload()
    for page in base, air_desk:
        expect(page.locator(".alarm")).to_contain_text("SOS from Ridge 1Rockfall")
        expect(page.locator(".alarm")).to_contain_text("32T MS 10719 56742")
    save_screenshot(air_desk, "phone-alarm")
    base.evaluate("() => { OscillatorNode.prototype.stop = () => { window.hasSounded = true } }")
    click_link(base.locator(".alarm"), "Map")
    base.wait_for_function("() => window.hasSounded")
    expect(base.locator(".leaflet-tooltip", has_text="SOS · Ridge 1").first).to_be_visible()
    click_button(base, "All")
    save_screenshot(base, "laptop-sos")

    click_button(base, "Acknowledge")
    for page in base, air_desk:
        expect(page.locator(".alarm")).to_have_count(0)
    expect(phone.locator("#alerts")).to_have_text("Your SOS was acknowledged by Base.")
    save_screenshot(phone, "phone-sos")

    phone.once("dialog", lambda dialog: dialog.accept())
    click_button(phone, "Cancel SOS")
    click_link(air_desk, "SOS")
    expect(air_desk.locator("article .chip").first).to_have_text("Cancelled")
