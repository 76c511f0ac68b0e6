# A second coordinator's acknowledgement was proven but discarded

**Found by.** The tester of command, a model, on real processes.

**Symptom.** The next shift's acknowledgement read `delivered`, but the sender neither saved nor showed it.

**Cause.** All shared notices have the sender `command`, and `_has_other_copy` ignored their author.

**Fix.** Acknowledgements and closures are duplicates only if they have the same author, or the same order key, as a resend has.

**Test.** `tests/messaging/delivery/test_notice_copies.py::test_each_coordinators_acknowledgement_is_saved_once`, which fails at f8f1a7b.

**Cost.** None.
