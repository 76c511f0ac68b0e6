"""The outbox's queues, and the order and number of attempts. `outbox.py` makes all transitions.

Messages with the same recipient and priority form a flow, which has one backoff. Each `WindowKind` bounds its
own messages in flight. An unreachable recipient holds its slot until the timeout, so a full window still
starts one overflow attempt at intervals, for a flow that was written to or heard after one that holds a slot.
A group can have hundreds of unreachable members, so its unproven copies also wait in the `RepairQueue`.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto
from itertools import takewhile
from typing import Protocol

from ridgemesh.core.radio_packet import Packet
from ridgemesh.messaging.model import (
    COMMAND_RECIPIENT,
    GROUP_NOTICE_KINDS,
    Notice,
    NoticeKind,
    OutboxMessage,
    PendingReason,
    is_bulk,
    is_position_report,
)
from ridgemesh.messaging.network import NetworkProfile

FLOW_WINDOW = 3
PACED_WINDOW_FACTOR = 3  # With scheduled access, a round trip is long and a slot fits several messages.
PROBE_TIMEOUT_COUNT = 2  # A flow moves to the probe window after this many consecutive timeouts.
OVERFLOW_INTERVAL_S = 10.0  # Of each window. The proof of an overflow attempt allows the next at once.

_OVERFLOW_TIMEOUT_COUNT_MAX = 3
_PRESENCE_AGE_S_MAX = 4 * 3600  # A member that was heard within this time goes ahead of the others.
# After this many proofs without draining, a flow pauses whenever a slow proof indicates contention.
_FLOW_BURST_COUNT = 6
_PAUSE_PER_PROOF_TIME = 2.0
_CONTENTION_FACTOR = 1.25  # Relative to the flow's shortest proof time.
_PAUSE_MAX_S = 30.0
_PROBES_PER_ROUTINE_MESSAGE = 3  # Probes use airtime too, so their window shrinks as routine traffic grows.


class Transfer(Protocol):
    """The envelope-specific part of sending one message."""

    timeout_extension_s: float

    @property
    def destination(self) -> int: ...

    def prepare_attempt(self, now_s: float) -> PendingReason | None:
        """Return what prevents an attempt, after starting any work that removes it, or None."""

    def create_attempt(self, now_s: float) -> list[Packet]: ...


class WindowKind(Enum):
    SOS = auto()
    EMERGENCY = auto()
    ROUTINE = auto()
    GROUP = auto()  # The first attempts of a group's copies.
    PROBE = auto()  # Flows that stopped answering.
    REPAIR = auto()
    BULK = auto()


class FlowPriority(IntEnum):
    SOS = 0
    EMERGENCY = 1
    ROUTINE = 2
    BULK = 3  # The network may delay it for minutes, so it has its own window and backoff.


def get_flow_priority(message: OutboxMessage) -> FlowPriority:
    if not message.is_emergency:
        return FlowPriority.BULK if is_bulk(message) else FlowPriority.ROUTINE
    return FlowPriority.SOS if _has_notice_kind(message, NoticeKind.SOS) else FlowPriority.EMERGENCY


def is_group_copy(message: OutboxMessage) -> bool:
    return not message.is_emergency and _has_notice_kind(message, *GROUP_NOTICE_KINDS, NoticeKind.TEAM)


def _has_notice_kind(message: OutboxMessage, *kinds: NoticeKind) -> bool:
    return isinstance(message.content, Notice) and message.content.kind in kinds


@dataclass(slots=True, eq=False)
class OutboxEntry:
    message: OutboxMessage
    transfer: Transfer
    flow: "Flow"
    dispatch_order: float
    expiry_s: float
    submitted_at_s: float
    is_overflow: bool = False  # The latest attempt exceeded its window.
    is_repair: bool = False  # A group's copy that follows a broadcast, or attempts without an answer.
    is_backlog: bool = False  # A position report that a newer one has overtaken.
    has_awaited_route: bool = False
    window: WindowKind | None = None  # None while waiting.
    unsent_packets: list[Packet] = field(default_factory=list)
    sent_packets: list[Packet] = field(default_factory=list)  # Given to the network in this attempt.
    is_queued: bool = False  # One of those awaits its first hop.
    deadline_s: float = math.inf  # In flight: the next poll of the queue, or the timeout.
    started_at_s: float = -math.inf  # The start of the latest attempt.
    first_sent_at_s: float | None = None
    sent_at_s: float = -math.inf  # When the latest attempt left the queue.
    timeout_count: int = 0
    flow_timeout_count: int = 0  # The flow's count when the attempt started.

    @property
    def is_standby(self) -> bool:
        return self.flow.reason is PendingReason.STANDBY

    @property
    def measures_queueing(self) -> bool:
        """Whether the time from the first attempt to the proof is a sample for congestion control."""
        if self.message.is_emergency or self.flow.priority is FlowPriority.BULK:
            return False
        return self.timeout_count == 0 or not (
            self.timeout_count > PROBE_TIMEOUT_COUNT  # The time measures an outage.
            or self.transfer.timeout_extension_s  # An outsider may have ignored a token mode.
            or self.has_awaited_route  # The recipient's path may not have been restored yet.
            or self.is_repair  # The time includes the wait in the repair queue.
        )


def _is_position_report(entry: OutboxEntry) -> bool:
    return is_position_report(entry.message)


@dataclass(slots=True, eq=False)
class Flow:
    recipient: bytes
    priority: FlowPriority
    waiting: deque[OutboxEntry] = field(default_factory=deque)
    in_flight_count: int = 0
    timeout_count: int = 0
    proof_count: int = 0
    proof_time_min_s: float = math.inf
    resume_at_s: float = -math.inf
    paused_until_s: float = -math.inf
    window_size: int = FLOW_WINDOW
    reason: PendingReason = PendingReason.QUEUED
    unreachable_since_s: float | None = None
    heard_at_s: float = -math.inf
    active_at_s: float = -math.inf  # The later of `heard_at_s` and the newest submission.
    newest_position: OutboxEntry | None = None
    backlog_wait_count: float = 0.0  # The rest of the `BacklogPacer`'s wait, in mean waits.
    backlog_check_s: float = -math.inf
    backlog_released_s: float = -math.inf  # Attempts at this time need no wait. Infinite until one starts.

    @property
    def is_emergency(self) -> bool:
        return self.priority < FlowPriority.ROUTINE

    @property
    def is_exempt_from_window(self) -> bool:
        """Only the retries of an SOS to named recipients wait for a slot."""
        return self.priority is FlowPriority.SOS and (
            self.recipient == COMMAND_RECIPIENT or not all(entry.timeout_count for entry in self.waiting)
        )

    @property
    def can_overflow(self) -> bool:
        is_expected = self.recipient == COMMAND_RECIPIENT or self.timeout_count <= _OVERFLOW_TIMEOUT_COUNT_MAX
        return is_expected and bool(self.waiting) and not self.in_flight_count

    @property
    def window(self) -> WindowKind:
        if self.is_emergency:
            return WindowKind.SOS if self.priority is FlowPriority.SOS else WindowKind.EMERGENCY
        if self.priority is FlowPriority.BULK:
            return WindowKind.BULK
        if self.timeout_count >= PROBE_TIMEOUT_COUNT:
            return WindowKind.PROBE
        if not self.waiting or not all(is_group_copy(entry.message) for entry in self.waiting):
            return WindowKind.ROUTINE
        return WindowKind.REPAIR if self.waiting[0].is_repair else WindowKind.GROUP

    @property
    def can_start_attempt(self) -> bool:
        in_flight_max = 1 if self.window in (WindowKind.PROBE, WindowKind.BULK) else self.window_size
        return bool(self.waiting) and self.in_flight_count < in_flight_max

    def add_entry(self, entry: OutboxEntry) -> None:
        """Queue `entry`. The order is the newest position report, all other content, then the backlog."""
        self.active_at_s = max(self.active_at_s, entry.submitted_at_s)
        if not _is_position_report(entry):
            self.insert_entry(entry)
            return
        current_entries = takewhile(lambda other: not other.is_backlog, self.waiting)
        for older_entry in list(filter(_is_position_report, current_entries)):
            older_entry.is_backlog = True
            self.waiting.remove(older_entry)
            self.waiting.append(older_entry)
        self.waiting.appendleft(entry)
        self.newest_position = entry

    def return_entry(self, entry: OutboxEntry) -> None:
        """Queue `entry` again after an attempt, ahead of the later messages of its kind."""
        entry.is_backlog = _is_position_report(entry) and entry is not self.newest_position

        def rank_entry(other: OutboxEntry) -> tuple[bool, bool, int]:
            return other is not self.newest_position, other.is_backlog, other.message.row_id

        earlier_entries = takewhile(lambda other: rank_entry(other) < rank_entry(entry), self.waiting)
        self.waiting.insert(sum(1 for _ in earlier_entries), entry)

    def insert_entry(self, entry: OutboxEntry) -> None:
        """Queue `entry` last, but ahead of the backlog unless it belongs to it."""
        backlog = takewhile(lambda other: other.is_backlog and not entry.is_backlog, reversed(self.waiting))
        self.waiting.insert(len(self.waiting) - sum(1 for _ in backlog), entry)

    def get_dispatch_key(self, now_s: float) -> tuple[float, ...]:
        entry, is_group = self.waiting[0], self.window is WindowKind.GROUP
        rank = (self.timeout_count, -self.active_at_s, -self.heard_at_s) if is_group else ()
        return self.priority, is_group, entry.is_backlog, self.is_absent(now_s), *rank, entry.dispatch_order

    def is_absent(self, now_s: float) -> bool:
        return now_s - self.heard_at_s > _PRESENCE_AGE_S_MAX

    def record_contact(self, heard_at_s: float) -> None:
        self.heard_at_s = max(self.heard_at_s, heard_at_s)
        self.active_at_s = max(self.active_at_s, heard_at_s)

    def resize_window(self, is_paced: bool) -> None:
        self.window_size = FLOW_WINDOW * (PACED_WINDOW_FACTOR if is_paced else 1)

    def record_proof(self, proof_time_s: float, is_paced: bool, now_s: float) -> None:
        """With `is_paced`, the network schedules the senders, so the flow need not pause."""
        self.resize_window(is_paced)
        self.proof_count += 1
        self.proof_time_min_s = min(self.proof_time_min_s, proof_time_s)
        if (
            not is_paced
            and self.proof_count >= _FLOW_BURST_COUNT
            and proof_time_s > _CONTENTION_FACTOR * self.proof_time_min_s
        ):
            self.paused_until_s = now_s + min(_PAUSE_PER_PROOF_TIME * proof_time_s, _PAUSE_MAX_S)

    def defer_attempts(self, reason: PendingReason, resume_at_s: float) -> None:
        if resume_at_s >= self.resume_at_s:
            self.reason, self.resume_at_s = reason, resume_at_s


def compute_window_size(
    kind: WindowKind, profile: NetworkProfile, congestion_window: int, routine_count: int
) -> int:
    """Return how many messages of `kind` may be in flight while `routine_count` routine ones are."""
    match kind:
        case WindowKind.ROUTINE | WindowKind.GROUP:
            return congestion_window
        case WindowKind.EMERGENCY | WindowKind.SOS:
            return profile.emergency_window
        case WindowKind.REPAIR:  # Their delays pace repairs, and they are spread over all cells.
            return profile.window_max
        case WindowKind.BULK:
            return profile.probe_window_min
        case WindowKind.PROBE:
            size = profile.probe_window_max - _PROBES_PER_ROUTINE_MESSAGE * routine_count
            return max(profile.probe_window_min, size)
