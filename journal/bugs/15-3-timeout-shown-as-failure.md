# The console reported a timeout as a failure

**Found by** the tester of the console, a model, in Chromium.

**Symptom.** With the node paused for 22 s, the page said "That did not work", and the text was then sent. So was a discarded SOS. For 20 s, nothing said that an SOS was unsent.

**Cause.** A request that waits in the node's socket cannot be withdrawn, but the page treated a missing response as a refusal. Banners were drawn only by the refresh loop, which waited for the node too.

**Fix.** A change that gets no response is reported as having an unknown result. The question before a discard says that an earlier try can still arrive, and that SOS then has the usual banner.
An SOS without a response gets its banner within 2.5 s.

**Tests.** `test_text_to_a_paused_node_is_not_reported_as_failed` and `test_sos_without_a_response_is_shown_as_unsent_before_its_timeout` in `tests/console/test_concurrent_use.py`, on real processes.

**Cost.** The banners are compared once a second.
