"""The wire format that the radio and backbone distributors share."""

import struct
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.roster import FINGERPRINT_BYTES

NONCE_BYTES = 4
REQUEST = struct.Struct(f">B{NONCE_BYTES}s")  # offset in the next update, nonce
PAGE_REQUEST = struct.Struct(">HH")  # key epoch, lowest short address
CERTIFICATE_OFFSET = struct.Struct(">H")
CERTIFICATE_REQUEST = struct.Struct(">HH")  # short address, offset
CHUNK_HEADER = struct.Struct(">HBB")  # number of the resulting roster, offset, size of the whole update
PREVIEW = struct.Struct(f">H{KEY_BYTES}s")  # handheld, masked key
# The requester's roster number, and its fingerprint in the sender's history. An abandonment may follow.
CONFLICT_HEADER = struct.Struct(f">H{FINGERPRINT_BYTES}s")

_HEADER = struct.Struct(f">BHH{FINGERPRINT_BYTES}s")
_KEY_PHASE = struct.Struct(">4H")


class UpdateType(IntEnum):
    ADVERTISEMENT = 0
    REQUEST = 1
    UPDATE_CHUNK = 2
    KEY_GRANT = 3
    CONFLICT = 4
    ALERTS = 5
    PROBE = 6
    KEY_PREVIEW = 7
    BATCH_REQUEST = 8
    EARLY_KEY_REQUEST = 9
    EARLY_KEY_GRANT = 10
    REVOCATION_PAGE_REQUEST = 11
    REVOCATION_PAGE = 12
    # Between neighbors, before a key grant.
    CERTIFICATE_DEMAND = 13
    CERTIFICATE_OFFER = 14
    CERTIFICATE_REQUEST = 15
    CERTIFICATE_CHUNK = 16
    # Between gateways and coordinators.
    SUMMARY = 17
    INVENTORY = 18
    CERTIFICATE = 19


REQUEST_TYPES: dict[int, struct.Struct] = {  # With the layout of the payload.
    UpdateType.REQUEST: REQUEST,
    UpdateType.BATCH_REQUEST: REQUEST,
    UpdateType.EARLY_KEY_REQUEST: REQUEST,
    UpdateType.REVOCATION_PAGE_REQUEST: PAGE_REQUEST,
    UpdateType.CERTIFICATE_REQUEST: CERTIFICATE_REQUEST,
}
# The answers to a request for a key, which a node with the same version may give too.
GRANT_TYPES = (
    UpdateType.KEY_GRANT,
    UpdateType.EARLY_KEY_GRANT,
    UpdateType.CERTIFICATE_DEMAND,
    UpdateType.CERTIFICATE_CHUNK,
)


class UpdateMessage(NamedTuple):
    """`version` is the sender's roster number and key epoch, and `fingerprint` is that of its roster."""

    message_type: int
    version: tuple[int, int]
    payload: bytes
    fingerprint: bytes

    def encode(self) -> bytes:
        return _HEADER.pack(self.message_type, *self.version, self.fingerprint) + self.payload


class KeyPhase(NamedTuple):
    """The payload of an advertisement. After a restart, a node's own epochs can be above its schedule's."""

    base_epoch: int  # The oldest that the node accepts.
    scheduled_base_epoch: int
    scheduled_send_epoch: int
    send_epoch: int

    def is_ahead_of(self, other: "KeyPhase") -> bool:
        return (
            self.scheduled_send_epoch > other.scheduled_send_epoch
            or self.scheduled_base_epoch > other.scheduled_base_epoch
        )

    def encode(self) -> bytes:
        """Return how far each other epoch is below `send_epoch`, without leading zeros, and then that."""
        data = _KEY_PHASE.pack(*(self.send_epoch - epoch for epoch in self[:-1]), self.send_epoch)
        return data[:-2].lstrip(b"\0") + data[-2:]


def parse_key_phase(payload: bytes) -> KeyPhase:
    *differences, send_epoch = _KEY_PHASE.unpack(payload[-_KEY_PHASE.size :].rjust(_KEY_PHASE.size, b"\0"))
    return KeyPhase._make(send_epoch - difference for difference in (*differences, 0))


def parse_message(data: bytes) -> UpdateMessage:
    payload_bytes = len(data) - _HEADER.size
    if (
        payload_bytes < 0
        or (data[0] in REQUEST_TYPES and payload_bytes != REQUEST_TYPES[data[0]].size)
        or (data[0] == UpdateType.KEY_PREVIEW and payload_bytes % PREVIEW.size)
        or (data[0] == UpdateType.CONFLICT and payload_bytes < CONFLICT_HEADER.size)
    ):
        raise MalformedPacketError(f"update message has an invalid size of {len(data)} bytes")
    message_type, roster_number, key_epoch, fingerprint = _HEADER.unpack_from(data)
    return UpdateMessage(message_type, (roster_number, key_epoch), data[_HEADER.size :], fingerprint)
