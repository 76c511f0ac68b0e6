"""The entries of the incident log. The stored form is also the wire form: a MessagePack array."""

from hashlib import sha256
from typing import NamedTuple

from msgspec import msgpack

from ridgemesh.backbone.serialization import unpack_value
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.crypto.bls import Statement
from ridgemesh.crypto.stored_proof import ProofScheme, StoredProof
from ridgemesh.messaging.delivery.records import ORDER_KEY_COUNT
from ridgemesh.messaging.model import COMMAND_RECIPIENT, UNIX_TIME_S_MAX

_MESSAGE_TYPE, _OUTCOME_TYPE, _CONTACT_TYPE, _INCIDENT_TYPE, _ARCHIVED_TYPE, _ORDER_TYPE = range(6)
_RECEPTION_TYPE, _RECORDS_TYPE = 6, 7
# The entries of any other type are state, which every checkpoint includes.
HISTORY_TYPES = bytes(
    [_MESSAGE_TYPE, _OUTCOME_TYPE, _CONTACT_TYPE, _ARCHIVED_TYPE, _ORDER_TYPE, _RECEPTION_TYPE]
)
_CARRIED_MARK = b"c"
_KEY_BYTES = 16


class MessageEntry(NamedTuple):
    """A message to or from `command`, or some members' copies of a group message."""

    author: bytes
    copies: list[tuple[bytes, bytes]]  # The message id and the recipient of each.
    plaintext: bytes  # An encoded `MessageRecord`.
    saved_at_s: float  # Unix time of the coordinator that logged it first.
    expiry_s: int = 0  # 0 if a recipient logged it.
    is_prompt: bool = True
    carried_s: int = 0  # The message's age when a carrier delivered it. Excludes `expiry_s`.

    def compute_key(self) -> bytes:
        """Return the same value at every coordinator that logs this message independently."""
        return compute_message_key(self.copies[0][0])

    def encode(self) -> bytes:
        copies = [(key, b"" if address == COMMAND_RECIPIENT else address) for key, address in self.copies]
        # One signed field has both durations, because earlier releases reject a longer array.
        fields = self.author, copies, self.plaintext, float(self.saved_at_s), self.expiry_s or -self.carried_s
        return msgpack.encode([_MESSAGE_TYPE, *fields, self.is_prompt])


class OutcomeEntry(NamedTuple):
    """The final state of a coordinator's message. A failed one has a `proof` if that arrived late."""

    message_id: bytes
    is_failed: bool
    proven_at_s: float = 0.0
    proof: StoredProof | None = None
    is_carried: bool = False  # Its proof came in a bundle, so the signer may have been silent for long.

    def compute_key(self) -> bytes:
        return list_outcome_keys(self.message_id)[self.is_failed + (self.proof is None)]

    def encode(self) -> bytes:
        # The flag replaces the signed bytes, which readers derive. Earlier releases reject a longer array.
        proof = (
            self.proof._replace(signed_bytes=_CARRIED_MARK) if self.proof and self.is_carried else self.proof
        )
        return msgpack.encode(
            [_OUTCOME_TYPE, self.message_id, self.is_failed, float(self.proven_at_s), proof]
        )


class ContactEntry(NamedTuple):
    """A coordinator heard the member at `address` outside the log, for example in a private message."""

    address: bytes
    heard_at_s: int

    def compute_key(self) -> bytes:
        return sha256(self.encode()).digest()[:_KEY_BYTES]

    def encode(self) -> bytes:
        return msgpack.encode([_CONTACT_TYPE, *self])


class IncidentEntry(NamedTuple):
    """Up to schema 7, the opening of an incident or, with `closed_by`, its closure."""

    incident_id: bytes
    name: str
    opened_at_s: float
    opened_by: bytes
    closed_at_s: float | None = None
    closed_by: bytes | None = None

    def compute_key(self) -> bytes:
        return sha256(self.encode()).digest()[:_KEY_BYTES]

    def encode(self) -> bytes:
        return msgpack.encode([_INCIDENT_TYPE, *self])


class RecordsEntry(NamedTuple):
    """Versioned records that no message carries, as `encode_records` returns them."""

    data: bytes

    def compute_key(self) -> bytes:
        return sha256(self.encode()).digest()[:_KEY_BYTES]

    def encode(self) -> bytes:
        return msgpack.encode([_RECORDS_TYPE, self.data])


class ArchivedEntry(NamedTuple):
    """What remains of a position report that a coordinator has archived. It is stored with an empty body."""

    key: bytes

    def compute_key(self) -> bytes:
        return self.key

    def encode(self) -> bytes:
        return msgpack.encode([_ARCHIVED_TYPE, self.key])


class OrderEntry(NamedTuple):
    """The later order keys that the sender of a message gave it, because it had lost its earlier keys."""

    message_id: bytes
    key: int
    fix_key: int

    def compute_key(self) -> bytes:
        return OpaqueEntry(self.encode()).compute_key()  # The key that earlier releases give it.

    def encode(self) -> bytes:
        return msgpack.encode([_ORDER_TYPE, *self])


class ReceptionEntry(NamedTuple):
    """The reception time of a message to `command` that two coordinators have logged with different times."""

    message_id: bytes
    received_at_s: float

    def compute_key(self) -> bytes:
        return OpaqueEntry(self.encode()).compute_key()  # The key that earlier releases give it.

    def encode(self) -> bytes:
        return msgpack.encode([_RECEPTION_TYPE, *self])


class OpaqueEntry(NamedTuple):
    """An entry that this release cannot parse. It is kept so that the logs converge."""

    body: bytes

    def compute_key(self) -> bytes:
        return sha256(b"opaque entry" + self.body).digest()[:_KEY_BYTES]

    def encode(self) -> bytes:
        return self.body


LogEntry = (
    MessageEntry
    | OutcomeEntry
    | ContactEntry
    | IncidentEntry
    | ArchivedEntry
    | OrderEntry
    | ReceptionEntry
    | RecordsEntry
)


def compute_message_key(message_id: bytes) -> bytes:
    return sha256(message_id).digest()[:_KEY_BYTES]


def list_outcome_keys(message_id: bytes) -> list[bytes]:
    """Return the keys of the outcomes delivered, failed with a proof, and failed without one."""
    return [sha256(message_id + bytes([index])).digest()[:_KEY_BYTES] for index in range(3)]


def parse_entry(data: bytes) -> LogEntry:
    """Decode `data`, or raise `MalformedPacketError`."""
    match unpack_value(data):
        case [code, bytes(author), [_, *_] as pairs, bytes(text), float(time_s), int(expiry_s), bool(prompt)]:
            if code == _MESSAGE_TYPE and len(author) == ADDRESS_BYTES and _is_time(time_s + expiry_s, time_s):
                copies = [(key, address or COMMAND_RECIPIENT) for key, address in map(_parse_pair, pairs)]
                return MessageEntry(author, copies, text, time_s, max(expiry_s, 0), prompt, max(-expiry_s, 0))
        case [code, bytes(message_id), bool(is_failed), float(time_s), proof]:
            if code == _OUTCOME_TYPE and _is_time(time_s) and (is_failed or proof):
                proof = _parse_proof(proof) if proof else None
                if proof and proof.signed_bytes == _CARRIED_MARK:
                    return OutcomeEntry(message_id, is_failed, time_s, proof._replace(signed_bytes=b""), True)
                return OutcomeEntry(message_id, is_failed, time_s, proof)
        case [code, bytes(address), int(heard_at_s)]:
            if code == _CONTACT_TYPE and len(address) == ADDRESS_BYTES and _is_time(heard_at_s):
                return ContactEntry(address, heard_at_s)
        case [code, bytes(key), str(name), float(start_s), bytes(opener), None, None]:
            if code == _INCIDENT_TYPE and _is_time(start_s):
                return IncidentEntry(key, name, start_s, opener)
        case [code, bytes(key), str(name), float(start_s), bytes(opener), float(end_s), bytes(closer)]:
            if code == _INCIDENT_TYPE and _is_time(start_s, end_s):
                return IncidentEntry(key, name, start_s, opener, end_s, closer)
        case [code, bytes(message_id), int(order_key), int(fix_key)]:
            if code == _ORDER_TYPE and all(0 <= k <= ORDER_KEY_COUNT // 2 for k in (order_key, fix_key)):
                return OrderEntry(message_id, order_key, fix_key)
        case [code, bytes(message_id), float(time_s)]:
            if code == _RECEPTION_TYPE and _is_time(time_s):
                return ReceptionEntry(message_id, time_s)
        case [code, bytes(key)]:
            if code == _ARCHIVED_TYPE and len(key) == _KEY_BYTES:
                return ArchivedEntry(key)
            if code == _RECORDS_TYPE:
                return RecordsEntry(key)
    raise MalformedPacketError(f"log entry of {len(data)} bytes has an unknown layout")


def _is_time(*times_s: float) -> bool:
    return all(0 <= time_s <= UNIX_TIME_S_MAX for time_s in times_s)


def _parse_proof(value: object) -> StoredProof:
    match value:
        case [bytes(signature), bytes(signed_bytes), bytes(key), bytes(signer), str(scheme), list(cosigned)]:
            if scheme in tuple(ProofScheme):
                statements = tuple(Statement(*_parse_pair(pair)) for pair in cosigned)
                return StoredProof(signature, signed_bytes, key, signer, ProofScheme(scheme), statements)
    raise MalformedPacketError(f"proof {value!r:.80} has an unknown layout")


def _parse_pair(value: object) -> tuple[bytes, bytes]:
    match value:
        case [bytes(first), bytes(second)]:
            return first, second
    raise MalformedPacketError(f"{value!r:.80} is not a pair of byte strings")


def compute_entry_key(body: bytes) -> bytes:
    return parse_row(body)[1]


def parse_any_entry(body: bytes) -> LogEntry | OpaqueEntry:
    try:
        return parse_entry(body)
    except MalformedPacketError:
        return OpaqueEntry(body)


def encode_row(entry: LogEntry | OpaqueEntry) -> tuple[bytes, bytes]:
    """Return the key and the stored body of `entry`."""
    return entry.compute_key(), b"" if isinstance(entry, ArchivedEntry) else entry.encode()


@cache_in_simulation(256)
def parse_row(body: bytes) -> tuple[LogEntry | OpaqueEntry, bytes, bytes]:
    entry = parse_any_entry(body)
    return entry, *encode_row(entry)
