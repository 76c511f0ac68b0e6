"""Banners for a revocation and a forked roster, in districts made by the provisioning commands."""

from pathlib import Path

import pytest
from playwright.sync_api import expect
from support.browser import LAPTOP, PHONE
from support.commands import run_directory, run_line
from support.processes import reserve_port, start_command

pytestmark = pytest.mark.browser


@pytest.fixture(autouse=True)
def district(tmp_path, monkeypatch, hub_port):
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(
        "call sign,role\nEast,coordinator\nWest,coordinator\nLost,handheld\nNorth,gateway\n"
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
