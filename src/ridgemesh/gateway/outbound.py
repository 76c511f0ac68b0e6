"""Radio to backbone: the only code that creates whitelist entries from packets."""

from contextlib import suppress
from hashlib import sha256
from random import Random

from ridgemesh.backbone.link import KEEPALIVE_REQUEST
from ridgemesh.backbone.member_packet import MemberPacket
from ridgemesh.backbone.packet import (
    BackbonePacket,
    Context,
    PacketType,
    compute_link_id,
)
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.identity import ADDRESS_BYTES
from ridgemesh.crypto.roster import Member, Role
from ridgemesh.gateway.attachments import Activity, Attachments
from ridgemesh.gateway.entries import REPLY_LIFETIME_TICKS, EntryKind, LocalEntry, ReplyEntry
from ridgemesh.gateway.hold_queue import HoldQueue
from ridgemesh.gateway.paths import ANNOUNCE_HOP_COUNT, PathKeeper
from ridgemesh.gateway.peers import PeerChannel, PeerMessage, encode_radio_packet
from ridgemesh.gateway.replication import Replicator
from ridgemesh.gateway.whitelist import Mention, MentionRefusedError, Whitelist
from ridgemesh.radio import payloads
from ridgemesh.radio.packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.radio.translation import create_backbone_packet, create_link_packet

_MEMBER_KINDS = (PacketKind.MESSAGE, PacketKind.PROOF)
_PATH_REQUESTER_COUNT_MAX = 4
_PATH_REQUEST_RETRY_S = 30
# At least 900 s. By then a handheld has sent on an accepted link, which renews it, or has discarded it.
_ACCEPTED_LINK_TICKS = 4


def list_requester_keys(address: bytes) -> list[bytes]:
    """Return the remote table's keys for the handhelds that await a path response for `address`.

    A row holds one handheld. Further ones use derived keys, for which no valid announce can exist.
    """
    indexes = range(1, _PATH_REQUESTER_COUNT_MAX)
    return [address, *(sha256(b"%b%c" % (address, index)).digest()[:ADDRESS_BYTES] for index in indexes)]


def _is_repeatable(packet: Packet, payload: payloads.Payload | Member) -> bool:
    """Return whether `packet` is a message to a coordinator, whose repetition costs no airtime."""
    is_for_coordinator = isinstance(payload, Member) and payload.role is Role.COORDINATOR
    return is_for_coordinator and packet.kind is PacketKind.MESSAGE


class OutboundForwarder:
    def __init__(
        self,
        arena: Arena,
        whitelist: Whitelist,
        channel: PeerChannel,
        replicator: Replicator,
        attachments: Attachments,
        paths: PathKeeper,
        random: Random,
    ) -> None:
        self.is_online = False
        self.forwarded_count = 0
        self.refused_count = 0
        self.malformed_count = 0
        self.hold_queue = HoldQueue(arena)
        self._whitelist = whitelist
        self._channel = channel
        self._replicator = replicator
        self._attachments = attachments
        self._paths = paths
        paths.handle_new_path = self._repeat_messages
        self._random = random

    def receive_radio_packet(self, packet: Packet, now_s: float) -> bool:
        """Handle an authenticated packet. Return False if the radio must not acknowledge it."""
        if packet.kind != PacketKind.ATTACH:
            return self._handle_packet(packet, False, now_s)
        for offset in range(0, len(packet.payload) - 1, 2):
            source = int.from_bytes(packet.payload[offset : offset + 2])
            self._handle_packet(packet._replace(source=source), False, now_s)
        return True

    def receive_forwarded_packet(self, packet: Packet, now_s: float) -> None:
        """Handle a moved handheld's proof or link packet, which the hub accepts only from this gateway."""
        if packet.kind in (PacketKind.OUTSIDER_PROOF, PacketKind.LINK):
            self._handle_packet(packet, True, now_s)

    def release_held_packets(self, now_s: float) -> None:
        while (packet := self.hold_queue.pop_packet(self._replicator.is_replicated, now_s)) is not None:
            # Meanwhile, its prefix can have become ambiguous or its recipient can have been revoked.
            with suppress(MentionRefusedError, MalformedPacketError):
                self._send_packet(packet, now_s)

    def send_keepalives(self) -> None:
        for link_id, entry in self._whitelist.iterate_replies(EntryKind.LINK):
            if entry.is_initiator:
                keepalive = payloads.LinkData(link_id, Context.KEEPALIVE, KEEPALIVE_REQUEST)
                self._channel.session.send_packet(create_link_packet(keepalive, link_id, 0))

    def _store_copy(self, packet: Packet, now_s: float) -> None:
        self.hold_queue.append_copy(packet, self._attachments.radio.retry_timeout_min_s, now_s)

    def _repeat_messages(self, source: int, now_s: float) -> None:
        """Have coordinators prove again the recent messages of `source`, which had no hub path."""
        for packet in self.hold_queue.pop_copies(source, now_s):
            with suppress(MalformedPacketError):  # The recipient can have been revoked meanwhile.
                self._send_packet(packet, now_s)

    def _handle_packet(self, packet: Packet, is_from_peer: bool, now_s: float) -> bool:
        handheld = self._channel.roster.get_member(packet.source)
        if handheld is None or handheld.role is not Role.HANDHELD:
            return True
        try:
            if packet.kind == PacketKind.ATTACH:
                self._record_source(handheld, Activity.ATTACH, packet, now_s)
                return True
            payload = self._parse_payload(packet)
            if isinstance(payload, payloads.AnnounceReply):
                announced_entry = self._record_source(handheld, Activity.ANNOUNCE, packet, now_s)
                self._paths.receive_announce_reply(handheld, announced_entry, payload, now_s)
                return True
            entry = self._whitelist.get_local(handheld.address)
            # A proof can arrive late by the old route, and no retry would follow to undo a false move.
            if not is_from_peer and (entry is None or entry.is_attached or packet.kind != PacketKind.PROOF):
                entry = self._record_source(handheld, Activity.TRAFFIC, packet, now_s)
            elif entry is not None and not is_from_peer:
                self._paths.schedule_route_removal(handheld.address, entry, now_s)
            if entry is None:
                return True
            if not self.is_online:
                if _is_repeatable(packet, payload):
                    mentions = self._list_mentions(packet, payload)
                    self._whitelist.record_mentions(mentions, None, packet.is_emergency, now_s)
                    self._store_copy(packet, now_s)
                return False
            if not is_from_peer and entry.peer and self._is_for_path_owner(packet.source, payload):
                content = encode_radio_packet(packet)
                return self._channel.send_message(entry.peer, PeerMessage.FORWARD_OUTBOUND, content, now_s)
            mentions = self._list_mentions(packet, payload)
            return self._forward_packet(packet, handheld, entry, mentions, now_s)
        except MalformedPacketError:
            self.malformed_count += 1
        except MentionRefusedError as error:
            self.refused_count += 1
            refusal = payloads.Refusal(error.reason, error.retry_after_s, error.key[: payloads.PREFIX_BYTES])
            reply = payloads.create_inbound_packet(packet.source, refusal, packet.is_emergency)
            self._attachments.send_to_handheld(reply, self._whitelist.get_local(handheld.address), now_s)
        return True

    def _record_source(
        self, handheld: Member, activity: Activity, packet: Packet, now_s: float
    ) -> LocalEntry:
        self._paths.schedule_sweep(now_s)
        return self._attachments.record_handheld(handheld, activity, packet.is_emergency, now_s)

    def _forward_packet(
        self, packet: Packet, handheld: Member, entry: LocalEntry, mentions: list[Mention], now_s: float
    ) -> bool:
        is_contact = packet.kind in (PacketKind.OUTSIDER_DATA, PacketKind.LINK) and any(
            mention.kind == EntryKind.REMOTE for mention in mentions
        )
        if is_contact and not entry.has_outsider_contact:
            entry.has_outsider_contact = True
            self._whitelist.update_entry(EntryKind.LOCAL, handheld.address, entry, now_s)
        # The roster bounds members' addresses. Strangers cause accepted links, which have their own limit.
        has_quota = is_contact or packet.kind == PacketKind.GATEWAY_CONTROL
        quota_address = handheld.address if has_quota else None
        has_new_entry = self._whitelist.record_mentions(mentions, quota_address, packet.is_emergency, now_s)
        if has_new_entry and not self._replicator.is_replicated(self._replicator.sequence):
            return self.hold_queue.append_packet(packet, self._replicator.sequence, now_s)
        return self._send_packet(packet, now_s)

    def _parse_payload(self, packet: Packet) -> payloads.Payload | Member:
        """Return the payload, or the recipient of a member's message or proof."""
        if packet.kind not in _MEMBER_KINDS and packet.destination == UPLINK_ADDRESS:
            return self._expand_payload(payloads.parse_payload(packet))
        recipient = self._channel.roster.get_member(packet.destination)
        if packet.kind in _MEMBER_KINDS and recipient and recipient.role in (Role.HANDHELD, Role.COORDINATOR):
            return recipient
        raise MalformedPacketError(f"packet kind {packet.kind} has invalid destination {packet.destination}")

    def _expand_payload(self, payload: payloads.Payload) -> payloads.Payload:
        """Restore the address of a `PrefixedData`."""
        if isinstance(payload, payloads.PrefixedData):
            rows = self._whitelist.tables[EntryKind.REMOTE].list_bucket(payload.prefix[0])
            addresses = [address for address, _ in rows if address.startswith(payload.prefix)]
            if len(addresses) != 1:
                raise MentionRefusedError(payloads.RefusalReason.UNKNOWN_PREFIX, 0, payload.prefix)
            return payloads.OutboundData(addresses[0], payload.body)
        return payload

    def _is_for_path_owner(self, source: int, payload: payloads.Payload | Member) -> bool:
        """Return whether `payload` answers a packet that the hub sent to the owner of the source's path."""
        if isinstance(payload, payloads.LinkData | payloads.LinkProof):
            return self._whitelist.find_link(payload.link_prefix, source) is None
        return isinstance(payload, payloads.OutboundProof | payloads.LinkAccept)

    def _list_mentions(self, packet: Packet, payload: payloads.Payload | Member) -> list[Mention]:
        reply_entry = ReplyEntry(REPLY_LIFETIME_TICKS, packet.source)
        match payload:
            case Member(address=address) if packet.kind == PacketKind.MESSAGE:
                return [self._create_remote_mention(address)]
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
        entry.lifetime_ticks = REPLY_LIFETIME_TICKS
        return Mention(EntryKind.REMOTE, address, entry)

    def _find_requester_key(self, address: bytes, source: int) -> bytes:
        for key in list_requester_keys(address):
            entry = self._whitelist.get_reply(EntryKind.REMOTE, key)
            if entry is None or entry.handheld in (0, source):
                return key
        raise MentionRefusedError(payloads.RefusalReason.TABLE_FULL, _PATH_REQUEST_RETRY_S, address)

    def _send_packet(self, packet: Packet, now_s: float) -> bool:
        """Write `packet`, whose mentions are stored, to the uplink."""
        payload = self._parse_payload(packet)
        match payload:
            case Member(address=address):
                is_proof = packet.kind == PacketKind.PROOF
                if _is_repeatable(packet, payload):
                    self._store_copy(packet, now_s)
                member_packet = MemberPacket(
                    is_proof,
                    packet.source,
                    packet.payload,
                    packet.is_emergency,
                    is_scheduled=self._attachments.radio.is_scheduled,
                )
                body = self._channel.codec.encode_packet(address, member_packet, now_s)
                backbone_packet = BackbonePacket(PacketType.DATA, address, body)
            case payloads.LinkData() | payloads.LinkProof():
                link = self._whitelist.find_link(payload.link_prefix, packet.source)
                if link is None:
                    return True
                link_id, entry = link
                hop_count = 0 if entry.is_initiator else ANNOUNCE_HOP_COUNT
                backbone_packet = create_link_packet(payload, link_id, hop_count)
                if payload.context == Context.LINK_CLOSE:
                    self._whitelist.remove_link(link_id, entry, now_s)
                    if not payload.body:  # It confirms the peer's close.
                        return True
            case _:
                backbone_packet = create_backbone_packet(payload, ANNOUNCE_HOP_COUNT, self._random)
        is_sent = self._channel.session.send_packet(backbone_packet)
        self.forwarded_count += is_sent
        return is_sent
