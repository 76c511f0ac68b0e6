"""The incident's record."""

import subprocess

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link
from support.processes import reserve_port, start_command

pytestmark = pytest.mark.browser


def test_incident_is_opened_searched_downloaded_and_closed_by_another_coordinator(
    start_node, hub_port, open_console, device, save_screenshot
):
    base, air_desk = (start_node(name, hub_port)[1] for name in ("Base", "Air Desk"))
    first, second = open_console(base, device), open_console(air_desk, device)
    click_link(first, "Record")
    click_link(first, "New incident")
    first.get_by_label("Name").fill("Lost hiker, Süd")
    click_button(first, "Open incident")
    expect(first.locator("#timeline .row")).to_have_count(1)
    base.send_message({"to": "Team 1", "text": "Search the <b>gully</b>"})
    base.send_message({"to": "Team 1", "text": "Call me", "is_private": True})
    base.send_marker({"kind": "clue", "text": "Red glove", "location": {"lat": 46.55832, "lon": 7.83521}})
    expect(first.locator("#timeline .row")).to_have_count(3)
    first.get_by_label("Include this coordinator's private messages").check()
    expect(first.locator("#timeline")).to_contain_text("Call me")
    save_screenshot(first, f"timeline-{first.viewport_size['width']}")

    click_link(second, "Record")
    click_link(second, "Lost hiker")
    for label, suffix in ("CSV", "csv"), ("Printable page", "html"):
        expect(second.locator("#timeline .row")).to_have_count(3)
        with second.expect_download() as download:
            click_button(second, label)
        content = download.value.path().read_text()
        assert download.value.suggested_filename.endswith(f".{suffix}")
        assert "Red glove" in content and "Call me" not in content
    second.get_by_role("searchbox").fill("GLOVE")
    expect(second.locator("#timeline .row")).to_have_count(1)
    expect(second.locator("#timeline .row")).to_contain_text("32T MS 10719 56742")
    second.once("dialog", lambda dialog: dialog.accept())
    click_button(second, "Close incident")
    expect(first.locator(".detail .card")).to_contain_text("closed by Air Desk")


@pytest.mark.parametrize("width", [320, 360, 900, 1250])
def test_every_tab_of_a_coordinator_fits(start_node, open_console, width, save_screenshot):
    page = open_console(start_node("Air Desk")[1], {"viewport": {"width": width, "height": 600}})
    expect(page.locator("#link-state")).to_have_text("No hub")
    save_screenshot(page, f"tabs-{width}")
    assert page.locator("nav, nav a, #identity, #call-sign").evaluate_all(
        "elements => elements.every(element => element.scrollWidth <= element.clientWidth)"
    )


def test_closing_an_incident_names_an_sos_that_has_not_ended(start_node, hub_port, open_console):
    base, air_desk = (start_node(name, hub_port)[1] for name in ("Base", "Air Desk"))
    page, questions = open_console(base), []
    click_link(page, "Record")
    click_link(page, "New incident")
    page.get_by_label("Name").fill("Lost hiker")
    click_button(page, "Open incident")
    air_desk.send_sos({})
    expect(page.locator(".alarm")).to_have_count(1)
    page.once("dialog", lambda dialog: (questions.append(dialog.message), dialog.dismiss()))
    click_button(page, "Close incident")
    assert questions == ["The SOS of Air Desk has not ended.\nClose Lost hiker for all coordinators?"]


def test_assignments_from_a_partition_are_shown_as_a_conflict_until_the_team_is_saved(
    start_node, open_console, save_screenshot
):
    with reserve_port() as port:
        base, air_desk = (start_node(name, port)[1] for name in ("Base", "Air Desk"))
        for client, assignment in (air_desk, "East ridge"), (base, "West gully"):
            client.save_team({"name": "Hasty", "members": ["Team 1"], "assignment": assignment})
        with start_command("hub", "--listen", f"127.0.0.1:{port}", stderr=subprocess.DEVNULL):
            page = open_console(base, PHONE)
            click_link(page, "Teams")
            card = page.locator("details", has_text="West gully")
            expect(card).to_contain_text("Not in force, from Air Desk: East ridge")
            expect(card).to_contain_text("Conflicting orders")
            save_screenshot(page, "team-conflict")
            card.locator("summary").click()
            click_link(page, "Change members or assignment")
            click_button(page, "Save and send")
            expect(card).to_be_visible()
            expect(card).not_to_contain_text("Conflicting orders")
