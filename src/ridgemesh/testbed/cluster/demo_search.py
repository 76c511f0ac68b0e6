"""The search that `ridgemesh demo --keep` shows: one segment, which two handhelds sweep in parallel lanes."""

import asyncio
import json
import math
import time
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import replace
from functools import partial

from ridgemesh.daemon.feeds.text import format_utc
from ridgemesh.daemon.search_client import SearchClient
from ridgemesh.messaging.track_report import FIX_INTERVAL_S
from ridgemesh.node.config import TcpAddress
from ridgemesh.node.config_file import format_config
from ridgemesh.node.directory import load_node
from ridgemesh.testbed.cluster.orchestrator import Cluster

_PEOPLE = {"alpha": "Searcher A", "bravo": "Searcher B"}
_ORIGIN = 7.8330, 46.5570  # The segment's southwest corner.
_OUTLINE_M = (0, 0), (300, 0), (330, 190), (290, 400), (10, 400), (-25, 210), (0, 0)
_LANE_LENGTH_M, _LANE_SPACING_M, _LANE_COUNT = 300, 25, 8  # The count is per searcher.
_SPEED_M_PER_S = 1.25
_HEAD_START_S = 540  # The first interim report has this much of the track.
_METERS_PER_DEGREE = 111_200


def _convert_point(east_m: float, north_m: float) -> list[float]:
    lon, lat = _ORIGIN
    return [
        lon + east_m / _METERS_PER_DEGREE / math.cos(math.radians(lat)),
        lat + north_m / _METERS_PER_DEGREE,
    ]


def _locate_searcher(index: int, elapsed_s: float) -> list[float]:
    """Return the position of searcher `index`, which walks to the north edge and then back."""
    leg_m = _LANE_LENGTH_M + 2 * _LANE_SPACING_M
    total_m = _LANE_COUNT * leg_m - 2 * _LANE_SPACING_M
    lane, along_m = divmod(total_m - abs(elapsed_s * _SPEED_M_PER_S % (2 * total_m) - total_m), leg_m)
    east_m = min(along_m, _LANE_LENGTH_M)
    north_m = (2 * lane + index + 0.5) * _LANE_SPACING_M + along_m - east_m
    return _convert_point(_LANE_LENGTH_M - east_m if lane % 2 else east_m, north_m)


async def _serve_fixes(
    index: int, start_s: int, _: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    """Emulate gpsd. The fixes of the first `_HEAD_START_S` are sent immediately."""
    with closing(writer), suppress(OSError, asyncio.CancelledError):
        time_s = max(start_s, int(time.time()) - 2 * _HEAD_START_S)
        while True:
            await asyncio.sleep(max(0.02, time_s - time.time()))
            lon, lat = _locate_searcher(index, time_s - start_s)
            report = {"class": "TPV", "mode": 2, "time": format_utc(time_s), "lat": lat, "lon": lon, "eph": 4}
            writer.write(json.dumps(report).encode() + b"\n")
            await writer.drain()
            time_s += FIX_INTERVAL_S if time_s < time.time() - FIX_INTERVAL_S else 1


def _plan_search(client: SearchClient) -> None:
    client.open_incident("Demonstration", time.time() - 2 * _HEAD_START_S)
    for call_sign, name in _PEOPLE.items():
        client.post_resource("/people", members=[call_sign], name=name, status="deployed")
    client.save_team({"name": "Hasty", "members": list(_PEOPLE), "assignment": "Sweep the east gully"})
    point = {"type": "Point", "coordinates": _convert_point(150, 450)}
    client.post_resource("/shapes", name="Car park", kind="last_seen", geometry=point)
    outline = {"type": "Polygon", "coordinates": [[_convert_point(*vertex) for vertex in _OUTLINE_M]]}
    client.post_resource("/shapes", name="East gully", geometry=outline, team="Hasty")


async def start_demo_search(cluster: Cluster, resources: AsyncExitStack) -> None:
    """Restart each handheld with a simulated GPS receiver, which runs until `resources` close."""
    start_s = int(time.time()) - _HEAD_START_S
    for index, name in enumerate(_PEOPLE):
        server = await asyncio.start_server(partial(_serve_fixes, index, start_s), "127.0.0.1", 0)
        resources.callback(server.close)
        node, address = load_node(cluster.directories[name]), TcpAddress(*server.sockets[0].getsockname())
        config = replace(node.config, gpsd=address, report_to="command", report_interval_s=FIX_INTERVAL_S)
        node.layout.config.write_text(format_config(config))
        cluster.runner.start_fault("crash", name)
        cluster.runner.end_fault("crash", name)
    await asyncio.to_thread(_plan_search, SearchClient(cluster.directories["base"]))
