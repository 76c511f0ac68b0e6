"""Layouts of the channel messages that carry radio packets and say where handhelds were heard."""

import struct
from collections.abc import Sequence
from enum import IntEnum, IntFlag
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import CUSTODY_KINDS, PAYLOAD_BYTES_MAX, Packet, PacketKind

MEMBER_KINDS = (PacketKind.MESSAGE, PacketKind.PROOF, *CUSTODY_KINDS)
RECENT_OBSERVATION_S = 60.0
RETRY_DELAY_MAX_S = 255
MESH_TIME_QUERY = struct.Struct(">d")  # the coordinator's monotonic time
MESH_TIME_ANSWER = struct.Struct(">d4sd")  # that time, timebase id, mesh time

RECORD_SIZE = struct.Struct(">H")
_RADIO_PACKET_HEADER = struct.Struct(">BHHB")  # kind, source, destination, class
_EMERGENCY_CLASS, _BULK_CLASS = 1, 2
RADIO_PACKET_BYTES_MAX = _RADIO_PACKET_HEADER.size + PAYLOAD_BYTES_MAX
_DELIVERY_HEADER = struct.Struct(">HIBB")  # The fields of `Delivery` before its packet.
_RECORD_FLAG = 16  # Only on the wire: a record and its size precede the packet.
_DELIVERY_RESULT = struct.Struct(">IHBB")
_BATCH_HEADER = struct.Struct(">?BH")  # The fields of `AttachmentBatch` after its observations.
_OBSERVATION = struct.Struct(">Hf")
_OBSERVATIONS_PER_MESSAGE = 64  # Keeps a message within the backbone's MTU.


class DeliveryFlag(IntFlag):
    COPY = 1  # A copy of an emergency for `command`. The recipient shows it, and only the owner replies.
    ALTERNATIVE = 2  # One of several coordinators' replies to a message for command. They share one id.
    SEARCH = 4  # Every gateway gets it, so one that cannot deliver it sends no result.
    NO_FORWARDING = 8
    EVICTED = 32  # The origin has evicted its copy, so a gateway that does not know the handheld searches.


class Result(IntEnum):
    ACCEPTED = 0
    BUSY = 1  # The sender should try the same gateway again.
    UNKNOWN = 2  # The sender should try all gateways, or for `command` all coordinators.
    UNSTORED = 3  # The gateway cannot store the record, and has therefore dropped the proof.


class Delivery(NamedTuple):
    """A radio packet on the backbone. `origin` keeps a copy until it gets the result ACCEPTED."""

    origin: int
    delivery_id: int
    flags: int
    hop_count: int
    packet: Packet
    record: bytes = b""  # An incident log record, which the gateway stores before it transmits the packet.

    def encode(self) -> bytes:
        flags = self.flags | _RECORD_FLAG if self.record else self.flags
        header = _DELIVERY_HEADER.pack(self.origin, self.delivery_id, flags, self.hop_count)
        record = self.record and RECORD_SIZE.pack(len(self.record)) + self.record
        return header + record + encode_radio_packet(self.packet)


class DeliveryResult(NamedTuple):
    delivery_id: int
    destination: int  # That of the packet.
    result: int
    retry_delay_s: int = 0  # With BUSY: the radio queue is full, so the sender defers the packet this long.

    def encode(self) -> bytes:
        return _DELIVERY_RESULT.pack(*self)


class Observation(NamedTuple):
    """The sending gateway serves `handheld`, and heard it `age_s` ago."""

    handheld: int
    age_s: float

    @property
    def is_recent(self) -> bool:
        return self.age_s < RECENT_OBSERVATION_S


class AttachmentBatch(NamedTuple):
    observations: Sequence[Observation] = ()
    has_come_online: bool = False
    lease_ticks: int = 0  # For the owner of the hub path, whose entry must last as long as the sender's.
    listing_relay: int = 0  # The relay that listed the handhelds, if they were not heard themselves.

    def list_reachable_handhelds(self) -> list[int]:
        """Return the handhelds for which a sender should repeat its pending packets."""
        return [
            observation.handheld
            for observation in self.observations
            if self.has_come_online or observation.is_recent
        ]

    def list_recent_handhelds(self) -> list[int]:
        return [observation.handheld for observation in self.observations if observation.is_recent]

    def encode_messages(self) -> list[bytes]:
        records = [_OBSERVATION.pack(*observation) for observation in self.observations] or [b""]
        return [
            _BATCH_HEADER.pack(*self[1:]) + b"".join(records[start : start + _OBSERVATIONS_PER_MESSAGE])
            for start in range(0, len(records), _OBSERVATIONS_PER_MESSAGE)
        ]


def parse_attachment_batch(content: bytes) -> AttachmentBatch:
    """May raise `struct.error`, as `parse_delivery` does."""
    observations = tuple(map(Observation._make, _OBSERVATION.iter_unpack(content[_BATCH_HEADER.size :])))
    return AttachmentBatch(observations, *_BATCH_HEADER.unpack_from(content))


def parse_result(content: bytes) -> DeliveryResult:
    return DeliveryResult._make(_DELIVERY_RESULT.unpack(content))


def parse_delivery(content: bytes) -> Delivery:
    origin, delivery_id, flags, hop_count = _DELIVERY_HEADER.unpack_from(content)
    start = end = _DELIVERY_HEADER.size
    if flags & _RECORD_FLAG:
        start += RECORD_SIZE.size
        end = start + RECORD_SIZE.unpack_from(content, end)[0]
    packet = parse_radio_packet(content[end:])
    return Delivery(origin, delivery_id, flags & ~_RECORD_FLAG, hop_count, packet, content[start:end])


def encode_radio_packet(packet: Packet) -> bytes:
    packet_class = _EMERGENCY_CLASS if packet.is_emergency else _BULK_CLASS * packet.is_bulk
    header = _RADIO_PACKET_HEADER.pack(packet.kind, packet.source, packet.destination, packet_class)
    return header + packet.payload


def parse_radio_packet(data: bytes) -> Packet:
    if not 0 <= len(data) - _RADIO_PACKET_HEADER.size <= PAYLOAD_BYTES_MAX:
        raise MalformedPacketError(f"forwarded radio packet has an invalid size of {len(data)} bytes")
    kind, source, destination, packet_class = _RADIO_PACKET_HEADER.unpack_from(data)
    if not (PacketKind.MESSAGE <= kind <= PacketKind.LINK or PacketKind.BUNDLE <= kind <= max(PacketKind)):
        raise MalformedPacketError(f"forwarded radio packet has invalid kind {kind}")
    classes = packet_class == _EMERGENCY_CLASS, packet_class == _BULK_CLASS
    return Packet(PacketKind(kind), source, destination, data[_RADIO_PACKET_HEADER.size :], *classes)
