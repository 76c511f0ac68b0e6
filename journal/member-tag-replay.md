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

## Pairwise keys and one implementation

**Problem.** Only the district key protected a member's packet, so one forged counter cut a sender off. Coordinators had
their own check, which accepted any unknown session. Hubs could read flags, short addresses and replicas.

| Option | Result |
| --- | --- |
| Pairwise keys alone, with the sender in the clear | Not built: each junk packet would cost an X25519 operation, and the hub would read the sender. |
| A handshake with session keys | Not built: key state for up to 319 peers, and a queue during each handshake. It would add forward secrecy. |
| **A district-key layer around AES-SIV under the pair's static key** | 58 bytes a packet instead of 42, and no new state. |

The window is tested before decryption and stored after it. A replay within a known session therefore costs no public-key
operation, and a forgery changes nothing. A challenge is the same plaintext encrypted in the other direction, so it is no
longer than the message.

Encryption alone did not hide which handheld wrote to an outsider: each packet caused a probe to that handheld's address
in the same instant. Traffic no longer probes a confirmed path. Sizes are not padded.
