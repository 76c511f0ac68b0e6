"""The statement: its pages, and what a node keeps of replayed, forked and torn ones."""

from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from support.certificates import AUTHORITY, NOW_S, create_founding_roster, create_identity

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.register import CERTIFICATES, Register
from ridgemesh.crypto.roster import Roster
from ridgemesh.crypto.roster_changes import sign_roster
from ridgemesh.crypto.statement import (
    HEAD_BYTES_MAX,
    CommandGrant,
    CommandKey,
    Revocation,
    sign_statement,
    verify_statement,
)
from ridgemesh.crypto.statement_store import StatementStore
from ridgemesh.testbed.sim.flash import SimulatedFlash

FOUNDING = create_founding_roster()
ADDRESSES, EPOCHS = st.integers(1, 8000), st.integers(1, 4095)
ENTRIES = st.one_of(
    st.builds(Revocation, ADDRESSES, EPOCHS),
    st.builds(CommandKey, EPOCHS, st.integers(0, 2**32 - 1), st.binary(min_size=32, max_size=32)),
    st.builds(CommandGrant, ADDRESSES, EPOCHS, st.binary(min_size=16, max_size=16)),
)


class History:
    def __init__(self, *batches):
        self.heads, self.pages, previous = [], [], None
        for number, entries in enumerate(batches, 2):
            head, pages = sign_statement(
                AUTHORITY,
                FOUNDING,
                previous,
                entries,
                number=number,
                key_epoch=number - 1,
                merge_number=0,
                issued_at_s=NOW_S,
            )
            previous = verify_statement(head, FOUNDING)
            self.heads.append(head)
            self.pages += pages

    def send_statement(self, store, index=-1):
        """Return the number of pages that `store` has needed."""
        store.receive_head(self.heads[index])
        page_count = 0
        while store.missing_page:
            page_count += 1
            assert store.receive_page(self.pages[store.missing_page[0]])
        return page_count


def create_store(flash=None):
    return StatementStore(Register(flash), FOUNDING)


def create_revocations(first_address, count, key_epoch=1):
    return [Revocation(address, key_epoch) for address in range(first_address, first_address + count)]


@given(st.lists(st.lists(ENTRIES, max_size=12), min_size=1, max_size=5), st.data())
def test_newest_statement_is_enough_after_any_earlier_ones(batches, data):
    history, store = History(*batches), create_store()
    for index in data.draw(st.lists(st.integers(0, len(batches) - 1), max_size=3)):
        history.send_statement(store, index)
    history.send_statement(store)

    entries = [entry for batch in batches for entry in batch]
    revocations = dict(sorted(entry for entry in entries if isinstance(entry, Revocation)))
    assert list(store.generate_entries()) == entries and dict(store.list_revocations()) == revocations
    assert (store.number, store.key_epoch, store.has_forked) == (len(batches) + 1, len(batches), False)
    assert max(map(len, history.heads)) <= HEAD_BYTES_MAX


def test_newest_revocation_takes_effect_with_the_head_but_the_key_epoch_waits_for_every_page():
    history, store = History(create_revocations(10, 100), [Revocation(5, 2)]), create_store()
    store.receive_head(history.heads[-1])
    assert store.get_revocation_epoch(5) == 2 and store.get_revocation_epoch(10) == 0
    assert (store.number, store.key_epoch) == (1, 0)


def test_node_fetches_only_the_pages_that_it_lacks():
    history, store = History(create_revocations(10, 1000), create_revocations(2000, 10, 2)), create_store()
    assert history.send_statement(store, 0) == 71
    assert history.send_statement(store) == 1


def test_changed_head_or_page_is_refused():
    history, store = History(create_revocations(10, 15)), create_store()
    (head,), (page,) = history.heads, history.pages
    for index in range(len(head)):
        with pytest.raises(MalformedPacketError):
            store.receive_head(head[:index] + bytes([head[index] ^ 1]) + head[index + 1 :])
    with pytest.raises(MalformedPacketError):
        other = create_identity("Base")
        StatementStore(
            Register(), Roster(sign_roster(other, 1, list(FOUNDING)), other.public_key)
        ).receive_head(head)
    store.receive_head(head)
    assert not any(store.receive_page(page[:size]) for size in range(len(page)))
    assert store.current is None and store.get_revocation_epoch(10) == 0


@pytest.mark.parametrize("count", [1, 30], ids=["in the head", "in pages"])
def test_fork_is_noticed_and_undoes_no_revocation_and_no_command_key(count):
    key, store = CommandKey(3, NOW_S, bytes(32)), create_store()
    History([key], create_revocations(10, count, 2)).send_statement(store)
    History([key._replace(generation=2)], [], create_revocations(100, count)).send_statement(store)

    assert store.number == 4 and store.has_forked
    assert store.get_revocation_epoch(10) == 2 and store.get_command_key() == key


@pytest.mark.parametrize("seed", range(10))
def test_power_loss_during_a_write_keeps_the_saved_revocations_and_the_node_catches_up(seed):
    history = History(create_revocations(10, 20), create_revocations(100, 20, 2))
    flash = SimulatedFlash(size_bytes=CERTIFICATES.offset)
    store = create_store(flash)
    history.send_statement(store, 0)
    store._register.save_changes(True)
    history.send_statement(store)
    store._register.save_changes(False)
    flash.lose_power(Random(seed))

    store = create_store(flash)
    assert store.number >= 2 and set(create_revocations(10, 20)) <= set(store.list_revocations())
    history.send_statement(store)
    assert store.number == 3 and len(store.list_revocations()) == 40


def test_revocation_is_in_force_on_a_failed_disk_and_is_saved_later():
    flash = SimulatedFlash(size_bytes=CERTIFICATES.offset)
    store, flash.is_failing = create_store(flash), True
    History([Revocation(5, 1)]).send_statement(store)
    with pytest.raises(StorageError):
        store._register.save_changes(True)
    assert store.get_revocation_epoch(5) == 1

    flash.is_failing = False
    store._register.save_changes(True)
    assert create_store(flash).get_revocation_epoch(5) == 1
