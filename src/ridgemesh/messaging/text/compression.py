"""Compression of short texts: a language, a letter case flag, then the text under that language's model."""

from itertools import chain, islice

from ridgemesh.core.errors import MalformedPacketError
from ridgemesh.messaging.model import TEXT_BYTES_MAX
from ridgemesh.messaging.text.model import BOUNDARY, END, SEPARATORS, load_language_models
from ridgemesh.messaging.text.range_coder import (
    FREQUENCY_TOTAL,
    Interval,
    RangeDecoder,
    encode_intervals,
    get_flag_interval,
    get_uniform_interval,
)

_SAMPLE_SYMBOL_COUNT = 64
_BEAM_RATIO_MIN = 2**-18
_SYMBOL_COUNT_MAX = 2 * (TEXT_BYTES_MAX + 1)
_BOUNDARY_INSERTIONS = {ord(symbol): BOUNDARY + symbol for symbol in SEPARATORS + END}


def compress_text(text: str) -> bytes | None:
    """Return `text` compressed, or None unless that is shorter than its UTF-8."""
    data = text.encode()
    if not 1 < len(data) <= TEXT_BYTES_MAX:
        return None
    # The methods of `bytes` cover ASCII only, so they do not depend on the Unicode version.
    is_uppercase = data.isascii() and data.isupper()
    symbols = ((data.capitalize().decode() if is_uppercase else text) + END).translate(_BOUNDARY_INSERTIONS)
    index = _select_language(symbols)
    header = [*_list_language_intervals(index), get_flag_interval(is_uppercase)]
    compressed = encode_intervals(chain(header, *load_language_models()[index].generate_intervals(symbols)))
    return compressed if len(compressed) < len(data) else None


def decompress_text(compressed: bytes) -> str:
    models, decoder = load_language_models(), RangeDecoder(compressed)
    model = models[1 + decoder.read_uniform_value(len(models) - 1) if decoder.read_flag() else 0]
    is_uppercase = decoder.read_flag()
    symbols = "".join(islice(model.decode_symbols(decoder), _SYMBOL_COUNT_MAX))
    try:
        data = symbols.replace(BOUNDARY, "").encode()
    except UnicodeEncodeError as error:
        raise MalformedPacketError("compressed text contains a surrogate") from error
    if len(symbols) == _SYMBOL_COUNT_MAX or len(data) > TEXT_BYTES_MAX:
        raise MalformedPacketError(f"compressed text expands to more than {TEXT_BYTES_MAX} bytes")
    return (data.upper() if is_uppercase else data).decode()


def _list_language_intervals(index: int) -> list[Interval]:
    if index == 0:
        return [get_flag_interval(False)]
    return [get_flag_interval(True), get_uniform_interval(index - 1, len(load_language_models()) - 1)]


def _select_language(symbols: str) -> int:
    """Return the index of the model that predicts `symbols` best, by beam search."""
    # Start at the middle word, because a text often opens with a call sign in another language.
    offset = symbols.rfind(" ", 0, len(symbols) // 2) + 1
    sample = (symbols[offset:] + symbols[:offset])[:_SAMPLE_SYMBOL_COUNT]
    beam = [
        (_compute_probability(_list_language_intervals(index)), index, model.generate_intervals(sample))
        for index, model in enumerate(load_language_models())
    ]
    for _ in sample:
        beam = [
            (probability * _compute_probability(next(steps)), index, steps)
            for probability, index, steps in beam
        ]
        best_probability = max(beam)[0]
        beam = [
            (ratio, index, steps)
            for probability, index, steps in beam
            if (ratio := probability / best_probability) > _BEAM_RATIO_MIN
        ]
        if len(beam) == 1:
            break
    return max(beam)[1]


def _compute_probability(intervals: list[Interval]) -> float:
    probability = 1.0
    for start, end in intervals:
        probability *= (end - start) / FREQUENCY_TOTAL
    return probability
