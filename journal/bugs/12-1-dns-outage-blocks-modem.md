# A DNS outage kept the command post's modem closed

**Found by** the tester of outsiders and modems, a model, on real processes.

**Symptom.** While DNS queries timed out, `ridgemesh post` never reopened a serial modem that had been unplugged, so no SOS arrived.

**Cause.** Each connection attempt started a look-up that cannot be cancelled. They filled the four threads of the default executor, in which the serial driver also opens its port.

**Fix.** Look-ups run in their own threads, at most one for each name (`daemon/resolver.py`).

**Test.** `test_unanswered_lookups_leave_the_default_executor_free` in `tests/daemon/test_resolver.py`. The first case passes on real processes, with each of the three simulated modems.

**Cost.** One thread, with a stack of 1 MiB, for each name that is being looked up.
