"""A phone as a handheld's screen and GPS receiver, over HTTPS."""

import time
from random import Random

import pytest
from playwright.sync_api import expect
from support.browser import LISTEN_HOST, PHONE, click_button, click_link
from support.processes import provision_member, reserve_port, wait_until

from ridgemesh.crypto.identity import generate_identity
from ridgemesh.node.config import TcpAddress
from ridgemesh.node.files import write_private_file
from ridgemesh.provisioning.console_certificates import ConsoleAuthority

pytestmark = pytest.mark.browser


@pytest.fixture
def phone(start_node, open_console, tmp_path):
    """Yield a page on the handheld's HTTPS address, and the handheld's client."""
    with reserve_port() as port, reserve_port() as closed_port:
        settings = {"https_listen": TcpAddress("127.0.0.1", port), "report_interval_s": 1}
        directory = provision_member(tmp_path / "Team 1", "Team 1", closed_port, report_to="Base", **settings)
        certificate = ConsoleAuthority(generate_identity(Random(1))).issue_certificate(bytes(16))
        write_private_file(directory / "console.pem", certificate)
        _, client = start_node("Team 1")
        page = open_console(client, PHONE, ignore_https_errors=True)
        page.goto(f"https://{LISTEN_HOST}:{port}/#{client.list_console_urls()[0].partition('#')[2]}")
        yield page, client


def list_reported_latitudes(client):
    return [message["location"]["lat"] for message in client.list_outbox() if "notice" not in message]


def test_phone_feeds_reports_and_a_later_sos_only_after_its_user_agrees(phone, save_screenshot):
    page, client = phone
    page.context.grant_permissions(["geolocation"])
    page.context.set_geolocation({"latitude": 46.5, "longitude": 7.8, "accuracy": 5})
    click_link(page, "SOS")
    expect(page.locator("#sos-position")).to_contain_text("from this browser")
    page.wait_for_timeout(6000)
    assert list_reported_latitudes(client) == []

    click_link(page, "Messages")
    click_button(page, "Use phone GPS")
    expect(page.locator("#share-position")).to_have_text("Phone GPS on")
    save_screenshot(page, "phone-gps")
    page.reload()
    page.context.set_geolocation({"latitude": 46.6, "longitude": 7.8, "accuracy": 5})
    wait_until(lambda: page.wait_for_timeout(100) or 46.6 in list_reported_latitudes(client))
    page.close()
    time.sleep(2)
    alert = client.send_sos({})
    assert alert["location"]["lat"] == 46.6 and 2 <= alert["fix_age_s"] < 120


def test_refused_permission_is_explained(phone):
    page, _ = phone
    page.context.grant_permissions([])
    click_button(page, "Use phone GPS")
    expect(page.locator("#warnings")).to_contain_text("may not use your position")


def test_marker_form_says_that_plain_http_gets_no_position(start_node, open_console):
    with reserve_port() as port:
        page = open_console(start_node("Team 1", listen=TcpAddress("127.0.0.1", port))[1], PHONE)
    for name in "Base", "Send a marker":
        click_link(page, name)
    click_button(page, "My position")
    expect(page.locator("#marker-hint")).to_contain_text("only to the console's HTTPS address")
    expect(page.locator("#share-position")).to_be_hidden()


def test_page_says_when_it_was_stopped(start_node, open_console):
    page = open_console(start_node("Team 1")[1], PHONE)
    expect(page.locator("#call-sign")).to_have_text("Team 1")
    page.evaluate("() => { const getTimeMs = Date.now; Date.now = () => getTimeMs() + 600_000; }")
    expect(page.locator("#warnings")).to_contain_text("stopped for 10 minutes, so the alarm could not sound")
