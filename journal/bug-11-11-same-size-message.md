# Another stranger's message of the same size was dropped as a retry

**Found by.** The tester of the gateway leads, a model, on real processes.

**Symptom.** Of two messages of equal size, 10 s apart, only the first was shown.

**Cause.** A retry is encrypted anew, so the gateway sees only its size.

**Fix.** Partly fixed. A suspected retry passes if it leaves half of the handheld's burst, which admits a second short message. A third
within 36 s, before any proof, is still dropped.

Without the filter, the four retries of one stock message would use the whole burst, and the next stranger would lose its message instead.

**Test.** `tests/gateway/test_outsider_limits.py`: `test_second_stranger_s_message_of_the_same_size_is_admitted`, simulated. Each fails at
f8f1a7b. `test_third_stranger_s_message_of_the_same_size_is_admitted` is an expected failure.

**Cost.** One retry of a short message can cross the radio.
