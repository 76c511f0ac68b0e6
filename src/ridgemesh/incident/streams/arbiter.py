"""Elects the coordinator for each shared task, and bounds the delay of a peer's message outcome."""

import math
from collections.abc import Callable, Mapping

from msgspec import msgpack

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.gateway.log_store.datagrams import decode_message
from ridgemesh.incident.leases import CLOCK_TOLERANCE_S, LeaseClaim, LeaseClock, Leases, get_outbox_lease_id
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.streams.links import SendMessage
from ridgemesh.incident.streams.replica import LAG_S_MAX, StreamReplica
from ridgemesh.messaging.store.deferred_sync import DeferredSync

# After a storage failure. A full disk fails again within this time, at a fetch or at the clock's checkpoint.
_LEASE_HOLD_DOWN_S = 90.0
_PAUSE_S_MIN = 10.0  # A timer that is this late means that the process was stopped.
_FIRST_REPLY_TIME_S_MAX = 32.0  # Allows for a peer with a round trip of 10 s.
_CLAIM_DECODER = msgpack.Decoder(LeaseClaim | LeaseClock)


class ArbitratingReplica(StreamReplica):
    """`send_claim(short_address, content, now_s)` sends an `INCIDENT` datagram."""

    def __init__(
        self,
        messenger: IncidentMessenger,
        sync: DeferredSync,
        send_claim: Callable[[int, bytes, float], None],
        send_message: SendMessage,
        send_bulk: SendMessage,
        is_backlogged: Callable[[float], bool],
        is_uplink_registering: Callable[[], bool],
        now_s: float,
    ) -> None:
        super().__init__(
            messenger, sync, send_message, send_bulk, is_backlogged, is_uplink_registering, now_s
        )
        self.leases = Leases(
            self._context.short_address,
            self._list_claim_recipients,
            self._send_to_peers,
            self._context.get_utc_s,
        )
        self._send_claim = send_claim
        self._shared_outbox = messenger.get_shared_outbox()
        self._shared_outbox.record_handover(now_s)
        self._submitted_bytes = self._log.submitted_bytes  # At the last claim of this node's outbox.
        self._checked_at_s = now_s
        self._rejoin_at_s = math.inf  # Finite after a pause, while datagrams may be hours old.
        self._read_until_s = -math.inf  # After a shorter pause, in which an outcome may have arrived.
        self._first_reply_deadline_s = -math.inf

    @property
    def is_isolated(self) -> bool:
        """Whether this node has no uplink, while other coordinators may have one."""
        return not self._context.network.has_uplink and bool(self.list_peers())

    def acquire_lease(
        self,
        lease_id: bytes,
        now_s: float,
        is_working: bool = True,
        clocks_s: Mapping[float, float] | None = None,
    ) -> bool:
        """See `Leases.acquire_lease`. A node that cannot save lacks entries, so it is not working."""
        self.record_storage_failures(now_s)
        is_working &= now_s >= self.failed_at_s + _LEASE_HOLD_DOWN_S
        return self.leases.acquire_lease(lease_id, now_s, is_working, clocks_s)

    def acquire_outbox_lease(self, author: bytes, clocks_s: Mapping[float, float], now_s: float) -> bool:
        """Return whether this coordinator sends the shared messages of `author` now."""
        if self._roster.find_record(author) is None or self.is_joining:
            return False
        return self.acquire_lease(self._get_lease_id(author), now_s, clocks_s=clocks_s)

    def get_author_time_s(self, author: bytes, created_at_s: float, now_s: float) -> float | None:
        """See `Leases.get_lease_time_s`."""
        return self.leases.get_lease_time_s(self._get_lease_id(author), created_at_s, now_s)

    def get_outcome_delay_s(self, author: bytes, now_s: float) -> float:
        """Return how long after its expiry a message of `author` can still get a timely proof from a peer."""
        self._detect_pause(now_s)
        is_reply_possible = self._heard_at_s == -math.inf and now_s < self._first_reply_deadline_s
        if self.is_joining or self._rejoin_at_s < math.inf:
            return math.inf
        if is_reply_possible and self._context.network.has_uplink and self.list_peers():
            return math.inf
        is_leased_to_peer = self.leases.is_leased_to_peer(lease_id := self._get_lease_id(author), now_s)
        if self.follower.is_idle and not (is_leased_to_peer or self.publisher.list_online_peers(now_s)):
            return 0.0
        if now_s < self._read_until_s:
            return math.inf
        delay_s = self.follower.measure_lag_s(now_s) + max(LAG_S_MAX, 1 + self.get_round_trip_s())
        if is_leased_to_peer:
            return delay_s + min(self.leases.get_clock_lead_s(lease_id), CLOCK_TOLERANCE_S)
        is_author = author == self._context.identity.address  # A peer's copy can expire later than its own.
        return delay_s + (CLOCK_TOLERANCE_S if is_author else 0)

    def handle_uplink_ready(self, round_trip_s: float, now_s: float) -> None:
        # Not extended by a quick reconnection.
        if now_s >= self._first_reply_deadline_s + _FIRST_REPLY_TIME_S_MAX:
            self._first_reply_deadline_s = now_s + _FIRST_REPLY_TIME_S_MAX
        super().handle_uplink_ready(round_trip_s, now_s)

    def receive_claim(self, sender: Member, content: bytes, now_s: float) -> None:
        self._detect_pause(now_s)
        with self.errors:
            message = decode_message(_CLAIM_DECODER, content) if sender.role is Role.COORDINATOR else None
            if message and self._rejoin_at_s == math.inf:
                self.leases.record_clock(message, now_s)
            if isinstance(message, LeaseClaim):
                self.leases.receive_claim(sender.short_address, message, now_s)

    def receive_datagram(self, sender: Member, content: bytes, now_s: float) -> None:
        self._detect_pause(now_s)
        self._claim_submissions(now_s)
        super().receive_datagram(sender, content, now_s)

    def get_timer(self) -> float:
        return min(super().get_timer(), self._rejoin_at_s)

    def handle_timer(self, now_s: float) -> None:
        self._detect_pause(now_s)
        if now_s >= self._rejoin_at_s:  # The replies repeat the clocks that were ignored.
            self._rejoin_at_s = math.inf
            self.start_join(0, now_s)
        self._claim_submissions(now_s)
        super().handle_timer(now_s)

    def _handle_joining_peer(self, peer: int, now_s: float) -> None:
        for claim in self.leases.list_claims(peer, now_s):
            self._send_claim(peer, msgpack.encode(claim), now_s)

    def _update_state(self, now_s: float) -> None:
        if self.is_joining:
            self._shared_outbox.record_handover(now_s)
        super()._update_state(now_s)
        self._shared_outbox.record_handover(self.failed_at_s + _LEASE_HOLD_DOWN_S)

    def _claim_submissions(self, now_s: float) -> None:
        """The claim states the clock by which the new messages expire, so it must precede them."""
        if self._submitted_bytes != self._log.submitted_bytes:
            self._submitted_bytes = self._log.submitted_bytes
            self.acquire_lease(get_outbox_lease_id(self._context.short_address), now_s)

    def _detect_pause(self, now_s: float) -> None:
        """Join again after a pause, in which a peer may have delivered this node's messages."""
        due_s = max(self._checked_at_s, min(self._maintenance_due_s, self._shared_outbox.get_poll_timer()))
        self._checked_at_s = now_s
        if now_s > due_s + _PAUSE_S_MIN:
            self._rejoin_at_s = now_s + LAG_S_MAX
            self.start_join(0, now_s)
        elif now_s > due_s + LAG_S_MAX:
            self._read_until_s = now_s + LAG_S_MAX

    def _get_lease_id(self, author: bytes) -> bytes:
        member = self._roster.find_record(author)
        return get_outbox_lease_id(member.short_address if member else 0)

    def _list_claim_recipients(self, now_s: float) -> list[int]:
        """Return the online peers in ascending order, then during a join the peers that have not replied."""
        online_peers = self.publisher.list_online_peers(now_s)
        is_known = now_s >= self._first_reply_deadline_s and not self.is_joining
        return online_peers if is_known else list(dict.fromkeys(online_peers + self.list_peers()))

    def _send_to_peers(self, peers: list[int], message: LeaseClaim | LeaseClock, now_s: float) -> None:
        content = msgpack.encode(message)
        for peer in peers:
            self._send_claim(peer, content, now_s)
