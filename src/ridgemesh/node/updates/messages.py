"""The wire format that the radio and backbone distributors share."""

import struct
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.identity import KEY_BYTES
from ridgemesh.crypto.roster import FINGERPRINT_BYTES
from ridgemesh.radio.wire.frame import ITEM_PAYLOAD_BYTES_MAX, PACKET_OVERHEAD_BYTES_MAX

NONCE_BYTES = 4
REQUEST = struct.Struct(f">B{NONCE_BYTES}s")  # offset in the next head or roster update, nonce
PAGE_REQUEST = struct.Struct(">HH")  # index, start of the hash
CERTIFICATE_OFFSET = struct.Struct(">H")
CERTIFICATE_REQUEST = struct.Struct(">HH")  # short address, offset
CHUNK_HEADER = struct.Struct(">HBB")  # number of the statement or roster, offset, total size
PREVIEW = struct.Struct(f">H{KEY_BYTES}s")  # handheld, masked key
# The requester's roster number, and its fingerprint in the sender's history.
CONFLICT_HEADER = struct.Struct(f">H{FINGERPRINT_BYTES}s")

_HEADER = struct.Struct(f">BHH{FINGERPRINT_BYTES}s")
_KEY_PHASE = struct.Struct(">4H")
_FRAME_BYTES_MAX = PACKET_OVERHEAD_BYTES_MAX + ITEM_PAYLOAD_BYTES_MAX  # Any duty cycle's credit covers it.
_FRAME_OVERHEAD_BYTES = 16  # All but a message's payload.


class UpdateType(IntEnum):
    ADVERTISEMENT = 0
    REQUEST = 1
    HEAD_CHUNK = 2
    KEY_GRANT = 3
    CONFLICT = 4
    ALERTS = 5
    PROBE = 6
    KEY_PREVIEW = 7
    ROSTER_CHUNK = 8  # Part of a roster change signed before release 0.8.0.
    KEY_REQUEST = 9  # Requests the key before the statement is current.
    PAGE_REQUEST = 11
    PAGE = 12
    # Between neighbors, before a key grant.
    CERTIFICATE_DEMAND = 13
    CERTIFICATE_OFFER = 14
    CERTIFICATE_REQUEST = 15
    CERTIFICATE_CHUNK = 16
    # Between gateways and coordinators.
    SUMMARY = 17
    INVENTORY = 18
    CERTIFICATE = 19
    # From an expired guest that has an emergency, and lacks the key: a nonce, a signature and any fix.
    DISTRESS = 20


REQUEST_TYPES: dict[int, struct.Struct] = {  # With the layout of the payload.
    UpdateType.REQUEST: REQUEST,
    UpdateType.KEY_REQUEST: REQUEST,
    UpdateType.PAGE_REQUEST: PAGE_REQUEST,
    UpdateType.CERTIFICATE_REQUEST: CERTIFICATE_REQUEST,
}
# The responses to a key request, which a node with an equal version may also send.
GRANT_TYPES = (UpdateType.KEY_GRANT, UpdateType.CERTIFICATE_DEMAND, UpdateType.CERTIFICATE_CHUNK)
# Responses that every node in range applies, not only the requester.
PUBLIC_TYPES = UpdateType.HEAD_CHUNK, UpdateType.PAGE, UpdateType.ROSTER_CHUNK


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
        or (data[0] == UpdateType.CONFLICT and payload_bytes != CONFLICT_HEADER.size)
    ):
        raise MalformedPacketError(f"update message has an invalid size of {len(data)} bytes")
    message_type, roster_number, key_epoch, fingerprint = _HEADER.unpack_from(data)
    return UpdateMessage(message_type, (roster_number, key_epoch), data[_HEADER.size :], fingerprint)


def compute_payload_bytes_max(parameters: RadioParameters) -> int:
    return min(parameters.mtu_bytes, _FRAME_BYTES_MAX) - _FRAME_OVERHEAD_BYTES
