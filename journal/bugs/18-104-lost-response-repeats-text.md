# A text with a lost response was sent twice

**Found by** the tester of the clients, a model, in Chromium on real processes.

**Symptom.** The node paused during a request, and the user began the next text. The page joined both texts, and Send repeated the first.

**Cause.** The joined text got a new idempotency key.

**Fix.** The draft keeps the key and the options of each returned text while its lines are unedited. Send repeats that request, and posts the rest of the box as another message.

**Cost.** One press of Send can make several messages. Editing a returned text or an option still makes a new message.

**Tests.** `test_returned_text_is_sent_once_despite_further_typing` in `tests/console/test_unconfirmed_text.py`.
