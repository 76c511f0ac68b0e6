"""Backbone to radio: judges the packets that passed the filter. Being whitelisted is not being trusted."""

from functools import partial

from ridgemesh.backbone.announce import parse_announce
from ridgemesh.backbone.link import KEEPALIVE_REQUEST, KEEPALIVE_RESPONSE
from ridgemesh.backbone.packet import (
    HASH_BYTES,
    PATH_REQUEST_ADDRESS,
    BackbonePacket,
    Context,
    DestinationType,
    PacketType,
)
from ridgemesh.core import payloads
from ridgemesh.core.arena import Arena
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import PAYLOAD_BYTES_MAX
from ridgemesh.core.sizes import ADDRESS_BYTES, SIGNATURE_BYTES
from ridgemesh.crypto.identity import compute_address
from ridgemesh.crypto.roster import Role
from ridgemesh.crypto.token import truncate_mac
from ridgemesh.gateway.forwarding.limiter import Limit
from ridgemesh.gateway.forwarding.outbound import list_requester_keys
from ridgemesh.gateway.forwarding.retries import TOKEN_BODY_SIZES
from ridgemesh.gateway.forwarding.untagged import TrafficClass, UntaggedAirtime
from ridgemesh.gateway.paths.state_machine import ANNOUNCE_HOP_COUNT, PathStateMachine
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.peers.routing import DeliveryRouter
from ridgemesh.gateway.whitelist.entries import EntryKind, LocalEntry, PathState, ReplyEntry
from ridgemesh.gateway.whitelist.filter import Verdict
from ridgemesh.gateway.whitelist.handheld_cache import HandheldCache
from ridgemesh.gateway.whitelist.tables import Whitelist
from ridgemesh.radio.translation import create_link_packet, create_link_payload, create_path_announce

# A burst of forged proofs must leave some of the handheld's airtime for the real one.
_REPEATED_PROOF_INTERVAL_S = 5.0
_REPEATED_PROOF_LIMIT = Limit(b"proof", 1.0, 8 * _REPEATED_PROOF_INTERVAL_S)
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
# A message arrives without these.
_OPTIONAL_LINK_CONTEXTS = (Context.LINK_RTT, Context.LINK_IDENTIFY, Context.LINK_CLOSE)


class InboundForwarder:
    STATE_BYTES = UntaggedAirtime.STATE_BYTES

    def __init__(
        self,
        arena: Arena,
        whitelist: Whitelist,
        channel: PeerChannel,
        attachments: Attachments,
        router: DeliveryRouter,
        paths: PathStateMachine,
        cache: HandheldCache,
        radio_parameters: RadioParameters,
    ) -> None:
        self._whitelist = whitelist
        self._channel = channel
        self._attachments = attachments
        self._router = router
        self._paths = paths
        self._cache = cache
        self.airtime = UntaggedAirtime(arena, radio_parameters, whitelist)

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

    def _receive_path_request(self, packet: BackbonePacket, now_s: float) -> Verdict:
        address = packet.body[:ADDRESS_BYTES]
        entry = self._whitelist.get_local(address)
        if packet.destination != PATH_REQUEST_ADDRESS or entry is None or not entry.is_attached:
            return Verdict.UNLISTED
        if entry.path_state != PathState.CONFIRMED and not entry.needs_path:
            self._paths.prioritize_requested_path(address, entry, now_s)
        self._paths.receive_path_request(address, entry, now_s)
        return Verdict.ADMITTED

    def _receive_announce(self, packet: BackbonePacket, now_s: float) -> Verdict:
        keys = list(filter(self._whitelist.has_pending_request, list_requester_keys(packet.destination)))
        if not keys:
            return Verdict.UNSOLICITED
        if not self._channel.acquire_work(packet.destination, now_s):
            return Verdict.RATE_LIMITED
        announce = parse_announce(packet)
        if announce.address != compute_address(announce.public_key):
            return Verdict.UNSOLICITED  # A handheld can use only an LXMF address, and would ask again.
        member = self._channel.roster.find_member(announce.address)
        # A handheld looks up its own announce for the emission time.
        has_attributes = announce.ratchet or announce.app_data or (member and member.role is Role.HANDHELD)
        response = (
            create_path_announce(packet)
            if has_attributes and len(packet.body) <= PAYLOAD_BYTES_MAX
            else payloads.PathResponse(announce.public_key)
        )
        verdict = Verdict.RADIO_UNAVAILABLE
        for key in keys:
            entry = self._whitelist.get_reply(EntryKind.REMOTE, key) or ReplyEntry()  # Reads flash.
            if (
                entry.handheld
                and self._send_payload(entry.handheld, response, None, now_s) is Verdict.ADMITTED
            ):
                verdict = Verdict.ADMITTED
                self.airtime.record_path_response(
                    payloads.create_inbound_packet(entry.handheld, response), now_s
                )
                is_contact = key == packet.destination and not entry.ends_with_answer
                self._cache.record_announce(announce.address, bool(announce.ratchet))
                lifetime_ticks = entry.lifetime_ticks if is_contact else 0
                self._whitelist.update_entry(EntryKind.REMOTE, key, ReplyEntry(lifetime_ticks), now_s)
        return verdict

    def _receive_proof(self, packet: BackbonePacket, entry: ReplyEntry, now_s: float) -> Verdict:
        if len(packet.body) not in (SIGNATURE_BYTES, HASH_BYTES + SIGNATURE_BYTES):
            return Verdict.MALFORMED
        # The gateway lacks the signer's key, so the entry stays: a forgery must not shut out the real proof.
        proof = payloads.InboundProof(
            packet.destination[: payloads.PREFIX_BYTES], packet.body[-SIGNATURE_BYTES:]
        )
        if entry.is_answered and not self.airtime.limits.acquire_allowance(
            _REPEATED_PROOF_LIMIT, packet.destination, _REPEATED_PROOF_INTERVAL_S, now_s
        ):
            return Verdict.RATE_LIMITED
        traffic_class = TrafficClass.REQUESTED if entry.is_answered else None
        verdict = self._send_payload(entry.handheld, proof, traffic_class, now_s)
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
        local_entry = self._attachments.get_entry(entry.handheld)
        traffic_class = TrafficClass.ACCEPTED_LINK
        if entry.is_initiator:
            traffic_class = TrafficClass.REQUESTED
        elif (
            local_entry and local_entry.has_outsider_contact
        ):  # A stock client replies over a link of its own.
            traffic_class = TrafficClass.ACCEPTED_LINK_AFTER_CONTACT
        elif packet.context in _OPTIONAL_LINK_CONTEXTS and not self.airtime.has_surplus(
            payloads.create_inbound_packet(entry.handheld, create_link_payload(packet)), traffic_class, now_s
        ):
            return Verdict.RATE_LIMITED
        # Only the handheld can authenticate a close, and a forged one must not shorten the entry.
        return self._send_payload(entry.handheld, create_link_payload(packet), traffic_class, now_s)

    def _receive_for_handheld(self, packet: BackbonePacket, entry: LocalEntry, now_s: float) -> Verdict:
        if probe := self._channel.decode_probe(packet):
            self._paths.receive_probe(packet.destination, entry, probe, now_s)
            return Verdict.ADMITTED
        verdict = self._receive_untagged(packet, entry, now_s)
        if verdict is Verdict.ADMITTED:
            self._paths.record_reverse_path(packet.destination, now_s)
        return verdict

    def _receive_untagged(self, packet: BackbonePacket, entry: LocalEntry, now_s: float) -> Verdict:
        handheld = self._channel.roster.find_member(packet.destination)
        if handheld is None:
            return Verdict.UNLISTED
        is_data = packet.packet_type == PacketType.DATA
        if packet.context != Context.NONE or len(packet.body) not in (
            TOKEN_BODY_SIZES if is_data else _LINK_REQUEST_SIZES
        ):
            if entry.has_outsider_contact:
                self.airtime.record_malformed_packet(handheld.short_address, now_s)
            return Verdict.MALFORMED
        traffic_class = TrafficClass.DATA_AFTER_CONTACT if entry.has_outsider_contact else TrafficClass.DATA
        short_address, body = handheld.short_address, packet.body
        if not is_data:
            return self._send_payload(short_address, payloads.InboundLinkRequest(body), traffic_class, now_s)
        is_unsolicited = not entry.has_outsider_contact
        payload = payloads.InboundData(truncate_mac(body))
        # The detector can mistake a new reply for a retry, and only a stock client soon repeats that reply.
        if entry.has_only_stock_contacts:
            radio_packet = payloads.create_inbound_packet(short_address, payload)
            if self.airtime.is_surplus_retry(radio_packet, len(body), self._attachments.radio, now_s):
                return Verdict.REPLAYED
        if (
            is_unsolicited
            and self.airtime.retries.is_retry(short_address, len(body), now_s)
            and not self.airtime.has_retry_allowance(
                payloads.create_inbound_packet(short_address, payload), now_s
            )
            and self.airtime.retries.acquire_drop(short_address, len(body), now_s)
        ):
            return Verdict.REPLAYED
        verdict = self._send_payload(short_address, payload, traffic_class, now_s)
        if is_unsolicited and verdict is Verdict.ADMITTED:
            self.airtime.retries.record_packet(short_address, len(body), now_s)
        return verdict

    def _send_payload(
        self, handheld: int, payload: payloads.Payload, traffic_class: TrafficClass | None, now_s: float
    ) -> Verdict:
        """Send `payload` to `handheld` if `traffic_class` is None or has airtime for it."""
        packet = payloads.create_inbound_packet(handheld, payload)
        send_packet = partial(self._router.send_to_handheld, packet, now_s)
        if traffic_class is None:
            return send_packet(is_awaited=True)
        return self.airtime.admit_packet(packet, traffic_class, self._attachments.radio, send_packet, now_s)
