"""Every state transition of a submitted message.

    waiting -> transmitting -> awaiting proof -> delivered or received
       ^                             |
       +--------- timeout -----------+           any of the three -> failed, at expiry

Only `pending` and the final states are stored, so every pending message is waiting after a restart.
A message that another coordinator sends is on standby: it has no attempts, and the shared outbox expires it.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable, Mapping, Set
from contextlib import suppress
from typing import Any

from ridgemesh.core.errors import StorageError
from ridgemesh.core.radio_packet import Packet
from ridgemesh.crypto.stored_proof import StoredProof
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.backlog import BacklogPacer
from ridgemesh.messaging.delivery.congestion import CongestionController
from ridgemesh.messaging.delivery.downtime import (
    CLOCK_TOLERANCE_S,
    CONFIRMATION_TIMEOUT_S,
    MESH_TIME_TIMEOUT_S,
    compute_wall_lifetime_s,
    is_downtime_measured,
    must_await_gateway,
    save_clock_lag,
)
from ridgemesh.messaging.delivery.flows import (
    OVERFLOW_INTERVAL_S,
    PACED_WINDOW_FACTOR,
    PROBE_TIMEOUT_COUNT,
    Flow,
    FlowPriority,
    OutboxEntry,
    Transfer,
    WindowKind,
    compute_window_size,
    get_flow_priority,
    is_group_copy,
)
from ridgemesh.messaging.delivery.repairs import RepairQueue
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    EventKind,
    MessageEvent,
    OutboxMessage,
    PendingReason,
    is_position_report,
)
from ridgemesh.messaging.network import POLL_INTERVAL_S
from ridgemesh.messaging.store.contacts import find_contact_time_s
from ridgemesh.messaging.store.sos import record_answer_failures

STORAGE_RETRY_S = 5.0
_EXPIRY_MARGIN_S = 0.01  # The steady clock and the node's time round differently.
_DRAIN_JITTER_MAX_S = 180.0
_DRAIN_JITTER_SHARE = 0.15  # Of the outage's duration.
# A burst is usually submitted in roster order, which would aim a whole window at one gateway.
_SHUFFLE_INTERVAL_S = 60.0


class Outbox:
    """Schedules attempts for the pending messages until each has a proof or expires."""

    def __init__(self, context: MessagingContext, now_s: float) -> None:
        self._context = context
        self._congestion = CongestionController(context.profile, context.random, now_s)
        self._entries: dict[bytes, OutboxEntry] = {}
        self._in_flight: dict[bytes, OutboxEntry] = {}
        self._flows: dict[tuple[bytes, FlowPriority], Flow] = {}
        self._heard_times_s: dict[bytes, float] = {COMMAND_RECIPIENT: math.inf}  # Of members.
        self._overflow_times_s = dict.fromkeys(WindowKind, -math.inf)  # The earliest for the next attempt.
        self._window_usage: Counter[WindowKind] = Counter()
        self._expiry_heap: list[tuple[float, bytes]] = []
        self._delay_heap: list[tuple[float, bytes]] = []
        self._repairs = RepairQueue()
        self._backlog = BacklogPacer(context)
        # The end of the wait of each message that may have expired while the host was off.
        self._hold_ends_s: dict[Flow, float] = {}
        self._started_at_s = now_s
        self.needs_attachments = False  # A group's copies wait for members of unknown presence.
        self.has_waiting_copies = False  # At the last dispatch.
        # Of an expired entry and the time: whether another coordinator may yet report a timely proof.
        self.is_failure_deferred: Callable[[OutboxEntry, float], bool] = lambda entry, now_s: False
        self.deferred_proofs: dict[bytes, StoredProof] = {}  # The late proofs of such entries, by message id.
        # While a bundle's proof is applied. It shows only that its signer was heard after the submission.
        self.is_proof_carried = False
        self._is_clock_confirmed = False
        self._confirmed_offset_s = 0.0
        self._timer_s = self._dispatch_at_s = math.inf
        self._attempt_count = self._timeout_count = 0

    def add_message(
        self,
        message: OutboxMessage,
        transfer: Transfer,
        lifetime_s: float,
        now_s: float,
        delay_s: float = 0.0,
        is_standby: bool = False,
    ) -> None:
        """Schedule the saved `message`, which starts after `delay_s` and fails after `lifetime_s`."""
        # A delayed entry has a flow of its own outside `_flows`, so that it blocks no other message.
        flow = Flow(message.recipient, get_flow_priority(message), reason=PendingReason.PROOF_DEFERRED)
        submitted_at_s = now_s - round(message.expires_at_s - message.created_at_s - lifetime_s, 1)
        dispatch_order = submitted_at_s + delay_s + self._context.random.uniform(0, _SHUFFLE_INTERVAL_S)
        entry = OutboxEntry(message, transfer, flow, dispatch_order, now_s + lifetime_s, submitted_at_s)
        self._entries[message.message_id] = entry
        flow.add_entry(entry)
        if is_standby:
            flow.reason = PendingReason.STANDBY
            return
        heapq.heappush(self._expiry_heap, (entry.expiry_s, message.message_id))
        if delay_s:
            entry.is_repair = True
            self._repairs.add_repair(message.recipient, message.message_id, math.inf)
            heapq.heappush(self._delay_heap, (now_s + delay_s, message.message_id))
            self._timer_s = now_s
        else:
            self._release_entry(entry, now_s)

    def set_standby(self, message_id: bytes, is_standby: bool, now_s: float) -> None:
        entry = self._entries.get(message_id)
        if entry is None or entry.is_standby == is_standby:
            return
        if is_standby:
            self._suspend_entry(entry, PendingReason.STANDBY, now_s)
        else:
            heapq.heappush(self._expiry_heap, (entry.expiry_s, message_id))
            self._release_entry(entry, now_s)

    def end_lifetime(self, message_id: bytes, now_s: float) -> None:
        """Put a pending message on standby as expired, so that any further proof is late."""
        self.set_standby(message_id, True, now_s)
        self._entries[message_id].expiry_s = min(self._entries[message_id].expiry_s, now_s)

    def update_message(self, message: OutboxMessage, now_s: float) -> None:
        """Measure the lifetime of the pending `message` again, because its stored times have changed."""
        save_clock_lag(self._context, message)
        entry = self._entries[message.message_id]
        entry.message, entry.expiry_s = message, now_s + self._context.measure_lifetime_s(message)
        if not entry.is_standby:
            heapq.heappush(self._expiry_heap, (entry.expiry_s, message.message_id))
            self._timer_s = min(self._timer_s, entry.expiry_s)

    def record_clock_step(self) -> None:
        """Keep a step of the wall clock from counting as time without power after the next boot."""
        for message in {
            entry.message.created_at_s: entry.message for entry in self._entries.values()
        }.values():
            if not self._context.clock.is_before_boot(message.created_at_s, message.clock_offset_s):
                save_clock_lag(self._context, message)

    def confirm_clock(self, other_utc_s: float, now_s: float) -> None:
        """Count the time without power if the wall clock agrees with another clock's `other_utc_s`."""
        utc_s = self._context.get_utc_s()
        if self._is_clock_confirmed or abs(other_utc_s - utc_s) > CLOCK_TOLERANCE_S:
            return
        self._is_clock_confirmed = True
        self._confirmed_offset_s = self._context.clock.get_offset_s()
        self.count_downtime(now_s)

    def count_downtime(self, now_s: float) -> None:
        """Set the expiry of each message whose time without power is measured or confirmed."""
        context = self._context
        utc_s = context.clock.get_steady_s() + self._confirmed_offset_s  # A later step is not confirmed.
        for message_id, entry in self._entries.items():
            message = entry.message
            if not (self._is_clock_confirmed or is_downtime_measured(context, message)):
                continue
            lifetime_s = compute_wall_lifetime_s(context, message, utc_s)
            if entry.flow in self._hold_ends_s:
                if lifetime_s <= 0 and context.clock.awaits_mesh_time(
                    message.created_at_s, message.clock_offset_s
                ):
                    entry.expiry_s = min(entry.expiry_s, self._hold_ends_s[entry.flow])
                    heapq.heappush(self._expiry_heap, (entry.expiry_s, message_id))
                    continue
                self._hold_ends_s[entry.flow] = now_s
            if lifetime_s < math.inf:
                entry.expiry_s = now_s + min(lifetime_s, context.measure_lifetime_s(message))
                heapq.heappush(self._expiry_heap, (entry.expiry_s, message_id))
        self._timer_s = min(self._timer_s, now_s)

    def has_pending_emergency(self, recipient: bytes) -> bool:
        priorities = FlowPriority.SOS, FlowPriority.EMERGENCY
        return any((recipient, priority) in self._flows for priority in priorities)

    def list_waiting_copies(self) -> dict[bytes, bytes]:
        """Return the recipient of each group's copy that waits for a slot of its window, by message id."""
        flows = (flow for flow in self._flows.values() if flow.window is WindowKind.GROUP)
        return {entry.message.message_id: flow.recipient for flow in flows for entry in flow.waiting}

    def defer_unheard_copies(self, recipients: Set[bytes], end_s: float, now_s: float) -> None:
        """Defer the group copies for absent `recipients` until `end_s`, or until the member is heard."""
        for flow in self._flows.values():
            if flow.window is WindowKind.GROUP and flow.recipient in recipients and flow.is_absent(now_s):
                flow.defer_attempts(PendingReason.QUEUED, end_s)
        self._request_dispatch(now_s)

    def list_shared_messages(self) -> list[OutboxMessage]:
        return [entry.message for entry in self._entries.values() if entry.message.is_shared]

    def list_standby_messages(self, expiry_max_s: float) -> list[OutboxMessage]:
        entries = self._entries.values()
        return [entry.message for entry in entries if entry.expiry_s <= expiry_max_s and entry.is_standby]

    def end_message(self, message: OutboxMessage, now_s: float) -> None:
        """Remove the pending entry of `message`, whose outcome is stored, and report that."""
        self._remove_entry(self._entries[message.message_id], now_s)
        self._context.emit_event(MessageEvent(EventKind(message.status), message))

    def find_transfers(self, id_prefixes: tuple[bytes, ...]) -> list[tuple[OutboxMessage, Transfer]]:
        """Return the pending messages whose ids start with one of `id_prefixes`, those in flight first."""
        entries = [entry for key, entry in self._entries.items() if key.startswith(id_prefixes)]
        entries.sort(key=lambda entry: entry.window is None)
        return [(entry.message, entry.transfer) for entry in entries]

    def complete_message(self, message_id: bytes, proof: StoredProof, now_s: float) -> None:
        """Store `proof` and report the outcome, unless the message has expired."""
        self._expire_messages(now_s)
        context, entry = self._context, self._entries.get(message_id)
        if entry and entry.expiry_s <= now_s and self.is_failure_deferred(entry, now_s):
            self.deferred_proofs[message_id] = proof
            return
        with context.store.open_transaction():
            if entry and entry.is_standby and entry.expiry_s <= now_s:
                context.store.mark_failed(message_id)
            message = context.store.save_proof(message_id, proof, context.get_utc_s())
            self._log_outcomes([message])
            if proof.signer:
                age_s = context.clock.measure_age_s(message.created_at_s, message.clock_offset_s)
                heard_at_s = context.get_utc_s() - max(age_s, 0) * self.is_proof_carried
                context.record_contact(proof.signer, heard_at_s, message.is_shared)
        if entry:
            self._adapt_to_proof(entry, now_s)
            self.end_message(message, now_s)
        self.end_backoff(message.recipient, now_s)

    def continue_transfer(self, message_id: bytes, has_progressed: bool, now_s: float) -> None:
        """Start the next attempt without a timeout, because the recipient reported what it lacks."""
        entry = self._entries[message_id]
        if entry.is_standby:
            return
        entry.first_sent_at_s = None
        entry.unsent_packets.clear()
        if has_progressed:
            self._reset_overflow_timer(entry, now_s)
            entry.flow.record_contact(now_s)
            entry.timeout_count = entry.flow.timeout_count = 0
            entry.flow.backlog_released_s = math.inf
        self._detach_entry(entry, now_s)
        entry.flow.return_entry(entry)
        entry.flow.resume_at_s = now_s

    def end_backoff(self, address: bytes, now_s: float) -> None:
        """End the backoff for `address`, which has just been shown to be reachable."""
        if self._context.find_member(address):
            self._heard_times_s[address] = now_s
        for message_id in self._repairs.take_repairs(address):
            self._release_entry(self._entries[message_id], now_s)
        for priority in FlowPriority:
            if flow := self._flows.get((address, priority)):
                flow.record_contact(now_s)
                flow.timeout_count = 0
                if flow.reason is not PendingReason.REFUSED:
                    flow.resume_at_s = max(now_s, flow.paused_until_s)
                self._request_dispatch(now_s)

    def restart_attempts(
        self, address: bytes, now_s: float, current_packets: Set[Packet] = frozenset()
    ) -> None:
        """Repeat the attempts in flight to `address` at once, without counting a timeout."""
        for entry in reversed(list(self._in_flight.values())):
            if entry.message.recipient == address and current_packets.isdisjoint(entry.sent_packets):
                entry.first_sent_at_s = None
                self._detach_entry(entry, now_s)
                entry.flow.return_entry(entry)
        self.end_backoff(address, now_s)

    def record_attachment(self, address: bytes, now_s: float) -> None:
        """Serve the waiting messages of a member that a gateway lists before those of unlisted ones."""
        self._heard_times_s[address] = now_s
        if flow := self._flows.get((address, FlowPriority.ROUTINE)):
            flow.record_contact(now_s)
            self._request_dispatch(now_s)

    def release_group_copies(self, address: bytes, now_s: float) -> None:
        """Give first attempts to the copies for `address` that await a broadcast's proof or a repair."""
        for message_id in self._repairs.take_repairs(address, includes_deferred=True):
            entry = self._entries[message_id]
            entry.is_repair, entry.timeout_count, entry.first_sent_at_s = False, 0, None
            self._release_entry(entry, now_s)

    def resume_key_lookups(self, now_s: float) -> None:
        """Check at once for awaited keys, because the cell is quiet just after the answer."""
        for flow in self._flows.values():
            if flow.reason is PendingReason.AWAITING_KEY:
                flow.resume_at_s = now_s
                self._request_dispatch(now_s)

    def handle_refusal(self, address_prefix: bytes, retry_after_s: float, now_s: float) -> None:
        """Suspend routine flows to `address_prefix`. Emergencies continue: gateways reserve entries."""
        for flow in self._flows.values():
            if flow.recipient.startswith(address_prefix) and not flow.is_emergency:
                delay_s = retry_after_s * self._context.random.uniform(1, 1.1)
                flow.defer_attempts(PendingReason.REFUSED, now_s + delay_s)

    def _request_dispatch(self, now_s: float) -> None:
        self._dispatch_at_s = now_s
        self._timer_s = min(self._timer_s, now_s)

    @property
    def entries(self) -> Mapping[bytes, OutboxEntry]:
        """The pending messages by id, in the order of their submission."""
        return self._entries

    def is_pending(self, message_id: bytes) -> bool:
        return message_id in self._entries

    def get_pending_reason(self, message_id: bytes) -> PendingReason | None:
        entry = self._entries.get(message_id)
        if entry is None:
            return None
        if entry.window is None or entry.flow.reason is PendingReason.REFUSED:
            return entry.flow.reason
        return PendingReason.TRANSMITTING if entry.is_queued else PendingReason.AWAITING_PROOF

    def get_status(self, now_s: float) -> dict[str, Any]:
        return {
            "pending": len(self._entries),
            "pending_reasons": dict(Counter(str(self.get_pending_reason(key)) for key in self._entries)),
            "in_flight": len(self._in_flight),
            "window": self._congestion.window,
            "retry_timeout_s": round(self._congestion.get_timeout_s(now_s), 1),
            "attempts": self._attempt_count,
            "timeouts": self._timeout_count,
        }

    def get_timer(self) -> float:
        return self._timer_s

    def handle_timer(self, now_s: float) -> None:
        if now_s < self._timer_s:
            return
        self._expire_messages(now_s)
        for flow in [flow for flow, end_s in self._hold_ends_s.items() if end_s <= now_s]:
            del self._hold_ends_s[flow]
            for entry in flow.waiting:  # It is empty after an outcome or on standby.
                self._release_entry(entry, now_s)
        self._release_due_repairs(now_s)
        for entry in [entry for entry in self._in_flight.values() if entry.deadline_s <= now_s]:
            if entry.is_queued and self._backlog.must_withdraw(entry, now_s):
                self._detach_entry(entry, now_s)
                entry.flow.return_entry(entry)
            elif entry.is_queued:
                self._transmit_packets(entry, now_s)
            elif entry.message.is_emergency and now_s < (repair_end_s := self._get_repair_end_s(entry)):
                entry.deadline_s = repair_end_s  # Congestion has risen since, as in a burst of emergencies.
            else:
                self._handle_timeout(entry, now_s)
        if self._dispatch_at_s <= now_s:
            self._dispatch_flows(now_s)
        self._timer_s = min(
            self._dispatch_at_s,
            self._expiry_heap[0][0] if self._expiry_heap else math.inf,
            self._delay_heap[0][0] if self._delay_heap else math.inf,
            self._repairs.timer_s,
            *self._hold_ends_s.values(),
            *(entry.deadline_s for entry in self._in_flight.values()),
        )

    def _suspend_entry(self, entry: OutboxEntry, reason: PendingReason, now_s: float) -> None:
        """End the attempt of `entry`, and start no other."""
        self._detach_entry(entry, now_s)
        self._repairs.remove_repair(entry.message.recipient, entry.message.message_id)
        self._isolate_entry(entry, reason)
        entry.first_sent_at_s = None

    def _isolate_entry(self, entry: OutboxEntry, reason: PendingReason) -> None:
        """Give the detached `entry` a flow outside `_flows`."""
        self._remove_idle_flow(entry.flow)
        entry.flow = Flow(entry.flow.recipient, entry.flow.priority, reason=reason)
        entry.flow.add_entry(entry)

    def _release_entry(self, entry: OutboxEntry, now_s: float) -> None:
        # The wall clock may be wrong, so half of the remaining lifetime is left for attempts.
        hold_s = min(CONFIRMATION_TIMEOUT_S, (entry.expiry_s - self._started_at_s) / 2)
        if now_s < self._started_at_s + hold_s and self.may_have_expired(entry.message):
            entry.flow.reason = PendingReason.QUEUED
            self._hold_ends_s[entry.flow] = self._started_at_s + hold_s
            self._timer_s = min(self._timer_s, now_s)
            return
        flow_key = entry.flow.recipient, entry.flow.priority
        if flow_key not in self._flows:
            self._flows[flow_key] = Flow(*flow_key)
            self._flows[flow_key].resize_window(self._context.network.paces_senders)
            self._flows[flow_key].record_contact(self._find_heard_time_s(entry, now_s))
        entry.flow = self._flows[flow_key]
        entry.flow.add_entry(entry)
        if entry.flow.priority is FlowPriority.SOS:
            entry.flow.resume_at_s = now_s
        self._request_dispatch(now_s)

    def may_have_expired(self, message: OutboxMessage) -> bool:
        """Return whether `message` has expired by a wall clock that is not confirmed yet."""
        lifetime_s = compute_wall_lifetime_s(self._context, message, self._context.get_utc_s())
        return lifetime_s <= 0 and not self._is_clock_confirmed

    def _find_heard_time_s(self, entry: OutboxEntry, now_s: float) -> float:
        """Return when the recipient was last known to be reachable. An outsider is assumed to be."""
        context, recipient = self._context, entry.message.recipient
        if recipient in self._heard_times_s:
            return self._heard_times_s[recipient]
        if context.find_member(recipient) is None:
            return entry.submitted_at_s
        with suppress(StorageError):
            if (steady_s := find_contact_time_s(context.store, recipient)) is not None:
                return now_s - context.clock.measure_age_s(steady_s, 0)
        return -math.inf

    def _adapt_to_proof(self, entry: OutboxEntry, now_s: float) -> None:
        """Update the congestion window and the pacing of the flow and of repairs."""
        self._reset_overflow_timer(entry, now_s)
        if entry.first_sent_at_s is None:
            if entry.is_repair:
                self._repairs.postpone_repairs(now_s)
            return
        if entry.measures_queueing:
            proof_time_s = now_s - entry.first_sent_at_s
            is_window_limited = not all(map(self._has_capacity, (WindowKind.ROUTINE, WindowKind.GROUP)))
            timeout_min_s = self._context.network.get_retry_timeout_s(entry.transfer.destination)
            self._congestion.record_proof(proof_time_s, is_window_limited, now_s, timeout_min_s)
            entry.flow.record_proof(proof_time_s, self._context.network.paces_senders, now_s)
        if entry.is_repair:
            self._repairs.record_success()

    def _reset_overflow_timer(self, entry: OutboxEntry, now_s: float) -> None:
        if entry.is_overflow and entry.window:
            self._overflow_times_s[entry.window] = now_s

    def _release_due_repairs(self, now_s: float) -> None:
        while self._delay_heap and self._delay_heap[0][0] <= now_s:
            _, message_id = heapq.heappop(self._delay_heap)
            entry = self._entries.get(message_id)
            if entry and entry.flow.reason is PendingReason.PROOF_DEFERRED:
                entry.flow.reason = PendingReason.QUEUED
                self._repairs.add_repair(entry.flow.recipient, message_id, now_s)
        for message_id in self._repairs.take_allowed_repairs(now_s):
            self._release_entry(self._entries[message_id], now_s)

    def _dispatch_flows(self, now_s: float) -> None:
        flows = [flow for flow in self._flows.values() if flow.waiting and flow.resume_at_s <= now_s]
        flows.sort(key=lambda flow: flow.get_dispatch_key(now_s))
        for flow in flows:
            flow.reason = PendingReason.QUEUED
        ready_flows = flows
        while ready_flows:  # Round robin: one attempt per flow in each pass.
            ready_flows = [
                f for f in ready_flows if self._has_slot(f, now_s) and self._start_attempt(f, now_s)
            ]
        group_flows = [flow for flow in flows if flow.window is WindowKind.GROUP]
        self.has_waiting_copies = bool(group_flows)
        self.needs_attachments = any(flow.is_absent(now_s) for flow in group_flows)
        overflow_at_s = self._start_overflow_attempts(flows, now_s)
        resume_times_s = (max(flow.resume_at_s, flow.backlog_check_s) for flow in self._flows.values())
        self._dispatch_at_s = min((overflow_at_s, *(time_s for time_s in resume_times_s if time_s > now_s)))

    def _start_overflow_attempts(self, flows: list[Flow], now_s: float) -> float:
        """Serve the most recently active of the `flows` that got no slot. Return when the next is due."""
        oldest_times_s = dict.fromkeys(WindowKind, math.inf)
        for entry in self._in_flight.values():
            assert entry.window is not None
            oldest_times_s[entry.window] = min(oldest_times_s[entry.window], entry.flow.active_at_s)
        due_s = math.inf
        candidates = (flow for flow in flows if flow.can_overflow and flow.resume_at_s <= now_s)
        for flow in sorted(candidates, key=lambda flow: -flow.active_at_s):
            entry, window = flow.waiting[0], flow.window
            if flow.active_at_s <= oldest_times_s[window]:
                continue
            if now_s < self._overflow_times_s[window]:
                due_s = min(due_s, self._overflow_times_s[window])
            elif self._start_attempt(flow, now_s):
                entry.is_overflow, self._overflow_times_s[window] = True, now_s + OVERFLOW_INTERVAL_S
        return due_s

    def _has_slot(self, flow: Flow, now_s: float) -> bool:
        if flow.can_start_attempt and (flow.is_exempt_from_window or self._has_capacity(flow.window)):
            return True
        return self._backlog.can_exceed_windows(flow, self._in_flight.values(), now_s)

    def _has_capacity(self, window: WindowKind) -> bool:
        routine_count = self._window_usage[WindowKind.ROUTINE]
        factor = PACED_WINDOW_FACTOR if self._context.network.paces_senders else 1
        size = compute_window_size(
            window, self._context.profile, factor * self._congestion.window, routine_count
        )
        return self._window_usage[window] < size

    def _start_attempt(self, flow: Flow, now_s: float) -> bool:
        """Move the first waiting entry of `flow` into flight if possible. Return whether it moved."""
        if not (self._check_route(flow, now_s) and self._backlog.permit_attempt(flow, now_s)):
            return False
        entry = flow.waiting[0]
        try:
            if reason := entry.transfer.prepare_attempt(now_s):
                flow.defer_attempts(reason, now_s + POLL_INTERVAL_S)
                return False
            entry.unsent_packets = entry.unsent_packets or entry.transfer.create_attempt(now_s)
        except StorageError:
            flow.defer_attempts(PendingReason.STORAGE_FAILED, now_s + STORAGE_RETRY_S)
            return False
        flow.in_flight_count += 1
        entry.started_at_s, flow.backlog_released_s = now_s, min(flow.backlog_released_s, now_s)
        entry.window, entry.flow_timeout_count, entry.is_overflow = flow.window, flow.timeout_count, False
        self._window_usage[flow.window] += 1
        flow.waiting.popleft()
        self._in_flight[entry.message.message_id] = entry
        self._transmit_packets(entry, now_s)
        is_in_flight = entry.message.message_id in self._in_flight
        self._attempt_count += is_in_flight
        return is_in_flight

    def _check_route(self, flow: Flow, now_s: float) -> bool:
        """Return whether `flow` may use the network now, and defer it otherwise."""
        can_reach = self._context.network.can_reach(flow.waiting[0].transfer.destination, now_s)
        if not can_reach or must_await_gateway(self._context, flow.waiting[0].message):
            if flow.unreachable_since_s is None and not can_reach:  # Only an outage causes the jitter below.
                flow.unreachable_since_s = now_s
            flow.waiting[0].has_awaited_route = True
            flow.defer_attempts(PendingReason.NO_ROUTE, now_s + POLL_INTERVAL_S)
            return False
        if flow.unreachable_since_s is None:
            return True
        outage_s = now_s - flow.unreachable_since_s
        flow.unreachable_since_s, flow.timeout_count = None, 0
        if flow.is_emergency:
            return True
        # All endpoints of a partition regain their route at the same time.
        jitter_s = min(outage_s * _DRAIN_JITTER_SHARE, _DRAIN_JITTER_MAX_S)
        # What a person has just written is no backlog, so it waits at most as long again as it has waited.
        written_times_s = (e.dispatch_order for e in flow.waiting if not is_position_report(e.message))
        jitter_s = min(jitter_s, max(now_s - max(written_times_s, default=-math.inf), 0))
        flow.defer_attempts(PendingReason.QUEUED, now_s + self._context.random.uniform(0, jitter_s))
        return flow.resume_at_s <= now_s

    def _transmit_packets(self, entry: OutboxEntry, now_s: float) -> None:
        """Queue the rest of the attempt, and start its timeout once all of it has left the queue."""
        network = self._context.network
        while entry.unsent_packets and network.send_packet(entry.unsent_packets[0], now_s):
            entry.sent_packets.append(entry.unsent_packets.pop(0))
            if not entry.unsent_packets:
                network.expect_proof(entry.sent_packets[-1])
        entry.is_queued = any(map(network.is_queued, entry.sent_packets))
        if entry.is_queued:
            entry.deadline_s = now_s + POLL_INTERVAL_S
        elif entry.unsent_packets:
            self._detach_entry(entry, now_s)
            entry.flow.return_entry(entry)
            entry.flow.defer_attempts(PendingReason.QUEUED, now_s + POLL_INTERVAL_S)
        else:
            if entry.first_sent_at_s is None:
                entry.first_sent_at_s = now_s
            entry.sent_at_s = now_s
            timeout_s = self._congestion.draw_timeout_s(entry.message.is_emergency, now_s)
            deadline_s = max(now_s + timeout_s, self._get_repair_end_s(entry))
            entry.deadline_s = deadline_s + entry.transfer.timeout_extension_s

    def _get_repair_end_s(self, entry: OutboxEntry) -> float:
        """Return until when the latest attempt is left to the network's own repair.

        A handheld's radio repeats an emergency early by itself, and a new attempt would only add to a burst.
        """
        repair_s = self._context.network.get_retry_timeout_s(entry.transfer.destination)
        is_halved = entry.message.is_emergency and not self._context.profile.is_radio
        return entry.sent_at_s + repair_s / (2 if is_halved else 1)

    def _handle_timeout(self, entry: OutboxEntry, now_s: float) -> None:
        flow = entry.flow
        self._timeout_count += 1
        is_present = entry.window is WindowKind.GROUP and not flow.is_absent(now_s)
        if (entry.window is WindowKind.ROUTINE or is_present) and not entry.timeout_count:
            self._congestion.record_timeout()
        self._detach_entry(entry, now_s)
        entry.timeout_count += 1
        entry.is_repair |= entry.timeout_count >= PROBE_TIMEOUT_COUNT and is_group_copy(entry.message)
        if entry.is_repair:
            self._defer_repair(entry, now_s)
            return
        if flow.timeout_count == entry.flow_timeout_count:  # Concurrent attempts count once.
            flow.timeout_count += 1
        if entry.timeout_count <= PROBE_TIMEOUT_COUNT:
            flow.return_entry(entry)
        else:  # A message that is never proven must not block later ones.
            entry.dispatch_order = now_s + _SHUFFLE_INTERVAL_S
            flow.insert_entry(entry)
        backoff_s = self._congestion.draw_backoff_s(flow.timeout_count, flow.is_emergency)
        flow.defer_attempts(PendingReason.RETRY_BACKOFF, now_s + backoff_s)

    def _defer_repair(self, entry: OutboxEntry, now_s: float) -> None:
        self._isolate_entry(entry, PendingReason.RETRY_BACKOFF)
        backoff_s = self._congestion.draw_backoff_s(entry.timeout_count, entry.flow.is_emergency)
        self._repairs.add_repair(entry.flow.recipient, entry.message.message_id, now_s + backoff_s)

    def _expire_messages(self, now_s: float) -> None:
        """Fail the expired messages in one commit, because all copies of a group message expire together."""
        heap, store = self._expiry_heap, self._context.store
        message_ids: dict[bytes, None] = {}  # One that was on standby can be in the heap twice.
        while heap and (heap[0][0] <= now_s or heap[0][1] not in self._entries):
            entry = self._entries.get(heapq.heappop(heap)[1])
            if entry and not entry.is_standby and entry.expiry_s <= now_s:
                if self.is_failure_deferred(entry, now_s):
                    self._suspend_entry(entry, PendingReason.STANDBY, now_s)
                elif not self._postpone_failure(entry, now_s):
                    message_ids[entry.message.message_id] = None
        if not message_ids:
            return
        try:
            with store.open_transaction():
                messages = list(map(store.mark_failed, message_ids))
                record_answer_failures(store, messages, self._context.clock.get_steady_s())
                self._log_outcomes(messages)
        except StorageError:
            for message_id in message_ids:
                heapq.heappush(heap, (now_s + STORAGE_RETRY_S, message_id))
                self._suspend_entry(self._entries[message_id], PendingReason.STORAGE_FAILED, now_s)
            return
        for message in messages:
            self.end_message(message, now_s)

    def _postpone_failure(self, entry: OutboxEntry, now_s: float) -> bool:
        """Hold an entry that only the wall clock has expired, until the network can supply the mesh time."""
        context, message = self._context, entry.message
        lifetime_s = context.measure_lifetime_s(message)
        is_measurable = context.clock.awaits_mesh_time(message.created_at_s, message.clock_offset_s)
        if lifetime_s <= 0 or message.author or not is_measurable:
            return False
        if self._hold_ends_s.get(entry.flow, now_s) > now_s and entry.flow.reason is PendingReason.NO_ROUTE:
            return True  # The heap had it twice.
        had_no_route = entry.has_awaited_route
        can_reach = context.network.can_reach(entry.transfer.destination, now_s)
        entry.has_awaited_route = not can_reach or must_await_gateway(context, message)
        if not (had_no_route or entry.has_awaited_route):
            return False
        self._suspend_entry(entry, PendingReason.NO_ROUTE, now_s)
        end_s = self._hold_ends_s[entry.flow] = now_s + min(
            MESH_TIME_TIMEOUT_S, lifetime_s + _EXPIRY_MARGIN_S
        )
        heapq.heappush(self._expiry_heap, (end_s, message.message_id))
        return True

    def _log_outcomes(self, messages: list[OutboxMessage]) -> None:
        for message in messages:
            if message.is_shared and self._context.incident_log:
                self._context.incident_log.append_outcome(
                    message, self.is_proof_carried and bool(message.proof)
                )

    def _detach_entry(self, entry: OutboxEntry, now_s: float) -> None:
        """Take `entry` out of its flow's queue, or out of flight."""
        if entry.window is None:
            entry.flow.waiting.remove(entry)
        else:
            self._window_usage[entry.window] -= 1
            entry.window = None
            entry.flow.in_flight_count -= 1
            del self._in_flight[entry.message.message_id]
        entry.is_queued = False
        while entry.sent_packets:
            self._context.network.cancel_packet(entry.sent_packets.pop())
        self._request_dispatch(now_s)

    def _remove_entry(self, entry: OutboxEntry, now_s: float) -> None:
        self._detach_entry(entry, now_s)
        del self._entries[entry.message.message_id]
        self._repairs.remove_repair(entry.message.recipient, entry.message.message_id)
        self._remove_idle_flow(entry.flow)

    def _remove_idle_flow(self, flow: Flow) -> None:
        flow_key = flow.recipient, flow.priority
        if not flow.waiting and not flow.in_flight_count and self._flows.get(flow_key) is flow:
            del self._flows[flow_key]
