# Boundary filter and whitelist layout

**Problem.** A gateway must hold 2,832 exact 16-byte keys in about 52 KB, and drop 400,000 packets a second in
Python.

## Lookup

`benchmarks/gateway_filter.py`, CPU µs for a 195-byte announce, median (range) of 7 alternating rounds. AMD EPYC,
Python 3.11.7, load average 25 on 32 cores.

| Design | 20 entries | 2,000 entries |
| --- | --- | --- |
| Split the stream only (the floor) | 0.26 (0.24-0.31) | 0.26 (0.24-0.27) |
| Unescape, parse, call the table | 3.91 (3.89-5.19) | 4.11 (3.95-4.15) |
| Unescape, call the table | 2.37 (2.27-3.10) | 2.48 (2.39-2.53) |
| **Unescape the header if needed, inline bucket search** | 0.87 (0.84-1.19) | 1.36 (1.33-1.41) |

This missed the goal of 1 µs with a full table: `bytearray.find` then ran for nearly every packet. A bitmap in
front of it was not tried, because the arena has no room for one. Junk that passes the filter costs more: 29 µs
for a handheld's address and 9 µs for the gateway's own (one run).

## The whole process

A real gateway with full tables dropped about 430,000 announces a second, but used 6% of a core at only 300 a
second. The wrong guess was that the lookup mattered: each wake-up cost about 200 µs, and the lookup 1 µs.

The measurements of `benchmarks/gateway_throughput.py`, three alternating rounds, each change by itself:

| Variant | Thousand drops/s | Percent of a core at 300/s |
| --- | --- | --- |
| Before | 510, 401, 431 | 5.8, 6.6, 5.4 |
| Test one byte of each row, by a strided slice, before `find` | 447, 446, 444 | 6.6, 7.2, 6.1 |
| Read 16 KiB a loop turn instead of 4 KiB | 591, 576, 585 | 6.4, 6.2, 7.1 |
| Pause reading for 50 ms at moderate rates | 472, 391, 397 | 1.2, 1.2, 1.3 |
| **All three** | 698, 681, 615 | 1.3, 1.4, 1.4 |

The strided slice is within the noise by itself, and gains 5-18% on top of larger reads. In a loop without sockets,
where splitting took 0.23 µs a packet and the loop with no lookup 0.55 µs, it took 0.93 µs against 1.15 µs for
`find`. Testing three bytes against the whole bucket took 1.00 µs, `partition` 1.27 µs and `in` 1.39 µs.

Larger reads cost 12 KiB of fixed scratch memory, which holds nothing between reads. The pause costs up to 50 ms of
backbone latency. It is off on a quiet uplink, where it would save little, and in a flood, where the socket's
buffer would fill.

The first heap test showed 40 KB of growth from empty tables to full. Of that, 33 KB were 63-byte objects allocated
by class patterns in `match` statements, and clearing the interpreter's fixed-size attribute cache released them.
The test now clears it, and its limit went from 32 to 16 KiB.

## Memory

Contiguous rows grouped by first byte have no empty slots and omit that byte. An insert moves up to 34 KB, which
is acceptable at the radio's rate.

The first budget was wrong by 572 bytes and gave 593 local and 1,977 remote rows. One-byte indexes for the two
small tables recovered 514 bytes, and fewer replay windows the rest.

A remote row has 2 bytes beside its key: 3 bits of lifetime and 13 for the handheld that awaits a path response.
A small separate table of pending requests would be cheaper, but could not admit 2,000 late responses.

## Flash

An append-only log needs compaction, and compacting replicas needs an index that does not fit in memory. It was
not built. Hashed 32-byte slots with a checksum need neither.
