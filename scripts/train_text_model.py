"""Build `text_model.bin` from word frequencies.

    uv run --with wordfreq==3.1.1 scripts/train_text_model.py OUTPUT

The shipped file is a wire format. This script records how it was made; other output needs a new record type.
"""

import hashlib
import string
import struct
import sys
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
from random import Random

from wordfreq import get_frequency_dict

from ridgemesh.messaging.text.model import BOUNDARY, END, MODEL_VERSION, SEPARATORS
from ridgemesh.messaging.text.range_coder import FREQUENCY_TOTAL

LANGUAGES = (
    "en", "de", "fr", "es", "it", "pt", "nl", "sv", "nb", "pl", "cs", "sl", "ro", "tr", "id",
    "ru", "uk", "el", "ar", "fa", "he", "hi", "zh", "ja", "ko",
)  # fmt: skip
# An edge is kept if it is taken at least this often per word.
ENGLISH_WEIGHT_MIN = 1.6e-5
OTHER_WEIGHT_MIN = 4e-4
VOCABULARY_SHARE = 0.2
CONTEXT_LENGTH_MAX = 3
# wordfreq divides these languages into tokens that are written with no space between them.
TOKENS_PER_WORD = {"zh": 6, "ja": 8, "ko": 2}

ESCAPE = ""
ROOT, WORD_START = (
    "",
    " ",
)  # Trained states are named by their context; a space anchors it to the word's start.
RARE_SYMBOLS = set(string.printable + "’“”«»–—…°€¿¡।،؟？！" + "".join(map(chr, range(0xDF, 0x100)))) - set(
    SEPARATORS
)

Edges = dict[str, tuple[float, str]]  # Weight and target state, by symbol.


def load_words(language: str) -> dict[str, float]:
    """Return the probability of each word."""
    excluded_symbols = set(SEPARATORS + string.digits)
    words = Counter[str]()
    for word, frequency in get_frequency_dict(language, "small").items():
        if excluded_symbols.isdisjoint(word) and max(word) < BOUNDARY:
            words[word[:-1] + "ς" if word.endswith("σ") else word] += frequency
    if token_count := TOKENS_PER_WORD.get(language):
        if language != "ko":
            words.update({"。": 0.04, "，" if language == "zh" else "、": 0.05})
        tokens = Random(1).choices(list(words), list(words.values()), k=400_000)
        words = Counter("".join(tokens[i : i + token_count]) for i in range(0, len(tokens), token_count))
    if language == "en":
        lines = Path(__file__).with_name("rescue_vocabulary.txt").read_text().splitlines()
        vocabulary = [word for line in lines if not line.startswith("#") for word in line.split()]
        weight = words.total() * VOCABULARY_SHARE / (1 - VOCABULARY_SHARE) / len(vocabulary)
        words.update(dict.fromkeys(vocabulary, weight))
    total = words.total()
    return {word: weight / total for word, weight in words.items()}


def select_edges(words: dict[str, float], weight_min: float) -> dict[str, set[str]]:
    """Return each context's symbols: a trie of frequent words, then ever shorter contexts for the rest."""
    remaining = Counter[tuple[str, str]]()
    for word, weight in words.items():
        for index, symbol in enumerate(word + BOUNDARY):
            remaining[WORD_START + word[:index], symbol] += weight
    symbols = defaultdict(set)
    for length in range(CONTEXT_LENGTH_MAX, -1, -1):
        candidates, remaining = remaining, Counter()
        for (context, symbol), weight in candidates.items():
            if weight >= weight_min:
                symbols[context].add(symbol)
            else:
                remaining[context.lstrip()[-length:] if length else ROOT, symbol] += weight
    symbols[ROOT] = {symbol for (_, symbol), weight in remaining.items() if weight >= weight_min / 20}.union(
        *symbols.values()
    )
    return dict(symbols)


def train_states(words: dict[str, float], weight_min: float) -> dict[str, Edges]:
    """Weight each edge by its use, so that a short context predicts only what longer ones escape."""
    symbols = select_edges(words, weight_min)

    def find_target(state: str, symbol: str) -> str:
        context = state + symbol if symbol else state[1:]
        while context not in symbols:
            context = context[1:]
        return context

    weights = {state: dict.fromkeys(sorted({ESCAPE, *symbols[state]}), weight_min / 20) for state in symbols}
    for word, weight in words.items():
        state = WORD_START
        for symbol in word + BOUNDARY:
            while state != ROOT and symbol not in symbols[state]:
                weights[state][ESCAPE] += weight
                state = find_target(state, ESCAPE)
            if symbol in symbols[state]:
                weights[state][symbol] += weight
                state = find_target(state, symbol)
    for edge_weights in weights.values():  # Names and typing errors are missing from the word list.
        edge_weights[ESCAPE] += 0.01 * sum(edge_weights.values())
    return {
        state: {symbol: (weight, find_target(state, symbol)) for symbol, weight in edge_weights.items()}
        for state, edge_weights in weights.items()
    }


def create_edges(symbols: str, weight: float, target: str) -> Edges:
    """Divide `weight` between `symbols`, or give it to the escape edge."""
    return dict.fromkeys(symbols or [ESCAPE], (weight / max(len(symbols), 1), target))


def scale_edges(edges: Edges, weight: float) -> Edges:
    factor = weight / sum(edge[0] for edge in edges.values()) if edges else 0
    return {symbol: (edge_weight * factor, target) for symbol, (edge_weight, target) in edges.items()}


def create_state(*groups: tuple[str, float, str]) -> Edges:
    return {symbol: edge for group in groups for symbol, edge in create_edges(*group).items()}


def add_typography(states: dict[str, Edges]) -> dict[str, Edges]:
    """Add capitals, numbers and punctuation, which word frequencies lack. Their weights are estimates."""
    letters = states[WORD_START]
    capitals = {s.upper(): edge for s, edge in letters.items() if s.upper() != s and len(s.upper()) == 1}
    rare_separators = SEPARATORS, 0.015, "<mark>"

    def create_word_start(capital_share: float, digit_share: float) -> Edges:
        digits = create_state((string.digits, digit_share, "<digit 1>"), (BOUNDARY, 0.01, "<after mark>"))
        return (
            scale_edges(letters, 1 - capital_share * bool(capitals))
            | scale_edges(capitals, capital_share)
            | digits
        )

    def create_number_state(digit_share: float, target: str) -> Edges:
        boundary = BOUNDARY, 0.92 - digit_share, "<after number>"
        return create_state((string.digits, digit_share, target), boundary, (ESCAPE, 0.08, WORD_START))

    def create_separator_state(end_share: float, *groups: tuple[str, float, str]) -> Edges:
        return create_state((ESCAPE, 0, ROOT), rare_separators, (END, end_share, ROOT), *groups)

    after_word = (
        (" ", 0.76, WORD_START),
        (",", 0.07, "<comma>"),
        (".", 0.06, "<stop>"),
        ("?!", 0.025, "<stop>"),
    )
    root = create_edges("".join(sorted(RARE_SYMBOLS)), 0.03, ROOT) | scale_edges(states[ROOT], 1)
    root |= create_state(
        (string.ascii_uppercase, 0.08, "<capitals>"),
        (string.digits, 0.03, "<digit 1>"),
        (ESCAPE, 0.02, "<literal>"),
    )
    trained = {
        state: edges | {BOUNDARY: (edges[BOUNDARY][0], "<after word>")} if BOUNDARY in edges else edges
        for state, edges in (states | {ROOT: root}).items()
    }
    return {
        "<literal>": create_state((BOUNDARY, 0.15, "<after word>"), (ESCAPE, 0.85, "<literal>")),
        **trained,
        WORD_START: create_word_start(0.08, 0.07),
        "<sentence>": create_word_start(0.8, 0.03),
        "<capitals>": create_state(
            (string.ascii_uppercase, 0.55, "<capitals>"),
            (BOUNDARY, 0.35, "<after word>"),
            (ESCAPE, 0.1, ROOT),
        ),
        "<digit 1>": create_number_state(0.65, "<digit 2>"),
        "<digit 2>": create_number_state(0.35, "<digit 2>"),
        "<comma>": create_state((BOUNDARY, 0.97, "<after mark>"), (ESCAPE, 0.03, WORD_START)),
        "<mark>": create_state(
            (BOUNDARY, 0.45, "<after mark>"), (string.digits, 0.25, "<digit 1>"), (ESCAPE, 0.3, WORD_START)
        ),
        "<stop>": create_state(
            (BOUNDARY, 0.92, "<after stop>"), (string.digits, 0.06, "<digit 1>"), (ESCAPE, 0.02, WORD_START)
        ),
        "<after word>": create_separator_state(0.06, *after_word, ("-:", 0.015, "<mark>")),
        "<after number>": create_separator_state(
            0.15, *after_word, (":", 0.1, "<mark>"), ("-/%", 0.1, "<mark>")
        ),
        "<after mark>": create_separator_state(0.02, (" ", 0.9, WORD_START), (',.("-', 0.06, "<mark>")),
        "<after stop>": create_separator_state(0.45, (" ", 0.5, "<sentence>"), (".?!", 0.04, "<stop>")),
    }


def serialize_states(states: dict[str, Edges]) -> list[int]:
    offsets = dict(zip(states, accumulate(map(len, states.values()), initial=0), strict=False))
    symbols, interval_ends, targets = [], [], []
    for edges in states.values():
        end = 0.0
        for symbol, (weight, target) in sorted(scale_edges(edges, FREQUENCY_TOTAL - 2 * len(edges)).items()):
            end += weight + 2  # No interval is empty after rounding.
            symbols.append(ord(symbol) if symbol else len(edges))
            interval_ends.append(round(end))
            targets.append(offsets[target])
    return [offsets["<sentence>"], len(symbols), *symbols, *interval_ends, *targets]


def train_language(language: str) -> list[int]:
    words = Counter[str]()
    for word, weight in load_words(language).items():  # `add_typography` restores initial capitals.
        words[word[0].lower() + word[1:]] += weight
    weight_min = ENGLISH_WEIGHT_MIN if language == "en" else OTHER_WEIGHT_MIN
    return serialize_states(add_typography(train_states(words, weight_min)))


def build_model() -> bytes:
    values = [MODEL_VERSION, *(value for language in LANGUAGES for value in train_language(language))]
    return struct.pack(f"<{len(values)}H", *values)


if __name__ == "__main__":
    output_path = Path(sys.argv[1])
    output_path.write_bytes(data := build_model())
    print(f"{len(data)} bytes, SHA-256 {hashlib.sha256(data).hexdigest()}")
