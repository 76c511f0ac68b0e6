"""An old fix and a long outbox give no wrong answer."""

import time

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link
from support.processes import wait_until

pytestmark = pytest.mark.browser


@pytest.mark.parametrize(
    ("node_fix_age_s", "expected_lat", "expected_age_s"), [(86_400, 46.5, 600), (300, 46.1, 300)]
)
def test_sos_has_the_newer_of_two_old_fixes(
    start_node, open_console, node_fix_age_s, expected_lat, expected_age_s
):
    _, client = start_node("Team 1")
    report = {"to": "Base", "location": {"lat": 46.1, "lon": 7.1}}
    client.send_message(report | {"fix_time_s": time.time() - node_fix_age_s})
    page = open_console(client, PHONE)
    page.evaluate("""() => {
        navigator.geolocation.watchPosition = (saveFix) => {
            const coords = { latitude: 46.5, longitude: 7.8, accuracy: 5 };
            navigator.geolocation.watchPosition = () => 1;
            saveFix({ coords, timestamp: Date.now() - 600_000 });
            return 1;
        };
    }""")
    for _ in range(2):  # The second view gets no callback.
        click_link(page, "Teams")
        expect(page.locator("#sos-position")).to_have_count(0)
        click_link(page, "SOS")
        expect(page.locator("#sos-position")).to_contain_text("Position")
    click_button(page, "Send SOS")
    wait_until(client.list_sos_alerts)
    (alert,) = client.list_sos_alerts()
    assert alert["location"]["lat"] == pytest.approx(expected_lat)
    assert alert["fix_age_s"] == pytest.approx(expected_age_s, abs=60)


def test_failed_text_is_listed_despite_200_newer_failed_reports(start_node, open_console):
    _, client = start_node("Team 1")
    client.send_message({"to": "Base", "text": "Leave the gully", "expiry_s": 1})
    for _ in range(200):
        report = {"to": "Base", "location": {"lat": 46.1, "lon": 7.1}, "fix_time_s": time.time()}
        client.send_message(report | {"expiry_s": 1})
    wait_until(lambda: not client.list_outbox(1, "pending"))
    page = open_console(client)
    assert "1 failed" in page.get_by_role("link", name="Not delivered").inner_text()


def test_sos_with_an_old_fix_gets_a_newer_one_from_the_node(start_node):
    _, client = start_node("Team 1")
    client.send_message({"to": "Base", "location": {"lat": 46.1, "lon": 7.1}, "fix_time_s": time.time()})
    alert = client.send_sos({"location": {"lat": 46.5, "lon": 7.8}, "fix_time_s": time.time() - 600})
    assert alert["location"]["lat"] == pytest.approx(46.1)
