# One request stalled the node

- **Found by** the tester of messaging leads, a model.
- **Symptom.** With 7,900 members, a `POST /teams` with thousands of names made the watchdog end the node.
- **Cause.** Each name costs a scan of the roster, and the team's size was checked afterward. The recipients of an SOS had the same loop.
- **Fix.** The request schemas allow 100 names.
- **Test.** `tests/daemon/api/test_request_limits.py`.
- **Cost.** An SOS can name at most 100 recipients.
