"""Keeps a hub path to every attached handheld, and spends airtime on it only as the last step.

Only outsiders need these paths. A probe is a packet to the handheld's own address. The hub routes it to the
path's owner, so one packet finds that gateway however many there are.

    PROBE_DUE -> PROBE_SENT -> ANNOUNCE_DUE -> REPROBE_DUE -> REPROBE_SENT -> REQUEST_DUE

An answered probe leads from any state to CONFIRMED. Without one, the gateway replays the stored announce,
probes again, and only then asks the handheld for a new announce, which leads back to ANNOUNCE_DUE.
An announce that no gateway has sent yet waits in PUBLISH_DUE instead, for a slot of the `AnnouncePacer`,
unless `DeferredPublication` is enabled. Until a handheld's first announce, the one that was signed at its
provisioning serves as the stored one.
"""

import math
import struct
from collections.abc import Callable

from ridgemesh.backbone.member_channel import MessageType
from ridgemesh.backbone.member_codec import NONCE_BYTES, Stamp
from ridgemesh.backbone.pacing import AnnouncePacer
from ridgemesh.core.payloads import AnnounceReply, AnnounceRequest, create_inbound_packet
from ridgemesh.core.ports import RadioParameters
from ridgemesh.core.radio_packet import Packet, PacketKind
from ridgemesh.crypto.roster import Member
from ridgemesh.gateway.paths.announce_store import AnnounceStore, StoredAnnounce
from ridgemesh.gateway.paths.presigned_replacement import PresignedReplacement
from ridgemesh.gateway.paths.publication import DeferredPublication
from ridgemesh.gateway.peers.attachments import Attachments
from ridgemesh.gateway.peers.channel import PeerChannel
from ridgemesh.gateway.peers.messages import MEMBER_KINDS
from ridgemesh.gateway.whitelist.entries import EntryKind, LocalEntry, PathState
from ridgemesh.gateway.whitelist.handheld_cache import HandheldAttribute, HandheldCache
from ridgemesh.gateway.whitelist.tables import LOCAL_REFRESH_TICKS, Whitelist

# A stock client waits 18 + 6 * hops seconds for a proof, so this gives the radio 120 s.
ANNOUNCE_HOP_COUNT = 17
SWEEP_INTERVAL_S = 2.0  # Also the timeout of a probe.
REQUEST_INTERVAL_S = 10.0
# A handheld sends its first announce unasked, at low priority. An idle one has this long after the
# gateway's boot, and after its own first packet, before it is asked.
IDLE_HOLDOFF_S = 900.0
# So few handhelds without a path are no mass power-on. Every copy of their announces may have been lost.
SHORT_HOLDOFF_S = 45.0
_SHORT_HOLDOFF_COUNT_MAX = 4
_PRESIGNED_HOLDOFF_S = 20.0  # On a quiet channel, the handheld's own announce arrives within this time.

_PROBES_PER_SWEEP_MAX = 100
_REPROBE_SWEEPS = 16  # How often a path that is missing, or owned by another gateway, is probed.
_REQUEST_BACKOFF_S = 30.0  # It doubles with each unanswered request.
_REQUEST_COUNT_MAX = 7
_PRIORITY_BURST_COUNT = 3  # Handhelds that path requests from the backbone may prioritize at once.
# Added between requests that no outsider awaits: where all gateways share a channel, and after a long route.
_DENSE_REQUEST_DELAY_S = 240.0
_REQUEST_DELAY_PER_HOP_S = 20.0
_SHORT_ROUTE_HOP_COUNT = 3
_BUSY_REQUEST_DELAY_S = 1000.0  # Also added, times the square of the channel's busy share.
_PENDING_WORK_MASK = LocalEntry(peer=0x1FFF, is_path_requested=True, path_state=0b111).encode()
_PATH_OWNER = struct.Struct(f">{NONCE_BYTES}sHB")  # the probe's nonce, serving gateway, lifetime
_ANNOUNCE = struct.Struct(">I?64s")  # A `StoredAnnounce`.
_BOOT_FLAG = b"\1"  # Follows the copy of an announce that the handheld sent unasked, as it does at each boot.


def _is_urgent(entry: LocalEntry) -> bool:
    """Return whether an outsider is likely to need the path."""
    return bool(entry.needs_path or entry.has_outsider_contact)


class PathStateMachine:
    def __init__(
        self,
        whitelist: Whitelist,
        channel: PeerChannel,
        attachments: Attachments,
        store: AnnounceStore,
        pacer: AnnouncePacer,
        cache: HandheldCache,
        radio_parameters: RadioParameters,
        record_restart: Callable[[int, int, float], None],
        now_s: float,
    ) -> None:
        self.announce_count = 0
        self.request_count = 0
        self._whitelist = whitelist
        self._channel = channel
        self._attachments = attachments
        self._store = store
        self._pacer = pacer
        self._publication = DeferredPublication(whitelist, channel.roster, attachments, store)
        self._replacement = PresignedReplacement(whitelist, store, attachments.radio, radio_parameters)
        self._cache = cache
        self._record_restart = record_restart
        self._is_running = False
        self._is_full_check_due = False
        self._sweep_count = 0
        self._sweep_time_s = self._announce_time_s = math.inf
        self._request_allowed_s = now_s
        self._idle_delay_s = 0.0  # From then until a request that no outsider awaits.
        self._priority_refill_s = now_s  # When all of `_PRIORITY_BURST_COUNT` is available again.
        self._booted_at_s = now_s
        self._holdoff_s = IDLE_HOLDOFF_S

    def start_sweeps(self, now_s: float) -> None:
        """Probe every attached handheld at the next sweep. The handhelds' tunnel must be open."""
        self._is_running = self._is_full_check_due = True
        self._publication.start_timer(self._channel.own_short_address, now_s)
        if not self._publication.is_enabled:  # That has its own requests.
            self._replacement.start_timer(max(now_s, self._booted_at_s + IDLE_HOLDOFF_S))
        self.schedule_sweep(now_s)

    def stop_sweeps(self, now_s: float) -> None:
        self._is_running = False
        self._sweep_time_s = self._announce_time_s = math.inf
        self._publication.stop_timer()
        self._replacement.stop_timer()
        for address, entry in self._whitelist.iterate_locals(LocalEntry(has_reverse_path=True).encode()):
            self.remove_reverse_path(address, entry, now_s)

    def schedule_sweep(self, now_s: float) -> None:
        if self._is_running:
            self._sweep_time_s = min(self._sweep_time_s, now_s + SWEEP_INTERVAL_S)

    def handle_peer_restart(self, now_s: float) -> None:
        """Probe every path after the peer has restored its tunnel, which may hold paths that it forgot."""
        if self._is_running:
            self.start_sweeps(now_s)

    def observe_packet(
        self,
        handheld: Member,
        packet: Packet,
        previous_entry: LocalEntry | None,
        entry: LocalEntry,
        now_s: float,
    ) -> None:
        """Handle a radio `packet` from `handheld`.

        Traffic does not test a confirmed path, because the probe would show the hub whose packet it has.
        """
        is_claim = previous_entry is None or not previous_entry.is_attached
        if not is_claim and packet.kind in MEMBER_KINDS:
            return
        if previous_entry is None:
            self._cache.set_time(HandheldAttribute.ANNOUNCE_REQUEST, handheld.short_address, now_s)
        if (
            packet.kind != PacketKind.GATEWAY_CONTROL
        ):  # A hub may ignore every announce, so that backoff continues.
            entry.request_count = min(entry.request_count, 1)
        is_confirmed = previous_entry is not None and entry.path_state == PathState.CONFIRMED
        is_probe_due = is_claim and (packet.kind == PacketKind.ATTACH or not is_confirmed)
        self._set_state(
            handheld.address, entry, PathState.PROBE_DUE if is_probe_due else entry.path_state, now_s
        )

    def prioritize_path(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        """Note that the handheld is about to write to an outsider, who verifies it with its announce."""
        handheld = self._channel.roster.find_member(address)
        announce = handheld and self._store.load_announce(handheld)
        if entry.path_state == PathState.CONFIRMED and announce and announce.is_presigned:
            entry.path_state = PathState.REQUEST_DUE  # Its own announce may have a call sign.
            self.schedule_sweep(now_s)
        entry.needs_path = entry.path_state != PathState.CONFIRMED
        self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)

    def prioritize_requested_path(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        """Anyone can request a path, so after a burst this keeps the interval of idle handhelds' requests."""
        if entry.path_state != PathState.PUBLISH_DUE:  # That step costs no airtime.
            interval_s = REQUEST_INTERVAL_S + self._idle_delay_s
            refill_s = max(self._priority_refill_s, now_s) + interval_s
            if refill_s > now_s + _PRIORITY_BURST_COUNT * interval_s:
                return
            self._priority_refill_s = refill_s
        self.prioritize_path(address, entry, now_s)

    def record_reverse_path(self, address: bytes, now_s: float) -> None:
        """Become the one gateway that sends the handheld's proofs: another would consume the hub's entry.

        Nothing acknowledges the message to the peers, so each admitted packet repeats it.
        """
        channel, entry = self._channel, self._whitelist.get_local(address)
        if entry and (handheld := channel.roster.find_member(address)):
            if not entry.has_reverse_path:
                entry.has_reverse_path = True
                self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
            self._send_message(channel.list_peers(), MessageType.PATH_TAKEN, handheld, b"", now_s)

    def remove_reverse_path(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        if entry.has_reverse_path:
            entry.has_reverse_path = False
            self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)

    def receive_probe(self, address: bytes, entry: LocalEntry, probe: Stamp, now_s: float) -> None:
        """Answer a probe. It needs no replay window, because the prober checks its nonce in the answer."""
        channel, handheld = self._channel, self._channel.roster.find_member(address)
        if probe.origin == channel.own_short_address:
            if entry.is_attached and channel.is_nonce_fresh(probe.nonce, now_s):
                self._confirm_path(address, entry, 0, now_s)
        elif (
            handheld
            and channel.is_gateway(probe.origin)
            and channel.acquire_work(address + probe.nonce, now_s)
        ):
            server = channel.own_short_address if entry.is_attached else entry.peer
            content = _PATH_OWNER.pack(probe.nonce, server, entry.lifetime_ticks)
            self._send_message([probe.origin], MessageType.PATH_OWNER, handheld, content, now_s)

    def receive_path_owner(
        self, owner: int, handheld: Member, entry: LocalEntry, content: bytes, now_s: float
    ) -> None:
        nonce, server, owner_lifetime_ticks = _PATH_OWNER.unpack(content)
        if not (entry.is_attached and self._channel.is_nonce_fresh(nonce, now_s)):
            return
        is_lease_short = entry.lifetime_ticks - owner_lifetime_ticks >= LOCAL_REFRESH_TICKS
        if is_lease_short or server != self._channel.own_short_address:
            self._attachments.renew_lease(owner, server, handheld.short_address, entry, now_s)
        if entry.has_outsider_contact:  # The owner may have missed every earlier report.
            self._attachments.send_outsider_contact([owner], handheld.short_address, now_s)
        self._confirm_path(handheld.address, entry, owner, now_s)

    def receive_path_request(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        """Have the stored announce sent when no other is due. Repeated requests share one answer."""
        if not entry.is_path_requested:
            entry.is_path_requested = True
            self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
            self._schedule_announce(now_s)

    def receive_announce_reply(
        self, handheld: Member, entry: LocalEntry, reply: AnnounceReply, now_s: float
    ) -> None:
        announce = StoredAnnounce(reply.emitted_s, False, reply.signature)
        if announce.to_announce(handheld).is_valid():
            if not entry.request_count:
                self._check_boot_announce(handheld, announce, reply.instance_id, now_s)
            suffix = b"" if entry.request_count else _BOOT_FLAG + reply.instance_id
            is_unneeded = entry.path_state == PathState.CONFIRMED and not entry.request_count
            is_redundant = is_unneeded and self._is_announce_redundant(handheld, announce)
            self._replicate_announce(handheld, announce, now_s, suffix)
            if not entry.request_count and self._publication.claim_announce(handheld):
                self._pacer.request_slot()
            elif not is_redundant:
                self._set_state(handheld.address, entry, self._select_due_state(announce), now_s)

    def _is_announce_redundant(self, handheld: Member, announce: StoredAnnounce) -> bool:
        """Return whether `announce` has no call sign, and follows a published presigned one."""
        stored = self._store.load_announce(handheld)
        is_presigned_public = stored is not None and stored.is_presigned and stored.is_published
        return is_presigned_public and not announce.to_announce(handheld).app_data

    def receive_announce_copy(
        self, handheld: Member, entry: LocalEntry | None, content: bytes, now_s: float
    ) -> None:
        announce = StoredAnnounce(*_ANNOUNCE.unpack_from(content))
        stored = self._store.load_announce(handheld)
        if (suffix := content[_ANNOUNCE.size :]).startswith(_BOOT_FLAG):
            self._check_boot_announce(handheld, announce, suffix.removeprefix(_BOOT_FLAG), now_s)
        if (stored is None or stored < announce) and announce.to_announce(handheld).is_valid():
            self._store.save_announce(handheld, announce)
            if entry and entry.path_state in (PathState.REQUEST_DUE, PathState.PUBLISH_DUE):
                self._set_state(handheld.address, entry, PathState.PROBE_DUE, now_s)

    def receive_announce_query(self, peer: int, handheld: Member, now_s: float) -> None:
        announce = self._store.load_announce(handheld)
        if announce is not None:
            self._send_message([peer], MessageType.ANNOUNCE, handheld, _ANNOUNCE.pack(*announce), now_s)

    def get_timer(self) -> float:
        return min(
            self._sweep_time_s, self._announce_time_s, self._publication.timer_s, self._replacement.timer_s
        )

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._sweep_time_s:
            self._sweep_time_s = math.inf
            self._sweep_entries(now_s)
        if now_s >= self._announce_time_s:
            self._announce_time_s = math.inf
            self._send_next_announce(now_s)
        if now_s >= self._publication.timer_s:
            self._publication.handle_timer(now_s < self._booted_at_s + IDLE_HOLDOFF_S, now_s)
        if now_s >= self._replacement.timer_s:
            selection = self._replacement.select_handheld(
                self._channel.roster, self._get_request_age_s, now_s
            )
            if selection and now_s >= self._request_allowed_s + self._idle_delay_s:
                self._request_announce(*selection, now_s)

    def _confirm_path(self, address: bytes, entry: LocalEntry, owner: int, now_s: float) -> None:
        entry.peer, entry.needs_path, entry.request_count = owner, False, 0
        self._set_state(address, entry, PathState.CONFIRMED, now_s)

    def _select_due_state(self, announce: StoredAnnounce) -> PathState:
        needs_slot = not (announce.is_published or self._publication.is_enabled)
        return PathState.PUBLISH_DUE if needs_slot else PathState.ANNOUNCE_DUE

    def _is_reprobe_sweep(self, address: bytes) -> bool:
        return (self._sweep_count + address[0]) % _REPROBE_SWEEPS == 0

    def count_unconfirmed_paths(self) -> int:
        """A path at a peer stays confirmed until its periodic probe has timed out."""
        return sum(
            entry.path_state != PathState.PROBE_SENT
            or not (entry.peer and not entry.request_count and self._is_reprobe_sweep(address))
            for address, entry in self._whitelist.iterate_locals(_PENDING_WORK_MASK)
            if entry.is_attached and entry.path_state != PathState.CONFIRMED
        )

    def _sweep_entries(self, now_s: float) -> None:
        self._sweep_count += 1
        is_full_check, self._is_full_check_due = self._is_full_check_due, False
        probe_count = pathless_count = 0
        candidates = []
        for address, entry in self._whitelist.iterate_locals(-1 if is_full_check else _PENDING_WORK_MASK):
            if entry.is_path_requested:
                self._schedule_announce(now_s)
            if not entry.is_attached or not (entry.path_state or entry.peer or is_full_check):
                continue
            self.schedule_sweep(now_s)
            pathless_count += entry.path_state != PathState.CONFIRMED
            is_reprobe_due = is_full_check or self._is_reprobe_sweep(address)
            if not is_reprobe_due and self._is_waiting(entry, now_s):
                continue  # This saves the roster lookup.
            handheld = self._channel.roster.find_member(address)
            if handheld is None:
                continue  # Revoked since the entry was stored.
            is_unanswered = entry.path_state == PathState.PROBE_SENT
            if is_unanswered and self._get_request_age_s(handheld, now_s) >= _PRESIGNED_HOLDOFF_S:
                self._store.save_presigned_announce(handheld)
            state = self._get_next_state(handheld, entry, is_reprobe_due)
            if state in (PathState.PROBE_DUE, PathState.REPROBE_DUE) and probe_count < _PROBES_PER_SWEEP_MAX:
                probe_count += 1
                state = self._send_probe(handheld, entry, state, is_full_check, now_s)
            if state != entry.path_state or is_full_check:
                self._set_state(address, entry, state, now_s)
            if state == PathState.REQUEST_DUE and self._is_request_due(handheld, entry, now_s):
                candidates.append((handheld, entry))
        self._holdoff_s = SHORT_HOLDOFF_S
        if not 0 < pathless_count <= _SHORT_HOLDOFF_COUNT_MAX:
            self._holdoff_s = IDLE_HOLDOFF_S
        if candidates:
            self._request_announce(
                *min(candidates, key=lambda item: (not _is_urgent(item[1]), item[1].request_count)), now_s
            )

    def _get_next_state(self, handheld: Member, entry: LocalEntry, is_reprobe_due: bool) -> int:
        match entry.path_state:
            case PathState.CONFIRMED | PathState.REQUEST_DUE if is_reprobe_due:
                return PathState.PROBE_DUE
            case PathState.PROBE_SENT if announce := self._store.load_announce(handheld):
                return self._select_due_state(announce)
            case PathState.PROBE_SENT | PathState.REPROBE_SENT:
                return PathState.REQUEST_DUE
        return entry.path_state

    def _send_probe(
        self, handheld: Member, entry: LocalEntry, state: int, is_full_check: bool, now_s: float
    ) -> PathState:
        self._channel.send_probe(handheld.address, now_s)
        if state == PathState.REPROBE_DUE:
            return PathState.REPROBE_SENT
        # The answer to a request may have reached another gateway.
        has_queried_peers = entry.path_state == PathState.REQUEST_DUE and not is_full_check
        if entry.request_count or not (has_queried_peers or self._store.load_announce(handheld)):
            peers = {
                *self._channel.list_home_gateways(handheld.address),
                *self._channel.list_adjacent_gateways(),
            }
            self._send_message(sorted(peers), MessageType.ANNOUNCE_QUERY, handheld, b"", now_s)
        return PathState.PROBE_SENT

    def _is_waiting(self, entry: LocalEntry, now_s: float) -> bool:
        """Return whether `entry` has no next step but its periodic probe."""
        if entry.path_state != PathState.REQUEST_DUE:
            return entry.path_state == PathState.CONFIRMED
        is_held_off = now_s < self._booted_at_s + self._holdoff_s and not _is_urgent(entry)
        return now_s < self._request_allowed_s + self._idle_delay_s * (not _is_urgent(entry)) or is_held_off

    def _is_request_due(self, handheld: Member, entry: LocalEntry, now_s: float) -> bool:
        if self._is_waiting(entry, now_s):
            return False
        age_s = self._get_request_age_s(handheld, now_s)
        if entry.request_count and age_s < _REQUEST_BACKOFF_S * 2 ** (entry.request_count - 1):
            return False
        return _is_urgent(entry) or not (age_s < self._holdoff_s or self._attachments.is_radio_congested())

    def _get_request_age_s(self, handheld: Member, now_s: float) -> float:
        """Return the time since the last request for its announce, or else since its first packet."""
        attribute = HandheldAttribute.ANNOUNCE_REQUEST
        return self._cache.get_age_s(attribute, handheld.short_address, now_s, math.inf)

    def _request_announce(self, handheld: Member, entry: LocalEntry, now_s: float) -> None:
        # A relay that has just failed over would take an identical request for a duplicate.
        index = self._channel.roster.get_gateway_index(self._channel.own_short_address)
        request = create_inbound_packet(handheld.short_address, AnnounceRequest(index % 256))
        radio = self._attachments.radio
        if radio.send_packet(request, now_s):
            hop_count = len(radio.list_route(handheld.short_address)) - 1
            self._idle_delay_s = _REQUEST_DELAY_PER_HOP_S * max(hop_count - _SHORT_ROUTE_HOP_COUNT, 0)
            self._idle_delay_s += _DENSE_REQUEST_DELAY_S * radio.is_dense
            self._idle_delay_s += _BUSY_REQUEST_DELAY_S * radio.busy_share**2
            self.request_count += 1
            self._request_allowed_s = now_s + REQUEST_INTERVAL_S
        # A refused request counts too, so that a handheld without a route does not block the others.
        entry.request_count = min(entry.request_count + 1, _REQUEST_COUNT_MAX)
        self._cache.set_time(HandheldAttribute.ANNOUNCE_REQUEST, handheld.short_address, now_s)
        self._whitelist.update_entry(EntryKind.LOCAL, handheld.address, entry, now_s)

    def _send_next_announce(self, now_s: float) -> None:
        candidates = [
            (entry.path_state != PathState.ANNOUNCE_DUE, not _is_urgent(entry), address, entry)
            for address, entry in self._whitelist.iterate_locals(_PENDING_WORK_MASK)
            if (entry.is_attached and entry.path_state == PathState.ANNOUNCE_DUE) or entry.is_path_requested
        ]
        if candidates and now_s >= self._channel.session.next_announce_s:
            priority = min(candidates)[:2]
            candidates = [candidate for candidate in candidates if candidate[:2] == priority]
            # Rotation keeps a flood of path requests for one address from starving the others.
            _, _, address, entry = candidates[self.announce_count % len(candidates)]
            handheld = self._channel.roster.find_member(address)
            announce = self._store.load_announce(handheld) if handheld else None
            is_due = entry.path_state == PathState.ANNOUNCE_DUE
            # A hub would ignore the publication of an announce that it first got as a path response.
            if handheld and announce and (is_due or announce.is_published or not entry.path_state):
                is_deferred = self._publication.is_enabled and not announce.is_published
                self._send_announce(handheld, announce, is_deferred or not is_due, now_s)
                self._publication.record_sent_announce(handheld)
            entry.is_path_requested = False
            self._set_state(address, entry, PathState.REPROBE_DUE if is_due else entry.path_state, now_s)
        if candidates:
            self._schedule_announce(now_s)

    def publish_next_announce(self, now_s: float) -> None:
        if (deferred := self._publication.pop_handheld()) and self._is_running:
            self._publish_announce(deferred, now_s)
            return
        candidates = [
            (handheld, entry)
            for address, entry in self._whitelist.iterate_locals(_PENDING_WORK_MASK)
            if entry.is_attached
            and entry.path_state == PathState.PUBLISH_DUE
            and (handheld := self._channel.roster.find_member(address))
        ]
        if not (candidates and self._is_running):
            return
        handheld, entry = max(candidates, key=lambda candidate: _is_urgent(candidate[1]))
        self._publish_announce(handheld, now_s)
        self._set_state(handheld.address, entry, PathState.REPROBE_DUE, now_s)
        if len(candidates) > 1:
            self._pacer.request_slot()

    def _publish_announce(self, handheld: Member, now_s: float) -> None:
        if announce := self._store.load_announce(handheld):
            self._send_announce(handheld, announce, False, now_s)
            self._replicate_announce(handheld, announce._replace(is_published=True), now_s)

    def _send_announce(
        self, handheld: Member, announce: StoredAnnounce, is_path_response: bool, now_s: float
    ) -> None:
        # A hub does not rebroadcast a path response, so only a plain announce reaches other hubs.
        self.announce_count += 1
        packet = announce.to_announce(handheld).to_packet(ANNOUNCE_HOP_COUNT, is_path_response)
        self._channel.session.send_announce(packet, now_s)

    def _check_boot_announce(
        self, handheld: Member, announce: StoredAnnounce, instance_id: bytes, now_s: float
    ) -> None:
        """Only a boot's first announce has an `instance_id`. Retries and second routes can duplicate it."""
        address, instance = handheld.short_address, int.from_bytes(instance_id)
        if not instance_id or self._cache.get_value(HandheldAttribute.INSTANCE, address) == instance:
            return
        self._cache.set_value(HandheldAttribute.INSTANCE, address, instance)
        stored = self._store.load_announce(handheld)
        if stored and not stored.is_presigned:  # A presigned announce implies no earlier boot.
            # Another copy of the device may have signed the same announce.
            is_same = stored.emission_time_s == announce.emission_time_s
            self._record_restart(address, instance if is_same else announce.emission_time_s, now_s)

    def _replicate_announce(
        self, handheld: Member, announce: StoredAnnounce, now_s: float, suffix: bytes = b""
    ) -> None:
        self._store.save_announce(handheld, announce)
        home_gateways = self._channel.list_home_gateways(handheld.address)
        content = _ANNOUNCE.pack(*announce) + suffix
        self._send_message(home_gateways, MessageType.ANNOUNCE, handheld, content, now_s)

    def _send_message(
        self, peers: list[int], message_type: MessageType, handheld: Member, content: bytes, now_s: float
    ) -> None:
        self._channel.send_to_members(
            peers, message_type, handheld.short_address.to_bytes(2) + content, now_s
        )

    def _set_state(self, address: bytes, entry: LocalEntry, state: int, now_s: float) -> None:
        entry.path_state = state
        self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
        if state == PathState.ANNOUNCE_DUE:
            self._schedule_announce(now_s)
        elif state == PathState.PUBLISH_DUE:
            self._pacer.request_slot()
        if state != PathState.CONFIRMED or entry.peer:
            self.schedule_sweep(now_s)

    def _schedule_announce(self, now_s: float) -> None:
        if self._is_running:
            self._announce_time_s = max(now_s, self._channel.session.next_announce_s)
