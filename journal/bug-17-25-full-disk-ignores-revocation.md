# A coordinator with a full disk ignores a revocation (open)

- **Found by** the last tester of recorded histories, a model, on real processes.
- **Symptom.** It kept the old roster, took over the revoked author's order, and a handheld showed it.
- **Cause.** A node applies a roster update only once it has saved it.
- **Fix.** None yet: time ran out. Applying the update in memory needs a later save, and an answer for a restart before it.
- **Test.** The expected failure in `tests/provisioning/test_unsaved_revocation.py`.
