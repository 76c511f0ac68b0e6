"""A change of `limits.log_store_mib` keeps what no two coordinators have read."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from ridgemesh.daemon.flash import FileFlash
from ridgemesh.daemon.log_store_file import open_log_store
from ridgemesh.gateway.log_store.messages import CheckpointLabel
from ridgemesh.gateway.log_store.parts import RecordPart
from ridgemesh.gateway.log_store.store import LogStore

PARTS = [RecordPart(bytes(24), index, 1, 0, 0, 1, bytes(300)).encode() for index in range(1, 7001)]


@pytest.mark.parametrize(
    ("size_mib", "is_released", "expected_mib", "part_count_min"),
    [(4, True, 4, 5000), (1, True, 1, 2500), (4, False, 4, 4000), (1, False, 2, 4000)],
    ids=["larger", "smaller", "larger_and_unread", "too_small"],
)
def test_resized_store_keeps_its_newest_parts(
    tmp_path, monkeypatch, size_mib, is_released, expected_mib, part_count_min
):
    monkeypatch.setattr(FileFlash, "sync", Mock())
    parts = PARTS if is_released else PARTS[:4000]
    with closing(open_log_store(tmp_path, 2)) as flash:
        store = LogStore(flash, Mock(), 1)
        store._slots.write_chunk(CheckpointLabel(1, 1, 7), 0, b"picture")
        for part in parts:
            store._ring.released_position = store._ring.end_position * is_released
            assert store.store_part(part)
    with closing(open_log_store(tmp_path, size_mib)) as flash:
        store = LogStore(flash, Mock(), 2)
        assert store.store_part(PARTS[0]) and store._slots.read_chunk(0, 100) == b"picture"
        _, *stored = (part for _, part in store._ring.iterate_parts(0, store._ring.end_position))
    assert len(stored) >= part_count_min and stored[::-1] == parts[-len(stored) :]
    assert [path.name for path in tmp_path.iterdir()] == [f"log-{expected_mib}.bin"]
