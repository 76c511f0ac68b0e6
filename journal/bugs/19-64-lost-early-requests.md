# A few lost frames kept a revocation behind many additions

- **Found by** the fixer of the console, a model, on real processes: a relay got the key after 365 s. The fixer of the network, a model, reproduced it in the simulator.
- **Symptom.** After 16 additions, with 600 texts an hour on a chain of three relays with plain TNCs, the revocation had not reached every relay after 24 minutes in 8 of 40 runs.
- **Cause.** Only requests 1, 2, 4, 8 and so on asked for the key ahead of the roster, because a neighbor may be unable to grant it. Collisions looked the same, so after four or five of them the key waited for the additions.
- **Fix.** While the neighbor advertises the key, every second request is for it. The slowest of the 40 runs now takes 640 s.
- **Cost.** A node that its neighbor will not grant the key, such as a revoked one, fetches the roster more slowly.
- **Test.** `test_key_overtakes_the_additions_after_eight_lost_early_grants`. The fix was measured only in the simulator.
- **Open.** 17 of those 40 runs still take over 5 minutes, because each hop needs an advertisement, a request and a grant, none of which has priority on the channel.
  `test_revocation_crosses_a_busy_chain_of_relays_in_five_minutes` is a strict expected failure.
- **Second attempt.** A trace showed a further cause. A relay asks for the key ahead of the roster only if its neighbor's roster is far ahead. A neighbor that has itself got the key early has hardly any updates, so the next relay fetches those first.
  Three changes were simulated, each on top of the previous one, on the test's chain with the seeds 100 to 139:

  | Change | Runs over 5 minutes, of 40 | Median |
  | --- | --- | --- |
  | None | 19 | 278 s |
  | A relay always asks for a newer key first | 12 | 206 s |
  | It does not back off while that key is offered | 6 | 155 s |
  | Three of four requests are for the key, and it keeps its server four times as long | 2 | 125 s |

  None meets the limit, so none was kept. The first sends every ordinary revocation through the early grant. The others raise the request rate of a relay that gets no grant, such as a revoked one, on a channel that is already full. Their effect under a duty cycle was not measured.
- **On real processes.** The tester of the last recorded histories, a model, saw 3 to 10.5 minutes in most runs. In one run with RNodes, 8 additions and faults, the relays took 18 to 21 minutes, and four handhelds still lacked the revocation at the end. That run was not traced.
