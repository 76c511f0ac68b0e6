# The member envelope

## Problem

A radio byte costs 8 ms on every hop, and about half of all messages are location reports. The envelope must
be small, and must stay safe when a sender crashes or is restored from a backup.

## Envelope options

The sizes are calculated, for a location report. Only the last row was built.

| option | bytes | drawback |
| --- | --- | --- |
| AES-GCM with a random nonce, four 32-bit fields | 50 | |
| `AESSIV`, compact location | 31 | its tag cannot be shortened |
| AES-CCM with an 8-byte tag, time and counter as the nonce | 23 | a restored counter with a wrong clock repeats a keystream |
| SIV from HMAC and AES-CTR with an 8-byte tag | 23 | tags collide after about 2^32 records per pair and direction |

The sequence is 11 random bits, because any stored counter can be rolled back. The id also hashes the time and
the content, so the sequence only separates identical messages of one second.

A location is one mixed-radix integer of 9 bytes. Bit fields need 25 + 26 + 14 bits, which leaves 7 for the
accuracy (127 m); mixed radix leaves room for 727 m. A delta against the previous report would save about 5
bytes, but one lost or restored inbox would then make later reports undecodable.

## Spare bytes in a location

The sizes are calculated. Only the first row was built.

| change | envelope bytes | drawback |
| --- | --- | --- |
| imply sequence 0; put 36 years of time and accuracy up to 85 m in the same number | 21 | other values take 23 bytes; a restored sender's identical fix with the same time is one message |
| also send only 16 bits of time | 19 to 20 | a late message gets the wrong time and id |
| also code the position from a district origin | 19 to 20 | nodes that disagree on the origin show a wrong position |

## Abbreviations

Both drawbacks above go away if the tag covers the digits that are not sent: a wrong completion then fails authentication.
No origin has to be provisioned either, because the sender's previous position is a better one. Stored records and ids are unchanged.

These are mean envelope bytes from the production encoders, for the measured hour of `--field` seeds 901-903 at 4,000/h, if every
earlier position was proven. Each row adds one change.

| change | position (52% of messages) | text between members (44%) |
| --- | --- | --- |
| before: tag 8; position 13, or text header 6 and 14.2 of text | 21 | 28.2 |
| time modulo 2,048, accuracy below 67 m, 2 bits of type | 18 | 25.3 |
| position relative to the last proven one | 14.5: 88% take 14, and a handheld's first takes 18 | |

The 48 bits of the shortest position are 21.5 for latitude and longitude, 9 for altitude, 6.1 for accuracy, 11 for time and 0.4 for the
type. A text's header is 2 bits of type, 11 of time and 11 of sequence. The sequence stays, because it separates two sends of one text.

| option | result |
| --- | --- |
| A fourth tag comparison for the abbreviation | It would raise the forgery probability from 3 to 4 in 2^64. A marker byte on the rare unsalted records keeps it at 3. |
| Let the recipient search for omitted bits | Each bit found by search is one bit less of the tag. |
| Send the retry whole, with no answer from the recipient | Built first. A wrong clock cost a timeout, and 7 tests failed. The rejection costs one round trip, and retries stay identical. |
| Abbreviate during a backlog | After a rejection the old positions arrived before the newest, and a recipient with a slow clock lost their intervals. |

## Text

Raw deflate took the generator's texts from 45.6 to 44.8 bytes, and smaz to 31.0.
[Static language models](text-compression.md) replaced smaz.

## Proof

A proof names neither its signer nor the full message id. Seven bits of the id select the candidates, and the
signature check decides between them: with 600 pending messages that is about 5 candidates, and those in
flight are tried first. The 65-byte proof is 74% of a location exchange's payload, so the next large saving
is one signature for several messages, not a smaller envelope.

## Salted message ids

The id was an unkeyed hash, and a proof signs it. From uplink bytes alone, a hub picked the sent text from five candidates in
0.8 s, and found an exact position in 14 s. The id is now an HMAC under a third key from the pair's secret, at no cost in bytes.

| Option | Why not |
| --- | --- |
| A random salt in the record | 16 bytes on a 21-byte position. |
| Keep the id, and sign it together with its HMAC | Whoever is shown `signed_bytes` could still confirm a guess, and the proof's 7-bit reference would select among five candidates. |
| For a broadcast, salt with the group key | The unicast repair must have the same id, also after that key has been replaced. |

Messages that were pending at the upgrade could have been given new ids. Programs hold those ids, and the recipient may have
saved the message under one. They keep them instead, with an envelope label that says so, and their proofs sign the id after its HMAC.
