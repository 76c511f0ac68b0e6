# Losing the clock's page failed every pending message

**Found by.** The tester of delivery, a model, on real processes.

**Symptom.** A text and an SOS failed at once, the SOS six hours early.

**Cause.** Without a checkpoint the steady clock restarted at UTC, while the rows kept their offsets.

**Fix.** Recovery writes a checkpoint from the newest message. The checkpoint also has a checksum, since a flipped bit in it had the same effect.

**Test.** `tests/messaging/store/test_row_damage.py::test_damage_elsewhere_leaves_a_pending_message_its_lifetime`.

**Cost.** The time between the newest message and the damage does not count, so a pending message lives that much longer.
