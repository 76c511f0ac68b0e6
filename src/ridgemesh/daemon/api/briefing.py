"""The API's routes for the briefing, the clue log, their photos, and a searcher's update from `command`."""

import asyncio
from base64 import b64encode
from typing import Any, Required, TypedDict

from microdot import Request

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox, format_location
from ridgemesh.daemon.api.shapes import parse_choice
from ridgemesh.daemon.api.uploads import Uploads
from ridgemesh.daemon.api.validation import parse_body, parse_hexadecimal
from ridgemesh.incident.search import briefing, clues, photos, requests
from ridgemesh.incident.search.clues import Clue, ClueStatus
from ridgemesh.incident.search.records import get_incident_log
from ridgemesh.incident.search.team_views import read_team_view
from ridgemesh.messaging.model import PayloadType
from ridgemesh.messaging.store.payloads import list_sent_payloads
from ridgemesh.node.validation import Text


class _BriefingRequest(TypedDict, total=False):
    text: Required[Text]
    upload_id: Text
    has_photo: bool


class _ClueRequest(TypedDict, total=False):
    status: Text
    note: Text
    upload_id: Text


class BriefingApi:
    """Registers its routes on `server`."""

    def __init__(self, server: HttpServer, mailbox: Mailbox, uploads: Uploads) -> None:
        self._mailbox = mailbox
        self._messenger = mailbox.messenger
        self._context = mailbox.messenger.context
        self._uploads = uploads
        server.add_api_routes(
            ("GET", "/briefing", self._get_briefing),
            ("POST", "/briefing", self._save_briefing),
            ("POST", "/briefing/fetch-photo", self._fetch_briefing_photo),
            ("GET", "/clues", self._list_clues),
            ("POST", "/clues/<marker_id>", self._change_clue),
            ("POST", "/clues/<marker_id>/fetch-photo", self._fetch_clue_photo),
            ("GET", "/team-view", self._get_team_view),
            ("POST", "/team-view", self._request_update),
        )

    async def _get_briefing(self, request: Request) -> dict[str, Any]:
        card = briefing.read_briefing(self._context)
        photo = _format_photo(briefing.read_briefing_photo(self._context, card)) if card.has_photo else None
        return {
            "number": card.number,
            "text": card.text,
            "changed_at_s": card.changed_at_s or None,
            "photo": photo,
        }

    async def _save_briefing(self, request: Request) -> dict[str, Any]:
        values = parse_body(request, _BriefingRequest)
        get_incident_log(self._context, "change the briefing")
        photo_id = None if values.get("has_photo", True) else b""
        if "upload_id" in values:
            photo_id = await self._save_photo(values["upload_id"])
        with self._mailbox.open_submission() as now_s:
            briefing.save_briefing(self._messenger, values["text"], photo_id, now_s)
        return await self._get_briefing(request)

    async def _fetch_briefing_photo(self, request: Request) -> dict[str, Any]:
        card = briefing.read_briefing(self._context)
        if not card.has_photo:
            raise InputError("the briefing has no photo")
        with self._mailbox.open_submission() as now_s:
            briefing.request_briefing_photo(self._messenger, card, now_s)
        return await self._get_briefing(request)

    async def _list_clues(self, request: Request) -> dict[str, Any]:
        return {"clues": list(map(self._format_clue, clues.list_current_clues(self._context)))}

    async def _change_clue(self, request: Request, marker_id: str) -> dict[str, Any]:
        values, clue = parse_body(request, _ClueRequest), self._get_clue(marker_id)
        status = (
            ClueStatus(parse_choice("status", values["status"], list(ClueStatus)))
            if "status" in values
            else None
        )
        photo_id = await self._save_photo(values["upload_id"]) if "upload_id" in values else None
        with self._mailbox.open_submission() as now_s:
            if status or "note" in values:
                clues.change_clue(self._context, clue, status, values.get("note"))
            if photo_id:
                clues.attach_photo(self._messenger, clue, photo_id, now_s)
        return self._format_clue(self._get_clue(marker_id))

    async def _fetch_clue_photo(self, request: Request, marker_id: str) -> dict[str, Any]:
        clue = self._get_clue(marker_id)
        if not clue.photo_id:
            raise InputError(f"clue {clue.number} has no photo")
        with self._mailbox.open_submission() as now_s:
            photos.request_photo(self._messenger, clue.photo_id, clue.report.author, now_s)
        return self._format_clue(clue)

    async def _get_team_view(self, request: Request) -> dict[str, Any]:
        view = read_team_view(self._context)
        sent = list_sent_payloads(self._context.store, PayloadType.UPDATE_REQUEST)
        return {
            "created_at_s": view and view.created_at_s,
            "request": {"created_at_s": sent[-1].created_at_s, "status": sent[-1].status} if sent else None,
            "positions": [
                {
                    **self._mailbox.format_peer(address),
                    "location": format_location(location),
                    "fixed_at_s": time_s,
                }
                for address, location, time_s in (view.positions if view else ())
            ],
            "markers": [
                {"kind": marker.kind, "location": format_location(marker.location), "text": marker.text}
                for marker in (view.markers if view else ())
            ],
        }

    async def _request_update(self, request: Request) -> dict[str, Any]:
        if self._context.incident_log:
            raise InputError("only a handheld asks for an update; a coordinator has the incident log")
        with self._mailbox.open_submission() as now_s:
            requests.request_update(self._messenger, now_s)
        return await self._get_team_view(request)

    def _get_clue(self, marker_id: str) -> Clue:
        return clues.get_clue(self._context, parse_hexadecimal("marker_id", marker_id))

    async def _save_photo(self, upload_id: str) -> bytes:
        data = await asyncio.to_thread(_reduce_photo, self._uploads.take_file(upload_id))
        with self._mailbox.open_submission():
            return photos.save_photo(self._context, data)

    def _format_clue(self, clue: Clue) -> dict[str, Any]:
        report, is_coordinator = clue.report, self._context.incident_log is not None
        return {
            **self._mailbox.format_peer(report.author),
            "marker_id": report.marker_id.hex(),
            "message_id": report.message.message_id.hex(),
            "location": format_location(report.marker.location),
            "text": report.marker.text,
            "created_at_s": report.created_at_s,
            "is_removed": clue.is_removed,
            "number": clue.number if is_coordinator else None,
            "status": clue.status if is_coordinator else None,
            "note": clue.note,
            "photo": _format_photo(photos.read_photo(self._context.store, clue.photo_id, report.author))
            if clue.photo_id
            else None,
        }


def _format_photo(progress: photos.PhotoProgress) -> dict[str, Any]:
    return {
        "webp": progress.data and b64encode(progress.data).decode(),
        "is_requested": progress.is_requested,
        "received_part_count": len(progress.parts),
        "part_count": progress.part_count,
    }


def _reduce_photo(data: bytes) -> bytes:
    from ridgemesh.daemon.feeds.thumbnails import reduce_photo

    return reduce_photo(data)
