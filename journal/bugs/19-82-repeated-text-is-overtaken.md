# A countermand overtook a delayed, repeated order

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** A proxy delayed the request for "Proceed" by 3 s, and the previous message had the same text. "Stop" was saved first, so the recipient saw "Proceed" as the newest order.

**Cause.** A queued text starts once the node has saved the previous one. The page judged that by the text of the newest message to that recipient.

**Fix.** The page asks for the previous request's idempotency key, with `GET /outbox?idempotency_key=KEY`.

**Cost.** One more query parameter in the API.

**Tests.** `test_repeated_text_is_not_overtaken` in `tests/console/test_unconfirmed_text.py`.
