from itertools import chain

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from ridgemesh.core.errors import MalformedPacketError, StorageError
from ridgemesh.messaging.model import TEXT_BYTES_MAX
from ridgemesh.messaging.text.compression import compress_text, decompress_text
from ridgemesh.messaging.text.model import BOUNDARY, END, LITERAL_STATE, MODEL_PATH, load_language_models
from ridgemesh.messaging.text.range_coder import (
    FREQUENCY_TOTAL,
    RangeDecoder,
    encode_intervals,
    get_flag_interval,
)
from ridgemesh.testbed.scenario.shapes import load_prose

seeded = settings(derandomize=True, deadline=None, max_examples=200, database=None)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Copy", "6122"),
        ("Subject located at 14:05, request litter.", "b4d88848f9e3a2a21b727d12"),
        ("NEED MORE ROPE", "2c9da3118a"),
        ("Нашли следы у ручья", "134d127fb2186ef1c3b169"),
        ("需要担架", "1d4c65db6c4acf"),
        ("พบผู้สูญหายแล้ว 👍", "1c283cf94f60b93147bf8af18fa90fd52ab8180df84ade01"),
    ],
)
def test_wire_format_is_fixed(text, expected):
    assert decompress_text(bytes.fromhex(expected)) == text
    assert compress_text(text).hex() == expected


@pytest.mark.parametrize("language", load_prose())
def test_held_out_prose_shrinks_to_less_than_half(language):
    texts = load_prose()[language]
    compressed = list(map(compress_text, texts))
    assert list(map(decompress_text, compressed)) == texts
    assert len(b"".join(compressed)) < len("".join(texts).encode()) / 2


@pytest.mark.slow
@seeded
@given(st.sampled_from(["all clear ", "ALL CLEAR ", "всё хорошо "]), st.text() | st.text("aZ9 .\0\n\r'é"))
@example("all clear ", "\U0010ffff\uffff\ud7ff\ue000")
def test_any_characters_round_trip(prefix, suffix):
    text = prefix * (5 + len(suffix)) + suffix
    assert decompress_text(compress_text(text)) == text


@pytest.mark.parametrize("character", " .0")
def test_longest_text_round_trips(character):
    assert decompress_text(compress_text(character * TEXT_BYTES_MAX)) == character * TEXT_BYTES_MAX


@seeded
@given(st.binary(max_size=200))
@example(bytes(4200))
@example(b"\xff" * 4200)
def test_arbitrary_bytes_are_rejected_or_give_a_valid_text(data):
    try:
        text = decompress_text(data)
    except MalformedPacketError:
        return
    assert len(text.encode()) <= TEXT_BYTES_MAX


@pytest.mark.parametrize(
    "symbols", ["a" * 4097, BOUNDARY * 9000, "\udc00"], ids=["long", "markers", "surrogate"]
)
def test_symbols_that_are_no_valid_text_are_rejected(symbols):
    steps = load_language_models()[0].generate_intervals(symbols + END)
    with pytest.raises(MalformedPacketError):
        decompress_text(encode_intervals(chain([get_flag_interval(False)] * 2, *steps)))


@seeded
@given(st.lists(st.sets(st.integers(0, FREQUENCY_TOTAL), min_size=2, max_size=2).map(sorted), min_size=1))
@example([(0, 1)] * 20)
@example([(FREQUENCY_TOTAL - 1, FREQUENCY_TOTAL)] * 20)
def test_range_decoder_finds_each_interval(intervals):
    decoder = RangeDecoder(encode_intervals(intervals))
    for start, end in intervals:
        assert start <= decoder.peek_position() < end
        decoder.consume_interval(start, end)


def test_every_state_can_code_every_symbol():
    for start_state, symbols, interval_ends, targets in load_language_models():
        states = [0]
        while (end_index := states[-1] + symbols[states[-1]]) < len(symbols):
            states.append(end_index)
        assert {start_state, *targets} <= set(states)
        for state in states:
            end_index = state + symbols[state]
            ends, edge_symbols = [0, *interval_ends[state:end_index]], list(symbols[state + 1 : end_index])
            assert ends == sorted(set(ends)) and ends[-1] == FREQUENCY_TOTAL
            assert edge_symbols == sorted(set(edge_symbols))
            for _ in range(6):
                state = targets[state]
            assert state == LITERAL_STATE


def test_damaged_model_file_is_refused(tmp_path):
    data = bytearray(MODEL_PATH.read_bytes())
    data[1000] ^= 1
    (tmp_path / "model.bin").write_bytes(data)
    with pytest.raises(StorageError, match="SHA-256"):
        load_language_models(tmp_path / "model.bin")
