# Replay protection without a clock or a disk

**Problem.** Tagged packets bypass the airtime limits, so a replayed one could fill the radio. A gateway has no
UTC and may boot with an empty disk.

| Option | Result |
| --- | --- |
| UTC in the tag | Not built: the gateway cannot check it, and a coordinator with a wrong clock would be shut out. |
| Stored highest counter for each origin | Not built: a sync for each packet, and an empty disk accepts all history. |
| A gateway epoch in the tag | Not built: a sender does not know which gateway serves a handheld. |
| **Session, counter, and a challenge that carries the packet** | 18 bytes for each origin, no queue, no flash. |

The cost is one backbone round trip (0.32 s at 80 ms to the hub) for an origin's first packet. A simulated default
district made 199 challenges in 2,200 s, against 36,863 admitted packets. Peer messages use the same mechanism.

Deriving the pairwise key for every peer message looked cheap enough, but took 5.5% of a simulation's profile.
Four keys are now cached in 72 bytes; the gain was not measured separately.
