"""Printable pages with the contents of ICS 204, 211, 214 and 309 and of a clue log, for one period."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple

from ridgemesh.daemon.feeds.timeline import describe_event, format_cells
from ridgemesh.incident.search.clues import list_clues
from ridgemesh.incident.search.people import FIELD_STATUSES, PersonStatus, generate_reported_lines
from ridgemesh.incident.search.radio_log import SHAPE_KIND, VOICE_KIND, LogLine, list_lines
from ridgemesh.incident.timeline import Timeline, TimelineEvent
from ridgemesh.messaging.model import NoticeKind
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.node.names import format_call_sign

_STYLE = """
body { font: 10pt sans-serif; margin: 1cm }
h1 { font-size: 15pt } h2 { font-size: 12pt; margin-bottom: 4pt; break-after: avoid }
table { border-collapse: collapse; width: 100%; margin-bottom: 10pt }
th, td { border: 1px solid #000; padding: 3pt 4pt; text-align: left; vertical-align: top }
td { white-space: pre-wrap; overflow-wrap: break-word; max-width: 10cm } th { background: #eee }
tr { break-inside: avoid }
@media print { body { margin: 0 } }
"""
_EVENT_LABELS = {
    "answer": "Answer",
    "callout": "Call-out",
    "group": "Group message",
    "marker_removal": "Marker removed",
    "message": "",
    "sos": "SOS",
    "sos_ack": "SOS acknowledged",
    "sos_cancel": "SOS cancelled",
    "sos_close": "SOS closed",
    "sos_open": "SOS open again",
    "team": "Assignment",
}

_Row = Sequence[str]


class TeamSheet(NamedTuple):
    name: str
    assignment: str
    members: list[tuple[str, str, str]]  # Call sign, name and contact.
    shapes: list[str]  # Their descriptions.


@dataclass(frozen=True, slots=True)
class FormSource:
    """The period is from Unix time `since_s` to before `until_s`, within the incident of `timeline`."""

    timeline: Timeline
    since_s: float
    until_s: float
    printed_at_s: float
    teams: Sequence[TeamSheet]  # As they are now.
    briefing: str

    def list_events(self) -> list[TimelineEvent]:
        period = self.timeline.incident._replace(opened_at_s=self.since_s, closed_at_s=self.until_s)
        events = replace(self.timeline, incident=period).generate_events()
        return [event for event in events if event.message_id and event.time_s < self.until_s]

    def list_lines(self, *kinds: str) -> list[LogLine]:
        """Return the lines of `kinds` up to the period's end, oldest first."""
        lines = list_lines(MessageStore(self.timeline.database))
        return [line for line in lines if line.kind in kinds and line.time_s < self.until_s]

    def list_status_lines(self) -> list[LogLine]:
        """A handheld's own report takes the name, contact and team of that radio's previous line."""
        reports = generate_reported_lines(MessageStore(self.timeline.database), self.timeline.roster)
        lines = [*self.list_lines(*PersonStatus), *(line for line in reports if line.time_s < self.until_s)]
        lines.sort(key=attrgetter("time_s"))
        last_lines: dict[str, LogLine] = {}
        for index, line in enumerate(lines):
            if line.logged_by == line.sender and (last := last_lines.get(line.sender)):
                line = lines[index] = line._replace(recipient=last.recipient, text=last.text, team=last.team)
            last_lines[line.sender] = line
        return lines


def _format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s).strftime("%Y\u2011%m\u2011%d\u00a0%H:%M")


def _format_table(headings: _Row, rows: Iterable[_Row]) -> str:
    body = "".join(f"<tr>{format_cells('td', *row)}\n" for row in rows)
    body = body or f'<tr><td colspan="{len(headings)}">None in this period.</td>\n'
    return f"<table><thead><tr>{format_cells('th', *headings)}</thead>\n{body}</table>\n"


def _format_log(source: FormSource, headings: _Row, rows: Iterable[tuple[Any, ...]]) -> str:
    """Each of `rows` starts with its Unix time. Those before the period are omitted."""
    ordered = sorted(rows, key=itemgetter(0))
    return _format_table(
        ("Time", *headings), ((_format_time(t), *row) for t, *row in ordered if t >= source.since_s)
    )


def _label_event(event: TimelineEvent) -> str:
    label = _EVENT_LABELS.get(event.kind, event.kind.capitalize())
    return ": ".join(filter(None, (label, describe_event(event))))


def _select_effective_lines(lines: list[LogLine], since_s: float) -> list[LogLine]:
    """Return each sender's last line before `since_s`, and all later lines."""
    earlier = {line.sender: line for line in lines if line.time_s < since_s}
    return [*earlier.values(), *(line for line in lines if line.time_s >= since_s)]


def _list_past_teams(source: FormSource) -> list[TeamSheet]:
    """Return each team with the people who were out and the shapes that it had at any time of the period."""
    members: defaultdict[str, list[tuple[str, str, str]]] = defaultdict(list)
    shapes: defaultdict[str, dict[str, str]] = defaultdict(dict)
    for line in _select_effective_lines(source.list_status_lines(), source.since_s):
        if line.kind in FIELD_STATUSES:
            members[line.team or line.sender].append((line.sender, line.recipient, line.text))
    for line in _select_effective_lines(source.list_lines(SHAPE_KIND), source.since_s):
        if line.team:
            shapes[line.team][line.sender] = line.text
    return [
        TeamSheet(name, "", sorted(set(members[name])), list(shapes[name].values()))
        for name in sorted({*members, *shapes})
    ]


def _describe_shape_line(line: LogLine) -> str:
    return f"{line.team} gets {line.text}" if line.team else f"{line.sender} has no team"


def _generate_assignments(source: FormSource) -> Iterator[str]:
    teams = source.teams
    if source.until_s >= source.printed_at_s:
        yield format_cells("p", "The teams are listed as they were when this page was printed.")
        if source.briefing:
            yield _format_table(["Special instructions"], [[source.briefing]])
    elif teams := _list_past_teams(source):
        yield format_cells(
            "p", "Each team is listed with all its segments and deployed people of the period."
        )
    for team in teams:
        cells = {"Work assignment": team.assignment} if team.assignment else {}
        cells["Segments"] = "\n".join(team.shapes) or "None"
        yield format_cells("h2", f"{team.name}: {len(team.members)} assigned")
        yield _format_table(list(cells), [list(cells.values())])
        yield _format_table(("Radio", "Name", "Contact"), team.members)
    yield format_cells("h2", "Assignments given in this period")
    events = (event for event in source.list_events() if event.kind == NoticeKind.TEAM)
    rows = [(e.time_s, e.text, e.sender, e.delivery) for e in events]
    rows += (
        (line.time_s, _describe_shape_line(line), line.logged_by, "")
        for line in source.list_lines(SHAPE_KIND)
    )
    yield _format_log(source, ("Team, members and assignment", "Given by", "Delivery"), rows)


def _generate_check_ins(source: FormSource) -> Iterator[str]:
    """Yield a row for each person's sign-in, which may precede the period."""
    stays: list[list[LogLine]] = []
    open_stays: dict[str, list[LogLine]] = defaultdict(list)  # By call sign.
    for line in source.list_status_lines():
        if not (stay := open_stays[line.sender]):
            stays.append(stay)
        stay.append(line)
        if line.kind == PersonStatus.SIGNED_OUT:
            del open_stays[line.sender]
    rows = []
    for stay in stays:
        last, is_ended = stay[-1], stay[-1].kind == PersonStatus.SIGNED_OUT
        if not is_ended or last.time_s >= source.since_s:
            end = _format_time(last.time_s) if is_ended else f"Not signed out ({last.kind.replace('_', ' ')})"
            names = ", then ".join(dict.fromkeys(line.recipient for line in stay if line.recipient))
            rows.append((names, last.sender, last.text, _format_time(stay[0].time_s), end, stay[0].logged_by))
    yield _format_table(("Name", "Radio", "Contact", "Checked in", "Checked out", "Checked in by"), rows)


def _generate_activities(source: FormSource) -> Iterator[str]:
    rows = [
        (e.time_s, e.sender, _label_event(e))
        for e in source.list_events()
        if e.kind not in ("message", "answer")
    ]
    rows += (
        (
            line.time_s,
            line.logged_by,
            f"{line.recipient or 'Unnamed'} ({line.sender}): {line.kind.replace('_', ' ')}",
        )
        for line in source.list_status_lines()
    )
    rows += (
        (line.time_s, line.logged_by, _describe_shape_line(line)) for line in source.list_lines(SHAPE_KIND)
    )
    yield _format_log(source, ("By", "Notable activity"), rows)


def _generate_communications(source: FormSource) -> Iterator[str]:
    rows = [(e.time_s, e.sender, e.recipient, "Mesh", _label_event(e)) for e in source.list_events()]
    lines = source.list_lines(VOICE_KIND)
    rows += ((line.time_s, line.sender, line.recipient, "Voice", line.text) for line in lines)
    yield _format_log(source, ("From", "To", "Via", "Message"), rows)


def _generate_clues(source: FormSource) -> Iterator[str]:
    timeline = source.timeline
    clues = list_clues(MessageStore(timeline.database), timeline.own_address, timeline.incident.opened_at_s)
    rows = (
        (
            str(clue.number),
            _format_time(clue.report.created_at_s),
            _format_time(clue.saved_at_s),
            format_call_sign(clue.report.author, timeline.roster) or "",
            clue.report.marker.location.format_text(),
            clue.report.marker.text + " [has a photo]" * bool(clue.photo_id),
            clue.status.replace("_", " ") + ", removed from the map" * clue.is_removed,
            clue.note,
        )
        for clue in clues
        if source.since_s <= clue.saved_at_s < source.until_s
    )
    yield _format_table(
        ("No.", "Marked", "Received", "By", "Location (WGS 84)", "Description", "Status", "Action"), rows
    )


FORMS: dict[str, tuple[str, Callable[[FormSource], Iterator[str]]]] = {
    "204": ("Assignment list (ICS 204)", _generate_assignments),
    "211": ("Check-in list (ICS 211)", _generate_check_ins),
    "214": ("Activity log (ICS 214)", _generate_activities),
    "309": ("Communications log (ICS 309)", _generate_communications),
    "clues": ("Clue log", _generate_clues),
}


def format_form(name: str, source: FormSource) -> str:
    title, generate_parts = FORMS[name]
    zone = datetime.fromtimestamp(source.since_s).astimezone().tzname() or ""
    header = source.timeline.incident.name, _format_time(source.since_s), _format_time(source.until_s), zone
    author = format_call_sign(source.timeline.own_address, source.timeline.roster) or ""
    return "".join(
        [
            f'<!doctype html>\n<html lang="en"><meta charset="utf-8">{format_cells("title", title)}',
            f"<style>{_STYLE}</style>\n{format_cells('h1', title)}\n",
            _format_table(("Incident name", "Operational period from", "To", "Time zone"), [header]),
            *generate_parts(source),
            _format_table(
                ("Printed at", "Date and time", "Prepared by (name, position, signature)"),
                [(author, _format_time(source.printed_at_s), "\n\n")],
            ),
            "</html>\n",
        ]
    )
