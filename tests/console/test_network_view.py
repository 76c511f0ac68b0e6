"""The Network view and `status --explain`, against a cluster of node processes."""

import pytest
from playwright.sync_api import expect
from support.browser import LAPTOP, PHONE
from support.processes import run_command

from ridgemesh.node.config import TcpAddress
from ridgemesh.node.health import GATEWAY_INTERVAL_S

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
