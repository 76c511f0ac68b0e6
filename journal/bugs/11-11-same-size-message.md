# Another stranger's message of the same size was dropped as a retry

**Found by.** The tester of the gateway leads, a model, on real processes.

**Symptom.** Of two messages of equal size, 10 s apart, only the first was shown.

**Cause.** A retry is encrypted anew, so the gateway sees only its size.

**Fix.** Partly fixed. A suspected retry passes if it leaves half of the handheld's burst. A short one, of at most a quarter of the burst, passes if it leaves room for one more,
so the documented three short messages pass whatever their sizes. A fourth, or a second long one, within 36 s and before any proof is still dropped.

Without the filter, the four retries of one stock message would use the whole burst, and the next stranger would lose its message instead. The gateway sees the same packets in both cases.

**Why the rest stays.** The expected failure sends two random bodies of 272 bytes, 11 s apart, and requires both. `test_retries_of_a_stranger_are_dropped_until_the_proof` starts with the same two packets, and requires that the second is dropped.
No gateway passes both. A separate allowance for suspected retries was considered: the first sender's own retry would use it up, since a window is open only while that sender is unproven. Holding the packets until the proof sends every retry after all.
Dropping is kept because a stock sender's last attempt falls outside the window, while a burst that retries have used up refills only after that sender has given up.

**Test.** `test_third_strangers_message_of_the_same_size_is_admitted` in `tests/gateway/forwarding/test_outsider_limits.py`, simulated.
`test_second_strangers_long_message_of_the_same_size_is_admitted` is an expected failure.

**Cost.** Two or three retries of a short message can cross the radio, and leave less of the burst for a long message that follows.
