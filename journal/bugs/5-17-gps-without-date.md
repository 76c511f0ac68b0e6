# A receiver that sends no date gave no position

**Found by.** The tester of the messaging leads, a model, on real processes.

**Symptom.** With only GGA and GSA, there was no report, no SOS position and no error.

**Cause.** gpsd then omits `time`, which `parse_fix` required.

**Fix.** Such a fix has the system time of its reception.

**Test.** `tests/daemon/devices/test_gpsd.py::test_fix_of_a_receiver_that_sends_no_date_has_the_system_time`, which fails at f8f1a7b. It replaces
a case that required the old behavior.

**Cost.** None.
