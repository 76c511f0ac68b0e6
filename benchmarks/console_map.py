"""Measure what an open map costs a coordinator, and how long each screen takes to open.

Usage: PYTHONPATH=tests python benchmarks/console_map.py [--members 600] [--hours 24] [--rate 2.5]

The store has HOURS of track reports from every member. The node then saves RATE further messages a second, of
which a third are texts. The map's cost is the node's CPU time with the map open, less that without it.
With --search, every team of four has a segment of 30 vertices, and every member is a deployed person.
"""

import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import closing, contextmanager
from itertools import count
from pathlib import Path
from random import Random

import click
from large_store import TEXT, provision_coordinator
from support.browser import LAPTOP, launch_chromium
from support.processes import bind_socket, start_process, wait_until

from ridgemesh.daemon.search_client import SearchClient
from ridgemesh.daemon.service import NodeService, serve_nodes
from ridgemesh.messaging.model import EventKind, InboxMessage, Location, MessageEvent
from ridgemesh.messaging.store.database import open_database
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.config import TcpAddress
from ridgemesh.node.directory import load_node
from ridgemesh.node.layout import NodeLayout

MEASURED_S = 60
CACHE_DELAY_S = 65  # A node saves its index of tracks every 60 s.
REPEAT_COUNT = 5
WALK_COUNT = 50  # Members share the shapes of their walks, because encoding would take minutes.
SCREENS = {
    "messages": "a.row",
    "map": ".leaflet-tooltip",
    "teams": "details",
    "groups": "main textarea, main a",
    "incidents": "main input, main a",
    "sos": ".sos-button",
}
SEARCH_SCREENS = {
    "search/segments": ".shape-row",
    "search/people": ".cards > *",
    "search/briefing": "main textarea",
    "search/clues": ".cards",
    "search/voice": "main form",
    "search/forms": "main input",
}
HAS_ALL_TRACKS = "document.querySelector('canvas.tracks[aria-busy=false][data-pending-count=\"0\"]')"


def draw_location(random):
    return Location(round(46.4 + random.random() / 6, 5), round(7.6 + random.random() / 4, 5), 2000, 5)


def list_reports(random, start_s, hours):
    """Return a walk's times and reports: an interim one every 300 s, and a cumulative one every 1,800 s."""
    from tracks import create_walk

    from ridgemesh.messaging.track_report import TrackFix, create_track_report

    locate, fixes, reports = create_walk(random, 46.5, 7.7), [], []
    for index in range(1, hours * 120 + 1):
        location = locate(time_s := start_s + 30 * index)
        if index % 10 == 0:
            reports.append(
                (time_s, create_track_report(location, time_s, fixes[-9 if index % 60 else -59 :]))
            )
        fixes.append(TrackFix(time_s, location.lat, location.lon))
    return reports


def fill_store(layout, members, hours, random):
    layout.state_directory.mkdir(exist_ok=True)
    start_s = int(time.time()) - hours * 3600
    walks = [list_reports(random, start_s, hours) if hours else [] for _ in range(WALK_COUNT)]
    origins = [draw_location(random) for _ in members]
    with closing(open_database(layout.database)) as database:
        database.executescript("PRAGMA journal_mode=OFF; PRAGMA cache_size=-2000000")
        store = MessageStore(database)
        with store.open_transaction():
            for step in range(max(1, hours * 12)):
                for index, (member, origin) in enumerate(zip(members, origins, strict=True)):
                    time_s, content = walks[index % WALK_COUNT][step] if hours else (start_s, origin)
                    if hours:
                        lat, lon = content.lat + origin.lat - 46.5, content.lon + origin.lon - 7.7
                        content = type(content)(round(lat, 5), round(lon, 5), 2000, 5, content.trail)
                    fields = random.randbytes(32), member.address, content, time_s, time_s, False
                    store.add_inbox_message(InboxMessage(0, *fields, is_to_command=True))


def run_loaded_node(directory, rate_per_s):
    """Run the node, which also saves and announces messages as if they had arrived."""

    async def add_messages(mailbox):
        random, context = Random(2), mailbox.messenger.context
        members = context.list_other_members()
        for index in count():
            await asyncio.sleep(random.expovariate(rate_per_s))
            content, time_s = draw_location(random) if index % 3 else TEXT, time.time()
            fields = random.randbytes(32), random.choice(members).address, content, time_s, time_s, False
            with mailbox.open_submission():
                message = context.store.add_inbox_message(InboxMessage(0, *fields, is_to_command=True))
                context.emit_event(MessageEvent(EventKind.SHOWN, message))

    def create_integrations(service, mailbox, create=NodeService._create_integrations):
        create(service, mailbox)
        service.load_task = asyncio.create_task(add_messages(mailbox))

    NodeService._create_integrations = create_integrations
    asyncio.run(serve_nodes([load_node(directory)]))


def add_search(client, member_count):
    from support.search import create_segment

    random = Random(3)
    for index in range(member_count - 1):
        client.post_resource("/people", members=[f"rescuer-{index}"], name=f"P {index}", status="deployed")
    for index in range(member_count // 4):
        center = draw_location(random)
        geometry = create_segment("", random, lat=center.lat, lon=center.lon).geometry.format_geojson()
        client.post_resource("/shapes", name=f"S {index}", geometry=geometry, team=f"Team {index}")


def measure_core_share(process, wait):
    def read_cpu_s():
        return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e9

    start_s = read_cpu_s()
    wait(MEASURED_S)
    return (read_cpu_s() - start_s) / MEASURED_S


def open_screen(browser, url, name, *conditions):
    """Return a new page with an empty cache, and the seconds until each of `conditions` held."""
    page, durations_s = browser.new_page(**LAPTOP), []
    page.add_init_script(f"if (location.host) localStorage.token = '{url.partition('=')[2]}'")
    start_s = time.perf_counter()
    page.goto(f"{url.partition('#')[0]}#{name}", wait_until="commit")
    for condition in conditions:
        page.wait_for_function(f"() => {condition}", timeout=300_000)
        durations_s.append(time.perf_counter() - start_s)
    return page, durations_s


def list_map_conditions(has_tracks):
    return [f"document.querySelector('{SCREENS['map']}')", *[HAS_ALL_TRACKS] * has_tracks]


def open_first_map(browser, client, has_tracks, label):
    page, durations_s = open_screen(
        browser, client.list_console_urls()[0], "map", *list_map_conditions(has_tracks)
    )
    click.echo(f"first map {label}: {' s, all tracks '.join(f'{d:.2f}' for d in durations_s)} s")
    return page


@contextmanager
def start_loaded_node(layout, rate_per_s):
    arguments = [sys.executable, __file__, "--node", layout.directory, "--rate", rate_per_s]
    with start_process(arguments, stderr=subprocess.DEVNULL) as process:
        client = SearchClient(layout.directory)
        wait_until(
            lambda: client.is_running() and not client.get_status()["daemon"]["is_checking_database"], 600
        )
        yield process, client


def measure_node(process, client, has_tracks, has_search, screenshot_path):
    url, idle_share = client.list_console_urls()[0], measure_core_share(process, time.sleep)
    map_conditions = list_map_conditions(has_tracks)
    with launch_chromium() as browser:
        page = open_first_map(browser, client, has_tracks, "after a restart")
        share = measure_core_share(process, lambda duration_s: page.wait_for_timeout(1000 * duration_s))
        click.echo(f"open map: {share - idle_share:.1%} of a core, beside {idle_share:.1%} without it")
        if screenshot_path:
            page.screenshot(path=screenshot_path)
        page.close()
        if has_search:
            start_s = time.perf_counter()
            client.measure_coverage()
            click.echo(f"first coverage of all segments: {time.perf_counter() - start_s:.1f} s")
        for name, selector in (SCREENS | SEARCH_SCREENS if has_search else SCREENS).items():
            conditions, samples = (
                map_conditions if name == "map" else [f"document.querySelector('{selector}')"],
                [],
            )
            for _ in range(REPEAT_COUNT):
                page, durations_s = open_screen(browser, url, name, *conditions)
                samples.append(durations_s)
                page.close()
            texts = (f"{statistics.median(s):.2f} ({max(s):.2f}) s" for s in zip(*samples, strict=True))
            click.echo(f"{name}, median (maximum): {', all tracks '.join(texts)}")
    status = Path(f"/proc/{process.pid}/status").read_text().split()
    click.echo(f"node's resident memory: {int(status[status.index('VmRSS:') + 1]) / 1024:.0f} MiB")


@click.command(help=__doc__)
@click.option("--members", "member_count", default=600)
@click.option("--hours", default=24)
@click.option("--rate", "rate_per_s", default=2.5)
@click.option("--search", "has_search", is_flag=True)
@click.option("--screenshot", "screenshot_path", type=Path, help="Save the map as this PNG file.")
@click.option("--node", "directory", type=Path, hidden=True)
def main(member_count, hours, rate_per_s, has_search, screenshot_path, directory):
    if directory:
        run_loaded_node(directory, rate_per_s)
        return
    with tempfile.TemporaryDirectory() as parent_directory, bind_socket() as hub_socket:
        layout, random = NodeLayout(Path(parent_directory) / "base"), Random(1)
        hub_address = TcpAddress(*hub_socket.getsockname())
        fill_store(
            layout, provision_coordinator(layout.directory, member_count, hub_address, random), hours, random
        )
        with start_loaded_node(layout, rate_per_s) as (_, client), launch_chromium() as browser:
            if has_search:
                add_search(client, member_count)
            open_first_map(browser, client, hours > 0, "that this node has ever shown").close()
            time.sleep(CACHE_DELAY_S)
        with start_loaded_node(layout, rate_per_s) as (process, client):
            measure_node(process, client, hours > 0, has_search, screenshot_path)


if __name__ == "__main__":
    main()
