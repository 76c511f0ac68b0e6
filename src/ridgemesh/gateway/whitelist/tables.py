"""The four whitelist tables: capacity, quotas, expiry and write-ahead. A live entry is never evicted."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from ridgemesh.core.arena import DEFAULT_STATE_BUDGET_BYTES, Arena
from ridgemesh.core.errors import InputError, StorageError
from ridgemesh.core.payloads import RefusalReason
from ridgemesh.gateway.whitelist.entries import (
    LAYOUTS,
    PENDING_REQUEST_FLAG,
    REPLY_LIFETIME_TICKS,
    TICK_S,
    EntryKind,
    LocalEntry,
    Record,
    ReplyEntry,
)
from ridgemesh.gateway.whitelist.hash_table import (
    BUCKET_COUNT,
    HashTable,
    LendingHashTable,
    compute_table_bytes,
)
from ridgemesh.gateway.whitelist.journal import Journal

# These are indexed by EntryKind. Capacities apply to the default budget; the reserve comes on top.
_TABLE_NAMES = ("local_addresses", "remote_addresses", "awaited_proofs", "links")
_CAPACITIES = (600, 2000, 200, 32)
_EMERGENCY_RESERVES = (4, 8, 4, 2)
_QUEUE_ROW_COUNT = 200  # The 3,000 bytes that the radio queue always has.
_SPARE_ROW_COUNTS = (0, _QUEUE_ROW_COUNT + 3, 0, 0)  # The `HandheldCache` keeps 3 rows of a full table.
_QUOTA_COSTS = (0, 1, 2, 8)
_QUEUE_DRAIN_S = 30

# A member's quota applies only to a table that is at least half full.
_QUOTA_LIMIT = 48
_EMERGENCY_QUOTA_LIMIT = 63
_QUOTA_REFILL_PER_TICK = 16
# Any backbone host can have a handheld accept links, so these get only a share of the link table.
_ACCEPTED_LINK_SHARE = 3 / 4
_CROWDED_LINK_SHARE = 5 / 8
_HANDHELD_ACCEPTED_LINK_SHARE = 1 / 4
# At 1.4 times the default capacity the journal's own buckets are half full. More would risk an overflow.
_CAPACITY_PERCENT_MAX = 140
_CAPACITY_PERCENT_MIN = 4
# A local entry's lease is rewritten once it has aged by this much, so at most once an hour.
LOCAL_REFRESH_TICKS = 12
STORAGE_RETRY_S = TICK_S / 5


class MentionRefusedError(Exception):
    """A mention cannot be stored, so its packet must not be forwarded."""

    def __init__(self, reason: RefusalReason, retry_after_s: float, key: bytes) -> None:
        super().__init__(f"mention refused: {reason.name}, retry after {retry_after_s:.0f} s")
        self.reason = reason
        self.key = key  # Of the packet's first mention, by which the handheld knows the packet.
        self.retry_after_s = max(1, math.ceil(retry_after_s))


class Mention(NamedTuple):
    kind: EntryKind
    key: bytes
    entry: LocalEntry | ReplyEntry


def _compute_capacities(arena: Arena, reserved_bytes: int) -> list[int]:
    """Scale `_CAPACITIES` with the budget, then reduce them until `reserved_bytes` of `arena` stay free."""
    percent_max = min(100 * arena.budget_bytes // DEFAULT_STATE_BUDGET_BYTES, _CAPACITY_PERCENT_MAX)
    for percent in range(max(percent_max, _CAPACITY_PERCENT_MIN), _CAPACITY_PERCENT_MIN - 1, -1):
        capacities = [_CAPACITIES[kind] * percent // 100 + _EMERGENCY_RESERVES[kind] for kind in EntryKind]
        table_bytes = sum(
            compute_table_bytes(capacities[kind], LAYOUTS[kind].value_bits, _SPARE_ROW_COUNTS[kind])
            for kind in EntryKind
        )
        required_bytes = arena.allocated_bytes + table_bytes + reserved_bytes
        if required_bytes <= arena.budget_bytes:
            return capacities
    raise InputError(
        f"state_budget_bytes={arena.budget_bytes} is too small: a gateway requires {required_bytes}"
    )


class Whitelist:
    """Restores itself from `journal`. Every durable change goes to flash, then to `replicate_records`.

    Caches may use the last `cache_bytes` of the remote table, and the radio queue its first rows.
    """

    def __init__(
        self,
        arena: Arena,
        reserved_bytes: int,
        cache_bytes: int,
        journal: Journal,
        own_short_address: int,
        replicate_records: Callable[[Sequence[Record], float], None],
        now_s: float,
    ) -> None:
        capacities = _compute_capacities(arena, reserved_bytes)
        local, remote, *others = (
            (arena, _TABLE_NAMES[kind], capacities[kind], LAYOUTS[kind].value_bits, _SPARE_ROW_COUNTS[kind])
            for kind in EntryKind
        )
        remote_table = LendingHashTable(*remote, own_row_count=_QUEUE_ROW_COUNT, cache_bytes=cache_bytes)
        self.tables = (HashTable(*local), remote_table, *(HashTable(*arguments) for arguments in others))
        self.queue_region = remote_table.region
        self.next_tick_s = now_s + TICK_S
        self.storage_error_count = 0
        self.has_flash_failed = False  # Flash may lack entries until a tick has written them all.
        self.needs_replica = False  # The last new entries are in memory without being on flash.
        self._unstored_request = b"", 0  # The key and attributes of the last path request that flash lacks.
        self.restored_claim_count = 0  # Handhelds that a stored record, and not the radio, has attached.
        self._journal = journal
        self._own_short_address = own_short_address
        self._replicate_records = replicate_records
        try:
            for record in journal.read_own_records():
                self._merge_record(record)
        except StorageError:
            self.storage_error_count += 1  # Catch-up supplies the rest.

    def get_local(self, address: bytes) -> LocalEntry | None:
        value = self.tables[EntryKind.LOCAL].get_value(address)
        return None if value is None else LocalEntry.decode(value)

    def get_reply(self, kind: EntryKind, key: bytes) -> ReplyEntry | None:
        value = self._load_value(kind, key)
        return None if value is None else ReplyEntry.decode(value)

    def has_pending_request(self, key: bytes) -> bool:
        """Return whether a handheld awaits a path response for the remote `key`, without reading flash."""
        return bool((self.tables[EntryKind.REMOTE].get_value(key) or 0) & PENDING_REQUEST_FLAG)

    def iterate_locals(self, mask: int = -1) -> Iterator[tuple[bytes, LocalEntry]]:
        """Yield the local entries whose encoded value has any bit of `mask`."""
        for address, value in self.tables[EntryKind.LOCAL].iterate_items(mask):
            yield address, LocalEntry.decode(value)

    def iterate_replies(self, kind: EntryKind) -> Iterator[tuple[bytes, ReplyEntry]]:
        for key, value in self.tables[kind].iterate_items():
            yield key, ReplyEntry.decode(value)

    def find_link(self, prefix: bytes, handheld: int) -> tuple[bytes, ReplyEntry] | None:
        for link_id, value in self.tables[EntryKind.LINK].list_bucket(prefix[0]):
            entry = ReplyEntry.decode(value)
            if link_id.startswith(prefix) and entry.handheld == handheld:
                return link_id, entry
        return None

    def check_accepted_link_limits(self, link_id: bytes, handheld: int) -> None:
        """Raise `MentionRefusedError` unless `handheld` may accept another link."""
        capacity = self.tables[EntryKind.LINK].capacity - _EMERGENCY_RESERVES[EntryKind.LINK]
        owners = [
            entry.handheld for _, entry in self.iterate_replies(EntryKind.LINK) if not entry.is_initiator
        ]
        if (
            len(owners) >= capacity * _ACCEPTED_LINK_SHARE
            or owners.count(handheld) >= capacity * _HANDHELD_ACCEPTED_LINK_SHARE
        ):
            raise MentionRefusedError(RefusalReason.TABLE_FULL, TICK_S, link_id)

    def list_links_near_capacity(self) -> list[tuple[bytes, ReplyEntry]]:
        """Return the accepted links if they approach their limit, and otherwise nothing."""
        capacity = self.tables[EntryKind.LINK].capacity - _EMERGENCY_RESERVES[EntryKind.LINK]
        links = [link for link in self.iterate_replies(EntryKind.LINK) if not link[1].is_initiator]
        return links if len(links) >= capacity * _CROWDED_LINK_SHARE else []

    def list_records(self, bucket: int) -> list[Record]:
        """Return the records of all tables whose key starts with the byte `bucket`."""
        return [
            LAYOUTS[kind].create_record(kind, key, self._expand_value(kind, key, value))
            for kind, table in enumerate(self.tables)
            for key, value in table.list_bucket(bucket)
        ]

    def record_mentions(
        self,
        mentions: Sequence[Mention],
        quota_address: bytes | None,
        is_emergency: bool,
        now_s: float,
        is_flash_optional: bool = False,
    ) -> bool:
        """Store all of `mentions`, or none and raise `MentionRefusedError`. Return whether any is new.

        New entries count against the quota of the handheld at `quota_address`.
        With `is_flash_optional`, a failed write sets `needs_replica` instead of raising.
        """
        new_kinds = [kind for kind, key, _ in mentions if self.tables[kind].get_value(key) is None]
        for kind in new_kinds:
            self._check_capacity(kind, mentions[0].key, is_emergency, now_s)
        if new_kinds and quota_address is not None:
            self._charge_quota(quota_address, new_kinds, mentions[0].key, is_emergency, now_s)
        self._store_mentions(mentions, bool(new_kinds), now_s, is_flash_optional)
        return bool(new_kinds)

    def update_entry(self, kind: EntryKind, key: bytes, entry: LocalEntry | ReplyEntry, now_s: float) -> None:
        """Replace an existing entry, or delete it if `entry.lifetime_ticks` is 0."""
        self._store_mentions([Mention(kind, key, entry)], False, now_s)

    def merge_records(self, records: Iterable[Record]) -> None:
        """Add what a peer's replica knows and these tables do not. No lifetime is shortened."""
        # The peer's ticks are not in phase with this gateway's, so one is added.
        merged = [self._merge_record(r._replace(lifetime_ticks=r.lifetime_ticks + 1)) for r in records]
        self._write_records([record for record in merged if record is not None])

    def advance_tick(self, now_s: float) -> None:
        """Age every entry by one tick. A pause counts as one tick, however long it was."""
        self.next_tick_s = now_s + TICK_S
        for layout, table in zip(LAYOUTS, self.tables, strict=True):
            for key, value in table.iterate_items():
                if value & layout.lifetime_max > 1:
                    table.set_value(key, value - 1)
                else:
                    table.remove_key(key)
        for address, entry in self.iterate_locals():
            if entry.quota_usage:
                entry.quota_usage = max(0, entry.quota_usage - _QUOTA_REFILL_PER_TICK)
                self.update_entry(EntryKind.LOCAL, address, entry, now_s)
        try:
            self._journal.advance_tick()
        except StorageError:
            self._record_write_error()
            return
        if self.has_flash_failed:
            self.has_flash_failed = not all(
                map(self._write_records, map(self.list_records, range(BUCKET_COUNT)))
            )

    def get_status(self) -> dict[str, Any]:
        return {
            name: {"count": len(table), "capacity": table.capacity - reserve}
            for name, table, reserve in zip(_TABLE_NAMES, self.tables, _EMERGENCY_RESERVES, strict=True)
        }

    def _check_capacity(self, kind: EntryKind, key: bytes, is_emergency: bool, now_s: float) -> None:
        table = self.tables[kind]
        excess_count = len(table) - table.capacity + (0 if is_emergency else _EMERGENCY_RESERVES[kind])
        if excess_count >= 0:
            lifetimes = sorted(value & LAYOUTS[kind].lifetime_max for _, value in table.iterate_items())
            retry_after_s = self.next_tick_s - now_s + (lifetimes[excess_count] - 1) * TICK_S
            raise MentionRefusedError(RefusalReason.TABLE_FULL, retry_after_s, key)
        # The radio queue has yet to leave the rows that it borrowed. One packet can name two addresses.
        if not table.has_free_rows(min(2, table.capacity - len(table))):
            raise MentionRefusedError(RefusalReason.TABLE_FULL, _QUEUE_DRAIN_S, key)

    def _charge_quota(
        self, address: bytes, kinds: list[EntryKind], key: bytes, is_emergency: bool, now_s: float
    ) -> None:
        entry = self.get_local(address)
        assert entry is not None, "a packet's source is stored before its other mentions"
        entry.quota_usage += sum(
            _QUOTA_COSTS[kind] for kind in kinds if 2 * len(self.tables[kind]) >= self.tables[kind].capacity
        )
        if entry.quota_usage > (_EMERGENCY_QUOTA_LIMIT if is_emergency else _QUOTA_LIMIT):
            raise MentionRefusedError(RefusalReason.QUOTA_EXCEEDED, self.next_tick_s - now_s, key)
        self.update_entry(EntryKind.LOCAL, address, entry, now_s)

    def _store_mentions(
        self,
        mentions: Sequence[Mention],
        is_flash_required: bool,
        now_s: float,
        is_flash_optional: bool = False,
    ) -> None:
        values = [(kind, key, entry.encode()) for kind, key, entry in mentions]
        records = []
        for kind, key, value in values:
            record = LAYOUTS[kind].create_record(kind, key, value)
            current = LAYOUTS[kind].create_record(kind, key, self._load_value(kind, key) or 0)
            if record != current:
                records.append(record)
                is_flash_required |= kind == EntryKind.REMOTE and record.attributes not in (
                    0,
                    current.attributes,
                )
        is_written = self._write_records(records)
        if is_flash_required:
            if not (is_written or is_flash_optional):
                raise MentionRefusedError(RefusalReason.STORAGE_FAILED, STORAGE_RETRY_S, mentions[0].key)
            self.needs_replica = not is_written
            for record in records:
                is_request = record.kind == EntryKind.REMOTE and record.attributes != 0
                if is_request and (not is_written or record.key == self._unstored_request[0]):
                    self._unstored_request = record.key, record.attributes
        for kind, key, value in values:
            if value & LAYOUTS[kind].lifetime_max:
                self._store_value(kind, key, value)
            else:
                self.tables[kind].remove_key(key)
        if records:
            self._replicate_records(records, now_s)

    def _load_value(self, kind: int, key: bytes) -> int | None:
        value = self.tables[kind].get_value(key)
        return None if value is None else self._expand_value(kind, key, value)

    def _expand_value(self, kind: int, key: bytes, value: int) -> int:
        """Replace `PENDING_REQUEST_FLAG` in a remote address's `value` by the requester in the journal."""
        if kind != EntryKind.REMOTE or not value & PENDING_REQUEST_FLAG:
            return value
        attributes = 0
        if key == self._unstored_request[0]:
            attributes = self._unstored_request[1]
        else:
            try:
                attributes = self._journal.read_own_attributes(kind, key)
            except StorageError:
                self.storage_error_count += 1
        return LAYOUTS[kind].create_value(Record(kind, key, value & REPLY_LIFETIME_TICKS, attributes))

    def _store_value(self, kind: int, key: bytes, value: int) -> None:
        if kind == EntryKind.REMOTE and value > REPLY_LIFETIME_TICKS:
            value = value & REPLY_LIFETIME_TICKS | PENDING_REQUEST_FLAG
        self.tables[kind].set_value(key, value)

    def _write_records(self, records: Sequence[Record]) -> bool:
        try:
            if records:
                self._journal.write_records(self._own_short_address, records)
        except StorageError:
            self._record_write_error()
            return False
        return True

    def _record_write_error(self) -> None:
        self.storage_error_count += 1
        self.has_flash_failed = True

    def _merge_record(self, record: Record) -> Record | None:
        """Apply `record` to its table, and return the result if the entry changed."""
        layout, table = LAYOUTS[record.kind], self.tables[record.kind]
        value = self._load_value(record.kind, record.key)
        if value is None and not table.has_free_rows(1):
            return None
        current = layout.create_record(record.kind, record.key, value or 0)
        lifetime_ticks = max(current.lifetime_ticks, record.lifetime_ticks)
        merged_value = layout.create_value(
            Record(record.kind, record.key, lifetime_ticks, record.attributes or current.attributes)
        )
        if value is not None and record.kind == EntryKind.LOCAL:
            # The radio knows better than any replica where a handheld is, but not whom it wrote to earlier.
            entry, stored_entry = LocalEntry.decode(value), LocalEntry.decode(merged_value)
            stock_flags = [e.has_only_stock_contacts for e in (entry, stored_entry) if e.has_outsider_contact]
            # Either record can be stale. The survey corrects a wrong claim, but no wrong concession.
            entry = entry if entry.is_heard or entry.is_attached > stored_entry.is_attached else stored_entry
            entry.has_outsider_contact = bool(stock_flags)
            entry.has_only_stock_contacts = min(stock_flags, default=False)
            merged_value = entry.encode()
        merged = layout.create_record(record.kind, record.key, merged_value)
        if merged == current:
            return None
        self._store_value(record.kind, record.key, merged_value)
        if record.kind == EntryKind.LOCAL and LocalEntry.decode(merged_value & ~(value or 0)).is_attached:
            self.restored_claim_count += 1
        return merged
