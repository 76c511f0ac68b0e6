"""The Network view and `status --explain`, against a cluster of node processes."""

import pytest
from playwright.sync_api import expect
from support.browser import LAPTOP, PHONE
from support.processes import run_command, wait_until

from ridgemesh.node.config import TcpAddress
from ridgemesh.node.health.report import GATEWAY_INTERVAL_S

pytestmark = pytest.mark.browser


def test_coordinator_console_shows_the_gateway(cluster, open_console, save_screenshot):
    for name, device in ("laptop", LAPTOP), ("phone", PHONE):
        page = open_console(cluster.clients["Base"], device)
        page.get_by_role("link", name="Network").click()
        card = page.locator(".card", has_text="North")
        expect(card).to_contain_text("Handhelds:", timeout=2000 * GATEWAY_INTERVAL_S)
        save_screenshot(page, f"network-{name}")


def test_status_explains_an_address_only_on_a_gateway(cluster):
    def explain_address(node, address):
        result = run_command("status", "--node", cluster.directories[node], "--explain", address)
        return result.stdout + result.stderr

    assert "is_admitted: true" in explain_address("North", "north")
    assert "No handheld has mentioned it" in explain_address("North", "AB" * 16)
    assert "only a gateway" in explain_address("Base", "Ridge 1")


def test_gateway_without_a_modem_is_not_up(start_node, hub_port, open_console):
    _, base = start_node("Base", hub_port)
    start_node("North", hubs=(TcpAddress("127.0.0.1", hub_port),))
    for device in LAPTOP, PHONE:
        page = open_console(base, device)
        page.get_by_role("link", name="Network").click()
        expect(page.locator(".card", has_text="North").locator(".chip")).to_have_text("No radio")


def test_gateway_without_a_modem_raises_a_banner_in_another_view(start_node, hub_port, open_console):
    _, base = start_node("Base", hub_port)
    start_node("North", hubs=(TcpAddress("127.0.0.1", hub_port),))
    banner = open_console(base).locator("#warnings .banner", has_text="Network fault")
    expect(banner).to_contain_text("North (no radio)")
    banner.get_by_role("button", name="Dismiss").click()
    expect(banner).to_have_count(0)


def test_trace_draws_a_link_with_its_margin(district, tmp_path, open_console, save_screenshot):
    base = district.start_member("Base")
    district.start_member("Saddle")
    (tmp_path / "Base" / "sites.csv").write_text("name,lat,lon\nnorth,46.56,7.83\nSaddle,46.53,7.9\n")
    wait_until(
        lambda: run_command("network", "--node", tmp_path / "Base", "--trace", "saddle").returncode == 0
    )
    assert (
        "Saddle: up; behind North; links: North ("
        in run_command("network", "--node", tmp_path / "Base").stdout
    )
    for name, device in ("laptop", LAPTOP), ("phone", PHONE):
        page = open_console(base, device)
        page.get_by_role("link", name="Network").click()
        page.get_by_label("Find or trace a radio").fill("North")
        page.get_by_role("button", name="Trace").click()
        expect(page.locator(".card", has_text="Trace to North")).to_contain_text("Answered")
        expect(page.locator(".card", has_text="Trace to Saddle")).to_contain_text("North → Saddle (")
        expect(page.locator("#map .radio-link")).to_have_count(1)
        expect(page.locator("#map .leaflet-tooltip", has_text=" dB")).to_be_visible()
        save_screenshot(page, f"network-map-{name}")


def test_card_shows_the_frequency_and_the_load_of_a_cell(cluster, open_console):
    cell = {"mode": "cell", "frequency": 5, "utilization": 0.84, "planned_utilization": 0.9}

    def add_cells(route):
        health = route.fetch().json()
        routers = [router | {"cell": cell | {"advice": "add_relay"}} for router in health["routers"]]
        route.fulfill(json=health | {"routers": routers})

    page = open_console(cluster.clients["Base"])
    page.route("**/health", add_cells)
    page.get_by_role("link", name="Network").click()
    expect(page.locator(".card", has_text="North")).to_contain_text(
        "Cell on frequency 5 · 84% busy · 90% at the planned peak · another relay among its handhelds"
    )
    page.unroute_all(behavior="ignoreErrors")


def test_overloaded_router_raises_a_banner_with_its_remedy(cluster, open_console):
    def add_overload(route):
        health = route.fetch().json()
        report = {"overload_percent": 60, "handheld_count": 90, "age_s": 0, "uptime_s": 0}
        fields = {"state": "congested", "remedy": {"action": "add_uplink", "call_sign": "Saddle"}}
        routers = [router | fields | {"report": report} for router in health["routers"]]
        route.fulfill(json=health | {"routers": routers})

    page = open_console(cluster.clients["Base"])
    page.route("**/health", add_overload)
    page.get_by_role("link", name="Network").click()
    card, banner = page.locator(".card", has_text="North"), page.locator("#warnings .banner", has_text="slow")
    expect(card).to_contain_text("Overloaded 60% of the time. Give Saddle an uplink.")
    expect(banner).to_contain_text("The radio is overloaded, so messages are slow. Give Saddle an uplink.")
    page.unroute_all(behavior="ignoreErrors")
