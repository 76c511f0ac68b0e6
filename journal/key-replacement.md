# Replacing the district key over a 1 kbit/s radio

## Problem

A lost handheld holds the district key. The 659 other devices need a new one that it cannot learn, during an
incident, including devices that are off or wiped and so can no longer authenticate a frame.

## Who wraps the key

| Option | Cost | Result |
| --- | --- | --- |
| The authority wraps it for each device, and every relay stores all wraps | 30 KB a relay and epoch: 4 minutes of airtime a hop (computed) | not built |
| The same, fetched from a gateway | a routed round trip for each device, and a proxy for those without a valid key | not built |
| Any updated neighbor wraps it for the requester's roster key | one 20-byte and one 61-byte frame a device | chosen |

The last option needs the key to authenticate itself, since a captured relay could otherwise hand out its own. Keys
form a hash chain, which does that in no extra bytes, and lets every node derive the epoch 0 key that tags the
exchange. The group key is derived from the district key and a secret that relays lack, so relays distribute it
without knowing it. The price is that a revoked handheld and an unrevoked captured relay together yield it.

An update's signature is that of the resulting roster. A node's stored roster thus stays one signed file. We
believed that this also detected a diverged authority backup; it [did not](forks-and-duplicates.md).

## Rebuild or update in place

Rebuilding a node's protocol objects after each update needs no hooks, but makes every addition a cold start of the
district, in which handhelds take up to 800 s to attach. It was not built. Updating in place needed a key list in two
authenticators, and the removal of three values cached from the roster.

## Pacing

Simulated with `benchmarks/key_replacement.py`: seed 1, 1,000 messages an hour, CSMA, one run each. Without a
revocation, 99.7% were on time. Each row adds to the one above.

| Change | Handhelds with the key at the switch | Request airtime | On time |
| --- | --- | --- | --- |
| Requests spread over 3 minutes, switch after 10 | 570 of 600 | 527 s | 90.8% |
| Advertise every minute, retry sooner (b04636e, which also has other changes to the main branch) | 583 | 585 s | 87.1% |
| After a failure, lower the neighbor's margin by 3 dB instead of taking the next one heard | 595 | 467 s | 93.4% |
| Spread over 15 minutes, switch after 30, advertise every 2 (ce106f4) | 600 | 296 s | 97.9% |

The last row measures 40 minutes and the others 22, so compare late messages too: 32, 45, 23 and 14. After texts and
locations became shorter, the last configuration had none late on this seed.

The first guess was that a few minutes would do, since the frames need only about a second for each handheld. But
handhelds are hidden from each other: their requests collided with messages, and retrying sooner made it worse. A
longer transition costs little, because the roster update, which stops unmodified devices, does not wait for it.

## A device that is added during the transition

A lost radio's replacement held only the new key, and heard nothing for the 30 minutes in which the district sent with
the old one. A new relay also granted its key as "the only one accepted", which cut off its neighbors.

| Option | Drawback |
| --- | --- |
| Accept the three earlier keys for 30 minutes after the first boot | Every new relay reopens keys that were retired months ago, and the window can end before the publication. |
| Provision the previous key, and catch up as if off | An isolated new device uses a key that the revoked one holds. |
| Provision the new key with "phase unknown", and ask a peer (chosen) | One request and one grant for each added device. |

## Under the schedule

An update frame cannot share a booked frame, because its receiver may lack the key, so it uses random access. These are
single simulated runs of `benchmarks/key_replacement.py 301 2500 revoke`. Nodes send with the new key after 30 minutes.

| Option | Relays of 28 after 10; 30 minutes | Handhelds of 600 after 30 minutes | On time |
| --- | --- | --- | --- |
| Every update frame in a slot for 96 bytes | 6; 17 | 309 | 80.6% |
| Requests in a short slot and key grants in the long one | 14; 28 | 564 | 93.6% |
| **+ relays' requests first; a relay draws a slot while it holds a granted one (chosen)** | 19; 28 | 595 | 94.8% |

Relays are still slow: each hop needs three requests and answers, and a chunk needs two free short slots.

## Faults found

- Hubs drop a packet that equals an earlier one. The envelope is deterministic, so a gateway's request was dropped
  as a repeat of the one it sent at boot, and it never updated. Bodies now carry a salt.
- On real processes, a district's only gateway waited about 90 s after a wipe for a coordinator's poll, because it
  asked only other gateways. It now asks coordinators too.

## A call-out right after a revocation

The sender encrypts it under the new key at once, but handhelds of a large roster spread their requests for that key over 15 minutes. They dropped
the broadcast, and the first repetition came after 10 minutes. Sending it under the old key would be prompt, but the revoked radio could read it.

A handheld now keeps what it cannot verify, and takes it as the signal to ask sooner. `benchmarks/callout_after_revocation.py 7` was simulated once
for each row. The contention rows used a development version of that channel access. The last column includes the cost of the call-out's proofs.

| Channel access | Change | Of 600, shown in 3, 5 and 10 minutes | Other messages on time |
| --- | --- | --- | --- |
| schedule | none (8669a8f) | 2, 3, 3 | 90% |
| schedule | keep it, and ask within 45 s | 37, 75, 285 | 69% |
| contention | keep it only | 75, 163, 421 | 71% |
| contention | ask within 100 s, with linear backoff | 288, 468, 575 | 61% |
| contention | ask within 45 s, with linear backoff | 318, 446, 558 | 58% |
| contention | ask within 45 s; chosen | 363, 488, 586 | 50% |

The 600 grants cost the same airtime in every row, so speed is paid for with other messages. A call-out was judged more urgent than they are.
Keys that revoke one member without a grant for each other member, as in a subset cover, would avoid the cost, but need new keys on every device.

## Relays first, for a call-out after a revocation

Without a revocation, all 600 handhelds showed the call-out in 30 s. With one, only 15 of 28 relays had the key after 120 s, and handhelds
made four requests for each key. The cells have the handhelds that showed it after 2, 3, 5 and 10 minutes, and the share of other messages on time.

| Change | Seed | Shown | On time |
| --- | --- | --- | --- |
| none | 3001 | 264, 375, 494, 571 | 70% |
| A relay queues eight requests instead of one. | 3001 | 252, 344, 538, 588 | 76% |
| Handhelds wait 12 s after a new version or an exchange between relays. | 3001 | 205, 387, 548, 590 | 75% |
| both | 3001 | 240, 406, 547, 584 | 78% |
| both, with a congestion backoff of at most 10 s | 3001 | 240, 406, 547, 583 | 78% |
| none | 3002 | 229, 359, 486, 579 | 77% |
| the wait, for expedited requests only (chosen) | 3002 | 208, 395, 526, 584 | 84% |
| none | 3003 | 254, 378, 472, 595 | 79% |
| chosen | 3003 | 224, 423, 549, 599 | 95% |
| none | 3004 | 242, 425, 544, 595 | 85% |
| chosen | 3004 | 273, 437, 549, 598 | 85% |

The gain is small, and the first minute is worse: 23 to 54 handhelds instead of 71 to 99. The exchanges take over 100 kB of frames in
each variant of seed 3001. Only a scheme without one grant for each handheld would come near the 30 s.

## Previews: the relay sends the key unrequested

A relay that forwards a broadcast soon after a replacement now sends each handheld in its cell 34 bytes, two handhelds to a frame. An unrequested
grant could be replayed with an old age, and so reopen a retired key. A preview therefore only decrypts broadcasts, and needs no roster update first.

The cells have the handhelds of 600 that showed the call-out after 1, 2, 3 and 5 minutes. The variants of a seed share one warm-up. Each was simulated once.

| Variant | Seed 6002 | Seed 6003 |
| --- | --- | --- |
| no previews | 51, 214, 360, 542 | 46, 206, 390, 533 |
| previews 10 s after the relay has the key | 264, 354, 441, 546 | 290, 413, 520, 558 |
| that, and handhelds wait 25 s instead of 12 before they ask | 243, 363, 425, 591 | 246, 465, 517, 568 |
| that, and first advertisements after 4 s instead of 8 | 268, 395, 458, 583 | 273, 418, 530, 576 |
| previews after 20 s (chosen) | 222, 343, 476, 587 | 248, 445, 553, 580 |
| that, and no backoff of relays' requests | 222, 349, 475, 591 | 209, 427, 530, 575 |
| that, with a response timeout of 3.5 s and twice the responses' airtime | 230, 324, 410, 581 | 251, 465, 538, 583 |
| no backoff, a wait of 30 s, and advertisements every 20 s | 244, 401, 512, 586 | 204, 405, 538, 568 |

Sending each preview twice gained nothing on seed 6001 (273, 438, 531, 591 against 297, 441, 531, 593), and other messages on time fell from 98% to 92%.
The guess was that the handhelds' requests were the whole cost. Without them, only 19 to 23 of the 28 relays have the key after 2 minutes, and no
timer above changed that much. Each hop needs three exchanges without link-layer retries. Carrying them as ordinary packets is the next thing to try.

## The last figures of the serial roster

`key_replacement.py 9001 2500 revoke` simulates the default district at 2,500 messages/h, and publishes a revocation at a coordinator. Links are static, and the
backbone load is one announce a second. This is one run. It broke no promise.

| Figure | Result |
| --- | --- |
| All gateways and coordinators have the key by | 15 s |
| All 28 relays have it by | 120 s |
| Handhelds of 600 after 10, 20 and 25 minutes | 351, 598, 600 |
| Update airtime, summed over all radios | 1,191 s |
| Messages in the next 40 minutes | 1,638, all delivered |
| On time | 99.8% |
