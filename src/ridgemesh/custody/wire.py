"""Custody packets on the network and between handhelds. docs/internals/custody.md has the layouts."""

import struct
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import NEARBY_ADDRESS, Packet, PacketKind
from ridgemesh.custody.bundle import BUNDLE_KEY_BYTES

TOKEN_BYTES = 3
REGISTRATION_KEY = bytes(BUNDLE_KEY_BYTES)  # In the receipt of a registration.
SEQUENCE_COUNT = 16
REACH_COUNT_MAX = 32  # Per packet, and per holder.
# A hop count. In a `Reach`, it means that the holder has met the member, which is now out of range.
NO_ROUTE = 3

_RECEIPT = struct.Struct(f">B{BUNDLE_KEY_BYTES}s")
_REACH_CODE = b"\xff"  # Any other first byte is the status of a receipt.
_REACH = struct.Struct(">HH")  # hop count 2 and member 14 bits, holder
_HOP_COUNT_SHIFT = 14
# type 3, flags 3 and hop count 2 bits; channel and sequence in 4 bits each; target; the two tokens
_PEER_HEADER = struct.Struct(f">BBH{TOKEN_BYTES}s{TOKEN_BYTES}s")


class CustodyStatus(IntEnum):
    """The status in a receipt. None of them implies delivery."""

    FULL = 0  # Refused.
    FORWARDED = 1  # The holder has a next hop, or is the destination of a proof.
    CARRIED = 2  # The holder has no next hop, and keeps it on its disk.
    WAITING = 3  # A gateway keeps it until its destination is heard.


class Receipt(NamedTuple):
    status: CustodyStatus
    key: bytes

    def encode(self) -> bytes:
        return _RECEIPT.pack(*self)

    def create_packet(self, sender: int, recipient: int, is_emergency: bool = False) -> Packet:
        return Packet(PacketKind.CUSTODY, sender, recipient, self.encode(), is_emergency)


class Reach(NamedTuple):
    """`member` has no route, and is `hop_count` transmissions from `holder`."""

    member: int
    holder: int
    hop_count: int


def encode_reaches(reaches: Iterable[Reach]) -> bytes:
    records = (_REACH.pack(hops << _HOP_COUNT_SHIFT | member, holder) for member, holder, hops in reaches)
    return _REACH_CODE + b"".join(records)


def parse_custody_payload(data: bytes) -> Receipt | list[Reach]:
    try:
        if not data.startswith(_REACH_CODE):
            status, key = _RECEIPT.unpack(data)
            return Receipt(CustodyStatus(status), key)
        return [
            Reach(value % (1 << _HOP_COUNT_SHIFT), holder, value >> _HOP_COUNT_SHIFT)
            for value, holder in _REACH.iter_unpack(data[1:])
        ][:REACH_COUNT_MAX]
    except (struct.error, ValueError) as error:
        raise MalformedPacketError(f"invalid custody payload of {len(data)} bytes: {error}") from error


class PeerType(IntEnum):
    PROBE = 0
    OFFER = 1  # If the sender is in a cell, the body is that cell's frequency.
    REGISTER = 2  # Its body lists the members that the sender reaches.
    BUNDLE = 3
    RECEIPT = 4


class PeerFlag:
    NEEDS_CARRIERS = 1  # In a probe.
    IS_CONGESTED = 1  # In any other type: the sender's answers wait long for the channel.
    IS_URGENT = 2  # In a probe: do not suppress offers after the first two.
    IS_INTERMITTENT = 2  # In any other type: the sender listens only for a few seconds from now.
    HAS_EMERGENCY = 4  # In a probe, where cells are possible: an offer may interrupt a search.
    IS_INBOUND = 4  # With a bundle: it travels away from the network, toward its destination.


class PeerPacket(NamedTuple):
    """Handhelds without a relay share no mesh time, so `echo` provides the replay protection."""

    peer_type: PeerType
    target: int  # 0 for a broadcast. A broadcast offer announces a receive window.
    flags: int = 0
    body: bytes = b""
    hop_count: int = NO_ROUTE  # The handhelds between the sender and a relay.
    channel: int = 0  # The sender's listening channel. Only the radio interprets it.
    sequence: int = 0  # Lets a repetition pass the radio's duplicate filter.
    token: bytes = bytes(TOKEN_BYTES)  # The sender's current token.
    echo: bytes = bytes(TOKEN_BYTES)  # The last token received from the target.

    def create_packet(self, sender: int, is_emergency: bool) -> Packet:
        first = self.peer_type << 5 | self.flags << 2 | self.hop_count
        second = self.channel << 4 | self.sequence
        header = _PEER_HEADER.pack(first, second, self.target, self.token, self.echo)
        kind = PacketKind.BUNDLE if self.peer_type is PeerType.BUNDLE else PacketKind.CUSTODY
        return Packet(kind, sender, NEARBY_ADDRESS, header + self.body, is_emergency)


def parse_peer_packet(data: bytes) -> PeerPacket:
    try:
        first, second, target, token, echo = _PEER_HEADER.unpack_from(data)
        channel, sequence = divmod(second, SEQUENCE_COUNT)
        fields = first >> 2 & 7, data[_PEER_HEADER.size :], first & 3, channel, sequence
        return PeerPacket(PeerType(first >> 5), target, *fields, token, echo)
    except (struct.error, ValueError) as error:
        raise MalformedPacketError(f"invalid peer packet of {len(data)} bytes: {error}") from error
