"""P1 and P2, judged from what users submitted, were shown and were told."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import TypedDict

from ridgemesh.crypto.proof import get_share_signed_bytes
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.messaging.model import InboxMessage, MessageStatus, Notice, NoticeKind, OutboxMessage
from ridgemesh.messaging.store.messages import MessageStore
from ridgemesh.testbed.checker.context import CheckContext
from ridgemesh.testbed.scenario.model import SendEvent

# Covers a UTC error of 1 s and a resolution of 1 s.
CLOCK_TOLERANCE_S = 2.0
# Events of separate processes can reach the recorder this much out of order.
EVENT_DELAY_S_MAX = 5.0

_BOUND_ID_BYTES_MIN = 16
_ROW_COUNT_MAX = 2**62
_LOCATION_TOLERANCES = {"lat": 1e-5, "lon": 1e-5, "altitude_m": 1, "accuracy_m": 1}


@dataclass(slots=True)
class MessageHistory:
    """The history of an accepted message, in scenario time."""

    event: SendEvent
    message_id: bytes
    submitted_at_s: float
    shown_at_s: float | None = None  # At the first recipient.
    delivered_at_s: float | None = None
    failed_at_s: float | None = None
    notice_id: bytes | None = None  # Of an SOS.
    signer: str | None = None  # Of the proof that the sender has stored.
    shown_times_s: dict[str, float] = field(default_factory=dict)  # By node.

    @property
    def shown_id(self) -> bytes:
        return self.notice_id or self.message_id

    @property
    def is_pending(self) -> bool:
        return self.delivered_at_s is None and self.failed_at_s is None


def get_shown_id(message: InboxMessage) -> bytes:
    """Return the id that a node may show once. An SOS keeps its notice id in every copy and repetition."""
    content = message.content
    is_sos = isinstance(content, Notice) and content.kind is NoticeKind.SOS
    return content.notice_id if isinstance(content, Notice) and is_sos else message.message_id


class StoredOutcome(TypedDict):
    status: str
    has_proof: bool


class Mailboxes(TypedDict):
    """What the audit needs of a node's disk. It is small enough to send to another machine."""

    inbox_ids: list[bytes]  # From `get_shown_id`, one for each row.
    outbox: dict[bytes, StoredOutcome]  # By message id.


def list_mailboxes(store: MessageStore) -> tuple[list[InboxMessage], list[OutboxMessage]]:
    """Return the whole inbox and outbox, as the node's user would list them."""
    return (
        store.list_inbox(limit=_ROW_COUNT_MAX, after_row_id=0),
        store.list_outbox(limit=_ROW_COUNT_MAX, after_row_id=0),
    )


def summarize_mailboxes(inbox: list[InboxMessage], outbox: list[OutboxMessage]) -> Mailboxes:
    return Mailboxes(
        inbox_ids=list(map(get_shown_id, inbox)),
        outbox={
            message.message_id: StoredOutcome(
                status=message.status.value, has_proof=message.signature is not None
            )
            for message in outbox
        },
    )


def is_same_content(sent: str | dict[str, float], shown: str | dict[str, float]) -> bool:
    if isinstance(sent, str) or isinstance(shown, str):
        return sent == shown
    return all(abs(sent[key] - shown[key]) <= tolerance for key, tolerance in _LOCATION_TOLERANCES.items())


class MessageChecker:
    """Each `record_` method checks one event and then adds it to the message's record.

    Every coordinator is a recipient of a message to `command`, and reports the outcome of a shared one.
    """

    def __init__(self, context: CheckContext) -> None:
        self.records: dict[bytes, MessageHistory] = {}  # By message id.
        self.records_by_shown_id: dict[bytes, MessageHistory] = {}
        self._context = context
        self._records_by_node: defaultdict[str, dict[bytes, MessageHistory]] = defaultdict(dict)
        self._proven_packet_hashes: set[bytes] = set()

    def record_submission(
        self, event: SendEvent, message_id: bytes, notice_id: bytes | None
    ) -> MessageHistory:
        record = MessageHistory(event, message_id, self._context.scheduler.now_s, notice_id=notice_id)
        if earlier := self.records.get(message_id) or self.records_by_shown_id.get(record.shown_id):
            self._record_violation(
                "P2", event.sender, record, f"was merged with message {earlier.event.index}"
            )
        self.records[message_id] = self.records_by_shown_id[record.shown_id] = record
        self._records_by_node[event.sender][message_id] = record
        return record

    def may_show(self, event: SendEvent, name: str) -> bool:
        """Return whether node `name` is a recipient of `event`, or a handheld that its SOS may alert."""
        role = self._context.scenario.roles[name]
        return self._is_recipient(event, name) or (event.is_sos and role is Role.HANDHELD)

    def record_shown(
        self,
        record: MessageHistory,
        name: str,
        sender: bytes,
        content: str | dict[str, float],
        created_at_s: float,
        is_shared: bool,
    ) -> None:
        event, is_recipient = record.event, self._is_recipient(record.event, name)
        if (
            not self.may_show(event, name)
            or sender != self._context.district.identities[event.sender].address
        ):
            self._record_violation("P1", name, record, "was shown with the wrong sender or recipient")
        if is_recipient and not event.is_callout and is_shared != event.is_shared:
            self._record_violation("P1", name, record, f"was shown as {'shared' if is_shared else 'private'}")
        if not is_same_content(event.content, content):
            self._record_violation("P1", name, record, "was shown with altered content")
        if not event.at_s - CLOCK_TOLERANCE_S <= created_at_s <= record.submitted_at_s + CLOCK_TOLERANCE_S:
            self._record_violation(
                "P1", name, record, f"was shown with the wrong creation time {created_at_s:.1f} s"
            )
        if name in record.shown_times_s:
            self._record_violation("P1", name, record, "was shown twice")
        record.shown_times_s.setdefault(name, self._context.scheduler.now_s)
        self._records_by_node[name][record.message_id] = record
        if is_recipient and record.shown_at_s is None:
            record.shown_at_s = self._context.scheduler.now_s

    def record_delivery(self, record: MessageHistory, name: str, proof: StoredProof) -> None:
        event, roles = record.event, self._context.scenario.roles
        signed_bytes = proof.signed_bytes
        recipients = self._context.scenario.list_recipients(event)
        signer = next((n for n in recipients if self._context.district.is_signed_by(n, proof)), None)
        if signer is None:
            self._record_violation("P1", name, record, "was delivered without the recipient's signature")
        if Role.OUTSIDER in (roles[event.sender], roles.get(event.recipient)):
            # An LXMF proof signs the hash of one encrypted packet, so it can prove only one message.
            is_bound = signed_bytes not in self._proven_packet_hashes
            self._proven_packet_hashes.add(signed_bytes)
        elif proof.scheme is ProofScheme.BLS12381:
            is_bound = record.message_id[:_BOUND_ID_BYTES_MIN] in signed_bytes
            is_bound &= signed_bytes == get_share_signed_bytes(record.message_id)
        else:
            is_bound = record.message_id in signed_bytes
        if not is_bound:
            self._record_violation("P1", name, record, "was delivered with a proof that is not bound to it")
        if self._check_pending(record, name):
            record.delivered_at_s = self._context.scheduler.now_s
            record.signer = signer or next(iter(recipients), None)
            if record.signer:
                self._records_by_node[record.signer][record.message_id] = record

    def record_failure(self, record: MessageHistory, name: str) -> None:
        now_s = self._context.scheduler.now_s
        if now_s < record.event.at_s + record.event.expiry_s - CLOCK_TOLERANCE_S:
            self._record_violation("P2", name, record, "failed before its expiry")
        if self._check_pending(record, name):
            record.failed_at_s = now_s

    def audit_mailboxes(self, name: str, mailboxes: Mailboxes) -> None:
        """Compare the inbox and outbox of `name` with the events."""
        inbox_counts, outbox = Counter(mailboxes["inbox_ids"]), mailboxes["outbox"]
        for record in self._records_by_node[name].values():
            is_confirmed = name in record.shown_times_s or name == record.signer
            copy_count = inbox_counts[record.shown_id]
            if is_confirmed and copy_count != 1:
                self._record_violation("P1", name, record, f"is in the inbox {copy_count} times")
            if name == record.event.sender:
                message = outbox.get(record.message_id)
                if message is None:
                    self._record_violation("P2", name, record, "is missing from the outbox")
                elif record.delivered_at_s is not None and not message["has_proof"]:
                    self._record_violation("P1", name, record, "was delivered, but its proof is not stored")
                elif record.failed_at_s is not None and message["status"] != MessageStatus.FAILED:
                    detail = f"failed, but is stored as {message['status']}"
                    self._record_violation("P2", name, record, detail)

    def check_deadlines(self) -> None:
        now_s = self._context.scheduler.now_s
        for record in self.records.values():
            sender = record.event.sender
            shown_at_s = record.shown_times_s.get(record.signer or "", now_s)
            if record.delivered_at_s is not None and shown_at_s > record.delivered_at_s + EVENT_DELAY_S_MAX:
                self._record_violation("P1", sender, record, "was delivered before the recipient showed it")
            resumed_at_s = self._context.get_interruption_end_s(sender, "crash", "pause")
            deadline_s = max(record.submitted_at_s + record.event.expiry_s, resumed_at_s)
            if record.is_pending and now_s > deadline_s + EVENT_DELAY_S_MAX:
                self._record_violation(
                    "P2", sender, record, "passed its expiry without being reported as failed"
                )

    def _is_recipient(self, event: SendEvent, name: str) -> bool:
        if event.is_to_command:
            return self._context.scenario.roles[name] is Role.COORDINATOR and name != event.sender
        return name == event.recipient

    def _check_pending(self, record: MessageHistory, name: str) -> bool:
        """Return whether the outcome that `name` reports is the message's: the sender's first."""
        event, roles = record.event, self._context.scenario.roles
        if name != event.sender:
            is_logged = (event.is_shared or event.is_callout) and roles[event.sender] is Role.COORDINATOR
            if not (is_logged and roles[name] is Role.COORDINATOR):
                self._record_violation("P2", name, record, "had an outcome reported by another node")
            return False
        if not record.is_pending:
            self._record_violation("P2", name, record, "had a second outcome reported")
        return record.is_pending

    def _record_violation(self, promise: str, name: str, record: MessageHistory, detail: str) -> None:
        self._context.record_violation(promise, name, f"message {record.event.index} {detail}")
