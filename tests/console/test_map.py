"""Selection, the viewport and search on the map."""

import time

import pytest
from playwright.sync_api import expect
from support.browser import click_button, click_link
from support.inboxes import add_inbox_messages
from support.processes import create_identity

from ridgemesh.messaging.model import Location

pytestmark = pytest.mark.browser


@pytest.fixture
def open_map(start_node, open_console, device, tmp_path):
    """Return a function that opens Base's map with a fix for each (call sign, age, latitude)."""

    def open_page(*fixes):
        _, client = start_node("Base")
        messages = [(name, time.time() - age_s, Location(lat, 7.83521)) for name, age_s, lat in fixes]
        add_inbox_messages(tmp_path / "Base", messages)
        page = open_console(client, device, permissions=["clipboard-read"])
        click_link(page, "Map")
        expect(page.locator("a.row .chip")).to_have_count(len(fixes))
        return page

    return open_page


def test_labelled_dot_selects_its_member_and_counts_those_beneath(open_map, save_screenshot):
    page = open_map(("Air Desk", 0, 46.55832), ("Team 1", 0, 46.55859))  # 30 m apart.

    def click_labelled_dot():
        box = page.evaluate("document.querySelector('.leaflet-tooltip').getBoundingClientRect()")
        page.mouse.click(box["x"] - 16, box["y"] + box["height"] / 2)

    expect(page.locator(".leaflet-tooltip")).to_have_text(["Air Desk · just now · +1 more"])
    click_labelled_dot()
    expect(page.locator("a.row[aria-current=true]")).to_contain_text("Air Desk")
    save_screenshot(page, f"cluster-{page.viewport_size['width']}")
    click_button(page, "Copy")
    assert page.evaluate("navigator.clipboard.readText()") == "32T MS 10719 56742"
    click_labelled_dot()
    expect(page.locator(".leaflet-tooltip").first).to_have_text("Air Desk · just now")


def test_double_click_selects_the_clicked_row(open_map):
    page = open_map(("Air Desk", 0, 46.55), ("Team 1", 0, 46.56))
    page.locator("a.row", has_text="Team 1").hover()
    for click_count in 1, 2:
        page.mouse.down(click_count=click_count)
        page.mouse.up(click_count=click_count)
        expect(page.locator("a.row[aria-current=true]")).to_contain_text("Team 1")
    assert page.evaluate("location.hash") == f"#map/{create_identity('Team 1').address.hex()}"


def test_overview_omits_an_old_fix_and_a_chosen_zoom_is_kept(open_map):
    page = open_map(("Air Desk", 10 * 86_400, 40), ("Team 1", 0, 46.56))
    scale = page.locator(".leaflet-control-scale-line").first
    expect(scale).to_have_text("300 m")
    click_button(page, "Zoom in")
    expect(scale).to_have_text("100 m")
    click_link(page, "Teams")
    click_link(page, "Map")
    expect(page.locator("a.row")).to_have_count(2)
    expect(scale).to_have_text("100 m")


def test_search_matches_teams_and_ignores_accents(cluster, open_console, device):
    page = open_console(cluster.clients["Air Desk"], device)
    page.get_by_role("searchbox").fill("dög únit")
    expect(page.locator("a.row strong")).to_have_text(["Dog 1"])
