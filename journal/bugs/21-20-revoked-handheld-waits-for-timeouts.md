# 21.20: a revoked handheld waited for a timeout before each chunk

**Found by** CI, where `test_changes_spread_between_real_processes` exceeded a timeout of 120 s. It was a cost of [19.64](19-64-lost-early-requests.md), and release 0.5.0 has it too.

**How it showed.** A handheld beside its gateway needed 77 to 146 s to learn of its revocation, which followed the three updates of a coordinator's addition. It accepted messages from its user meanwhile.
The log of CI does not name the wait, but no other wait of the test came near its timeout in any run.

**Cause.** From the second update of several chunks on, every second request asks for the key. The gateway answered none of those, because the handheld is revoked.
Each cost a response timeout with its backoff, and stayed in the modem's window of unconfirmed frames. Once that was full, the handheld could send only eight frames in 90 s.

**Fix.** A node answers a revoked handheld's early request with the next chunk, within the same limits on airtime as an ordinary request. It does so also if it knows the revocation only from an early grant.
The format is unchanged, and the handheld needs no new code. A revoked relay still gets no answer: it also sends that request while it cannot store a roster, and would fetch the same chunks for ever.

| Time until the handheld knows | Runs | Median | Longest | Over 120 s |
| --- | --- | --- | --- | --- |
| Real processes, 0.5.0 | 20 | 103 s | 143 s | 4 |
| Real processes, before | 40 | 107 s | 146 s | 12 |
| Real processes, after | 160 | 34 s | 43 s | 0 |
| The same, 24 copies at once on two busy cores | 48 | 34 s | 60 s | 0 |
| Simulated, before | 600 | 106 s | 160 s | 164 |
| Simulated, after | 1,000 | 34 s | 62 s | 0 |
| The same, with up to 20 s for each start and command | 2,000 | 38 s | 89 s | 0 |

In the two long runs that were traced, the gateway had just started and filled its own window, so its first advertisement waited for up to a minute.

**Cost.** A revoked handheld fetches the updates before its revocation as fast as any other handheld. On the busy chain of 19.64, the key took over 5 minutes to reach every relay in 99 of 240 simulated runs, against 105 before.

**Test.** `test_handheld_learns_its_revocation_behind_four_additions_in_two_minutes` and `test_only_a_revoked_handheld_gets_a_chunk_for_an_early_request`, both simulated. The test that failed is unchanged.

**Also seen.** The last text of that test takes 54 s to be proven. In the one traced run, its first proof arrived 4 s before the update with the signer's proof key, and the handheld waited for the proof of its retry.
