# One message for all coordinators

## Problem

An SOS had one outbox entry per coordinator. With 1 of 20 online, the useful copy waited behind up to 19 others and took
8 to 117 s, where a text took 4 s. The other 19 were retried for six hours, and a cancellation added 20 more.

A gateway can copy one radio packet to every coordinator. The difficulty is the key: every coordinator must read the
packet, and no relay, other handheld or revoked coordinator may.

## Options

Only the last was built. Sizes are counted from the formats.

| Option | Radio cost | Why not |
| --- | --- | --- |
| The group key | none | Any captured handheld would read every position, and could forge an SOS or its cancellation unless each message had a 64-byte signature. |
| A message key wrapped for each coordinator | 320 bytes a message | A position has 21 bytes. |
| The pairwise key of the coordinator that answered last | a second crossing at every shift change | The first SOS of the night would go to someone who is asleep. |
| A key pair for command, issued by the authority | none | Existing devices lack it until the authority visits, so it needs a fallback. Each revocation needs a new public key on every handheld. |
| A key of the sender, which coordinators fetch | an 11-byte request and a 45-byte grant, once | Chosen. It needs no provisioning, and the sender stores nothing. |

The price is one more radio round trip before a sender's first message can be read. Position reports normally pay it long
before an SOS. It recurs when no online coordinator has the key, and after a coordinator is revoked.

## Details that changed the design

- Twenty coordinators lack the key at the same moment. If each asked all others, a district's first reports would cost
  380 backbone packets per handheld. A random delay of up to 0.5 s, and deferring to whoever asked first, leave one radio request.
- Coordinators that get the key from a peer save the held message but send no proof. Their 19 proofs would not be replies to a
  gateway's copy, so the gateway would transmit them all.
- The id's salt must change with the key, or a revoked coordinator could confirm guesses from proofs. An id cannot change while
  its message is pending, so a message keeps the key generation of its submission. A hash chain lets one grant cover all earlier ones.

## Left

A coordinator that was offline does not get what the others received. That needs the coordinators' replicated log.
