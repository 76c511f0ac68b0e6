"""Moves the process's heap to huge pages, because a region's nodes need gigabytes and miss the TLB often.

journal/simulator-speed.md has the gain. A district shows none.
"""

import ctypes
import sys
from pathlib import Path

_MADV_COLLAPSE = 25  # Linux 6.1 and later.
_HUGE_PAGE_BYTES = 2 * 1024 * 1024


def list_heap_ranges(maps: str) -> list[range]:
    """Return the address ranges of large, writable, anonymous mappings in the text of /proc/self/maps."""
    ranges = []
    for addresses, permissions, _, _, _, *path in map(str.split, maps.splitlines()):
        start, end = (int(address, 16) for address in addresses.split("-"))
        if permissions == "rw-p" and path in ([], ["[heap]"]) and end - start >= _HUGE_PAGE_BYTES:
            ranges.append(range(start, end))
    return ranges


def collapse_heap_pages() -> None:
    """Ask Linux for huge pages. A refusal only costs speed, so it is ignored."""
    if sys.platform == "linux":
        madvise = ctypes.CDLL(None).madvise
        madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int
        for addresses in list_heap_ranges(Path("/proc/self/maps").read_text(errors="replace")):
            madvise(addresses.start, len(addresses), _MADV_COLLAPSE)
