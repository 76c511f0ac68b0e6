# `provision` accepted a duty cycle with which no node starts

**Found by.** The tester of gateway leads, a model, on real processes.

**Symptom.** Every radio node exited at its start.

**Cause.** Only the running node's limiter checked the allowance.

**Fix.** `provision`, `district add` and `join` construct that limiter for the configured radio. The check omits the few framing bytes of a TNC, so a value at
the very limit can still pass it.

**Test.** `tests/provisioning/test_incomplete_input.py::test_duty_cycle_that_cannot_carry_a_frame_is_refused`.

**Cost.** None.
