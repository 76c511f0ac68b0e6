# Two hubs could have the same transport id

**Found by.** It was a lead from the previous release. The fixer of storage, a model, reproduced it in a unit test.

**Symptom.** Machines with a default host name and the default listen address had equal ids.

**Cause.** The id hashed only those two values.

**Fix.** It also hashes `/etc/machine-id`. Machines that lack or share that file still need different host names.

**Test.** `tests/backbone/hub/test_restart.py`, the first test.

**Cost.** The id changes once at the upgrade, so downstream hubs need new announces.
