# Dead zones, call-outs and returning handhelds in cells

These features met their targets on one frequency, and missed them on eight. All runs are simulated, with the scenarios of `benchmarks/field.py` and `admission.py`, two coordinators and one announce a second on the backbone.
A script shortened them and traced each bundle and frame: canyons have 1,200 s of warm-up and 900 measured seconds. *Quarter* means 10 relays, 3 gateways and 150 handhelds. The *rim* is the handheld with the route.

## Results

Whole districts, on seeds that tuned nothing, one run each. No run broke a promise. The second column also has the period's other changes to cells.

| Case, seeds | 09668550 | 89ff6489 | Target |
| --- | --- | --- | --- |
| Through one handheld in 120 s, 7201-7204 | 62, 65, 70, 80% | **61, 83, 81, 84%** | 95% |
| Through two in 240 s | 62, 84, 79, 79% | **77, 91, 91, 81%** | 95% |
| Their SOS proven in 120 s; in 240 s | 55; 78 of 80 | **57; 79 of 80** | All |
| Other messages late there, of about 2,000 | 29, 37, 21, 83 | 116, 9, 27, 35 | |
| A carrier's SOS shown in 60 s, 7211-7212 | 14 of 20 | 20 of 20 | All |
| Its texts shown in 300 s | 60 of 80 | 80 of 80 | All |
| The same, 7213-7214 | Not run | **19 of 20 SOS, the last after 67 s; 78 of 80 texts** | All |
| 99% of a call-out to 600 proven, 7221-7224 | 471, 465, 457, 466 s | **357, 309, 338, 277 s** | 240 s |
| Other messages on time in the 500 s after it | 91, 97, 90, 95% | 87, 94, 85, 94% | |
| SOS in 120 s after a missed key replacement, 7231-7232 | 17 and 13 of 20 | **19 and 17 of 20** | All |

Without dead zones at 12,000/h, efa12633's parent and 0d051981 had 54 and 56 of 1,996 messages late on seed 7241, and 2 of 2,019 each on 7242.
On one frequency, small `canyons` and `carriers` districts transmit the same frames at the same times as before.

## Forwarding

The rim stayed in its cell for up to 25 s while it had anything to send, and then exchanged one bundle at a time. Its own absences counted as a weak link, so it changed cells and lost what was on its way.
A cell's window leaves it a median of 2.4 s, which is one bundle and its receipt.

Quarter districts, seeds 3002-3004, and 3005 from the fourth row. From the third row, each includes the one before. One saturated team moves a row by about 5 points, so neighboring rows may differ only by noise.

| Design | One | Two | Medians |
| --- | --- | --- | --- |
| 09668550 | 77% | 82% | 81 and 128 s |
| Visits that end with the window while the rim sends, and urgent bundles. Rejected: answers and receipts arrived after it had left. | 75% | 79% | 82 and 121 s |
| One frame from the rim, pipelined answers, and one frame of receipts; urgent bundles | 84% | 86% | 73 and 112 s |
| Absences are no misses; no detour while the upstream brings proofs | 85% | 95% | 70 and 96 s |
| Receipts always end a visit; uploads time out after 110 s | 84% | 88% | 70 and 153 s |
| **Chosen:** a visit may start in any long window | 91% | 90% | 64 and 86 s |
| The fifth row, with half as many search steps and eight uploads in flight. Rejected. | 78% | 95% | 76 and 87 s |

On whole districts 6503 and 6505, 80 and 57% passed through one handheld without the urgent deadline. With it, two runs each gave 83 and 74%, and 71 and 65%. On 6505 it cut the 90th percentile of the way up from 158 s to 59 and 69 s.

Four handhelds that each submit two texts at once collide in their answers: 4 of 30 seeds took over 120 s, with a mean of 101 s. A lower persistence gave 100 s, and a random delay after a failure 109 s. Neither was kept.

**What stands in the way is the rim's tree.** A bundle's proof has 103 bytes and its own acknowledgement on each hop, and the rim still misses a third of its cell's frames (two fifths before), which the relay then repeats.
A message to command now spends a median of 13 to 15 s on its way to the rim, 26 to 29 s up, 12 to 21 s down and 6 to 7 s back.

| Ordinary messages' 90th percentile in the rim's tree, at 89ff6489 | Trees | Through one handheld in 120 s, to or from command |
| --- | --- | --- |
| Up to 60 s | 25 | 515 of 563 |
| Up to 90 s | 5 | 148 of 173 |
| Longer | 4 | 114 of 253 |

On seed 7201, one tree with several such teams is overloaded: 20 of 115 pass, and its ordinary messages have a median of 98 s, against 57 s at 09668550. Faster forwarding probably brings it more of the teams' load.
At 5,000/h, 0d051981 passed 94, 95 and 93% through one handheld, and 98, 100 and 100% through two (seeds 7201-7203). The next step is a shared proof for a team's positions.

## Carriers

| Cause | Change | Measured |
| --- | --- | --- |
| An offer was sent 0.3 to 4 s after a probe, while the prober was still on other frequencies. A handheld that had just lost its cell held it for a minute. | Offers wait for the end of the probe. One for an emergency interrupts a search. | A carrier that has just left its cell takes an SOS within 70 s on 40 of 40 seeds. With the emergency class alone it was 30. |
| Copies went to carriers that were searching, and each failure cost about 70 s of the budget. | A copy goes to the latest arrival among those that were just heard, after its probe has ended. | Quarter, 3002-3004: 92 of 96 texts in 300 s, against 78 |
| A search step took 8 s. | 5.5 s for a carrier with an SOS | 19 of 24 SOS in 60 s, against 15. Steps of 3 s, also without a known cell, gave 18 with a longer tail, because a cell frame must lie within the step. |
| One frame of a visiting relay gave a route, which ended the expedited search. Known frequencies were forgotten after 30 minutes. | The search goes on, and tries that relay's and the old frequencies first. | 19 of 24, against 15 just before |

The benchmark's carriers return to their original place, which favors the last change. One that enters unknown cells needs up to a minute for a search.

## Call-outs

The earlier 203 s had cells running. Since they wait on standby, a call-out at 1,000/h arrives during contention. Each handheld kept the window of 450 s, although the first proofs started cells after about 90 s.

| Design, seeds 6312 and 6313 | 99% proven | 99% shown |
| --- | --- | --- |
| 09668550 | 461 and 469 s | 28 and 52 s |
| A handheld that enters a cell scales its remaining delay by 0.3. | 301 and 365 s | Under 20, and 52 s |
| The author also starts cells at once. Rejected: the announcements collide with the broadcast. | 259 and 353 s | After 80 s |
| It does so after 22 s. | 272 and 327 s | 14 and 21 s |
| **Chosen:** that, with a factor of 0.2 | 243 and 284 s | 14 and 21 s |

Cells open after about 50 s, and the last proof is due at about 130 s. **The rest is the queues of the largest trees:** on the unseen seeds, 111 of 1,167 proofs from trees of 60 or more handhelds took over 240 s, and 23 of 1,233 from smaller ones.
The faster proofs cost the other messages 1 to 5 points.

## A returning handheld's SOS

The SOS's broadcast on every frequency takes 15 s, and the search skipped the frequency that it had interrupted. It now pauses. In quarter districts 3002 and 3003, 27 and 20 of 30 were shown in 120 s, against 23 and 19.

**The rest is the search, of up to 80 s, and the key exchange.** A handheld without the key has no slots, and a certified one must get two frames of 148 bytes through a busy cell by contention. In the slowest cases, ten or more in a row collided or found the relay away.
Sending them only at the start of random access was worse (23 and 20 of 30, with means of 115 and 191 s against 87 and 159 s): they still collided. The relay would have to grant a slot to a handheld that it cannot yet authenticate.
