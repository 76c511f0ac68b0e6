# Airtime of outsider exchanges

**Problem.** Outsiders are 4% of the messages in the capacity mix and were about 15% of its airtime. The backbone
packet must stay standard LXMF, and the gateway must be unable to read or forge it.

Payload bytes for a 50-byte text and its proof, from `benchmarks/outsider_airtime.py` (simulated, one hop). The
first and last rows are measured; the others are field sizes.

| Change | Outgoing with lookup | Outgoing | Incoming |
| --- | --- | --- | --- |
| Before | 406 (4.62 s) | 324 (3.50 s) | 320 (3.38 s) |
| Identity key instead of an ephemeral key | -32 | -32 | |
| 2-byte IV, plus a type byte | -13 | -13 | |
| Address prefix after a lookup | -12 | | |
| MAC truncated to 8 bytes | | | -24 |
| After | 349 (3.88 s) | 279 (3.07 s) | 296 (3.19 s) |

The first plan derived only the IV from an ephemeral key, for 16 bytes. Omitting the key saves 45, and costs sender
anonymity and sender-side forward secrecy, neither of which the member envelope has. A nearly constant IV is safe
only because LXMF puts the signature before the content. Backbone endpoints keep ephemeral keys.

**Reverted.** The [independent check](independent-check.md) removed the identity key and the 2-byte IV as leaks, and
the IV mark described below. Outgoing exchanges now take 395 bytes with a lookup and 325 without.

## Every byte

In one simulated run (seed 901, `--field`, 2,000/h, 20 measured minutes, on the schedule), outsiders had 3.1% of the messages and
20% of the transmitted payload bytes. No outgoing message was repeated. Sizes are for a 50-byte text.

| packet | fields | bytes |
| --- | --- | --- |
| path request | type 1, address 16 | 17 |
| path response | type 1, two public keys 64, both needed to check the address | 65 |
| outgoing message | type 1, address prefix 4, ephemeral key 32, ciphertext 160, MAC 32 | 229, was 245 |
| its proof | hash prefix 4, signature 64 | 68 |
| incoming message | ephemeral key 32, IV 16, ciphertext 160, MAC 8 | 216 |
| its proof | packet hash 16, signature 64 | 80 |
| the ciphertext of both | source 16, signature 64, timestamp 9, other MessagePack 6, text 50, padding 15 | 160 |
| announce, once for each boot | type 1, time 4, signature 64 | 69 |

| change | gain |
| --- | --- |
| The IV is an HMAC of the ephemeral key under the authority's public key. A hub lacks that key, so the IV is no mark. The key never changes, so a key replacement loses no packet. | 16 bytes of each outgoing packet |
| A proof renews the address prefix, as a lookup does. | 12 bytes, in a conversation of over 25 minutes |
| A backbone endpoint adds 4 s for each announced hop to its timeout, as a stock client does with 6 s. | An outsider's first retry to a handheld comes after about 125 s instead of 55 s. Each avoided one saves 216 bytes, and its proof 80. |

All three together, on a development version of contention: seed 901, `--field`, 4,000/h, 30 measured minutes, one simulated run each.
Both runs had P4 reports, which were not investigated here. One run cannot rank the late counts, but a lost incoming packet is now late.

| | before | after |
| --- | --- | --- |
| outsiders' transmitted payload bytes, over all hops and repeats | 85,000 | 68,900 |
| distinct packets for 28 incoming and 51 outgoing messages | 33 and 52 | 29 and 52 |
| late, of 79 outsiders' messages and of all 1,984 | 0 and 2 | 2 and 8 |
| announces after the warm-up | 0 | 0 |

Announces were therefore left alone. Each handheld sent one at its boot, and 64 of its 69 bytes are the signature.

## What remains at 4,000 messages an hour

One simulated hour of seed 3001 with `--field`, a district that this load overloads (83% on time). Outsiders had 176 of 4,085 messages and 42 of
the 680 late ones. Counts include every hop, repetition and the drain.

| Packets | Share of transmitted payload bytes | Distinct | Transmissions |
| --- | --- | --- | --- |
| Fragments of LXMF messages | 16.2% | 425 | 1,564 |
| Their proofs | 3.4% | 183 | 496 |
| Key lookups, both directions | 2.9% | 232 | 804 |

Every outgoing message was the first to its recipient, so it needed a lookup: its median time to proof was 58 s, against 29 s for an incoming one
and 12 s between members. A message has at least two fragments, so end-to-end retries are at most a sixth of the first row. Nothing was changed.
The derived ephemeral key below would save an estimated 1% of all payload bytes, and gives up forward secrecy.

## Not built

| Option | Gain | Reason |
| --- | --- | --- |
| Give the gateway the MAC key | 0 with AES-256 | The key is as long as the MAC. |
| Omit the incoming IV and try each known sender's address as the first block | 16 | A stranger's message could not be decrypted. |
| An ephemeral key that is the handheld's key times a hash of a 4-byte nonce, so that the gateway can compute its public half | 28 | The hub could still not link packets, but the handheld's key would decrypt its recorded outgoing messages. |
| Omit the incoming MAC, since the message is signed | 8 | A changed IV would change the source, and the handheld's lookup would then reveal who wrote. |
| Hash prefix in the outgoing proof | 12 | Needs a table that backbone packets fill; the arena had 16 free bytes. |
| Integer timestamp | 4 on average | The fraction is what separates two sends of one text. |
| Ratchet without the announce's signature | 74 a lookup | A gateway could substitute its own ratchet and read the message. |
| Drop a link's RTT and identification packets | 70 and 198 | They are link traffic, which the gateway promises to admit. |

## Stock retries

Five copies of one message exhausted the handheld's airtime share; one message took 95 s. Forwarding a 64-byte
sample of each copy would let the handheld recognize it exactly, but still costs a frame a copy, and the gateway
has no memory to hold the packet meanwhile. The gateway therefore guesses from size and timing, in the slots of its
existing rate limiter. A wrong guess delays a stock message until its next retry. Our own endpoints retry far more
slowly, so the guess would only harm them; they mark their packets by deriving the IV from the ephemeral key. Junk
can copy the mark, and gains only the share that junk of varying sizes already has.
