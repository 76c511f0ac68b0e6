"""A member's message or proof as the body of a backbone DATA packet, with its district tag.

The origin (the gateway or coordinator that tags a packet) stamps it with a random per-boot session id, a
counter and its own monotonic clock. A gateway that has no replay window for that session returns the packet
to the origin inside a challenge. If the packet is recent, the origin sends it again with the challenge's
nonce, which proves that the session is live. Neither side needs UTC, a disk or a queue.

A packet is recent if it is younger than both `CHALLENGE_TIMEOUT_S` and the challenger's uptime, because the
challenger may have admitted an older one before it restarted.
"""

import hmac
import struct
from collections.abc import Sequence
from enum import IntEnum
from hashlib import blake2s
from random import Random
from typing import NamedTuple

from ridgemesh.crypto.identity import ADDRESS_BYTES

CONTROL_SOURCE = 0  # The source of packets between gateways, which never reach the radio.
TAG_BYTES = 12
NONCE_BYTES = 12
CHALLENGE_TIMEOUT_S = 10
CLOCK_TICKS_PER_S = 20

# The first byte of a body gives its type and format version.
_MEMBER_FORMAT = b"\xd1"
_CONTROL_FORMAT = b"\xb1"
_CHALLENGE_FORMAT = b"\xc1"
# format, flags, source, origin, session id, counter, origin's clock, nonce
_HEADER = struct.Struct(f">cBHHIII{NONCE_BYTES}s")
# format, nonce, age limit, destination
_CHALLENGE_HEADER = struct.Struct(f">c{NONCE_BYTES}sB{ADDRESS_BYTES}s")
_NONCE = struct.Struct(">QI")  # challenger's boot id and clock
_FLAG_PROOF = 1
_FLAG_EMERGENCY = 2
_FLAG_SCHEDULED = 0x80
_SERVICE_SHIFT = 2
_UINT32_RANGE = 1 << 32


class Service(IntEnum):
    """Selects the receiver of a packet between gateways and coordinators."""

    DEFAULT = 0
    GROUP = 1
    HEALTH = 2


class MemberPacket(NamedTuple):
    """A radio MESSAGE or PROOF payload, and the short address of the member that created it."""

    is_proof: bool
    source: int
    payload: bytes
    is_emergency: bool = False
    service: int = Service.DEFAULT
    is_scheduled: bool = False  # It left a radio network that is slow, and repairs its own losses.


class Stamp(NamedTuple):
    """The authenticated fields that a gateway checks for replay."""

    origin: int
    session_id: int
    counter: int
    clock_ticks: int
    nonce: bytes


class MemberPacketCodec:
    """Tags and verifies bodies for the gateway or coordinator at `short_address`. Create one per boot."""

    def __init__(self, district_key: bytes, short_address: int, random: Random) -> None:
        self.set_district_keys([district_key])
        self._short_address = short_address
        self._session_id = random.getrandbits(32)
        self._boot_id = random.getrandbits(64)
        self._counter = 0

    def set_district_keys(self, district_keys: Sequence[bytes]) -> None:
        """Tag with the first of `district_keys`, and accept any of them."""
        self._keys = [hmac.digest(key, b"ridgemesh member packet tag", "sha256") for key in district_keys]

    def encode_packet(self, destination: bytes, packet: MemberPacket, now_s: float) -> bytes:
        """Return a body for the 16-byte `destination`. Every call gives different bytes."""
        return self.encode_body(destination, packet, self.create_stamp(now_s))

    def decode_packet(self, destination: bytes, body: bytes) -> tuple[MemberPacket, Stamp] | None:
        """Return the message or proof in `body`, or None unless it has a valid tag for `destination`."""
        return self.decode_body(destination, body) if body.startswith(_MEMBER_FORMAT) else None

    def create_stamp(self, now_s: float) -> Stamp:
        self._counter = (self._counter + 1) % _UINT32_RANGE
        if self._counter == 0:
            self._session_id = (self._session_id + 1) % _UINT32_RANGE
        clock_ticks = convert_to_ticks(now_s)
        return Stamp(self._short_address, self._session_id, self._counter, clock_ticks, bytes(NONCE_BYTES))

    def create_nonce(self, now_s: float) -> bytes:
        """Return a nonce that `is_nonce_fresh` accepts for `CHALLENGE_TIMEOUT_S`, until the next boot."""
        return _NONCE.pack(self._boot_id, convert_to_ticks(now_s))

    def is_nonce_fresh(self, nonce: bytes, now_s: float) -> bool:
        boot_id, clock_ticks = _NONCE.unpack(nonce)
        return bool(boot_id == self._boot_id) and _is_recent(
            clock_ticks, convert_to_ticks(CHALLENGE_TIMEOUT_S), now_s
        )

    def decode_body(self, destination: bytes, body: bytes) -> tuple[MemberPacket, Stamp] | None:
        """Decode as `decode_packet` does, but accept packets from `CONTROL_SOURCE` too."""
        if not self._verify_body(destination, body, (_MEMBER_FORMAT, _CONTROL_FORMAT), _HEADER.size):
            return None
        _, flags, source, *stamp = _HEADER.unpack_from(body)
        payload = body[_HEADER.size : -TAG_BYTES]
        packet = MemberPacket(
            bool(flags & _FLAG_PROOF),
            source,
            payload,
            bool(flags & _FLAG_EMERGENCY),
            (flags & ~_FLAG_SCHEDULED) >> _SERVICE_SHIFT,
            bool(flags & _FLAG_SCHEDULED),
        )
        return packet, Stamp(*stamp)

    def create_challenge(
        self, origin_address: bytes, destination: bytes, body: bytes, uptime_s: float, now_s: float
    ) -> bytes:
        """Return a body for `origin_address` that asks it to send `body` again with a new nonce."""
        age_ticks_max = convert_to_ticks(min(uptime_s, CHALLENGE_TIMEOUT_S))
        header = _CHALLENGE_HEADER.pack(
            _CHALLENGE_FORMAT, self.create_nonce(now_s), age_ticks_max, destination
        )
        return self._append_tag(origin_address, header + body)

    def answer_challenge(self, own_address: bytes, body: bytes, now_s: float) -> tuple[bytes, bytes] | None:
        """Return the (destination, body) to send, or None unless `body` challenges a recent own packet."""
        if not self._verify_body(own_address, body, (_CHALLENGE_FORMAT,), _CHALLENGE_HEADER.size):
            return None
        _, nonce, age_ticks_max, destination = _CHALLENGE_HEADER.unpack_from(body)
        decoded = self.decode_body(destination, body[_CHALLENGE_HEADER.size : -TAG_BYTES])
        if decoded is None:
            return None
        packet, stamp = decoded
        if (stamp.origin, stamp.session_id) != (self._short_address, self._session_id):
            return None
        if not _is_recent(stamp.clock_ticks, age_ticks_max, now_s):
            return None
        return destination, self.encode_body(destination, packet, stamp._replace(nonce=nonce))

    def encode_body(self, destination: bytes, packet: MemberPacket, stamp: Stamp) -> bytes:
        flags = packet.is_proof * _FLAG_PROOF | packet.is_emergency * _FLAG_EMERGENCY
        flags |= packet.service << _SERVICE_SHIFT | _FLAG_SCHEDULED * packet.is_scheduled
        body_format = _CONTROL_FORMAT if packet.source == CONTROL_SOURCE else _MEMBER_FORMAT
        header = _HEADER.pack(body_format, flags, packet.source, *stamp)
        return self._append_tag(destination, header + packet.payload)

    def _append_tag(self, destination: bytes, content: bytes) -> bytes:
        return content + _compute_tag(self._keys[0], destination, content)

    def _verify_body(
        self, destination: bytes, body: bytes, formats: tuple[bytes, ...], header_bytes: int
    ) -> bool:
        return (
            body.startswith(formats)
            and len(body) >= header_bytes + TAG_BYTES
            and any(
                hmac.compare_digest(body[-TAG_BYTES:], _compute_tag(key, destination, body[:-TAG_BYTES]))
                for key in self._keys
            )
        )


def _compute_tag(key: bytes, destination: bytes, content: bytes) -> bytes:
    return blake2s(destination + content, key=key, digest_size=TAG_BYTES).digest()


def convert_to_ticks(time_s: float) -> int:
    return int(time_s * CLOCK_TICKS_PER_S) % _UINT32_RANGE


def _is_recent(clock_ticks: int, age_ticks_max: int, now_s: float) -> bool:
    return (convert_to_ticks(now_s) - clock_ticks) % _UINT32_RANGE <= age_ticks_max
