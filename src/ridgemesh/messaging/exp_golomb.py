"""Signed integers as Exp-Golomb words, in strings of "0" and "1". One regular expression splits the words."""

import re
from collections.abc import Callable, Iterable
from functools import cache, lru_cache

_PREFIX_BITS_MAX = 28  # Enough for any difference of two longitudes in 1e-5 degrees.


def encode_words(values: Iterable[int], order: int) -> str:
    """A word has `order` + 1 bits for the smallest values, and two more for each doubling."""
    numbers = ((2 * value if value >= 0 else -2 * value - 1) + (1 << order) for value in values)
    return "".join(f"{number:0{2 * number.bit_length() - 1 - order}b}" for number in numbers)


def parse_words(bits: str, order: int) -> list[int]:
    """Decode `bits`. Any bits after the last complete word are padding."""
    find_words, parse_word = _get_decoder(order)
    return list(map(parse_word, filter(None, find_words(bits))))


def pack_bits(bits: str) -> bytes:
    """Trailing zero bytes are omitted."""
    return (int(bits, 2) << -len(bits) % 8).to_bytes(-(-len(bits) // 8)).rstrip(b"\0")


def unpack_bits(data: bytes) -> str:
    return f"{int.from_bytes(data):0{8 * len(data)}b}{'0' * 2 * _PREFIX_BITS_MAX}"


@cache
def _get_decoder(order: int) -> tuple[Callable[[str], list[str]], Callable[[str], int]]:
    @lru_cache(4096)
    def parse_word(word: str) -> int:
        number = int(word, 2) - (1 << order)
        return -(number + 1) // 2 if number % 2 else number // 2

    pattern = "|".join(f"{'0' * size}1.{{{size + order}}}" for size in range(_PREFIX_BITS_MAX))
    return re.compile(f"({pattern})|.*").findall, parse_word
