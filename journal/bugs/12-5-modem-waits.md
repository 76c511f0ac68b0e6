# Replies can wait for minutes in an RNode or plain TNC (open)

**Found by:** earlier simulations by a model (`modem-backlog.md`)

**Symptom:** On a saturated channel, admitted replies waited over 100 s in the modem or were dropped there. The deferral that limits this silences a handheld
for up to 600 s.

**Cause:** These modems do not report when a frame has left, and the host cannot make them transmit. A gateway gets the channel only if its neighbors keep silent.

**Fix:** None. Shorter deferrals were simulated on RNodes, one run for each seed, with the backbone reduced to 100 destinations and one announce a second.
Each cell has the messages proven within 120 s, and the checker's reports in parentheses. Those that were read were dropped replies (P5).

| District | Messages | 600 s | 300 s | 200 s | 100 s |
| --- | --- | --- | --- | --- | --- |
| 30 handhelds with faults at 1,200/h, seeds 8820 to 8849 | 10,200 | 8,136 (0) | | | 8,186 (0) |
| A cell of 250 hidden handhelds at 8,000/h, four seeds | 8,045 | 337 (0) | | | 235 (0) |
| `--field`, seeds 842, 7009 and 7012 at 4,000, 6,000 and 8,000/h | 22,224 | 8,515 (0) | | | 8,029 (0) |
| `--field`, seed 7002 at 8,000/h | 10,182 | 3,585 (0) | 3,654 (0) | 3,403 (16) | 2,879 (56) |

A limit below the 120 s that the expected failure demands gains under 1% in small districts. In large ones it delays more messages, and breaks the promise that replies are admitted.
That promise outranks latency, so `test_confirmation_or_a_low_level_ends_the_deferral` is right to require a long deferral. The limit stays at 600 s, because 300 s is too close to the first reports.
An earlier trial of 150 s on ten of the small districts gained nothing either. A fix needs a modem that reports its queue, or transmit slots that the gateway assigns.

**Test:** `tests/radio/access/test_deferral_limit.py`, an expected failure.

**Cost:** None.
