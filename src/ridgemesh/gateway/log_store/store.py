"""A gateway's store of sealed records, which it can neither decrypt nor forge. None is sent on the radio."""

from contextlib import suppress

from msgspec import msgpack

from ridgemesh.core.errors import StorageError
from ridgemesh.core.ports import Flash
from ridgemesh.crypto.roster import Roster
from ridgemesh.gateway.log_store.checkpoint_slots import CheckpointSlots
from ridgemesh.gateway.log_store.datagrams import decode_message
from ridgemesh.gateway.log_store.messages import (
    RESPONSE_BYTES_MAX,
    CheckpointChunk,
    CheckpointLabel,
    CheckpointProgress,
    Parts,
    Poll,
    Read,
    ReadCheckpoint,
    Run,
    StoreRequest,
    StoreResponse,
    Summary,
    Write,
    Written,
)
from ridgemesh.gateway.log_store.parts import PART_BYTES_MAX, STREAM_ID_BYTES, parse_part
from ridgemesh.gateway.log_store.ring import PAGE_BYTES, PartRing

DEFAULT_STORE_BYTES = 32 * 2**20

_CHECKPOINT_SHARE = 16  # Each of the two slots has this fraction of the store.
_SCANNED_BYTES_MAX = 16 * PAGE_BYTES  # For one request, which then takes about 3 ms.
_SUMMARY_RUN_COUNT_MAX = 48
_REQUEST_DECODER = msgpack.Decoder(StoreRequest)


def parse_request(content: bytes) -> StoreRequest:
    request: StoreRequest = decode_message(_REQUEST_DECODER, content)
    return request


def _open_areas(flash: Flash) -> tuple[CheckpointSlots, PartRing]:
    slot_bytes = flash.size_bytes // _CHECKPOINT_SHARE
    page_count = (flash.size_bytes - 2 * slot_bytes) // PAGE_BYTES
    return CheckpointSlots(flash, slot_bytes), PartRing(flash, 2 * slot_bytes, page_count)


def copy_store(source: Flash, target: Flash) -> None:
    """Copy `source` into the empty, resized `target`. Raise `StorageError` if that would lose data."""
    (slots, ring), (target_slots, target_ring) = _open_areas(source), _open_areas(target)
    size_bytes = slots.label.size_bytes
    if size_bytes and target_slots.write_chunk(slots.label, 0, slots.read_chunk(0, size_bytes)) < size_bytes:
        raise StorageError(f"the checkpoint of {size_bytes} bytes exceeds {target_slots.capacity_bytes=}")
    ring.copy_pages(target_ring)


class LogStore:
    """Overwrites a part only after two coordinators have acknowledged its entries as saved.

    If `flash` cannot be read at the boot, each poll tries again.
    """

    __slots__ = (
        "_boot_id",
        "_flash",
        "_has_failed",
        "_held_position",
        "_holder",
        "_ring",
        "_roster",
        "_slots",
        "refused_count",
        "written_bytes",
    )

    def __init__(self, flash: Flash, roster: Roster, boot_id: int) -> None:
        self.written_bytes = self.refused_count = 0
        self._flash, self._roster, self._boot_id = flash, roster, boot_id
        self._holder = self._held_position = 0  # The coordinator with the highest acknowledged position.
        self._has_failed = False  # Whether the last write failed.
        self._ring: PartRing | None = None
        self._slots: CheckpointSlots | None = None
        self._open_flash()

    def store_part(self, part: bytes) -> bool:
        """Return whether `part` is now durable. May raise `MalformedPacketError`."""
        parse_part(part)
        if self._ring and self._ring.has_capacity(len(part)):
            self._has_failed = True
            with suppress(StorageError):
                self.written_bytes += self._ring.append_part(part)
                self._has_failed = False
                return True
        self.refused_count += 1
        return False

    def answer_request(self, coordinator: int, request: StoreRequest, is_owner: bool) -> StoreResponse | None:
        """May raise `StorageError`, and the coordinator then repeats its request."""
        request_id, ring, slots = request.request_id, self._ring, self._slots
        match request:
            case Poll():
                return self._answer_poll(coordinator, request, is_owner)
            case Write():
                return Written(request_id, self.store_part(request.part))
            case Read() if ring:
                return self._read_parts(ring, request)
            case ReadCheckpoint() if slots:
                data = slots.read_chunk(request.offset, min(request.size_bytes_max, RESPONSE_BYTES_MAX))
                return CheckpointChunk(request_id, slots.label, request.offset, data)
            case CheckpointChunk() if slots:
                size_bytes = slots.write_chunk(request.label, request.offset, request.data)
                self.written_bytes += len(request.data) * (size_bytes == request.offset + len(request.data))
                return CheckpointProgress(request_id, request.label.checkpoint_id, size_bytes)
        return None

    def get_status(self) -> dict[str, int]:
        ring = self._ring
        return {
            "used_bytes": ring.end_position - ring.start_position if ring else 0,
            "unreplicated_bytes": max(ring.end_position - ring.released_position, 0) if ring else 0,
            "written_bytes": self.written_bytes,
            "refused_part_count": self.refused_count,
        }

    def _open_flash(self) -> None:
        with suppress(StorageError):
            self._slots, self._ring = _open_areas(self._flash)

    def _record_holder(self, ring: PartRing, coordinator: int, position: int) -> None:
        if self._roster.get_role(self._holder) is None:  # A revoked coordinator is no source for a fetch.
            self._holder = self._held_position = 0
        if coordinator != self._holder:
            ring.released_position = max(ring.released_position, min(position, self._held_position))
        if coordinator == self._holder or position > self._held_position:
            self._holder, self._held_position = coordinator, position

    def _answer_poll(self, coordinator: int, poll: Poll, is_owner: bool) -> Summary:
        if self._ring is None:
            self._open_flash()
        ring, slots = self._ring, self._slots
        if ring is None or slots is None:
            return Summary(poll.request_id, 0, is_owner, False, CheckpointLabel(), 0, 0, 0, 0, 0, [])
        start, end = 0, ring.end_position
        if poll.boot_id == self._boot_id:
            start, end = poll.start_position, min(poll.end_position or end, end)
        # A coordinator with an outdated `boot_id` may have lost its disk since its last acknowledgement.
        held_position = min(poll.held_position, ring.end_position) * (poll.boot_id == self._boot_id)
        self._record_holder(ring, coordinator, held_position)
        start = min(max(start, end - _SCANNED_BYTES_MAX), end)
        runs: dict[bytes, Run] = {}
        for position, data in ring.iterate_parts(start, end):
            part = parse_part(data)
            run = runs.get(part.stream_id)
            if run is None and len(runs) == _SUMMARY_RUN_COUNT_MAX:
                start = position + 1
                break
            first, last = (run.first_sequence, run.end_sequence) if run else (part.first_sequence, 0)
            runs[part.stream_id] = Run(
                part.stream_id, min(first, part.first_sequence), max(last, part.end_sequence)
            )
        can_store = ring.has_capacity(PART_BYTES_MAX) and not self._has_failed
        self._has_failed = False  # The next write shows whether the flash has recovered.
        return Summary(
            poll.request_id,
            self._boot_id,
            is_owner,
            can_store,
            slots.label,
            slots.capacity_bytes,
            ring.start_position,
            ring.end_position,
            start,
            end,
            list(runs.values()),
            ring.get_retained_percent(),
        )

    def _read_parts(self, ring: PartRing, read: Read) -> Parts:
        end = min(read.end_position, ring.end_position)
        start, free_bytes = max(read.start_position, end - _SCANNED_BYTES_MAX), read.size_bytes_max
        parts: list[tuple[int, bytes]] = []
        indexes: dict[bytes, int] = {}  # By stream id.
        free_bytes = min(free_bytes, RESPONSE_BYTES_MAX)
        for position, data in ring.iterate_parts(start, end):
            part = parse_part(data)
            if not read.runs or any(
                stream_id == part.stream_id and first < part.end_sequence and part.first_sequence < last
                for stream_id, first, last in read.runs
            ):
                free_bytes -= len(data)
                if parts and free_bytes < 0:
                    start = position + 1
                    break
                parts.append((indexes.setdefault(part.stream_id, len(indexes)), data[STREAM_ID_BYTES:]))
        return Parts(read.request_id, self._boot_id, start, end, list(indexes), parts)
