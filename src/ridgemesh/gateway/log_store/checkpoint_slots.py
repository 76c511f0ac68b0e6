"""Two flash slots for sealed checkpoints. A write never overwrites the newest complete checkpoint."""

import struct

from ridgemesh.core.ports import Flash
from ridgemesh.gateway.log_store.messages import CheckpointLabel
from ridgemesh.gateway.whitelist.journal import CHECKSUM_BYTES, append_checksum, has_valid_checksum

_HEADER = struct.Struct(">QQQQ")  # the number of checkpoints written so far, and the `CheckpointLabel`
_HEADER_BYTES = _HEADER.size + CHECKSUM_BYTES


class CheckpointSlots:
    """Uses the first `2 * slot_bytes` of `flash`. Every method may raise `StorageError`."""

    __slots__ = ("_flash", "_incoming_bytes", "_incoming_id", "_slot_bytes", "_write_count", "label")

    def __init__(self, flash: Flash, slot_bytes: int) -> None:
        self._flash, self._slot_bytes = flash, slot_bytes
        self._incoming_id = self._incoming_bytes = 0
        headers = (flash.read(offset, _HEADER_BYTES) for offset in (0, slot_bytes))
        valid_headers = (_HEADER.unpack_from(header) for header in headers if has_valid_checksum(header))
        self._write_count, *fields = max(valid_headers, default=(0, 0, 0, 0))
        self.label = CheckpointLabel(*fields)  # Of the newest complete checkpoint.

    @property
    def capacity_bytes(self) -> int:
        return self._slot_bytes - _HEADER_BYTES

    def read_chunk(self, offset: int, size_bytes_max: int) -> bytes:
        size_bytes = min(size_bytes_max, self.label.size_bytes - offset)
        start = self._get_slot_offset(self._write_count) + _HEADER_BYTES + offset
        return self._flash.read(start, size_bytes) if size_bytes > 0 else b""

    def write_chunk(self, label: CheckpointLabel, offset: int, chunk: bytes) -> int:
        """Return the number of bytes received of the checkpoint `label`. A chunk after a gap is ignored."""
        if label == self.label:
            return label.size_bytes
        if offset == 0 and label.checkpoint_id != self._incoming_id:
            self._incoming_id, self._incoming_bytes = label.checkpoint_id, 0
        if label.checkpoint_id != self._incoming_id:
            return 0
        end = offset + len(chunk)
        if offset == self._incoming_bytes and end <= label.size_bytes <= self.capacity_bytes:
            slot_offset = self._get_slot_offset(self._write_count + 1)
            self._incoming_id = 0  # After a failure, the writer starts again.
            if offset == 0:  # Two torn headers could otherwise combine into a valid one for other data.
                self._flash.write(slot_offset, bytes(_HEADER_BYTES))
            self._flash.write(slot_offset + _HEADER_BYTES + offset, chunk)
            if end == label.size_bytes:
                self._flash.sync()
                self._flash.write(slot_offset, append_checksum(_HEADER.pack(self._write_count + 1, *label)))
                self._flash.sync()
                self._write_count, self.label = self._write_count + 1, label
                return end
            self._incoming_id, self._incoming_bytes = label.checkpoint_id, end
        return self._incoming_bytes

    def _get_slot_offset(self, write_count: int) -> int:
        return write_count % 2 * self._slot_bytes
