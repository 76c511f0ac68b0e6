"""Banners for a revocation and a forked roster, in districts made by the provisioning commands."""

import re
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import pytest
from playwright.sync_api import expect
from support.browser import LAPTOP, PHONE, click_button, click_link
from support.commands import run_directory, run_line
from support.processes import reserve_port, start_command

pytestmark = pytest.mark.browser


@pytest.fixture(autouse=True)
def district(tmp_path, monkeypatch, hub_port):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(
        "call sign,role\nEast,coordinator\nWest,coordinator\nLost,handheld\nNear,handheld\nNorth,gateway\n"
        "Saddle,relay\n"
    )
    with reserve_port() as port, start_command("channel", "--listen", f"127.0.0.1:{port}"):
        run_line(f"provision roster.csv d --hub 127.0.0.1:{hub_port} --modem kiss+tcp://127.0.0.1:{port}")
        yield


def test_handheld_that_is_revoked_over_the_radio_does_not_say_connected(open_console, save_screenshot):
    with run_directory("north"), run_directory("lost") as handheld:
        pages = [open_console(handheld, device) for device in (PHONE, LAPTOP)]
        expect(pages[0].locator("#link-state")).to_have_text("Connected")
        run_line("district revoke d lost")
        run_line("publish d/district.update -n d/nodes/north")
        for page in pages:
            expect(page.locator("#link-state")).to_have_text("Revoked")
            expect(page.locator("#warnings")).to_contain_text("This device was revoked")
        save_screenshot(pages[0], "phone-revoked")


def test_revoked_handheld_refuses_an_sos_and_a_coordinator_closes_its_earlier_one(
    open_console, device, save_screenshot
):
    with run_directory("north"), run_directory("lost") as handheld, run_directory("east") as east:
        phone, page = open_console(handheld, device), open_console(east, device)
        handheld.send_sos({})
        expect(page.locator(".alarm")).to_be_visible()
        run_line("district revoke d lost")
        run_line("publish d/district.update -n d/nodes/north")
        expect(phone.locator("#alerts")).to_have_text("This device is revoked, so your SOS reaches nobody.")
        click_link(phone, "SOS")
        phone.get_by_label("What happened?").fill("Rockfall")
        phone.locator(".sos-button").click()
        expect(phone.get_by_role("dialog")).to_contain_text("Your SOS was not sent. this device is revoked")
        click_link(page, "SOS")
        page.once("dialog", lambda dialog: dialog.accept())
        click_button(page, "Close SOS")
        expect(page.locator("article")).to_contain_text("closed by East")
        expect(page.locator("#alerts")).to_be_empty()
        save_screenshot(page, f"closed-sos-{page.viewport_size['width']}")


@pytest.mark.parametrize(
    ("relay_names", "is_acknowledged"),
    [(["saddle"], True), ([], False), ([], True)],
    ids=["relay", "no relay", "no relay, acknowledged"],
)
def test_sos_without_an_uplink_alerts_a_handheld_in_range(
    open_console, save_screenshot, relay_names, is_acknowledged
):
    with ExitStack() as nodes:
        *_, sender, neighbor = (
            nodes.enter_context(run_directory(name)) for name in (*relay_names, "lost", "near")
        )
        phone, page = open_console(sender, PHONE), open_console(neighbor, PHONE)
        click_link(phone, "SOS")
        click_button(phone, "Send SOS")
        expect(page.locator(".alarm")).to_contain_text("SOS from Lost")
        if is_acknowledged:
            click_button(page, "Acknowledge")
            expect(phone.locator("#alerts .warning")).to_have_text(
                re.compile(
                    r"^Your SOS was acknowledged by Near\. It has not reached command yet\."
                    r"( It is carried by Near\.)?$"  # The copy for a carrier may precede the acknowledgement.
                )
            )
            save_screenshot(phone, "phone-nearby-sos")


def test_revoked_coordinator_says_so(open_console, device):
    with run_directory("east") as east, run_directory("west"), run_directory("north"):
        page = open_console(east, device)
        expect(page.locator("#link-state")).to_have_text("Connected")
        run_line("district revoke d east")
        run_line("publish d/district.update -n d/nodes/west")
        expect(page.locator("#link-state")).to_have_text("Revoked")


def test_expired_guest_does_not_say_connected(open_console, monkeypatch):
    Path("guests.csv").write_text("call sign,role\nGuest,handheld\n")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", Mock(return_value=time.time() - 7200))
        run_line("district add d guests.csv --hours 1")
    with run_directory("guest") as guest:
        page = open_console(guest, PHONE)
        expect(page.locator("#link-state")).to_have_text("Expired")
        expect(page.locator("#warnings")).to_contain_text("Only its SOS and its emergency messages")


def test_forked_roster_is_a_banner(open_console, device):
    run_line("district backup d backup")
    run_line("district revoke d lost")
    run_line("district replace-key backup")
    for name, authority in ("east", "d"), ("west", "backup"):
        with run_directory(name):
            run_line(f"publish {authority}/district.update -n d/nodes/{name}")
    with run_directory("east") as east, run_directory("west"), run_directory("north"):
        page = open_console(east, device)
        expect(page.locator("#warnings")).to_contain_text("two conflicting rosters")
