"""A member's message or proof as the body of a backbone DATA packet, with its district tag.

The origin (the gateway or coordinator that tags a packet) stamps it with a random per-boot session id, a
counter and its own monotonic clock. A gateway that has no replay window for that session returns the packet
to the origin inside a challenge. If the packet is recent, the origin sends it again with the challenge's
nonce, which proves that the session is live. Neither side needs UTC, a disk or a queue.
"""

import hmac
import struct
from hashlib import blake2s
from random import Random
from typing import NamedTuple

from ridgemesh.crypto.identity import ADDRESS_BYTES

TAG_BYTES = 12
NONCE_BYTES = 12
CHALLENGE_TIMEOUT_S = 10

# The first byte of a body gives its type and format version.
_PACKET_FORMAT = b"\xd1"
_CHALLENGE_FORMAT = b"\xc1"
# format, flags, source, origin, session id, counter, origin's clock, nonce
_HEADER = struct.Struct(f">cBHHIII{NONCE_BYTES}s")
_CHALLENGE_HEADER = struct.Struct(f">c{NONCE_BYTES}s{ADDRESS_BYTES}s")
_FLAG_PROOF = 1
_FLAG_EMERGENCY = 2
_UINT32_RANGE = 1 << 32


class MemberPacket(NamedTuple):
    """A radio MESSAGE or PROOF payload, and the short address of the member that created it."""

    is_proof: bool
    source: int
    payload: bytes
    is_emergency: bool = False


class Stamp(NamedTuple):
    """The authenticated fields that a gateway checks for replay."""

    origin: int
    session_id: int
    counter: int
    clock_s: int
    nonce: bytes


class MemberPacketCodec:
    """Tags and verifies bodies for the gateway or coordinator at `short_address`. Create one per boot."""

    def __init__(self, district_key: bytes, short_address: int, random: Random) -> None:
        self._key = hmac.digest(district_key, b"ridgemesh member packet tag", "sha256")
        self._short_address = short_address
        self._session_id = random.getrandbits(32)
        self._counter = 0

    def encode_packet(self, destination: bytes, packet: MemberPacket, now_s: float) -> bytes:
        """Return a body for the 16-byte `destination`. Every call gives different bytes."""
        self._counter = (self._counter + 1) % _UINT32_RANGE
        if self._counter == 0:
            self._session_id = (self._session_id + 1) % _UINT32_RANGE
        clock_s = int(now_s) % _UINT32_RANGE
        stamp = Stamp(self._short_address, self._session_id, self._counter, clock_s, bytes(NONCE_BYTES))
        return self._encode_body(destination, packet, stamp)

    def decode_packet(self, destination: bytes, body: bytes) -> tuple[MemberPacket, Stamp] | None:
        """Return the contents of `body`, or None unless it has a valid tag for `destination`."""
        if not self._verify_body(destination, body, _PACKET_FORMAT, _HEADER.size):
            return None
        _, flags, source, *stamp = _HEADER.unpack_from(body)
        payload = body[_HEADER.size : -TAG_BYTES]
        packet = MemberPacket(bool(flags & _FLAG_PROOF), source, payload, bool(flags & _FLAG_EMERGENCY))
        return packet, Stamp(*stamp)

    def create_challenge(self, origin_address: bytes, nonce: bytes, destination: bytes, body: bytes) -> bytes:
        """Return a body for `origin_address` that asks it to send `body` again with `nonce`."""
        header = _CHALLENGE_HEADER.pack(_CHALLENGE_FORMAT, nonce, destination)
        return self._append_tag(origin_address, header + body)

    def answer_challenge(self, own_address: bytes, body: bytes, now_s: float) -> tuple[bytes, bytes] | None:
        """Return the (destination, body) to send, or None unless `body` challenges a recent own packet."""
        if not self._verify_body(own_address, body, _CHALLENGE_FORMAT, _CHALLENGE_HEADER.size):
            return None
        _, nonce, destination = _CHALLENGE_HEADER.unpack_from(body)
        decoded = self.decode_packet(destination, body[_CHALLENGE_HEADER.size : -TAG_BYTES])
        if decoded is None:
            return None
        packet, stamp = decoded
        if (stamp.origin, stamp.session_id) != (self._short_address, self._session_id):
            return None
        if (int(now_s) - stamp.clock_s) % _UINT32_RANGE > CHALLENGE_TIMEOUT_S:
            return None
        return destination, self._encode_body(destination, packet, stamp._replace(nonce=nonce))

    def _encode_body(self, destination: bytes, packet: MemberPacket, stamp: Stamp) -> bytes:
        flags = packet.is_proof * _FLAG_PROOF | packet.is_emergency * _FLAG_EMERGENCY
        header = _HEADER.pack(_PACKET_FORMAT, flags, packet.source, *stamp)
        return self._append_tag(destination, header + packet.payload)

    def _append_tag(self, destination: bytes, content: bytes) -> bytes:
        return content + blake2s(destination + content, key=self._key, digest_size=TAG_BYTES).digest()

    def _verify_body(self, destination: bytes, body: bytes, body_format: bytes, header_bytes: int) -> bool:
        return (
            body.startswith(body_format)
            and len(body) >= header_bytes + TAG_BYTES
            and hmac.compare_digest(body, self._append_tag(destination, body[:-TAG_BYTES]))
        )
