# Independent check with fading

The radio layer, the proofs and the promise checker were rewritten together, so the checker's verdict alone was weak
evidence. A model that had written none of them reviewed the changed rules, and ran districts with its own records.

## Method

Each district was created with `ridgemesh provision` and ran as one process per node: a hub, two gateways, three relays in
a chain between and behind them, three coordinators and 32 handhelds. `ridgemesh channel` has no topology or fading, so a
script served the testbed's radio model with the fading of `--field`. It recorded every frame, and every byte to and from
the hub. The radio was modelled, and a crash was SIGKILL, so this says nothing about modems or unsynced writes.

Clients sent texts, fragmented texts, pairs of equal texts, positions, emergencies and SOS through the HTTP API. One in 20
had a 20 s expiry, and the others 210 to 400 s. About every 12 s a node or the hub was killed or stopped for up to 40 s, and
four handhelds moved. The check did not use `testbed/checker`. It required that:

- at each `delivered` event the signer's database had the row, and at the end the content was equal;
- no content was stored twice, no event occurred twice, and two equal texts were two messages;
- each accepted message was in the outbox at the end, and none failed before its expiry or was pending after it;
- each proof verified under a key derived from the recipient's `identity.key`, with `py-arkworks-bls12381` for BLS;
- no 7-byte sample of a text, plain or compressed, occurred on the radio or at the hub;
- no process exited by itself or logged a traceback.

## Results

No run broke one of those rules. All 722 Ed25519 and 896 BLS proofs verified, late ones included. The schedule engaged in
every run with 32 handhelds, and all 26 of their SOS were proven. The outcomes include the copies of group messages.

| Commit | Load per hour | Faults | Accepted | Delivered | Failed | Proven within 120 s, of those with a longer expiry than 20 s |
| --- | --- | --- | --- | --- | --- | --- |
| eec7255 | 1,500 | 0 | 182 | 183 | 4 | 178 of 179 |
| eec7255 | 1,500 | 24 | 253 | 237 | 21 | 162 of 244 |
| 3f8490b | 1,500 | 23 | 178 | 177 | 6 | 139 of 174 |
| 3f8490b | 2,600 | 18 | 276 | 236 | 45 | 134 of 266 |
| a87a7f0 | 1,500 | 18 | 172 | 160 | 17 | 103 of 168 |
| a87a7f0 | 1,200 | 19 | 122 | 123 | 4 | 111 of 120 |
| 5e14957 | 1,500 | 11 | 118 | 115 | 8 | 90 of 117 |
| 0e43c9e | 1,500 | 9 | 105 | 101 | 9 | 90 of 102 |

Three more districts, with ten handhelds and no fading, were created and run with 8c54041, killed under traffic, and started
with eec7255, 3f8490b and 0e43c9e. The 86 inbox and 145 outbox messages that had been listed before were unchanged. All 71
pending ones became delivered and were stored once, including 15 that were already saved. The manual's steps for listing proof
keys worked, and BLS proofs followed.

In a scripted shift change, a coordinator that had been off and one with an empty disk both obtained the state of each SOS.
Neither received a private message. The one with the empty disk repeated the event of a message that it had shown before.

## Findings

| Finding | State |
| --- | --- |
| A handheld's first SOS to `command` appeared nowhere if the handheld died before it answered the key request. All three coordinators held the packet and showed nothing 40 s later. The release showed it. | Fixed in 8abce6b. In a repeat, the SOS was proven after one frame from the handheld. |
| A coordinator stored a replicated proof without verifying it (from reading). | Fixed in 0e43c9e. |
| One retransmission made an idle channel `congested` for the checker, so five of five replies dropped as `rate_limited` raised no violation. | Fixed, with a test. |
| A relay that only overheard a frame made a dropped retry a `duplicate`. | Fixed, with a test. |
| A handheld that heard a relay at 24 dB sent one message eight times to a gateway at 5 dB, and the message expired after 400 s. | Commit 5e14957 makes it leave such a link. |
| Under overload, single handhelds repeated a frame for ten cycles without an acknowledgement, and an emergency took 514 s. | Emergencies have since got booked slots. That load was not repeated. |
| Publishing three proof keys in a busy district of ten handhelds took up to 26 s of airtime a minute, summed over all radios. After seven minutes, 6 of 18 nodes were still behind. | Open. Publish at a quiet time. |

The last one recurred at 0e43c9e, where 7 of 18 nodes were behind after three minutes. An exponential backoff of the handhelds' requests was tried in six simulated runs. It changed the update
airtime from 75-108 s to 83-112 s, and so was discarded.

## The changed rules

| Rule | Verdict |
| --- | --- |
| A retry is a duplicate for 120 s, with no acknowledgement. | P5 is about admission, so a decoding is enough, but only by the next hop. The window is still longer than the relays' 25 s filter. |
| Congestion needs a third of the airtime and a counted loss. | Justified, apart from the retransmission clause above. Another packet's counted loss can still hide a drop. |
| A contact covers replies at every gateway. | Stricter for P5. For P4 it is looser, and justified because gateways hand packets on. |
| A targeted flood excuses replies for 240 s. | The design allows the excuse, but the length mirrors the junk detector. It covers only outsiders' packets to the flooded handheld. |
| A discarded reply from `command` is a duplicate. | Justified: one proof is needed. A test bounds it by id and time. |
| `test_replies.py` was rewritten. | It tests each excuse from both sides, but missed the two cases above. |
| The test of the 2% limit was replaced. | As strict: the same counts hold under congestion, and an idle radio must admit more. |
| Replication traffic is compared at 20 and 40 gateways, not 10 and 40. | Acceptable, because it still shows a bound. |
| Random moves allow 3 s, with no holdoff. | 3 s is one retry. But the test no longer runs the default, in which an outsider may wait 900 s for an idle handheld whose announce was lost everywhere. |
| A retry's bytes change once, at 10 minutes. | Harmless: the message id is the same under both labels. |
| The test of an early retry after a route change was deleted. | No promise needs it, but the feature went with it, so such a message waits for its whole timeout. |
| A BLS proof binds 16 bytes of the message id. | P1 allows exactly that, and the checker also compares all the signed bytes. |

## Aggregate proofs

No fault was found. Message augmentation excludes rogue keys, and every key comes from the signed roster. The point at
infinity and an empty list of statements are refused. So were all of 99 points of G1's curve and 85 of G2's that were chosen
by a small x, and so lie outside the subgroups. A share is signed only after the commit of a new message.
