# An SOS broadcast used a retired key

- **Found by** the tester of messaging leads, a model.
- **Symptom.** A handheld that was off at the retirement broadcast an SOS that its neighbor could not read for 50 minutes.
- **Cause.** `send_nearby` used the oldest accepted key.
- **Fix.** It uses the epoch of the node's frames, which after a handheld's restart is the newest.
- **Test.** `test_sos_of_a_handheld_that_was_off_at_the_retirement_reaches_only_members`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** None: a neighbor without that key refused the frame before too.
