# Frequent group messages blocked the broadcast of a closure

- **Found by** the tester of the fix of bug 3.9, a model, as a lead. A model reproduced it in the simulator. No release has it.
- **Symptom.** While group messages were under 2 minutes apart, a handheld outside the team kept a closed SOS open.
- **Cause.** The closure yields to a recent group message, whose remaining copies its broadcast would cancel, and that had no limit.
- **Fix.** It yields at most five times in a row, which is 5 minutes.
- **Test.** `test_frequent_group_messages_do_not_block_the_broadcast_of_a_closure` in `tests/incident/test_sos_ends.py`.
- **Cost.** Such a broadcast can cancel a call-out's second and third copies, which the repairs then replace.
