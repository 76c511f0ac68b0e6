# Contention as the only access method

**Problem.** The schedule needed a modem that times its frames, and carried 2,000-2,500 messages/h in the field. Emergencies, joins, lost
uplinks and every supported modem contended instead, and nothing limited their retries: 12 SOS in a minute left two to seven unseen after ten.

**Decision.** One mechanism, contention under congestion control, with the mechanisms of the [frame-level model](contention-model.md) and new
frames. The last commit with the schedule is 6eaa6b7. [Recovery from faults](contention-recovery.md) has its own entry.

**Method.** Unless a row says otherwise, a figure is the whole product, simulated with `--field` for 30 measured minutes, once on each of the
seeds 825-856, with a light backbone load and a stand-in for the BLS arithmetic. A ratio compares the geometric means of the late share plus
0.2%, paired by seed. Its noise is about 0.1: two runs of one design, with one constant changed by 0.2%, gave 1.00 and 0.93. A district near
its limit is chaotic. The first version was built in one piece, so the mechanisms that it took from the model have only the model's own gains.

## What the design kept from the plan, and what it changed

| Part | Choice | Reason |
| --- | --- | --- |
| Headers | 7-9 bytes a frame and 2-5 a packet, from about 22 | Addresses below 223 take one byte, and rosters give those to relays and coordinators. The route moved into the beacon. |
| Inquiries | None. The handheld sends its message again, and the relay answers the duplicate with the retained proof. | It costs about 17 bytes more than an inquiry, and also repairs a change of relay, with no second mechanism. |
| Attempt ids | 2 bits, chosen as the one that the first node has used longest ago for this content | Duplicate filters no longer constrain the senders' timers. |
| Overhearing by another tree's gateway | It passes the raw frame to that tree's root. | The root's duplicate filter then sees every copy, and no handheld changes its gateway. |
| Restarts | Beacons carry the uptime, not a random boot id. | One restart in 255 drew the same id. |
| Silence | Suspicion is the log-probability of the silence, at the link's measured reception. | Congestion lowers the reception, and so excuses more silence, with no separate rule. |

## Steps

| Step | Result |
| --- | --- |
| First version, 3,500/h, seeds 825 and 830, 15 minutes | 11.8% and 0.2% late. The level reached 7.5, which made relays wait 11 s between frames. |
| Level capped at 5, answers first, a handheld's backoff doubling with its own attempts, one blind direct attempt | Median late 0.21% at 2,000/h, 0.46% at 3,000/h and 1.1% at 4,000/h (the 22 quickest runs) |
| The attempt backoff alone, on plain TNCs at 2,000/h, two seeds | 86% and 74% on time became 99.4% and 99.8%. A starved relay advertises no level, so updates jammed it from the start of the run. |
| Repairs of the losses below, together | 3,000/h: median 0.56% late became 0.20%. 4,000/h: 1.5% became 0.9%. |

Traces of late messages on a clear channel showed these causes:

- A relay resent the wrong one of two retained proofs, or none if a gateway had overheard the message before the relay got it.
- A handheld's two fragments went to different trees, which cannot join them. It now keeps both until one relay has had them.
- A proof went directly to a teammate that had been heard long ago. It now returns the way its message came.
- A handheld that had walked away kept its relay for nine beacon intervals. Missed beacons now lower its estimate of the level (1.07 without).
- Four attempts at 22 s passed before a page.

## Overload

One gateway and three mutually hidden relays get 420 messages in 7 minutes. The target is 150 proven in 19 minutes.

| Design | Proven |
| --- | --- |
| A full node refuses silently | 32-33 |
| A pause between frames to relays, of 40 s times the cube of the retry share | about 45 |
| A full node advertises it, and children hold new messages; a retained proof is sent at most four times | 174-197 |
| The same, with a relay full from 900 bytes instead of 1,400 | 255-267 |
| The same without the pause (20 minutes) | 263-387 |

My guess was that the relays' backoff was too short. It was not the cause: refused messages were retried at full rate, and broke the
acknowledgements and proofs that would have emptied the queue. The pause made 1.4 times as many messages late at 4,000/h, and c3fa9a2 removed it.

## Emergencies

The slowest of 30 SOS in one minute, two relays out, three seeds:

| Design | Shown | Proven |
| --- | --- | --- |
| Fixed short timers, and acknowledged Ed25519 proofs (two seeds) | 261-315 s | 489-596 s |
| The advantage shrinks as the level rises, with the overload changes | 205-299 s | 437-665 s |
| BLS proofs, merged and unacknowledged like any other; a first delay | 192-237 s | 235-262 s |

Every privilege of an emergency costs airtime, and so slows a burst of them. A burst is still slower than the same messages at routine
priority, by up to 120 s for the last one. The cause of that rest is not isolated.

## Dense districts

All 40 relays hear each other, at 500/h, on 8-12 seeds. The median late share:

| Design | Late |
| --- | --- |
| No special rule | 55%; relays changed their parent 64 times in 15 minutes |
| Three times the hysteresis; then also rarer beacons | 22%; 24% |
| Turns of 12 s for handhelds and relays | 35% |
| Also a persistence of 0.1; 0.04; 0.1 without turns | 44%; 91%; 76% |
| Turns, a persistence of 0.25, and announces only on paced requests | 4.0% |
| A gateway keeps a child that its full neighbor table has evicted (30 minutes instead of 20) | 1.7% |

I took the collisions between relays for the cause, and lowering the persistence made it worse. The cause was the start: 600 signed announces
need over 800 s of the one channel, and their backlog never cleared.

## What made no difference

A factorial of 225 runs at 3,700/h changed 24 constants by a factor of 2.25. No effect exceeded 0.13, at a standard error of 0.07. These single
changes at 4,000/h were also within about twice the noise. Those in bold were adopted anyway, because they save airtime or code.

| Change | Ratio |
| --- | --- |
| One copy of a handheld's acknowledgement, not two | 1.00 |
| Three answering handhelds in a frame | 0.90, then 1.22 |
| No blind direct attempt | 0.83, then 1.30 |
| Retries that are not due stay out of a frame | 0.98 |
| Fragments of 90 bytes | 1.25 |
| Frames of 100 or 200 bytes, not 140 | 1.18; 1.10 |
| Persistence 0.3 or 0.75, or falling with the level | 1.06; 1.05; 1.05 |
| Key lookups first in the queue | 1.04 |
| A root's cost for each handheld of 0.045 or 0.006, not 0.018 (now 0.01) | 1.12; 1.01 |
| Beacons **450 s** or 900 s rarer for each unit of busy time, not 200 s (now 350 s) | 0.89; 1.51 against 420 s |
| A retry share of **0.45** as the level's target, not 0.35; 0.55 | 0.91; 1.19 against 0.44 |
| No shorter end-to-end timer on a quiet channel | 1.03, then 0.91 |
| On an RNode at 2,000/h: frames of 240 bytes; no gaps; longer silences | Median 1.2%, 1.3% and 1.5% late, against 1.3% |

## Result

[Performance](../docs/performance.md#capacity) has the figures on untuned seeds, with the full backbone load. On those seeds, at 3,000/h on
`meshcore`, commit 6eaa6b7 had a median of 94.5% on time and 2 districts at 99%, and contention has 99.4% and 10. That commit has the smaller
payloads but the old headers, and a MeshCore cannot time its frames, so this is not a comparison of the two access methods alone.

The first run on those seeds, at 7cab91c, had P5 reports in 18 of 390 runs. The changes for them were:

| Report | Cause | Change |
| --- | --- | --- |
| An awaited proof was forgotten | Six ticks were exactly 30 minutes, and a packet can leave a second after its entry is stored. | A tick is 301 s. |
| A reply waited over 600 s | Under a duty cycle, proofs always went first. | After 60 s it ranks with them. |
| A retry was never transmitted | It merged with a copy that was on the air, and ended with that copy. | A root transmits it again. |
| The same | The checker took an overheard frame, passed to its tree's root, for the hand-over of a queued reply. | The checker ignores passed frames there. The run was otherwise identical. |

The second run, at 6476368, had reports in 7 of 465 runs, six of them on RNodes. At 2,500/h on seed 3012, the four traced replies were in the
modem, among nine frames: a gateway's firmware waits longer as its airtime rises, so handhelds starve it, and the node keeps adding retries.
I let the node wait longer for each frame that it received meanwhile. At 2,500/h, on the seeds 825-848 and 3012:

| Extra wait, as a multiple of that frame's airtime; its cap | Median on time | Runs with P5 reports, of 25 |
| --- | --- | --- |
| None | 95.6% | 4 |
| 0.5; 10 s | 95.6% | 3 |
| 1.2; 10 s | 84.2% | 2 |
| 1.2; 30 s | 83.8% | 0 |
| 3; 6 s | 88.4% | 1 |

That only moves the backlog into the node, and costs the typical district more than it saves the worst, so it was not adopted.

## Bottleneck

At 3,000/h a message takes 2.8 s of airtime in 5.0 frames: 1.25 s of preambles, headers and acknowledgements, 0.72 s of members' proofs, 0.32 s
of their messages, 0.23 s of outsiders' packets and lookups, and 0.28 s of frames without packets. Retries are 0.21 s of those payloads.
In a district that fails, nearly all late messages are in one or two trees, where a weak relay link carries a hundred handhelds and loses to
every hidden sender. Timers do not change that; another uplink does. Elsewhere, outsiders' 4% of the messages are about a third of the late ones.

Not built: one-byte acknowledgements (0.86 in the model, but a false match loses a packet), and a share without its signer id.

## The schedule with smaller frames

The schedule was to stay only if it carried 15% more than contention, with the smaller frames in both. It was never ported to the new headers. Instead, 6eaa6b7 ran with
`preamble_s` lowered from 0.16 to 0.064, which credits every frame with 12 bytes, and on the default modem, which can time its frames. Both favor the schedule
over a port on `meshcore`. Contention is dfea372 with the normal preamble. Each run has `--field`, 30 measured minutes, real BLS and one announce a second.

| Percent on time, seed | 7101 | 7102 | 7103 | 7104 | 7105 | 7106 | 7107 | 7108 | 7109 | Median | Median proof |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Contention, 4,600/h | 98.9 | 94.8 | 94.9 | 97.3 | 98.7 | 99.4 | 99.8 | 77.5 | 94.4 | 97.3 | 8 s |
| Schedule, 4,600/h | 98.9 | 93.8 | 95.4 | 98.3 | 95.1 | 99.6 | 99.2 | 71.2 | 98.6 | 98.3 | 23 s |
| Schedule, 5,300/h (15% more) | 95.6 | 76.8 | 77.7 | 96.5 | 92.3 | 95.6 | 98.8 | 73.4 | 92.5 | 92.5 | 26 s |

At equal load the two are level: each wins on four seeds. With 15% more load the schedule is worse on every seed, and its proofs take three times as long, so it stays deleted.
I had expected contention to be clearly ahead. The same districts fail under both, which points at their weak links and not at the access method.
