"""A map of the radios, their load and the handhelds with late messages."""

import math
from bisect import bisect_right
from typing import Any
from xml.etree.ElementTree import Element

from ridgemesh.crypto.roster import Role
from ridgemesh.testbed.checker.topology import USABLE_LINK_LOSS_MAX
from ridgemesh.testbed.report.charts import compute_tick_step
from ridgemesh.testbed.report.markup import create_element, create_legend, create_tooltip
from ridgemesh.testbed.report.summary import assign_neighborhoods
from ridgemesh.testbed.scenario.model import Scenario

_KM_PER_DEGREE = 111.2
MAP_WIDTH_PX, _HEIGHT_MAX, _MARGIN = 1000, 850, 45
_BUSY_SHARE_LIMITS = 0.25, 0.5, 0.75
_BUSY_COLORS = {
    "busy under 25%": "#eef5fb",
    "25 to 50%": "#9ecae1",
    "50 to 75%": "#3787c0",
    "over 75%": "#08306b",
}
_LATE_COLOR, _ON_TIME_COLOR = "#d55e00", "#8a949e"


def compute_busy_share(times_s: dict[str, float]) -> float:
    """Return the share of time in which a radio transmits or hears a carrier."""
    total_s = sum(times_s.values())
    return 1 - times_s["idle"] / total_s if total_s else 0


class _Projection:
    """An equirectangular projection that fits `coordinates` to the page, also across the antimeridian."""

    def __init__(self, coordinates: dict[str, tuple[float, float]]) -> None:
        origin_lat, origin_lon = next(iter(coordinates.values()))
        km_per_lon_degree = _KM_PER_DEGREE * math.cos(math.radians(origin_lat))
        xs_km = [math.remainder(lon - origin_lon, 360) * km_per_lon_degree for _, lon in coordinates.values()]
        ys_km = [-lat * _KM_PER_DEGREE for lat, _ in coordinates.values()]
        left_km, top_km = min(xs_km), min(ys_km)
        width_km, height_km = max(xs_km) - left_km, max(ys_km) - top_km
        self.km_per_px = max(
            width_km / (MAP_WIDTH_PX - 2 * _MARGIN), height_km / (_HEIGHT_MAX - 2 * _MARGIN), 0.001
        )
        self.height_px = height_km / self.km_per_px + 2 * _MARGIN
        left_px = (MAP_WIDTH_PX - width_km / self.km_per_px) / 2
        self.pixels = {
            name: (left_px + (x_km - left_km) / self.km_per_px, _MARGIN + (y_km - top_km) / self.km_per_px)
            for name, x_km, y_km in zip(coordinates, xs_km, ys_km, strict=True)
        }

    def draw_lines(self, pairs: list[tuple[str, str]], color: str) -> Element:
        segments = (
            "M{:.1f} {:.1f}L{:.1f} {:.1f}".format(*self.pixels[a], *self.pixels[b])
            for a, b in pairs
            if a in self.pixels and b in self.pixels
        )
        return create_element("path", d="".join(segments), stroke=color)


def draw_scale_bar(km_per_px: float, height_px: float) -> list[Element]:
    length_km, y = compute_tick_step(km_per_px * MAP_WIDTH_PX / 2), height_px - 10
    return [
        create_element("line", x1=12, x2=12 + length_km / km_per_px, y1=y, y2=y, stroke="#333"),
        create_element("text", text=f"{length_km:g} km; north is up", x=12, y=y - 5),
    ]


def create_district_map(scenario: Scenario, report: dict[str, Any]) -> Element:
    if not scenario.coordinates:
        return create_element("p", text="No map: the scenario's nodes have no lat and lon.")
    projection, routers = _Projection(scenario.coordinates), report["radio_time_s"]
    router_links = [
        (a, b)
        for a, b, _, loss in scenario.links
        if a in routers and b in routers and loss <= USABLE_LINK_LOSS_MAX
    ]
    elements = [
        projection.draw_lines(list(assign_neighborhoods(scenario).items()), "#dfe3dd"),
        projection.draw_lines(router_links, "#9fb0c0"),
    ]
    for name, (x, y) in sorted(projection.pixels.items(), key=lambda item: item[0] in routers):
        if name in routers:
            elements += _draw_busy_router(name, scenario.roles[name], x, y, compute_busy_share(routers[name]))
        elif scenario.roles[name] is Role.HANDHELD:
            elements.append(_draw_handheld(name, x, y, report["late_messages"].get(name, 0)))
    view_box = f"0 0 {MAP_WIDTH_PX} {projection.height_px:.0f}"
    return create_element(
        "div",
        create_element(
            "svg",
            *elements,
            *draw_scale_bar(projection.km_per_px, projection.height_px),
            viewBox=view_box,
            class_="map",
        ),
        create_legend(
            _BUSY_COLORS | {"handheld": _ON_TIME_COLOR, "handheld with late messages": _LATE_COLOR}
        ),
    )


def _draw_handheld(name: str, x: float, y: float, late_count: int) -> Element:
    tooltip = create_tooltip(f"{name}: {late_count} late")
    radius, color = min(2 + 2 * math.sqrt(late_count), 16), _LATE_COLOR if late_count else _ON_TIME_COLOR
    return create_element("circle", tooltip, cx=x, cy=y, r=radius, fill=color, fill_opacity=0.6)


def _draw_busy_router(name: str, role: Role, x: float, y: float, busy_share: float) -> list[Element]:
    color = list(_BUSY_COLORS.values())[bisect_right(_BUSY_SHARE_LIMITS, busy_share)]
    return draw_router(name, role, x, y, color, f"channel {busy_share:.0%} busy")


def draw_router(name: str, role: Role, x: float, y: float, color: str, detail: str) -> list[Element]:
    size, corner_radius = (20, 0) if role is Role.GATEWAY else (14, 7)
    marker = create_element(
        "rect",
        create_tooltip(f"{name}: {detail}"),
        x=x - size / 2,
        y=y - size / 2,
        width=size,
        height=size,
        rx=corner_radius,
        fill=color,
        stroke="#1c2430",
    )
    label_y = y - size / 2 - 4 if y > size + 16 else y + size / 2 + 14  # Below a marker at the top edge.
    return [marker, create_element("text", text=name, x=x, y=label_y, text_anchor="middle")]
