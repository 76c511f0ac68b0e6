# One reply a minute from a stock client filled the queue, and replies were lost

**Found by.** The tester of the core, a model, on real processes.

**Symptom.** A contacted stock client sent a handheld behind two relays eight opportunistic replies, one a minute. Two never arrived, and the others were up to 4 minutes late.

**Cause.** The round trip exceeds the client's retry intervals, so each reply came five times. The gateway admitted every copy from a contact. The copies filled the queue and counted as a flood, so that all five of a later reply were refused.

**Fix.** The filter for [strangers' retries](11-11-same-size-message.md) now also judges a contact's packets, under three conditions that keep it from losing a reply:

- The handheld's latest lookup had a ratchet. Such a client repeats a dropped reply within 12 s, and a ridgemesh node does not.
- The packet exceeds the guaranteed share, and an earlier one is unproven. A conversation whose proofs return in time loses nothing.
- No proof closes a window. The periods of dropping then stay further apart than any two attempts, and each drops at most four packets.

The fifth copy still passes in case the radio lost the first, unless outsiders' packets are queued. These are simulated runs of 10 minutes with a stock client's retries, on seeds 1 and 2:

| Relays, text and interval | Replies shown before | After | Longest delay before | After |
| --- | --- | --- | --- | --- |
| 2, 240 bytes, 60 s | 17 of 20 | 20 | 238 s | 176 s |
| 3, 60 bytes, 60 s | 20 of 20 | 20 | 267 s | 129 s |
| 2, 30 bytes, 30 s | 35 of 40 | 40 | 367 s | 245 s |
| 0, 30 bytes, 15 s | 80 of 80 | 80 | 164 s | 21 s |
| 0, 30 bytes, 10 s | 115 of 120 | 119 | 155 s | 155 s |
| 1, 240 bytes, 45 s | 26 of 28 | 27 | 224 s | 222 s |

The first version, which the table measures, relied on five attempts spanning 39 s. The tester of the gateway, a model, showed on real processes that they can span 24 s when several replies are pending, so that all five were dropped.
The limit of four drops now replaces that assumption, for strangers too (`test_reply_whose_five_attempts_lie_in_one_period_of_dropping_passes`). It changed the third row to 38 replies and the fifth to 115, and the last to 28.

Holding the suspected copies instead of dropping them was rejected on paper: nothing ever tells the gateway that one was a copy.

**Still open.** Replies that are under 52 s apart can fall between two windows, and then still cost three copies, as in the last two rows.

The same tester showed that the filter also dropped the only copy of a reply from another contact. [20.20](20-20-only-copy-dropped-as-retry.md) fixes that, replaces the first condition above, and keeps the filter on after a restart or a move.
The filter is kept for stock clients. Without it the simulator lost 18 of 60 replies of 240 bytes a minute behind two relays on lossless links, and 47 of 60 at 15% loss, against 2 and 20 with its first version.
With the limit of four drops, the tester's script for a burst of four long replies showed all in one of two runs. The other lost one as `rate_limited`, as 0.4.0 does (`test_one_attempt_of_each_long_reply_in_a_burst_passes`, an expected failure).
In that test, the first attempt of the last reply is the 15th packet, and 11 must pass up to it. They exceed the limit on unproven airtime, and would be over 4,500 bytes in the queue. Raising both would pass this burst and fail a slightly longer one, so they stay.

**Test.** `tests/gateway/forwarding/test_stock_retries.py`, simulated. The cases with a ratchet fail without the fix. The finder's script shows 8 of 8 replies on real processes. With one relay and a reply every 45 s it showed 5 of 8, which led to [19.26](19-26-fragment-retry-starves.md).

**Cost.** A reply of the same size as an unproven one can pass only with a later attempt, up to 35 s late.
