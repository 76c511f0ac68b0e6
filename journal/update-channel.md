# Roster updates and the member channel

## Problem

Gateways and coordinators had two authenticated packet formats. The member channel had a tag, a masked stamp and
AES-SIV under a pairwise key. Roster updates had their own format byte, tag, masked sender, salt and envelope. Both
did the same job, and a hub could tell an update from other traffic by its first byte.

## Options

Only the last option was built. The first two were rejected after reading what `MemberChannel` checks.

1. **Send updates as a message type of `MemberChannel`.** Four things would stop working:
   - A node that was off for longer than a key transition has none of the keys that its peers accept. Its request for
     the new key would be dropped as a stranger's packet.
   - The channel refuses revoked members, but a revoked coordinator must fetch its own revocation, so that it stops
     accepting messages.
   - The channel refuses a node's own address, but a second device with the same keys is found by a probe to it.
   - The channel has one replay window for each address, which two such devices would take from each other.
2. **A second `MemberChannel` under a key that all epochs share.** It solves the first point only. It needs switches
   for the others, and another 33 replay windows in a gateway's arena. Chunks are signed and numbered, and a key grant is
   bound to the requester's nonce, so neither needs a window.
3. **Share the codec, and keep the admission rules apart.** Updates use `DistrictCodec`, `Stamp` and the pairwise
   cipher, with a tag key derived from the first district key. This removes the second format.

## Choice

Option 3. The stamp has the type `UPDATE` and is associated data of the ciphertext, so a holder of the district key
cannot present an update as a channel message or the reverse. The random salt became the stamp's session id and counter.

The header grows from 23 to 41 bytes, on the backbone only. A channel packet for a gateway now costs two more BLAKE2s
hashes, because both tags are tried. Updates still have no replay protection beyond the gateway's work limit, as before.

The tests of revocation, obsolete keys, forks and duplicates pass with unchanged assertions. A simulated district with
fading and faults (6 relays, 20 handhelds, seed 5) gave the same trace before and after, with 4,112 frames.
