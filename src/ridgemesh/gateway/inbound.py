"""Backbone to radio: judges the packets that passed the filter. Being whitelisted is not being trusted."""

from ridgemesh.backbone.announce import parse_announce
from ridgemesh.backbone.link import KEEPALIVE_REQUEST, KEEPALIVE_RESPONSE
from ridgemesh.backbone.member_packet import CONTROL_SOURCE
from ridgemesh.backbone.packet import (
    HASH_BYTES,
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
)
from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.identity import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.gateway.attachments import Attachments
from ridgemesh.gateway.entries import EntryKind, LocalEntry, ReplyEntry
from ridgemesh.gateway.filter import Verdict
from ridgemesh.gateway.limiter import SLOT_BYTES, Limit, RateLimiter
from ridgemesh.gateway.outbound import list_requester_keys
from ridgemesh.gateway.paths import ANNOUNCE_HOP_COUNT, PathKeeper
from ridgemesh.gateway.peers import PeerChannel
from ridgemesh.gateway.retransmissions import FRAME_OVERHEAD_BYTES
from ridgemesh.gateway.retries import TOKEN_BODY_SIZES, RetryDetector
from ridgemesh.gateway.whitelist import Whitelist
from ridgemesh.radio import payloads
from ridgemesh.radio.packet import PAYLOAD_BYTES_MAX, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.translation import create_link_packet, create_link_payload, create_path_announce

# An untagged packet needs airtime from a limit for its handheld and from a pool for the whole gateway.
# Junk can exhaust only the open pool; the reserved pool is for what the radio side asked for.
_OPEN_POOL = Limit(b"open", 0.06, 24)
_RESERVED_POOL = Limit(b"reserved", 0.15, 90)
_STRANGER_LIMIT = Limit(b"data", 0.02, 8)
_CONTACT_LIMIT = Limit(b"data", 0.02, 12)
_ACCEPTED_LINK_LIMIT = Limit(b"link", 0.015, 12)
_REPLY_LIMIT = Limit(b"reply", 0.03, 20)
_LIMIT_SLOT_COUNT = 20

_LINK_ACCEPT_BYTES = 116
_LINK_REQUEST_SIZES = (64, 67)
_LINK_BODY_BYTES_MAX = 496
_LINK_CONTEXTS = (
    Context.NONE,
    Context.RESOURCE_ADVERTISEMENT,
    Context.LINK_IDENTIFY,
    Context.LINK_CLOSE,
    Context.LINK_RTT,
    Context.LINK_PROOF,
)


class InboundForwarder:
    STATE_BYTES = _LIMIT_SLOT_COUNT * SLOT_BYTES

    def __init__(
        self,
        arena: Arena,
        whitelist: Whitelist,
        channel: PeerChannel,
        attachments: Attachments,
        paths: PathKeeper,
        radio_parameters: RadioParameters,
    ) -> None:
        self._whitelist = whitelist
        self._channel = channel
        self._attachments = attachments
        self._paths = paths
        self._radio_parameters = radio_parameters
        self._pools = RateLimiter(arena, "airtime_pools", 2)
        self.limits = RateLimiter(arena, "airtime_limits", _LIMIT_SLOT_COUNT - 2)
        self.retries = RetryDetector(self.limits)

    def receive_packet(self, packet: BackbonePacket, now_s: float) -> Verdict:
        """Handle a packet that is not for the gateway's own address. May raise `MalformedPacketError`."""
        if packet.destination_type == DestinationType.PLAIN:
            return self._receive_path_request(packet, now_s)
        if packet.packet_type == PacketType.ANNOUNCE:
            return self._receive_announce(packet, now_s)
        if packet.destination_type == DestinationType.LINK:
            link = self._whitelist.get_reply(EntryKind.LINK, packet.destination)
            return self._receive_link_packet(packet, link, now_s) if link else Verdict.UNLISTED
        if packet.packet_type == PacketType.PROOF:
            awaited = self._whitelist.get_reply(EntryKind.PROOF, packet.destination)
            return self._receive_proof(packet, awaited, now_s) if awaited else Verdict.UNLISTED
        entry = self._whitelist.get_local(packet.destination)
        return self._receive_for_handheld(packet, entry, now_s) if entry else Verdict.UNLISTED

    def receive_forwarded_packet(self, owner: int, packet: Packet, now_s: float) -> Verdict:
        """Handle a packet that the path's owner has admitted. Its destination passes the whitelist again."""
        entry = self._get_local_entry(packet.destination)
        handheld = self._channel.roster.get_member(packet.destination)
        if handheld and entry and not entry.is_attached and entry.peer == owner:
            # Each of the two has conceded the handheld to the other.
            self._attachments.record_server(handheld, entry, self._channel.own_short_address, now_s)
        if entry is None or not entry.is_attached:
            return Verdict.UNLISTED
        return self._attachments.send_to_handheld(packet, entry, now_s)

    def receive_returned_packet(self, packet: Packet, now_s: float) -> Verdict:
        """Forward again a packet that reached the serving gateway before that had caught up."""
        entry = self._get_local_entry(packet.destination)
        return self._attachments.send_to_handheld(packet, entry, now_s) if entry else Verdict.UNLISTED

    def _receive_path_request(self, packet: BackbonePacket, now_s: float) -> Verdict:
        address = packet.body[:ADDRESS_BYTES]
        entry = self._whitelist.get_local(address)
        if packet.destination != PATH_REQUEST_ADDRESS or entry is None or not entry.is_attached:
            return Verdict.UNLISTED
        self._paths.receive_path_request(address, entry, now_s)
        return Verdict.ADMITTED

    def _receive_announce(self, packet: BackbonePacket, now_s: float) -> Verdict:
        keys = list(filter(self._whitelist.has_pending_request, list_requester_keys(packet.destination)))
        if not keys:
            return Verdict.UNSOLICITED
        if not self._channel.acquire_work(packet.destination, now_s):
            return Verdict.RATE_LIMITED
        announce = parse_announce(packet)
        has_attributes = (announce.ratchet or announce.app_data) and len(packet.body) <= PAYLOAD_BYTES_MAX
        response = (
            create_path_announce(packet) if has_attributes else payloads.PathResponse(announce.public_key)
        )
        verdict = Verdict.RADIO_UNAVAILABLE
        for key in keys:
            entry = self._whitelist.get_reply(EntryKind.REMOTE, key) or ReplyEntry()  # Reads flash.
            if (
                entry.handheld
                and self._send_payload(entry.handheld, response, None, now_s) is Verdict.ADMITTED
            ):
                verdict = Verdict.ADMITTED
                lifetime_ticks = entry.lifetime_ticks if key == packet.destination else 0
                self._whitelist.update_entry(EntryKind.REMOTE, key, ReplyEntry(lifetime_ticks), now_s)
        return verdict

    def _receive_proof(self, packet: BackbonePacket, entry: ReplyEntry, now_s: float) -> Verdict:
        if len(packet.body) not in (SIGNATURE_BYTES, HASH_BYTES + SIGNATURE_BYTES):
            return Verdict.MALFORMED
        # The gateway lacks the signer's key, so the entry stays: a forgery must not shut out the real proof.
        proof = payloads.InboundProof(
            packet.destination[: payloads.PREFIX_BYTES], packet.body[-SIGNATURE_BYTES:]
        )
        limits = (_REPLY_LIMIT, _RESERVED_POOL) if entry.is_answered else None
        verdict = self._send_payload(entry.handheld, proof, limits, now_s)
        if verdict is Verdict.ADMITTED:
            entry.is_answered = True
            self._whitelist.update_entry(EntryKind.PROOF, packet.destination, entry, now_s)
        return verdict

    def _receive_link_packet(self, packet: BackbonePacket, entry: ReplyEntry, now_s: float) -> Verdict:
        link_id = packet.destination
        if packet.context == Context.KEEPALIVE:
            if (
                packet.body == KEEPALIVE_REQUEST
                and not entry.is_initiator
                and self._channel.acquire_work(link_id, now_s)
            ):
                response = payloads.LinkData(link_id, Context.KEEPALIVE, KEEPALIVE_RESPONSE)
                self._channel.session.send_packet(create_link_packet(response, link_id, ANNOUNCE_HOP_COUNT))
            return Verdict.ADMITTED
        if packet.context not in _LINK_CONTEXTS or len(packet.body) > _LINK_BODY_BYTES_MAX:
            return Verdict.MALFORMED
        local_entry = self._get_local_entry(entry.handheld)
        # A stock client replies over a link of its own.
        is_solicited = entry.is_initiator or (local_entry is not None and local_entry.may_await_outsider)
        limits = (
            _REPLY_LIMIT if entry.is_initiator else _ACCEPTED_LINK_LIMIT,
            _RESERVED_POOL if is_solicited else _OPEN_POOL,
        )
        # Only the handheld can authenticate a close, and a forged one must not shorten the entry.
        return self._send_payload(entry.handheld, create_link_payload(packet), limits, now_s)

    def _receive_for_handheld(self, packet: BackbonePacket, entry: LocalEntry, now_s: float) -> Verdict:
        is_data = packet.packet_type == PacketType.DATA
        decoded = self._channel.codec.decode_body(packet.destination, packet.body) if is_data else None
        if decoded is None:
            return self._receive_untagged(packet, entry, now_s)
        member_packet, stamp = decoded
        if member_packet.source == CONTROL_SOURCE:
            self._attachments.receive_probe(
                stamp.origin, packet.destination, entry, member_packet.payload, now_s
            )
            return Verdict.ADMITTED
        handheld = self._channel.roster.find_member(packet.destination)
        if handheld is None or self._channel.roster.get_member(member_packet.source) is None:
            return Verdict.UNAUTHENTICATED
        if len(member_packet.payload) > PAYLOAD_BYTES_MAX:
            return Verdict.OVERSIZED
        verdict = self._channel.check_replay(packet, member_packet, stamp, now_s)
        if verdict is not Verdict.ADMITTED:
            return verdict
        is_proof, source, payload, is_emergency, *_ = member_packet
        kind = PacketKind.PROOF if is_proof else PacketKind.MESSAGE
        radio_packet = Packet(kind, source, handheld.short_address, payload, is_emergency)
        if is_proof:
            radio_packet = radio_packet._replace(source=UPLINK_ADDRESS)
        return self._attachments.send_to_handheld(radio_packet, entry, now_s)

    def _receive_untagged(self, packet: BackbonePacket, entry: LocalEntry, now_s: float) -> Verdict:
        is_data = packet.packet_type == PacketType.DATA
        if packet.context != Context.NONE or len(packet.body) not in (
            TOKEN_BODY_SIZES if is_data else _LINK_REQUEST_SIZES
        ):
            return Verdict.MALFORMED
        handheld = self._channel.roster.find_member(packet.destination)
        if handheld is None:
            return Verdict.UNLISTED
        limits = (
            (_CONTACT_LIMIT, _RESERVED_POOL) if entry.may_await_outsider else (_STRANGER_LIMIT, _OPEN_POOL)
        )
        short_address, body = handheld.short_address, packet.body
        if not is_data:
            return self._send_payload(short_address, payloads.InboundLinkRequest(body), limits, now_s)
        # The detector can mistake a new message for a retry, so it must not judge a possible reply.
        is_unsolicited = not entry.may_await_outsider
        if is_unsolicited and self.retries.is_retry(short_address, len(body), now_s):
            return Verdict.REPLAYED
        verdict = self._send_payload(short_address, payloads.InboundData(truncate_mac(body)), limits, now_s)
        if is_unsolicited and verdict is Verdict.ADMITTED:
            self.retries.record_packet(short_address, len(body), now_s)
        return verdict

    def _send_payload(
        self, handheld: int, payload: payloads.Payload, limits: tuple[Limit, Limit] | None, now_s: float
    ) -> Verdict:
        """Send `payload` to `handheld` if `limits` (its own, then a pool) have airtime for it."""
        packet = payloads.create_inbound_packet(handheld, payload)
        if limits is None:
            return self._attachments.send_to_handheld(packet, self._get_local_entry(handheld), now_s)
        (limit, pool), key = limits, handheld.to_bytes(2)
        cost_s = self._radio_parameters.get_airtime_s(len(packet.payload) + FRAME_OVERHEAD_BYTES)
        if isinstance(payload, payloads.InboundLinkRequest):  # Even a junk request is answered.
            cost_s += self._radio_parameters.get_airtime_s(_LINK_ACCEPT_BYTES + FRAME_OVERHEAD_BYTES)
        if not self.limits.has_allowance(limit, key, cost_s, now_s):
            return Verdict.RATE_LIMITED
        # Half of each pool is only for handhelds with no recent use, so flooded ones cannot starve them.
        is_idle = self.limits.has_allowance(limit, key, limit.burst_s, now_s)
        if not self._pools.has_allowance(pool, b"", cost_s + (0 if is_idle else pool.burst_s / 2), now_s):
            return Verdict.RATE_LIMITED
        if pool is _OPEN_POOL and self._attachments.is_radio_congested():
            return Verdict.RADIO_UNAVAILABLE
        verdict = self._send_payload(handheld, payload, None, now_s)
        if verdict is Verdict.ADMITTED:
            self.limits.charge_cost(limit, key, cost_s, now_s)
            self._pools.charge_cost(pool, b"", cost_s, now_s)
        return verdict

    def _get_local_entry(self, short_address: int) -> LocalEntry | None:
        member = self._channel.roster.get_member(short_address)
        return self._whitelist.get_local(member.address) if member else None
