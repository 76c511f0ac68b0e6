"""A check of SQLite's free list that does not read the pages in use."""

import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

_HEADER = struct.Struct(">16xH14xI")  # The page size and the number of the first trunk page.
_TRUNK_HEADER = struct.Struct(">II")  # The next trunk page and the count of the leaf numbers that follow.


def generate_free_page_numbers(read_page: Callable[[int], bytes], trunk_number: int) -> Iterator[int]:
    """Yield the leaf pages of the free list that starts at `trunk_number`, up to any malformed trunk."""
    visited_numbers = {0}
    with suppress(struct.error):
        while trunk_number not in visited_numbers:
            visited_numbers.add(trunk_number)
            trunk = read_page(trunk_number)
            trunk_number, leaf_count = _TRUNK_HEADER.unpack_from(trunk)
            yield from struct.unpack_from(f">{leaf_count}I", trunk, _TRUNK_HEADER.size)


def are_free_pages_zeroed(path: Path) -> bool:
    """Return whether every free leaf page at `path` is as `secure_delete` leaves it.

    Any other may be in use, and a write would then destroy its rows. The list must have passed `quick_check`
    and be checkpointed. This process may have no connection to `path`, because closing a file ends its locks.
    """
    with path.open("rb") as file:
        page_bytes, trunk_number = _HEADER.unpack(file.read(_HEADER.size))

        def read_page(number: int) -> bytes:
            file.seek((number - 1) * page_bytes)
            return file.read(page_bytes)

        numbers = generate_free_page_numbers(read_page, trunk_number)
        return all(read_page(number) == bytes(page_bytes) for number in numbers)
