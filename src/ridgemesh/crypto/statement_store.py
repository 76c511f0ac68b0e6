"""A node's newest complete statement, and the pending one whose pages it is fetching.

Two invariants protect against forks and replays: a revocation is permanent, and neither the key epoch nor the
generation of the command key ever decreases.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.crypto.register import (
    ADDRESS_COUNT,
    COMMAND_KEY_SLOT,
    HEAD_SLOTS,
    PAGES,
    REVOCATION_EPOCHS,
    SINGLETONS,
    Register,
)
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.statement import (
    CommandKey,
    Entry,
    Revocation,
    StatementHead,
    compute_page_hash,
    encode_entry,
    parse_entries,
    parse_page,
    verify_statement,
)


class StatementStore:
    def __init__(self, register: Register, founding: Roster) -> None:
        self.current: StatementHead | None = None
        self.pending: StatementHead | None = None
        # The index and hash of the next page of `pending`.
        self.missing_page: tuple[int, bytes] | None = None
        self.number = founding.number
        self.key_epoch = 0
        self.has_forked = False  # Whether `current` lacks an entry of an earlier statement.
        self._register = register
        self._founding = founding
        self._has_replaced_page = False
        self.revocation_epoch_max = max((item.key_epoch for item in self.list_revocations()), default=0)
        self._free_slot = HEAD_SLOTS[0]
        heads = []
        for slot in HEAD_SLOTS:
            with suppress(MalformedPacketError):  # A power loss may have torn the newer head or its pages.
                heads.append((verify_statement(register.read_slot(SINGLETONS, slot), founding), slot))
        for statement, slot in sorted(heads, key=lambda item: item[0].number):
            self._free_slot = slot
            self.receive_head(statement.data)

    def get_revocation_epoch(self, short_address: int) -> int:
        """Return the first key epoch that the revoked holder of `short_address` does not get, or 0."""
        if not (self.revocation_epoch_max and 0 < short_address < ADDRESS_COUNT):
            return 0
        return int.from_bytes(self._register.read_items(REVOCATION_EPOCHS, short_address))

    def list_revocations(self) -> list[Revocation]:
        """Return the newest revocation of each short address, from every history that this node has seen."""
        column = self._register.read_items(REVOCATION_EPOCHS, 0, ADDRESS_COUNT).rstrip(b"\0")
        addresses = sorted({offset // 2 for offset, value in enumerate(column) if value})
        return [
            Revocation(address, int.from_bytes(self._register.read_items(REVOCATION_EPOCHS, address)))
            for address in addresses
        ]

    def get_command_key(self) -> CommandKey | None:
        entries = parse_entries(self._register.read_slot(SINGLETONS, COMMAND_KEY_SLOT))
        return next((entry for entry in entries if isinstance(entry, CommandKey)), None)

    def read_page(self, index: int) -> bytes:
        """Return no bytes unless `current` has a page at `index`."""
        has_page = self.current is not None and 0 <= index < self.current.page_count
        return self._register.read_slot(PAGES, index) if has_page else b""

    def generate_entries(self, first_page_index: int = 0) -> Iterator[Entry]:
        """Yield the entries of `current`, oldest first."""
        if self.current:
            for page in filter(None, map(self.read_page, range(first_page_index, self.current.page_count))):
                yield from parse_page(page).entries
            yield from self.current.entries

    def receive_head(self, data: bytes) -> bool:
        """Return whether `data` is a newer head. Raise `MalformedPacketError` if it is forged."""
        statement = verify_statement(data, self._founding)
        if statement.number <= self.number or statement == self.pending:
            return False
        self.pending = statement
        self._register.write_slot(SINGLETONS, self._free_slot, data)
        self._apply_entries(statement.entries)
        self._follow_pages(statement.page_count - 1, statement.page_hash)
        return True

    def receive_page(self, data: bytes) -> bool:
        """Return whether `data` is the missing page."""
        if self.missing_page is None or compute_page_hash(data) != self.missing_page[1]:
            return False
        parse_page(data)
        self._has_replaced_page |= bool(self.read_page(self.missing_page[0]))
        self._register.write_slot(PAGES, self.missing_page[0], data)
        self._follow_pages(*self.missing_page)
        return True

    def _follow_pages(self, first_index: int, page_hash: bytes) -> None:
        for index in range(first_index, -1, -1):
            data = self._register.read_slot(PAGES, index)
            if compute_page_hash(data) != page_hash:
                self.missing_page = index, page_hash
                return
            page_hash, entries = parse_page(data)
            self._apply_entries(entries)
        self._complete_statement()

    def _complete_statement(self) -> None:
        previous, statement = self.current, self.pending
        assert statement is not None
        self.current, self.pending, self.missing_page = statement, None, None
        self.number, self.key_epoch = statement.number, max(self.key_epoch, statement.key_epoch)
        self._free_slot = sum(HEAD_SLOTS) - self._free_slot
        self.has_forked = self._lacks_revocation() or (
            previous is not None
            and statement.merge_number <= previous.number
            and (self._has_replaced_page or not self._includes_statement(previous))
        )
        self._has_replaced_page = False

    def _lacks_revocation(self) -> bool:
        """Return whether `current` omits a known revocation, which a wiped node would then miss."""
        entries = {entry[0] for entry in self.generate_entries() if isinstance(entry, Revocation)}
        return any(
            key_epoch <= self.key_epoch and address not in entries
            for address, key_epoch in self.list_revocations()
        )

    def _includes_statement(self, previous: StatementHead) -> bool:
        assert self.current is not None
        entries = tuple(self.generate_entries(previous.page_count))
        return (
            previous.page_count <= self.current.page_count
            and previous.key_epoch <= self.current.key_epoch
            and entries[: len(previous.entries)] == previous.entries
        )

    def _apply_entries(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if isinstance(entry, Revocation):
                key_epoch = max(entry.key_epoch, self.get_revocation_epoch(entry.short_address))
                self._register.write_items(REVOCATION_EPOCHS, entry.short_address, key_epoch.to_bytes(2))
                self.revocation_epoch_max = max(self.revocation_epoch_max, key_epoch)
            elif isinstance(entry, CommandKey):
                newest = self.get_command_key()
                if newest is None or entry.generation > newest.generation:
                    self._register.write_slot(SINGLETONS, COMMAND_KEY_SLOT, encode_entry(entry))
