# Independent check of storage damage and emergencies

A model that had written none of the product repeated the [previous check](independent-check-final.md), with its promises and method, on real processes at fd5422b.
It added checks for the changes since 584d5e1, and wrote the two storage fixes below. A second such model [checked the final code](#the-final-code), at 7b7185e.

```sh
export PYTHONPATH=tests:benchmarks
python benchmarks/client_check/record.py d --seed 8804 --shift-s 190 --modem plain --load 400
python benchmarks/client_check/record_emergency.py h --seed 8807 --shift-s 190 --sos-count 1 --load 800
python benchmarks/client_check/check.py d
python benchmarks/client_check/check_storage.py s --seed 8831 --trials 6    # or --kind group, --kind text
```

## Further promises

| Promise | Check |
| --- | --- |
| An emergency without a proof leaves time for routine frames. | All coordinators are off for 400 s, and one handheld raises an SOS. For 285 s, a handheld writes to a member and another to an outsider every 20 s. The outsider replies. |
| An open SOS survives the restart of every gateway. | All gateways restart, and a coordinator without the alert starts alone. |
| A damaged row is not shown or proven, and a recovery keeps the readable and the new messages. | A store of 150,000 messages (60,000 in five trials) gets altered values, a random leaf, index or interior page, or a wrong free list. Its node exchanges messages at once, and is killed two or three times. The sender of the altered rows still retries them. In most trials, the first check is paused for 8 s. |
| A resend gives each failed member one copy. | Two concurrent requests resend to 3,001 members. The node is killed between batches, and both are repeated. |
| Long submissions reach every coordinator. | Two coordinators write 800 to 2,000 bytes to `command`, and one is killed within 0.1 s of the last text. |

## The check can fail

The checker reported all seven corruptions of run A's record, which covered P1 to P5. The storage trials reported a planted fault that skips the checksum on reads,
and one that resends without reading the states again. The trial of long texts got no planted fault.

Run P repeated E with four planted faults. The checker reported two, and the other two show only in the figures or not at all.

| Planted fault | Result |
| --- | --- |
| One message in eight is proven without being saved. | 13 reports of P1, and 8 of a message that a coordinator lacks |
| One message in eight is shown twice. | 18 reports of P1 |
| An emergency pauses routine frames for 400 s. | **No report**, because the checker has no limit for it. Only 8 of 30 messages to members and outsiders were proven before a coordinator returned, against all in E. |
| A route change does not repeat an SOS. | **Not detected.** The slowest alert took 100 s, against 81 s in E. These runs therefore do not test that repetition. |

## Districts

Each run was made once. The radio model fell at most 0.2 s behind real time. E to H used `record_emergency.py`.

| Run | Seed | Messages/h, modem, hubs | Faults | Proven / failed | Median time to proof | Slowest SOS at a starting coordinator |
| --- | --- | --- | --- | --- | --- | --- |
| A | 8801 | 600, default, 1 | 55 | 135 / 7 | 19 s | 30 s |
| B | 8802 | 1,000, RNode, 2 | 52 | 173 / 33 | 72 s | 9 s |
| C | 8803 | 1,200, default, 2 | 90 | 241 / 9 | 38 s | 10 s |
| D | 8804 | 400, plain, 1 | 56 | 77 / 6 | 26 s | **227 s** |
| E | 8805 | 400, default, 1 | 9 | 136 / 2 | 26 s | 81 s |
| F, E without the SOS | 8805 | 400, default, 1 | 9 | 135 / 3 | 28 s | |
| G | 8806 | 400, RNode, 1 | 32 | 126 / 16 | 167 s | 109 s |
| H | 8807 | 800, default, 1 | 49 | 201 / 7 | 80 s | 70 s |

The clients' record of 1,431 messages shows no violation of P1 to P5. All 2,463 proofs verified, and all 1,084 admissions survived 66 gateway restarts.
None of 13,564 frames had the load's marker, and no node logged a traceback. One of 72 alerts missed the 3 minutes.

| Proven before a coordinator returned, and median time | To a member | To an outsider | Outsider's reply |
| --- | --- | --- | --- |
| F, without the SOS | 15 of 15, 25 s | 15 of 15, 28 s | 15 of 15, 12 s |
| E | 15 of 15, 20 s | 15 of 15, 33 s | 14 of 15, 20 s |
| H | 15 of 15, 35 s | 11 of 15, 82 s | 6 of 9, 45 s |
| G | 8 of 15, 112 s | 8 of 15, 196 s | 2 of 6, 157 s |

The rest were proven later, except two of G's messages to outsiders, which were reported as failed.

## Storage

| Trials | Commit | Kills in the check / the recovery / later | Accepted messages | Trials with a violation |
| --- | --- | --- | --- | --- |
| 26 of damage, from seeds 8821-8853 | fd5422b, 28eb3f3 | 20 / 29 / 16 | 2,499 | 4 |
| 13 of damage, seeds 8831-8843 | eb339b0 | 19 / 12 / 8 | 1,760 | 0 |
| 6 resends, seeds 8860-8865 | fd5422b | | 18,006 copies | 0 |
| 4 of long texts, seeds 8854-8857 | 28eb3f3 | | 192 | 0 |

No message that was accepted during a trial was lost. A destroyed interior page costs the 10,000 to 12,000 rows below it, although their leaves are intact.

## Findings

| Finding | Assessment |
| --- | --- |
| After a recovery, a retry was proven from the altered row, which had its warning. The intact retry was discarded. | This broke P1. Since 28eb3f3, a retry or the incident log restores the text first. |
| With a free list that named a page in use, writes during the background check destroyed 11 to 30 confirmed messages, in three of four trials. | The background check introduced this. Fixed in eb339b0. Checking 100 MB of free pages took 0.08 s from the page cache. |
| In D, an SOS reached no coordinator for 271 s. Its gateway decoded none of its first seven frames. The sender then transmitted nothing for 145 s, although its channel was idle for 43 s of them and it heard the restarted gateway over 20 times. | Addressed by b5a3563. The window of a modem without READY spans 300 s under congestion. It applied to emergencies too, and kept the level of the last write. With the recorded times and level 4, `Modem` permitted the next frame at 888 s; it started at 878 s. The sender's level was not recorded. This rule was older than 584d5e1. In X, which repeats D with the fix, each SOS reached a coordinator within 30 s. |
| In B and G, 26 and 14 messages with lifetimes above 200 s failed. The RNode gateways advertised level 4 or more in 30% and 21% of their advertisements. | No promise was broken. These runs do not separate the effects of the load, the deferral and the SOS; [later runs](#routine-traffic-on-rnodes) compare them. |
| After the gateways' restart, the new coordinator showed the SOS in 12, 109 and 64 s (E, G, H). Only E's sender transmitted an emergency repetition in that time. | The hold-down of 5 minutes or a late notice of the restart may explain G and H. Not analysed. |
| The product's checker reported two dropped replies in B. They arrived with three coordinators' proofs for two messages, and both messages were delivered 20 s later. | Probably redundant proofs, whose alternative ids a retry replaced while they were undecided. A scripted test reproduced such reports, and d85cdbc fixed them. That checker also left 51 of B's replies undecided. |

## Second reading of changed tests

This covers 584d5e1 to fd5422b. Changes that are not listed only rename or add tests.

| Change | As strict as before? |
| --- | --- |
| e610b9a judges bursts of emergencies on 31 seeds instead of 3. | The deadlines apply to each seed, so they are stricter. The comparison with routine priority keeps its limit, but is a median, and is not equivalent: at fd5422b, the three old seeds fail two of four cases (`sos-12` with `plain` by 5.1 s, `sos-30` by 1.8 s). Seeds 8869-8899 also fail two (`sos-12` by 1.5 s, `sos-30` by under 0.1 s), and meet every deadline. Its result is thus still chance, and does not show that emergencies are never later. These runs were simulated. |
| 114cc34 attributes a path response to the handheld that its gateway heard. | Stricter. Each request that was checked before still is, and so is the second gateway's. Of two simultaneous requesters at one gateway, only the last is checked, as before. |
| dd9cd52 caches the checker's decoding. | Yes. The cache belongs to one decoder, and its key has every argument. |
| 075bbb5 deletes the test of `verify_proof`, and computes a stamp's cost in the test. | Yes. Only tests used those functions. |
| The Windows-1252 sample of a new spreadsheet test was replaced twice. | Yes. Both earlier samples pass too. |

## The final code

R, S and T ran on new seeds. "Slowest SOS" is again the time at a starting coordinator. The radio model fell at most 0.2 s behind real time.

| Run | Commit | Seed | Messages/h, modem, hubs | Faults | Proven / failed | Median time to proof | Slowest SOS |
| --- | --- | --- | --- | --- | --- | --- | --- |
| L | eb339b0 | 8808 | 400, plain, 1 | 55 | 97 / 8 | 29 s | 9 s |
| M | eb339b0 | 8809 | 1,000, RNode, 2 | 54 | 122 / 100 | 79 s | 15 s |
| N | eb339b0 | 8810 | 400, MeshCore, 3 | 52 | 78 / 4 | 21 s | 9 s |
| R | 7b7185e | 8820 | 600, plain, 1 | 51 | 128 / 11 | 50 s | 9 s |
| S | 7b7185e | 8858 | 1,000, RNode, 2 | 53 | 77 / 148 | 89 s | 15 s |
| T | 7b7185e | 8859 | 600, MeshCore, 3 | 55 | 92 / 29 | 123 s | 52 s |
| X, D's district | 7b7185e | 8804 | 400, plain, 1 | 56 | 78 / 6 | 33 s | 28 s |

The clients' records show no violation, and no node logged a traceback. In R, S and T, all 982 proofs verified, and all 302 admissions survived 17 gateway restarts.
The product's checker reported one dropped reply, in M. Its reports of messages that "nobody submitted" were ignored, because the recorder submits through the API.

| Finding | Assessment |
| --- | --- |
| One SOS each in S and T took 201 and 203 s from its submission to any coordinator. | Open. The checker times only a starting coordinator, so it reports neither. Both spanned crashes of relays, gateways and coordinators. In S, the first frame left after 45 s, and the relay decoded none of the first three; that SOS took 213 s at 584d5e1. In T, the addressed next hop decoded none of 12 frames, although other relays or gateways decoded seven. |
| In L, an SOS waited 199 s for its first frame, after eight frames that its next hop had not decoded. | This resembles D, and precedes b5a3563. L was not repeated. |
| In M, a gateway dropped a reply at 756 s, and counted a packet as `rate_limited` at that time. | Probably an outsider's retry under the documented limit for a handheld that has proven nothing. The handheld already showed both replies, but transmitted its first proof at 915 s. Both were proven at 1,002 s. The product's checker has no cause for this limit without a flood. Not reproduced. |

### Routine traffic on RNodes

Each entry is one run on real processes. It gives the failed routine messages with lifetimes above 200 s, and the share of such messages proven within 120 s.
The last column is 7b7185e with `Modem._deferral` set to `None`.

| Seed, messages/h | Messages | 584d5e1 | fd5422b or eb339b0 | 7b7185e | Without the deferral |
| --- | --- | --- | --- | --- | --- |
| 8806, 400, with the SOS | 140-145 | 6 (36%), 6 (42%) | 14 (39%), 10 (41%) | 7 (44%) | |
| 8806, 400, without it | 140 | | 3 (48%) | | |
| 8802, 1,000 | 194-195 | 1 (57%), 28 (55%) | 26 (50%) | 16 (54%) | 17 (52%) |
| 8809, 1,000 | 201-204 | 58 (44%), 69 (37%) | 88 (33%) | 30 (39%) | 27 (46%), 21 (48%) |
| 8858, 1,000 | 213 | 115 (25%) | | 138 (20%) | |

Two runs of one commit differ as much as the commits do, so these runs show no regression and exclude none.
Only one had a violation in the clients' record: at 584d5e1, an SOS of seed 8858 took 924 s. It took 19 s at 7b7185e.

Seeds 8820-8859 were therefore simulated, with the backbone reduced to 100 destinations and 5 announces a second:

```sh
ridgemesh scenario --seed 8820 --relays 7 --gateways 3 --handhelds 30 --coordinators 4 --outsiders 3 \
    --field --faults --modem rnode --load 1200 --warmup 300 --duration 900 --drain 600
```

| Code | Mean share on time | Of 11,772 messages, still pending after the drain | Seeds with such messages | Violations |
| --- | --- | --- | --- | --- |
| 584d5e1 | 77.6% | 30 | 4 | 0 |
| 7b7185e | 78.0% | 195 | 12 | 0 |
| 7b7185e without the deferral | 79.6% | 54 | 4 | 0 |

**In these overloaded districts, the share on time is unchanged, but the slowest messages are slower.** Eleven seeds have more pending messages than at 584d5e1, and two have fewer.
The [deferral](modem-backlog.md#deferral-around-an-rnode-gateway) causes most of the difference. It can delay a handheld for 600 s, which is the likely mechanism.
This is open: the deferral keeps P5 in large cells, and no shorter limit was tried. Lighter loads were not simulated.

### Two changes to the reply checker

| Change | Assessment |
| --- | --- |
| d85cdbc credits a transmission to every copy that waited for it. | It is narrow, and needs a real transmission of the same bytes. In scripted cases, the checker still reports another alternative id, replies of which none is transmitted, and an alternative that arrives 129 s later. |
| 7b7185e counts a member's reply that is challenged after a pause as `gateway_down`. | The cause is real: a gateway cannot tell an old packet from a replay. It hid no product fault in the runs below, but it is wider than that cause. |

The second rule tests only that the gateway was paused 10 s and 1 s before the read, and never the packet's age. In scripted cases, it also excuses a reply
that arrives 0.9 s after the pause, and one after two pauses of 1 s. A reply whose challenge is answered counts as both `gateway_down` and `forwarded`,
although the manual says that its sender did not answer. Each backbone repetition counts again. Testing the age in the packet's stamp would be narrower.

Of the simulated fault schedules 1-1000 with 40 sends, 323 pause a gateway. The rule applied 105 times in 20 of them. In seeds 702 and 982, it covered
packets that were 0.2 and 2 s old, and those replies were then transmitted. Without the rule, four seeds report a drop. In each, the packet was at least 140 s old,
and its content had already been transmitted. With a planted fault that answers no challenge, seeds 702 and 982 had 23 violations, with or without the rule.

## Not covered

The previous check's limits apply. A damaged root page, and damage to a column without a checksum, were not tried.
