"""Polls the gateways' stores, and reads from them, newest first, the entries that no peer supplies.

A poll also proposes this coordinator as an owner, and acknowledges the store position that it has saved.
"""

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from ridgemesh.core.bounded import insert_bounded
from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.core.ranges import RangeSet
from ridgemesh.gateway.log_store.messages import RUN_COUNT_MAX, Parts, Poll, Read, Run, Summary
from ridgemesh.gateway.log_store.parts import RecordPart, parse_part
from ridgemesh.gateway.peers.owners import OWNER_POLL_INTERVAL_S
from ridgemesh.incident.streams.links import RequestLink, SendMessage, create_request_id
from ridgemesh.incident.streams.sealing import OutdatedRosterError, Sealer
from ridgemesh.incident.streams.stream_log import StreamEntry, StreamLog

_STANDBY_POLL_INTERVAL_S = 300.0  # For non-owners, which receive a store's entries through the owners.
_RETRY_INTERVAL_S_MAX = 60.0
_RECHECK_INTERVAL_S = 0.5
_READ_COUNT_MAX = 12  # The limit on concurrent `Read` requests.
_INCOMPLETE_RECORD_COUNT_MAX = 1024
_TIMEOUT_COUNT_MAX = 2


@dataclass(slots=True)
class Store:
    """A coordinator's view of one gateway's store."""

    link: RequestLink = field(default_factory=RequestLink)
    summary: Summary | None = None  # The most recent response to a poll.
    can_store: bool = True  # False after the gateway has refused a write.
    is_awaited: bool = True  # The first poll since the registration at the hub is unanswered.
    has_missing_entries: bool = False  # The last range checked had entries that this log lacked.
    timer_s: float = -math.inf
    request_id: int = 0  # The id of the outstanding request, or 0.
    poll_due_s: float = -math.inf
    end_position: int = 0  # As of the last periodic poll, so that new parts cannot starve the old ones.
    end_seen_at_s: float = -math.inf
    checked: RangeSet = field(default_factory=RangeSet)  # The store positions already compared.
    unreadable_position: float = math.inf  # The position of the first part that needs a newer roster.
    span: Summary | None = None  # The summary whose missing entries are being read.

    @property
    def is_responsive(self) -> bool:
        return self.summary is not None and not self.link.timeout_count


class StoreReader:
    """`is_read_deferred(runs, seen_at_s, now_s)` returns whether another source will supply `runs` first."""

    def __init__(
        self,
        streams: StreamLog,
        sealer: Sealer,
        send_message: SendMessage,
        is_read_deferred: Callable[[list[Run], float, float], bool],
        random: Random,
    ) -> None:
        self.timer_s = math.inf
        self.stores: dict[int, Store] = {}  # By the gateway's short address.
        self.initial_timeout_s = 0.0
        self.rejected_record_count = 0
        self.loss_count = 0  # Counts the stores that have restarted with data loss.
        self._streams, self._sealer, self._send_message = streams, sealer, send_message
        self._is_read_deferred, self._random = is_read_deferred, random
        self._can_own = self._is_passive = False
        self._reading: set[int] = set()  # The gateways with an outstanding `Read`.
        self._first_responses: dict[int, Parts] | None = None  # By gateway, while `is_gathering`.
        self._incomplete: OrderedDict[tuple[object, ...], dict[int, RecordPart]] = OrderedDict()

    @property
    def is_awaiting_stores(self) -> bool:
        return any(store.is_awaited for store in self.stores.values())

    @property
    def is_gathering(self) -> bool:
        """Whether a join's first reads are buffered. One store may have an SOS, and another its end."""
        return self._first_responses is not None

    @property
    def has_missing_entries(self) -> bool:
        return any(store.has_missing_entries for store in self.stores.values())

    def get_timeout_s(self, gateway: int) -> float:
        """Return the timeout of a request to `gateway`, or 0 if its store is unresponsive."""
        store = self.stores.get(gateway)
        return store.link.get_timeout_s(0) if store and store.is_responsive else 0

    def set_gateways(self, gateways: list[int], now_s: float) -> None:
        """Set the stores to poll. Call it after each roster change."""
        self.stores = {gateway: self.stores.get(gateway) or Store() for gateway in gateways}
        self._reading &= self.stores.keys()
        self.timer_s = now_s
        for store in self.stores.values():
            if store.unreadable_position < math.inf:
                store.checked, store.unreadable_position, store.poll_due_s = RangeSet(), math.inf, now_s
                store.timer_s = now_s

    def start_join(self, initial_timeout_s: float, now_s: float) -> None:
        self.initial_timeout_s = initial_timeout_s
        if self._is_passive:
            return
        self._reading.clear()
        self._first_responses = self._first_responses or {}
        for gateway, store in self.stores.items():
            store.is_awaited, store.can_store, store.request_id, store.link.timeout_count = True, True, 0, 0
            self.request_poll(gateway, now_s)

    def set_ownership(self, can_own: bool, now_s: float) -> None:
        if can_own != self._can_own:
            self._can_own = can_own
            for gateway in self.stores:
                self.request_poll(gateway, now_s)

    def set_passive(self, is_passive: bool, now_s: float) -> None:
        """A passive coordinator, one with a high rank, polls only periodically and ignores `request_poll`."""
        was_passive, self._is_passive = self._is_passive, is_passive
        for gateway in self.stores if was_passive and not is_passive else ():
            self.request_poll(gateway, now_s)

    def request_poll(self, gateway: int, now_s: float) -> None:
        if (store := self.stores.get(gateway)) and not self._is_passive:
            store.poll_due_s = now_s
            if not store.request_id or store.link.timeout_count:
                store.request_id, store.timer_s, self.timer_s = 0, now_s, now_s

    def receive_summary(self, gateway: int, summary: Summary, now_s: float) -> None:
        store = self.stores[gateway]
        store.link.record_response(summary.request_id, 0, now_s)
        if store.summary is None or store.summary.boot_id != summary.boot_id:
            self.loss_count += summary.store_end_position < store.end_position
            store.checked, store.unreadable_position, store.end_position = RangeSet(), math.inf, 0
        if summary.end_position > store.end_position:
            store.end_position, store.end_seen_at_s = summary.end_position, now_s
        store.summary = store.span = summary
        store.can_store, store.is_awaited = summary.can_store, False
        if summary.is_owner:
            store.poll_due_s = min(store.poll_due_s, now_s + OWNER_POLL_INTERVAL_S)
        store.checked.add_range(0, summary.store_start_position)
        self._finish_request(gateway, store, now_s)

    def receive_parts(self, gateway: int, response: Parts, now_s: float) -> None:
        """May raise `StorageError`, and a timeout then repeats the request."""
        store = self.stores[gateway]
        store.link.record_response(response.request_id, sum(map(len, response.list_parts())), now_s)
        if self._first_responses is not None and response.request_id == store.request_id:
            self._first_responses[gateway], store.timer_s = response, math.inf
        else:
            self._merge_parts(gateway, store, response, now_s)

    def merge_first_responses(self, now_s: float) -> None:
        """End `is_gathering` once each store has answered or timed out. May raise `StorageError`."""
        responses = self._first_responses
        if responses is None or self.is_awaiting_stores or self._reading - responses.keys():
            return
        stores, self._first_responses = {g: self.stores[g] for g in responses if g in self.stores}, None
        for store in stores.values():
            store.timer_s = min(store.timer_s, now_s + store.link.get_timeout_s(self.initial_timeout_s))
            self.timer_s = min(self.timer_s, store.timer_s)
        for gateway, store in stores.items():
            self._merge_parts(gateway, store, responses[gateway], now_s)

    def _merge_parts(self, gateway: int, store: Store, response: Parts, now_s: float) -> None:
        entries, is_readable = self._open_parts(gateway, response.list_parts())
        self._streams.merge_entries(entries)
        if store.summary and response.boot_id == store.summary.boot_id:
            store.checked.add_range(response.start_position, response.end_position)
            if not is_readable:
                store.unreadable_position = min(store.unreadable_position, response.start_position)
        else:
            store.span, store.poll_due_s = None, now_s
        if response.request_id == store.request_id:
            self._finish_request(gateway, store, now_s)

    def handle_timer(self, now_s: float) -> None:
        if now_s < self.timer_s:
            return
        for gateway, store in self.stores.items():
            if now_s >= store.timer_s:
                if store.request_id:
                    self._handle_timeout(gateway, store, now_s)
                self._send_request(gateway, store, now_s)
        self.timer_s = min((store.timer_s for store in self.stores.values()), default=math.inf)

    def _handle_timeout(self, gateway: int, store: Store, now_s: float) -> None:
        self._reading.discard(gateway)
        store.link.record_timeout()
        store.request_id, store.is_awaited = 0, False
        store.poll_due_s = now_s
        if self._is_passive:
            store.span, store.has_missing_entries = None, False
            store.poll_due_s += _STANDBY_POLL_INTERVAL_S * self._random.uniform(0.2, 1)
        elif store.link.timeout_count >= _TIMEOUT_COUNT_MAX:
            store.span, store.has_missing_entries = None, False
            store.poll_due_s += min(2.0 ** min(store.link.timeout_count, 8), _RETRY_INTERVAL_S_MAX)

    def _finish_request(self, gateway: int, store: Store, now_s: float) -> None:
        self._reading.discard(gateway)
        store.request_id = 0
        self._send_request(gateway, store, now_s)
        self.timer_s = min(self.timer_s, store.timer_s)

    def _send_request(self, gateway: int, store: Store, now_s: float) -> None:
        request = self._create_request(gateway, store, create_request_id(now_s), now_s)
        if request:
            store.request_id = request.request_id
            store.timer_s = now_s + store.link.get_timeout_s(self.initial_timeout_s)
            self._send_message(gateway, request, now_s)
        else:
            store.timer_s = now_s + _RECHECK_INTERVAL_S if store.span else store.poll_due_s

    def _create_request(
        self, gateway: int, store: Store, request_id: int, now_s: float
    ) -> Poll | Read | None:
        runs, gaps = self._check_span(store), store.checked.list_gaps(0, store.end_position)
        boot_id = store.summary.boot_id if store.summary else 0
        held_position = int(min(store.checked.find_first_gap(0), store.unreadable_position))
        if now_s >= store.poll_due_s:
            is_owner = store.summary is None or store.summary.is_owner
            interval_s = OWNER_POLL_INTERVAL_S if is_owner else _STANDBY_POLL_INTERVAL_S
            store.poll_due_s = now_s + interval_s * self._random.uniform(0.8, 1)
            start_position = gaps[-1][0] if gaps and gaps[-1][1] == store.end_position else store.end_position
            return Poll(request_id, self._can_own, boot_id, held_position, start_position, 0)
        if store.span:
            if len(self._reading) >= _READ_COUNT_MAX or self._is_read_deferred(
                runs, store.end_seen_at_s, now_s
            ):
                return None
            self._reading.add(gateway)
            store.has_missing_entries = True
            start, end = store.checked.list_gaps(store.span.start_position, store.span.end_position)[-1]
            return Read(request_id, start, end, _cover_runs(runs), store.link.window_bytes)
        if gaps and store.is_responsive:
            return Poll(request_id, self._can_own, boot_id, held_position, *gaps[-1])
        store.has_missing_entries = False
        return None

    def _check_span(self, store: Store) -> list[Run]:
        """Return the missing runs of `store.span`, and clear the span if it needs no further read."""
        if (span := store.span) is None:
            return []
        runs = self._streams.list_missing_runs(span.runs)
        was_unread = (span.start_position, span.end_position) in store.checked.list_gaps(
            span.start_position, span.end_position
        )
        if not runs:
            store.checked.add_range(span.start_position, span.end_position)
            store.has_missing_entries &= not was_unread
        if not store.checked.list_gaps(span.start_position, span.end_position):
            store.span = None
        return runs

    def _open_parts(self, gateway: int, parts: list[bytes]) -> tuple[list[StreamEntry], bool]:
        """Return the entries of the completed records, oldest first, and whether the roster sufficed."""
        entries, is_readable = [], True
        for data in reversed(parts):
            try:
                part = parse_part(data)
                if not self._streams.list_missing_runs(
                    [Run(part.stream_id, part.first_sequence, part.end_sequence)]
                ):
                    continue
                record = self._incomplete.pop(key := (gateway, *part[:4], part.part_count), {})
                record[part.part_index] = part
                if len(record) < part.part_count:
                    insert_bounded(self._incomplete, key, record, _INCOMPLETE_RECORD_COUNT_MAX)
                else:
                    entries += self._sealer.open_record(list(record.values()))
            except MalformedPacketError:
                self.rejected_record_count += 1
            except OutdatedRosterError:
                is_readable = False
        return entries, is_readable


def _cover_runs(runs: list[Run]) -> list[Run]:
    """Return at most `RUN_COUNT_MAX` runs that cover `runs`. An empty list selects every part."""
    if len(runs) > RUN_COUNT_MAX:
        firsts = {run.stream_id: run.first_sequence for run in reversed(runs)}
        runs = list(
            {run.stream_id: run._replace(first_sequence=firsts[run.stream_id]) for run in runs}.values()
        )
    return runs if len(runs) <= RUN_COUNT_MAX else []
