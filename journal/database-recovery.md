# Recovery of a damaged database

The salvage through SQL that this entry describes was later [replaced by a page reader](bugs/6-2-rows-below-damaged-pages.md).

## Problem

Five kinds of damage stopped a node from starting, and recovery on a nearly full disk installed a corrupt file. The copy was written through
a write-ahead log. Its checkpoint at close failed without an error, and the main file was then renamed without its log.

## What was tried

The method was to flip random bits in a small database, start a messenger on the result and list everything.

| Step | Result |
| --- | --- |
| Write the copy with its journal in memory | A full disk fails a statement, and the original stays. Recovery succeeded with 1.5 times the file's size free, where it used to corrupt it. |
| `PRAGMA writable_schema` on the source | SQLite accepts a truncated file: 770 of 800 messages survived the loss of the last page. |
| Parse every row that is not a plain position, and check positions in SQL | It finds invalid UTF-8, unknown states and wrong types, which `quick_check` accepts. |
| Skip a malformed definition | Wrong. The schema is a large part of a small file, and one flipped bit in it cost a whole table and 50,000 failed lookups. |
| Restore the expected definitions in a transaction that is never committed | The table is read in full, with no extra disk space. |
| Copy the rows of small tables as they are | Wrong. A value of the wrong type was copied too, so every start recovered again. |

Of the last 1,800 flips, 6 stopped the start. All were in the header: five made the version read as a later release's, and one marked the file
read-only. Another 51 lost much of a table or all of the file.

An unreadable header used to be refused. The node now starts empty and says so, because a handheld that does not start cannot send an SOS.

Lost outbox rows are found in the indexes, which are on other pages. A lost row whose indexes are lost too is not counted.
Schema 5 added a checksum of each text, position and log entry. A flip that leaves another valid value, such as a time, goes unnoticed.

## Starting before the check ends

The check took 13 s with 500,000 messages and 74 s with 5,000,000, and a coordinator showed no SOS meanwhile.

| Option | Result |
| --- | --- |
| Skip the check after a clean stop | Not built. A crash or a power cut is when the start matters most, and bits also flip in a stopped node. |
| A faster check | Not built. Reading 1.5 GB from an SD card takes longer than the target by itself. |
| Check in a thread | Not built. The checksum is a Python function, so the thread would compete with the event loop for the interpreter lock at every row. |
| **Verify checksums on every read, and check the file in a child process** | Chosen. With 500,000 messages, the first list of alerts arrived after 0.54, 0.49 and 0.60 s, against 8.9, 9.9 and 8.2 s in alternating runs. The slowest status request during the check took 5 ms. |

Pending records have no checksum and are compared with their text, so they are still checked before the start. So are the rows without which the console
shows no banner. Any failure of the node during the check leads to the full check and recovery, because a supervisor's restart would meet the same row again.

The cost is that a node can now write to a damaged file for the length of the check. The salvage gave up after 50,000 unreadable ids, which would have lost
those new rows, so it also reads from the table's end. A free list that named a page in use let such a write destroy that page's rows, in three of four [trials](independent-check-storage-and-emergencies.md#findings).
Freed pages are now zeroed, and the check is deferred only if every free page is. Refusing to defer with any free page was not built, because one archived incident would then slow every start.
