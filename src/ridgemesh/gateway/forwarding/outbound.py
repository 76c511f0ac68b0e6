"""Radio to backbone: the only code that creates whitelist entries from packets."""

from collections.abc import Callable
from contextlib import suppress
from hashlib import sha256
from random import Random

from ridgemesh.backbone.link import KEEPALIVE_REQUEST
from ridgemesh.backbone.packet import BackbonePacket, Context, PacketType, compute_link_id
from ridgemesh.core import payloads
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.radio_packet import CUSTODY_KINDS, UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.core.sizes import ADDRESS_BYTES
from ridgemesh.crypto.roster import MEMBER_ENDPOINT_ROLES, Member, Role
from ridgemesh.crypto.token import restore_iv
from ridgemesh.gateway.paths.state_machine import ANNOUNCE_HOP_COUNT, PathStateMachine
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.peers.hold_queue import HoldQueue
from ridgemesh.gateway.peers.messages import MEMBER_KINDS
from ridgemesh.gateway.peers.replication import Replicator
from ridgemesh.gateway.peers.routing import DeliveryRouter
from ridgemesh.gateway.whitelist.entries import REPLY_LIFETIME_TICKS, EntryKind, LocalEntry, ReplyEntry
from ridgemesh.gateway.whitelist.tables import STORAGE_RETRY_S, Mention, MentionRefusedError, Whitelist
from ridgemesh.radio.translation import create_backbone_packet, create_link_packet
from ridgemesh.radio.wire.addresses import parse_addresses

_PATH_REQUESTER_COUNT_MAX = 4
# At least 900 s. By then a handheld has sent on an accepted link, which renews it, or has discarded it.
_ACCEPTED_LINK_TICKS = 4
# Above this, each accepted link causes two close requests, so the table drains.
_SINGLE_CLOSE_LINK_COUNT_MAX = 22
_RECENT_REPLY_TICKS = REPLY_LIFETIME_TICKS - 1  # The sender of an older packet has retried by itself.


def list_requester_keys(address: bytes) -> list[bytes]:
    """Return the remote table's keys for the handhelds that await a path response for `address`.

    A row holds one handheld. Further ones use derived keys, for which no valid announce can exist.
    """
    indexes = range(1, _PATH_REQUESTER_COUNT_MAX)
    return [address, *(sha256(b"%b%c" % (address, index)).digest()[:ADDRESS_BYTES] for index in indexes)]


def _is_silent_close(packet: Packet) -> bool:
    """Return whether `packet` only frees a link's entry, and sends the peer nothing."""
    payload = payloads.parse_payload(packet) if packet.kind is PacketKind.LINK else None
    return (
        isinstance(payload, payloads.LinkData) and payload.context == Context.LINK_CLOSE and not payload.body
    )


class OutboundForwarder:
    def __init__(
        self,
        hold_queue: HoldQueue,
        whitelist: Whitelist,
        channel: PeerChannel,
        replicator: Replicator,
        attachments: Attachments,
        router: DeliveryRouter,
        paths: PathStateMachine,
        random: Random,
        is_online: Callable[[], bool],
    ) -> None:
        self.forwarded_count = 0
        self.refused_count = 0
        self.malformed_count = 0
        self.hold_queue = hold_queue
        self._whitelist = whitelist
        self._channel = channel
        self._replicator = replicator
        self._attachments = attachments
        self._paths = paths
        self._router = router
        self._random = random
        self._is_online = is_online

    def receive_radio_packet(self, packet: Packet, now_s: float) -> bool:
        """Handle an authenticated packet. Return False if the radio must not acknowledge it."""
        if packet.kind != PacketKind.ATTACH:
            return self._handle_packet(packet.source, packet, now_s)
        for handheld in parse_addresses(packet.payload):
            self._handle_packet(handheld, packet, now_s)
        return True

    def record_unlisted_handhelds(self, now_s: float) -> None:
        """Store the entries that failed flash has refused, as if a relay had listed their handhelds."""
        listing = Packet(PacketKind.ATTACH, self._channel.own_short_address, UPLINK_ADDRESS, b"")
        for address in self._channel.roster.list_short_addresses(Role.HANDHELD):
            handheld = self._channel.roster.get_member(address)
            if handheld and self._attachments.is_served_without_entry(address):
                with suppress(MentionRefusedError):
                    self._record_source(handheld, listing, now_s)

    def reclaim_contacts(self, now_s: float) -> None:
        """Claim the handhelds that await an outsider's reply, as their relays will when they list them.

        A peer that served them through this gateway's radio loses its route once the uplink is back.
        """
        for address, entry in list(self._whitelist.iterate_locals()):
            is_conceded = entry.has_outsider_contact and not entry.is_attached
            if is_conceded and (handheld := self._channel.roster.find_member(address)):
                self.claim_handheld(handheld.short_address, now_s)

    def claim_handheld(self, short_address: int, now_s: float) -> None:
        """Attach the handheld as if its relay had listed it, provided that its route works."""
        if relay := self._attachments.radio.get_working_relay(short_address):
            listing = Packet(PacketKind.ATTACH, relay, UPLINK_ADDRESS, short_address.to_bytes(2))
            self.receive_radio_packet(listing, now_s)

    def receive_hand_off(self, packet: Packet, now_s: float) -> bool:
        """Forward a `packet` from another gateway's radio. Return False if this one lacks its state too."""
        handheld = self._channel.roster.get_member(packet.source)
        entry = self._attachments.get_entry(packet.source)
        if not (handheld and entry and self._is_online() and self._has_state(packet, entry)):
            return False
        if _is_silent_close(packet):  # It can have overtaken the link request, whose reply is still due.
            return True
        try:
            return self._forward_packet(packet, handheld, entry, now_s)
        except MentionRefusedError as error:
            self._send_refusal(packet, error, now_s)
            return True

    def handle_expired_delivery(self, packet: Packet, now_s: float) -> None:
        """Ask for the whole address if no gateway knows the prefix in `packet`."""
        if packet.destination == UPLINK_ADDRESS:
            try:
                self._parse_payload(packet)
            except MentionRefusedError as error:
                self._send_refusal(packet, error, now_s)

    def release_held_packets(self, now_s: float) -> None:
        while (held := self.hold_queue.pop_packet(self._replicator.is_replicated, now_s)) is not None:
            # Meanwhile, its prefix can have become ambiguous or its recipient can have been revoked.
            with suppress(MentionRefusedError, MalformedPacketError):
                self._send_if_durable(*held, now_s)

    def report_lost_packet(self, reply_address: bytes, now_s: float) -> None:
        """Tell the handheld that awaits a proof or link traffic at `reply_address`, if there is one."""
        for kind in EntryKind.PROOF, EntryKind.LINK:
            entry = self._whitelist.get_reply(kind, reply_address)
            if entry and not entry.is_answered and entry.lifetime_ticks >= _RECENT_REPLY_TICKS:
                reason, prefix = payloads.RefusalReason.ROUTE_LOST, reply_address[: payloads.PREFIX_BYTES]
                packet = payloads.create_inbound_packet(entry.handheld, payloads.Refusal(reason, 0, prefix))
                self._router.send_to_handheld(packet, now_s)

    def report_lost_connection(self, now_s: float) -> None:
        """A hub returns proofs and link traffic only on the connection that has sent their packet."""
        for kind in EntryKind.PROOF, EntryKind.LINK:
            for reply_address, _ in self._whitelist.iterate_replies(kind):
                self.report_lost_packet(reply_address, now_s)

    def send_keepalives(self) -> None:
        for link_id, entry in self._whitelist.iterate_replies(EntryKind.LINK):
            if entry.is_initiator:
                keepalive = payloads.LinkData(link_id, Context.KEEPALIVE, KEEPALIVE_REQUEST)
                self._channel.session.send_packet(create_link_packet(keepalive, link_id, 0))

    def _handle_packet(self, short_address: int, packet: Packet, now_s: float) -> bool:
        roster = self._channel.roster
        handheld = roster.get_member(short_address)
        if handheld is None or handheld.role is not Role.HANDHELD:
            return True
        if packet.kind in CUSTODY_KINDS:
            with suppress(MentionRefusedError):
                self._record_source(handheld, packet, now_s)
            self._router.route_custody_packet(packet, now_s)
            return True
        is_queued = None
        if packet.kind in MEMBER_KINDS and roster.get_role(packet.destination) is Role.HANDHELD:
            is_queued = self._router.return_to_radio(packet, self._is_online(), now_s)
        try:
            entry = self._record_source(handheld, packet, now_s)
            if is_queued is None and packet.kind != PacketKind.ATTACH:
                return self._route_packet(packet, handheld, entry, now_s)
        except MalformedPacketError:
            self.malformed_count += 1
        except MentionRefusedError as error:
            if is_queued is None and self._needs_no_entry(packet, error):
                return self._send_packet(packet, now_s) and self._is_online()
            if is_queued is None:  # A packet that stays on the radio needs no entry.
                self._send_refusal(packet._replace(source=short_address), error, now_s)
        return is_queued is not False

    def _needs_no_entry(self, packet: Packet, error: MentionRefusedError) -> bool:
        """A member's reply is authenticated and repeated. A full table still refuses routine messages."""
        return self._is_for_member(packet) and (
            packet.is_emergency
            or packet.kind is PacketKind.PROOF
            or error.reason is payloads.RefusalReason.STORAGE_FAILED
        )

    def _is_for_member(self, packet: Packet) -> bool:
        return packet.kind in MEMBER_KINDS and (
            packet.destination == payloads.COMMAND_ADDRESS
            or self._channel.roster.get_role(packet.destination) in MEMBER_ENDPOINT_ROLES
        )

    def _route_packet(self, packet: Packet, handheld: Member, entry: LocalEntry, now_s: float) -> bool:
        if not self._has_state(packet, entry):
            if self._channel.list_peers():
                self._router.dispatcher.send_packet(packet, now_s)
            else:
                self.handle_expired_delivery(packet, now_s)
            return self._is_online()
        payload = self._parse_payload(packet)
        if isinstance(payload, payloads.AnnounceReply):
            self._paths.receive_announce_reply(handheld, entry, payload, now_s)
            return True
        if isinstance(payload, payloads.PathRequest):
            self._paths.prioritize_path(handheld.address, entry, now_s)
        if payload is not None and not self._is_online():
            return False
        # Without an uplink, the dispatcher keeps a member's packet in case the gateway is only reconnecting.
        return self._forward_packet(packet, handheld, entry, now_s) and self._is_online()

    def _has_state(self, packet: Packet, entry: LocalEntry) -> bool:
        """Return False if `packet` needs a remote address, link or reverse path that this gateway lacks."""
        if packet.kind in MEMBER_KINDS or packet.destination != UPLINK_ADDRESS:
            return True
        match payloads.parse_payload(packet):
            case payloads.LinkData(prefix) | payloads.LinkProof(prefix):
                return self._whitelist.find_link(prefix, packet.source) is not None
            case payloads.OutboundProof() | payloads.LinkAccept():
                return bool(entry.has_reverse_path) or not self._channel.list_peers()
            case payloads.PrefixedData(prefix):
                return len(self._list_addresses(prefix)) == 1
        return True

    def _send_refusal(self, packet: Packet, error: MentionRefusedError, now_s: float) -> None:
        self.refused_count += 1
        refusal = payloads.Refusal(error.reason, error.retry_after_s, error.key[: payloads.PREFIX_BYTES])
        reply = payloads.create_inbound_packet(packet.source, refusal, packet.is_emergency)
        self._router.send_to_handheld(reply, now_s)

    def _record_source(self, handheld: Member, packet: Packet, now_s: float) -> LocalEntry:
        previous_entry = self._whitelist.get_local(handheld.address)
        entry = self._attachments.record_observation(handheld, packet, now_s)
        self._paths.observe_packet(handheld, packet, previous_entry, entry, now_s)
        if self._router.custody and packet.source == handheld.short_address:
            self._router.custody.observe_radio_packet(packet, now_s)
        if previous_entry is None or not previous_entry.is_attached:
            self._router.dispatcher.repeat_packets([handheld.short_address], now_s)
        return entry

    def _forward_packet(self, packet: Packet, handheld: Member, entry: LocalEntry, now_s: float) -> bool:
        payload = self._parse_payload(packet)
        if isinstance(payload, payloads.LinkAccept):
            self._request_link_closes(now_s)
        mentions = self._list_mentions(packet, payload)
        is_contact = packet.kind in (PacketKind.OUTSIDER_DATA, PacketKind.LINK) and any(
            kind == EntryKind.REMOTE or (isinstance(reply, ReplyEntry) and reply.is_initiator)
            for kind, _, reply in mentions
        )
        if is_contact:
            is_stock = self._attachments.is_stock_contact(mentions[0], entry)
            self._attachments.record_outsider_contact(handheld, entry, is_stock, now_s)
        # The roster bounds members' addresses. Strangers cause accepted links, which have their own limit.
        has_quota = is_contact or packet.kind == PacketKind.GATEWAY_CONTROL
        quota_address = handheld.address if has_quota else None
        # A contact may reply over a link, which ends with the connection and so need not survive a restart.
        is_reply_link = isinstance(payload, payloads.LinkAccept) and bool(entry.has_outsider_contact)
        is_flash_optional = is_reply_link or self._attachments.is_flash_optional(packet)
        has_new_entry = self._whitelist.record_mentions(
            mentions, quota_address, packet.is_emergency, now_s, is_flash_optional
        )
        if (
            has_new_entry
            and self._is_online()
            and not self._replicator.is_replicated(self._replicator.sequence)
        ):
            evicted_deliveries = self.hold_queue.append_packet(packet, self._replicator.sequence, now_s)
            self._router.dispatcher.finish_searches(evicted_deliveries or [], now_s)
            return evicted_deliveries is not None
        return self._send_if_durable(packet, self._replicator.sequence, now_s)

    def _send_if_durable(self, packet: Packet, sequence: int, now_s: float) -> bool:
        """Refuse a contact that neither flash nor a replica has, because a restart would lose its reply."""
        if (
            packet.is_emergency
            and self._whitelist.needs_replica
            and not self._replicator.has_replica(sequence)
        ):
            payload = self._parse_payload(packet)
            if isinstance(payload, payloads.OutboundData | payloads.OutboundLinkRequest):
                reason = payloads.RefusalReason.STORAGE_FAILED
                self._send_refusal(
                    packet, MentionRefusedError(reason, STORAGE_RETRY_S, payload.address), now_s
                )
                return True
        return self._send_packet(packet, now_s)

    def _request_link_closes(self, now_s: float) -> None:
        """Request a close before the table is full. Only a link's handheld can notify the client.

        A link may be in use, or its handheld off, so the choice is random.
        """
        links = self._whitelist.list_links_near_capacity()
        request_count = 2 if len(links) > _SINGLE_CLOSE_LINK_COUNT_MAX else 1
        for link_id, entry in self._random.sample(links, min(len(links), request_count)):
            request = payloads.Refusal(payloads.RefusalReason.TABLE_FULL, 0, link_id[: payloads.PREFIX_BYTES])
            self._router.send_to_handheld(payloads.create_inbound_packet(entry.handheld, request), now_s)

    def _parse_payload(self, packet: Packet) -> payloads.Payload | None:
        """Return the payload, or None for a member's message or proof."""
        if packet.kind not in MEMBER_KINDS and packet.destination == UPLINK_ADDRESS:
            return self._expand_payload(payloads.parse_payload(packet))
        if self._is_for_member(packet):
            return None
        raise MalformedPacketError(f"packet kind {packet.kind} has invalid destination {packet.destination}")

    def _list_addresses(self, prefix: bytes) -> list[bytes]:
        rows = self._whitelist.tables[EntryKind.REMOTE].list_bucket(prefix[0])
        return [address for address, _ in rows if address.startswith(prefix)]

    def _expand_payload(self, payload: payloads.Payload) -> payloads.Payload:
        """Restore the address and the IV that a handheld has omitted from an `OutboundData`."""
        if isinstance(payload, payloads.PrefixedData):
            addresses = self._list_addresses(payload.prefix)
            if len(addresses) != 1:
                raise MentionRefusedError(payloads.RefusalReason.UNKNOWN_PREFIX, 0, payload.prefix)
            payload = payloads.CompactData(addresses[0], payload.body)
        if isinstance(payload, payloads.CompactData):
            body = restore_iv(self._channel.roster.authority_public_key, payload.body)
            return payloads.OutboundData(payload.address, body)
        return payload

    def _list_mentions(self, packet: Packet, payload: payloads.Payload | None) -> list[Mention]:
        reply_entry = ReplyEntry(REPLY_LIFETIME_TICKS, packet.source)
        match payload:
            case None if packet.kind == PacketKind.MESSAGE:
                recipient = self._channel.roster.get_member(packet.destination)
                return [self._create_remote_mention(recipient.address)] if recipient else []
            case payloads.SenderLookup(address) if not self._whitelist.get_reply(EntryKind.REMOTE, address):
                return [Mention(EntryKind.REMOTE, address, ReplyEntry.create_sender_lookup(packet.source))]
            case payloads.PathRequest(address):
                key = self._find_requester_key(address, packet.source)
                mentions = [self._create_remote_mention(address)] if key != address else []
                return [*mentions, Mention(EntryKind.REMOTE, key, reply_entry)]
            case payloads.OutboundData(address, body):
                packet_hash = BackbonePacket(PacketType.DATA, address, body).compute_hash()
                proof_mention = Mention(EntryKind.PROOF, packet_hash[:ADDRESS_BYTES], reply_entry)
                return [self._create_remote_mention(address), proof_mention]
            case payloads.OutboundLinkRequest(address, body):
                link_id = compute_link_id(BackbonePacket(PacketType.LINK_REQUEST, address, body))
                reply_entry.is_initiator = True
                return [self._create_remote_mention(address), Mention(EntryKind.LINK, link_id, reply_entry)]
            case payloads.LinkAccept(link_id):
                existing = self._whitelist.get_reply(EntryKind.LINK, link_id)
                if existing is not None and existing.handheld != packet.source:
                    raise MalformedPacketError(f"link {link_id.hex()} belongs to another handheld")
                if existing is None:
                    self._whitelist.check_accepted_link_limits(link_id, packet.source)
                    return [Mention(EntryKind.LINK, link_id, ReplyEntry(_ACCEPTED_LINK_TICKS, packet.source))]
            case payloads.LinkData(prefix) | payloads.LinkProof(prefix):
                link = self._whitelist.find_link(prefix, packet.source)
                if link is not None:
                    reply_entry.is_initiator = link[1].is_initiator
                    return [Mention(EntryKind.LINK, link[0], reply_entry)]
        return []

    def _create_remote_mention(self, address: bytes) -> Mention:
        entry = self._whitelist.get_reply(EntryKind.REMOTE, address) or ReplyEntry()
        return Mention(EntryKind.REMOTE, address, ReplyEntry(REPLY_LIFETIME_TICKS, entry.handheld))

    def _find_requester_key(self, address: bytes, source: int) -> bytes:
        """Replace the oldest request if all keys are taken. A handheld that still waits asks again."""
        lifetimes = {}
        for key in list_requester_keys(address):
            entry = self._whitelist.get_reply(EntryKind.REMOTE, key)
            if entry is None or entry.handheld in (0, source):
                return key
            lifetimes[key] = entry.lifetime_ticks
        return self._random.choice([key for key in lifetimes if lifetimes[key] == min(lifetimes.values())])

    def _send_packet(self, packet: Packet, now_s: float) -> bool:
        """Write `packet`, whose mentions are stored, to the uplink."""
        payload = self._parse_payload(packet)
        match payload:
            case None:
                self._router.dispatcher.send_packet(packet, now_s)
                self.forwarded_count += self._is_online()
                return True
            case payloads.LinkData() | payloads.LinkProof():
                link = self._whitelist.find_link(payload.link_prefix, packet.source)
                if link is None:
                    return True
                link_id, entry = link
                hop_count = 0 if entry.is_initiator else ANNOUNCE_HOP_COUNT
                backbone_packet = create_link_packet(payload, link_id, hop_count)
                if payload.context == Context.LINK_CLOSE:
                    self._whitelist.update_entry(EntryKind.LINK, link_id, ReplyEntry(), now_s)
                    if not payload.body:  # It confirms the peer's close.
                        return True
            case _:
                backbone_packet = create_backbone_packet(payload, ANNOUNCE_HOP_COUNT, self._random)
        is_sent = self._channel.session.send_packet(backbone_packet)
        self.forwarded_count += is_sent
        return is_sent
