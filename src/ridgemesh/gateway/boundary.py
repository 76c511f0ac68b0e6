"""Composes a gateway's backbone side, and takes each uplink connection through its phases."""

import math
import struct
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from enum import StrEnum
from hashlib import sha256
from random import Random
from typing import Any

from ridgemesh.backbone.member_channel import Message, MessageType
from ridgemesh.backbone.pacing import AnnouncePacer
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_tunnel_synthesis, parse_packet
from ridgemesh.backbone.replay import Rejection
from ridgemesh.backbone.session import SILENCE_TIMEOUT_S, UplinkSession
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.ports import Flash, RadioParameters, UplinkPort
from ridgemesh.core.radio_packet import UPLINK_ADDRESS, Packet, PacketKind
from ridgemesh.crypto.identity import Identity
from ridgemesh.crypto.roster import Role, Roster
from ridgemesh.gateway.forwarding.aggregation import FIRST_ID_BYTES_MAX, FirstIdCache, ProofAggregator
from ridgemesh.gateway.forwarding.backlog import RadioBacklog
from ridgemesh.gateway.forwarding.inbound import InboundForwarder
from ridgemesh.gateway.forwarding.outbound import OutboundForwarder
from ridgemesh.gateway.log_store.server import LogServer
from ridgemesh.gateway.paths.announce_store import AnnounceStore
from ridgemesh.gateway.paths.state_machine import PathStateMachine
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.peers.channel import PeerChannel, borrow_window_cache
from ridgemesh.gateway.peers.hold_queue import HoldQueue
from ridgemesh.gateway.peers.messages import (
    MEMBER_KINDS,
    MESH_TIME_ANSWER,
    MESH_TIME_QUERY,
    Result,
    parse_attachment_batch,
    parse_delivery,
)
from ridgemesh.gateway.peers.owners import OwnerTable
from ridgemesh.gateway.peers.replication import Replicator
from ridgemesh.gateway.peers.routing import DeliveryRouter
from ridgemesh.gateway.ports import NodePort
from ridgemesh.gateway.whitelist.boot_counter import BootCounter
from ridgemesh.gateway.whitelist.entries import EntryKind, Record
from ridgemesh.gateway.whitelist.filter import BoundaryFilter, Verdict
from ridgemesh.gateway.whitelist.handheld_cache import ATTRIBUTE_BYTES_MAX, HandheldCache
from ridgemesh.gateway.whitelist.journal import Journal
from ridgemesh.gateway.whitelist.tables import Whitelist
from ridgemesh.radio.traffic import is_lookup_part

RADIO_STATE_BYTES_MIN = 10_688

# Handhelds' paths have their own tunnel, so that the gateway can reach its peers before it restores them.
_HANDHELD_TUNNEL_HASH = sha256(b"ridgemesh handhelds").digest()
_PEER_QUERY_DURATION_S = 0.7  # Two round trips through the hub, since the batch may be challenged.
_CACHE_BYTES = ATTRIBUTE_BYTES_MAX + FIRST_ID_BYTES_MAX  # At the end of the remote table.
_VERDICTS = {
    Rejection.UNTAGGED: Verdict.UNAUTHENTICATED,
    Rejection.UNAUTHENTICATED: Verdict.UNAUTHENTICATED,
    Rejection.REPLAYED: Verdict.REPLAYED,
    Rejection.CHALLENGED: Verdict.CHALLENGED,
}


class Phase(StrEnum):
    OFFLINE = "offline"
    CATCHING_UP = "catching_up"
    SURVEYING = "surveying"  # Asking which handhelds moved meanwhile: the tunnel takes their paths back.
    ONLINE = "online"


class Boundary:
    """Everything of a gateway but its radio network. That is created by `node`."""

    def __init__(
        self,
        *,
        identity: Identity,
        short_address: int,
        roster: Roster,
        district_key: bytes,
        radio_parameters: RadioParameters,
        uplink: UplinkPort,
        flash: Flash,
        log_flash: Flash,
        read_presigned_announces: Callable[[int, int], bytes] | None,
        arena: Arena,
        node: NodePort,
        random: Random,
        now_s: float,
        custody_flash: Flash | None = None,
    ) -> None:
        self.phase = Phase.OFFLINE
        self._node = node
        radio_bytes = RADIO_STATE_BYTES_MIN - arena.allocated_bytes  # `node` has allocated the rest.
        self._identity = identity
        self._random = random
        self._peer_query_end_s = math.inf
        self._received_s = now_s
        self.coordinator_heard_s = -math.inf
        self._journal = Journal(flash, short_address, identity.private_key)
        self._announces = AnnounceStore(flash, read_presigned_announces)
        self._boots = BootCounter(flash, now_s)
        self._tunnel_hash = b""  # Chosen when the gateway first comes online.
        self._session = UplinkSession(
            identity=identity,
            uplink=uplink,
            random=random,
            handle_ready=self._handle_ready,
            now_s=now_s,
            is_paced=True,
            handle_loss=self._handle_loss,
        )
        self._create_whitelist(arena, short_address, radio_bytes, now_s)
        remote_table = self.whitelist.tables[EntryKind.REMOTE]
        windows = borrow_window_cache(remote_table, len(remote_table.rows) - _CACHE_BYTES)
        self.channel = PeerChannel(
            arena, windows, identity, short_address, roster, district_key, self._session, random, now_s
        )
        self._replicator = Replicator(arena, self.channel, self._journal, self.whitelist)
        self._pacer = AnnouncePacer(self._session, self.channel, now_s)
        self._log = LogServer(arena, log_flash, self.channel, uplink, random)
        self._create_forwarders(arena, radio_parameters, custody_flash, now_s)

    def _create_whitelist(self, arena: Arena, short_address: int, radio_bytes: int, now_s: float) -> None:
        """Give the whitelist all of `arena` but `radio_bytes` and the state of the parts that follow it."""
        later_parts = BoundaryFilter, Replicator, HoldQueue, RadioBacklog, DeliveryRouter, InboundForwarder
        reserved_bytes = radio_bytes + sum(
            part.STATE_BYTES for part in (PeerChannel, OwnerTable, *later_parts)
        )
        whitelist = self.whitelist = Whitelist(
            arena,
            reserved_bytes,
            _CACHE_BYTES,
            self._journal,
            short_address,
            self._replicate_records,
            now_s,
        )
        self._filter = BoundaryFilter(arena, whitelist.tables, self._identity.address, self._receive_packet)

    def _create_forwarders(
        self, arena: Arena, radio_parameters: RadioParameters, custody_flash: Flash | None, now_s: float
    ) -> None:
        """Create the radio, and the parts that move packets between it and the backbone."""
        whitelist, channel, random = self.whitelist, self.channel, self._random
        cache, hold_queue = HandheldCache(whitelist.tables[EntryKind.REMOTE]), HoldQueue(arena)
        radio = self._radio = self._node.create_radio(channel, whitelist.queue_region, now_s)
        radio.set_uplink_available(False, now_s)
        attachments = self._attachments = Attachments(whitelist, channel, cache, radio)
        first_ids = FirstIdCache(whitelist.tables[EntryKind.REMOTE])
        aggregator = ProofAggregator(channel.roster, attachments, first_ids, radio_parameters.mtu_bytes)
        backlog = self.backlog = RadioBacklog(arena, attachments, radio_parameters)
        router = self._router = DeliveryRouter(
            arena,
            channel,
            attachments,
            backlog,
            cache,
            hold_queue,
            aggregator,
            random,
            self._log,
            custody_flash,
            now_s,
        )
        paths = self._paths = PathStateMachine(
            whitelist,
            channel,
            attachments,
            self._announces,
            self._pacer,
            cache,
            radio_parameters,
            self._record_restart,
            now_s,
        )
        self._outbound = OutboundForwarder(
            hold_queue,
            whitelist,
            channel,
            self._replicator,
            attachments,
            router,
            paths,
            random,
            self._is_online,
        )
        self._inbound = InboundForwarder(
            arena, whitelist, channel, attachments, router, paths, cache, radio_parameters
        )
        self.airtime_limits = self._inbound.airtime.limits

    def handle_membership_change(self, now_s: float) -> None:
        self._replicator.handle_membership_change(now_s)
        self._advance_phase(now_s)

    def receive_radio_packet(self, packet: Packet, now_s: float) -> bool:
        """Handle an authenticated packet. Return False if the radio must not acknowledge it."""
        self._inbound.airtime.observe_outbound_packet(packet)
        if is_lookup_part(packet) and not packet.is_emergency and not self.backlog.admit_lookup(now_s):
            return True  # The handheld asks again.
        return self._outbound.receive_radio_packet(packet, now_s)

    def send_to_command(self, packet: Packet, now_s: float) -> None:
        """Forward `packet` without whitelisting its source."""
        self._router.dispatcher.send_packet(packet, now_s)

    def admits_member_packets(self, handheld: int) -> bool:
        attachments = self._attachments
        return attachments.get_entry(handheld) is not None or attachments.is_served_without_entry(handheld)

    def handle_uplink_connected(self, now_s: float) -> None:
        self._filter.reset_stream()
        self._session.handle_connected(now_s)
        self._advance_phase(now_s)

    def handle_uplink_closed(self, now_s: float) -> None:
        self._session.handle_closed(now_s)
        self._advance_phase(now_s)

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        self._session.record_activity(now_s, data)
        if self._is_online() and now_s > self._received_s + SILENCE_TIMEOUT_S:
            # After a pause, packets that waited in the socket look like replays, so have them resent.
            self._attachments.send_all_observations(True, now_s)
        self._received_s = now_s
        self._filter.receive_bytes(data, now_s)

    def get_timer(self) -> float:
        return min(
            self._session.get_timer(),
            self._pacer.get_timer(),
            self._replicator.get_timer(),
            self._paths.get_timer(),
            self._outbound.hold_queue.get_timer(),
            self._attachments.timer_s,
            self._router.dispatcher.timer_s,
            self._router.custody.timer_s if self._router.custody and self._is_online() else math.inf,
            self._peer_query_end_s,
            self._boots.timer_s,
            self.whitelist.next_tick_s,
        )

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.get_timer():
            return
        self._session.handle_timer(now_s)
        if self._pacer.handle_timer(now_s):
            self._paths.publish_next_announce(now_s)
        self._boots.handle_timer(now_s)
        self._replicator.handle_timer(now_s)
        self._advance_phase(now_s)
        self._outbound.release_held_packets(now_s)
        for packet in self._router.dispatcher.handle_timer(now_s):
            self._outbound.handle_expired_delivery(packet, now_s)
        if self._router.custody and self._is_online():
            self._router.custody.handle_timer(now_s)
        self._attachments.handle_timer(now_s)
        self._paths.handle_timer(now_s)
        if now_s >= self.whitelist.next_tick_s:
            self._advance_tick(now_s)

    def get_status(self) -> dict[str, Any]:
        entries = [entry for _, entry in self.whitelist.iterate_locals() if entry.is_attached]
        return {
            "backbone": self._filter.get_status(),
            "backlog": self.backlog.get_status(),
            "uplink": {
                **self._session.get_status(),
                "phase": self.phase.value,
                "other_version_packets": self.channel.other_version_count,
            },
            "whitelist": self.whitelist.get_status(),
            "log_store": self._log.store.get_status(),
            **({"custody": self._router.custody.get_status()} if self._router.custody else {}),
            "outbound": {
                "forwarded": self._outbound.forwarded_count,
                "refused": self._outbound.refused_count,
                "malformed": self._outbound.malformed_count,
            },
            "handhelds": {
                "attached": len(entries),
                "unconfirmed_paths": self._paths.count_unconfirmed_paths(),
                "paths_at_peers": sum(entry.peer != 0 for entry in entries),
                "announces_sent": self._paths.announce_count,
                "announces_requested": self._paths.request_count,
            },
            "flash": {
                "written_bytes": self._journal.written_bytes + self._announces.written_bytes,
                "syncs": self._journal.sync_count,
                "errors": self.whitelist.storage_error_count,
            },
        }

    @contextmanager
    def _count_storage_errors(self) -> Iterator[None]:
        try:
            yield
        except StorageError:
            self.whitelist.storage_error_count += 1

    def _is_online(self) -> bool:
        return self.phase is Phase.ONLINE

    def _handle_loss(self, reply_address: bytes, now_s: float) -> None:
        self._outbound.report_lost_packet(reply_address, now_s)

    def _replicate_records(self, records: Sequence[Record], now_s: float) -> None:
        self._replicator.replicate_records(records, now_s)

    def _handle_ready(self, is_tunnel_restored: bool, now_s: float) -> None:
        # Probes test each path, so `is_tunnel_restored` is not needed.
        self.phase = Phase.CATCHING_UP
        if self._node.updates:
            self._node.updates.handle_uplink_ready(now_s)
        self._replicator.handle_uplink_ready(now_s)
        self._node.handle_uplink_ready(now_s)
        self._advance_phase(now_s)

    def _record_restart(self, handheld: int, emission_time_s: int, now_s: float) -> None:
        if self._node.updates:
            self._node.updates.record_restart(handheld, emission_time_s, now_s)

    def _advance_phase(self, now_s: float) -> None:
        if self.phase is not Phase.OFFLINE and not self._session.is_ready:
            self._set_online(False, now_s)
        if self.phase is Phase.CATCHING_UP and self._replicator.is_caught_up:
            self.phase = Phase.SURVEYING
            self._attachments.send_all_observations(False, now_s)
            needs_answers = len(self.whitelist.tables[EntryKind.LOCAL]) and self.channel.list_peers()
            self._peer_query_end_s = now_s + (_PEER_QUERY_DURATION_S if needs_answers else 0)
        if now_s >= self._peer_query_end_s:
            self._tunnel_hash = self._tunnel_hash or self._select_tunnel_hash()
            self._session.send_packet(
                create_tunnel_synthesis(self._identity, self._random, self._tunnel_hash)
            )
            self._set_online(True, now_s)

    def _select_tunnel_hash(self) -> bytes:
        """In a boot loop, each restoration takes back the paths that moved, and then loses them.

        It is still worth that while a handheld of this gateway awaits an outsider's reply.
        """
        entries = (entry for _, entry in self.whitelist.iterate_locals())
        is_needed = any(entry.is_attached and entry.has_outsider_contact for entry in entries)
        return (
            _HANDHELD_TUNNEL_HASH if is_needed or not self._boots.is_looping else self._random.randbytes(32)
        )

    def _set_online(self, is_online: bool, now_s: float) -> None:
        self.phase = Phase.ONLINE if is_online else Phase.OFFLINE
        self._peer_query_end_s = math.inf
        self._radio.set_uplink_available(is_online, now_s)
        if is_online:
            self._attachments.send_all_observations(True, now_s)
            self._router.dispatcher.repeat_packets(None, now_s)
            if self._session.connection_count > 1:  # A restart erases which proofs have arrived.
                self._outbound.report_lost_connection(now_s)
                self._outbound.reclaim_contacts(now_s)
            self._paths.start_sweeps(now_s)
        else:
            self._paths.stop_sweeps(now_s)

    def _advance_tick(self, now_s: float) -> None:
        had_flash_failed = self.whitelist.has_flash_failed
        self.whitelist.advance_tick(now_s)
        self._attachments.advance_tick(now_s)
        if had_flash_failed and not self.whitelist.has_flash_failed:
            self._outbound.record_unlisted_handhelds(now_s)
        if self._is_online():
            self._outbound.send_keepalives()
            self._paths.start_sweeps(now_s)

    def _receive_packet(self, data: bytes, now_s: float) -> Verdict:
        try:
            packet = parse_packet(data)
            if packet.destination != self._identity.address:
                verdict = self._inbound.receive_packet(packet, now_s)
                if verdict in (Verdict.RATE_LIMITED, Verdict.RADIO_UNAVAILABLE):
                    self.backlog.record_refusal(packet.body)
                return verdict
            if packet.packet_type == PacketType.ANNOUNCE:
                self._session.receive_own_announce(packet, now_s)
                return Verdict.ADMITTED
            if self._session.receive_echo(packet.body, now_s):
                return Verdict.ADMITTED
            return self._receive_own_packet(packet, now_s)
        except (MalformedPacketError, struct.error):
            return Verdict.MALFORMED

    def _receive_own_packet(self, packet: BackbonePacket, now_s: float) -> Verdict:
        channel, updates = self.channel, self._node.updates
        message = channel.receive_body(packet.body, now_s)
        if message is Rejection.UNTAGGED and updates and updates.has_valid_tag(packet.body):
            if not channel.acquire_work(packet.body, now_s):
                return Verdict.RATE_LIMITED
            updates.receive_body(packet.body, now_s)
            return Verdict.ADMITTED
        if isinstance(message, Rejection):
            return _VERDICTS[message]
        sender, message_type, content = message
        if sender.role is Role.COORDINATOR:
            self.coordinator_heard_s = now_s
            if message_type == MessageType.HEALTH:
                return Verdict.ADMITTED
        if message_type == MessageType.DELIVERY:
            return self._receive_delivery(message, now_s)
        if message_type == MessageType.GROUP:
            return Verdict.ADMITTED if self._node.start_broadcast(content, now_s) else Verdict.UNLISTED
        if message_type == MessageType.DELIVERY_RESULT:
            self._router.dispatcher.receive_result(sender.short_address, content, now_s)
        elif message_type == MessageType.ANNOUNCE_SLOT:
            self._pacer.receive_message(sender.short_address, content, now_s)
        elif message_type == MessageType.PLAN and sender.role is Role.COORDINATOR:
            self._node.receive_plan_order(content, now_s)
        elif message_type == MessageType.TRACE and sender.role is Role.COORDINATOR:
            self._node.answer_trace_request(sender.short_address, content, now_s)
        elif message_type == MessageType.MESH_TIME and sender.role is Role.COORDINATOR:
            clock = self._radio.clock
            fields = *MESH_TIME_QUERY.unpack(content), clock.timebase_id, clock.get_mesh_time_s(now_s)
            channel.send_message(
                sender.short_address, MessageType.MESH_TIME, MESH_TIME_ANSWER.pack(*fields), now_s
            )
        elif message_type == MessageType.LOG and sender.role is Role.COORDINATOR:
            self._log.receive_datagram(sender.short_address, content, now_s)
        elif message_type == MessageType.OBSERVATIONS and sender.role is Role.COORDINATOR:
            self._attachments.answer_query(sender.short_address, now_s)
        elif sender.role is Role.GATEWAY:
            self._receive_peer_message(sender.short_address, message_type, content, now_s)
        else:
            return Verdict.UNAUTHENTICATED
        return Verdict.ADMITTED

    def _receive_delivery(self, message: Message, now_s: float) -> Verdict:
        delivery = parse_delivery(message.content)
        if delivery.packet.kind not in MEMBER_KINDS and message.sender.role is not Role.GATEWAY:
            return Verdict.UNAUTHENTICATED
        if delivery.packet.destination != UPLINK_ADDRESS:
            return self._router.receive_delivery(delivery, self._is_online(), now_s)
        self._inbound.airtime.observe_outbound_packet(delivery.packet)
        if not self._outbound.receive_hand_off(delivery.packet, now_s):
            return Verdict.UNLISTED
        self._router.send_result(delivery, Result.ACCEPTED, now_s)
        return Verdict.ADMITTED

    def _receive_peer_message(self, peer: int, message_type: int, content: bytes, now_s: float) -> None:
        if message_type <= MessageType.RESTARTED:
            claim_count = self.whitelist.restored_claim_count
            with self._count_storage_errors():
                self._replicator.receive_message(peer, message_type, content, now_s)
            if self.whitelist.restored_claim_count != claim_count and self.phase is not Phase.CATCHING_UP:
                self._attachments.send_all_observations(False, now_s)  # The replica has missed the survey.
            self._outbound.release_held_packets(now_s)
            self._advance_phase(now_s)
        elif message_type == MessageType.RADIO:
            self._radio.receive_peer_message(peer, content, now_s)
        elif message_type == MessageType.OBSERVATIONS:
            batch = parse_attachment_batch(content)
            for handheld, _ in batch.observations if self._is_online() else ():
                if self._attachments.is_outdated_claim(handheld, batch):
                    self._outbound.claim_handheld(handheld, now_s)
            for packet in self._attachments.receive_batch(peer, batch, self._is_online(), now_s):
                # A queued proof has lost its source, but a peer admits only a member's proof.
                source = packet.source or self.channel.own_short_address * (packet.kind is PacketKind.PROOF)
                self._router.dispatcher.send_packet(packet._replace(source=source), now_s)
            self._router.dispatcher.repeat_packets(batch.list_reachable_handhelds(), now_s)
            if self._router.custody:
                self._router.custody.record_mentions(batch.list_recent_handhelds(), now_s)
            if batch.has_come_online:
                self._paths.handle_peer_restart(now_s)
        else:
            self._receive_handheld_message(peer, message_type, content, now_s)

    def _receive_handheld_message(self, peer: int, message_type: int, content: bytes, now_s: float) -> None:
        """Handle a peer message whose content starts with a handheld's short address."""
        short_address, content = int.from_bytes(content[:2]), content[2:]
        handheld = self.channel.roster.get_member(short_address)
        if handheld is None:
            raise MalformedPacketError(f"peer message names {short_address=}, which is not in the roster")
        entry = self.whitelist.get_local(handheld.address)
        if message_type == MessageType.ANNOUNCE:
            self._paths.receive_announce_copy(handheld, entry, content, now_s)
        elif message_type == MessageType.ANNOUNCE_QUERY:
            self._paths.receive_announce_query(peer, handheld, now_s)
        elif entry is not None and message_type == MessageType.PATH_OWNER:
            self._paths.receive_path_owner(peer, handheld, entry, content, now_s)
        elif entry is not None and message_type == MessageType.PATH_TAKEN:
            self._paths.remove_reverse_path(handheld.address, entry, now_s)
        elif message_type == MessageType.OUTSIDER_CONTACT:
            ages_s = int.from_bytes(content[:2]), int.from_bytes(content[2:4])
            self._attachments.store_outsider_contact(handheld, entry, *ages_s, now_s)
