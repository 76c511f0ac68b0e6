"""When a coordinator announces its log, and whether its picture is current.

A coordinator announces its log to all others at a random time after a change, and at intervals. It omits an
announcement if another coordinator has announced the same log, so the traffic grows with the number of
coordinators and not with its square. Among hundreds of busy coordinators two logs are seldom equal, so an
announcement that only repeats others' entries waits longer. journal/incident-log.md has the alternatives.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping
from typing import Any

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.incident.commits import CommitTracker
from ridgemesh.incident.leases import CLOCK_TOLERANCE_S, Leases, get_outbox_lease_id
from ridgemesh.incident.messages import (
    DATA_BYTES_MAX,
    Announcement,
    BatchFragment,
    BatchOffer,
    BatchRequest,
    CommitFragment,
    CommitReply,
    CommitRequest,
    IncidentMessage,
    LeaseClaim,
    LeaseClock,
    encode_message,
    parse_message,
)
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.replica_state import ErrorRecorder, ReplicaState
from ridgemesh.incident.transfer import DIGEST_DISTANCES, BatchFetcher, BatchServer
from ridgemesh.messaging.store.log_rows import PEER_ROUND_TRIP_COUNTER, save_peer_round_trip

REPLY_TIMEOUT_S = 2.5  # Proofs wait this long for a first reply. A later reply resumes the join.
HEARTBEAT_INTERVAL_S = 30.0
PEER_TIMEOUT_S = 3 * HEARTBEAT_INTERVAL_S

_UPLINK_TIMEOUT_S = 5.0  # After a start.
_JOIN_TIMEOUT_S = 120.0  # Proofs must resume even if the transfers never end.
_CHANGE_DELAY_RANGE_S = (0.05, 1.0)
_OFFER_DELAY_FACTOR = 0.1  # No peer can announce these entries first, and they already fill a packet.
_PROMPT_REPETITION_PEER_COUNT_MAX = 20  # With more, the delay grows with the square, as the traffic would.
_ANNOUNCED_BYTES_MAX = DATA_BYTES_MAX - 9  # Leaves room for a second digest.
_RECENT_BODY_COUNT = 16  # One announcement of the shortest entries.
_LAG_S_MAX = 2.0  # A current log stays so while it fetches the latest change.
# After a storage failure. A full disk fails again within this time, at a fetch or at the clock's checkpoint.
_LEASE_HOLD_DOWN_S = 90.0
_SAVE_HOLD_DOWN_S = 5.0
_PAUSE_S_MIN = 10.0  # A timer that is this late means that the process was stopped.
# A first reply takes up to this many times as long as the registration at the hub, which is a round trip.
# The request, the reply and a challenge of each take six, and the seventh is a margin.
_REPLY_ROUND_TRIP_COUNT = 7
_SLOW_REPLY_TIMEOUT_S_MAX = 45.0
# The slowest peer's round trip is stored for the next join, whose first reply takes three, and a margin.
_PEER_ROUND_TRIP_COUNT = 4
_FIRST_REPLY_TIME_S_MAX = 32.0  # With a round trip of 10 s.
_FIRST_REPLY_WAIT_S_MAX = 2 * _FIRST_REPLY_TIME_S_MAX  # In all, while the uplink keeps reconnecting.


class Replica:
    """`send_datagram(short_address, content, now_s)` encrypts for one coordinator that is not revoked."""

    def __init__(
        self,
        messenger: IncidentMessenger,
        send_datagram: Callable[[int, bytes, float], None],
        is_uplink_congested: Callable[[], bool],
        is_uplink_registering: Callable[[], bool],
        now_s: float,
    ) -> None:
        context = messenger.context
        assert messenger.log is not None and context.roster is not None
        self.leases = Leases(context.short_address, self._send_to_peers, context.get_utc_s)
        self.merge_entries = messenger.merge_entries
        self._context = context
        self._roster = context.roster
        self._log = messenger.log
        self._shared_outbox = messenger.get_shared_outbox()
        self._send_datagram = send_datagram
        self._is_uplink_registering = is_uplink_registering
        self._server = BatchServer(self._log, self._send_message, is_uplink_congested)
        self._fetcher = BatchFetcher(self._log, self._send_message, self.merge_entries)
        self.commits = CommitTracker(self._log, self._send_message, self._list_peers, self._is_awaiting_peers)
        self._failure_count, self._failed_at_s = 0, -math.inf  # Of the store.
        self._active_at_s = now_s
        self._rejoin_at_s = math.inf  # Finite after a pause, while datagrams may be hours old.
        self._read_until_s = -math.inf  # After a shorter pause, in which an outcome may have arrived.
        self._announced = self._log.read_head()  # The last head that any coordinator announced.
        self._change_count = self._log.change_count
        self._log_checked_at_s = now_s
        self._submitted_bytes = self._log.submitted_bytes  # At the last own announcement.
        self._awaited_digest: int | None = None  # The last announced head that this log lacked.
        # Saved entries, which concurrent announcements repeat.
        self._recent_bodies: deque[bytes] = deque(maxlen=_RECENT_BODY_COUNT)
        self._announce_at_s = math.inf
        self._errors = ErrorRecorder()
        self._ready_at_s = self._first_reply_deadline_s = self._first_reply_limit_s = -math.inf
        self._heard_peers: set[int] = set()  # Since the last registration.
        self._connected_at_s = self._slow_reply_deadline_s = now_s
        self._stored_round_trip_s = context.store.get_counter(PEER_ROUND_TRIP_COUNTER)
        self._start_join(_UPLINK_TIMEOUT_S, now_s)

    def _start_join(self, reply_timeout_s: float, now_s: float) -> None:
        self._awaited_peers = set(self._list_peers())
        self._is_joining = bool(self._awaited_peers)
        self._shared_outbox.record_handover(now_s)
        # The last message about a peer's log, and the last one after which nothing was left to fetch.
        self._heard_at_s = self._confirmed_at_s = -math.inf
        self._reply_deadline_s, self._join_deadline_s = now_s + reply_timeout_s, now_s + _JOIN_TIMEOUT_S

    @property
    def is_catching_up(self) -> bool:
        return self._is_joining or self._fetcher.has_backlog

    @property
    def is_isolated(self) -> bool:
        """Whether this node has no uplink, while other coordinators may have one."""
        return not self._context.network.has_uplink and bool(self._list_peers())

    @property
    def is_joining(self) -> bool:
        """Whether the first exchange since the uplink became ready is still in progress."""
        return self._is_joining

    def is_log_incomplete(self, now_s: float) -> bool:
        """Return whether a peer's entries are being fetched, or its first reply is still expected."""
        return self.is_catching_up or self._is_reply_expected(now_s)

    def acquire_lease(
        self,
        lease_id: bytes,
        now_s: float,
        is_working: bool = True,
        clocks_s: Mapping[float, float] | None = None,
    ) -> bool:
        """See `Leases.acquire_lease`. A node that cannot save lacks entries, so it is not working."""
        is_working &= not self._has_storage_failed(_LEASE_HOLD_DOWN_S, now_s)
        return self.leases.acquire_lease(lease_id, now_s, is_working, clocks_s)

    def acquire_outbox_lease(self, author: bytes, clocks_s: Mapping[float, float], now_s: float) -> bool:
        """Return whether this coordinator sends the shared messages of `author` now."""
        if self._roster.find_record(author) is None or self._is_joining or self._is_reply_expected(now_s):
            return False
        return self.acquire_lease(self._get_lease_id(author), now_s, clocks_s=clocks_s)

    def get_author_time_s(self, author: bytes, created_at_s: float, now_s: float) -> float | None:
        """See `Leases.get_lease_time_s`."""
        return self.leases.get_lease_time_s(self._get_lease_id(author), created_at_s, now_s)

    def get_outcome_delay_s(self, author: bytes, now_s: float) -> float:
        """Return how long after its expiry a message of `author` can still get a timely proof from a peer."""
        self._detect_pause(now_s)
        if self._is_joining or self._rejoin_at_s < math.inf:
            return math.inf
        has_uplink = self._context.network.has_uplink
        if self._is_first_reply_possible(now_s) if has_uplink else self._is_reply_expected(now_s):
            return math.inf
        is_leased_to_peer = self.leases.is_leased_to_peer(lease_id := self._get_lease_id(author), now_s)
        if self._fetcher.is_idle and not (is_leased_to_peer or self.commits.online_peers):
            return 0.0
        if now_s < self._read_until_s:
            return math.inf
        # A fetch matters only if it was announced by the time of that proof's announcement.
        delay_s = self._fetcher.measure_lag_s(now_s)
        delay_s += max(_LAG_S_MAX, _CHANGE_DELAY_RANGE_S[1] + self.commits.get_round_trip_s())
        if is_leased_to_peer:
            return delay_s + min(self.leases.get_clock_lead_s(lease_id), CLOCK_TOLERANCE_S)
        is_author = author == self._context.identity.address  # A peer's copy can expire later than its own.
        return delay_s + (CLOCK_TOLERANCE_S if is_author else 0)

    def handle_uplink_connected(self, now_s: float) -> None:
        self._connected_at_s = now_s
        if self._is_joining:
            self._slow_reply_deadline_s = now_s + _SLOW_REPLY_TIMEOUT_S_MAX

    def handle_uplink_ready(self, now_s: float) -> None:
        if now_s >= self._ready_at_s + _FIRST_REPLY_WAIT_S_MAX:  # The uplink has not just reconnected.
            self._first_reply_limit_s = now_s + _FIRST_REPLY_WAIT_S_MAX
        self._ready_at_s = now_s
        self._heard_peers.clear()
        self._first_reply_deadline_s = min(now_s + _FIRST_REPLY_TIME_S_MAX, self._first_reply_limit_s)
        timeout_s = _REPLY_ROUND_TRIP_COUNT * (now_s - self._connected_at_s)
        if self._stored_round_trip_s:
            timeout_s = max(timeout_s, _PEER_ROUND_TRIP_COUNT * (self._stored_round_trip_s + 0.5))
        self._slow_reply_deadline_s = now_s + min(timeout_s, _SLOW_REPLY_TIMEOUT_S_MAX)
        self._request_replies(now_s)
        self.commits.start_discovery_timeouts(now_s)

    def _request_replies(self, now_s: float) -> None:
        self._start_join(REPLY_TIMEOUT_S + min(self._fetcher.round_trips_s.values(), default=0), now_s)
        self._announce_at_s = min(self._announce_at_s, now_s + self._draw_heartbeat_delay_s())
        with self._errors:
            self._send_to_peers(self._create_announcement(requests_reply=True), now_s)

    def receive_datagram(self, sender: Member, content: bytes, now_s: float) -> None:
        if sender.role is not Role.COORDINATOR:
            return
        peer, has_own_change = sender.short_address, self._change_count != self._log.change_count
        self._detect_pause(now_s)
        self._heard_peers.add(peer)
        self.commits.record_peer(peer, now_s)
        with self._errors:
            match message := parse_message(content):
                case Announcement(digests=[_, *_]):
                    self._receive_announcement(peer, message, now_s)
                case BatchRequest():
                    self._server.answer_request(peer, message, now_s)
                case BatchOffer():
                    self._fetcher.receive_offer(peer, message, now_s)
                case BatchFragment():
                    self._fetcher.receive_fragment(peer, message, now_s)
                    self._heard_at_s = now_s
                    if self._log.read_head().digest == self._awaited_digest:
                        self._omit_announcement(now_s)
                case LeaseClaim() | LeaseClock():
                    self._receive_lease_message(peer, message, now_s)
                case CommitRequest():
                    self._answer_commit_request(peer, message, now_s)
                case CommitFragment():
                    if body := self.commits.assemble_entry(peer, message):
                        self.merge_entries([body])
                case CommitReply():
                    self.commits.receive_reply(peer, message, now_s)
                    self._save_round_trip(now_s)
        if not has_own_change and self._change_count != self._log.change_count:
            self._change_count = self._log.change_count
            self._schedule_repetition(now_s)
        self._update_state(now_s)

    def get_timer(self) -> float:
        if self._change_count != self._log.change_count or self._log.unreplicated_keys:
            return self._log_checked_at_s
        announce_at_s = math.inf if self._fetcher.has_backlog else self._announce_at_s
        return min(
            announce_at_s,
            self._reply_deadline_s,
            self._rejoin_at_s,
            self._fetcher.timer_s,
            self._server.timer_s,
            self.commits.timer_s,
        )

    def handle_timer(self, now_s: float) -> None:
        self._detect_pause(now_s)
        if now_s >= self._rejoin_at_s:  # The replies repeat the clocks that were ignored.
            self._rejoin_at_s = math.inf
            self._request_replies(now_s)
        if self._log.unreplicated_keys and self._log.submitted_bytes != self._submitted_bytes:
            # The claim states the clock by which the new messages expire, so it must precede them.
            self.acquire_lease(get_outbox_lease_id(self._context.short_address), now_s)
        is_commit_due = now_s >= self.commits.timer_s or self._log.unreplicated_keys
        self.commits.handle_timer(now_s)
        if is_commit_due and self._context.network.has_uplink:
            self.commits.start_discovery_timeouts(now_s)
        if self._context.network.has_uplink and self._heard_at_s == -math.inf:
            self._save_round_trip(now_s)
        with self._errors:
            self._server.handle_timer(now_s)
        self._log_checked_at_s = now_s
        if self._change_count != self._log.change_count:
            self._change_count = self._log.change_count
            self._schedule_announcement(now_s, _OFFER_DELAY_FACTOR if self._has_long_submission() else 1)
        if now_s >= self._reply_deadline_s:
            self._awaited_peers.clear()
            self._reply_deadline_s = math.inf
        with self._errors:
            self._fetcher.handle_timer(now_s)
        self._update_state(now_s)
        # Half of a backlog is a log that no peer knows, so each of them would fetch it.
        if now_s >= self._announce_at_s and not self._fetcher.has_backlog:
            # This is later than the peers' heartbeats, so that each coordinator also hears one.
            self._announce_at_s = now_s + HEARTBEAT_INTERVAL_S * self._context.random.uniform(1.1, 1.3)
            with self._errors:
                self._announce_log(now_s)

    def get_status(self, has_uplink: bool, now_s: float) -> dict[str, Any]:
        head, rejected_count = self._announced, 0
        with self._errors:
            head, rejected_count = self._log.read_head(), self._log.count_rejected_entries()
        return {
            "state": self._get_state(has_uplink, now_s).value,
            "entry_count": head.row_id,
            "digest": f"{head.digest:016x}",
            "rejected_entry_count": rejected_count,
            "unreplicated_entry_count": len(self.commits.list_pending_keys()),
            "last_error": self._errors.last_error,
        }

    def _get_state(self, has_uplink: bool, now_s: float) -> ReplicaState:
        is_confirmed = has_uplink and now_s - self._confirmed_at_s < PEER_TIMEOUT_S
        is_fetching = not self._fetcher.is_idle
        is_lagging = is_fetching and (not is_confirmed or self._fetcher.measure_lag_s(now_s) > _LAG_S_MAX)
        if self.is_log_incomplete(now_s) or is_lagging:
            return ReplicaState.CATCHING_UP
        return ReplicaState.CURRENT if is_confirmed or not self._list_peers() else ReplicaState.ALONE

    def _save_round_trip(self, now_s: float, estimate_s: float = 0.0) -> None:
        """The value falls once a slow peer has had time to answer, so one that is off delays one join."""
        round_trip_s = round(estimate_s or self.commits.get_round_trip_s())
        stored_s = self._stored_round_trip_s
        if round_trip_s > stored_s or (2 * round_trip_s < stored_s and now_s >= self._slow_reply_deadline_s):
            self._stored_round_trip_s = round_trip_s
            with self._errors, self._context.store.open_transaction():
                save_peer_round_trip(self._context.store, round_trip_s)

    def _is_first_reply_possible(self, now_s: float) -> bool:
        """Return whether no peer has answered, and one on the slowest supported uplink still can."""
        is_early = now_s < self._first_reply_deadline_s
        return is_early and self._heard_at_s == -math.inf and bool(self._list_peers())

    def _is_awaiting_peers(self) -> bool:
        """Return whether an online peer may not have had the time to answer yet.

        No earlier measurement shortens the wait, because a peer may have started or become slow since.
        """
        is_first_reply_due = self._active_at_s >= self._ready_at_s + _FIRST_REPLY_TIME_S_MAX
        if not (is_first_reply_due or self._heard_peers.issuperset(self._list_peers())):
            return True
        is_early = self._active_at_s < self._slow_reply_deadline_s or (
            self._is_uplink_registering()
            and self._active_at_s < self._connected_at_s + _SLOW_REPLY_TIMEOUT_S_MAX
        )
        return bool(self._awaited_peers or (is_early and self._list_peers()))

    def _is_reply_expected(self, now_s: float) -> bool:
        """Return whether the uplink is too slow for any peer to have answered."""
        return (
            now_s < self._slow_reply_deadline_s and self._heard_at_s == -math.inf and bool(self._list_peers())
        )

    def _get_lease_id(self, author: bytes) -> bytes:
        member = self._roster.find_record(author)
        return get_outbox_lease_id(member.short_address if member else 0)

    def _has_storage_failed(self, duration_s: float, now_s: float) -> bool:
        self._record_storage_failures(now_s)
        return now_s < self._failed_at_s + duration_s

    def _record_storage_failures(self, now_s: float) -> None:
        if self._failure_count != self._context.store.failure_count:
            self._failure_count, self._failed_at_s = self._context.store.failure_count, now_s
            self._shared_outbox.record_handover(now_s + _LEASE_HOLD_DOWN_S)

    def _detect_pause(self, now_s: float) -> None:
        """Join again after a pause, in which a peer may have delivered this node's messages."""
        due_s = max(self._active_at_s, min(self._announce_at_s, self._shared_outbox.get_poll_timer()))
        if now_s > due_s + _PAUSE_S_MIN:
            self._rejoin_at_s = now_s + _LAG_S_MAX
            self._request_replies(now_s)
        elif now_s > due_s + _LAG_S_MAX:
            self._read_until_s = now_s + _LAG_S_MAX
        self._active_at_s = now_s

    def _receive_lease_message(self, peer: int, message: LeaseClaim | LeaseClock, now_s: float) -> None:
        if self._rejoin_at_s == math.inf:
            self.leases.record_clock(message, now_s)
        if isinstance(message, LeaseClaim):
            self.leases.receive_claim(peer, message, now_s)

    def _answer_commit_request(self, peer: int, request: CommitRequest, now_s: float) -> None:
        if request.bodies:
            with self._errors:
                self.merge_entries(request.bodies)
        saved = self._log.find_bodies(request.keys)
        can_save = not self._has_storage_failed(_SAVE_HOLD_DOWN_S, now_s)
        self._send_message(peer, CommitReply(request.request_id, list(saved), can_save), now_s)

    def _update_state(self, now_s: float) -> None:
        self._record_storage_failures(now_s)
        if self._fetcher.has_failed:
            self._confirmed_at_s = -math.inf
        elif self._fetcher.is_idle and not self._awaited_peers:
            self._confirmed_at_s = self._heard_at_s
        is_first_fetch = not self._fetcher.is_idle and self._confirmed_at_s == -math.inf
        self._is_joining = now_s < self._join_deadline_s and (is_first_fetch or bool(self._awaited_peers))
        if self._is_joining:
            self._shared_outbox.record_handover(now_s)
        elif self._confirmed_at_s > -math.inf:
            self._join_deadline_s = -math.inf

    def _receive_announcement(self, peer: int, announcement: Announcement, now_s: float) -> None:
        if announcement.bodies:
            with self._errors:  # On a full disk, the log must still be known to lack them.
                bodies = [body for body in announcement.bodies if body not in self._recent_bodies]
                if bodies:
                    self.merge_entries(bodies)
                self._recent_bodies += bodies
                self._fetcher.record_merged_range(peer, announcement.digests[-1], announcement.digests[0])
        head = self._log.read_head()
        self._fetcher.add_target(peer, announcement.digests, now_s)
        if self._is_first_reply_possible(now_s) and not announcement.requests_reply:
            self._save_round_trip(now_s, (now_s - self._ready_at_s) / (_PEER_ROUND_TRIP_COUNT - 1))
        self._heard_at_s = now_s
        if announcement.requests_reply:
            for claim in self.leases.list_claims(now_s):
                self._send_message(peer, claim, now_s)
            self._send_message(peer, self._create_announcement(), now_s)
        if peer in self._awaited_peers:  # A reply, which the other coordinators have not received.
            self._awaited_peers.remove(peer)
            if not self._awaited_peers:
                self._reply_deadline_s = now_s
        elif announcement.digests[0] == head.digest:
            self._omit_announcement(now_s)
        elif not self._fetcher.is_idle:
            self._awaited_digest = announcement.digests[0]
        elif not announcement.requests_reply:  # The peer lacks entries.
            self._schedule_repetition(now_s)

    def _omit_announcement(self, now_s: float) -> None:
        """Record that a peer has announced a log equal to this one."""
        self._announced, self._change_count = self._log.read_head(), self._log.change_count
        self._announce_at_s = now_s + self._draw_heartbeat_delay_s()

    def _schedule_announcement(self, now_s: float, delay_factor: float = 1) -> None:
        if self._announce_at_s > now_s + delay_factor * _CHANGE_DELAY_RANGE_S[1]:
            self._announce_at_s = now_s + delay_factor * self._context.random.uniform(*_CHANGE_DELAY_RANGE_S)

    def _schedule_repetition(self, now_s: float) -> None:
        """Schedule an announcement for the peers that may have missed another coordinator's."""
        peer_count = len(self._roster.list_short_addresses(Role.COORDINATOR)) - 1
        self._schedule_announcement(now_s, max((peer_count / _PROMPT_REPETITION_PEER_COUNT_MAX) ** 2, 1))

    def _draw_heartbeat_delay_s(self) -> float:
        return HEARTBEAT_INTERVAL_S * self._context.random.uniform(0.5, 1)

    def _has_long_submission(self) -> bool:
        return self._log.submitted_bytes - self._submitted_bytes > _ANNOUNCED_BYTES_MAX

    def _announce_log(self, now_s: float) -> None:
        previous, self._announced = self._announced, self._log.read_head()
        if self._has_long_submission():  # Every peer lacks it, so a request would only add a round trip.
            for peer in self.commits.online_peers:
                self._server.send_offer(peer, BatchOffer(previous.digest, self._announced.digest), now_s)
        self._submitted_bytes = self._log.submitted_bytes
        bodies, digest, is_last = self._log.read_batch(previous, self._announced, _ANNOUNCED_BYTES_MAX)
        if bodies and is_last and len(bodies[0]) <= _ANNOUNCED_BYTES_MAX:
            self._send_to_peers(Announcement([digest, previous.digest], bodies, False), now_s)
        else:
            self._send_to_peers(self._create_announcement(), now_s)

    def _create_announcement(self, requests_reply: bool = False) -> Announcement:
        return Announcement(self._log.list_digests(DIGEST_DISTANCES), [], requests_reply)

    def _list_peers(self) -> list[int]:
        coordinators = self._roster.list_short_addresses(Role.COORDINATOR)
        return [peer for peer in coordinators if peer != self._context.short_address]

    def _send_message(self, peer: int, message: IncidentMessage, now_s: float) -> None:
        self._send_datagram(peer, encode_message(message), now_s)

    def _send_to_peers(self, message: IncidentMessage, now_s: float) -> None:
        content = encode_message(message)
        for peer in self._list_peers():
            self._send_datagram(peer, content, now_s)
