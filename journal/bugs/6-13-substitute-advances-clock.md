# One damaged outbox row failed every other pending message

**Found by.** The tester of messaging leads, a model, on real processes.

**Symptom.** On a host that was once off for a day, a text and an SOS failed at the next boot.

**Cause.** The lost row's substitute had a clock offset of 0, and the steady clock resumes from the newest row.

**Fix.** A substitute gets the right offset. The clock ignores substitutes and marked rows, which also covers those that an earlier release stored.

**Test.** `tests/messaging/store/test_row_damage.py::test_damage_elsewhere_leaves_a_pending_message_its_lifetime`.

**Cost.** None.
