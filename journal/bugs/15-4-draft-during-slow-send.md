# A slow send changed or erased the next draft

**Found by** the tester of the console, a model, in Chromium.

**Symptom.** After sending "No" and typing "No pulse", the box read " pulse". A draft that was typed after a change of view was erased.

**Cause.** The response cut the sent text out of whatever the box held, and overwrote the stored draft from the old view's controls.

**Fix.** The response resets a draft only if it still has the idempotency key that was sent. Every edit replaces that key, so an edited draft is never touched.
The first version left the sent text in the box meanwhile. The tester of that change, a model, typed on, and sent "Go to sector 12 people are waiting there". Sending now empties the box at once, and a failure puts the text back.

**Test.** `test_draft_that_is_typed_during_a_slow_send_is_kept` and `test_typing_during_a_send_starts_a_new_text` in `tests/console/test_concurrent_use.py`, on real processes.

**Cost.** If a send fails after more was typed, both texts share the box under a new key, so the first may be sent twice.

The tester of the later fixes, a model, found that typing during a send overwrote the only stored copy of the unconfirmed text. The stored draft now has both (`tests/console/test_unconfirmed_text.py`).
