# Recovery of a damaged database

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
A checksum for each row was not built, so a flip that leaves a valid value goes unnoticed.
