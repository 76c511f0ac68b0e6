"""The header and the banners tell the truth about the node and its messages."""

import hmac
import time

import pytest
from playwright.sync_api import expect
from support.browser import click_button, click_link, send_text
from support.inboxes import add_inbox_messages
from support.processes import bind_socket

from ridgemesh.daemon.devices.kiss import encode_kiss_frame
from ridgemesh.messaging.model import Notice, NoticeKind
from ridgemesh.radio.wire.frame import TAG_BYTES

pytestmark = pytest.mark.browser


def test_open_page_shows_an_sos_after_its_node_restarts(start_node, open_console, device, tmp_path):
    process, client = start_node("Base")
    page = open_console(client, device)
    expect(page.locator("#link-state")).to_have_text("No hub")
    process.terminate()
    process.wait()
    expect(page.locator("#link-state")).to_have_text("Node not responding")
    add_inbox_messages(tmp_path / "Base", [("Team 1", time.time(), Notice(NoticeKind.SOS))])
    start_node("Base")
    expect(page.locator(".alarm")).to_contain_text("SOS from Team 1")
    expect(page.locator("#link-state")).to_have_text("No hub")


def test_text_is_not_transmitting_without_a_radio(district, open_console, device):
    page = open_console(district.start_member("Team 1"), device)
    expect(page.locator("#link-state")).to_have_text("Connected")
    district.channel.kill()
    expect(page.locator("#link-state")).to_have_text("No radio")
    click_link(page, "Base")
    send_text(page, "Radio check")
    expect(page.locator(".message")).to_contain_text("PendingThe radio is not connected", timeout=15_000)


def test_frame_of_the_previous_radio_protocol_raises_a_banner(start_node, open_console, device):
    solicitation = bytes.fromhex("0001000070f2d607")  # As of protocol version 2.
    key = hmac.digest(bytes(range(32)), b"ridgemesh radio frame 2", "sha256")
    frame = solicitation + hmac.digest(key, b"\0" + solicitation, "sha256")[:TAG_BYTES]
    with bind_socket() as modem:
        modem.listen()
        page = open_console(start_node("Team 1", modem.getsockname()[1])[1], device)
        with modem.accept()[0] as connection:
            expect(page.locator("#link-state")).to_have_text("No gateway")
            expect(page.locator("#warnings")).not_to_contain_text("another release")
            connection.sendall(encode_kiss_frame(0, frame))
            expect(page.locator("#warnings")).to_contain_text("another release")
            click_button(page, "Dismiss")
            expect(page.locator("#warnings")).not_to_contain_text("another release")


def test_cancellation_that_has_not_left_is_shown_as_undelivered(
    start_node, open_console, device, save_screenshot
):
    page = open_console(start_node("Team 1")[1], device)
    click_link(page, "SOS")
    click_button(page, "Send SOS")
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Cancel SOS")
    expect(page.locator("#alerts")).to_have_text("Your SOS cancellation has not reached command yet.")
    expect(page.locator("article .chip").first).to_have_text("Cancellation not delivered")
    save_screenshot(page, f"cancellation-{page.viewport_size['width']}")


def test_acknowledgement_is_undelivered_until_the_sender_returns(start_node, hub_port, open_console, device):
    page = open_console(start_node("Base", hub_port)[1], device)
    process, sender = start_node("Air Desk", hub_port)
    sender.send_sos({})
    click_link(page, "SOS")
    expect(page.locator(".alarm")).to_be_visible()
    process.kill()
    process.wait()
    click_button(page, "Acknowledge")
    expect(page.locator("#alerts")).to_have_text("The SOS acknowledgement has not reached Air Desk yet.")
    expect(page.locator("article .chip").first).to_have_text("Sender not told yet")
    start_node("Air Desk")
    expect(page.locator("article .chip")).to_have_text(["Acknowledged", "Delivered"])
    expect(page.locator("#alerts")).to_be_empty()


@pytest.mark.parametrize(
    ("counter_name", "expected_text"),
    [("database_recoveries", "may be missing"), ("refused_outsider_messages", "outsiders were refused")],
)
def test_storage_counter_in_the_status_shows_a_dismissible_warning(
    start_node, open_console, counter_name, expected_text
):
    def set_counter(route):
        status = client.get_status()
        assert status["messages"][counter_name] == 0
        status["messages"][counter_name] = 1
        route.fulfill(json=status)

    _, client = start_node("Base")
    page = open_console(client)
    page.route("**/api/v1/status", set_counter)
    expect(page.locator("#warnings")).to_contain_text(expected_text)
    click_button(page, "Dismiss")
    expect(page.locator("#warnings")).to_be_empty()
