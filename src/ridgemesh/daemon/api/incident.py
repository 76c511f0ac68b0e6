"""The API's routes for conversations, positions, group messages and SOS alerts."""

import asyncio
from collections.abc import Callable
from typing import Annotated, Any, TypedDict
from urllib.parse import unquote

from microdot import Request
from msgspec import Meta

from ridgemesh.core.errors import InputError
from ridgemesh.daemon.api.browser_position import FRESH_FIX_AGE_MAX_S, measure_fix_age_s
from ridgemesh.daemon.api.http_server import HttpServer
from ridgemesh.daemon.api.mailbox import Mailbox, format_answer, format_location, parse_location
from ridgemesh.daemon.api.request_schema import (
    ConversationQuery,
    LimitQuery,
    MarkReadRequest,
    OffsetQuery,
    SinceQuery,
    Unsigned,
)
from ridgemesh.daemon.api.validation import parse_body, parse_hexadecimal, parse_query
from ridgemesh.daemon.incident_schema import (
    ConversationRecord,
    DeliveryRecord,
    GroupRecord,
    GroupRequest,
    GroupSummaryRecord,
    PositionRecord,
    SosRecord,
    SosRequest,
)
from ridgemesh.daemon.schema import OutboxRecord
from ridgemesh.incident.assignments import list_assigned_members
from ridgemesh.incident.callouts import list_answers
from ridgemesh.incident.groups import GroupMessage, GroupService
from ridgemesh.incident.markers import is_marker_removed
from ridgemesh.incident.sos import SosAlert, SosService
from ridgemesh.incident.sos_repeats import is_nearby_alerted
from ridgemesh.messaging.clock import HostPort
from ridgemesh.messaging.delivery.fanout import BATCH_SIZE
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Location,
    Marker,
    NoticeKind,
    OutboxMessage,
    get_notice,
)
from ridgemesh.messaging.notices import resend_message
from ridgemesh.messaging.store import conversations, positions
from ridgemesh.messaging.store.notices import NoticeCopy, list_deliveries
from ridgemesh.messaging.store.positions import Position
from ridgemesh.messaging.store.table_check import verify_tables
from ridgemesh.messaging.store.tracks import get_last_inbox_row_id, list_received_points
from ridgemesh.messaging.track_lines import split_lines
from ridgemesh.node.names import match_team, resolve_address

_BATCH_GAP_S = 0.005  # Another request takes several turns of the event loop.


class _PositionsQuery(TypedDict, total=False):
    after_row_id: Unsigned


class _TrackQuery(SinceQuery, total=False):
    limit: Annotated[int, Meta(ge=1, le=positions.TRACK_POINT_COUNT_MAX)]


class IncidentApi:
    """Registers its routes on `server`. `get_fix` returns the GPS receiver's location and its Unix time."""

    def __init__(
        self,
        server: HttpServer,
        mailbox: Mailbox,
        get_fix: Callable[[], tuple[Location, float] | None],
        host: HostPort,
    ) -> None:
        self._host = host
        self._mailbox = mailbox
        self._store = mailbox.store
        self._context = mailbox.messenger.context
        self._format_peer = mailbox.format_peer
        self._get_fix = get_fix
        self._groups = GroupService(mailbox.messenger)
        self._sos = SosService(mailbox.messenger)
        server.add_api_routes(
            ("POST", "/outbox/<message_id>/resend", self._resend_message),
            ("GET", "/conversations", self._list_conversations),
            ("GET", "/conversations/<peer>", self._list_conversation_messages),
            ("POST", "/conversations/<peer>/read", self._mark_read),
            ("GET", "/positions", self._list_positions),
            ("GET", "/positions/<peer>", self._list_track),
            ("GET", "/urgent", self._list_urgent_messages),
            ("POST", "/urgent/<message_id>/dismiss", self._dismiss_urgent_message),
            ("GET", "/groups", self._list_group_messages),
            ("POST", "/groups", self._send_group_message),
            ("GET", "/groups/<notice_id>", self._get_group_message),
            ("POST", "/groups/<notice_id>/resend", self._resend_group_message),
            ("GET", "/sos", self._list_alerts),
            ("POST", "/sos", self._send_alert),
            ("GET", "/sos/<notice_id>", self._get_alert),
            ("POST", "/sos/<notice_id>/acknowledge", self._acknowledge_alert),
            ("POST", "/sos/<notice_id>/cancel", self._cancel_alert),
            ("POST", "/sos/<notice_id>/close", self._close_alert),
        )

    async def _resend_message(self, request: Request, message_id: str) -> OutboxRecord:
        mailbox = self._mailbox
        message, own_address = mailbox.get_outbox_message(message_id), self._context.identity.address
        if isinstance(message.content, Marker) and is_marker_removed(self._store, own_address, message):
            raise InputError("this marker was removed; send a new one")
        with mailbox.open_submission() as now_s:
            return mailbox.format_outbox_message(resend_message(mailbox.messenger, message, now_s))

    async def _list_conversations(self, request: Request) -> dict[str, Any]:
        page = parse_query(request, OffsetQuery)
        verify_tables(self._store, "conversations")
        records: list[ConversationRecord] = [
            {
                **self._format_peer(peer),
                "is_private": not is_shared and self._mailbox.has_private_conversation(peer),
                "unread_count": unread_count,
                "last_message": self._mailbox.format_message(last_message),
            }
            for peer, is_shared, unread_count, last_message in conversations.list_conversations(
                self._store, **page, excluded_peer=self._context.identity.address
            )
        ]
        return {"conversations": records, "unread_count": conversations.count_unread_messages(self._store)}

    async def _list_conversation_messages(self, request: Request, peer: str) -> dict[str, Any]:
        page = parse_query(request, ConversationQuery)
        address = self._resolve_peer(peer)
        is_shared = self._select_conversation(address, page.pop("is_private", None))
        messages = conversations.list_conversation_messages(self._store, address, is_shared=is_shared, **page)
        return {
            "messages": list(map(self._mailbox.format_message, messages)),
            "unread_row_ids": conversations.list_unread_row_ids(self._store, address, is_shared),
        }

    async def _mark_read(self, request: Request, peer: str) -> dict[str, Any]:
        values = parse_body(request, MarkReadRequest)
        row_id, address = values["row_id"], self._resolve_peer(peer)
        conversations.mark_read(
            self._store, address, row_id, self._select_conversation(address, values.get("is_private"))
        )
        return {}

    async def _list_positions(self, request: Request) -> dict[str, Any]:
        query = parse_query(request, _PositionsQuery)
        if not query.get("after_row_id"):
            verify_tables(self._store, "contacts")
        newest_positions = [
            position
            for position in positions.list_newest_positions(self._store, **query)
            if self._is_position_source(position.address)
        ]
        if own_position := self.find_own_position():
            newest_positions.append(own_position)
        cursor = {"last_row_id": get_last_inbox_row_id(self._store)} if query else {}
        return {"positions": self._format_positions(newest_positions), **cursor}

    async def _list_track(self, request: Request, peer: str) -> dict[str, Any]:
        page = parse_query(request, _TrackQuery)
        address = self._resolve_peer(peer)
        since_s, limit = page.get("since_s", 0), page.get("limit", positions.TRACK_POINT_COUNT_MAX)
        points = list_received_points(self._store, address, since_s, limit)
        records: list[dict[str, object]] = []
        for line in split_lines(points if self._is_position_source(address) else []):
            first, *others = self._format_positions([Position(address, p.location, p.time_s) for p in line])
            records += {**first, "is_after_gap": True} if records else {**first}, *map(dict, others)
        return {"positions": records}

    async def _list_urgent_messages(self, request: Request) -> dict[str, Any]:
        verify_tables(self._store, "urgent_messages")
        messages = conversations.list_urgent_messages(self._store)
        return {"messages": list(map(self._mailbox.format_inbox_message, messages))}

    async def _dismiss_urgent_message(self, request: Request, message_id: str) -> dict[str, Any]:
        conversations.dismiss_urgent_message(self._store, parse_hexadecimal("message_id", message_id))
        return {}

    async def _list_group_messages(self, request: Request) -> dict[str, list[GroupSummaryRecord]]:
        page = parse_query(request, OffsetQuery)
        return {"groups": list(map(self._format_group_summary, self._groups.list_group_messages(**page)))}

    async def _send_group_message(self, request: Request) -> GroupRecord:
        values = parse_body(request, GroupRequest)
        message = self._mailbox.resolve_idempotency_key("groups", values) or self._start_group_message(values)
        while True:
            await asyncio.sleep(_BATCH_GAP_S)
            with self._mailbox.open_submission() as now_s:
                if not self._mailbox.messenger.fanout.save_next_batch(now_s):
                    break
        return self._format_group(self._groups.get_group_message(get_notice(message).notice_id))

    def _start_group_message(self, values: dict[str, Any]) -> OutboxMessage:
        if ("team" in values) == values.pop("is_to_everyone", False):
            raise InputError("a group message requires either 'team' or 'is_to_everyone': true")
        teams = (member.team for member in list_assigned_members(self._context))
        team = match_team(values.pop("team"), teams) if "team" in values else None
        with self._mailbox.open_submission() as now_s:
            return self._groups.start_group_message(team, values.pop("text"), now_s, **values).message

    async def _get_group_message(self, request: Request, notice_id: str) -> GroupRecord:
        return self._format_group(self._groups.get_group_message(_parse_notice_id(notice_id)))

    async def _resend_group_message(self, request: Request, notice_id: str) -> GroupRecord:
        """If the node stops between two commits, the remaining members are still listed as failed."""
        group_id = _parse_notice_id(notice_id)
        recipients = self._groups.list_failed_recipients(self._groups.get_group_message(group_id))
        for start in range(0, len(recipients), BATCH_SIZE):
            await asyncio.sleep(_BATCH_GAP_S)
            with self._mailbox.open_submission() as now_s:
                self._groups.resend_group_message(
                    group_id, now_s, set(recipients[start : start + BATCH_SIZE])
                )
        return self._format_group(self._groups.get_group_message(group_id))

    async def _list_alerts(self, request: Request) -> dict[str, list[SosRecord]]:
        alerts = self._sos.list_alerts(**parse_query(request, LimitQuery))
        return {"alerts": list(map(self._format_alert, alerts))}

    async def _send_alert(self, request: Request) -> SosRecord:
        context = self._context
        values = parse_body(request, SosRequest)
        fix_age = values.pop("fix_age", None)  # It grows between the repetitions of one request.
        if previous := self._mailbox.resolve_idempotency_key("sos", values):
            return self._format_alert(self._sos.get_alert(get_notice(previous).notice_id))
        recipients = [resolve_address(name, context.roster) for name in values.pop("to", ())]
        if "fix_time_s" in values and "location" not in values:
            raise InputError("fix_time_s requires a location")
        if fix_age and ("fix_time_s" in values or "location" not in values):
            raise InputError("fix_age requires a location, and excludes fix_time_s")
        utc_s = context.get_utc_s()
        fix_time_s = (
            utc_s - measure_fix_age_s(self._host, fix_age) if fix_age else values.pop("fix_time_s", utc_s)
        )
        position = (
            Position(context.identity.address, parse_location(values.pop("location")), fix_time_s)
            if "location" in values
            else None
        )
        # A console sends its last fix in any case, since a restart can take the GPS fix from the node.
        if position is None or fix_age or utc_s - fix_time_s > FRESH_FIX_AGE_MAX_S:
            own_position = self.find_own_position()
            threshold_s = min(fix_time_s, utc_s - FRESH_FIX_AGE_MAX_S)
            if position is None or (own_position and own_position.fixed_at_s > threshold_s):
                position = own_position
        with self._mailbox.open_submission() as now_s:
            return self._format_alert(self._sos.send_alert(position, now_s, recipients=recipients, **values))

    async def _get_alert(self, request: Request, notice_id: str) -> SosRecord:
        return self._format_alert(self._sos.get_alert(_parse_notice_id(notice_id)))

    async def _acknowledge_alert(self, request: Request, notice_id: str) -> SosRecord:
        with self._mailbox.open_submission() as now_s:
            return self._format_alert(self._sos.acknowledge_alert(_parse_notice_id(notice_id), now_s))

    async def _cancel_alert(self, request: Request, notice_id: str) -> SosRecord:
        with self._mailbox.open_submission() as now_s:
            return self._format_alert(self._sos.cancel_alert(_parse_notice_id(notice_id), now_s))

    async def _close_alert(self, request: Request, notice_id: str) -> SosRecord:
        with self._mailbox.open_submission() as now_s:
            return self._format_alert(self._sos.close_alert(_parse_notice_id(notice_id), now_s))

    def _select_conversation(self, peer: bytes, is_private: int | None) -> bool | None:
        """Return the conversation's `is_shared`, or None for all that was exchanged with `peer`."""
        return (
            None if is_private is None or not self._mailbox.has_private_conversation(peer) else not is_private
        )

    def _resolve_peer(self, path_segment: str) -> bytes:
        return resolve_address(unquote(path_segment), self._context.roster)

    def _is_position_source(self, address: bytes) -> bool:
        return positions.is_position_source(self._store, self._context.roster, address)

    def find_own_position(self) -> Position | None:
        """Return the newer of the GPS fix and the last fix of itself that this node sent."""
        address, fix = self._context.identity.address, self._get_fix()
        candidates = (
            self._context.find_own_position(),
            Position(address, *fix) if fix else None,
        )
        return max(filter(None, candidates), key=lambda position: position.fixed_at_s, default=None)

    def _format_positions(self, track: list[Position]) -> list[PositionRecord]:
        peers = {address: self._format_peer(address) for address in {position.address for position in track}}
        return [
            {**peers[address], "location": format_location(location), "fixed_at_s": fixed_at_s}
            for address, location, fixed_at_s in track
        ]

    def _format_delivery(self, delivery: NoticeCopy) -> DeliveryRecord:
        peer = signer = self._format_peer(delivery.recipient)
        if delivery.signer and delivery.signer != delivery.recipient:
            signer = self._format_peer(delivery.signer)
        return {
            **peer,
            "message_id": delivery.message_id.hex(),
            "status": delivery.status,
            "pending_reason": self._mailbox.get_pending_reason(delivery.message_id, delivery.status),
            "held_by": self._mailbox.format_holder(delivery.message_id, delivery.status),
            "proven_at_s": delivery.proven_at_s,
            "proven_by": None if delivery.proven_at_s is None else signer["call_sign"],
        }

    def _format_group_summary(self, group_message: GroupMessage) -> GroupSummaryRecord:
        notice = get_notice(group_message.message)
        delays_s = [answer.arrival_delay_s for answer in list_answers(self._context, notice.notice_id)]
        return GroupSummaryRecord(
            notice_id=notice.notice_id.hex(),
            text=notice.text,
            team=notice.team or None,
            is_callout=notice.kind is NoticeKind.CALLOUT,
            created_at_s=group_message.message.created_at_s,
            member_count=group_message.member_count,
            proven_count=group_message.proven_count,
            coming_count=len(delays_s) - delays_s.count(None),
            unavailable_count=delays_s.count(None),
            sent_by=self._mailbox.format_author(group_message.message),
        )

    def _format_group(self, group_message: GroupMessage) -> GroupRecord:
        notice = get_notice(group_message.message)
        deliveries = list_deliveries(self._store, notice)
        return {
            **self._format_group_summary(group_message),
            "deliveries": list(map(self._format_delivery, deliveries)),
            "answers": [
                {**self._format_peer(address), **format_answer(time_s, delay_s), "answered_at_s": time_s}
                for address, time_s, delay_s in list_answers(self._context, notice.notice_id)
            ],
        }

    def _format_alert(self, alert: SosAlert) -> SosRecord:
        notice, sender = get_notice(alert.message), self._sos.get_author(alert.message)
        closer = alert.closure and self._sos.get_author(alert.closure)
        if closer == sender:  # A forwarded closure does not name its coordinator.
            closer = COMMAND_RECIPIENT
        return {
            **self._format_peer(sender),
            "notice_id": notice.notice_id.hex(),
            "is_own": isinstance(alert.message, OutboxMessage),
            "is_private": not alert.message.is_shared and self._mailbox.has_private_conversation(sender),
            "state": alert.state,
            "text": notice.text,
            "location": format_location(notice.location) if notice.location else None,
            "fix_age_s": notice.fix_age_s,
            "created_at_s": alert.message.created_at_s,
            "received_at_s": None
            if isinstance(alert.message, OutboxMessage)
            else alert.message.received_at_s,
            "deliveries": list(map(self._format_delivery, alert.deliveries)),
            "update_deliveries": list(map(self._format_delivery, alert.update_deliveries)),
            "acknowledgements": [
                {
                    **self._format_peer(self._sos.get_author(message)),
                    "acknowledged_at_s": message.created_at_s,
                }
                for message in alert.acknowledgements
            ],
            "is_acknowledgement_delivered": alert.is_acknowledgement_delivered,
            "closed_at_s": alert.closure.created_at_s if alert.closure else None,
            "closed_by": self._format_peer(closer)["call_sign"] if closer else None,
            "heard_at_s": alert.heard_at_s,
            "is_nearby_alerted": is_nearby_alerted(self._store, notice.notice_id),
            "cancelled_at_s": alert.cancellation.created_at_s if alert.cancellation else None,
        }


def _parse_notice_id(text: str) -> bytes:
    return parse_hexadecimal("notice_id", text)
