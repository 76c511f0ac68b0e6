# Markers, call-out answers and teams of the day

At 8669a8f the console could not send a location, a call-out had no answers, and moving a searcher meant revoking a radio.
All three must reach every coordinator, and the radio has about 125 bytes a second.

## Messages, not log entries

The incident log could have had an entry type for each. But a searcher has to send or receive all three, so each needs a
message anyway, and the log already replicates messages with their proofs. An entry beside the message would be a second
truth: "the log says Hasty, the handheld was never told". With messages alone, a member's team and the delivery of its
assignment are one outbox row. The price is that a team cannot be changed silently, without airtime.

## Sizes

These are record sizes from `encode_record`, before the envelope. Their effect on capacity was not measured.

| Content | Option | Bytes |
| --- | --- | --- |
| marker with "Red glove by the creek" | a point of interest and a text, with two proofs | 16 + 14 |
| | a notice with a location (id, fix age, altitude, accuracy) | 33 |
| | **its own form: kind, latitude and longitude in 7 bytes** | 21 |
| answer, "30 minutes" | a text, which names no call-out and cannot be tallied | 13 |
| | a notice with the call-out's id and the minutes as its text | 15 |
| | **12 bits of minutes and 4 bytes of the id** | 12 |
| team of four with "Sweep the north gully" | the call signs in the text, which a handheld cannot use for its SOS | 45 |
| | **2-byte short addresses** | 34 |

A marker carries no id. Its id is a hash of author, time and content, so a resent copy has the same one.

## Answers are not notices

The inbox drops a notice that repeats the kind, id and text of an earlier one. As notices, "not available", "coming",
"not available" would have ended as "coming". Answers are therefore deduplicated by their order key, like texts. They are stored
without a text, which keeps the answers to one call-out from opening 600 unread conversations.

## Who is in a team

- Rejected on paper: the newest definition of each team lists its members. A member that moved from A to B and was then removed from B
  falls back into A's old list.
- Chosen: a member belongs to the team of the newest notice addressed to it, and leaving is a notice too. The version is in the
  notice's id and exceeds every known one, so it costs no bytes and survives a coordinator's fast clock.
- Concurrent changes converge, but can leave one member with an older assignment. Repairing that automatically would make both
  coordinators send, so it is shown as `outdated` instead.

Relays filter a team's broadcast by the roster. A team that differs from the roster's gets unicast copies, since a broadcast would
show its messages to a member that has left.

## Mistakes

- The first parser of grid references tried each possible northing and took the first whose latitude was in the band. Beyond a pole the
  projection's series diverges, and a random point came out 96 degrees of longitude away, in the right band. The comparison
  with the `mgrs` library found it. The parser now takes the northing nearest to the band's center.
- `46,5` parsed as 46° N, 5° E, although it may be half of a position with decimal commas. It is now refused.
- A coordinator's marker for `command` waited for another coordinator's proof. At night it would have been reported as failed, and a
  district with one coordinator could not send it at all. The coordinator now proves it itself.
- The state of each member made `GET /teams` slower: 28 ms against 9 ms at 600 members, in one run of `large_store.py` each on a busy machine.
  That difference also includes the call-out times and the contacts by proof.
