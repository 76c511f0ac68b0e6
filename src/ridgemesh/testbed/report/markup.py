"""HTML and SVG elements. Serialization escapes all text and attribute values."""

from collections.abc import Iterable, Mapping, Sequence
from xml.etree.ElementTree import Element, tostring

_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2430; background: #fff; max-width: 1100px;
       margin: auto; padding: 16px }
h2 { font-size: 18px; margin: 28px 0 4px }
p { margin: 4px 0 10px; color: #4a5563 }
svg { display: block; width: 100% }
svg text { font-size: 13px; fill: #333c48 }
section { overflow-x: auto }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: 4px 10px; text-align: right; border-bottom: 1px solid #e2e6ea }
th:first-child, td:first-child { text-align: left; padding-left: 0 }
.grid { display: grid; gap: 0 32px; grid-template-columns: repeat(auto-fit, minmax(min(420px, 100%), 1fr)) }
.legend { display: flex; flex-wrap: wrap; gap: 4px 14px; margin: 6px 0; font-size: 13px; line-height: 14px }
.legend span { border-left: 14px solid; padding-left: 5px }
.bars { display: grid; grid-template-columns: auto 1fr; gap: 3px 10px; font-size: 13px }
.bars div { display: flex }
.map { background: #f5f6f3; min-width: 700px }
.map text { font-size: 11px; paint-order: stroke; stroke: #f5f6f3; stroke-width: 3px }
"""


def create_element(
    tag: str, *children: Element, text: str | None = None, **attributes: str | float
) -> Element:
    """In attribute names, a trailing underscore is dropped and others become hyphens."""
    element = Element(tag)
    for name, value in attributes.items():
        element.set(name.rstrip("_").replace("_", "-"), value if isinstance(value, str) else f"{value:.5g}")
    element.text = text
    element.extend(children)
    return element


def create_tooltip(text: str) -> Element:
    return create_element("title", text=text)


def create_section(heading: str, description: str, *children: Element) -> Element:
    return create_element(
        "section", create_element("h2", text=heading), create_element("p", text=description), *children
    )


def create_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> Element:
    def create_row(tag: str, cells: Sequence[str]) -> Element:
        return create_element("tr", *(create_element(tag, text=cell) for cell in cells))

    return create_element("table", create_row("th", headings), *(create_row("td", row) for row in rows))


def create_legend(colors: Mapping[str, str]) -> Element:
    items = (
        create_element("span", text=name, style=f"border-color:{color}") for name, color in colors.items()
    )
    return create_element("div", *items, class_="legend")


def render_html(title: str, summary: str, *children: Element) -> str:
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        create_element("title", text=title),
        create_element("style", text=_STYLE),
    )
    body = create_element(
        "body", create_element("h1", text=title), create_element("p", text=summary), *children
    )
    return "<!doctype html>\n" + tostring(create_element("html", head, body, lang="en"), "unicode", "html")
