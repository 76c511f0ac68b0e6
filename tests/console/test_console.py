"""Sign-in, paging, map tiles and coordinate formats, against one node process."""

import sqlite3
import time
from contextlib import closing
from random import Random

import mgrs
import pytest
from playwright.sync_api import expect
from support.processes import bind_socket

pytestmark = pytest.mark.browser

SUMMIT = {"lat": 46.55832, "lon": 7.83521}
SUMMIT_TILE = (15, 17097, 11584)  # Zoom, column and row from the north.


@pytest.fixture
def start_coordinator(start_node):
    """Return a function that runs a coordinator at `SUMMIT` and returns its process and client."""

    def start_process(**settings):
        process, client = start_node("Base", **settings)
        client.send_message({"to": "Air Desk", "location": SUMMIT, "fix_time_s": time.time()})
        return process, client

    return start_process


@pytest.fixture
def tile_image(browser):
    with browser.new_page(viewport={"width": 256, "height": 256}) as page:
        return page.screenshot()


def test_sign_in_requires_the_token_and_a_stopped_node_is_reported(start_coordinator, open_console, tmp_path):
    process, client = start_coordinator()
    page = open_console(client)
    expect(page.locator("#link-state")).to_have_text("No hub")
    assert "token" not in page.url
    assert page.context.cookies() == []
    page.evaluate("localStorage.clear()")
    page.reload()
    page.get_by_label("Token").fill("wröng")
    page.get_by_label("Token").press("Enter")
    expect(page.get_by_role("dialog")).to_contain_text("The token is not valid.")
    page.get_by_role("button", name="Close").click()
    page.get_by_label("Token").fill((tmp_path / "Base" / "api.token").read_text())
    page.get_by_label("Token").press("Enter")
    expect(page.locator("#call-sign")).to_have_text("Base")
    process.kill()
    expect(page.locator("#connection-error")).to_contain_text("not up to date")
    expect(page.locator("#link-state")).to_have_text("Node not responding")


def test_long_lists_and_conversations_load_further_pages(start_coordinator, open_console):
    _, client = start_coordinator()
    for index in range(101):
        client.send_message({"to": f"{index:032x}", "text": "Hello"})
        client.send_message({"to": "Air Desk", "text": f"Report {index}"})
    page = open_console(client)
    page.get_by_role("button", name="Show more (2 hidden)").click()  # Command and Team 1.
    expect(page.get_by_role("link", name="Team 1")).to_be_visible()
    page.get_by_role("link", name="Air Desk").click()
    for message_count in 50, 100:
        expect(page.locator(".message")).to_have_count(message_count)
        page.get_by_role("button", name="Show older messages").click()
    expect(page.locator(".message .text")).to_have_text([f"Report {index}" for index in range(100, -1, -1)])


def test_map_shows_the_tile_file_and_reports_a_missing_one(
    start_coordinator, open_console, tmp_path, tile_image
):
    page = open_console(start_coordinator(tile_file="map.mbtiles", tile_attribution="<b>Survey</b>")[1])
    page.get_by_role("link", name="Map").click()
    expect(page.locator("main")).to_contain_text("map.mbtiles is not a readable MBTiles file")
    expect(page.locator("a.row")).to_contain_text("Base (you)")
    zoom, column, row = SUMMIT_TILE
    with closing(sqlite3.connect(tmp_path / "Base" / "map.mbtiles")) as database, database:
        database.execute("CREATE TABLE tiles (zoom_level, tile_column, tile_row, tile_data)")
        database.execute(
            "INSERT INTO tiles VALUES (?, ?, ?, ?)", (zoom, column, 2**zoom - 1 - row, tile_image)
        )
    page.reload()
    expect(page.locator(".leaflet-tile-loaded")).to_have_js_property("naturalWidth", 256)
    expect(page.locator(".leaflet-control-attribution")).to_contain_text("<b>Survey</b>")
    with closing(sqlite3.connect(tmp_path / "Base" / "map.mbtiles")) as database, database:
        new_image = page.screenshot(clip={"x": 0, "y": 0, "width": 128, "height": 128}, caret="initial")
        database.execute("UPDATE tiles SET tile_data = ?", (new_image,))
    page.get_by_role("link", name="Teams").click()
    page.get_by_role("link", name="Map").click()
    expect(page.locator(".leaflet-tile-loaded")).to_have_js_property("naturalWidth", 128)


def test_map_requests_the_tile_url_without_the_token(start_coordinator, open_console, tile_image):
    headers_by_url = {}

    def serve_tile(route):
        headers_by_url[route.request.url] = route.request.headers
        route.fulfill(body=tile_image, content_type="image/png")

    with bind_socket() as tile_socket:
        origin = f"http://127.0.0.1:{tile_socket.getsockname()[1]}"
        page = open_console(start_coordinator(tile_url=origin + "/{z}/{x}/{y}.png")[1])
        page.route(f"{origin}/**", serve_tile)
        page.get_by_role("link", name="Map").click()
        url = origin + "/{}/{}/{}.png".format(*SUMMIT_TILE)
        expect(page.locator(f".leaflet-tile-loaded[src='{url}']")).to_be_visible()
        assert "authorization" not in headers_by_url[url]
        page.close()


def test_grid_references_match_the_mgrs_library(start_coordinator, open_console):
    page = open_console(start_coordinator()[1])

    def format_points(points, coordinate_format):
        script = """async ([points, format]) => {
            const { formatCoordinates } = await import("/static/coordinates.js");
            return points.map(([lat, lon]) => formatCoordinates({ lat, lon }, format));
        }"""
        return page.evaluate(script, [points, coordinate_format])

    random, reference = Random(1), mgrs.MGRS()
    points = [[random.uniform(-80, 84), random.uniform(-180, 180)] for _ in range(1000)]
    points += [[random.uniform(55, 84), random.uniform(-1, 43)] for _ in range(500)]  # The irregular zones.
    for point, text in zip(points, format_points(points, "mgrs"), strict=True):
        actual, expected = text.replace(" ", "").zfill(15), reference.toMGRS(*point)
        assert actual[:5] == expected[:5], point
        for digits in slice(5, 10), slice(10, 15):
            assert abs(int(actual[digits]) - int(expected[digits])) <= 1, point
    assert format_points([list(SUMMIT.values()), [85, 1]], "utm") == [
        "32T 410719E 5156742N",
        "85.00000, 1.00000",
    ]
    assert format_points([[-33.9999999, -0.5]], "minutes") == ["34° 00.000′ S, 0° 30.000′ W"]
