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

## Text

Mean size of the 2,400 texts in the generator's scenario for seed 1 at 4,000 messages/h:

| encoding | bytes |
| --- | --- |
| UTF-8 | 45.6 |
| raw deflate | 44.8 |
| the shorter of smaz and UTF-8 | 31.0 |

smaz rejects NUL and expands other scripts, so each text is round-tripped before its compressed form is used.

## Proof

A proof names neither its signer nor the full message id. Seven bits of the id select the candidates, and the
signature check decides between them: with 600 pending messages that is about 5 candidates, and those in
flight are tried first. The 65-byte proof is 74% of a location exchange's payload, so the next large saving
is one signature for several messages, not a smaller envelope.
