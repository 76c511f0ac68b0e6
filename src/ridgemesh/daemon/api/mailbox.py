"""Translation between the API's JSON objects and an endpoint's messenger."""

import asyncio
import json
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import fields
from typing import TYPE_CHECKING, Any

from ridgemesh.core.errors import InputError, NotFoundError
from ridgemesh.core.ports import ModemPort
from ridgemesh.crypto.certified_roster import CertifiedRoster
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.custody.wire import CustodyStatus
from ridgemesh.daemon.api.validation import parse_hexadecimal
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.incident_schema import PeerRecord
from ridgemesh.daemon.schema import (
    AnswerFields,
    EventRecord,
    InboxRecord,
    MailboxRecord,
    NoticeRecord,
    OutboxRecord,
    PayloadFields,
    ProofRecord,
)
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    GROUP_NOTICE_KINDS,
    Answer,
    InboxMessage,
    Location,
    Marker,
    MessageEvent,
    MessageStatus,
    Notice,
    OutboxMessage,
    PayloadType,
    PendingReason,
    RequestKey,
    TypedPayload,
)
from ridgemesh.node.names import format_call_sign, has_call_sign, resolve_address

if TYPE_CHECKING:
    from ridgemesh.node.endpoint import EndpointNode

CALL_SIGN_LOOKUP_TIMEOUT_S = 15.0  # The console abandons a request after 20 s.

_LOOKUP_POLL_INTERVAL_S = 0.2

_ANSWER_TEXTS = {None: "Not available", 0: "Present"}
_PAYLOAD_LABELS: dict[int, str] = {
    PayloadType.RECORDS: "Map or status update",
    PayloadType.UPDATE_REQUEST: "Request for an update",
    PayloadType.BLOB_REQUEST: "Request for a photo",
    PayloadType.BLOB: "Part of a photo",
}
_LOCATION_FIELD_NAMES = tuple(field.name for field in fields(Location))

_CUSTODY_REASONS = {
    CustodyStatus.FORWARDED: PendingReason.FORWARDED,
    CustodyStatus.CARRIED: PendingReason.CARRIED,
    CustodyStatus.WAITING: PendingReason.AT_GATEWAY,
}


def format_location(location: Location) -> dict[str, float]:
    return {name: getattr(location, name) for name in _LOCATION_FIELD_NAMES}


def parse_location(values: dict[str, Any]) -> Location:
    if not {"lat", "lon"} <= values.keys() <= set(_LOCATION_FIELD_NAMES):
        raise InputError(
            f"location has fields {list(values)!r:.80}, "
            "expected lat, lon and optionally altitude_m and accuracy_m"
        )
    return Location(**values)


def format_answer(answered_at_s: float, arrival_delay_s: int | None) -> AnswerFields:
    if arrival_delay_s is None:
        return AnswerFields(is_coming=False, arrives_at_s=None)
    return AnswerFields(is_coming=True, arrives_at_s=answered_at_s + arrival_delay_s)


def _format_proof(message: OutboxMessage, call_sign: str | None) -> ProofRecord | None:
    if message.proven_at_s is None or (proof := message.proof) is None:
        return None
    return {"proven_at_s": message.proven_at_s, **proof.format_fields(), "call_sign": call_sign}


def _format_message(message: InboxMessage | OutboxMessage, call_sign: str | None) -> MailboxRecord:
    record = MailboxRecord(
        row_id=message.row_id,
        message_id=message.message_id.hex(),
        call_sign=call_sign,
        created_at_s=message.created_at_s,
        is_emergency=message.is_emergency,
        is_private=False,
    )
    match message.content:
        case str(text):
            record["text"] = text
        case Location():
            record["location"] = format_location(message.content)
            record["is_point_of_interest"] = message.is_point
        case Marker(marker_kind, point, text):
            record.update({"marker_kind": marker_kind, "location": format_location(point), "text": text})
        case Answer(_, delay_s):
            record["text"] = _ANSWER_TEXTS.get(delay_s) or f"Coming in {(delay_s or 0) // 60} min"
            record["answer"] = format_answer(message.written_at_s, delay_s)
        case TypedPayload(payload_type, data):
            label = _PAYLOAD_LABELS.get(payload_type, f"Data of type {payload_type}")
            record["text"] = f"[{label}, {len(data)} bytes]"
            record["payload"] = PayloadFields(type=payload_type, data=data.hex())
        case Notice(kind, notice_id, text, location, fix_age_s, team):
            record["text"] = text
            record["notice"] = NoticeRecord(
                kind=kind, notice_id=notice_id.hex(), team=team or None, fix_age_s=fix_age_s
            )
            if location:
                record["location"] = format_location(location)
    return record


def _is_delayed(message: InboxMessage) -> bool:
    """A notice may be a repetition, and a position has its fix's time, so neither shows a delay."""
    return message.is_prompt is False and not isinstance(message.content, Notice | Location)


def create_inbox_record(message: InboxMessage, call_sign: str | None = None) -> InboxRecord:
    return {
        **_format_message(message, call_sign),
        "sender": message.sender.hex(),
        "received_at_s": message.received_at_s,
        "is_late": message.is_late,
        "is_delayed": call_sign is not None and _is_delayed(message),
        "is_to_command": message.is_to_command,
        "author": message.author.hex() if message.author else None,
        "sent_by": None,
    }


def create_outbox_record(
    message: OutboxMessage,
    call_sign: str | None = None,
    pending_reason: str | None = None,
    is_resent: bool = False,
    signer_call_sign: str | None = None,
    sent_by: str | None = None,
) -> OutboxRecord:
    return {
        **_format_message(message, call_sign),
        "recipient": message.recipient.hex(),
        "expires_at_s": message.expires_at_s,
        "status": message.status,
        "pending_reason": pending_reason,
        "held_by": None,
        "proof": _format_proof(message, signer_call_sign or call_sign),
        "is_resent": is_resent,
        "is_concurrent": False,
        "is_shared": message.is_shared,
        "sent_by": sent_by,
    }


class Mailbox:
    def __init__(
        self, node: "EndpointNode", driver: NodeDriver, roster: Roster | None, modem: ModemPort | None
    ) -> None:
        self.store = node.messenger.store
        self.messenger = node.messenger
        self._find_custody = node.find_custody
        self._get_node_status = node.get_status
        self._driver = driver
        self._roster = roster
        self._modem = modem

    async def fetch_recipient(self, name: str) -> None:
        """At a handheld with a gateway, wait for the lookup of `name` if that is an unknown call sign."""
        roster = self._roster
        if not (isinstance(roster, CertifiedRoster) and self.messenger.context.network.has_uplink):
            return
        with self.open_submission() as now_s, suppress(InputError):
            resolve_address(name, roster)  # A failure starts the lookup.
            return
        deadline_s = now_s + CALL_SIGN_LOOKUP_TIMEOUT_S * (roster.requested_call_sign == name)
        while self._driver.get_time_s() < deadline_s:
            if roster.absent_call_sign == name or has_call_sign(name, roster):
                return
            await asyncio.sleep(_LOOKUP_POLL_INTERVAL_S)

    def send_message(self, request: Mapping[str, Any]) -> OutboxRecord:
        """Commit a `SendRequest`, whose field types have been checked, to the outbox."""
        values = dict(request)
        if previous := self.resolve_idempotency_key("outbox", values):
            return self.format_outbox_message(previous)
        if "to" not in values or ("text" in values) == ("location" in values):
            raise InputError("a message requires 'to' and exactly one of 'text' and 'location'")
        recipient = resolve_address(values.pop("to"), self._roster)
        values["is_point"] = "location" in values and "fix_time_s" not in values
        content = values.pop("text") if "text" in values else parse_location(values.pop("location"))
        with self.open_submission() as now_s:
            if values.pop("is_gps_time", False):
                self.messenger.confirm_clock(values["fix_time_s"], now_s)
            return self.format_outbox_message(
                self.messenger.send_message(recipient, content, now_s, **values)
            )

    def send_position_report(self, request: Mapping[str, Any]) -> None:
        """Send a fix from `PositionReporter`, in a track report if the recipient and the fix permit that."""
        if not self._pass_track_fix(self.messenger.tracks.send_report, request):
            self.send_message({**request, "to": self._resolve_report_recipient(request["to"]).hex()})

    def log_position(self, request: Mapping[str, Any]) -> None:
        self._pass_track_fix(self.messenger.tracks.log_fix, request)

    def get_busy_share(self) -> float | None:
        """Return None in a cell, and 0 without an uplink. The radio then has no estimate."""
        radio = self._get_node_status(self._driver.get_time_s()).get("radio", {})
        if radio.get("cell", {}).get("mode") == "cell":
            return None
        network = self.messenger.context.network
        return network.busy_share if network.has_uplink else 0.0

    def _pass_track_fix(
        self, handle_fix: Callable[[bytes, Location, float, float, float], None], request: Mapping[str, Any]
    ) -> bool:
        """Return False if the fix cannot be part of a track."""
        recipient, location = self._resolve_report_recipient(request["to"]), Location(**request["location"])
        time_s = request["fix_time_s"]
        if not self.messenger.tracks.can_track(recipient, location, time_s):
            return False
        age_s = 0 if request.get("is_fix_current") else max(0, self.messenger.context.get_utc_s() - time_s)
        with self.open_submission() as now_s:
            if request.get("is_gps_time"):
                self.messenger.confirm_clock(time_s, now_s)
            elif request.get("is_fix_current"):
                self.messenger.context.clock.record_gps_time(time_s, is_trusted=False)
            handle_fix(recipient, location, time_s, age_s, now_s)
        return True

    def _resolve_report_recipient(self, name: str) -> bytes:
        """The default `report_to`, "command", means the coordinators even if a member has that call sign."""
        return (
            COMMAND_RECIPIENT if name == "command" and self._roster else resolve_address(name, self._roster)
        )

    def resolve_idempotency_key(self, route: str, values: dict[str, Any]) -> OutboxMessage | None:
        """Return the first message of a repeated request, or else bind the key in `values` to the request.

        Call it before any validation that depends on the node's state, which may have changed since then.
        """
        if (key := values.get("idempotency_key")) is None:
            return None
        key = values["idempotency_key"] = RequestKey(
            key, json.dumps([route, values], sort_keys=True).encode()
        )
        return self.messenger.find_repeated_message(key)

    @contextmanager
    def open_submission(self) -> Iterator[float]:
        """Yield the node's time for a call that adds to the outbox, then poll the node."""
        try:
            yield self._driver.get_time_s()
        finally:
            self._driver.poll_node()

    def get_outbox_message(self, message_id: str) -> OutboxMessage:
        message = self.store.get_outbox_message(parse_hexadecimal("message_id", message_id))
        if message is None:
            raise NotFoundError(f"outbox has no message {message_id:.80}")
        return message

    def get_pending_reason(self, message_id: bytes, status: str) -> PendingReason | None:
        """Without a modem, routes and the radio queue persist for a while, but nothing is transmitted."""
        reason = self.messenger.get_pending_reason(message_id)
        if reason is None and status == MessageStatus.PENDING and self.messenger.context.incident_log:
            return PendingReason.STANDBY  # A peer's message is saved before the outbox loads it.
        if reason and self._modem and not self._modem.is_connected:
            return PendingReason.NO_RADIO
        custody = reason and self._find_custody(message_id)
        return _CUSTODY_REASONS[custody.status] if custody else reason

    def format_holder(self, message_id: bytes, status: str) -> str | None:
        custody = self._find_custody(message_id) if status == MessageStatus.PENDING else None
        return self._roster.get_call_sign(custody.holder) if custody and self._roster else None

    def format_peer(self, address: bytes) -> PeerRecord:
        return PeerRecord(address=address.hex(), call_sign=format_call_sign(address, self._roster))

    def format_inbox_message(self, message: InboxMessage) -> InboxRecord:
        record = create_inbox_record(message, format_call_sign(message.sender, self._roster))
        record["sent_by"], record["is_private"] = self.format_author(message), self._is_private(message)
        if (peer := self.store.get_peer(message.sender)) and peer.display_name:
            record["display_name"] = peer.display_name
        return record

    def format_outbox_message(self, message: OutboxMessage) -> OutboxRecord:
        pending_reason = self.get_pending_reason(message.message_id, message.status)
        is_resent = (
            message.status is MessageStatus.FAILED and self.store.find_replacement(message) is not None
        )
        call_sign = format_call_sign(message.recipient, self._roster)
        signer = format_call_sign(message.signer, self._roster) if message.signer else None
        record = create_outbox_record(
            message, call_sign, pending_reason, is_resent, signer, self.format_author(message)
        )
        record["is_private"] = self._is_private(message)
        record["held_by"] = self.format_holder(message.message_id, message.status)
        record["is_concurrent"] = self.store.is_order_concurrent(message.message_id)
        return record

    def has_private_conversation(self, peer: bytes) -> bool:
        """Return whether what this node and `peer` exchange apart from `command` is labelled private."""
        member = self._roster.find_record(peer) if self._roster else None
        is_coordinator = self.messenger.context.incident_log is not None
        return member is not None and (is_coordinator or member.role is Role.COORDINATOR)

    def _is_private(self, message: InboxMessage | OutboxMessage) -> bool:
        is_group = isinstance(message.content, Notice) and message.content.kind in GROUP_NOTICE_KINDS
        peer = message.sender if isinstance(message, InboxMessage) else message.recipient
        return not (message.is_shared or is_group) and self.has_private_conversation(peer)

    def format_author(self, message: InboxMessage | OutboxMessage) -> str | None:
        author = message.author
        return (format_call_sign(author, self._roster) or author.hex()) if author else None

    def format_message(self, message: InboxMessage | OutboxMessage) -> InboxRecord | OutboxRecord:
        if isinstance(message, InboxMessage):
            return self.format_inbox_message(message)
        return self.format_outbox_message(message)

    def format_event(self, event: MessageEvent) -> EventRecord:
        return EventRecord(kind=event.kind, message=self.format_message(event.message))
