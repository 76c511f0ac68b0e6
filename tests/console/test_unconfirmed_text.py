"""A text stays in the browser until the node has confirmed it."""

import pytest
from playwright.sync_api import expect
from support.browser import click_button, click_link, drop_responses, send_text
from support.processes import wait_until

pytestmark = pytest.mark.browser


def test_unconfirmed_text_survives_further_typing_and_a_closed_page(start_node, open_console):
    page = open_console(client := start_node("Base")[1])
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
    note = page.locator("#draft-note")  # Closing a page can release the request that it held.
    wait_until(lambda: ("was sent" if list_texts(client) else "has not been sent") in note.text_content())


def test_text_without_a_response_is_marked_as_sent_once_the_node_shows_it(start_node, open_console):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    drop_responses(page, "outbox")
    send_text(page, "Leave the gully")
    expect(page.locator("#draft-note")).to_contain_text("was sent after all")


def type_during_request(page, keys):
    """Send "First", hold its request, and press `keys`. Return the text box and the held route."""
    click_link(page, "Team 1")
    text, routes = page.get_by_label("Message", exact=True), []
    page.route("**/api/v1/outbox", lambda route: route.continue_() if routes else routes.append(route))
    text.press_sequentially(f"First\n{keys}")
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    return text, routes[0]


def list_texts(client):
    return [message["text"] for message in client.list_outbox()]


def test_texts_that_are_entered_during_a_request_are_sent_in_order(start_node, open_console):
    _, client = start_node("Base")
    page = open_console(client)
    text, route = type_during_request(page, "Second\nThird\n")
    assert text.input_value() == ""
    for _ in range(2):
        page.wait_for_event("requestfinished", lambda request: "/outbox?" in request.url)
    route.continue_()
    expect(text).to_have_attribute("placeholder", "Message")
    assert list_texts(client) == ["First", "Second", "Third"]


def test_text_does_not_wait_for_the_second_copy_of_the_previous_one(start_node, open_console):
    _, client = start_node("Base")
    page = open_console(client)
    text, route = type_during_request(page, "Second\n")
    assert text.input_value() == ""
    response = route.fetch()
    expect(text).to_have_attribute("placeholder", "Sending 1…")
    assert list_texts(client) == ["First", "Second"]
    route.fulfill(response=response)


@pytest.mark.parametrize("keys", ["Second", "Second\n"], ids=["typed", "entered"])
@pytest.mark.parametrize("fault", ["lost_request", "lost_response", "lost_response_and_reload", "reload"])
def test_returned_text_is_sent_once_despite_further_typing(start_node, open_console, keys, fault):
    _, client = start_node("Base")
    page = open_console(client)
    page.route("**/api/v1/outbox?*", lambda route: route.abort())  # The page cannot learn the outcome.
    text, route = type_during_request(page, keys)
    if fault != "lost_request":
        route.fetch()
    if "lost" in fault:
        route.abort()
        click_button(page, "Close")
    if "reload" in fault:
        page.reload()
    expect(text).to_have_value(f"First\n{keys}")
    text.fill("First\nSecond, edited")
    click_button(page, "Send")
    expect(page.locator(".message", has_text="edited")).to_be_visible()
    assert list_texts(client) == ["First", "Second, edited"]


@pytest.mark.parametrize(
    ("prefix", "suffix"), [("", ""), ("Do ", ""), ("Do ", " the bridge")], ids=["empty", "end", "middle"]
)
def test_failure_does_not_change_the_text_that_is_being_typed(start_node, open_console, prefix, suffix):
    _, client = start_node("Base")
    page = open_console(client)
    text, route = type_during_request(page, prefix + suffix)
    for _ in suffix:
        page.keyboard.press("ArrowLeft")
    route.abort()
    expect(page.get_by_role("dialog")).to_contain_text("No connection")
    page.keyboard.type("not cross")
    assert text.input_value() == f"First\n{prefix}not cross{suffix}"
    page.keyboard.press("Enter")
    expect(text).to_have_attribute("placeholder", "Message")
    assert list_texts(client) == ["First", f"{prefix}not cross{suffix}"]
    page.keyboard.press("Escape")
    expect(page.get_by_role("dialog")).to_be_hidden()


def test_repeated_text_is_not_overtaken(start_node, open_console):
    _, client = start_node("Base")
    client.send_message({"to": "Team 1", "text": "First"})
    page = open_console(client)
    text, route = type_during_request(page, "Stop\n")
    for _ in range(2):
        page.wait_for_event("requestfinished", lambda request: "/outbox" in request.url)
        assert list_texts(client) == ["First"]
    route.continue_()
    expect(text).to_have_attribute("placeholder", "Message")
    assert list_texts(client) == ["First", "First", "Stop"]


@pytest.mark.parametrize(
    ("is_saved", "keys", "expected_messages"),
    [
        (False, "", [("First", True)]),
        (False, "Second\n", [("First", True), ("Second", True)]),
        (True, "", [("First", False), ("First", True)]),
        (True, "Second", [("First", False), ("Second", True)]),
    ],
    ids=["lost", "lost_with_next_text", "saved", "saved_with_next_text"],
)
def test_returned_text_is_sent_with_the_options_that_the_form_shows(
    start_node, open_console, is_saved, keys, expected_messages
):
    _, client = start_node("Base")
    page = open_console(client)
    text, route = type_during_request(page, "")
    click_button(page, "Options")
    page.get_by_label("Emergency").check()
    text.press_sequentially(keys)
    if is_saved:
        route.fetch()
    route.abort()
    click_button(page, "Close")
    expect(page.get_by_label("Emergency")).to_be_checked()
    click_button(page, "Send")
    expect(text).to_have_attribute("placeholder", "Message")
    assert text.input_value() == ""
    assert [(item["text"], item["is_emergency"]) for item in client.list_outbox()] == expected_messages


def test_options_of_a_text_that_returns_to_a_reopened_view_are_visible(start_node, open_console):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    click_button(page, "Options")
    page.get_by_label("Emergency").check()
    text, route = type_during_request(page, "")
    click_link(page, "Teams")
    expect(text).to_have_count(0)
    for name in "Messages", "Team 1":
        click_link(page, name)
    expect(text).to_have_attribute("placeholder", "Sending 1…")
    route.abort()
    click_button(page, "Close")
    assert page.get_by_label("Emergency").is_checked() and page.get_by_label("Emergency").is_visible()


@pytest.mark.parametrize("is_returned", [False, True], ids=["sending", "returned"])
def test_typing_in_another_tab_does_not_erase_an_unconfirmed_text(start_node, open_console, is_returned):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    other_page = page.context.new_page()
    other_page.goto(page.url)
    other_text = other_page.get_by_label("Message", exact=True)
    expect(other_text).to_be_visible()
    _, route = type_during_request(page, "")
    if is_returned:
        route.abort()
        click_button(page, "Close")
    wait_until(lambda: other_page.evaluate("JSON.stringify(localStorage).includes('submittedKey')"))
    page.close()
    other_text.fill("Second")
    other_page.reload()
    assert other_text.input_value() == "First\nSecond"
    other_text.fill("Third")
    other_page.reload()
    assert other_text.input_value() == "Third"


def test_texts_return_in_the_order_in_which_they_were_sent(start_node, open_console):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    text, routes = page.get_by_label("Message", exact=True), []
    page.route("**/api/v1/outbox", lambda route: routes.append(route))
    text.press_sequentially("First\nSecond\n")
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    routes[0].fetch()
    wait_until(lambda: page.wait_for_timeout(10) or len(routes) == 2)
    routes[1].abort()
    expect(text).to_have_attribute("placeholder", "Sending 1…")
    routes[0].abort()
    expect(text).to_have_attribute("placeholder", "Message")
    assert text.input_value() == "First\nSecond\n"


def test_saved_texts_with_different_options_are_not_repeated(start_node, open_console):
    _, client = start_node("Base")
    page = open_console(client)
    click_link(page, "Team 1")
    text, routes = page.get_by_label("Message", exact=True), []
    page.route("**/api/v1/outbox", lambda route: routes.append(route), times=2)
    click_button(page, "Options")
    page.get_by_label("Expiry").select_option("86400")
    text.press_sequentially("First\n")
    click_button(page, "Options")
    page.get_by_label("Emergency").check()
    text.press_sequentially("Second\n")
    for index in range(2):
        wait_until(lambda index=index: page.wait_for_timeout(10) or len(routes) > index)
        routes[index].fetch()
    page.reload()
    expect(text).to_have_value("First\nSecond\n")
    click_button(page, "Send")
    expect(text).to_have_attribute("placeholder", "Message")
    assert text.input_value() == "" and list_texts(client) == ["First", "Second"]
