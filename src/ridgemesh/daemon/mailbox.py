"""Translation between the API's JSON objects and an endpoint's messenger."""

import re
import unicodedata
from dataclasses import asdict, fields
from difflib import get_close_matches
from typing import TYPE_CHECKING, Any

from ridgemesh.core.errors import InputError
from ridgemesh.crypto.roster import Member, Roster
from ridgemesh.daemon.driver import NodeDriver
from ridgemesh.daemon.schema import EventRecord, InboxRecord, MessageRecord, OutboxRecord, ProofRecord
from ridgemesh.messaging.model import Content, InboxMessage, Location, MessageEvent, OutboxMessage
from ridgemesh.node.config import ENDPOINT_ROLES

if TYPE_CHECKING:
    from ridgemesh.node.endpoint import EndpointNode

_ADDRESS_PATTERN = re.compile(r"<?([0-9a-f]{32})>?")  # Reticulum tools print addresses in angle brackets.
_SEND_FIELD_TYPES: dict[str, tuple[str, tuple[type, ...]]] = {
    "to": ("a string", (str,)),
    "text": ("a string", (str,)),
    "location": ("an object", (dict,)),
    "fix_time_s": ("a number", (int, float)),
    "expiry_s": ("a number", (int, float)),
    "is_emergency": ("true or false", (bool,)),
    "is_direct": ("true or false", (bool,)),
    "idempotency_key": ("a string", (str,)),
}


def _normalize_call_sign(call_sign: str) -> str:
    return re.sub(r"[\s_-]+", " ", unicodedata.normalize("NFKC", call_sign).casefold()).strip()


def _find_call_sign(call_sign: str, members: list[Member]) -> Member:
    matches = [member for member in members if member.call_sign == call_sign]
    if not matches:
        normalized = _normalize_call_sign(call_sign)
        matches = [member for member in members if _normalize_call_sign(member.call_sign) == normalized]
    matches = [member for member in matches if not member.is_revoked] or matches
    if len(matches) > 1:
        choices = ", ".join(f"{member.call_sign} ({member.address.hex()})" for member in matches[:5])
        raise InputError(f"call sign {call_sign!r} is ambiguous; use one of these addresses: {choices}")
    if not matches:
        similar = get_close_matches(call_sign[:80], [member.call_sign for member in members])
        hint = f"; similar call signs: {', '.join(similar)}" if similar else ""
        raise InputError(
            f"{call_sign!r:.80} is not a known call sign or a 32-digit hexadecimal address{hint}"
        )
    return matches[0]


def resolve_recipient(recipient: str, roster: Roster | None) -> bytes:
    """Return the address that `recipient`, a call sign or a hexadecimal address, names."""
    if match := _ADDRESS_PATTERN.fullmatch(re.sub(r"[\s:-]", "", recipient.lower())):
        address = bytes.fromhex(match[1])
        member = roster.find_member(address) if roster else None
        if member is None:
            return address
    else:
        member = _find_call_sign(recipient, list(roster or ()))
    if member.is_revoked:
        raise InputError(f"member {member.call_sign!r} is revoked")
    if member.role not in ENDPOINT_ROLES:
        raise InputError(f"{member.call_sign!r} is a {member.role.name.lower()} and has no inbox")
    return member.address


def _check_send_request(request: object) -> dict[str, Any]:
    """Return the fields of `request` that are not null, after checking their names and types."""
    if not isinstance(request, dict):
        raise InputError("request body must be a JSON object")
    values = {name: value for name, value in request.items() if value is not None}
    for name, value in values.items():
        if name not in _SEND_FIELD_TYPES:
            raise InputError(f"unknown field {name!r:.80}, expected one of {', '.join(_SEND_FIELD_TYPES)}")
        description, types = _SEND_FIELD_TYPES[name]
        if type(value) not in types:
            raise InputError(f"{name} is {value!r:.80}, expected {description}")
        if isinstance(value, str) and re.search("[\ud800-\udfff]", value):
            raise InputError(f"{name} is not valid Unicode")
    if "to" not in values or ("text" in values) == ("location" in values):
        raise InputError("a message requires 'to' and exactly one of 'text' and 'location'")
    return values


def _parse_location(values: dict[str, Any]) -> Location:
    if not {"lat", "lon"} <= values.keys() <= {field.name for field in fields(Location)}:
        raise InputError(
            f"location has fields {list(values)!r:.80}, "
            "expected lat, lon and optionally altitude_m and accuracy_m"
        )
    return Location(**values)


def _format_proof(message: OutboxMessage) -> ProofRecord | None:
    if message.proven_at_s is None or not (message.signature and message.signed_bytes and message.public_key):
        return None
    return ProofRecord(
        proven_at_s=message.proven_at_s,
        signature=message.signature.hex(),
        signed_bytes=message.signed_bytes.hex(),
        public_key=message.public_key.hex(),
    )


def _format_message(message: InboxMessage | OutboxMessage, peer: Member | None) -> MessageRecord:
    record = MessageRecord(
        row_id=message.row_id,
        message_id=message.message_id.hex(),
        call_sign=peer.call_sign if peer else None,
        created_at_s=message.created_at_s,
        is_emergency=message.is_emergency,
    )
    if isinstance(message.content, str):
        record["text"] = message.content
    else:
        record["location"] = asdict(message.content)
    return record


def create_inbox_record(message: InboxMessage, sender: Member | None = None) -> InboxRecord:
    return {
        **_format_message(message, sender),
        "sender": message.sender.hex(),
        "received_at_s": message.received_at_s,
    }


def create_outbox_record(
    message: OutboxMessage, recipient: Member | None = None, pending_reason: str | None = None
) -> OutboxRecord:
    return {
        **_format_message(message, recipient),
        "recipient": message.recipient.hex(),
        "expires_at_s": message.expires_at_s,
        "status": message.status,
        "pending_reason": pending_reason,
        "proof": _format_proof(message),
    }


class Mailbox:
    def __init__(self, node: "EndpointNode", driver: NodeDriver, roster: Roster | None) -> None:
        self.store = node.messenger.store
        self._messenger = node.messenger
        self._driver = driver
        self._roster = roster

    def send_message(self, request: object) -> OutboxRecord:
        """Validate a `SendRequest` and commit it to the outbox."""
        values = _check_send_request(request)
        recipient = resolve_recipient(values.pop("to"), self._roster)
        content: Content = values.pop("text") if "text" in values else _parse_location(values.pop("location"))
        try:
            message = self._messenger.send_message(recipient, content, self._driver.get_time_s(), **values)
        finally:
            self._driver.update_timer()
        return self.format_outbox_message(message)

    def format_inbox_message(self, message: InboxMessage) -> InboxRecord:
        record = create_inbox_record(message, self._find_member(message.sender))
        if (peer := self.store.get_peer(message.sender)) and peer.display_name:
            record["display_name"] = peer.display_name
        return record

    def format_outbox_message(self, message: OutboxMessage) -> OutboxRecord:
        pending_reason = self._messenger.get_pending_reason(message.message_id)
        return create_outbox_record(message, self._find_member(message.recipient), pending_reason)

    def format_event(self, event: MessageEvent) -> EventRecord:
        if isinstance(event.message, InboxMessage):
            return EventRecord(kind=event.kind, message=self.format_inbox_message(event.message))
        return EventRecord(kind=event.kind, message=self.format_outbox_message(event.message))

    def _find_member(self, address: bytes) -> Member | None:
        return self._roster.find_member(address) if self._roster else None
