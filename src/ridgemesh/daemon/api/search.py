"""Registers the routes of the search tools, described in docs/reference/api.md."""

from collections.abc import Callable
from pathlib import Path

from ridgemesh.daemon.api.briefing import BriefingApi
from ridgemesh.daemon.api.forms import FormApi
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox
from ridgemesh.daemon.api.people import PeopleApi
from ridgemesh.daemon.api.shapes import ShapeApi
from ridgemesh.daemon.api.tracks import TrackApi
from ridgemesh.daemon.api.uploads import Uploads
from ridgemesh.incident.accountability import Accountability


def register_search_routes(
    server: HttpServer,
    mailbox: Mailbox,
    database_path: Path,
    read_accountability: Callable[[], Accountability],
) -> None:
    uploads = Uploads(server)
    tracks = TrackApi(server, mailbox.messenger.context, database_path.with_name("tracks.sqlite"))
    ShapeApi(server, mailbox, tracks, uploads)
    PeopleApi(server, mailbox, read_accountability)
    BriefingApi(server, mailbox, uploads)
    FormApi(server, mailbox, database_path)
