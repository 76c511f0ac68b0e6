"""Size and CPU time of text compression, on the dialog lines of a corpus that the model was not trained on.

Run: uv run --with chatterbot-corpus==1.3.3 --with pyyaml python benchmarks/text_compression.py
"""

import time
from importlib.resources import files
from statistics import mean

import yaml

from ridgemesh.messaging.text.compression import compress_text, decompress_text
from ridgemesh.messaging.text.model import load_language_models

LANGUAGES = "english", "german", "ukrainian", "japanese", "bengali"
LINE_LENGTH_MAX = 160


def load_lines(language):
    paths = (files("chatterbot_corpus") / "data" / language).iterdir()
    dialogs = (dialog for path in paths for dialog in yaml.safe_load(path.read_bytes())["conversations"])
    lines = {
        line for dialog in dialogs if isinstance(dialog, list) for line in dialog if isinstance(line, str)
    }
    return sorted(line for line in lines if len(line) <= LINE_LENGTH_MAX)


def time_calls(function, arguments):
    """Return the result for each of `arguments`, and the mean CPU time of a call in milliseconds."""
    start_s = time.process_time()
    results = list(map(function, arguments))
    return results, 1000 * (time.process_time() - start_s) / len(results)


def run_benchmark():
    load_language_models()
    print("| Held-out texts | UTF-8 bytes | Compressed bytes | Encoding, ms | Decoding, ms |")
    for language in LANGUAGES:
        lines = load_lines(language)
        results, encoding_ms = time_calls(compress_text, lines)
        compressed_lines = {line: data for line, data in zip(lines, results, strict=True) if data}
        decoded_lines, decoding_ms = time_calls(decompress_text, compressed_lines.values())
        assert decoded_lines == list(compressed_lines)
        plain_bytes = mean(len(line.encode()) for line in lines)
        sent_bytes = mean(len(compressed_lines.get(line, line.encode())) for line in lines)
        print(
            f"| {language.title()} ({len(lines):,}) | {plain_bytes:.1f} | {sent_bytes:.1f}"
            f" | {encoding_ms:.2f} | {decoding_ms:.2f} |"
        )


if __name__ == "__main__":
    run_benchmark()
