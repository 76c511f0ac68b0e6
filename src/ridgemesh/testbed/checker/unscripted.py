"""P1 and P2 for messages that no scenario event submits, such as track reports, shapes and photos.

The sender's outbox replaces the event. An interim track report is in no outbox, so each fix of any report is
compared with the fixes from the sender's GPS receiver.
"""

import math
from collections import Counter, defaultdict
from dataclasses import asdict

from ridgemesh.crypto.proof import get_share_signed_bytes
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    Content,
    EventKind,
    InboxMessage,
    Location,
    MessageEvent,
    MessageStatus,
    OutboxMessage,
)
from ridgemesh.messaging.track_report import FIX_ERROR_M_MAX, TrackFix, TrackReport, parse_trail
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.checker.messages import CLOCK_TOLERANCE_S, EVENT_DELAY_S_MAX, is_same_content
from ridgemesh.testbed.sim.scheduler import SIMULATED_UTC_ORIGIN_S

_METERS_PER_DEGREE = 111_200


def is_same_fix(fix: TrackFix, lat: float, lon: float) -> bool:
    east = (lon - fix.lon) * math.cos(math.radians(fix.lat))
    return _METERS_PER_DEGREE * math.hypot(lat - fix.lat, east) <= FIX_ERROR_M_MAX


def _is_unaltered(sent: Content, shown: Content) -> bool:
    if isinstance(sent, Location) and isinstance(shown, Location):
        sent_fields, shown_fields = asdict(sent), asdict(shown)
        return sent_fields.get("trail") == shown_fields.get("trail") and is_same_content(
            sent_fields, shown_fields
        )
    return sent == shown


class UnscriptedMessageChecker:
    """Requires the simulator, and correct clocks."""

    def __init__(self, context: CheckContext) -> None:
        self._context = context
        self._names = {identity.address: name for name, identity in context.district.identities.items()}
        self._fixes: defaultdict[str, dict[int, TrackFix]] = defaultdict(dict)  # By sender and time.
        # These are by node and message id. An outcome has its scenario time.
        self._shown: defaultdict[tuple[str, bytes], list[InboxMessage]] = defaultdict(list)
        self._outcomes: defaultdict[tuple[str, bytes], list[tuple[float, EventKind]]] = defaultdict(list)
        self._inbox_counts: dict[str, Counter[bytes]] = {}
        self._outboxes: dict[str, dict[bytes, OutboxMessage]] = {}

    def record_fix(self, name: str, fix: TrackFix) -> None:
        self._fixes[name][fix.time_s] = fix

    def record_event(self, name: str, event: MessageEvent) -> None:
        message, now_s = event.message, self._context.scheduler.now_s
        if isinstance(message, InboxMessage):
            self._shown[name, message.message_id].append(message)
        else:
            self._outcomes[name, message.message_id].append((now_s, event.kind))

    def record_mailboxes(self, name: str, inbox: list[InboxMessage], outbox: list[OutboxMessage]) -> None:
        self._inbox_counts[name] = Counter(message.message_id for message in inbox)
        self._outboxes[name] = {message.message_id: message for message in outbox}

    def check_messages(self, scripted_ids: set[bytes]) -> set[bytes]:
        """Check all messages except `scripted_ids`, and return the ids of the shown ones."""
        shown = {key: messages for key, messages in self._shown.items() if key[1] not in scripted_ids}
        for (name, message_id), messages in shown.items():
            if detail := self._find_shown_fault(name, messages):
                self._context.record_violation("P1", name, f"message {message_id.hex()} {detail}")
        for name, message_id in self._outcomes:
            if message_id not in self._outboxes[name]:
                self._context.record_violation(
                    "P2", name, f"message {message_id.hex()} is missing from the outbox"
                )
        for name, outbox in self._outboxes.items():
            for message in (m for m in outbox.values() if m.message_id not in scripted_ids and not m.author):
                faults = {
                    "P1": self._find_proof_fault(message),
                    "P2": self._find_outcome_fault(name, message),
                }
                for promise, detail in faults.items():
                    if detail:
                        self._context.record_violation(
                            promise, name, f"message {message.message_id.hex()} {detail}"
                        )
        return {message_id for _, message_id in shown}

    def _is_recipient(self, name: str, address: bytes) -> bool:
        if address == COMMAND_RECIPIENT:
            return self._context.scenario.roles.get(name) is Role.COORDINATOR
        return self._names.get(address) == name

    def _find_shown_fault(self, name: str, messages: list[InboxMessage]) -> str | None:
        message = messages[0]
        if len(messages) > 1:
            return "was shown twice"
        if (count := self._inbox_counts[name][message.message_id]) != 1:
            return f"is in the inbox {count} times"
        sender = self._names.get(message.author or message.sender, "")
        if isinstance(report := message.content, TrackReport):
            newest = TrackFix(round(message.created_at_s), report.lat, report.lon)
            for time_s, lat, lon in newest, *parse_trail(report.trail, *newest):
                if not ((fix := self._fixes[sender].get(time_s)) and is_same_fix(fix, lat, lon)):
                    return f"was shown with a fix at {time_s} that {sender} did not have"
        if (sent := self._outboxes.get(sender, {}).get(message.message_id)) is None:
            is_interim = isinstance(report, TrackReport) and self._is_recipient(name, COMMAND_RECIPIENT)
            return None if is_interim else "was shown, but is not in its sender's outbox"
        if not self._is_recipient(name, sent.recipient):
            return "was shown at the wrong recipient"
        return None if _is_unaltered(sent.content, message.content) else "was shown with altered content"

    def _find_proof_fault(self, message: OutboxMessage) -> str | None:
        if message.status is not MessageStatus.DELIVERED:
            return None
        proof, message_id = message.proof, message.message_id
        names = (name for name in self._outboxes if self._is_recipient(name, message.recipient))
        signer = proof and next((n for n in names if self._context.district.is_signed_by(n, proof)), None)
        if not (proof and signer):
            return "was delivered without the recipient's signature"
        if message_id not in proof.signed_bytes and proof.signed_bytes != get_share_signed_bytes(message_id):
            return "was delivered with a proof that is not bound to it"
        return (
            None
            if self._inbox_counts[signer][message_id]
            else "was delivered, but its signer has not saved it"
        )

    def _find_outcome_fault(self, name: str, message: OutboxMessage) -> str | None:
        outcomes = self._outcomes.get((name, message.message_id), [])
        expiry_s = message.expires_at_s - SIMULATED_UTC_ORIGIN_S
        kinds = [kind.value for _, kind in outcomes]
        if kinds != [message.status.value] * (message.status is not MessageStatus.PENDING):
            return f"is stored as {message.status}, but its reported outcomes are {kinds}"
        if message.status is MessageStatus.FAILED and outcomes[0][0] < expiry_s - CLOCK_TOLERANCE_S:
            return "failed before its expiry"
        deadline_s = max(expiry_s, self._context.get_interruption_end_s(name, "crash", "pause"))
        if not outcomes and self._context.scheduler.now_s > deadline_s + EVENT_DELAY_S_MAX:
            return "passed its expiry without being reported as failed"
        return None
