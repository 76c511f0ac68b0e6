# An idempotency key accepted other content, and refused a true retry

**Found by.** The tester of the clients, a model, on real processes.

**Symptom.** A key with another SOS position, recipient or privacy got 200 and sent nothing. A true retry got 400 after its team was
disbanded or its recipient revoked.

**Cause.** Only some fields were compared, and only after the request had been validated against the current state.

**Fix.** Each route first looks the key up and compares a hash of the route and all fields that the client sent. The hash is committed with
the message. Messages from before schema 6 keep the old comparison.

**Test.** `tests/daemon/api/test_idempotency.py`, on a real process. It fails at f8f1a7b.

**Cost.** 32 bytes for each message with a key. A retry must have the same fields, so another spelling of the recipient is refused.
