# Shared state as versioned records

## The problem

At d6b62f8c the only abstraction was a message, so a node inferred shared state from its mailbox rows, its clocks and its timeouts.

- A member's team was its notice with the highest id. A change of members took the previous id plus a hash of the list, so that it would not undo a peer's assignment.
  Two such changes had no order, and one pair in 256 had the same id, which [broke promise 1](bugs/proven-but-discarded.md).
- An SOS was reopened by nobody: each node derived that from failed copies and contact times, so it sent nothing and the field never learned of it. A reopening was an acknowledgement whose text was not empty, with a count in the text to defeat deduplication.
- All record types and nearly all notice codes were taken, and each new field needed two columns and a checksum.

Eight strict expected failures of these causes pass now. [The manual](../docs/internals/incident-log.md#versioned-records) has the result; this entry has the choices.

## The version of a value

None of the rejected options was built. Each failed on paper.

| Option | Result |
| --- | --- |
| A counter and an author for each field | A coordinator that made four changes in a partition beats a peer's later one (`later_list_of_members_prevails`), and nothing can tell concurrent orders. |
| The same, with the counter at least the Unix time | It picks the expected value, but still shows no conflict. |
| Each value names its parent | A handheld that missed the middle one of three orders shows a false conflict. |
| One version vector for each record, and a dot for each value | The smallest. But a node with an old disk claims to have seen its own lost writes, and the merge then drops both the old and the new value of a field. |
| A version vector for each value, with sequences from 1 | No merge can empty a field. An old disk reuses a sequence, though, and its next order loses to its own lost ones. A new incarnation at each start would prevent that, but adds an entry to the vector for each start. |
| **The same, with each sequence at least the Unix time** | Chosen. An old disk needs no detection, and the sequence also ranks concurrent values, so a value needs no timestamp. |

The clock thus never decides whether one value supersedes another. It still selects which of two concurrent ones is in force, because some choice is needed and "the later one" was documented. The other is shown beside it.
The stream log draws an incarnation at each start, and records one for each database, for the reason in the fifth row.

**A handheld's report is not merged.** Merging it would give a stale coordinator its peer's order at once, but would let a captured handheld rewrite a team's assignment. Using the report's vector as the context of the next write would let it inflate that vector.
A report therefore only says what that member holds, and raises the next sequence, by at most a year.

## The SOS

The plan was a sender's field and a command field under the same vectors. That fails for a reopening, which every coordinator derives at about the same time: each writes a concurrent value, and a late one can undo the next closure.
So the answer's version follows from its content: three times the round, plus open, acknowledged or closed. Equal reopenings are one value, and a closure wins its round. Round 0 needs no bytes, so an ordinary acknowledgement, closure or cancellation is as short as before.

"Closed, but still transmitting" as a mere display state was rejected. It would have deleted the monitor, but a live SOS would have stayed closed on TAK and at the teammates.

Two repairs had to be limited:

- A coordinator's relay of a cancellation first counted everywhere. A stolen coordinator could then have ended an SOS at its peers for good, where its closure lapses at its revocation. Coordinators now count only the sender's own.
- A restored sender could learn of its cancellation from any recipient, but then any recipient could silence an SOS. It believes only a coordinator, so that case stays an expected failure for an SOS that names only a handheld.

The monitor first ran its queries every 3 s, and the longest test of `test_sos_ends.py` took 17 s. It now skips a poll if the database has not changed, and that takes 7 s.

## Markers and incidents

An incident is a record, and a log entry of its own. That made it easy to show two openings of one name as one incident.
Of a marker, only the removal is a record. Its content never changes, its age on a map is that of its row, and its id must stay that of earlier releases. A copy in a record would have deleted no code.

## Typed payloads

The code is 8 in the notice's first four bits, and the type starts in the other four. The payload's column ends with its own CRC, because adding it to `row_checksum` would have meant rewriting every row.
The first version left it out of the repair of rows. `test_cell_header_damage.py` found that one flipped bit in the header of the two new, empty columns then lost an SOS.

A team notice is sent as records only, and its text, team and members are derived from them on parsing. The API, the timeline and the console therefore did not change.

## Feeds

A coordinator forwarded its private fixes beside the lease holder, and told its peers in a datagram of its own. It now forwards only the log's positions, and that datagram is gone. This removes a feature, so the status counts the senders that it affects.
A private SOS or marker is still forwarded by its recipient: it has a uid of its own, so no second writer can undo it, and an SOS must not vanish from a map. A feed still trusts its own clock.

## Costs

Sizes are those of the message record, for a team of six. Times are CPU times of five calls in one process, with 600 members in 100 teams, on a loaded machine.

| | d6b62f8c | Records |
| --- | --- | --- |
| A new team with an assignment of 54 characters | 44 bytes | 80 |
| A second coordinator's assignment of 32 characters | 41 bytes | 93 |
| A release | 14 bytes | 40 |
| A text, a position, an SOS and its first answers | | unchanged |
| Every member's team | 28 to 34 ms | 7 to 19 |
| Every member's status, all pending | 36 to 42 ms | 51 to 58 |
| The same, all proven | 39 to 42 ms | 30 to 51 |

A packet holds 112 bytes, so a team notice fragments sooner than it did. A vector never shrinks: a field grows by about 12 bytes for each database that has ever written it.

**`incident/` did not shrink.** The twelve files that this touched went from 1,859 to 2,065 lines, and `messaging/versioned/` has about 400. The inference went, but the monitor's three repairs and the display of conflicts are new.

## What is open

- Texts and orders in a conversation are still sorted by order keys from wall clocks. Only records have versions, so the known issues of countermands and of expiry across a reboot remain.
- The migration gives a team the assignment of its notice with the highest id. If a stale coordinator had just added a member with an old text, the others then read `outdated` until someone states the text.
- A reopening is a write, so it stays if a coordinator later learns that the acknowledgement had been delivered. A person must acknowledge again.
- Only its author repeats the broadcast of a reopening or of a relayed cancellation.
