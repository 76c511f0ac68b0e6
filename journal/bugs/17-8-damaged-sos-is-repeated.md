# A damaged SOS replaced the intact copy at command

**Found by.** The tester of recorded histories, a model, on real processes.

**Symptom.** After one flipped bit on the handheld, a repetition moved the alert by 14 km, and the next SOS had that position with no warning.

**Cause.** Recovery gave the damaged position a valid checksum, and the warning made the repeated text a different SOS.

**Fix.** One flipped bit in a notice is corrected. Otherwise its position moves into the marked text, and the SOS is repeated without text or position, which
any intact copy absorbs.

**Test.** `tests/messaging/store/test_row_damage.py::test_repetition_of_a_damaged_sos_leaves_the_received_copy_alone`,
`tests/messaging/store/test_row_damage.py::test_position_that_cannot_be_corrected_is_no_fix`.

**Cost.** A coordinator that has only such a repetition sees the alert without its text and position.
