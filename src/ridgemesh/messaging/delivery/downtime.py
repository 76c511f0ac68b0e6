"""The time for which the host was off, which counts toward an expiry once a second clock confirms it.

By its own wall clock, a node cannot tell a day without power from a clock that is now a day ahead.
The mesh clock measures that time, if the node had the same timebase before its shutdown. Otherwise,
if no second clock is heard, the recipient is asked for its time before the message is sent.
"""

import math
from contextlib import suppress

from ridgemesh.core.errors import StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.model import Notice, NoticeKind, OutboxMessage
from ridgemesh.messaging.store.contacts import find_clock_lag_s

CONFIRMATION_TIMEOUT_S = 120.0  # After a start, a message that may have expired waits this long at most.
MESH_TIME_TIMEOUT_S = 15.0  # After a route has appeared, the mesh clock is heard within this time.
CLOCK_TOLERANCE_S = 300.0

_ALERT_KINDS = (NoticeKind.SOS, NoticeKind.SOS_ACK, NoticeKind.SOS_CANCEL, NoticeKind.SOS_CLOSE)


def compute_wall_lifetime_s(context: MessagingContext, message: OutboxMessage, utc_s: float) -> float:
    """Return the time from `utc_s` to the expiry of `message`, or infinity if no downtime counts for it."""
    if _is_alert(message) or not context.clock.is_before_boot(message.created_at_s, message.clock_offset_s):
        return math.inf
    lifetime_s = _measure_mesh_lifetime_s(context, message)
    if is_downtime_measured(context, message):
        return lifetime_s
    with suppress(StorageError):  # A clock that was behind before the shutdown must not shorten the lifetime.
        lag_s: float = context.store.get_counter(_get_counter_name(message))
        offset_s = message.clock_offset_s + lag_s
        step_s = context.clock.get_offset_s() - offset_s  # The lag and the downtime together.
        lag_s += find_clock_lag_s(context.store, offset_s, step_s + CLOCK_TOLERANCE_S)
        return max(lifetime_s, message.expires_at_s + lag_s - utc_s)
    return math.inf


def is_downtime_measured(context: MessagingContext, message: OutboxMessage) -> bool:
    """Return whether `compute_wall_lifetime_s` needs no wall clock.

    A message from a peer's log may only seem to predate the boot, so the mesh clock just limits its age.
    """
    return message.author is None and _measure_mesh_lifetime_s(context, message) > -math.inf


def must_await_gateway(context: MessagingContext, message: OutboxMessage) -> bool:
    """Return whether a coordinator holds its `message` until a gateway has had time to tell the mesh time.

    A handheld is reachable only through a gateway, so the time before the first is heard costs nothing.
    """
    clock = context.clock
    if context.profile.is_radio or clock.get_steady_s() >= clock.gateway_heard_s + MESH_TIME_TIMEOUT_S:
        return False
    if (
        message.author
        or _is_alert(message)
        or not clock.awaits_mesh_time(message.created_at_s, message.clock_offset_s)
    ):
        return False
    recipient = context.find_member(message.recipient)
    return recipient is not None and recipient.role is Role.HANDHELD


def _measure_mesh_lifetime_s(context: MessagingContext, message: OutboxMessage) -> float:
    """Return negative infinity if the mesh clock has not measured the downtime."""
    downtime_s = context.clock.measure_downtime_s(message.created_at_s, message.clock_offset_s)
    return -math.inf if downtime_s is None else context.measure_lifetime_s(message) - downtime_s


def _is_alert(message: OutboxMessage) -> bool:
    return isinstance(message.content, Notice) and message.content.kind in _ALERT_KINDS


def save_clock_lag(context: MessagingContext, message: OutboxMessage) -> None:
    """Store how far the clock that dated `message` is behind this node's present one."""
    lag_s, name = int(context.clock.get_offset_s() - message.clock_offset_s), _get_counter_name(message)
    with suppress(StorageError):
        if lag_s > 1 + context.store.get_counter(name):
            context.store.advance_counter(name, lag_s)


def _get_counter_name(message: OutboxMessage) -> str:
    return f"clock_lag_s {message.created_at_s:.3f}"
