"""Composes a coordinator's side of the stream log, and reports whether the replica is synchronized."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import msgpack

from ridgemesh.crypto.roster import Member, Role
from ridgemesh.gateway.log_store.datagrams import MessageAssembler, decode_message
from ridgemesh.gateway.log_store.messages import LogMessage, Parts, Poll, Run, StoreResponse, Summary, Written
from ridgemesh.gateway.peers.owners import compute_rank
from ridgemesh.incident.messenger import IncidentMessenger
from ridgemesh.incident.replica_state import ErrorRecorder, ReplicaState
from ridgemesh.incident.streams.checkpoints import Checkpoints
from ridgemesh.incident.streams.follower import Follower
from ridgemesh.incident.streams.links import ROUND_TRIP_S_MAX, SendMessage
from ridgemesh.incident.streams.peer_messages import Entries, Heartbeat, Inventory, PeerMessage, Push
from ridgemesh.incident.streams.publisher import (
    HEARTBEAT_INTERVAL_S,
    PEER_TIMEOUT_S,
    ROUTINE_DELAY_S,
    Publisher,
    StreamPeer,
)
from ridgemesh.incident.streams.sealing import Sealer
from ridgemesh.incident.streams.second_copies import SecondCopies
from ridgemesh.incident.streams.store_reader import StoreReader
from ridgemesh.incident.streams.store_writer import StoreWriter
from ridgemesh.incident.streams.stream_log import StreamLog
from ridgemesh.messaging.store.deferred_sync import DeferredSync

LAG_S_MAX = 2.0  # A current log stays so while it fetches the latest change.

_UPLINK_TIMEOUT_S = 5.0  # After a start.
_REPLY_TIMEOUT_S = 2.5
# A first reply takes up to this many round trips to the hub.
# The request, the reply and a challenge for each take six, and the seventh is a margin.
_REPLY_ROUND_TRIP_COUNT = 7
_JOIN_TIMEOUT_S = 120.0
_STORAGE_RETRY_S = 1.0
_WARNING_PERCENT = 75
_ACTIVE_READER_COUNT = 20  # The owners and their successors.
_OWNERSHIP_HOLD_DOWN_S = 10.0  # After a storage failure.
_ADOPTION_INTERVAL_S = 0.05
# More old rows than this are numbered only after the catch-up, in which other streams may settle them.
_PROMPT_ADOPTION_COUNT_MAX = 1000
_ADOPTION_TURN_S, _ADOPTION_TURN_COUNT_MAX = 5.0, 4
_PEER_DECODER, _STORE_DECODER = msgpack.Decoder(PeerMessage), msgpack.Decoder(StoreResponse)


class StreamReplica:
    """`send_bulk` has the lowest priority, and `is_backlogged(now_s)` is true if its queue does not drain.

    `is_uplink_registering()` is true between the connection to a hub and the hub's first response.
    """

    def __init__(
        self,
        messenger: IncidentMessenger,
        sync: DeferredSync,
        send_message: SendMessage,
        send_bulk: SendMessage,
        is_backlogged: Callable[[float], bool],
        is_uplink_registering: Callable[[], bool],
        now_s: float,
    ) -> None:
        context, log = messenger.context, messenger.log
        assert log is not None and context.roster is not None
        self._context, self._roster, self._log = context, context.roster, log
        self._is_backlogged, self._is_uplink_registering = is_backlogged, is_uplink_registering
        sealer = Sealer(context.identity, context.short_address, context.roster)
        streams = self.streams = StreamLog(context, log, sync, messenger.get_shared_outbox().merge_entries)
        self.sync, self._send_message, send_message = sync, send_message, self._send_when_durable
        self.publisher = Publisher(streams, self.list_peers, send_message, send_bulk, context.random)
        self.follower = Follower(streams, self.publisher, send_message)
        self.reader = StoreReader(streams, sealer, send_message, self._is_read_deferred, context.random)
        self.writer = StoreWriter(streams, sealer, self.reader, send_message, context.short_address)
        self.commits = SecondCopies(log, self.publisher, self.writer, self._expects_uplink)
        self.errors = ErrorRecorder()
        self.failed_at_s = -math.inf  # The last failure of the store.
        self._checkpoints = Checkpoints(context, log, streams, sealer, self.reader, send_bulk)
        self._reassembler = MessageAssembler()
        self._failure_count = 0
        self._change_counts = log.change_count, log.message_change_count  # At the last `number_rows`.
        self._active_at_s = self._adoption_due_s = self._incomplete_at_s = now_s
        self._numbering_retry_s = self._heard_at_s = self._prompt_reply_deadline_s = -math.inf
        self._maintenance_due_s = now_s + HEARTBEAT_INTERVAL_S
        self._is_registered = False  # Whether a hub has accepted this node since the boot.
        self._has_many_old_rows = streams.count_old_rows() > _PROMPT_ADOPTION_COUNT_MAX
        self._join_entry_count = log.read_head().row_id
        self._awaited_peers = set(self.list_peers())
        self._reply_deadline_s = now_s + _UPLINK_TIMEOUT_S
        self._join_deadline_s = now_s + _JOIN_TIMEOUT_S
        self.is_joining = bool(self._awaited_peers or context.roster.list_short_addresses(Role.GATEWAY))

    @property
    def is_catching_up(self) -> bool:
        """Whether entries are known to be missing, or a low-latency peer or store has yet to reply."""
        is_lagging = self.follower.measure_lag_s(self._active_at_s) > LAG_S_MAX + self.get_round_trip_s()
        is_early = self._active_at_s < self._prompt_reply_deadline_s or not self._is_registered
        is_checking = self.is_joining and (is_early or self._is_fetching())
        return is_checking or is_lagging or self.reader.has_missing_entries or self._checkpoints.is_reading

    def is_log_incomplete(self, now_s: float) -> bool:
        """Return whether entries are being fetched, or a first reply is still expected."""
        self._active_at_s = now_s
        return self.is_joining or self.is_catching_up

    def list_peers(self) -> list[int]:
        coordinators = self._roster.list_short_addresses(Role.COORDINATOR)
        return [peer for peer in coordinators if peer != self._context.short_address]

    def get_round_trip_s(self) -> float:
        """Return that of the slowest online peer."""
        peers = self.publisher.list_online_peers(self._active_at_s)
        return max((self.publisher.peers[peer].link.round_trip_s for peer in peers), default=0.0)

    def get_turn_index(self, now_s: float) -> int:
        """Return this coordinator's rank among the online peers, for tasks that only one performs."""
        own_rank = compute_rank(self._context.short_address)
        return sum(compute_rank(peer) < own_rank for peer in self.publisher.list_online_peers(now_s))

    def handle_uplink_connected(self, now_s: float) -> None:
        if not self._is_registered and self.is_joining:
            self._reply_deadline_s = min(now_s + ROUND_TRIP_S_MAX, self._join_deadline_s)

    def handle_uplink_ready(self, round_trip_s: float, now_s: float) -> None:
        self._is_registered = True
        self.start_join(_REPLY_ROUND_TRIP_COUNT * round_trip_s, now_s)

    def start_join(self, reply_time_s: float, now_s: float) -> None:
        """Query the peers and the stores for the entries that this log lacks."""
        timeout_s = min(max(_REPLY_TIMEOUT_S, reply_time_s, 2 * self.get_round_trip_s()), ROUND_TRIP_S_MAX)
        if not self.is_joining:
            self._join_deadline_s = now_s + _JOIN_TIMEOUT_S
        self.is_joining, self._active_at_s, self._heard_at_s = True, now_s, -math.inf
        peers = self.publisher.select_join_peers(now_s)
        self._awaited_peers, self._reply_deadline_s = set(peers), now_s + timeout_s
        self._prompt_reply_deadline_s = now_s + _REPLY_TIMEOUT_S
        with self.errors:
            self._join_entry_count = self._log.read_head().row_id
        self._number_rows(now_s)
        self.handle_membership_change(now_s)
        self.follower.start_join(timeout_s)
        self.reader.start_join(timeout_s, now_s)
        self.publisher.send_join_heartbeats(peers, now_s)
        self._update_state(now_s)

    def handle_membership_change(self, now_s: float) -> None:
        if self._is_registered:
            self.reader.set_gateways(self._roster.list_short_addresses(Role.GATEWAY), now_s)
            self.writer.schedule_write(False, now_s)

    def publish_rows(self, is_urgent: bool, now_s: float) -> None:
        """Schedule the push and the store write. Call it after the commit of `streams.number_rows`."""
        self.publisher.schedule_push(is_urgent, now_s)
        self.writer.schedule_write(False, now_s)
        if not self.streams.has_new_rows:
            self._change_counts = self._log.change_count, self._log.message_change_count

    def receive_datagram(self, sender: Member, content: bytes, now_s: float) -> None:
        self._active_at_s = now_s
        self._number_rows(now_s)
        with self.errors:
            data = self._reassembler.add_datagram(sender.short_address, content)
            if data is None:
                return
            if sender.role is Role.COORDINATOR:
                self._receive_peer_message(sender, decode_message(_PEER_DECODER, data), now_s)
            elif sender.short_address in self.reader.stores:
                self._receive_store_response(
                    sender.short_address, decode_message(_STORE_DECODER, data), now_s
                )
        self._update_state(now_s)

    def get_timer(self) -> float:
        has_changed = self._change_counts[0] != self._log.change_count or self._log.unreplicated_keys
        return min(
            max(self._active_at_s, self._numbering_retry_s) if has_changed else math.inf,
            self._reply_deadline_s,
            self._adoption_due_s,
            *(deadline_s for _, deadline_s in self._log.provisional_rows.values()),
            self._maintenance_due_s,
            self.publisher.timer_s,
            self.follower.timer_s,
            self.reader.timer_s,
            self.writer.timer_s,
            self.commits.timer_s,
            self._checkpoints.timer_s,
        )

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.get_timer():
            return
        self._active_at_s = now_s
        if now_s >= self._reply_deadline_s:
            self._awaited_peers.clear()
            self._reply_deadline_s = math.inf
        for key in [key for key, (_, due_s) in self._log.provisional_rows.items() if now_s >= due_s]:
            del self._log.provisional_rows[key]
            self._change_counts = -1, -1  # Forces `_number_rows` to run.
        self._number_rows(now_s)
        if now_s >= self._maintenance_due_s:
            self._maintenance_due_s = now_s + HEARTBEAT_INTERVAL_S
            with self.errors:
                self._maintain_stores(now_s)
        for part in self.writer, self.publisher, self.follower, self.reader, self._checkpoints:
            with self.errors:
                part.handle_timer(now_s)
        self._update_state(now_s)

    def get_status(self, has_uplink: bool, now_s: float) -> dict[str, Any]:
        self._active_at_s, entry_count, digest, rejected_count = now_s, 0, 0, 0
        with self.errors:
            (entry_count, digest), rejected_count = self._log.read_head(), self._log.count_rejected_entries()
        is_confirmed = (
            has_uplink and now_s < self._heard_at_s + PEER_TIMEOUT_S and not self.follower.has_failed
        )
        state = ReplicaState.CURRENT if is_confirmed or not self.list_peers() else ReplicaState.ALONE
        return {
            "state": (ReplicaState.CATCHING_UP if self.is_log_incomplete(now_s) else state).value,
            "entry_count": entry_count,
            "digest": f"{digest:016x}",
            "rejected_entry_count": rejected_count + self.reader.rejected_record_count,
            "unreplicated_entry_count": len(self.commits.list_pending_keys()),
            "single_copy_entry_count": self.commits.count_single_copies(self.streams.own_end),
            "last_error": self.errors.last_error,
        }

    def list_warnings(self) -> list[str]:
        summaries = {
            gateway: store.summary
            for gateway, store in self.reader.stores.items()
            if store.summary and store.is_responsive and store.summary.checkpoint_bytes_max
        }
        gateway = max(summaries, key=lambda gateway: summaries[gateway].retained_percent, default=0)
        if not gateway or (percent := min(summaries[gateway].retained_percent, 100)) < _WARNING_PERCENT:
            return []
        return [
            f"The log store of {self._roster.read_record(gateway).call_sign} is {percent}% full. Once it is"
            " full, new messages can have only one copy. Start a second coordinator until it has caught up,"
            " or raise limits.log_store_mib."
        ]

    def record_storage_failures(self, now_s: float) -> None:
        if self._failure_count != self._context.store.failure_count:
            self._failure_count, self.failed_at_s = self._context.store.failure_count, now_s

    def _handle_joining_peer(self, peer: int, now_s: float) -> None:
        """A hook that runs before the reply to the first heartbeat of `peer`."""

    def _send_when_durable(self, recipient: int, message: LogMessage, now_s: float) -> None:
        if isinstance(message, Heartbeat | Poll):  # These messages acknowledge saved entries.
            self.sync.call_after_sync(partial(self._send_message, recipient, message), now_s)
        else:
            self._send_message(recipient, message, now_s)

    def _expects_uplink(self) -> bool:
        is_starting = self.is_joining and not self._is_registered
        return self._context.network.has_uplink or self._is_uplink_registering() or is_starting

    def _number_rows(self, now_s: float) -> None:
        """Assign sequence numbers to new log rows, and start the requested waits for a second copy."""
        log, streams = self._log, self.streams
        has_changed = self._change_counts[0] != log.change_count or log.unreplicated_keys
        is_adoption_due = now_s >= self._adoption_due_s
        if not (is_adoption_due or (has_changed and now_s >= self._numbering_retry_s)):
            return
        self._numbering_retry_s = now_s + _STORAGE_RETRY_S
        if is_adoption_due:
            self._adoption_due_s = now_s + _STORAGE_RETRY_S
        keys, log.unreplicated_keys, end_sequence = log.unreplicated_keys, [], streams.own_end
        with self.errors:
            is_adopting = is_adoption_due and self._may_adopt_rows(now_s)
            streams.number_rows(includes_old_rows=is_adopting)
            if is_adopting:
                self._adoption_due_s = now_s + _ADOPTION_INTERVAL_S if streams.count_old_rows() else math.inf
            is_urgent = bool(keys) or is_adopting or self._change_counts[1] != log.message_change_count
            if streams.own_end > end_sequence:
                self.publish_rows(is_urgent, now_s)
                self.writer.schedule_write(is_urgent, now_s)  # The node may stop soon after an outcome.
            self._change_counts = (log.change_count, log.message_change_count)
            self._numbering_retry_s = -math.inf
            for key in keys:
                if sequence := streams.get_own_sequence(key):
                    self.commits.add_wait(key, sequence, now_s)

    def _may_adopt_rows(self, now_s: float) -> bool:
        """After an upgrade, all coordinators have the same old rows, so they number them in order of rank."""
        if not self._has_many_old_rows:
            return True
        if self.is_log_incomplete(now_s):
            self._incomplete_at_s = now_s
        turn_index = min(self.get_turn_index(now_s), _ADOPTION_TURN_COUNT_MAX)
        return now_s > self._incomplete_at_s + _ADOPTION_TURN_S * turn_index

    def _receive_peer_message(self, sender: Member, message: PeerMessage, now_s: float) -> None:
        address = sender.short_address
        was_offline = isinstance(message, Heartbeat) and address not in self.publisher.list_online_peers(
            now_s
        )
        peer = self.publisher.peers.setdefault(address, StreamPeer())
        peer.heard_at_s = self._heard_at_s = now_s
        if isinstance(message, Heartbeat | Push):
            peer.stream_id = sender.address + message.incarnation
        if isinstance(message, Heartbeat):
            self._awaited_peers.discard(address)
            if message.is_joining:
                self._handle_joining_peer(address, now_s)
            self.publisher.receive_heartbeat(address, message, now_s)
            self.follower.receive_heartbeat(address, message, was_offline, now_s)
        elif isinstance(message, Push):
            self.follower.receive_push(address, message, now_s)
        elif isinstance(message, Inventory | Entries):
            self.follower.receive_response(address, message, now_s)
        else:
            self.publisher.answer_request(address, message, now_s)

    def _receive_store_response(self, gateway: int, response: StoreResponse, now_s: float) -> None:
        if isinstance(response, Summary):
            store = self.reader.stores[gateway]
            was_usable = store.is_responsive and store.can_store
            self.reader.receive_summary(gateway, response, now_s)
            if not was_usable:
                self.writer.schedule_write(True, now_s)
            if self.is_joining:
                self._checkpoints.read_newest(self._join_entry_count)
        elif isinstance(response, Parts):
            self.reader.receive_parts(gateway, response, now_s)
        elif isinstance(response, Written):
            self.writer.receive_result(gateway, response, now_s)
        else:
            self._checkpoints.receive_response(gateway, response, now_s)

    def _is_read_deferred(self, runs: list[Run], seen_at_s: float, now_s: float) -> bool:
        """Return whether a peer or a checkpoint precedes the store, whose uplink may be slow."""
        if (self._checkpoints.is_reading and not self.reader.is_gathering) or all(
            map(self.follower.is_expected, runs)
        ):
            return True
        is_push_possible = now_s < seen_at_s + ROUTINE_DELAY_S + LAG_S_MAX + self.get_round_trip_s()
        return is_push_possible and bool(self.publisher.list_online_peers(now_s))

    def _maintain_stores(self, now_s: float) -> None:
        self.streams.save_settled_rows()
        turn_index = self.get_turn_index(now_s)
        is_alone = now_s > self._heard_at_s + HEARTBEAT_INTERVAL_S > -math.inf
        self.reader.set_passive(turn_index >= _ACTIVE_READER_COUNT and not is_alone, now_s)
        # A gateway tracks fewer owner candidates.
        if is_alone and len(self.publisher.peers) >= _ACTIVE_READER_COUNT:
            for gateway, store in self.reader.stores.items():
                if store.summary and not store.summary.is_owner:
                    self.reader.request_poll(gateway, now_s)
        if turn_index == 0 and not self.is_log_incomplete(now_s):
            self._checkpoints.write_if_due()

    def _is_fetching(self) -> bool:
        has_span = any(store.span for store in self.reader.stores.values())
        return (
            has_span
            or self.reader.has_missing_entries
            or self._checkpoints.is_reading
            or not self.follower.is_idle
        )

    def _update_state(self, now_s: float) -> None:
        with self.errors:
            self.reader.merge_first_responses(now_s)
        self.record_storage_failures(now_s)
        if self.is_joining:
            is_awaiting = self._awaited_peers or self.reader.is_awaiting_stores
            is_awaiting = is_awaiting or (not self._is_registered and self._reply_deadline_s < math.inf)
            self.is_joining = now_s < self._join_deadline_s and (bool(is_awaiting) or self._is_fetching())
        is_healthy = now_s >= self.failed_at_s + _OWNERSHIP_HOLD_DOWN_S and not self._is_backlogged(now_s)
        self.reader.set_ownership(is_healthy and not self.is_joining, now_s)
        self.commits.update_waits(bool(self._awaited_peers) or self._is_uplink_registering(), now_s)
