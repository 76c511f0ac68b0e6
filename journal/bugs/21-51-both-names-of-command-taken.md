# 21.51: with the call signs `Command` and `All coordinators`, default reports went to a member

**Found by** the fixer of 21.42, a model.

**Symptom.** As in 21.42, if the roster had both call signs.

**Cause.** The report was addressed by a name of command that no member has, and there was none.

**Fix.** The report then uses command's hexadecimal address.

**Test.** `test_default_recipient_is_every_coordinator_if_members_have_both_of_its_names` in `tests/daemon/test_report_recipient.py`, simulated.

**Cost.** None.
