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

# Second design: `command` is one party

Everything above was replaced. Its code is in commit 8669a8f.

## What was wrong with it

`command` was only a recipient. Replies, retries and privacy still belonged to single coordinators, and the sender's key needed three
mechanisms: requests, wrapped keys and key pages. Each of these was reproduced on 8669a8f.

- An order stopped with its author, and stayed pending forever at the others.
- A reply to a message for `command` came from a named coordinator, so the answer to it was private without a sign.
- An SOS could be held unreadable, also after its key had arrived in a key page.
- A wrapped key with generation 65,535 made a coordinator try 65,536 keys for each later packet of that sender.
- The generation was the count of revoked coordinators, which a merge can lower. A later revocation then reused a key that its target held.

The table above rejected a key pair from the authority because it needs a fallback and a new public key after each revocation. That was
the wrong guess: both together are less code than the three mechanisms, and neither has an unreadable state.

## Getting the private key to coordinators

Sizes are counted from the formats. Only the last option was built.

| Option | Why not |
| --- | --- |
| In the update file alone | `publish` runs on one node. The other 19 would each need a visit. |
| From peers, as the district key travels | The night coordinator starts alone, and could not read an SOS. |
| In the roster, one update for each coordinator | A replacement would flood 20 updates, each with a 64-byte signature. |
| In the roster, as 16-byte seeds, seven to an update | Chosen. A replacement for 19 coordinators is three updates of at most 225 bytes. |

The seeds form a hash chain. Without it, the replacement for a stolen laptop could not read handhelds whose roster is still the old one,
for the half hour in which an update spreads. The generation is stored in the record, and a merge takes one above both histories'.

## Orders do not use the command key

The obvious design encrypts orders with the command key too. Then every order is unreadable from the revocation of a coordinator until
the handheld has the roster, and the id of a pending order changes with the key. Instead, the transmitter uses its own pairwise
secret under the address of `command`, and the id is salted by the author's pairwise key, which the handheld can derive.

The author's own attempts take no extra byte, and another coordinator's take three. Orders that 8669a8f left pending keep their ids. Any
coordinator can name any author, as it could with a shared key.

A message to `command` does depend on the key. If the key changes while it is pending, it is sent under the new one with its old salt,
33 bytes more. The same header carries the ids of 8669a8f across the upgrade. The salt is not stored: the sender tries its few known keys
against the id. After a restart, a message that was written under the key of an abandoned fork has no match. It is then shown but fails.

## A roster without the key

| Option | Why not |
| --- | --- |
| Refuse, and name the upgrade step | An SOS must not depend on an administrator. |
| A provisional key from the group secret | Any captured handheld would read every position, by default. |
| One outbox entry for each coordinator | It is the problem at the top of this file. |
| The key of one coordinator after another, addressed to `command` | Chosen. It is the ordinary envelope with the salt header. |

Positions are not abbreviated in that state. A test found that a new coordinator which lacks the reference position cannot reject the
packet, because to it every other coordinator's packet looks the same.

## One sender at a time

Every coordinator holds each pending message in its `Outbox`, on standby. Proofs, pending reasons and counts then need no second path.
The sender is chosen for each author with the leases of the map feeds, at a third of their rate. Choosing by message would have needed 600
claims for one call-out, and a single sender for all authors would have delayed every order by a replication.

Only the sender expires a message, and an author ignores another's failure. Otherwise one coordinator with a clock two hours ahead would
fail every order at once. A verified delivery overrides a failure everywhere, so a failure of a shared message is final only once the
logs have met. A resend has a new id for the same reason that a failure is not undone by a late proof, and the handheld recognizes it by its order key.

## Sharing that a member was heard

A private message or a proof adds an entry of about 25 bytes to the log, at most one a minute for each member. The default scenario's
traffic is all private, so its simulation took 73.5 s of CPU instead of 61.0 s (seed 3, 2,000 messages an hour, 22 simulated minutes, one run
each). Traffic to `command` has always cost a log entry, and none of this uses airtime.

## Expiry on standby, and revoked authors

"Only the sender expires a message" left an order pending for up to 17 s past its expiry on real processes, and for up to 37 s by the
lease's constants. Only the last option was built.

| Option | Why not |
| --- | --- |
| A shorter lease | It costs claims on satellite links, and only shortens the delay. |
| Every coordinator logs the failure | One clock that is ahead would stop the sender. |
| Every coordinator fails it by its own clock, without a log entry | That clock would show every order as failed, and a proof of the last second would reverse a failure. |
| The same, but only once caught up, and by the clock in the sender's lease claim plus 2 s | Chosen. |

A delivery that was proven in time still overrides a failure. That needs a partition, or a sender that died before it replicated the proof.

A successor went on sending a revoked author's orders, and a handheld with the old roster showed them. A laptop is revoked because it is
stolen, so its orders now fail at once, and a person can resend them under their own name. A packet already on the radio is not recalled.

## A flipped bit in a pending record

Four flips in one compressed record each passed the start-up check and then stopped the messenger from starting. A flip that still decodes
would be sent as an authentic text. The check now compares the record with the row's content. A flip cannot make `delivered`, since the
statuses differ in length. A valid flip in a received text or in a log entry's body is still undetected: that needs a checksum in each row.

## Row checksums

Schema 5 closes that gap with a CRC-32 of each message's text and position, and of each log entry. The stored message id would have needed no column, but
it covers fields that the inbox does not keep, and is salted with a key that can be replaced. A log entry's key covers only the message id.

An altered text is kept with a warning, because its sender has a proof and will not repeat it, and most of it is right. An altered position report is
removed, because a map cannot show the warning. The migration adds checksums only to texts: rewriting every position would need the file's size in free space.
With 864,000 positions the file grew by 3%, and the start took 5.2 s (one run; 5.6 s in an earlier one).
