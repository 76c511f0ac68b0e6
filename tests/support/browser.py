"""Starts the Chromium on PATH, with no traffic beyond loopback."""

import shutil
from contextlib import contextmanager

from playwright.sync_api import sync_playwright

PHONE = {"viewport": {"width": 390, "height": 760}, "is_mobile": True, "has_touch": True}
LAPTOP = {"viewport": {"width": 1280, "height": 760}}
LISTEN_HOST = "node.test"  # It maps to loopback, but like an address on Wi-Fi it is no secure context.


@contextmanager
def launch_chromium():
    executable_path = shutil.which("chromium")
    assert executable_path, "chromium is not on PATH; on Debian, run: apt-get install chromium"
    arguments = [
        "--disable-gpu",
        "--disable-quic",
        "--no-proxy-server",
        f"--host-resolver-rules=MAP {LISTEN_HOST} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=executable_path, args=arguments) as browser,
    ):
        yield browser


def click_link(page, name):
    page.get_by_role("link", name=name).first.click()


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).first.click()


def send_text(page, text):
    page.get_by_label("Message", exact=True).fill(text)
    click_button(page, "Send")


def drop_responses(page, path):
    """Drop the response to each POST to `path` after the node has executed it, until `page.unroute_all`."""

    def handle_route(route):
        if route.request.method != "POST":
            return route.fallback()
        route.fetch(url=route.request.url.replace(LISTEN_HOST, "127.0.0.1"))  # Only Chromium maps the name.
        return route.abort()

    page.route(f"**/api/v1/{path}", handle_route)
