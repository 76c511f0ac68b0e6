"""The page and the terminal summary of `ridgemesh plan`."""

import base64
import warnings
from collections.abc import Sequence
from xml.etree.ElementTree import Element

import numpy as np
from rasterio.errors import NotGeoreferencedWarning
from rasterio.io import MemoryFile

from ridgemesh.provisioning.sites import Site
from ridgemesh.testbed.report.district_map import MAP_WIDTH_PX, draw_router, draw_scale_bar
from ridgemesh.testbed.report.markup import (
    create_element,
    create_legend,
    create_section,
    create_table,
    create_tooltip,
    render_html,
)
from ridgemesh.testbed.scenario.plan.analysis import CRITICAL_AREA_SHARE, WEAK_MARGIN_DB, DistrictPlan, Impact
from ridgemesh.testbed.scenario.plan.elevation import BORDER_M, Array
from ridgemesh.testbed.scenario.plan.propagation import LinkBudget
from ridgemesh.testbed.scenario.terrain import COVERAGE_MARGIN_DB_MIN

_MAP_HEIGHT_PX_MAX = 900
_LISTED_NAME_COUNT_MAX = 6
_AREA_COLORS = {
    f"covered, {WEAK_MARGIN_DB:g} dB or more": "#a9d5b4",
    f"covered, {COVERAGE_MARGIN_DB_MIN:g} to {WEAK_MARGIN_DB:g} dB": "#f0e6a0",
    "not covered": "#c9c9cf",
    "no elevation data": "#ffffff",
}
_LINK_COLOR, _WEAK_COLOR, _CUT_OFF_COLOR, _SUGGESTION_COLOR = "#0b5394", "#d55e00", "#b00020", "#7b3294"


def _format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - _LISTED_NAME_COUNT_MAX
    listed = ", ".join(names[:_LISTED_NAME_COUNT_MAX]) or "none"
    return f"{listed} and {omitted_count} more" if omitted_count > 0 else listed


def _format_impact(impact: Impact) -> tuple[str, str, str]:
    return _format_names(impact.routers), str(impact.handheld_count), f"{impact.area_km2:,.1f}"


def _create_list(
    heading: str, description: str, columns: Sequence[str], rows: Sequence[Sequence[str]]
) -> Element:
    content = create_table(columns, rows) if rows else create_element("p", text="None.")
    return create_section(heading, description, content)


def _encode_png(pixels: Array) -> str:
    height, width, band_count = pixels.shape
    with warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning), MemoryFile() as file:
        with file.open(driver="PNG", width=width, height=height, count=band_count, dtype="uint8") as image:
            image.write(pixels.astype(np.uint8).transpose(2, 0, 1))
        return "data:image/png;base64," + base64.b64encode(file.read()).decode()


class PlanAnalysis:
    def __init__(self, plan: DistrictPlan, budget: LinkBudget) -> None:
        self._plan = plan
        self._budget = budget
        self._links = plan.list_route_links()
        self._weak_links = [link for link in self._links if link.margin_db < WEAK_MARGIN_DB]
        self._single_points = plan.list_single_points()
        self._relays = plan.suggest_relays()
        self._gateways = plan.suggest_gateways()
        self._cut_off_sites = [
            site
            for site in (*plan.routers, *plan.handhelds)
            if site.name in plan.listed_names and site.name not in plan.routes
        ]
        self._m_per_px = max(plan.grid.width_m / MAP_WIDTH_PX, plan.grid.height_m / _MAP_HEIGHT_PX_MAX)

    def format_summary(self) -> str:
        rows = {
            "coverage": self._format_coverage(),
            "no reliable route": _format_names([site.name for site in self._cut_off_sites]),
            "weak links": _format_names([f"{a} to {b} ({db:.0f} dB)" for a, b, db in self._weak_links]),
            "single points of failure": _format_names([impact.site.name for impact in self._single_points]),
            "best next relay": _format_names(
                [f"{r.site.lat:.5f}, {r.site.lon:.5f} (+{r.area_km2:,.1f} km²)" for r in self._relays[:1]]
            ),
            "best next gateway": _format_names([site.name for site, *_ in self._gateways[:1]]),
        }
        return "\n".join(f"{label:<26}{value}" for label, value in rows.items())

    def render_html(self) -> str:
        plan, budget = self._plan, self._budget
        origin = "from the spreadsheet" if plan.has_listed_handhelds else "placed at random near the sites"
        reliable = f"{COVERAGE_MARGIN_DB_MIN:g} dB or more"
        return render_html(
            "Coverage plan",
            f"Predicted coverage: {self._format_coverage()}. {len(plan.routers)} relays and gateways; "
            f"{len(plan.handhelds)} handhelds, {origin}. Model: {budget.frequency_mhz:g} MHz, a link "
            f"budget of {budget.budget_db:g} dB, and {budget.handheld_loss_db:g} dB of loss at a handheld. "
            "It knows the terrain but no trees or buildings, so test the links on site.",
            create_section(
                "Coverage",
                f"A position is covered if a handheld there has a route to a gateway with {reliable} of "
                f"margin on each link. The area extends {BORDER_M / 1000:g} km beyond the sites. Squares are "
                "gateways, circles are relays and dots are handhelds. Lines are the relays' routes.",
                self._draw_map(),
                create_legend(
                    _AREA_COLORS
                    | {
                        "route": _LINK_COLOR,
                        "weak link or single point of failure": _WEAK_COLOR,
                        "no reliable route": _CUT_OFF_COLOR,
                        "suggested relay": _SUGGESTION_COLOR,
                    }
                ),
            ),
            create_element("div", *self._create_lists(reliable), class_="grid"),
        )

    def _create_lists(self, reliable: str) -> list[Element]:
        impact_columns = "Relays", "Handhelds", "km²"
        return [
            _create_list(
                "Best next relay sites",
                "Alternatives among the summits, by what gains a route. Access to them is not checked.",
                ("Number", "Position", *impact_columns),
                [
                    (
                        str(number),
                        f"{impact.site.lat:.5f}, {impact.site.lon:.5f}",
                        *_format_impact(impact),
                    )
                    for number, impact in enumerate(self._relays, 1)
                ],
            ),
            _create_list(
                "Best next gateway sites",
                "Alternatives among the relays, by how evenly the gateways then share the handhelds' hops. "
                "Run ridgemesh capacity on the scenario to measure the gain.",
                ("Relay", "Handhelds served", "Hops saved"),
                [(site.name, str(count), str(hop_count)) for site, count, hop_count in self._gateways],
            ),
            _create_list(
                "Single points of failure",
                f"Without such a site, another listed radio or over {CRITICAL_AREA_SHARE:.0%} of the covered "
                "area loses its reliable route.",
                ("Site", *impact_columns),
                [(impact.site.name, *_format_impact(impact)) for impact in self._single_points],
            ),
            _create_list(
                "Weak links",
                f"Links of the relays' routes with less than {WEAK_MARGIN_DB:g} dB. Try a higher antenna.",
                ("Relay", "Next hop", "Margin (dB)"),
                [(name, peer, f"{margin_db:.1f}") for name, peer, margin_db in self._weak_links],
            ),
            _create_list(
                "No reliable route",
                f"These have no route to a gateway with {reliable} on each link.",
                ("Name", "Role"),
                [(site.name, site.role.name.lower()) for site in self._cut_off_sites],
            ),
        ]

    def _format_coverage(self) -> str:
        plan = self._plan
        text = f"{plan.covered_km2 / plan.area_km2:.0%} of {plan.area_km2:,.0f} km²"
        missing_km2 = plan.grid.width_m * plan.grid.height_m / 1e6 - plan.area_km2
        return text + f" (another {missing_km2:,.0f} km² have no elevation data)" * (missing_km2 >= 0.5)

    def _locate_sites(self, sites: Sequence[Site]) -> list[tuple[float, float]]:
        x_m, y_m = self._plan.grid.locate_sites(sites)
        return list(zip(x_m / self._m_per_px, y_m / self._m_per_px, strict=True))

    def _draw_terrain(self) -> Element:
        """Return the coverage colors on a hillshade that is lit from the northwest."""
        grid, (row_count, column_count) = self._plan.grid, self._plan.coverage_shape
        x_m, y_m = (np.arange(0, size_m, self._m_per_px) for size_m in (grid.width_m, grid.height_m))
        elevations_m = grid.get_elevations_m(*np.meshgrid(x_m, y_m))
        slopes = np.nan_to_num(np.sum(np.gradient(elevations_m, self._m_per_px), axis=0))
        cells = np.ix_(
            (y_m / grid.height_m * row_count).astype(int), (x_m / grid.width_m * column_count).astype(int)
        )
        margins_db = self._plan.margins_db.reshape(row_count, column_count)[cells]
        classes = np.select(
            [np.isnan(elevations_m), margins_db >= WEAK_MARGIN_DB, margins_db >= COVERAGE_MARGIN_DB_MIN],
            [3, 0, 1],
            2,
        )
        colors = np.array([list(bytes.fromhex(color[1:])) for color in _AREA_COLORS.values()])
        shades = 1 + np.round(np.tanh(1.5 * slopes) * 12) / 60
        href = _encode_png(np.minimum(colors[classes] * shades[..., None], 255))
        return create_element("image", href=href, width=len(x_m), height=len(y_m))

    def _draw_map(self) -> Element:
        plan, radios = self._plan, [*self._plan.routers, *self._plan.handhelds]
        pixels = dict(zip((site.name for site in radios), self._locate_sites(radios), strict=True))
        colors = {impact.site.name: _WEAK_COLOR for impact in self._single_points}
        colors |= {site.name: _CUT_OFF_COLOR for site in self._cut_off_sites}
        elements = [self._draw_terrain()]
        for site in plan.handhelds:
            (x, y), color = pixels[site.name], colors.get(site.name, "#333c48")
            radius = 3.5 if site.name in colors else 1.5
            elements.append(
                create_element("circle", create_tooltip(site.name), cx=x, cy=y, r=radius, fill=color)
            )
        for name, peer, margin_db in self._links:
            tooltip = create_tooltip(f"{name} to {peer}: {margin_db:.1f} dB")
            path = "M{:.1f} {:.1f}L{:.1f} {:.1f}".format(*pixels[name], *pixels[peer])
            color, dashes = (_WEAK_COLOR, "7 3") if margin_db < WEAK_MARGIN_DB else (_LINK_COLOR, "none")
            elements.append(
                create_element("path", tooltip, d=path, stroke=color, stroke_width=2, stroke_dasharray=dashes)
            )
        for site in plan.routers:
            detail = f"{site.antenna_height_m:.3g} m antenna"
            elements += draw_router(
                site.name, site.role, *pixels[site.name], colors.get(site.name, "#fff"), detail
            )
        for number, (site, *_) in enumerate(self._relays, 1):
            (pixel,), detail = self._locate_sites([site]), f"{site.lat:.5f}, {site.lon:.5f}"
            elements += draw_router(f"Suggestion {number}", site.role, *pixel, _SUGGESTION_COLOR, detail)
        width_px, height_px = plan.grid.width_m / self._m_per_px, plan.grid.height_m / self._m_per_px
        view_box = f"{(width_px - MAP_WIDTH_PX) / 2:.0f} 0 {MAP_WIDTH_PX} {height_px:.0f}"
        scale_bar = draw_scale_bar(self._m_per_px / 1000, height_px)
        return create_element("svg", *elements, *scale_bar, viewBox=view_box, class_="map")
