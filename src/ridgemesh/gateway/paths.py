"""Keeps a hub path to every attached handheld, and spends airtime on it only as the last step.

    PROBE_DUE -> PROBE_SENT -> ANNOUNCE_DUE -> REPROBE_DUE -> REPROBE_SENT -> REQUEST_DUE

An answered probe leads from any state to CONFIRMED. Without one, the gateway replays the stored announce,
probes again, and only then asks the handheld for a new announce, which leads back to ANNOUNCE_DUE.
An announce that no gateway has sent yet waits in PUBLISH_DUE instead, for a slot of the `AnnouncePacer`,
unless `DeferredPublication` is enabled.
"""

import math
import struct
from collections.abc import Callable

from ridgemesh.backbone.pacing import AnnouncePacer
from ridgemesh.core.ports import RadioParameters
from ridgemesh.crypto.roster import Member
from ridgemesh.gateway.announce_store import AnnounceStore, StoredAnnounce
from ridgemesh.gateway.attachments import Attachments
from ridgemesh.gateway.entries import EntryKind, LocalEntry, PathState
from ridgemesh.gateway.peers import PeerChannel, PeerMessage
from ridgemesh.gateway.publication import DeferredPublication
from ridgemesh.gateway.whitelist import Whitelist
from ridgemesh.radio.payloads import AnnounceReply, AnnounceRequest, create_inbound_packet

# A stock client waits 18 + 6 * hops seconds for a proof, so this gives the radio 120 s.
ANNOUNCE_HOP_COUNT = 17
SWEEP_INTERVAL_S = 2.0  # Also the timeout of a probe.

_PEER_RESTART_DELAY_S = 8.0
_PROBES_PER_SWEEP_MAX = 100
_REPROBE_SWEEPS = 16  # How often a path that is missing, or owned by another gateway, is probed.
_BACKOFF_PERIODS = 7  # A period is 2 ** request_count sweeps: 28 s after the first request, then doubling.
_REQUEST_COUNT_MAX = 5
# The gap before an announce request, in airtimes of the reply's frame.
_REPLY_FRAME_BYTES = 80
_ACTIVE_REQUEST_GAP = 3
_IDLE_REQUEST_GAP = 5
_UNANSWERED_COUNT_MAX = 6
# A joining handheld announces without a request, but its ATTACH overtakes the announce in relays' queues.
_JOIN_HOLDOFF_S = 150.0
_IDLE_REQUEST_DELAY_S = 30.0  # Idle handhelds' announces would hit the messages that awaited a path.
_PENDING_WORK_MASK = LocalEntry(peer=0x1FFF, is_path_requested=True, path_state=0b111).encode()
_ANNOUNCE = struct.Struct(">I?64s")  # A `StoredAnnounce`.


class PathKeeper:
    # Assigned after construction. It takes the short address of a handheld that has just been announced.
    handle_new_path: Callable[[int, float], None]

    def __init__(
        self,
        whitelist: Whitelist,
        channel: PeerChannel,
        attachments: Attachments,
        store: AnnounceStore,
        pacer: AnnouncePacer,
        radio_parameters: RadioParameters,
    ) -> None:
        self.announce_count = 0
        self.request_count = 0
        self._whitelist = whitelist
        self._channel = channel
        self._attachments = attachments
        self._store = store
        self._pacer = pacer
        self._publication = DeferredPublication(whitelist, channel.roster, attachments, store)
        pacer.use_slot = self._publish_next_announce
        self._reply_airtime_s = radio_parameters.get_airtime_s(_REPLY_FRAME_BYTES)
        self._is_running = False
        self._is_full_check_due = False
        self._sweep_count = 0
        self._sweep_time_s = self._announce_time_s = self._recheck_time_s = math.inf
        self._requested_at_s = self._holdoff_end_s = self._idle_request_allowed_s = -math.inf
        self._unanswered_count = 0

    def start_sweeps(self, now_s: float) -> None:
        """Probe every attached handheld at the next sweep. The handhelds' tunnel must be open."""
        self._is_running = self._is_full_check_due = True
        self._publication.start_timer(now_s)
        self.schedule_sweep(now_s)

    def stop_sweeps(self) -> None:
        self._is_running = False
        self._sweep_time_s = self._announce_time_s = self._recheck_time_s = math.inf
        self._publication.timer_s = math.inf

    def schedule_sweep(self, now_s: float) -> None:
        if self._is_running:
            self._sweep_time_s = min(self._sweep_time_s, now_s + SWEEP_INTERVAL_S)

    def handle_peer_restart(self, now_s: float) -> None:
        """Probe every path after the peer has restored its tunnel, which may hold paths that it forgot."""
        if self._is_running:
            self._recheck_time_s = now_s + _PEER_RESTART_DELAY_S

    def request_probe(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        if entry.is_attached and entry.path_state == PathState.CONFIRMED:
            self._set_state(address, entry, PathState.PROBE_DUE, now_s)

    def schedule_route_removal(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        """Remove at the next sweep the route that the radio has just relearned to a handheld that moved.

        It would capture local traffic, and has ended the detach notices. An ATTACH may still confirm it.
        """
        entry.has_traffic = True
        self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
        self.schedule_sweep(now_s)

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
            self._unanswered_count //= 2
            if entry.has_traffic and not self._attachments.radio.is_scheduled:
                self._idle_request_allowed_s = now_s + _IDLE_REQUEST_DELAY_S
            if not entry.request_count and self._store.load_announce(handheld) is None:
                self._holdoff_end_s = now_s + _JOIN_HOLDOFF_S
            self._replicate_announce(handheld, announce, now_s)
            if not entry.request_count and self._publication.claim_announce(handheld):
                self._pacer.request_slot()
            else:
                self._set_state(handheld.address, entry, self._select_due_state(announce), now_s)

    def receive_announce_copy(self, handheld: Member, content: bytes) -> None:
        announce = StoredAnnounce(*_ANNOUNCE.unpack(content))
        if announce.to_announce(handheld).is_valid():
            self._store.save_announce(handheld, announce)

    def receive_announce_query(self, peer: int, handheld: Member, now_s: float) -> None:
        announce = self._store.load_announce(handheld)
        if announce is not None:
            self._send_announce_copy(peer, handheld, announce, now_s)

    def get_timer(self) -> float:
        return min(self._sweep_time_s, self._announce_time_s, self._recheck_time_s, self._publication.timer_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s >= self._recheck_time_s:
            self._recheck_time_s = math.inf
            self.start_sweeps(now_s)
        if now_s >= self._sweep_time_s:
            self._sweep_time_s = math.inf
            self._sweep_entries(now_s)
        if now_s >= self._announce_time_s:
            self._announce_time_s = math.inf
            self._send_next_announce(now_s)
        if now_s >= self._publication.timer_s:
            self._publication.handle_timer(now_s < self._holdoff_end_s, now_s)

    def _select_due_state(self, announce: StoredAnnounce) -> PathState:
        needs_slot = not (announce.is_published or self._publication.is_enabled)
        return PathState.PUBLISH_DUE if needs_slot else PathState.ANNOUNCE_DUE

    def _sweep_entries(self, now_s: float) -> None:
        self._sweep_count += 1
        is_full_check, self._is_full_check_due = self._is_full_check_due, False
        probe_count = 0
        candidates = []
        for address, entry in self._whitelist.iterate_locals(-1 if is_full_check else _PENDING_WORK_MASK):
            if entry.is_path_requested:
                self._schedule_announce(now_s)
            if entry.has_traffic and not entry.is_attached:
                self._remove_route(address, entry, now_s)
            if not entry.is_attached or not (entry.path_state or entry.peer or is_full_check):
                continue
            handheld = self._channel.roster.find_member(address)
            if handheld is None:
                continue  # Revoked since the entry was stored.
            if entry.backoff_periods and self._sweep_count % (1 << entry.request_count) == 0:
                entry.backoff_periods -= 1
            state = self._get_next_state(handheld, entry, is_full_check)
            if state in (PathState.PROBE_DUE, PathState.REPROBE_DUE) and probe_count < _PROBES_PER_SWEEP_MAX:
                probe_count += 1
                state = self._send_probe(handheld, entry, state, now_s)
            self._set_state(address, entry, state, now_s)
            if state == PathState.REQUEST_DUE and not entry.backoff_periods:
                candidates.append((handheld, entry))
        candidates.sort(key=lambda item: (not item[1].has_traffic, item[1].request_count))
        self._request_announces(candidates, now_s)

    def _remove_route(self, address: bytes, entry: LocalEntry, now_s: float) -> None:
        entry.has_traffic = False
        self._whitelist.update_entry(EntryKind.LOCAL, address, entry, now_s)
        if handheld := self._channel.roster.find_member(address):
            self._attachments.radio.remove_route(handheld.short_address, now_s)

    def _get_next_state(self, handheld: Member, entry: LocalEntry, is_full_check: bool) -> int:
        is_reprobe_due = is_full_check or (self._sweep_count + handheld.short_address) % _REPROBE_SWEEPS == 0
        match entry.path_state:
            case PathState.CONFIRMED | PathState.REQUEST_DUE if is_reprobe_due:
                return PathState.PROBE_DUE
            case PathState.PROBE_SENT if announce := self._store.load_announce(handheld):
                return self._select_due_state(announce)
            case PathState.PROBE_SENT | PathState.REPROBE_SENT:
                return PathState.REQUEST_DUE
        return entry.path_state

    def _send_probe(self, handheld: Member, entry: LocalEntry, state: int, now_s: float) -> PathState:
        self._attachments.send_probe(handheld.address, now_s)
        if state == PathState.REPROBE_DUE:
            return PathState.REPROBE_SENT
        if entry.path_state != PathState.REQUEST_DUE and self._store.load_announce(handheld) is None:
            for home in self._channel.list_home_gateways(handheld.address):
                self._channel.send_message(home, PeerMessage.ANNOUNCE_QUERY, handheld.address, now_s)
        return PathState.PROBE_SENT

    def _request_announces(self, candidates: list[tuple[Member, LocalEntry]], now_s: float) -> None:
        is_holdoff = now_s < self._holdoff_end_s
        for handheld, entry in candidates:
            # Unanswered requests indicate congestion, so each one slows the requests that are not urgent.
            is_urgent = entry.has_traffic and not is_holdoff
            gap = _ACTIVE_REQUEST_GAP if is_urgent else _IDLE_REQUEST_GAP * (1 + self._unanswered_count)
            due_s = self._requested_at_s + gap * self._reply_airtime_s
            is_busy = (
                is_holdoff or now_s < self._idle_request_allowed_s or self._attachments.is_radio_congested()
            )
            if now_s < due_s or (is_busy and not entry.has_traffic):
                return
            # A relay that has just failed over would take an identical request for a duplicate.
            index = self._channel.roster.get_gateway_index(self._channel.own_short_address)
            request = create_inbound_packet(handheld.short_address, AnnounceRequest(index % 256))
            if self._attachments.radio.send_packet(request, now_s):
                self.request_count += 1
                self._unanswered_count = min(self._unanswered_count + 1, _UNANSWERED_COUNT_MAX)
                self._requested_at_s = max(due_s, now_s - SWEEP_INTERVAL_S)
                entry.request_count = min(entry.request_count + 1, _REQUEST_COUNT_MAX)
                entry.backoff_periods = _BACKOFF_PERIODS
                self._whitelist.update_entry(EntryKind.LOCAL, handheld.address, entry, now_s)

    def _send_next_announce(self, now_s: float) -> None:
        candidates = [
            (entry.path_state != PathState.ANNOUNCE_DUE, not entry.has_traffic, address, entry)
            for address, entry in self._whitelist.iterate_locals(_PENDING_WORK_MASK)
            if entry.path_state == PathState.ANNOUNCE_DUE or entry.is_path_requested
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
                if is_due:
                    self.handle_new_path(handheld.short_address, now_s)
            entry.is_path_requested = False
            self._set_state(address, entry, PathState.REPROBE_DUE if is_due else entry.path_state, now_s)
        if candidates:
            self._schedule_announce(now_s)

    def _publish_next_announce(self, now_s: float) -> None:
        if (deferred := self._publication.pop_handheld()) and self._is_running:
            self._publish_announce(deferred, now_s)
            return
        candidates = [
            (handheld, entry)
            for address, entry in self._whitelist.iterate_locals(_PENDING_WORK_MASK)
            if entry.path_state == PathState.PUBLISH_DUE
            and (handheld := self._channel.roster.find_member(address))
        ]
        if not (candidates and self._is_running):
            return
        handheld, entry = max(candidates, key=lambda candidate: candidate[1].has_traffic)
        self._publish_announce(handheld, now_s)
        self._set_state(handheld.address, entry, PathState.REPROBE_DUE, now_s)
        if len(candidates) > 1:
            self._pacer.request_slot()

    def _publish_announce(self, handheld: Member, now_s: float) -> None:
        if announce := self._store.load_announce(handheld):
            self._send_announce(handheld, announce, False, now_s)
            self.handle_new_path(handheld.short_address, now_s)
            self._replicate_announce(handheld, announce._replace(is_published=True), now_s)

    def _send_announce(
        self, handheld: Member, announce: StoredAnnounce, is_path_response: bool, now_s: float
    ) -> None:
        # A hub does not rebroadcast a path response, so only a plain announce reaches other hubs.
        self.announce_count += 1
        packet = announce.to_announce(handheld).to_packet(ANNOUNCE_HOP_COUNT, is_path_response)
        self._channel.session.send_announce(packet, now_s)

    def _replicate_announce(self, handheld: Member, announce: StoredAnnounce, now_s: float) -> None:
        self._store.save_announce(handheld, announce)
        for home in self._channel.list_home_gateways(handheld.address):
            self._send_announce_copy(home, handheld, announce, now_s)

    def _send_announce_copy(
        self, peer: int, handheld: Member, announce: StoredAnnounce, now_s: float
    ) -> None:
        content = handheld.address + _ANNOUNCE.pack(*announce)
        self._channel.send_message(peer, PeerMessage.ANNOUNCE, content, now_s)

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
