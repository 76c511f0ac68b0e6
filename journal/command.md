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
- The wait for the peers was 0.5 s at first. Their first exchange includes a replay challenge and took 0.48 s one way, so three
  requests reached the radio in one run, and the SOS took 11.5 to 14.5 s. With 1.2 s it takes 9.1 to 9.9 s.
- Coordinators that get the key from a peer save the held message but send no proof. Their 19 proofs would not be replies to a
  gateway's copy, so the gateway would transmit them all.
- The id's salt must change with the key, or a revoked coordinator could confirm guesses from proofs. An id cannot change while
  its message is pending, so a message keeps the key generation of its submission. A hash chain lets one grant cover all earlier ones.

## Measurements

One handheld behind one relay, 20 coordinators, five simulated seeds. Bytes are all frames in the two minutes after an SOS, or up to
its proof if that took longer.

| Online | SOS | First proof before | After | Bytes before | After |
| --- | --- | --- | --- | --- | --- |
| 1 | first | 7 to 140 s | 9.0 to 9.9 s | 3,845 to 4,815 | 488 to 559 |
| 1 | second | 66 to 137 s | 5.8 to 6.4 s | 3,881 to 4,609 | 307 to 335 |
| 20 | first | 9.3 to 9.9 s | 9.1 to 9.9 s | 8,113 to 11,216 | 488 to 559 |
| 20 | second | 11 to 35 s | 4.0 to 4.3 s | 10,175 to 10,567 | 298 to 343 |

In one simulated district with static links, each of 600 handhelds sent two positions, at 1,800 an hour. Every online coordinator
saved all 1,200 that went to command. The cells have the median and the 99th percentile of the time to proof.

| Recipient | First position, with the key exchange | Second position |
| --- | --- | --- |
| one named coordinator (no exchange) | 19 s, 65 s | 19 s, 63 s |
| command, 1 online | 33 s, 150 s | 20 s, 65 s |
| command, 20 online | 31 s, 120 s | 18 s, 52 s |

## An SOS from a handheld that cannot answer

The key request made a first SOS invisible if the handheld then died or heard nothing. An emergency now has the key wrapped for each
coordinator, in packets of six. One handheld behind one relay, four simulated seeds; the cells have the time to proof of a first SOS.

| First attempt | 3 coordinators, 1 online | 20, 1 online | 20, all online |
| --- | --- | --- | --- |
| no key, as before | 9.9 to 10.6 s | 9.7 to 10.3 s | 9.7 to 10.3 s |
| the key for all (376 bytes for 20) | 5.2 to 7.3 s | 21.8 to 25.5 s | 6.7 to 21.8 s |
| the key for the first six (chosen) | 5.2 to 7.3 s | 8.0 to 12.0 s | 5.9 to 11.9 s |

Retries have all slots. Until one arrives, a coordinator without a slot shows who sent an emergency that it cannot read.
Fetching every handheld's key in advance was not built: it would cost 600 radio exchanges even where nobody writes to `command`.
A coordinator that was offline catches up from the [incident log](incident-log.md).
