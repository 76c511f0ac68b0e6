# A slow send changed or erased the next draft

**Found by** the tester of the console, a model, in Chromium.

**Symptom.** After sending "No" and typing "No pulse", the box read " pulse". A draft that was typed after a change of view was erased.

**Cause.** The response cut the sent text out of whatever the box held, and overwrote the stored draft from the old view's controls.

**Fix.** The response resets a draft only if it still has the idempotency key that was sent. Every edit replaces that key, so an edited draft is never touched.

**Test.** `test_draft_that_is_typed_during_a_slow_send_is_kept` in `tests/console/test_concurrent_use.py`, on real processes.

**Cost.** Someone who appends to a text while it is being sent has to delete the sent part.
