"""Line charts, and stacked bars of radio time."""

import math
from collections.abc import Mapping, Sequence
from itertools import cycle
from typing import NamedTuple
from xml.etree.ElementTree import Element

from ridgemesh.testbed.report.airtime import TIME_CLASSES
from ridgemesh.testbed.report.markup import create_element, create_legend, create_tooltip

_COLORS = ("#0072b2", "#009e73", "#56b4e9", "#cc79a7", "#e69f00", "#d55e00", "#6b4c2a", "#9aa3ad", "#e8ebee")
_TIME_CLASS_COLORS = dict(zip(TIME_CLASSES, _COLORS, strict=True))
_WIDTH, _HEIGHT = 520, 290
_LEFT, _RIGHT, _TOP, _BOTTOM = 55, 495, 10, 245


class DataPoint(NamedTuple):
    x: float
    y: float
    is_filled: bool = True


def compute_tick_step(span: float) -> float:
    """Return 1, 2 or 5 times a power of ten that divides `span` into at most six parts."""
    magnitude = 10.0 ** math.floor(math.log10(span / 6))
    return next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= span / 6)


class _Axis:
    def __init__(self, values: Sequence[float], start_px: float, end_px: float) -> None:
        low, high = min(values, default=0), max(values, default=0)
        step = compute_tick_step(high - low or high or 6)
        first_index = math.floor(low / step)
        last_index = max(math.ceil(high / step), first_index + 1)
        self.ticks = [index * step for index in range(first_index, last_index + 1)]
        self._start_px, self._scale = start_px, (end_px - start_px) / (self.ticks[-1] - self.ticks[0])

    def get_pixel(self, value: float) -> float:
        return self._start_px + (value - self.ticks[0]) * self._scale


def create_line_chart(
    series: Mapping[str, Sequence[DataPoint]], x_label: str, reference_y: float = 0
) -> Element:
    """Plot each series by name, with a dashed line at `reference_y`."""
    all_points = [point for points in series.values() for point in points]
    x_axis = _Axis([point.x for point in all_points], _LEFT, _RIGHT)
    y_axis = _Axis([reference_y, *(point.y for point in all_points)], _BOTTOM, _TOP)
    elements = [
        create_element("text", text=x_label, x=(_LEFT + _RIGHT) / 2, y=_HEIGHT - 6, text_anchor="middle")
    ]
    for tick in y_axis.ticks:
        y = y_axis.get_pixel(tick)
        elements.append(create_element("line", x1=_LEFT, x2=_RIGHT, y1=y, y2=y, stroke="#e2e6ea"))
        elements.append(create_element("text", text=f"{tick:,g}", x=_LEFT - 8, y=y + 4, text_anchor="end"))
    for tick in x_axis.ticks:
        x = x_axis.get_pixel(tick)
        elements.append(create_element("text", text=f"{tick:,g}", x=x, y=_BOTTOM + 18, text_anchor="middle"))
    y = y_axis.get_pixel(reference_y)
    elements.append(
        create_element("line", x1=_LEFT, x2=_RIGHT, y1=y, y2=y, stroke="#555", stroke_dasharray=4)
    )
    colors = dict(zip(series, cycle(_COLORS[:-1])))
    for name, points in series.items():
        elements += _draw_series(name, sorted(points), colors[name], x_axis, y_axis)
    chart = create_element("svg", *elements, viewBox=f"0 0 {_WIDTH} {_HEIGHT}")
    return create_element("div", chart, create_legend(colors))


def _draw_series(
    name: str, points: list[DataPoint], color: str, x_axis: _Axis, y_axis: _Axis
) -> list[Element]:
    pixels = [(x_axis.get_pixel(point.x), y_axis.get_pixel(point.y)) for point in points]
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in pixels)
    elements = [create_element("polyline", points=path, fill="none", stroke=color, stroke_width=1.6)]
    for point, (x, y) in zip(points, pixels, strict=True):
        tooltip = create_tooltip(f"{name}: {point.y:,.5g} at {point.x:,g}")
        fill, radius = color if point.is_filled else "#fff", 4 if len(points) < 20 else 1.8
        elements.append(create_element("circle", tooltip, cx=x, cy=y, r=radius, stroke=color, fill=fill))
    return elements


def create_radio_time_chart(radio_times_s: Mapping[str, Mapping[str, float]]) -> Element:
    """Draw a labeled bar for each entry of a report's `radio_time_s`."""
    cells = []
    for label, times_s in radio_times_s.items():
        segments = (
            create_element(
                "span",
                style=f"flex:{time_s};background:{_TIME_CLASS_COLORS[time_class]}",
                title=f"{time_class}: {time_s:,.0f} s, {time_s / sum(times_s.values()):.1%}",
            )
            for time_class, time_s in times_s.items()
            if time_s
        )
        cells += [create_element("span", text=label), create_element("div", *segments)]
    return create_element(
        "div", create_element("div", *cells, class_="bars"), create_legend(_TIME_CLASS_COLORS)
    )
