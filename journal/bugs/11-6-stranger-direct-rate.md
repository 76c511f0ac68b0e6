# Strangers' direct messages got half the promised rate, and a long one never arrived

**Found by.** The tester of outsiders, a model, on real processes.

**Symptom.** Messages two minutes apart failed on an idle channel, as did a text of four parts.

**Cause.** A link's round-trip, identification and close packets used the share of its messages. The sender also counted answered link
requests as failures of the last part, and so started again with the first.

**Fix.** Those three packets pass only if they leave half of the burst. An answered link request no longer counts as an attempt.

**Test.** `tests/gateway/forwarding/test_outsider_limits.py`: `test_strangers_direct_message_passes_every_two_minutes`, simulated. Each fails at
f8f1a7b. So does `test_strangers_long_direct_text_arrives` in `tests/messaging/lxmf/test_link_lifetimes.py`.

**Cost.** The handheld may keep a stranger's closed link until it is stale.
