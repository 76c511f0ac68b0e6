"""Messages and events as users, drivers and the store see them."""

from dataclasses import dataclass
from enum import IntEnum, StrEnum
from hashlib import sha256
from typing import Protocol

from ridgemesh.core.errors import InputError
from ridgemesh.core.sizes import NOTICE_ID_BYTES
from ridgemesh.crypto.bls import Statement
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof

TEXT_BYTES_MAX = 4096
PAYLOAD_TYPE_MAX = 2**31 - 1
UNIX_TIME_S_MAX = 2**33  # A stored or received time beyond the year 2242 is invalid.
EXPIRY_S_MAX = 366 * 86_400
DEFAULT_EXPIRY_S = 2 * 86_400  # A day out of range, and another for the backlog and the proof's return.
CALLOUT_EXPIRY_S = 3600  # A call-out is useful only for a short time.
ALTITUDE_M_MAX = 1_000_000
ACCURACY_M_MAX = 1_000_000
FIX_AGE_S_MAX = 2**24 - 1  # It also stands for an unknown age.
CALLOUT_PREFIX_BYTES = 4
PROMPT_DELAY_S_MAX = 1200  # From the writing of a prompt message to its reception.
ARRIVAL_DELAY_S_MAX = 48 * 3600
# The address of all coordinators, of which any one proves a message. No key pair has it.
COMMAND_RECIPIENT = sha256(b"ridgemesh command").digest()[:16]


@dataclass(frozen=True, slots=True)
class Location:
    """A position in WGS 84 degrees. It is sent exact to 1e-5 degrees and 1 m."""

    lat: float
    lon: float
    altitude_m: float = 0
    accuracy_m: float = 0

    def __post_init__(self) -> None:
        for name, minimum, maximum in (
            ("lat", -90, 90),
            ("lon", -180, 180),
            ("altitude_m", -ALTITUDE_M_MAX, ALTITUDE_M_MAX),
            ("accuracy_m", 0, ACCURACY_M_MAX),
        ):
            value = getattr(self, name)
            if type(value) not in (int, float) or not minimum <= value <= maximum:
                raise InputError(f"{name}={value!r} is not a number from {minimum} to {maximum}")

    def format_text(self) -> str:
        """Return the coordinates, with the altitude and accuracy unless they are 0, which means unknown."""
        details = {"altitude": self.altitude_m, "accuracy": self.accuracy_m}
        suffix = "".join(f", {name} {value:.0f} m" for name, value in details.items() if value)
        return f"{self.lat:.5f}, {self.lon:.5f}{suffix}"


class NoticeKind(StrEnum):
    """The index of a kind in this list is its wire value."""

    GROUP = "group"
    CALLOUT = "callout"  # A group message that consoles keep on screen until it is read.
    SOS = "sos"
    SOS_ACK = "sos_ack"
    SOS_CANCEL = "sos_cancel"
    SOS_CLOSE = "sos_close"  # A coordinator ends an SOS that its sender cannot cancel.
    TEAM = "team"  # The recipient's team of the day and its assignment. Without a `team`, it has left one.
    MARKER_REMOVAL = "marker_removal"  # `notice_id` is the marker's id.
    SOS_OPEN = "sos_open"  # An answer has failed, so the SOS is reopened. Sent only as `records`.


GROUP_NOTICE_KINDS = (NoticeKind.GROUP, NoticeKind.CALLOUT)


@dataclass(frozen=True, slots=True)
class Notice:
    """Content for several members. All copies share `notice_id`, as do an SOS and its updates."""

    kind: NoticeKind
    notice_id: bytes = bytes(NOTICE_ID_BYTES)
    text: str = ""
    location: Location | None = None
    fix_age_s: int = 0  # The age of `location` when the message was created.
    team: str = ""  # The addressed team of a group message; empty for everyone.
    members: bytes = b""  # The two-byte short addresses of a `TEAM` notice's members.
    records: bytes = b""  # If set, only these records are sent, and the other fields are derived.


class MarkerKind(StrEnum):
    CLUE = "clue"
    HAZARD = "hazard"
    WAYPOINT = "waypoint"


@dataclass(frozen=True, slots=True)
class Marker:
    """A point with a note, which is nobody's position. Only latitude and longitude are sent."""

    kind: MarkerKind
    location: Location
    text: str = ""


@dataclass(frozen=True, slots=True)
class Answer:
    """An answer to the call-out whose `notice_id` starts with `callout_prefix`."""

    callout_prefix: bytes
    arrival_delay_s: int | None  # From the message's creation, in whole minutes. None means not available.


class PayloadType(IntEnum):
    """journal/formats.md reserves the further numbers."""

    RECORDS = 1
    TRACK_REPORT = 2
    UPDATE_REQUEST = 3
    BLOB_REQUEST = 4
    BLOB = 5


@dataclass(frozen=True, slots=True)
class TypedPayload:
    """Content that delivery and storage treat as opaque, so that a new type needs no change of either."""

    payload_type: int
    data: bytes

    def __post_init__(self) -> None:
        if not 0 <= self.payload_type <= PAYLOAD_TYPE_MAX:
            raise InputError(f"payload_type={self.payload_type} is not from 0 to {PAYLOAD_TYPE_MAX}")
        if len(self.data) > TEXT_BYTES_MAX:
            raise InputError(f"payload has {len(self.data)} bytes, exceeding the limit of {TEXT_BYTES_MAX}")


Content = str | Location | Notice | Marker | Answer | TypedPayload


def get_payload(content: Content) -> TypedPayload | None:
    """Return the typed payload in which `content` is sent and stored, or None."""
    if isinstance(content, Notice) and content.records:
        return TypedPayload(PayloadType.RECORDS, content.records)
    return content if isinstance(content, TypedPayload) else None


class _Message(Protocol):
    @property
    def content(self) -> Content: ...

    @property
    def is_point(self) -> bool: ...


def is_position_report(message: _Message) -> bool:
    """Return whether `message` is only a fix of its sender, as opposed to a point of interest."""
    return isinstance(message.content, Location) and not message.is_point


def is_bulk(message: _Message) -> bool:
    """Return whether `message` has the lowest priority, in the outbox and on the radio."""
    return isinstance(message.content, TypedPayload) and message.content.payload_type == PayloadType.BLOB


class RequestKey(str):
    """An idempotency key, with the hash of the whole request that a client sent with it."""

    request_hash: bytes

    def __new__(cls, key: str, request: bytes) -> "RequestKey":
        instance = super().__new__(cls, key)
        instance.request_hash = sha256(request).digest()
        return instance


def get_request_hash(idempotency_key: str | None) -> bytes | None:
    return idempotency_key.request_hash if isinstance(idempotency_key, RequestKey) else None


class MessageStatus(StrEnum):
    """State of an outbox message. Every state but `PENDING` is final."""

    PENDING = "pending"
    DELIVERED = "delivered"  # The recipient saved the message, then signed.
    RECEIVED = "received"  # A client outside the roster signed, which it may do before saving.
    FAILED = "failed"  # No proof arrived before the expiry.


class PendingReason(StrEnum):
    """Why a message is still pending."""

    QUEUED = "queued"  # Behind other messages in the outbox.
    NO_RADIO = "no_radio"  # The modem is not connected.
    STANDBY = "standby"  # Another coordinator sends it, or this one has not caught up yet.
    NO_ROUTE = "no_route"  # Not attached to the mesh, or no uplink.
    AWAITING_KEY = "awaiting_key"  # The recipient's public key is being looked up.
    STAMP_COST_EXCEEDED = "stamp_cost_exceeded"  # The recipient requires more than `STAMP_COST_MAX`.
    TRANSMITTING = "transmitting"  # In the radio queue.
    AWAITING_PROOF = "awaiting_proof"
    PROOF_DEFERRED = "proof_deferred"  # It was broadcast, and the member's proof is not due yet.
    RETRY_BACKOFF = "retry_backoff"  # An attempt timed out and the next is not due yet.
    REFUSED = "refused"  # The gateway's whitelist is full and it named a retry time.
    STORAGE_FAILED = "storage_failed"  # An attempt cannot be recorded, for example on a full disk.
    # Another node has custody of a copy. The outbox still retries, and none of these is a delivery.
    FORWARDED = "forwarded"  # By a handheld that has a next hop.
    CARRIED = "carried"  # By a handheld without a next hop.
    AT_GATEWAY = "at_gateway"  # Stored at a gateway until the recipient is heard.


@dataclass(frozen=True, slots=True)
class OutboxMessage:
    """A submitted message. Times are Unix seconds.

    With a proof, `signature` is the signature of `signed_bytes` by `public_key`, under `scheme`.
    A failed message can have a proof too, if it arrived late.
    """

    row_id: int
    message_id: bytes
    recipient: bytes
    content: Content
    created_at_s: float
    expires_at_s: float
    is_emergency: bool
    status: MessageStatus
    proven_at_s: float | None = None
    signature: bytes | None = None
    signed_bytes: bytes | None = None
    public_key: bytes | None = None
    signer: bytes | None = None  # The address of the member that signed.
    scheme: ProofScheme = ProofScheme.ED25519
    cosigned: tuple[Statement, ...] = ()
    is_point: bool = False  # `content` is a point of interest.
    written_at_s: float = 0  # The time that the recipient sees: that of the fix, or of a resend's original.
    clock_offset_s: float = 0
    order_key: int | None = None
    fix_order_key: int | None = None
    key_generation: int | None = None  # None for LXMF and for an unsalted id. Only schema 3 set it above 0.
    is_shared: bool = False  # It is to or from `command`, and therefore in the incident log.
    author: bytes | None = None  # Set if this node has it from the incident log.
    request_hash: bytes | None = None  # Of the request that used its idempotency key.
    command_salt: bytes | None = None  # The salt of the id of a message to `command`.

    @property
    def proof(self) -> StoredProof | None:
        if not (self.signature and self.signed_bytes and self.public_key):
            return None
        return StoredProof(
            self.signature, self.signed_bytes, self.public_key, self.signer, self.scheme, self.cosigned
        )


@dataclass(frozen=True, slots=True)
class InboxMessage:
    """An authenticated, saved message. Times are Unix seconds; `created_at_s` is by the sender's clock."""

    row_id: int
    message_id: bytes
    sender: bytes
    content: Content
    created_at_s: float
    received_at_s: float
    is_emergency: bool
    is_point: bool = False  # `content` is a point of interest.
    is_to_command: bool = False
    is_late: bool = False  # A message that the sender wrote later arrived first.
    clock_offset_s: float = 0
    author: bytes | None = None  # The coordinator that wrote it, if `sender` is `command`.
    is_prompt: bool | None = None  # It was sent soon after it was written. None before schema 3.

    @property
    def sent_at_s(self) -> float:
        """`created_at_s`, or the reception if a clock is evidently wrong."""
        is_plausible = 0 <= self.received_at_s - self.created_at_s <= EXPIRY_S_MAX
        return self.created_at_s if is_plausible else self.received_at_s

    @property
    def written_at_s(self) -> float:
        """`sent_at_s`, or the reception if the sender's clock is behind, as a prompt message shows."""
        is_behind = self.is_prompt and self.received_at_s - self.sent_at_s > PROMPT_DELAY_S_MAX
        return self.received_at_s if is_behind else self.sent_at_s

    @property
    def is_shared(self) -> bool:
        return self.is_to_command or self.author is not None


def get_notice(message: InboxMessage | OutboxMessage) -> Notice:
    assert isinstance(message.content, Notice)
    return message.content


class EventKind(StrEnum):
    SHOWN = "shown"
    DELIVERED = "delivered"
    RECEIVED = "received"
    FAILED = "failed"


@dataclass(frozen=True, slots=True)
class MessageEvent:
    """A committed change. `message` is an `InboxMessage` for `SHOWN` and an `OutboxMessage` otherwise."""

    kind: EventKind
    message: InboxMessage | OutboxMessage
