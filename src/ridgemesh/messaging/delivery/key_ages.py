"""The age that a recipient reports for its newest order key, if that arrived before its host's boot.

The wall clock alone cannot tell time without power from a correction. The mesh clock measures that time.
Failing that, the clock of the key's author confirms it.
"""

from ridgemesh.crypto.roster import Member
from ridgemesh.messaging.clock import CLOCK_STEP_MIN_S
from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.records import SEQUENCE_COUNT
from ridgemesh.messaging.store.inbox_order import NewestKey, list_conflicting_keys

QUERY_TIMEOUT_S = 30.0  # Each author is asked once, and an absent one delays a proof by this much.


class KeyAges:
    def __init__(self, context: MessagingContext) -> None:
        self._context = context
        self._author_offsets_s: dict[bytes, float] = {}  # Each author's Unix time minus the steady time.
        self._queried_authors: set[bytes] = set()

    def estimate_age_s(self, newest: NewestKey) -> float:
        clock, times_s = self._context.clock, (newest.received_at_s, newest.clock_offset_s)
        age_s = clock.measure_age_s(*times_s)
        if (downtime_s := self._measure_downtime_s(newest)) is not None:
            return age_s + downtime_s
        if newest.key // SEQUENCE_COUNT > self._context.get_utc_s():
            return clock.estimate_age_s(*times_s)
        if newest.author in self._author_offsets_s:
            author_age_s = clock.get_steady_s() + self._author_offsets_s[newest.author] - newest.created_at_s
            return max(age_s, min(author_age_s, clock.estimate_age_s(*times_s)))
        return age_s

    def find_author_to_query(self, message_id: bytes) -> Member | None:
        """Return the coordinator whose time could raise the age of a key that conflicts with `message_id`."""
        context = self._context
        for newest in filter(None, list_conflicting_keys(context.store, message_id)):
            wall_age_s = context.clock.estimate_age_s(newest.received_at_s, newest.clock_offset_s)
            if (
                newest.author
                and newest.author not in self._queried_authors
                and self._measure_downtime_s(newest) is None
                and wall_age_s > self.estimate_age_s(newest) + CLOCK_STEP_MIN_S
            ):
                return context.find_member(newest.author)
        return None

    def end_query(self, author: bytes) -> None:
        self._queried_authors.add(author)

    def record_author_time(self, author: bytes, utc_s: float) -> None:
        self._author_offsets_s[author] = utc_s - self._context.clock.get_steady_s()
        self.end_query(author)

    def _measure_downtime_s(self, newest: NewestKey) -> float | None:
        """A coordinator's row can be from a peer's log, and its time then belongs to no boot of this host."""
        if self._context.incident_log:
            return None
        return self._context.clock.measure_downtime_s(newest.received_at_s, newest.clock_offset_s)
