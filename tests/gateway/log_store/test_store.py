"""A gateway's store of sealed records, on simulated flash."""

from random import Random
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.crypto.roster import Role
from ridgemesh.gateway.log_store.checkpoint_slots import CheckpointSlots
from ridgemesh.gateway.log_store.datagrams import CONTENT_BYTES_MAX, MessageAssembler, encode_datagrams
from ridgemesh.gateway.log_store.messages import (
    CHUNK_BYTES_MAX,
    RUN_COUNT_MAX,
    CheckpointChunk,
    CheckpointLabel,
    Parts,
    Poll,
    Read,
    Run,
    Write,
)
from ridgemesh.gateway.log_store.parts import PART_BYTES_MAX, PART_DATA_BYTES_MAX, RecordPart, parse_part
from ridgemesh.gateway.log_store.ring import PAGE_BYTES, PartRing
from ridgemesh.gateway.log_store.store import LogStore, parse_request
from ridgemesh.testbed.sim.flash import SimulatedFlash

PAGE_COUNT = 3
BOOT_ID = 7
STREAM_ID = bytes(range(24))


class InterruptedFlash(SimulatedFlash):
    """Its sync fails once `sync_count_max` others have succeeded."""

    sync_count_max = float("inf")

    def sync(self):
        self.sync_count_max -= 1
        if self.sync_count_max < 0:
            raise StorageError("the power is off")
        super().sync()


def list_parts(ring):
    return [part for _, part in ring.iterate_parts(0, ring.end_position)][::-1]


def create_part(sequence, stream_id=STREAM_ID, size_bytes=200):
    return RecordPart(stream_id, sequence, 1, 0, 0, 1, Random(sequence).randbytes(size_bytes)).encode()


def create_store(flash=None, revoked=()):
    roster = Mock(get_role=lambda address: Role.COORDINATOR if address and address not in revoked else None)
    return LogStore(flash or SimulatedFlash(size_bytes=4 * PAGE_BYTES), roster, BOOT_ID)


def poll_store(store, coordinator, held_position=0, boot_id=BOOT_ID, end_position=0):
    return store.answer_request(coordinator, Poll(1, True, boot_id, held_position, 0, end_position), True)


def fill_store(store):
    """Return the store's end position."""
    while store.store_part(create_part(1)):
        pass
    return poll_store(store, 9).store_end_position


@pytest.mark.parametrize("seed", range(8))
def test_power_losses_over_several_laps_lose_no_confirmed_part_and_invent_none(seed):
    random, flash = Random(seed), InterruptedFlash(size_bytes=PAGE_COUNT * PAGE_BYTES)
    ring, positions = PartRing(flash, 0, PAGE_COUNT), {}
    while ring.end_position < 4 * flash.size_bytes:
        flash.sync_count_max = random.randrange(12)
        with pytest.raises(StorageError):
            while True:
                ring.released_position = max(ring.released_position, ring.end_position - PAGE_BYTES)
                part = random.randbytes(random.randrange(40, PART_BYTES_MAX))
                assert ring.has_capacity(len(part))
                ring.append_part(part)
                positions[part] = ring.end_position - len(part)
        released_position = ring.released_position
        flash.lose_power(random)
        ring = PartRing(flash, 0, PAGE_COUNT)
        parts = list_parts(ring)
        assert parts == [known for known in positions if known in set(parts)]
        assert {known for known, position in positions.items() if position > released_position} <= set(parts)


def test_parts_of_an_earlier_lap_are_not_read_again():
    flash = SimulatedFlash(size_bytes=PAGE_COUNT * PAGE_BYTES)
    ring, parts = PartRing(flash, 0, PAGE_COUNT), [create_part(sequence) for sequence in range(215)]
    ring.released_position = 2**40
    for part in parts:  # Equal sizes align the old parts with the new ones.
        ring.append_part(part)
    stored = list_parts(PartRing(flash, 0, PAGE_COUNT))
    assert ring.start_position == PAGE_BYTES and stored == parts[-len(stored) :] and len(stored) > 136


@pytest.mark.parametrize(("offset", "lost_count"), [(PAGE_BYTES + 3, 0), (PAGE_BYTES + 100, 1)])
def test_flipped_bit_in_the_last_page_costs_only_its_part(offset, lost_count):
    flash = SimulatedFlash(size_bytes=PAGE_COUNT * PAGE_BYTES)
    ring = PartRing(flash, 0, PAGE_COUNT)
    for sequence in range(100):
        ring.append_part(create_part(sequence))
    flash.data[offset] ^= 1
    ring = PartRing(flash, 0, PAGE_COUNT)
    ring.append_part(create_part(100))
    assert len(list_parts(ring)) == 101 - lost_count


def test_full_store_overwrites_only_what_two_coordinators_hold_also_after_a_restart():
    flash = SimulatedFlash(size_bytes=4 * PAGE_BYTES)
    store = create_store(flash)
    end_position = fill_store(store)
    for coordinator, position, boot_id in (
        (1, end_position, BOOT_ID),
        (1, end_position, BOOT_ID),
        (2, end_position, BOOT_ID + 1),
        (2, PAGE_BYTES - 1, BOOT_ID),
    ):
        poll_store(store, coordinator, position, boot_id)
        assert not store.store_part(create_part(1))
    assert poll_store(store, 2, 2 * PAGE_BYTES).can_store and store.store_part(create_part(1))
    store = create_store(flash)
    fill_store(store)
    assert poll_store(store, 9).store_start_position == 2 * PAGE_BYTES


@pytest.mark.parametrize("fault", ["revoked", "wiped"])
def test_coordinator_that_is_revoked_or_wiped_no_longer_counts_as_a_disk(fault):
    revoked = set()
    store = create_store(revoked=revoked)
    end_position = fill_store(store)
    poll_store(store, 1, end_position)
    revoked.add(1) if fault == "revoked" else poll_store(store, 1, boot_id=0)
    assert not poll_store(store, 2, end_position).can_store


def test_failing_flash_refuses_a_part_until_it_recovers():
    flash = SimulatedFlash(size_bytes=4 * PAGE_BYTES)
    store, flash.is_failing = create_store(flash), True
    assert not store.store_part(create_part(1)) and not poll_store(store, 1).can_store
    flash.is_failing = False
    assert store.store_part(create_part(2))
    assert poll_store(store, 1).runs == [Run(STREAM_ID, 2, 3)]


def test_summaries_and_reads_cover_every_part_of_many_streams_once():
    store = create_store(SimulatedFlash())
    parts = [create_part(sequence, bytes([sequence % 70]) * 24) for sequence in range(1, 300)]
    assert all(map(store.store_part, parts))
    received, end_position = [], poll_store(store, 1).store_end_position
    while end_position:
        summary = poll_store(store, 1, end_position=end_position)
        while end_position > summary.start_position:
            response = store.answer_request(
                1, Read(1, summary.start_position, end_position, summary.runs, 1000), True
            )
            received, end_position = received + response.list_parts(), response.start_position
    assert received == parts[::-1]
    response = store.answer_request(1, Read(1, 0, 2**40, [Run(bytes([5]) * 24, 6, 146)], 1000), True)
    assert [parse_part(part).first_sequence for part in response.list_parts()] == [145, 75]


def write_checkpoint(slots, label, data):
    for offset in range(0, len(data), CHUNK_BYTES_MAX):
        slots.write_chunk(label, offset, data[offset : offset + CHUNK_BYTES_MAX])


@pytest.mark.parametrize("seed", range(4))
def test_power_loss_during_a_checkpoint_leaves_the_last_complete_one(seed):
    random, flash = Random(seed), InterruptedFlash(size_bytes=8192)
    slots, expected = CheckpointSlots(flash, 4096), (CheckpointLabel(), b"")
    for checkpoint_id in range(1, 40):
        data = random.randbytes(random.randrange(1, slots.capacity_bytes))
        label, flash.sync_count_max = CheckpointLabel(checkpoint_id, 1, len(data)), random.randrange(3)
        try:
            write_checkpoint(slots, label, data)
            candidates = [(label, data)]
        except StorageError:
            candidates = [expected, (label, data)]
        flash.lose_power(random)
        slots = CheckpointSlots(flash, 4096)
        expected = slots.label, slots.read_chunk(0, 4096)
        assert expected in candidates


def test_checkpoint_with_a_gap_another_writer_or_no_capacity_replaces_nothing():
    slots, label = CheckpointSlots(SimulatedFlash(size_bytes=8192), 4096), CheckpointLabel(1, 1, 2)
    write_checkpoint(slots, label, b"ab")
    write_checkpoint(slots, CheckpointLabel(2, 1, 4096), bytes(4096))
    first, second = CheckpointLabel(3, 1, 3), CheckpointLabel(4, 1, 3)
    chunks = (first, 0), (first, 2), (second, 0), (first, 1), (first, 2)
    assert [slots.write_chunk(*chunk, b"x") for chunk in chunks] == [1, 1, 1, 0, 0]
    assert (slots.label, slots.read_chunk(0, 10)) == (label, b"ab")


def test_largest_requests_fit_in_one_datagram():
    request_id, position = 2**31, 2**61
    for request in (
        Write(request_id, create_part(1, size_bytes=PART_DATA_BYTES_MAX)),
        Read(request_id, position, position, [Run(STREAM_ID, 2**31, 2**31)] * RUN_COUNT_MAX, 2**20),
        CheckpointChunk(request_id, CheckpointLabel(2**47, 2**31, 2**31), 2**31, bytes(CHUNK_BYTES_MAX)),
    ):
        (datagram,) = encode_datagrams(request)
        assert parse_request(datagram) == request


def test_fragments_form_a_message_in_any_order_and_never_with_those_of_another():
    first, second = (Parts(1, 1, 0, 0, [Random(seed).randbytes(1000)], []) for seed in range(2))
    assembler, datagrams = MessageAssembler(), encode_datagrams(second)[::-1]
    results = [assembler.add_datagram(1, data) for data in (*encode_datagrams(first)[:-1], *datagrams)]
    assert list(filter(None, results)) == [msgpack.encode(second)]
    assert max(map(len, datagrams)) == CONTENT_BYTES_MAX


@pytest.mark.parametrize(
    "content", [b"", b"\xc1", msgpack.encode([2, 1, -1, 0, [], 1]), msgpack.encode([99, 1])]
)
def test_malformed_request_is_rejected(content):
    with pytest.raises(MalformedPacketError):
        parse_request(content)
