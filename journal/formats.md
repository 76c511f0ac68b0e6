# Shared code points for frames, typed payloads, certificates and bundles

Cells, tracks, versioned records, certificates and bundles all need room in formats that are full. At d6b62f8c, all 12 packet codes and all eight record types were taken,
priority was one bit, and each new kind of content needed columns in both mailboxes. This entry divides the remaining room once, so that the features can be built in parallel.
It is a design: `docs/internals/` has the exact layout of each part that exists, and prevails.

The rule behind every choice is that **a text, a position and a proof pay nothing for any of it.** They are nearly all of the airtime, and one byte is 8 ms on every hop.

## One version

`PROTOCOL_VERSION` (`core/protocol.py`) is stated by beacons, solicitations and members' backbone datagrams. A node counts and reports another version, and reads nothing of it.

| Option | Result |
| --- | --- |
| A version in every frame | Rejected: a byte in every frame, for a fact that a beacon tells as well |
| Trying the previous version's key, as before | Rejected: one more key for each release, and an old node cannot recognize a newer one |
| Negotiation | Rejected: all nodes upgrade together |

## Frames

| First byte | Frame |
| --- | --- |
| `1xxxxxxx` | A handheld's, in contention |
| `01x00xxx`, `01x01xxx`, `01x10xxx` | A relay's, in contention |
| `01x11xxx` | The 16 values for scheduled cells: cell frames, polls, responses and handhelds' slots |
| `000xxxxx`, `001xxxxx` | A solicitation; a roster update |

Both access modes carry the same packet items and the same 4-byte tag, so that queues, routes, the testbed's accounting and the promise checker have one parser.
A field that a grant or a poll implies may be covered by the tag and not sent.

## Packet kinds and classes

Code 1, the fragment, already starts with the inner kind in a whole byte. That byte becomes the escape for rare kinds, so no other code changes.

| Bits | Field |
| --- | --- |
| 1 | The packet is whole, and the transfer id, index and count are omitted. |
| 1 | Bulk class |
| 6 | Kind: 0 to 10 as before, 12 plan and survey, 13 bundle, 14 custody, 15 certificate and statement |

A rare kind, or a bulk packet of any kind, thus costs one byte. The classes are emergency (its existing bit), answer (implied by the kind), routine and bulk.
Widening the code to 5 bits was rejected, because it takes a bit from the attempt id, and every packet would lose duplicate detection for it.

## Typed payloads

A typed payload is a varint type and opaque bytes, in one record type and one pair of columns. It is an ordinary message: encrypted, saved, proven and shown once.
A node saves and proves a type that it does not know, and reads it after an upgrade.

| Type | Content |
| --- | --- |
| 1 | A versioned record, or a change of some of its fields. SOS, teams, assignments, markers, incidents, shapes, people's status, clues and the briefing are kinds of record, not types. |
| 2 | A track report, with many fixes |
| 3 | A handheld's request for the briefing and shapes that it lacks. It was reserved for a track's cumulative proof, which [needs no type](track-reports.md). |
| 4, 5 | The request for part of a blob, by hash and offset; that part. Both are bulk. Records name a photo by its hash. |
| 6 | Reserved for a relay's command, which became a HEALTH packet instead: a relay has no mailbox. |

## Certificates

[certificates.md](certificates.md) says how the layouts that were first planned here changed, and `docs/internals/certificates.md` has the result.

## Bundles

The built layout differs: 8 bytes of the id, an Ed25519 proof and no copy field. [Dead zones](dead-zones.md) has the reasons.

| Bytes | Field |
| --- | --- |
| 1 | Flags: emergency, proof, and the number of copies that the holder may still make |
| 2, 2 | Source and destination |
| 2 | Remaining lifetime in minutes. Relays have no clock, so it is relative, and each holder subtracts its own uptime. |
| 16 | The first 16 bytes of the message id |
| rest | The whole envelope with label 1, never abbreviated or fragmented; or the recipient's proof |

- The id prefix is what a BLS proof signs, and shares already show it on the backbone. It is salted, so it confirms no guess at the content. A gateway can therefore verify a proof before it discards the bundle.
- A holder cannot check that an envelope matches its id. Its key for duplicates is therefore the hash of everything but the flags and the lifetime. Keying by id would let a modified carrier block the true copy with a false one.
- A *custody* packet names that key, and says accepted, full or proven. It never changes a message to delivered.
- An abbreviated envelope fails after 1,448 s, and a bundle may travel for a day. That is why the envelope is whole, at 2 to 7 bytes more.
