# A burst of a contact's replies counted as a flood

**Found by.** The tester of clients and connectors, a model, on real processes with a stock client.

**Symptom.** Of eight texts of 200 bytes, one second apart, several were never shown on an idle channel.

**Cause.** The gateway assumed a flood after 16 s of unproven airtime, which arrives before the first proof can.

**Fix.** The limit is 32 s, and replies may fill 4,500 bytes of the queue instead of 3,000, at which the eighth was still lost. A flow with a malformed packet, or with an unproven burst in the last 15 minutes,
keeps 16 s.

**Test.** `tests/gateway/forwarding/test_outsider_limits.py`: `test_burst_of_eight_long_replies_is_admitted`, simulated. Each fails at f8f1a7b.

**Cost.** The first burst of a well-formed flood can take 16 s more.
