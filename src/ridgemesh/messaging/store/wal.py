"""Reads SQLite's write-ahead log, whose format is in the SQLite manual.

SQLite takes the first invalid frame for an interrupted write. It discards that frame and all later ones
without an error, and deletes the file when it closes, so this check must precede any connection.
"""

import errno
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

PAGE_BYTES_DEFAULT = 4096

_SECTOR_BYTES = 512
_HEADER = struct.Struct(">I4xI4xQII")  # magic, page size, salt, checksum
_FRAME_HEADER = struct.Struct(">IIQII")  # page number, page count if it ends a commit, salt, checksum
_INDEX_HEADER = struct.Struct("=16xI12x8s56xI")  # frames of the synced commits, salt, checkpointed frames
_WORD_MASK = 2**32 - 1
_BIT_ERRORS = {sign << bit & _WORD_MASK for bit in range(32) for sign in (1, -1)}


class WalFrame(NamedTuple):
    page_number: int  # 0 if the frame lacks the log's salt.
    page_count: int  # 0 unless the frame ends a commit.
    page_offset: int
    is_valid: bool  # Its checksum follows from that of the previous frame.
    is_complete: bool  # It is valid, or has a fault that an interrupted write does not cause.


class WalContent(NamedTuple):
    """`frames` ends with the last commit. `damage` identifies the first fault, and is empty without one."""

    frames: list[WalFrame]
    damage: str


def read_sectors(file: BinaryIO, offset: int, size_bytes: int) -> tuple[bytes, bool]:
    """Return the bytes, with zeros for those that are missing or unreadable, and whether no read failed."""
    try:
        return os.pread(file.fileno(), size_bytes, offset).ljust(size_bytes, b"\0"), True
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    first_bytes = _SECTOR_BYTES - offset % _SECTOR_BYTES
    if size_bytes <= first_bytes:
        return bytes(size_bytes), False
    ranges = (offset, first_bytes), (offset + first_bytes, size_bytes - first_bytes)
    return b"".join(read_sectors(file, *part)[0] for part in ranges), False


def get_wal_size_bytes(database_path: Path) -> int:
    with suppress(FileNotFoundError):
        return os.path.getsize(f"{database_path}-wal")
    return 0


def read_wal(database_path: Path) -> WalContent:
    """This process may have no connection to `database_path`, because closing a file ends its locks."""
    synced_count, index_salt, checkpointed_count = 0, b"", 0
    with suppress(OSError, struct.error), open(f"{database_path}-shm", "rb") as file:
        synced_count, index_salt, checkpointed_count = _INDEX_HEADER.unpack(file.read(_INDEX_HEADER.size))
    with suppress(FileNotFoundError), open(f"{database_path}-wal", "rb") as file:
        return _read_frames(file, synced_count, int.from_bytes(index_salt), checkpointed_count)
    return WalContent([], "it is missing" if synced_count > checkpointed_count else "")


def _read_frames(file: BinaryIO, synced_count: int, index_salt: int, checkpointed_count: int) -> WalContent:
    header, is_readable = read_sectors(file, 0, _HEADER.size)
    magic, page_bytes, salt, *checksum = _HEADER.unpack(header)
    byte_order = "<>"[magic & 1]
    is_header_valid = page_bytes > 0 and _compute_checksum(header[:-8], [0, 0], byte_order) == checksum
    if not is_header_valid:
        page_bytes, byte_order = PAGE_BYTES_DEFAULT, "="
    frame_bytes = _FRAME_HEADER.size + page_bytes
    offsets = range(_HEADER.size, os.fstat(file.fileno()).st_size - frame_bytes + 1, frame_bytes)
    if not is_header_valid:
        salts = (
            _FRAME_HEADER.unpack(read_sectors(file, start, _FRAME_HEADER.size)[0])[2] for start in offsets
        )
        salt = next(filter(None, salts), None)
    synced_count *= salt == index_salt or (salt is None and synced_count > checkpointed_count)

    frames: list[WalFrame] = []
    for offset in offsets:
        data, is_frame_readable = read_sectors(file, offset, frame_bytes)
        page_number, page_count, frame_salt, *frame_checksum = _FRAME_HEADER.unpack_from(data)
        is_valid, is_complete = False, not is_frame_readable
        if salt is not None and (frame_salt ^ salt).bit_count() <= 1:
            actual = _compute_checksum(data[:8] + data[_FRAME_HEADER.size :], checksum, byte_order)
            is_valid = (actual, frame_salt) == (frame_checksum, salt)
            is_complete |= actual == frame_checksum or _is_bit_error(actual, frame_checksum, frame_bytes)
        else:
            page_number = page_count = 0
        frames.append(WalFrame(page_number, page_count, offset + _FRAME_HEADER.size, is_valid, is_complete))
        checksum, is_readable = frame_checksum, is_readable and is_frame_readable

    frames = frames[: _count_committed_frames(frames, synced_count)]
    faults = {
        "a sector is unreadable": not is_readable,
        "the header is invalid": bool(frames) and not is_header_valid,
        f"it ends before frame {synced_count}": len(frames) < synced_count,
        **{f"frame {index + 1} is invalid": True for index, frame in enumerate(frames) if not frame.is_valid},
    }
    return WalContent(frames, next((fault for fault, is_present in faults.items() if is_present), ""))


def _count_committed_frames(frames: list[WalFrame], synced_count: int) -> int:
    """A commit that another frame continues was synced, and so was all that precedes it."""
    for index in range(max(synced_count, 1), len(frames)):
        if frames[index].is_valid and frames[index - 1].page_count:
            synced_count = index
    for count, frame in enumerate(frames[synced_count:], synced_count + 1):
        if not frame.is_complete:
            break
        if frame.page_count:
            synced_count = count
    return synced_count


def _compute_checksum(data: bytes, previous: list[int], byte_order: str) -> list[int]:
    first, second = previous
    for first_word, second_word in struct.iter_unpack(f"{byte_order}II", data):
        first = (first + first_word + second) & _WORD_MASK
        second = (second + second_word + first) & _WORD_MASK
    return [first, second]


def _is_bit_error(actual: list[int], expected: list[int], size_bytes: int) -> bool:
    """The checksum is linear, so undoing its steps on the difference reaches a single flipped bit."""
    first, second = (actual[0] - expected[0]) & _WORD_MASK, (actual[1] - expected[1]) & _WORD_MASK
    for _ in range(size_bytes // 8):
        if 0 in (first, second) and first + second in _BIT_ERRORS:
            return True
        second = (second - first) & _WORD_MASK
        first = (first - second) & _WORD_MASK
    return False
