# A flipped bit outside the message tables gave wrong answers

**Found by.** It was a lead from the previous release. The fixer of storage, a model, reproduced it on database files.

**Symptom.** One bit dismissed an emergency, moved an incident's period, selected an old position or altered a queued group message, without a warning.
Rows from before schema 6 were also shown with an altered sender, time or position.

**Cause.** Eleven tables had no checksum, and earlier migrations left old rows without one.

**Fix.** Schema 7 gives every row a checksum that triggers maintain. A recovery corrects one bit of a value, and otherwise removes the row. If that row is
an urgent message's, all are shown again. Of 1,516 single flips, none changed an answer without a reported recovery. Flips in a record's header often cost that row.
One made an incident look like a row without a checksum, so a table that has the column now requires it.
A value above 8 KiB, such as the recipients of a group message in a region, was at first not corrected, because the search was quadratic. The bit is now located from the CRC in linear time.

At first, only incidents were verified at each read. The API now also verifies the tables behind its lists of positions, members, conversations and urgent messages.

A damaged row of outsiders' keys and names, or of attempts to outsiders, now reads as absent. A lookup or a retry replaces it, so nothing is blocked. Before, one bit changed a shown name, or made the proof of one part count for the whole text.

**Open.** The other tables, such as counters, are checked only at a start and by `backup`. Sending reads them, so an error there would block every message, an SOS included, until a restart.
A counter cannot read as absent either, because 0 is as wrong as the altered value. `test_counter_that_is_altered_while_the_node_runs_is_not_used` is the expected failure.

**Test.** `tests/messaging/store/test_table_damage.py`.

**Cost.** Up to 7 bytes a row, and two checksums for each update of a summary. The migration rewrites every row from before schema 6.
The API's check of 600 contacts takes 2 ms.

The migration was measured with real processes on the store of `benchmarks/large_store.py`, 500,000 messages and about 150 MiB, as 0.2.0 and 0.3.0 write it. The machine was loaded by other work, and each range is of three runs.

| From | Start until the API answers, with the check of every row | Bytes written | Largest write-ahead log | File afterwards |
| --- | --- | --- | --- | --- |
| schema 6 | 13.2 to 19.0 s | 0.2 MiB | 0.1 MiB | unchanged at 152 MiB |
| schema 5 | 14.6 to 21.3 s | 315 MiB | 108 MiB | 159 instead of 149 MiB |

The node was killed five times for each schema, between the first write to the log and the end of the start. From schema 5, three of those kills were inside the transaction, and left schema 5. All others left schema 7.
Each time, the next start succeeded without a recovery, and the ids, parties, texts and states of all messages were unchanged. From schema 6, the transaction was too short to hit.

Saving a received text in that store writes 37.2 KiB instead of 37.1. It took 0.34 to 0.49 ms of CPU time, against 0.43 to 0.57 ms with 0.3.0, in three alternating runs, so the difference is below the noise.
