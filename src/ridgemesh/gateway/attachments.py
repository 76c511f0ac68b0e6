"""Which gateway serves each handheld, and which one owns its path at the hub.

A probe is a control packet to the handheld's own address. The hub routes it to the path's owner, so one
packet finds that gateway however many there are. A probe that returns to its sender confirms its own path.
"""

import struct
from enum import Enum, auto
from typing import Protocol

from ridgemesh.backbone.member_packet import CONTROL_SOURCE, NONCE_BYTES, MemberPacket
from ridgemesh.crypto.roster import Member
from ridgemesh.gateway.entries import LOCAL_LIFETIME_TICKS, EntryKind, LocalEntry, PathState
from ridgemesh.gateway.filter import Verdict
from ridgemesh.gateway.peers import PeerChannel, PeerMessage, encode_radio_packet
from ridgemesh.gateway.whitelist import LOCAL_REFRESH_TICKS, Mention, Whitelist
from ridgemesh.radio.packet import Packet

_PROBE = struct.Struct(f">{NONCE_BYTES}s?")  # nonce, is_claim
_PATH_OWNER = struct.Struct(f"{_PROBE.format}HB")  # the probe's fields, serving gateway, lifetime
_MOVED = struct.Struct(">HB")  # serving gateway, lifetime
_DISPUTE_REQUEST_COUNT = 3


class Activity(Enum):
    """The kind of packet in which the radio mentioned a handheld."""

    ATTACH = auto()
    ANNOUNCE = auto()
    TRAFFIC = auto()


class RadioPort(Protocol):
    """What a gateway uses of its radio network."""

    @property
    def is_scheduled(self) -> bool: ...

    @property
    def retry_timeout_min_s(self) -> float: ...

    @property
    def queued_bytes(self) -> int: ...

    @property
    def queue_capacity_bytes(self) -> int: ...

    def send_packet(self, packet: Packet, now_s: float) -> bool: ...

    def has_departed(self, short_address: int) -> bool:
        """Return whether the handheld, or a relay above it, was last seen in another tree."""

    def remove_route(self, short_address: int, now_s: float) -> None: ...

    def set_uplink_available(self, is_available: bool, now_s: float) -> None: ...


class Attachments:
    radio: RadioPort  # Assigned after construction, because the radio takes the rest of the arena.

    def __init__(self, whitelist: Whitelist, channel: PeerChannel) -> None:
        self._whitelist = whitelist
        self._channel = channel

    def record_handheld(
        self, handheld: Member, activity: Activity, is_emergency: bool, now_s: float
    ) -> LocalEntry:
        """Store a radio mention of `handheld`, or raise `MentionRefusedError`."""
        entry = self._whitelist.get_local(handheld.address) or LocalEntry()
        if entry.lifetime_ticks <= LOCAL_LIFETIME_TICKS - LOCAL_REFRESH_TICKS:
            entry.lifetime_ticks = LOCAL_LIFETIME_TICKS
        entry.is_heard = True
        entry.has_traffic |= activity is Activity.TRAFFIC
        if activity is not Activity.ANNOUNCE:  # A hub may ignore every announce, so that backoff continues.
            entry.request_count = min(entry.request_count, 1)
        is_claim = activity is not Activity.TRAFFIC or not entry.is_attached
        if is_claim:
            entry.lifetime_ticks = LOCAL_LIFETIME_TICKS
            if not entry.is_attached:
                self._send_moved(entry.peer, handheld, self._channel.own_short_address, entry, now_s)
                entry.peer = 0
            entry.is_attached = True
        # Replies depend on the path, so traffic tests it: its owner may have died, or lost its entry.
        is_probe_due = is_claim or entry.path_state == PathState.CONFIRMED
        if is_probe_due:
            entry.path_state = PathState.PROBE_DUE
        mention = Mention(EntryKind.LOCAL, handheld.address, entry)
        self._whitelist.record_mentions([mention], None, is_emergency, now_s)
        if is_probe_due:
            self.send_probe(handheld.address, now_s, is_claim)
        return entry

    def send_to_handheld(self, packet: Packet, entry: LocalEntry | None, now_s: float) -> Verdict:
        """Queue `packet` on the radio, or forward it to the gateway that its destination has moved to."""
        if entry is not None and not entry.is_attached and entry.peer:
            content = encode_radio_packet(packet)
            is_sent = self._channel.send_message(entry.peer, PeerMessage.FORWARD_INBOUND, content, now_s)
        else:
            is_sent = self.radio.send_packet(packet, now_s)
        return Verdict.ADMITTED if is_sent else Verdict.RADIO_UNAVAILABLE

    def is_radio_congested(self) -> bool:
        return 2 * self.radio.queued_bytes > self.radio.queue_capacity_bytes

    def send_probe(self, address: bytes, now_s: float, is_claim: bool = False) -> None:
        """Send a probe. `is_claim` means that the handheld attached at `now_s`."""
        content = _PROBE.pack(self._channel.codec.create_nonce(now_s), is_claim)
        self._channel.send_tagged_packet(address, MemberPacket(False, CONTROL_SOURCE, content), now_s)

    def receive_probe(
        self, origin: int, address: bytes, entry: LocalEntry, content: bytes, now_s: float
    ) -> None:
        """Answer a probe. It needs no replay window, because the prober checks its nonce in the answer."""
        nonce, is_claim = _PROBE.unpack(content)
        own_short_address = self._channel.own_short_address
        if origin == own_short_address:
            if entry.is_attached and self._channel.codec.is_nonce_fresh(nonce, now_s):
                self._confirm_path(address, entry, 0, now_s)
        elif self._channel.is_gateway(origin) and self._channel.acquire_work(address + nonce, now_s):
            server = own_short_address if entry.is_attached else entry.peer
            content = address + _PATH_OWNER.pack(nonce, is_claim, server, entry.lifetime_ticks)
            self._channel.send_message(origin, PeerMessage.PATH_OWNER, content, now_s)

    def receive_path_owner(
        self, owner: int, handheld: Member, entry: LocalEntry, content: bytes, now_s: float
    ) -> None:
        """Handle the answer to a probe.

        If the owner names another server, a claim wins. Any other probe's evidence has an unknown age,
        so the handheld is asked for an announce: the gateway that receives the reply sends a claim.
        """
        nonce, is_claim, server, owner_lifetime_ticks = _PATH_OWNER.unpack(content)
        if not self._channel.codec.is_nonce_fresh(nonce, now_s):
            return
        own_short_address = self._channel.own_short_address
        if not entry.is_attached:
            if server == own_short_address:
                self._send_moved(owner, handheld, entry.peer, entry, now_s)
            else:
                self.record_server(handheld, entry, server, now_s)
        elif server == own_short_address:
            if entry.lifetime_ticks - owner_lifetime_ticks >= LOCAL_REFRESH_TICKS:
                self._send_moved(owner, handheld, server, entry, now_s)  # Renews the owner's lease.
            self._confirm_path(handheld.address, entry, owner, now_s)
        elif is_claim:
            self._send_moved(owner, handheld, own_short_address, entry, now_s)
            if entry.path_state <= PathState.PROBE_SENT:  # In later states, an announce is moving the path.
                self._confirm_path(handheld.address, entry, owner, now_s)
        elif (
            not entry.is_heard
            or entry.request_count >= _DISPUTE_REQUEST_COUNT
            or self.radio.has_departed(handheld.short_address)
        ):
            self.record_server(handheld, entry, server, now_s)
        elif entry.path_state in (PathState.PROBE_SENT, PathState.REPROBE_SENT):
            entry.path_state = PathState.REQUEST_DUE
            self._whitelist.update_entry(EntryKind.LOCAL, handheld.address, entry, now_s)

    def receive_moved(
        self, peer: int, handheld: Member, entry: LocalEntry, content: bytes, now_s: float
    ) -> None:
        server, lifetime_ticks = _MOVED.unpack(content)
        entry.lifetime_ticks = min(max(entry.lifetime_ticks, lifetime_ticks), LOCAL_LIFETIME_TICKS)
        if peer == server and not entry.is_attached and entry.peer != server:
            self._send_moved(entry.peer, handheld, server, entry, now_s)  # Tells the previous server.
        self.record_server(handheld, entry, server, now_s)

    def record_server(self, handheld: Member, entry: LocalEntry, server: int, now_s: float) -> None:
        if not self._channel.is_gateway(server):
            return
        entry.is_attached = server == self._channel.own_short_address
        if entry.is_attached:
            entry.peer, entry.path_state = 0, PathState.PROBE_DUE
        else:
            entry.peer, entry.path_state = server, PathState.CONFIRMED
            entry.has_traffic = False
            self.radio.remove_route(handheld.short_address, now_s)
        self._whitelist.update_entry(EntryKind.LOCAL, handheld.address, entry, now_s)

    def _confirm_path(self, address: bytes, entry: LocalEntry, owner: int, now_s: float) -> None:
        entry.peer, entry.path_state = owner, PathState.CONFIRMED
        entry.has_traffic = False
        entry.request_count = entry.backoff_periods = 0
        self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)

    def _send_moved(self, peer: int, handheld: Member, server: int, entry: LocalEntry, now_s: float) -> None:
        content = handheld.address + _MOVED.pack(server, entry.lifetime_ticks)
        self._channel.send_message(peer, PeerMessage.MOVED, content, now_s)
