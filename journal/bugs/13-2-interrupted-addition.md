# An interrupted `district add` lost the new members' keys

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** 300 listed members had no keys, and repeating the command reported success.

**Cause.** The roster was committed before the keys were written.

**Fix.** The node directories are staged in `.additions` and synced, and then the roster is committed. The next command moves them into place if their roster is
the committed one, and deletes them otherwise. Writing them straight to `nodes` first could have released two rosters with one number.

**Test.** `tests/provisioning/test_incomplete_input.py::test_repeating_an_interrupted_addition_gives_every_member_its_keys`.

**Cost.** One more copy of the roster for each addition.
