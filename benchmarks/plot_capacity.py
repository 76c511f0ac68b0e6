"""Draws docs/capacity.svg from the table rows of docs/performance.md that start with "On time, ".

Run: uv run python benchmarks/plot_capacity.py
"""

from pathlib import Path
from xml.etree.ElementTree import Element, indent, tostring

from ridgemesh.testbed.report.charts import DataPoint, create_line_chart
from ridgemesh.testbed.report.markup import create_element

DOCS_DIRECTORY = Path(__file__).parents[1] / "docs"
ROW_PREFIX = "On time, "
TITLE = "Percent of messages proven within 120 s"


def parse_series(markdown: str) -> dict[str, list[DataPoint]]:
    """Return the percentages of each row by load, without empty cells. The header has the loads."""
    series, loads = {}, []
    for line in markdown.splitlines():
        label, *cells = (cell.strip() for cell in line.strip("|").split("|"))
        if label == "Messages/h":
            loads = [float(cell.replace(",", "")) for cell in cells]
        elif label.startswith(ROW_PREFIX):
            series[label.removeprefix(ROW_PREFIX)] = [
                DataPoint(load, float(cell.removesuffix("%")))
                for load, cell in zip(loads, cells, strict=True)
                if cell
            ]
    return series


def create_plot(series: dict[str, list[DataPoint]]) -> Element:
    """Return the report's line chart as a standalone SVG document, with a title and a legend."""
    chart, _html_legend = create_line_chart(series, "Messages per hour")
    legend = []
    for index, (name, line) in enumerate(zip(series, chart.iter("polyline"), strict=True)):
        y = 338 + 18 * index
        legend.append(create_element("circle", cx=60, cy=y - 4, r=4, fill=line.get("stroke")))
        legend.append(create_element("text", text=name, x=72, y=y))
    return create_element(
        "svg",
        create_element("rect", width="100%", height="100%", fill="#fff"),
        create_element("text", text=TITLE, x=20, y=20),
        create_element("g", *chart, transform="translate(0 30)"),
        *legend,
        xmlns="http://www.w3.org/2000/svg",
        viewBox=f"0 0 520 {332 + 18 * len(series)}",
        width=620,
        font_family="sans-serif",
        font_size=12,
    )


if __name__ == "__main__":
    plot = create_plot(parse_series((DOCS_DIRECTORY / "performance.md").read_text()))
    indent(plot)
    (DOCS_DIRECTORY / "capacity.svg").write_bytes(tostring(plot) + b"\n")
