"""A position from the browser is neither older nor other than the page claims."""

import sys
import time

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link
from support.processes import RUN_WITH_CLOCK_ERROR, start_process, wait_until

pytestmark = pytest.mark.browser


def set_browser_latitude(page, latitude):
    page.context.grant_permissions(["geolocation"])
    page.context.set_geolocation({"latitude": latitude, "longitude": 7.8, "accuracy": 5})


@pytest.mark.parametrize("is_form_closed", [True, False])
def test_marker_has_a_fix_from_after_the_tap(start_node, open_console, is_form_closed):
    page = open_console(start_node("Team 1")[1])
    page.evaluate("""() => {  // Like a phone in a pocket, a watch reports no later movement.
        const { geolocation } = navigator;
        geolocation.watchPosition = (...values) => (geolocation.getCurrentPosition(...values), 1);
    }""")
    for latitude in 46.5, 46.501:
        set_browser_latitude(page, latitude)
        for name in () if page.locator(".marker-form").count() else ("Messages", "Base", "Send a marker"):
            click_link(page, name)
        page.get_by_label("Coordinates").fill("1, 1")
        expect(page.locator("#marker-hint")).to_have_text("1.00000, 1.00000")
        click_button(page, "My position")
        expect(page.locator("#marker-hint")).to_contain_text("46.")
        assert float(page.inner_text("#marker-hint").split(",")[0]) == pytest.approx(latitude, abs=1e-4)
        if is_form_closed:
            click_button(page, "Cancel")
            expect(page.locator(".marker-form")).to_have_count(0)


def report_position(client, age_s):
    client.send_message(
        {"to": "Base", "location": {"lat": 46.1, "lon": 7.1}, "fix_time_s": time.time() - age_s}
    )


def test_sos_has_the_browser_fix_if_its_view_opens_without_the_node(start_node, open_console):
    _, client = start_node("Team 1")
    report_position(client, age_s=86_400)
    page = open_console(client, PHONE)
    set_browser_latitude(page, 46.5)
    expect(page.get_by_role("link", name="Not delivered")).to_be_visible()
    page.route("**/api/v1/**", lambda route: route.abort())
    expect(page.locator("#link-state")).to_have_text("Node not responding")
    click_link(page, "SOS")
    expect(page.locator("#sos-position")).to_contain_text("from this browser")
    click_button(page, "Send SOS")
    page.unroute_all()
    assert wait_until(client.list_sos_alerts)[0]["location"]["lat"] == pytest.approx(46.5)


def open_sos_view(open_console, client):
    page = open_console(client, PHONE)
    set_browser_latitude(page, 46.5)
    click_link(page, "SOS")
    expect(page.locator("#sos-position")).to_contain_text("from this browser")
    return page


@pytest.mark.parametrize(("is_clock_shared", "is_rebooted"), [(False, False), (True, False), (False, True)])
def test_queued_sos_keeps_its_fix_and_age_across_a_clock_step(
    start_node, open_console, tmp_path, is_clock_shared, is_rebooted
):
    step_s = 7200
    process, client = start_node("Team 1")
    report_position(client, age_s=1800)
    page = open_sos_view(open_console, client)
    process.kill()
    process.wait()
    if is_clock_shared:
        page.clock.set_system_time(time.time() + step_s)
    click_button(page, "Send SOS")
    script = RUN_WITH_CLOCK_ERROR
    if is_rebooted:
        script = (
            f"import ridgemesh.daemon.host as host; host.SystemHost.get_boot_id = lambda _: 'next'{script}"
        )
    with start_process([sys.executable, "-c", script, step_s, "run", tmp_path / "Team 1"]):
        wait_until(client.is_running)
        (alert,) = wait_until(client.list_sos_alerts)
    assert alert["location"]["lat"] == pytest.approx(46.5) and alert["fix_age_s"] < 600


@pytest.mark.parametrize(
    ("node_fix_age_s", "expected_lat"), [(0, 46.1), (200, 46.1), (900, 46.5)], ids=["fresh", "newer", "older"]
)
def test_age_of_a_fix_includes_the_delay_of_its_request(start_node, node_fix_age_s, expected_lat):
    _, client = start_node("Team 1")
    report_position(client, node_fix_age_s)
    daemon = client.get_status()["daemon"]
    fix_age = {"boot_id": daemon["boot_id"], "host_uptime_s": daemon["host_uptime_s"] - 600, "age_s": 1}
    request = {"location": {"lat": 46.5, "lon": 7.8}, "idempotency_key": "key"}
    alert = client.send_sos(request | {"fix_age": fix_age})
    assert alert["location"]["lat"] == pytest.approx(expected_lat)
    assert alert["fix_age_s"] == pytest.approx(min(node_fix_age_s, 600), abs=60)
    assert client.send_sos(request | {"fix_age": fix_age | {"age_s": 2}})["notice_id"] == alert["notice_id"]


@pytest.mark.parametrize(("is_rebooted", "expected_lat"), [(False, 46.5), (True, 46.1)])
def test_sos_has_the_fix_from_before_a_reload_unless_its_age_is_unknown(
    start_node, open_console, is_rebooted, expected_lat
):
    _, client = start_node("Team 1")
    report_position(client, age_s=86_400)
    page = open_sos_view(open_console, client)
    page.add_init_script("navigator.geolocation.watchPosition = () => 1")  # The browser gets no further fix.
    if is_rebooted:
        status = client.get_status()
        status["daemon"]["boot_id"] = "next"
        page.route("**/api/v1/status", lambda route: route.fulfill(json=status))
    page.reload()
    expect(page.locator("#sos-position")).to_contain_text("Position")
    click_button(page, "Send SOS")
    (alert,) = wait_until(lambda: page.wait_for_timeout(10) or client.list_sos_alerts())
    assert alert["location"]["lat"] == pytest.approx(expected_lat)
