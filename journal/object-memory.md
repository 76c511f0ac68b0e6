# A router's interpreter objects

**Problem.** P3 limits a gateway's objects beside its buffers to 63,488 bytes. With cells and the stream log, a loaded simulated gateway broke that, and a real process needs about 770 bytes more.

A small simulated district on Python 3.11 showed where 63,616 bytes were:

| Objects | Bytes |
| --- | --- |
| 65 `memoryview`s and their 62 managed buffers | 19,896 |
| Attribute tables and constant dicts | 9,488 |
| Functions, bound methods and cells | 6,824 |
| Floats and integers | 6,012 |
| Tuples, most of them the filter's routes | 3,960 |
| Compiled struct formats | 3,536 |

The first guess was slots and closures. But the largest item was the arena itself, which held a view of each buffer only so that nothing can resize it.

| Option | Gateway | Decision |
| --- | --- | --- |
| No lock against resizing | 16,000 bytes less, by calculation | Rejected: a slice assignment of the wrong length would silently shift a table. |
| Slices of one buffer | not tried | Tables use `bytearray.find`, which a view lacks. |
| `pickle.PickleBuffer`, which holds the same export in 120 bytes instead of 312 | 10,000 bytes less | Chosen |
| One route for equal flags of the filter | 576 bytes and 24 items less | Chosen |
| Masking the flags, for a shorter table of routes | 384 bytes and 48 items less | Rejected: it adds an operation to the hot loop. |

An idle gateway with cells went from 61,924 to 51,944 bytes, and a relay from 33,688 to 29,424. In a full district at 12,000 messages an hour, with 20 coordinators, they peaked at 53,284 and 30,424. The limits and the measurement are unchanged.

**The count of items is now the tighter limit.** Each `PickleBuffer` counts as one, so a gateway has 641 of 690 instead of 611. It cannot simply be lowered:
the checker's own tests require a table of 100 routes to break P3 on a gateway that has just started, and with the new margin in bytes only that count notices it. Masking the flags made three of those tests fail.
