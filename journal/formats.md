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
| 6 | A signed command for a relay, or its result |

## Certificates

The authority, or a delegate, signs one certificate for each member under the domain `ridgemesh certificate 1`.

| Bytes | Field |
| --- | --- |
| 1 | Format |
| 1 | Role, and flags: guest, delegate, has a proof key |
| 2 | Short address |
| 2 | Issuer: 0 for the authority, or the delegate's short address |
| 4 | Serial: the number of the newest statement that the issuer knew |
| 4 | Expiry in Unix seconds, or 0 |
| 64, 96 | Public key; BLS proof key |
| 2 + n | Call sign and team, each with a length. A person's name and phone number are never in it. |
| 8 | Only for a delegate: the first and the last short address that it may issue, and the longest lifetime |
| 64 | Signature |

That is about 250 bytes, or 2.2 s on a hop, so certificates cross the radio only on request, between two handhelds. Gateways and coordinators exchange them on the backbone.
**A relay needs none:** the district key authenticates a frame, and the block of a short address gives its role. Addresses of existing rosters keep their roles from the roster that is already on disk.

The *statement* is signed under `ridgemesh statement 1`, and only the newest matters. Its first page has the number (4), the key epoch (2), the generation (2) and public key (32) of `command`, the count of revocations (2),
the hash of the next page (16) and the signature. Each further page has revocations and the hash of its successor, newest revocations first, so every page is verified and used on arrival.
A revocation is a short address (2) and a statement number (4). It voids that address's certificates with a lower serial, which lets the address be issued again. A revoked delegate's certificates are void with it.

## Bundles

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
