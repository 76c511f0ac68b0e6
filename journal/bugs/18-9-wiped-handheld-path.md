# A wiped handheld with an earlier clock could not move its hub path

**Found by.** It was a lead from an earlier release. The fixer of storage, a model, reproduced it in the simulator and on real processes.

**Symptom.** Outsiders could not reach a wiped handheld whose clock was behind its last announce, if the path's gateway had forgotten it, as happens after six hours.

**Cause.** The hub ignores an announce that is not newer, and the handheld had lost its counter.

**Fix.** At the 2nd, 4th, 8th and so on announce request of a boot, the handheld sends a path request for its own address. The gateway returns a handheld's announce in full.
The handheld verifies its own signature, so nobody else can raise its counter, and signs a later announce.
On real processes with the built-in hub, the path had moved after 120 s. With 0.4.0 it had not after 300 s.

**Rejected.** The serving gateway offered a short lease to all its peers, so that the path's owner forwarded packets again. That passed the tests and cost no airtime,
but it gave gateways whitelist entries that their own radios had not mentioned, which breaks promise 4.

**Test.** `tests/gateway/paths/test_wiped_nodes.py`, simulated.

**Cost.** About 190 bytes on the radio for each lookup, also where requests were repeated only because a reply was lost. A gateway of 0.4.0 returns the time only for a public call sign.
