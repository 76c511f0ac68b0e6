"""A click that was aimed at one SOS or call-out acts on no other that has just taken its position."""

import time

import pytest
from playwright.sync_api import expect
from support.browser import click_link
from support.inboxes import add_inbox_messages

from ridgemesh.messaging.model import Notice, NoticeKind

pytestmark = pytest.mark.browser

# At the next change of `container`, click its first button, and return whether that started the action.
CLICK_AFTER_CHANGE = """([container, button]) => {
  window.isClickAccepted = new Promise((resolve) => new MutationObserver((_, observer) => {
    observer.disconnect();
    const element = document.querySelector(`${container} ${button}`);
    element.click();
    resolve(element.disabled);
  }).observe(document.querySelector(container), { childList: true }));
}"""


@pytest.mark.parametrize(
    ("kind", "count", "container", "button"),
    [
        (NoticeKind.SOS, 8, "#alerts", ".banner > button"),
        (NoticeKind.SOS, 2, "main .page > .stack:last-child", ".wrap > button"),
        (NoticeKind.CALLOUT, 1, "#alerts", ".answers button"),
    ],
    ids=["scrolled_banners", "cards", "callout"],
)
def test_click_is_ignored_when_a_new_item_displaces_its_target(
    start_node, open_console, tmp_path, kind, count, container, button
):
    _, client = start_node("Base")
    messages = [
        ("Air Desk", time.time(), Notice(kind, bytes([index]) * 6, "Help")) for index in range(count + 1)
    ]
    add_inbox_messages(tmp_path / "Base", messages[:-1])
    page = open_console(client)
    click_link(page.locator("nav"), "SOS")
    expect(page.locator(f"{container} > *")).to_have_count(count)
    page.evaluate("document.querySelector('#banners').scrollTop = 1000")
    page.evaluate(CLICK_AFTER_CHANGE, [container, button])
    add_inbox_messages(tmp_path / "Base", messages[-1:])
    assert page.evaluate("window.isClickAccepted") is False
    page.wait_for_timeout(800)  # REACTION_TIME_MS
    with page.expect_request(lambda request: request.method == "POST"):
        page.locator(f"{container} {button}").first.click()
