# A stranger's look-ups took 28% of a gateway's airtime

**Found by.** The tester of outsiders, a model, on real processes.

**Symptom.** One packet in 80 s named a source with a long announce, which the handheld requested again and again.

**Cause.** The gateway transmitted announces of addresses that are not LXMF addresses, which answer no look-up, and path responses had no
limit.

**Fix.** Such an announce is dropped. Path responses that follow a packet from the backbone count against a limit of 2%, above which the
handheld gets no more data from strangers.

The handheld's first request for a stranger's key is a `SenderLookup`, whose whitelist entry ends with the answer (`test_strangers_message_creates_no_whitelist_entry`).
An unanswered request keeps its entry, because no announce could pass without one. A gateway of release 0.3.0 ignores the new payload, which delays a stranger's first message until the retry.

**Test.** `tests/gateway/forwarding/test_outsider_limits.py`: `test_path_responses_that_a_stranger_causes_take_at_most_two_percent`, simulated. Each
fails at f8f1a7b.

**Cost.** Strangers with long announces reach a handheld less often.
