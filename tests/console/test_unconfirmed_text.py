"""A text stays in the browser until the node has confirmed it."""

import pytest
from support.browser import click_link
from support.processes import wait_until

pytestmark = pytest.mark.browser


def test_unconfirmed_text_survives_further_typing_and_a_closed_page(start_node, open_console):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    text, routes = page.get_by_label("Message", exact=True), []
    page.route("**/api/v1/outbox", lambda route: routes.append(route))  # The node never gets the request.
    text.press_sequentially("Leave the gully\nThen call me")
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    context, url = page.context, page.url
    page.close()
    page = context.new_page()
    page.goto(url)
    assert "Leave the gully" in page.get_by_label("Message", exact=True).input_value()
