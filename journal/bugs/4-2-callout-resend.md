# The next shift could not resend a call-out

- **Found by** the tester of command, a model.
- **Symptom.** The resend was refused for all members.
- **Cause.** The failed recipients included the coordinator itself.
- **Fix.** The list omits this node, and members that its roster lacks.
- **Test.** `test_next_shift_resends_a_callout_whose_copy_for_itself_has_failed` in `tests/incident/test_leases.py`.
- **Cost.** None.
