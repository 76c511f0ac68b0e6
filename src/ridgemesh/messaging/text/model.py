"""Static probabilistic automata that predict the characters of a text, one for each language.

`text_model.bin` is part of the wire format. docs/internals/messaging.md gives its layout.
"""

import hashlib
import mmap
import sys
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from functools import cache
from pathlib import Path
from typing import NamedTuple

from ridgemesh.core.errors import StorageError
from ridgemesh.messaging.text.range_coder import (
    Interval,
    RangeDecoder,
    get_flag_interval,
    get_uniform_interval,
)

MODEL_PATH = Path(__file__).with_name("text_model.bin")
MODEL_VERSION = 1
MODEL_SHA256 = "a2676291768c67d3130e80beb41011ed65b8e7770372737329f9de999415336b"

# Surrogates occur in no valid text, so they are free for use as markers.
BOUNDARY = "\ud800"  # Precedes each separator and `END`, so that a word's state needs one edge for all.
END = "\ud801"
SEPARATORS = ' \n!"#$%&()*+,-./:;<=>?@[]_'

LITERAL_STATE = 0  # An escape to this state is followed by a code point, as a block and an offset.

_BLOCK_SIZE = 128
_BLOCK_COUNT = 0x110000 // _BLOCK_SIZE


class LanguageModel(NamedTuple):
    """Parallel arrays of edges. A state is the index of its escape edge, which consumes no symbol.

    That edge's `symbols` entry is the state's edge count. The other edges follow, sorted by symbol.
    """

    start_state: int
    symbols: Sequence[int]
    interval_ends: Sequence[int]
    targets: Sequence[int]

    def generate_intervals(self, text: str) -> Iterator[list[Interval]]:
        """Yield the intervals that code each symbol of `text`."""
        state, symbols, interval_ends, targets = self
        previous_block = 0
        for symbol in map(ord, text):
            intervals = []
            while True:
                end_index = state + symbols[state]
                index = bisect_left(symbols, symbol, state + 1, end_index)
                if index < end_index and symbols[index] == symbol:
                    intervals.append((interval_ends[index - 1], interval_ends[index]))
                    state = targets[index]
                    break
                intervals.append((0, interval_ends[state]))
                state = targets[state]
                if state == LITERAL_STATE:
                    block, offset = divmod(symbol, _BLOCK_SIZE)
                    intervals.append(get_flag_interval(block != previous_block))
                    if block != previous_block:
                        intervals.append(get_uniform_interval(block, _BLOCK_COUNT))
                    intervals.append(get_uniform_interval(offset, _BLOCK_SIZE))
                    previous_block = block
                    break
            yield intervals

    def decode_symbols(self, decoder: RangeDecoder) -> Iterator[str]:
        """Yield the symbols before `END`."""
        state, symbols, interval_ends, targets = self
        block = 0
        while True:
            index = bisect_right(interval_ends, decoder.peek_position(), state, state + symbols[state])
            is_escape = index == state
            decoder.consume_interval(0 if is_escape else interval_ends[index - 1], interval_ends[index])
            state = targets[index]
            if not is_escape:
                if (symbol := chr(symbols[index])) == END:
                    return
                yield symbol
            elif state == LITERAL_STATE:
                if decoder.read_flag():
                    block = decoder.read_uniform_value(_BLOCK_COUNT)
                yield chr(block * _BLOCK_SIZE + decoder.read_uniform_value(_BLOCK_SIZE))


@cache
def load_language_models(path: Path = MODEL_PATH) -> list[LanguageModel]:
    """Map the file, which all processes share. Refuse a damaged copy, which would decode to other text."""
    try:
        with path.open("rb") as file:
            data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    except (OSError, ValueError) as error:
        raise StorageError(f"cannot map {path}: {error}; reinstall ridgemesh") from error
    if hashlib.sha256(data).hexdigest() != MODEL_SHA256:
        raise StorageError(f"{path} does not have the SHA-256 {MODEL_SHA256}; reinstall ridgemesh")
    values = memoryview(data).cast("H")
    if sys.byteorder == "big":
        swapped_values = array("H", values)
        swapped_values.byteswap()
        values = memoryview(swapped_values)
    models, offset = [], 1
    while offset < len(values):
        start_state, edge_count = values[offset : offset + 2]
        starts = [offset + 2 + index * edge_count for index in range(3)]
        models.append(LanguageModel(start_state, *(values[start : start + edge_count] for start in starts)))
        offset = starts[-1] + edge_count
    return models
