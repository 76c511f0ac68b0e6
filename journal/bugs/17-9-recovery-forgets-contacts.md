# A recovery turned an overdue team into an inactive one

**Found by.** The tester of recorded histories, a model, on real processes.

**Symptom.** Two coordinators with equal digests disagreed about a silent team.

**Cause.** Recovery rebuilt the contacts from the inbox, but a proof has no inbox row.

**Fix.** It copies the confirmed and the logged contacts. If their pages are lost, it takes them from the stored proofs.

A second trigger turned `overdue` into `active`: the replay of the log lifted the limit on the times of a peer whose clock was a day ahead.
The copied contacts now prevail over the replayed ones, and a replayed row cannot advance the steady clock (`test_replay_keeps_the_limits_on_the_times_of_a_fast_peer`).

**Test.** `tests/messaging/store/test_row_damage.py::test_recovery_keeps_the_contacts_that_have_no_inbox_row`.

**Cost.** None.
