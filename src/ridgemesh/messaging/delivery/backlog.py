"""Prioritizes a handheld's new messages over its backlog.

An overloaded channel that serves its senders in order makes every message late. So a flow that has only
overdue messages or superseded positions waits before each window of attempts. The wait is proportional to the
age of its next message. It is bounded and shrinks before the expiry, which prevents starvation. A new text
still follows the older texts of its flow, and ends their wait.
journal/late-backlog.md has the measurements.
"""

import math
from collections.abc import Iterable
from itertools import takewhile

from ridgemesh.core.radio_packet import PacketKind
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.flows import FLOW_WINDOW, Flow, OutboxEntry, WindowKind, is_group_copy

OVERDUE_AGE_S = 120.0
WAIT_MAX_S = 3600.0  # Limits the mean. A wait lasts up to twice its mean.

_SINGLE_OVERDUE_AGE_S = 300.0  # For a flow's only message, whose delay is usually loss and not a backlog.
_WAIT_PER_AGE = 2.0
_OVERTAKEN_WAIT_PER_AGE = 6.0
_OVERLOAD_MEMORY_S = 300.0  # The waits decay with this time constant, so the backlog uses a free channel.
_EXPIRY_RESERVE_S = 300.0  # The waits of all of a flow's windows end this long before its first expiry.
_CHECK_INTERVAL_S = 10.0


def _is_timely(entry: OutboxEntry, now_s: float) -> bool:
    return not entry.is_backlog and now_s <= entry.submitted_at_s + OVERDUE_AGE_S


def _has_timely_entry(flow: Flow, now_s: float) -> bool:
    current_entries = takewhile(lambda entry: not entry.is_backlog, flow.waiting)
    return any(_is_timely(entry, now_s) for entry in current_entries)


class BacklogPacer:
    """The state of each wait is in its `Flow`."""

    def __init__(self, context: MessagingContext) -> None:
        self._context = context

    def _compute_mean_wait_s(self, entry: OutboxEntry, now_s: float) -> float:
        """Return 0 for an `entry` that need not wait."""
        if entry.flow.is_emergency or _is_timely(entry, now_s) or is_group_copy(entry.message):
            return 0.0
        age_s = max(now_s - entry.submitted_at_s, OVERDUE_AGE_S)
        if age_s < _SINGLE_OVERDUE_AGE_S and len(entry.flow.waiting) + entry.flow.in_flight_count == 1:
            return 0.0
        wait_s = min(age_s * (_OVERTAKEN_WAIT_PER_AGE if entry.is_backlog else _WAIT_PER_AGE), WAIT_MAX_S)
        wait_s *= math.exp(-self._context.network.get_overload_age_s(now_s) / _OVERLOAD_MEMORY_S)
        if wait_s > _CHECK_INTERVAL_S:
            entries = [entry, *(other for other in entry.flow.waiting if other is not entry)]
            lifetime_s = min(other.expiry_s for other in entries) - now_s - _EXPIRY_RESERVE_S
            wait_s = min(wait_s, lifetime_s / math.ceil(len(entries) / entry.flow.window_size))
        return wait_s if wait_s > _CHECK_INTERVAL_S else 0.0

    def permit_attempt(self, flow: Flow, now_s: float) -> bool:
        """Advance the wait of `flow`. If this returns False, call it again by `flow.backlog_check_s`."""
        elapsed_s = min(now_s - flow.backlog_check_s, 0) + _CHECK_INTERVAL_S
        flow.backlog_check_s = -math.inf
        if _has_timely_entry(flow, now_s):
            if self._context.network.paces_senders:  # Send the backlog in the same scheduled frame.
                flow.backlog_released_s = now_s
            return True
        mean_wait_s = self._compute_mean_wait_s(flow.waiting[0], now_s)
        if not mean_wait_s or now_s <= flow.backlog_released_s:
            return True
        if flow.backlog_wait_count <= 0:
            flow.backlog_wait_count, elapsed_s = self._context.random.uniform(0, 2), 0
        flow.backlog_wait_count -= elapsed_s / mean_wait_s
        if flow.backlog_wait_count <= 0:
            flow.backlog_released_s = math.inf
            return True
        flow.backlog_check_s = now_s + _CHECK_INTERVAL_S
        return False

    def must_withdraw(self, entry: OutboxEntry, now_s: float) -> bool:
        """Return whether the attempt of `entry`, which awaits its first hop, should yield to newer ones.

        A long text would lose its progress, and an outsider's message would need another lookup.
        """
        return (
            now_s > entry.started_at_s + OVERDUE_AGE_S
            and [packet.kind for packet in entry.sent_packets + entry.unsent_packets] == [PacketKind.MESSAGE]
            and self._compute_mean_wait_s(entry, now_s) > 0
        )

    def can_exceed_windows(self, flow: Flow, in_flight: Iterable[OutboxEntry], now_s: float) -> bool:
        """Return whether `flow` starts with a new message, and the backlog fills the windows."""
        return (
            self._context.profile.is_radio
            and flow.window is WindowKind.ROUTINE
            and flow.in_flight_count < 2 * flow.window_size
            and bool(flow.waiting)
            and _is_timely(flow.waiting[0], now_s)
            and sum(_is_timely(entry, now_s) for entry in in_flight) < FLOW_WINDOW
        )
