"""A handheld's broadcast query for the members that can receive its waiting unicast group message.

Each attempt to an absent member holds a slot for minutes, and only coordinators can ask the gateways who is
attached. The query lists the waiting recipients, and the outbox serves those that answer first.
"""

import math
from collections.abc import Callable

from ridgemesh.messaging.context import MessagingContext
from ridgemesh.messaging.delivery.outbox import Outbox
from ridgemesh.messaging.delivery.records import ID_PREFIX_BYTES, ROUND_COUNT, FragmentStatusRecord

PRESENCE_PREFIX = b"\xfe" * (ID_PREFIX_BYTES - 2)  # The short address of bit 0 of the mask follows.

_CHECK_INTERVAL_S = 30.0
_RECIPIENT_COUNT_MIN = 6  # Fewer wait for at most two timeouts.
_MASK_BITS = 1280  # It fills a broadcast.
_QUERY_INTERVAL_MIN_S = 600.0
_ANSWER_WINDOW_MIN_S = 30.0
_ANSWER_WINDOW_MAX_S = 1800.0
_ANSWER_INTERVAL_S = 3.0


def is_member_queried(query: FragmentStatusRecord, short_address: int) -> bool:
    index = short_address - int.from_bytes(query.id_prefix[len(PRESENCE_PREFIX) :])
    return (
        query.id_prefix.startswith(PRESENCE_PREFIX) and index >= 0 and bool(query.received_mask >> index & 1)
    )


class PresenceQuerier:
    """`send_query(query, answer_window_s, now_s)` returns whether the network accepted the broadcast."""

    def __init__(
        self,
        context: MessagingContext,
        outbox: Outbox,
        send_query: Callable[[FragmentStatusRecord, int, float], bool],
    ) -> None:
        self.timer_s = math.inf
        self._context = context
        self._outbox = outbox
        self._send_query = send_query
        self._waiting_copies: dict[bytes, bytes] = {}  # At the last check.
        self._round_number = int(context.get_utc_s()) % ROUND_COUNT
        self._queried_ids: set[bytes] = set()
        self._started_count = 0  # Of copies, since the last query. Each shows that a slot was freed.
        self._window_end_s = self._repetition_due_s = -math.inf
        self._interval_s = _QUERY_INTERVAL_MIN_S
        self._is_query_local = False  # The last query was sent without an uplink.

    def handle_timer(self, now_s: float) -> None:
        """Call this after each `Outbox.handle_timer`."""
        if self.timer_s == math.inf and self._outbox.has_waiting_copies and self._context.profile.is_radio:
            self.timer_s, self._started_count = now_s, 0
        if now_s < self.timer_s:
            return
        previous_copies, copies = self._waiting_copies, self._outbox.list_waiting_copies()
        self._waiting_copies, self.timer_s = copies, now_s + _CHECK_INTERVAL_S if copies else math.inf
        started_count = len(previous_copies.keys() - copies.keys())
        self._started_count += started_count
        self._queried_ids &= copies.keys()
        if self._is_query_local and self._context.network.has_uplink:
            self._is_query_local, self._queried_ids, self._started_count = False, set(), 0
        if not self._queried_ids:
            self._interval_s = _QUERY_INTERVAL_MIN_S
        if previous_copies and not started_count and now_s >= self._window_end_s:
            self._query_recipients(now_s)

    def _query_recipients(self, now_s: float) -> None:
        context, is_repetition = self._context, now_s >= self._repetition_due_s
        short_addresses = {
            message_id: member.short_address
            for message_id, recipient in self._waiting_copies.items()
            if (is_repetition or message_id not in self._queried_ids)
            and (member := context.find_member(recipient))
            and context.network.can_reach(member.short_address, now_s)
        }
        if len(set(short_addresses.values())) < _RECIPIENT_COUNT_MIN:
            return
        start = min(short_addresses.values())
        indexes = {
            key: address - start for key, address in short_addresses.items() if address - start < _MASK_BITS
        }
        mask = sum(1 << index for index in set(indexes.values()))
        # The attempts that now fill the window are unanswered, and the earlier ones probably were answered.
        present_share = (self._started_count + 1) / (self._started_count + 1 + context.profile.window_max)
        window_s = _ANSWER_WINDOW_MIN_S + _ANSWER_INTERVAL_S * present_share * mask.bit_count()
        window_s = min(window_s, _ANSWER_WINDOW_MAX_S)
        self._round_number = (self._round_number + 1) % ROUND_COUNT  # Relays drop an identical broadcast.
        query = FragmentStatusRecord(PRESENCE_PREFIX + start.to_bytes(2), self._round_number, mask)
        if not self._send_query(query, int(window_s), now_s):
            return
        self._queried_ids = set(indexes) if is_repetition else self._queried_ids | indexes.keys()
        self._started_count, self._window_end_s = 0, now_s + window_s
        recipients = {self._waiting_copies[message_id] for message_id in indexes}
        self._outbox.defer_unheard_copies(recipients, self._window_end_s, now_s)
        self._repetition_due_s = self._window_end_s + self._interval_s
        self._interval_s *= 2
        self._is_query_local = not context.network.has_uplink
