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

## Not built

| Option | Gain | Reason |
| --- | --- | --- |
| Give the gateway the MAC key | 0 with AES-256 | The key is as long as the MAC. |
| Omit the incoming IV and try each known sender's address as the first block | 16 | A stranger's message could not be decrypted. |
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
