"""A cluster of node processes on the modelled radio, and Chromium pages signed in to its consoles."""

from contextlib import ExitStack
from unittest.mock import patch

import pytest
from playwright.sync_api import expect
from support.browser import LAPTOP, LISTEN_HOST, PHONE, launch_chromium
from support.commands import run_hub
from support.processes import (
    TIMEOUT_S,
    bind_socket,
    provision_member,
    reserve_port,
    start_command,
    wait_until,
)
from support.threaded_cluster import open_threaded_cluster

from ridgemesh.crypto.roster import create_member
from ridgemesh.daemon.client import NodeClient
from ridgemesh.node.config import TcpAddress

TEAMS = {"Ridge 1": "Ridge", "Ridge 2": "Ridge", "Gully 1": "Gully", "Dog 1": "Dog unit"}
UNREACHABLE_CALL_SIGN = "Ridge 2"
ROLES = dict.fromkeys(TEAMS, "handheld") | {
    "North": "gateway",
    "Base": "coordinator",
    "Air Desk": "coordinator",
}

expect.set_options(timeout=2000 * TIMEOUT_S)


def create_team_member(*arguments, call_sign):
    return create_member(*arguments, call_sign, TEAMS.get(call_sign, ""))


@pytest.fixture(scope="session")
def cluster():
    links = [(name, "North", 25, 0) for name in TEAMS if name != UNREACHABLE_CALL_SIGN]
    with ExitStack() as resources:
        # Scenarios have no teams.
        with patch("ridgemesh.testbed.scenario.district.create_member", create_team_member):
            cluster, _ = resources.enter_context(open_threaded_cluster(ROLES, links))
        yield cluster


@pytest.fixture(params=[PHONE, LAPTOP], ids=["phone", "laptop"])
def device(request):
    return request.param


@pytest.fixture
def hub_port():
    with run_hub() as address:
        yield int(address.rpartition(":")[2])


@pytest.fixture
def start_node(tmp_path):
    """Yield a function that runs a member in `tmp_path / call_sign` and returns its process and client.

    Without `port`, its hub or modem refuses connections.
    """
    with ExitStack() as resources:

        def start_process(call_sign, port=None, **settings):
            directory = tmp_path / call_sign
            if not directory.exists():
                port = port or resources.enter_context(bind_socket()).getsockname()[1]
                provision_member(directory, call_sign, port, **settings)
            process, client = resources.enter_context(start_command("run", directory)), NodeClient(directory)
            wait_until(client.is_running)
            return process, client

        yield start_process


class ScenarioDistrict:
    """A running hub, radio channel and gateway. A handheld's console is opened at its `console.listen`."""

    def __init__(self, start_node, resources, hub_port):
        self.processes = {}
        self._start_node, self._resources, self._hub_port = start_node, resources, hub_port
        self._modem_port = resources.enter_context(reserve_port())
        self.channel = resources.enter_context(
            start_command("channel", "--listen", f"127.0.0.1:{self._modem_port}")
        )
        start_node("North", self._modem_port, hubs=(TcpAddress("127.0.0.1", hub_port),))

    def start_member(self, call_sign, **settings):
        port = self._modem_port if call_sign == "Saddle" else self._hub_port
        if call_sign == "Team 1":
            port = self._modem_port
            settings["listen"] = TcpAddress("127.0.0.1", self._resources.enter_context(reserve_port()))
        self.processes[call_sign], client = self._start_node(call_sign, port, **settings)
        return client

    def stop_member(self, call_sign):
        self.processes[call_sign].kill()
        self.processes[call_sign].wait()


@pytest.fixture
def district(start_node, hub_port):
    with ExitStack() as resources:
        yield ScenarioDistrict(start_node, resources, hub_port)


@pytest.fixture(scope="session")
def browser():
    with launch_chromium() as browser:
        yield browser


@pytest.fixture
def open_console(browser):
    """Yield a function that opens a client's console. A script error or policy violation fails the test."""
    errors = []
    with ExitStack() as pages:

        def open_page(client, device=LAPTOP, **options):
            page = pages.enter_context(browser.new_context(**device, **options)).new_page()
            page.set_default_timeout(2000 * TIMEOUT_S)
            page.on("pageerror", lambda error: errors.append(error.stack))
            page.on(
                "console", lambda entry: "Content Security Policy" in entry.text and errors.append(entry.text)
            )
            local_url, *listen_urls = client.list_console_urls()
            page.goto(listen_urls[0].replace("127.0.0.1", LISTEN_HOST) if listen_urls else local_url)
            return page

        yield open_page
    assert errors == []


@pytest.fixture
def save_screenshot(tmp_path_factory):
    """Return a function that checks a page for horizontal overflow and saves it in pytest's --basetemp."""

    def save_page(page, name):
        containers = page.locator("html, main, #banners, .scroll")
        assert containers.evaluate_all("elements => elements.every(e => e.scrollWidth <= e.clientWidth)")
        page.screenshot(
            path=tmp_path_factory.getbasetemp() / f"{name}.png", animations="disabled", caret="initial"
        )

    return save_page
