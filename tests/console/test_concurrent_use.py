"""Several tabs, several coordinators and a slow node lose no input and give no wrong answer."""

import signal
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from playwright.sync_api import expect
from support.browser import PHONE, click_button, click_link, send_text
from support.commands import run_directory, run_line
from support.inboxes import add_inbox_messages
from support.processes import bind_socket, wait_until

pytestmark = pytest.mark.browser

STOP_ORDER = "STOP, avalanche risk, return"


@pytest.fixture
def extra_handheld_count():
    return 0


@pytest.fixture
def start_member(tmp_path, monkeypatch, hub_port, extra_handheld_count):
    """Yield a function that starts a member of a district with three handhelds and no radio channel."""
    monkeypatch.chdir(tmp_path)
    Path("roster.csv").write_text(
        "call sign,role,team\nEast,coordinator,\nWest,coordinator,\nNorth,gateway,\n"
        "Ann,handheld,Ridge\nBen,handheld,Ridge\nCyd,handheld,Ridge\n"
        + "".join(f"H{index},handheld,\n" for index in range(extra_handheld_count))
    )
    with bind_socket() as modem, ExitStack() as nodes:
        modem_url = f"kiss+tcp://127.0.0.1:{modem.getsockname()[1]}"
        run_line(f"provision roster.csv d --hub 127.0.0.1:{hub_port} --modem {modem_url}")
        yield lambda name: nodes.enter_context(run_directory(name))


@contextmanager
def delay_request(page, path):
    """Hold the POST to `path` that the block causes, and complete it at the end of the block."""
    routes = []
    page.route(f"**/api/v1/{path}", lambda route: routes.append(route))
    yield
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    with page.expect_request_finished(lambda request: request.method == "POST"):
        routes[0].continue_()


def open_team_editor(open_console, client):
    client.save_team({"name": "Hasty", "members": ["Ann"], "assignment": "Search the gully"})
    page = open_console(client)
    click_link(page, "Teams")
    page.locator("summary", has_text="Hasty").click()
    click_link(page, "Change members or assignment")
    expect(page.get_by_label("Assignment")).to_have_value("Search the gully")
    return page


def get_team(client):
    """Return the assignment and the member count of the team Hasty."""
    teams = (team for team in client.list_teams() if team["name"] == "Hasty")
    return next(((team["assignment"], team["member_count"]) for team in teams), None)


def test_eight_tabs_send_and_show_an_sos(district, open_console):
    client = district.start_member("Team 1")
    pages = [open_console(client, PHONE)]
    for _ in range(7):
        click_link(pages[-1], "SOS")
        pages.append(pages[0].context.new_page())
        pages[-1].goto(pages[0].url)
    click_button(pages[0], "Send SOS")
    for page in pages:
        expect(page.locator("#alerts")).to_contain_text("Sending your SOS")


def test_team_editor_keeps_the_changes_of_another_coordinator(start_member, open_console):
    east, west = start_member("east"), start_member("west")
    page = open_team_editor(open_console, east)
    wait_until(lambda: get_team(west))
    west.save_team({"name": "Hasty", "members": ["Ann", "Ben"], "assignment": STOP_ORDER})
    wait_until(lambda: get_team(east) == (STOP_ORDER, 2))
    page.get_by_label("Cyd").check()
    click_button(page, "Save and send")
    expect(page.get_by_role("link", name="New team")).to_be_visible()
    assert get_team(east) == (STOP_ORDER, 3)


def test_team_editor_asks_before_it_replaces_a_newer_assignment(start_member, open_console):
    client = start_member("east")
    page = open_team_editor(open_console, client)
    client.save_team({"name": "Hasty", "assignment": STOP_ORDER})
    page.get_by_label("Assignment").fill("Search the upper gully")
    questions = []
    page.once("dialog", lambda dialog: (questions.append(dialog.message), dialog.dismiss()))
    click_button(page, "Save and send")
    wait_until(lambda: questions or page.get_by_role("link", name="New team").is_visible())
    assert get_team(client) == (STOP_ORDER, 1) and STOP_ORDER in questions[0]
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Save and send")
    expect(page.locator("summary", has_text="Hasty")).to_contain_text("Search the upper gully")


def test_team_draft_does_not_revert_a_later_move(start_member, open_console):
    client = start_member("east")
    page = open_console(client)

    def open_editor():
        page.locator("summary", has_text="Ridge").click()
        click_link(page, "Change members or assignment")

    click_link(page, "Teams")
    open_editor()
    page.get_by_label("Assignment").fill("Sweep the gully")
    page.get_by_label("Cyd").uncheck()
    click_link(page, "Teams")
    client.save_team({"name": "Hasty", "members": ["Ben"], "assignment": STOP_ORDER})
    expect(page.locator("summary", has_text="Hasty")).to_be_visible()
    open_editor()
    expect(page.get_by_label("Cyd")).not_to_be_checked()
    page.get_by_label("Cyd").check()
    click_button(page, "Save and send")
    expect(page.locator("summary", has_text="Sweep the gully")).to_be_visible()
    assert get_team(client) == (STOP_ORDER, 1)


@pytest.mark.parametrize("extra_handheld_count", [210])
@pytest.mark.parametrize("expiry_s", [1, 3600], ids=["failed", "pending"])
def test_copies_of_a_callout_do_not_hide_earlier_orders(start_member, open_console, expiry_s):
    client = start_member("east")
    client.send_message({"to": "Ann", "text": STOP_ORDER, "expiry_s": expiry_s})
    client.send_group_message({"team": "Ridge", "text": "Regroup", "expiry_s": expiry_s})
    callout = {"is_to_everyone": True, "is_callout": True, "text": "Muster", "expiry_s": expiry_s}
    client.send_group_message(callout)
    wait_until(lambda: expiry_s > 1 or not client.list_outbox(1, "pending"))
    page = open_console(client)
    click_link(page, "Not delivered")
    expect(page.locator(".message").first).to_be_visible()
    texts = page.locator(".message .text").all_text_contents()
    assert (texts.count(STOP_ORDER), texts.count("Regroup"), texts[0]) == (1, 3, "Muster")


def test_text_to_a_paused_node_is_not_reported_as_failed(start_node, open_console):
    process, client = start_node("Base")
    page = open_console(client)
    click_link(page, "Team 1")
    expect(page.get_by_label("Message", exact=True)).to_be_visible()
    process.send_signal(signal.SIGSTOP)
    try:
        send_text(page, "Turn back")
        heading = page.get_by_role("dialog").get_by_role("heading").inner_text()
    finally:
        process.send_signal(signal.SIGCONT)
    assert heading == "The result is unknown"


def test_sos_without_a_response_is_shown_as_unsent_before_its_timeout(start_node, open_console):
    page = open_console(start_node("Team 1")[1], PHONE)
    click_link(page, "SOS")
    expect(page.locator(".sos-button")).to_be_visible()
    page.route("**/api/v1/**", lambda route: None)
    click_button(page, "Send SOS")
    assert "The node has not responded" in page.locator("#alerts .danger").inner_text()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("is_view_changed", [False, True])
def test_draft_that_is_typed_during_a_slow_send_is_kept(start_node, open_console, is_view_changed):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    text = page.get_by_label("Message", exact=True)
    with delay_request(page, "outbox"):
        send_text(page, "No")
        for name in ("Teams", "Messages", "Team 1") if is_view_changed else ():
            click_link(page, name)
        text.fill("No pulse")
    expect(page.locator(".message .text")).to_have_text("No")
    expect(text).to_have_attribute("placeholder", "Message")  # The confirmation can follow the response.
    page.reload()
    assert text.input_value() == "No pulse"


@pytest.mark.parametrize("is_request_lost", [False, True])
def test_typing_during_a_send_starts_a_new_text(start_node, open_console, is_request_lost):
    page = open_console(start_node("Base")[1])
    click_link(page, "Team 1")
    text, routes = page.get_by_label("Message", exact=True), []
    page.route("**/api/v1/outbox", lambda route: routes.append(route))
    text.press_sequentially("Go to sector 1\n2 people wait")
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    routes[0].abort() if is_request_lost else routes[0].continue_()
    expect(text).to_have_attribute("placeholder", "Message")
    assert text.input_value() == "Go to sector 1\n" * is_request_lost + "2 people wait"


def test_silent_team_is_counted_and_listed_first(start_member, open_console):
    client = start_member("east")
    client.save_team({"name": "Hasty", "members": ["Ann"]})
    addresses = {member["call_sign"]: bytes.fromhex(member["address"]) for member in client.list_members()}
    messages = [
        (addresses[name], time.time() - age_s, "Fine") for name, age_s in (("Ben", 3 * 3600), ("Ann", 900))
    ]
    add_inbox_messages(Path("d/nodes/east"), messages)
    page = open_console(client, PHONE)
    expect(page.locator("#overdue-count")).to_have_text("1")
    click_link(page, "Teams")
    expect(page.locator("summary .line:first-child")).to_have_text(["RidgeOverdue", "HastyIn contact"])


def test_standby_coordinator_does_not_list_members_as_missing(start_member, open_console):
    east, west = start_member("east"), start_member("west")
    wait_until(lambda: all(node.get_status()["incident_log"]["state"] == "current" for node in (east, west)))
    east.send_group_message({"team": "Ridge", "text": "Muster", "is_callout": True})
    wait_until(lambda: [message["pending_reason"] for message in west.list_outbox()] == ["standby"] * 3)
    page = open_console(west)
    click_link(page, "Call-outs")
    click_link(page, "Muster")
    assert page.locator("section.card h2:visible").inner_text() == "Not confirmed yet (3)"


def test_open_callout_form_lists_a_new_team(start_member, open_console):
    client = start_member("east")
    page = open_console(client)
    click_link(page, "Call-outs")
    page.get_by_label("Recipients").select_option(label="Ridge (3)")
    client.save_team({"name": "Hasty", "members": ["Ann"]})
    expect(page.locator("option")).to_contain_text(["Hasty (1)", "Ridge (2)"])
    expect(page.locator("option:checked")).to_have_text("Ridge (2)")


def test_phone_lists_its_owner_in_its_team(start_member, open_console):
    page = open_console(start_member("ann"), PHONE)
    click_link(page, "Teams")
    assert "3 members" in page.locator("summary").inner_text()
    assert page.locator("details strong").all_text_contents() == ["Ann (you)", "Ben", "Cyd"]


def test_dismissed_outage_warning_returns_at_the_next_outage(district, open_console):
    client = district.start_member("Base")
    page = open_console(client)
    warning = page.locator(".banner", has_text="No other coordinator answers")
    click_button(warning, "Dismiss")
    district.start_member("Air Desk")
    wait_until(lambda: client.get_status()["incident_log"]["state"] == "current")
    client.send_message({"to": "Team 1", "text": "Radio check"})
    expect(page.get_by_text("Radio check")).to_be_visible()
    district.stop_member("Air Desk")
    expect(warning).to_be_visible()


def test_dismissed_outage_warning_returns_in_a_new_page(start_node, open_console):
    """A closed page cannot see the end of an outage, so the present one may be another."""
    _, client = start_node("Base")
    status = client.get_status()
    status["daemon"]["is_hub_connected"], status["incident_log"]["state"] = True, "alone"
    page = open_console(client)
    page.context.route("**/api/v1/status", lambda route: route.fulfill(json=status))
    click_button(page.locator(".banner", has_text="No other coordinator answers"), "Dismiss")
    page.reload()
    expect(page.get_by_role("link", name="Not delivered")).to_be_visible()
    expect(page.locator("#warnings")).to_be_empty()
    page.close()
    page = page.context.new_page()
    page.goto(client.list_console_urls()[0])
    expect(page.locator("#warnings")).to_contain_text("No other coordinator answers")


def test_filtered_download_names_its_search(start_node, open_console):
    _, client = start_node("Base")
    client.open_incident("Lost hiker")
    page = open_console(client)
    click_link(page, "Record")
    click_link(page, "Lost hiker")
    page.get_by_role("searchbox").fill("glove")
    with page.expect_download() as download:
        click_button(page, "CSV")
    assert download.value.suggested_filename == "Lost hiker (only matches of glove).csv"
