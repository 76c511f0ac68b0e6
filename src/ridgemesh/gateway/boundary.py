"""Composes a gateway's backbone side, and takes each uplink connection through its phases."""

import math
import struct
from collections.abc import Callable, Sequence
from enum import StrEnum
from hashlib import sha256
from random import Random
from typing import Any, Protocol

from ridgemesh.backbone.member_packet import CONTROL_SOURCE, MemberPacketCodec, Service
from ridgemesh.backbone.pacing import AnnouncePacer
from ridgemesh.backbone.packet import BackbonePacket, PacketType, create_tunnel_synthesis, parse_packet
from ridgemesh.backbone.session import UplinkSession
from ridgemesh.core.arena import Arena
from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.core.ports import Flash, RadioParameters, UplinkPort
from ridgemesh.crypto.identity import ADDRESS_BYTES, Identity
from ridgemesh.crypto.roster import Roster
from ridgemesh.gateway.announce_store import AnnounceStore
from ridgemesh.gateway.attachments import Attachments, RadioPort
from ridgemesh.gateway.boot_counter import BootCounter
from ridgemesh.gateway.entries import EntryKind, LocalEntry, PathState, Record
from ridgemesh.gateway.filter import BoundaryFilter, Verdict
from ridgemesh.gateway.hold_queue import HoldQueue
from ridgemesh.gateway.inbound import InboundForwarder
from ridgemesh.gateway.journal import Journal
from ridgemesh.gateway.outbound import OutboundForwarder
from ridgemesh.gateway.paths import PathKeeper
from ridgemesh.gateway.peers import PeerChannel, PeerMessage, parse_radio_packet, split_message
from ridgemesh.gateway.replication import Replicator
from ridgemesh.gateway.table import BUCKET_COUNT
from ridgemesh.gateway.whitelist import Whitelist
from ridgemesh.radio.packet import Packet
from ridgemesh.radio.schedule.exchange import ScheduleExchange

RADIO_STATE_BYTES_MIN = 14_100

# Handhelds' paths have their own tunnel, so that the gateway can reach its peers before it restores them.
_HANDHELD_TUNNEL_HASH = sha256(b"ridgemesh handhelds").digest()
_SURVEY_PROBES_PER_STEP = 100
_SURVEY_STEP_S = 0.05


class Phase(StrEnum):
    OFFLINE = "offline"
    CATCHING_UP = "catching_up"
    SURVEYING = "surveying"  # Probing for paths that moved meanwhile, which the tunnel will take back.
    ONLINE = "online"


class UpdatePort(Protocol):
    """The exchange of roster updates and district keys with other backbone members."""

    def handle_uplink_ready(self, now_s: float) -> None: ...

    def has_valid_tag(self, body: bytes) -> bool: ...

    def receive_body(self, body: bytes, now_s: float) -> None: ...


class Boundary:
    """Everything of a gateway but its radio network. Call `attach_radio` before any input."""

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
        arena: Arena,
        random: Random,
        now_s: float,
    ) -> None:
        self.phase = Phase.OFFLINE
        self.updates: UpdatePort | None = None
        self.start_broadcast: Callable[[bytes, float], bool] = lambda payload, now_s: False
        self._identity = identity
        self._random = random
        self._has_been_online = False
        self._survey_bucket = 0
        self._survey_time_s = math.inf
        self._journal = Journal(flash, short_address, identity.private_key)
        self._announces = AnnounceStore(flash)
        self._boots = BootCounter(flash, now_s)
        # In a boot loop, each restoration would take back the paths that moved, and then lose them.
        self._tunnel_hash = random.randbytes(32) if self._boots.is_looping else _HANDHELD_TUNNEL_HASH
        self._session = UplinkSession(
            identity=identity,
            uplink=uplink,
            random=random,
            handle_ready=self._handle_ready,
            now_s=now_s,
            is_paced=True,
        )
        codec = MemberPacketCodec(district_key, short_address, random)
        self.set_district_keys = codec.set_district_keys
        self._pacer = AnnouncePacer(self._session, codec, roster, short_address, now_s)
        channel = self._channel = PeerChannel(
            arena, identity, short_address, roster, codec, self._session, now_s
        )
        self.send_to_members = channel.send_to_members
        later_parts = BoundaryFilter, Replicator, HoldQueue, InboundForwarder
        reserved_bytes = RADIO_STATE_BYTES_MIN + sum(part.STATE_BYTES for part in later_parts)
        whitelist = Whitelist(
            arena, reserved_bytes, self._journal, short_address, self._replicate_records, now_s
        )
        self.whitelist = whitelist
        self._filter = BoundaryFilter(arena, whitelist.tables, identity.address, self._receive_packet)
        self._replicator = Replicator(arena, channel, self._journal, whitelist)
        attachments = self._attachments = Attachments(whitelist, channel)
        paths = self._paths = PathKeeper(
            whitelist, channel, attachments, self._announces, self._pacer, radio_parameters
        )
        self._outbound = OutboundForwarder(
            arena, whitelist, channel, self._replicator, attachments, paths, random
        )
        self._inbound = InboundForwarder(arena, whitelist, channel, attachments, paths, radio_parameters)
        self.airtime_limits = self._inbound.limits

    @property
    def session(self) -> UplinkSession:
        return self._session

    def handle_membership_change(self, now_s: float) -> None:
        self._replicator.handle_membership_change(now_s)
        self._advance_phase(now_s)

    def receive_radio_packet(self, packet: Packet, now_s: float) -> bool:
        """Handle an authenticated packet. Return False if the radio must not acknowledge it."""
        self._inbound.retries.observe_outbound_packet(packet)
        return self._outbound.receive_radio_packet(packet, now_s)

    def attach_radio(self, radio: RadioPort, now_s: float) -> None:
        self._attachments.radio = radio
        radio.set_uplink_available(False, now_s)

    def attach_schedule_exchange(self, exchange: ScheduleExchange) -> None:
        self._schedule_exchange = exchange
        exchange.port = self._channel

    def handle_uplink_connected(self, now_s: float) -> None:
        self._filter.reset_stream()
        self._session.handle_connected(now_s)
        self._advance_phase(now_s)

    def handle_uplink_closed(self, now_s: float) -> None:
        self._session.handle_closed(now_s)
        self._advance_phase(now_s)

    def receive_uplink_bytes(self, data: bytes, now_s: float) -> None:
        self._session.record_activity(now_s)
        self._filter.receive_bytes(data, now_s)

    def get_timer(self) -> float:
        return min(
            self._session.get_timer(),
            self._pacer.get_timer(),
            self._replicator.get_timer(),
            self._paths.get_timer(),
            self._outbound.hold_queue.get_timer(),
            self._survey_time_s,
            self._boots.timer_s,
            self.whitelist.next_tick_s,
        )

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.get_timer():
            return
        self._session.handle_timer(now_s)
        self._pacer.handle_timer(now_s)
        self._boots.handle_timer(now_s)
        self._replicator.handle_timer(now_s)
        self._advance_phase(now_s)
        self._outbound.release_held_packets(now_s)
        self._paths.handle_timer(now_s)
        if now_s >= self.whitelist.next_tick_s:
            self._advance_tick(now_s)

    def get_status(self) -> dict[str, Any]:
        entries = [entry for _, entry in self.whitelist.iterate_locals() if entry.is_attached]
        return {
            "backbone": self._filter.get_status(),
            "uplink": {**self._session.get_status(), "phase": self.phase.value},
            "whitelist": self.whitelist.get_status(),
            "outbound": {
                "forwarded": self._outbound.forwarded_count,
                "refused": self._outbound.refused_count,
                "malformed": self._outbound.malformed_count,
            },
            "handhelds": {
                "attached": len(entries),
                "unconfirmed_paths": sum(entry.path_state != PathState.CONFIRMED for entry in entries),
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

    def _replicate_records(self, records: Sequence[Record], now_s: float) -> None:
        self._replicator.replicate_records(records, now_s)

    def _handle_ready(self, is_tunnel_restored: bool, now_s: float) -> None:
        # Probes test each path, so `is_tunnel_restored` is not needed.
        self.phase = Phase.CATCHING_UP
        if self.updates:
            self.updates.handle_uplink_ready(now_s)
        self._replicator.handle_uplink_ready(now_s)
        for body in self._outbound.hold_queue.pop_early_bodies():
            self._receive_packet(
                BackbonePacket(PacketType.DATA, self._identity.address, body).encode(), now_s
            )
        self._advance_phase(now_s)

    def _advance_phase(self, now_s: float) -> None:
        if self.phase is not Phase.OFFLINE and not self._session.is_ready:
            self._set_online(False, now_s)
        if self.phase is Phase.CATCHING_UP and self._replicator.is_caught_up:
            self.phase, self._survey_bucket, self._survey_time_s = Phase.SURVEYING, 0, now_s
        if now_s >= self._survey_time_s:
            self._continue_survey(now_s)

    def _continue_survey(self, now_s: float) -> None:
        self._survey_time_s = now_s + _SURVEY_STEP_S
        probe_count = 0
        while self._survey_bucket < BUCKET_COUNT and probe_count < _SURVEY_PROBES_PER_STEP:
            for address, value in self.whitelist.tables[EntryKind.LOCAL].list_bucket(self._survey_bucket):
                entry = LocalEntry.decode(value)
                if entry.is_heard and self._has_been_online:
                    entry.is_heard = False
                    self.whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
                self._attachments.send_probe(address, now_s)
                probe_count += 1
            self._survey_bucket += 1
        if self._survey_bucket == BUCKET_COUNT:
            # The hub handles a connection in order, so it routes the probes before it restores the paths.
            self._session.send_packet(
                create_tunnel_synthesis(self._identity, self._random, self._tunnel_hash)
            )
            self._has_been_online = True
            self._set_online(True, now_s)

    def _set_online(self, is_online: bool, now_s: float) -> None:
        self.phase = Phase.ONLINE if is_online else Phase.OFFLINE
        self._survey_time_s = math.inf
        self._outbound.is_online = is_online
        self._attachments.radio.set_uplink_available(is_online, now_s)
        if is_online:
            self._paths.start_sweeps(now_s)
        else:
            self._paths.stop_sweeps()

    def _advance_tick(self, now_s: float) -> None:
        self.whitelist.advance_tick(now_s)
        writers = {entry.handheld for _, entry in self.whitelist.iterate_replies(EntryKind.PROOF)}
        links = self.whitelist.iterate_replies(EntryKind.LINK)
        writers.update(entry.handheld for _, entry in links if entry.is_initiator)
        for address, entry in self.whitelist.iterate_locals():
            if entry.has_outsider_contact and (handheld := self._channel.roster.find_member(address)):
                entry.has_outsider_contact = handheld.short_address in writers
                self.whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
        if self.phase is Phase.ONLINE:
            self._outbound.send_keepalives()
            self._paths.start_sweeps(now_s)

    def _receive_packet(self, data: bytes, now_s: float) -> Verdict:
        try:
            packet = parse_packet(data)
            if packet.destination != self._identity.address:
                return self._inbound.receive_packet(packet, now_s)
            if packet.packet_type == PacketType.ANNOUNCE:
                self._session.receive_own_announce(packet, now_s)
                return Verdict.ADMITTED
            return self._receive_own_packet(packet, now_s)
        except (MalformedPacketError, struct.error):
            return Verdict.MALFORMED

    def _receive_own_packet(self, packet: BackbonePacket, now_s: float) -> Verdict:
        channel = self._channel
        if self.updates and self.updates.has_valid_tag(packet.body):
            if not channel.acquire_work(packet.body, now_s):
                return Verdict.RATE_LIMITED
            self.updates.receive_body(packet.body, now_s)
            return Verdict.ADMITTED
        answer = channel.codec.answer_challenge(packet.destination, packet.body, now_s)
        if answer is not None:
            if channel.acquire_work(packet.body, now_s):
                channel.send_body(*answer)
            return Verdict.ADMITTED
        decoded = channel.codec.decode_body(packet.destination, packet.body)
        if decoded is None or decoded[0].source not in (CONTROL_SOURCE, decoded[1].origin):
            return Verdict.UNAUTHENTICATED
        verdict = channel.check_replay(packet, *decoded, now_s)
        is_forwarded = decoded[0].payload[:1] == bytes([PeerMessage.FORWARD_INBOUND])
        if verdict is Verdict.CHALLENGED and is_forwarded and not self._session.is_ready:
            # The hub already routes to this address, but a challenge needs the hub's id.
            is_held = self._outbound.hold_queue.append_early_body(packet.body)
            return Verdict.CHALLENGED if is_held else Verdict.RADIO_UNAVAILABLE
        if verdict is not Verdict.ADMITTED:
            return verdict
        if decoded[0].service == Service.GROUP:
            return Verdict.ADMITTED if self.start_broadcast(decoded[0].payload, now_s) else Verdict.UNLISTED
        if decoded[0].source != CONTROL_SOURCE:
            self._pacer.receive_packet(decoded[0], now_s)
            return verdict
        return self._receive_peer_message(decoded[1].origin, *split_message(decoded[0]), now_s)

    def _receive_peer_message(self, peer: int, message_type: int, content: bytes, now_s: float) -> Verdict:
        if message_type == PeerMessage.RESTARTED:
            self._paths.handle_peer_restart(now_s)
        if message_type <= PeerMessage.RESTARTED:
            try:
                self._replicator.receive_message(peer, message_type, content, now_s)
            except StorageError:
                self.whitelist.storage_error_count += 1
            self._outbound.release_held_packets(now_s)
            self._advance_phase(now_s)
        elif message_type == PeerMessage.SCHEDULE:
            self._schedule_exchange.receive_message(peer, content, now_s)
        elif message_type == PeerMessage.FORWARD_INBOUND:
            verdict = self._inbound.receive_forwarded_packet(peer, parse_radio_packet(content), now_s)
            if verdict is Verdict.UNLISTED and self.phase is Phase.CATCHING_UP:
                # The packet circulates until the restored whitelist can judge it, and so needs no queue.
                self._channel.send_message(peer, PeerMessage.RETURN_INBOUND, content, now_s)
                return Verdict.CHALLENGED
            return verdict
        elif message_type == PeerMessage.RETURN_INBOUND:
            return self._inbound.receive_returned_packet(parse_radio_packet(content), now_s)
        elif message_type == PeerMessage.FORWARD_OUTBOUND:
            packet = parse_radio_packet(content)
            self._inbound.retries.observe_outbound_packet(packet)
            self._outbound.receive_forwarded_packet(packet, now_s)
        else:
            self._receive_handheld_message(peer, message_type, content, now_s)
        return Verdict.ADMITTED

    def _receive_handheld_message(self, peer: int, message_type: int, content: bytes, now_s: float) -> None:
        """Handle a peer message whose content starts with a handheld's address."""
        address, content = content[:ADDRESS_BYTES], content[ADDRESS_BYTES:]
        handheld = self._channel.roster.find_member(address)
        if handheld is None:
            raise MalformedPacketError(f"peer message names {address.hex()}, which is not in the roster")
        entry = self.whitelist.get_local(address)
        if message_type == PeerMessage.ANNOUNCE:
            self._paths.receive_announce_copy(handheld, content)
        elif message_type == PeerMessage.ANNOUNCE_QUERY:
            self._paths.receive_announce_query(peer, handheld, now_s)
        elif entry is not None and message_type == PeerMessage.RECHECK:
            self._paths.request_probe(address, entry, now_s)
        elif entry is not None and message_type == PeerMessage.MOVED:
            self._attachments.receive_moved(peer, handheld, entry, content, now_s)
            self._paths.schedule_sweep(now_s)
        elif entry is not None and message_type == PeerMessage.PATH_OWNER:
            self._attachments.receive_path_owner(peer, handheld, entry, content, now_s)
            self._paths.schedule_sweep(now_s)
            if not entry.is_attached:
                # Only a survey probes such an entry, and the tunnel may have taken the path back since.
                self._channel.send_message(entry.peer, PeerMessage.RECHECK, address, now_s)
