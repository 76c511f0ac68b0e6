"""Encrypted, replay-protected datagrams between a district's gateways and coordinators.

The sender stamps each message with a random per-boot session id, a counter and its own monotonic clock. A
recipient that has no replay window for that session returns the message inside a challenge. If the message
is recent, the sender repeats it with the challenge's nonce, which proves that the session is live. Neither
side needs UTC, a disk or a queue.

A message is recent if it is younger than both `CHALLENGE_TIMEOUT_S` and the challenger's uptime, because the
challenger may have admitted an older one before it restarted.
"""

import struct
from collections.abc import Callable, Iterable, Sequence
from enum import IntEnum
from random import Random
from typing import NamedTuple

from ridgemesh.backbone.member_codec import (
    UINT32_RANGE,
    BodyType,
    DistrictCodec,
    Stamp,
    convert_to_ticks,
    decrypt_message,
    derive_pairwise_key,
    encrypt_message,
)
from ridgemesh.backbone.packet import BackbonePacket, PacketType
from ridgemesh.backbone.replay import Rejection, advance_window
from ridgemesh.core.record_cache import RecordCache, TieredRecordCache, UnboundedRecordCache
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Member, Role, Roster

CHALLENGE_TIMEOUT_S = 10

_NONCE = struct.Struct(">QI")  # challenger's boot id and clock


class MessageType(IntEnum):
    """The first byte of a plaintext. Only gateways send the types 0 to 10, 32 and 33.

    A number after a field is its size in bytes. A handheld or a node is a short address of 2.
    """

    REPLICATE = 0  # sequence 4, records (table 1, key 16, lifetime 1, attributes 2)
    REPLICATE_ACK = 1  # sequence 4
    CATCH_UP_REQUEST = 2  # bucket 2
    CATCH_UP_RECORDS = 3  # bucket 2, index 1, next bucket 2, records
    RESTARTED = 4  # No content.
    PATH_OWNER = 5  # handheld, nonce 12, serving gateway, lifetime 1
    PATH_TAKEN = 6  # handheld
    ANNOUNCE = 7  # handheld, emission time 4, is published 1, signature 64, 01 if it is unsolicited
    ANNOUNCE_QUERY = 8  # handheld
    OUTSIDER_CONTACT = 9  # handheld, age 2, age of a contact with a non-stock client 2
    OBSERVATIONS = 10  # is online 1, lifetime 1, listing relay, pairs of handheld and age 4
    DELIVERY = 11  # origin, id 4, flags 1, hop count 1, optional log record, radio packet
    DELIVERY_RESULT = 12  # id 4, destination, result 1, retry delay 1
    ANNOUNCE_SLOT = 13  # Empty as a request. The response is a delay 4, in units of 5 ms.
    GROUP = 14  # A broadcast.
    HEALTH = 15  # Defined in node/health/.
    PLAN = 29  # Defined in node/planning/messages.py.
    MESH_TIME = 30  # monotonic time 8. The response adds timebase id 4 and mesh time 8.
    TRACE = 31  # target, requester. The response has the target, and its route or report.
    RADIO = 32  # Defined in radio/routing/peers.py.
    DISTRESS = 33  # guest, encrypted fix. From a gateway to the coordinators.
    INCIDENT = 48  # Claims of leases, defined in incident/leases.py.
    LOG = 49  # The incident log: between coordinators, and between one and a gateway's store.


class Message(NamedTuple):
    sender: Member
    message_type: int
    content: bytes


class MemberChannel:
    """One member's end of the channel. Create one per boot.

    It caches replay windows in `windows` and pairwise keys in `keys`, or without them those of every peer.
    Losing a window costs one challenge. `acquire_work(body, now_s)` returns whether a packet may cause a
    reply before it is known to be fresh.
    """

    def __init__(
        self,
        *,
        identity: Identity,
        short_address: int,
        roster: Roster,
        district_key: bytes,
        send_packet: Callable[[BackbonePacket], bool],
        random: Random,
        now_s: float,
        windows: TieredRecordCache | None = None,
        keys: RecordCache | None = None,
        acquire_work: Callable[[bytes, float], bool] = lambda body, now_s: True,
    ) -> None:
        self.own_short_address = short_address
        self.roster = roster
        self._codec = DistrictCodec([district_key])
        self._identity = identity
        self._send_packet = send_packet
        self._acquire_work = acquire_work
        self._booted_at_s = now_s
        self._session_id = random.getrandbits(32)
        self._boot_id = random.getrandbits(64)
        self._counter = 0
        self._windows = windows or UnboundedRecordCache()
        self._keys = keys or UnboundedRecordCache()
        self.other_version_count = 0

    def set_district_keys(self, district_keys: Sequence[bytes]) -> None:
        """Call this after every change of the membership. A merge can give a short address a new owner."""
        self._codec.set_district_keys(district_keys)
        self._keys.clear()

    def send_message(self, recipient: int, message_type: MessageType, content: bytes, now_s: float) -> bool:
        """Send one datagram. Return False if there is no uplink, or `recipient` is not a peer on it."""
        peer = self._get_peer(recipient)
        plaintext = bytes([message_type]) + content
        return peer is not None and self._send_plaintext(peer, self._create_stamp(now_s), plaintext)

    def send_to_members(
        self, recipients: Iterable[int], message_type: MessageType, content: bytes, now_s: float
    ) -> None:
        for recipient in recipients:
            self.send_message(recipient, message_type, content, now_s)

    def receive_body(self, body: bytes, now_s: float) -> Message | Rejection:
        """Open the `body` of a DATA packet for this member's address, and send or answer a challenge."""
        decoded = self._codec.decode_body(self._identity.address, body)
        if decoded is None:
            self.other_version_count += self._codec.is_other_version(self._identity.address, body)
            return Rejection.UNTAGGED
        stamp, ciphertext = decoded
        peer = self._get_peer(stamp.origin)
        if peer is None:
            return Rejection.UNAUTHENTICATED
        # The stamp is checked first, so that a replay costs no public-key operation, and stored last, so
        # that the district key alone cannot advance a window.
        window = self._check_stamp(stamp, now_s)
        if window is Rejection.REPLAYED:
            return window
        # The limit is for each packet, so that replays of old packets cannot starve a new one.
        if window is Rejection.CHALLENGED and not self._acquire_work(body, now_s):
            return window
        plaintext = decrypt_message(self._get_pairwise_key(peer), self._identity.address, stamp, ciphertext)
        if not plaintext:
            return Rejection.UNAUTHENTICATED
        if window is Rejection.CHALLENGED and not self._has_age_limit(plaintext):
            window = self._check_stamp(stamp, now_s, has_age_limit=False)
        if isinstance(window, Rejection):
            self._send_plaintext(peer, self._create_reply_stamp(stamp, now_s), plaintext)
            return window
        self._windows.set_value(stamp.origin, window)
        return Message(peer, plaintext[0], plaintext[1:])

    def send_probe(self, address: bytes, now_s: float) -> None:
        """Send a fresh nonce to the gateway that owns the hub's path to the handheld at `address`."""
        stamp = self._create_stamp(now_s)._replace(nonce=self._create_nonce(now_s), body_type=BodyType.PROBE)
        self._send_body(address, stamp, b"")

    def decode_probe(self, packet: BackbonePacket) -> Stamp | None:
        """Return the stamp if `packet` is a probe. Any holder of the district key can have made it."""
        decoded = self._codec.decode_body(packet.destination, packet.body)
        return decoded[0] if decoded and decoded[0].body_type == BodyType.PROBE else None

    def is_nonce_fresh(self, nonce: bytes, now_s: float) -> bool:
        """Return whether this member made `nonce` since its boot and within `CHALLENGE_TIMEOUT_S`."""
        boot_id, clock_ticks = _NONCE.unpack(nonce)
        is_recent = _is_recent(clock_ticks, convert_to_ticks(CHALLENGE_TIMEOUT_S), now_s)
        return bool(boot_id == self._boot_id) and is_recent

    def _get_peer(self, short_address: int) -> Member | None:
        member = self.roster.get_member(short_address)
        is_peer = member and member.role in (Role.GATEWAY, Role.COORDINATOR)
        return member if is_peer and short_address != self.own_short_address else None

    def _has_age_limit(self, plaintext: bytes) -> bool:
        """Return False for a message that a known session may deliver once after any delay."""
        return True

    def _check_stamp(self, stamp: Stamp, now_s: float, has_age_limit: bool = True) -> bytes | Rejection:
        if stamp.body_type == BodyType.MESSAGE:
            window = self._windows.get_value(stamp.origin)
            has_fresh_nonce = self.is_nonce_fresh(stamp.nonce, now_s)
            return advance_window(window, stamp, has_fresh_nonce, now_s, has_age_limit)
        is_recent = _is_recent(stamp.clock_ticks, stamp.age_ticks_max, now_s)
        return (
            Rejection.CHALLENGED if is_recent and stamp.session_id == self._session_id else Rejection.REPLAYED
        )

    def _create_reply_stamp(self, stamp: Stamp, now_s: float) -> Stamp:
        """Return the stamp of the challenge of a message, or of the answer to a challenge."""
        fields = self.own_short_address, stamp.session_id, stamp.counter, stamp.clock_ticks
        if stamp.body_type != BodyType.MESSAGE:
            return Stamp(*fields, stamp.nonce, BodyType.MESSAGE, stamp.age_ticks_max)
        age_ticks_max = convert_to_ticks(min(now_s - self._booted_at_s, CHALLENGE_TIMEOUT_S))
        return Stamp(*fields, self._create_nonce(now_s), BodyType.CHALLENGE, age_ticks_max)

    def _create_stamp(self, now_s: float) -> Stamp:
        self._counter = (self._counter + 1) % UINT32_RANGE
        if self._counter == 0:
            self._session_id = (self._session_id + 1) % UINT32_RANGE
        return Stamp(self.own_short_address, self._session_id, self._counter, convert_to_ticks(now_s))

    def _create_nonce(self, now_s: float) -> bytes:
        return _NONCE.pack(self._boot_id, convert_to_ticks(now_s))

    def _send_plaintext(self, peer: Member, stamp: Stamp, plaintext: bytes) -> bool:
        ciphertext = encrypt_message(self._get_pairwise_key(peer), peer.address, stamp, plaintext)
        return self._send_body(peer.address, stamp, ciphertext)

    def _send_body(self, address: bytes, stamp: Stamp, ciphertext: bytes) -> bool:
        body = self._codec.encode_body(address, stamp, ciphertext)
        return self._send_packet(BackbonePacket(PacketType.DATA, address, body))

    def _get_pairwise_key(self, peer: Member) -> bytes:
        if (key := self._keys.get_value(peer.short_address)) is None:
            key = derive_pairwise_key(self._identity, peer.public_key)
            self._keys.set_value(peer.short_address, key)
        return key


def _is_recent(clock_ticks: int, age_ticks_max: int, now_s: float) -> bool:
    return (convert_to_ticks(now_s) - clock_ticks) % UINT32_RANGE <= age_ticks_max
