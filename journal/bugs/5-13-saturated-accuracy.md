# An SOS stated 655 m for a fix of 3,000 m

**Found by.** The tester of outsiders, a model, on real processes.

**Symptom.** It happened if the last position report had gone to an outsider.

**Cause.** The outbox stored the value that LXMF telemetry can carry, and the SOS used that row.

**Fix.** The row keeps an accuracy that exceeds the range of telemetry. The outsider still gets 655 m, the most that the format holds.

**Test.** `tests/messaging/test_own_position.py`: `test_position_for_an_outsider_keeps_its_accuracy_for_an_sos`. Each fails at f8f1a7b.

**Cost.** None.
