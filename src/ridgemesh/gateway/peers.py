"""Authenticated datagrams between gateways, and the replay check of every tagged packet."""

import hmac
import struct
from bisect import bisect_left
from enum import IntEnum
from hashlib import blake2s

from ridgemesh.backbone.member_packet import CONTROL_SOURCE, MemberPacket, MemberPacketCodec, Service, Stamp
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.result_cache import cache_in_simulation
from ridgemesh.crypto.identity import Identity, exchange_keys
from ridgemesh.crypto.roster import Member, Role, Roster
from ridgemesh.gateway.filter import Verdict
from ridgemesh.gateway.limiter import Limit, RateLimiter
from ridgemesh.gateway.replay import ReplayWindows
from ridgemesh.radio.packet import PAYLOAD_BYTES_MAX, Packet, PacketKind

_MAC_BYTES = 12
_KEY_BYTES = 16
_CACHED_KEY = struct.Struct(f">H{_KEY_BYTES}s")
_CACHED_KEY_COUNT = 4  # Most messages are exchanged with two successors and two predecessors.
_MAC_CONTEXT = struct.Struct(">HHIII")  # recipient, origin, session id, counter, origin's clock
_RADIO_PACKET_HEADER = struct.Struct(">BHH?")  # kind, source, destination, is_emergency
RADIO_PACKET_BYTES_MAX = _RADIO_PACKET_HEADER.size + PAYLOAD_BYTES_MAX
# Work that a replayed packet can cause: 1,000 operations at once for each key, then 100 a second.
_WORK_LIMIT = Limit(b"work", 0.02, 0.2)
_WORK_COST_S = 0.0002


class PeerMessage(IntEnum):
    """The first byte of a peer message. docs/gateway.md has the layouts."""

    REPLICATE = 0
    REPLICATE_ACK = 1
    CATCH_UP_REQUEST = 2
    CATCH_UP_RECORDS = 3
    RESTARTED = 4
    PATH_OWNER = 5
    MOVED = 6
    RECHECK = 7
    ANNOUNCE = 8
    ANNOUNCE_QUERY = 9
    FORWARD_INBOUND = 10
    FORWARD_OUTBOUND = 11
    RETURN_INBOUND = 12
    SCHEDULE = 32


def encode_radio_packet(packet: Packet) -> bytes:
    header = _RADIO_PACKET_HEADER.pack(packet.kind, packet.source, packet.destination, packet.is_emergency)
    return header + packet.payload


def parse_radio_packet(data: bytes) -> Packet:
    if not 0 <= len(data) - _RADIO_PACKET_HEADER.size <= PAYLOAD_BYTES_MAX:
        raise MalformedPacketError(f"forwarded radio packet has an invalid size of {len(data)} bytes")
    kind, source, destination, is_emergency = _RADIO_PACKET_HEADER.unpack_from(data)
    if not PacketKind.MESSAGE <= kind <= PacketKind.LINK:
        raise MalformedPacketError(f"forwarded radio packet has invalid kind {kind}")
    return Packet(PacketKind(kind), source, destination, data[_RADIO_PACKET_HEADER.size :], is_emergency)


def split_message(packet: MemberPacket) -> tuple[int, bytes]:
    """Return the type and content of a peer message that `check_replay` has admitted."""
    return packet.payload[0], packet.payload[1:-_MAC_BYTES]


@cache_in_simulation(16_384)
def _derive_pairwise_key(identity: Identity, peer_public_key: bytes) -> bytes:
    secret = exchange_keys(identity.exchange_key, peer_public_key)
    return hmac.digest(b"ridgemesh gateway peer", secret, "sha256")[:_KEY_BYTES]


class PeerChannel:
    """A peer message is a tagged packet from `CONTROL_SOURCE` whose payload ends with a pairwise MAC.

    The district tag rejects strangers for the cost of one hash. The pairwise MAC rejects captured devices.
    """

    def __init__(
        self,
        arena: Arena,
        identity: Identity,
        own_short_address: int,
        roster: Roster,
        codec: MemberPacketCodec,
        session: UplinkSession,
        now_s: float,
    ) -> None:
        self.own_short_address = own_short_address
        self.roster = roster
        self.codec = codec
        self.session = session
        self._identity = identity
        self._booted_at_s = now_s
        self._windows = ReplayWindows(arena)
        self._work_limiter = RateLimiter(arena, "work_limits", 8)
        self._key_cache = arena.allocate_buffer("peer_keys", _CACHED_KEY_COUNT * _CACHED_KEY.size)

    def list_ring_neighbors(self, count: int, direction: int) -> list[int]:
        """Return up to `count` gateways after (`direction` 1) or before (-1) this one in roster order."""
        gateways = self.roster.list_short_addresses(Role.GATEWAY)
        own_index, ring_size = bisect_left(gateways, self.own_short_address), len(gateways)
        steps = range(1, min(count + 1, ring_size))
        return [gateways[(own_index + direction * step) % ring_size] for step in steps]

    def list_peers(self) -> list[int]:
        return self.list_ring_neighbors(len(self.roster), 1)

    def send_schedule_message(self, peer: int, content: bytes, now_s: float) -> None:
        self.send_message(peer, PeerMessage.SCHEDULE, content, now_s)

    def list_home_gateways(self, address: bytes) -> list[int]:
        """Return the two gateways that keep a copy of the announce of the handheld at `address`."""
        gateways = self.roster.list_short_addresses(Role.GATEWAY)
        index, ring_size = int.from_bytes(address[:4]), len(gateways)
        return [gateways[(index + step) % ring_size] for step in range(min(2, ring_size))]

    def is_gateway(self, short_address: int) -> bool:
        return self.roster.get_role(short_address) is Role.GATEWAY

    def acquire_work(self, key: bytes, now_s: float) -> bool:
        """Return whether `key` may cause one more public-key operation or backbone reply."""
        return self._work_limiter.acquire_allowance(_WORK_LIMIT, key, _WORK_COST_S, now_s)

    def send_body(self, address: bytes, body: bytes) -> bool:
        return self.session.send_packet(BackbonePacket(PacketType.DATA, address, body))

    def send_tagged_packet(self, address: bytes, packet: MemberPacket, now_s: float) -> bool:
        return self.send_body(address, self.codec.encode_packet(address, packet, now_s))

    def send_to_members(self, recipients: list[int], service: Service, payload: bytes, now_s: float) -> None:
        """Send `payload` to each short address in `recipients` but this gateway's."""
        packet = MemberPacket(False, self.own_short_address, payload, service=service)
        for member in map(self.roster.get_member, recipients):
            if member and member.short_address != self.own_short_address:
                self.send_tagged_packet(member.address, packet, now_s)

    def send_message(self, peer: int, message_type: PeerMessage, content: bytes, now_s: float) -> bool:
        """Send one datagram to the gateway `peer`. Return False if there is no uplink or no such peer."""
        member = self.roster.get_member(peer)
        if member is None or peer == self.own_short_address or not self.session.is_ready:
            return False
        stamp = self.codec.create_stamp(now_s)
        message = bytes([message_type]) + content
        packet = MemberPacket(
            False, CONTROL_SOURCE, message + self._compute_mac(member, peer, stamp, message)
        )
        return self.send_body(member.address, self.codec.encode_body(member.address, packet, stamp))

    def check_replay(
        self, packet: BackbonePacket, content: MemberPacket, stamp: Stamp, now_s: float
    ) -> Verdict:
        """Check the `stamp` of a tagged packet, and a peer message's MAC. Challenge an unknown session."""
        origin = self.roster.get_member(stamp.origin)
        if origin is None or origin.role not in (Role.GATEWAY, Role.COORDINATOR):
            return Verdict.UNAUTHENTICATED
        verdict = self._windows.check_stamp(
            stamp,
            self.codec.is_nonce_fresh(stamp.nonce, now_s),
            lambda: content.source != CONTROL_SOURCE or self._verify_mac(origin, stamp, content.payload),
            now_s,
        )
        # The limit is for each packet, so that replays of old packets cannot starve a new one.
        if verdict is Verdict.CHALLENGED and self.acquire_work(packet.body, now_s):
            uptime_s = now_s - self._booted_at_s
            challenge = self.codec.create_challenge(
                origin.address, packet.destination, packet.body, uptime_s, now_s
            )
            self.send_body(origin.address, challenge)
        return verdict

    def _verify_mac(self, origin: Member, stamp: Stamp, payload: bytes) -> bool:
        if origin.role is not Role.GATEWAY or len(payload) <= _MAC_BYTES:
            return False
        expected_mac = self._compute_mac(origin, self.own_short_address, stamp, payload[:-_MAC_BYTES])
        return hmac.compare_digest(payload[-_MAC_BYTES:], expected_mac)

    def _get_pairwise_key(self, peer: Member) -> bytes:
        """Return the key from a cache in order of last use, or derive it."""
        cached_keys: dict[int, bytes] = dict(_CACHED_KEY.iter_unpack(self._key_cache))
        key = cached_keys.pop(peer.short_address, None)
        if key is None:
            key = _derive_pairwise_key(self._identity, peer.public_key)
        for index, item in enumerate([(peer.short_address, key), *cached_keys.items()][:_CACHED_KEY_COUNT]):
            _CACHED_KEY.pack_into(self._key_cache, index * _CACHED_KEY.size, *item)
        return key

    def _compute_mac(self, peer: Member, recipient: int, stamp: Stamp, message: bytes) -> bytes:
        context = _MAC_CONTEXT.pack(
            recipient, stamp.origin, stamp.session_id, stamp.counter, stamp.clock_ticks
        )
        return blake2s(context + message, key=self._get_pairwise_key(peer), digest_size=_MAC_BYTES).digest()
