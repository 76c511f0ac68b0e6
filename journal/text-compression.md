# Text compression

## Problem

Half of all messages are texts. smaz left 68% of English and all of any other script.

## Options

Mean bytes per text, taking UTF-8 where that is shorter. "Dialog" is the distinct lines of up to 160
characters in `chatterbot-corpus` 1.3.3. "Prose" is the model-written `prose.toml`. Neither was trained on.

| texts (count) | UTF-8 | smaz | Brotli, quality 9 | Unishox2 | automata |
| --- | --- | --- | --- | --- | --- |
| generator, seed 1 (2,400) | 45.6 | 31.0 | 44.2 | 30.0 | 14.2 |
| English prose (8) | 71.6 | 43.0 | 63.5 | 45.4 | 21.6 |
| prose in 12 other languages (40) | 67.9 | 60.6 | 63.6 | 41.0 | 21.9 |
| English dialog (1,794) | 37.3 | 24.3 | 34.4 | 24.3 | 14.1 |
| Spanish dialog (882) | 40.3 | 29.3 | 38.6 | 26.0 | 16.8 |
| Ukrainian dialog (1,053) | 60.6 | 60.6 | 54.8 | 34.9 | 15.9 |
| Chinese dialog (874) | 32.3 | 32.3 | 31.1 | 24.5 | 15.2 |
| Bengali dialog, which has no automaton (222) | 88.1 | 88.1 | 68.4 | 35.5 | 40.1 |

Variants of the English automaton:

| variant | kB | generator | prose | dialog |
| --- | --- | --- | --- | --- |
| order 2 | 33 | 20.2 | 28.0 | 17.0 |
| small word trie, backing off to order 3 | 32 | 19.5 | 26.2 | 16.0 |
| large trie | 271 | 16.5 | 22.4 | 13.9 |
| large trie, 5% rescue vocabulary | 270 | 14.7 | 22.0 | 13.9 |
| large trie, 20% rescue vocabulary (chosen) | 245 | 14.2 | 21.6 | 14.1 |
| medium trie, 20% rescue vocabulary | 90 | 14.6 | 23.0 | 15.2 |

The vocabulary is model-written, with the generator's templates already seen, and shares many words with them.
Its gain on the generator is therefore optimistic; 16.5 bytes is the independent figure.

## Word pairs, not built

These are calculated bytes saved for each text, by mixing the English automaton half and half with the 243,342 word pairs that
`symspellpy` ships. They ignore quantization, so they are upper limits.

| texts | now | word pairs | a free end marker | no header or rounding |
| --- | --- | --- | --- | --- |
| English dialog (1,794) | 14.1 | 1.06 | 0.28 | 0.19 |
| English prose (8) | 21.6 | 1.17 | 0.28 | 0.20 |
| generator (1,000) | 13.8 | 0.12 | 0.47 | 0.36 |

Word pairs would save about 0.5 of the 77 payload bytes of an average exchange, in English only, and almost nothing on terse
radio texts. Outboxes and incident logs store compressed records, so the present model would have to stay beside the new one.

## Choosing the language

Scoring the first 24 symbols under all 25 automata took 1.15 ms on the non-English prose. A beam search from
the first character (ratio 2^-16) took 0.58 ms, but the prefix "Team 5: " made it drop the right language:
49.2 bytes a text. A ratio of 2^-32 gave 29.8 bytes in 1.3 ms. Starting at the middle word, with 2^-18, gives
27.2 bytes, and takes 0.47 ms without the prefix.

## Gain of each change

Calculated by `ridgemesh roofline` for seed 1, with one packet per frame. Simulated capacity was not compared.

| encoding | airtime per message | busiest radio's limit |
| --- | --- | --- |
| smaz, 23-byte location | 2.025 s | 13,688/h |
| automata only | 1.933 s | 14,282/h |
| 21-byte location only | 2.013 s | 13,774/h |
| both | 1.921 s | 14,376/h |

Halving the texts saves under 5%, because proofs and preambles dominate. The ideal schedule's estimate was
13,039/h with the automata only and 13,016/h with both, so it is too noisy to rank small changes.
