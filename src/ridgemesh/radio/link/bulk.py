"""When a node may transmit a bulk packet. Both access modes then treat that packet as a routine one.

A bulk packet waits until no other packet of the node is unacknowledged, and for an interval that grows with
the load of the channel. It never waits longer than the longest interval, so a transfer always progresses.
journal/traffic-classes.md has what other packets still lose to it.
"""

from collections.abc import Iterable

from ridgemesh.crypto.roster import Role
from ridgemesh.radio.context import RadioContext
from ridgemesh.radio.link.queue import QueueEntry, compute_age_s

# Per queue. The longest packet has five fragments. The retries of those ahead expire within 300 s, so a relay
# transmits each within 480 s.
BULK_COUNT_MAX = 6

# The longest frame with one packet lasts 1.2 s, so bulk takes 4% of a saturated relay's time.
_RELAY_INTERVAL_MAX_S = 30.0
_HANDHELD_INTERVAL_MAX_S = 120.0  # The five fragments of the longest packet leave within its lifetime.
# Bulk frames count as load, so bulk traffic alone keeps the busy share near `_UNPACED_BUSY_SHARE`.
_UNPACED_BUSY_SHARE = 0.08
_SATURATED_BUSY_SHARE = 0.25


def compute_bulk_due_s(
    context: RadioContext,
    bulk_entries: Iterable[QueueEntry],
    has_other_packets: bool,
    busy_share: float,
    sent_s: float,
    now_s: float,
) -> float:
    """Return when the first of `bulk_entries` may be sent, if the last bulk packet was sent at `sent_s`."""
    interval_max_s = _HANDHELD_INTERVAL_MAX_S if context.role is Role.HANDHELD else _RELAY_INTERVAL_MAX_S
    interval_max_s *= context.time_scale
    if has_other_packets:
        queued_s = now_s - max(compute_age_s(entry.queued_stamp, now_s) for entry in bulk_entries)
        return max(sent_s, queued_s) + interval_max_s
    load = (busy_share - _UNPACED_BUSY_SHARE) / (_SATURATED_BUSY_SHARE - _UNPACED_BUSY_SHARE)
    return sent_s + interval_max_s * min(max(load, 0.0), 1.0)
