"""A canyon on real processes: what the sender, the carrier and command see."""

import pytest
from playwright.sync_api import expect
from support.browser import LAPTOP, PHONE, click_button, click_link
from support.threaded_cluster import open_threaded_cluster

from ridgemesh.testbed.sim.medium import RadioLink

pytestmark = pytest.mark.browser

ROLES = {"Bravo 1": "handheld", "Bravo 3": "handheld", "North": "gateway", "Base": "coordinator"}
RADIO_TIMEOUT_MS = 180_000


def test_sos_is_carried_and_then_forwarded_from_a_canyon(open_console, save_screenshot):
    with open_threaded_cluster(ROLES, [("Bravo 1", "Bravo 3", 20, 0)]) as (cluster, loop):
        injured, runner = (open_console(cluster.clients[name], PHONE) for name in ("Bravo 1", "Bravo 3"))
        base = open_console(cluster.clients["Base"], LAPTOP)
        click_link(injured, "SOS")
        click_button(injured, "Send SOS")
        expect(injured.locator("#alerts")).to_contain_text(
            "It is carried by Bravo 3.", timeout=RADIO_TIMEOUT_MS
        )
        expect(injured.locator("main")).to_contain_text("Carried by Bravo 3; it has not arrived yet")
        expect(runner.locator("#warnings")).to_contain_text("from Bravo 1. Command has not received it yet.")
        expect(base.locator(".alarm")).to_have_count(0)
        save_screenshot(injured, "canyon-carried")
        save_screenshot(runner, "canyon-carrier")

        rim_links = [RadioLink("Bravo 3", name, 20, 0) for name in ("Bravo 1", "North")]
        loop.call_soon_threadsafe(cluster.runner.medium.set_links, "Bravo 3", rim_links)
        expect(base.locator(".alarm")).to_contain_text("SOS from Bravo 1", timeout=RADIO_TIMEOUT_MS)
        expect(injured.locator("#alerts")).to_contain_text("Your SOS reached Base", timeout=RADIO_TIMEOUT_MS)
        expect(runner.locator("#warnings")).not_to_contain_text("Command has not received")
        expect(injured.locator("#link-state")).to_have_text("Through Bravo 3")
        click_link(base, "Teams")
        expect(base.locator("main")).to_contain_text(
            "Bravo 1: Reached only through Bravo 3", timeout=RADIO_TIMEOUT_MS
        )
        click_button(base, "Acknowledge")
        expect(injured.locator("#alerts")).to_contain_text("acknowledged by Base", timeout=RADIO_TIMEOUT_MS)
        save_screenshot(base, "canyon-command")
