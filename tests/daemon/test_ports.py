import asyncio
from contextlib import closing

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import FLASH_SIZE_BYTES
from ridgemesh.crypto.roster import MEMBER_COUNT_MAX
from ridgemesh.daemon.api.events import QUEUED_EVENT_COUNT_MAX, EventBroker
from ridgemesh.daemon.devices.kiss import KissDecoder, encode_kiss_frame
from ridgemesh.daemon.flash import FileFlash

special_bytes = st.lists(st.sampled_from(b"\xc0\xdb\xdc\xdd\x00"), max_size=20).map(bytes)


def test_kiss_encoding_escapes_delimiters():
    assert encode_kiss_frame(0, b"\xc0a\xdb") == b"\xc0\x00\xdb\xdca\xdb\xdd\xc0"


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 255), special_bytes)), st.integers(1, 30))
def test_kiss_frames_survive_any_split(frames, chunk_bytes):
    stream = b"".join(encode_kiss_frame(*frame) for frame in frames)
    decoder = KissDecoder(20)
    chunks = (stream[offset : offset + chunk_bytes] for offset in range(0, len(stream), chunk_bytes))
    assert [frame for chunk in chunks for frame in decoder.decode_frames(chunk)] == frames


def test_kiss_decoder_discards_partial_and_oversized_frames():
    stream = b"banner" + b"".join(encode_kiss_frame(0, bytes(size)) for size in (21, 9999, 20))
    assert KissDecoder(20).decode_frames(stream) == [(0, bytes(20))]


def test_flash_is_zeroed_persistent_and_fixed_in_size(tmp_path):
    path = tmp_path / "flash.bin"
    with closing(FileFlash(path)) as flash:
        flash.write(FLASH_SIZE_BYTES - 3, b"end")
        flash.sync()
        with pytest.raises(ValueError, match="outside"):
            flash.write(FLASH_SIZE_BYTES - 2, b"end")
    with closing(FileFlash(path)) as flash:
        assert flash.read(FLASH_SIZE_BYTES - 5, 5) == b"\0\0end"
    assert path.stat().st_size == FLASH_SIZE_BYTES


def test_unusable_flash_file_raises_storage_error(tmp_path):
    with pytest.raises(StorageError, match="cannot open"):
        FileFlash(tmp_path)


def test_slow_subscription_ends_without_a_gap():
    async def collect_events():
        broker = EventBroker()
        with broker.open_subscription() as subscription:
            for index in range(QUEUED_EVENT_COUNT_MAX + 1):
                broker.publish_event(index)
            events = [await subscription.wait_for_event(0)]
            broker.publish_event("after the overflow")
            while not subscription.is_exhausted:
                events.append(await subscription.wait_for_event(0))
        return events

    assert asyncio.run(collect_events()) == list(range(QUEUED_EVENT_COUNT_MAX))


def test_simultaneous_events_of_a_message_to_every_member_end_no_subscription():
    async def collect_events():
        broker = EventBroker()
        with broker.open_subscription() as subscription:
            for index in range(MEMBER_COUNT_MAX):
                broker.publish_event(index)
            return [
                await subscription.wait_for_event(0) for _ in range(MEMBER_COUNT_MAX)
            ], subscription.is_exhausted

    assert asyncio.run(collect_events()) == (list(range(MEMBER_COUNT_MAX)), False)
