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

The goal of 1 µs is missed with a full table: `bytearray.find` then runs for nearly every packet. A bitmap in
front of it was not tried, because the arena has no room for one. Junk that passes the filter costs more: 29 µs
for a handheld's address and 9 µs for the gateway's own (one run).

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
