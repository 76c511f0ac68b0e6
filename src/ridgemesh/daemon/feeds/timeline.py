"""An incident's timeline as CSV and as a printable page, generated in parts."""

import csv
import re
from collections.abc import Iterator
from datetime import datetime
from html import escape
from io import StringIO

from ridgemesh.daemon.feeds.text import format_utc, replace_invalid_characters
from ridgemesh.incident.timeline import Timeline, TimelineEvent
from ridgemesh.messaging.model import UNIX_TIME_S_MAX

# A spreadsheet that splits at semicolons or tabs ignores the quotes, so a cell can also start inside a text.
_FORMULA_START = re.compile(r'^(?=[\t\r])|(?:^|(?<=[;\t\r\n]))(?=[ "]*[-=+@])')
_WRITTEN_DELAY_S_MIN = 120  # A page shows when a message was written only if it arrived this much later.
_HEADINGS = ("Time", "Event", "From", "To", "Content", "Delivery")
_STYLE = """
body { font: 10pt sans-serif; margin: 1cm }
table { border-collapse: collapse; width: 100% }
th, td { border-bottom: 1px solid #999; padding: 2pt 4pt; text-align: left; vertical-align: top }
td:first-child { white-space: nowrap }
td:nth-child(5) { white-space: pre-wrap; overflow-wrap: anywhere }
tr { break-inside: avoid }
.sos, .emergency { font-weight: bold }
@media print { body { margin: 0 } }
"""


def generate_csv(timeline: Timeline) -> Iterator[str]:
    yield "\ufeff"  # Without it, Excel does not read the file as UTF-8.
    yield _format_csv_row(("time", "written", *TimelineEvent._fields[2:]))
    for event in timeline.generate_events():
        yield _format_csv_row((format_utc(event.time_s), _format_written_time(event), *event[2:]))


def _format_written_time(event: TimelineEvent) -> str:
    """An outsider chooses any number for it."""
    return format_utc(event.written_at_s) if 0 <= event.written_at_s < UNIX_TIME_S_MAX else ""


def _format_csv_row(values: tuple[object, ...]) -> str:
    """An apostrophe keeps a spreadsheet from running a text as a formula."""
    buffer = StringIO()
    csv.writer(buffer).writerow(
        _FORMULA_START.sub("'", value) if isinstance(value, str) else value for value in values
    )
    return buffer.getvalue()


def describe_event(event: TimelineEvent) -> str:
    """Return its text, followed by its position and other details."""
    details = [] if event.lat is None else [f"{event.lat:.5f}, {event.lon:.5f}"]
    if 0 <= event.written_at_s < event.time_s - _WRITTEN_DELAY_S_MIN:
        details.append(f"written {_format_local_time(event.written_at_s)}")
    if event.callout_text:
        details.append(f"to “{event.callout_text}”")
    details += ["private"] * event.is_private
    return " ".join([event.text, *(f"[{detail}]" for detail in details)]).strip()


def _format_local_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s).astimezone().strftime("%Y-%m-%d %H:%M:%S %Z")


def format_cells(tag: str, *texts: str) -> str:
    return "".join(f"<{tag}>{escape(replace_invalid_characters(text))}</{tag}>" for text in texts)


def generate_html(timeline: Timeline) -> Iterator[str]:
    incident = timeline.incident
    end = "is still open" if incident.closed_at_s is None else f"closed {_format_local_time(incident.end_s)}"
    summary = (
        f"Incident {incident.incident_id.hex()} opened {_format_local_time(incident.opened_at_s)} and {end}."
    )
    if timeline.search:
        summary += f" Only events that contain “{timeline.search}” are listed."
    yield f'<!doctype html>\n<html lang="en"><meta charset="utf-8">{format_cells("title", incident.name)}'
    yield f"<style>{_STYLE}</style>\n{format_cells('h1', incident.name)}{format_cells('p', summary)}\n"
    yield f"<table><thead><tr>{format_cells('th', *_HEADINGS)}</thead>\n"
    for event in timeline.generate_events():
        texts = event.kind, event.sender, event.recipient, describe_event(event), event.delivery
        cells = format_cells("td", _format_local_time(event.time_s), *texts)
        yield f'<tr class="{escape(event.kind)}">{cells}\n'
    yield "</table></html>\n"


TIMELINE_GENERATORS = {"csv": generate_csv, "html": generate_html}
