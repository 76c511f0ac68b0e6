# Teammates and neighbors missed the end of an SOS

- **Found by** the testers of command and of the console, models.
- **Symptom.** A closed SOS stayed open at teammates. A neighbor showed it as cancelled or, if it had been off, kept its alarm.
- **Cause.** A closure told only the sender, which broadcast three cancellations.
- **Fix.** The sender forwards the closure to each handheld that was sent the SOS, also after a restart, and broadcasts the real end for 6 hours. A copy that is still pending is not withdrawn, because no message may fail early; the closure follows it.
- **Test.** `test_teammate_learns_of_a_closure` in `tests/incident/test_sos_ends.py`.
- **Cost.** One message for each alerted teammate, and about 17 broadcasts instead of 3. Earlier releases ignore a forwarded closure.
- **Follow-up.** The tester of this change, a model, found that the closure of a destroyed radio's SOS never reaches its teammates, because only the sender forwards it. The coordinator now also sends the closure to each team that the sender may have had since the SOS, with the sender's call sign as its text (`test_teammate_learns_of_the_closure_of_a_destroyed_radios_sos`). On real processes, the teammate stayed open with 0.3.0, and closed with the fix. That costs up to 12 routine messages for each such team, also to members that never had the SOS.
- **Follow-up: handhelds outside the team.** They learned of a closure only from the sender, and nobody else knows who heard its broadcast. While the sender has not proven the closure, the coordinator now broadcasts it to the district, and only a handheld that has the SOS saves it (`test_handheld_of_another_team_learns_of_the_closure_of_a_destroyed_radios_sos`). A query by each recipient was rejected, because it would use airtime while the SOS is still live.
- **Follow-up: a reopened SOS.** If a closure failed and the SOS reopened at `command`, it stayed closed at the teammates. The next acknowledgement now goes to them too, and is broadcast. A handheld other than the sender follows the answer that `command` wrote last. Each later answer has another text, because a recipient discards an equal one from the same author (`test_teammate_follows_each_reopening_once_it_is_acknowledged_and_each_closure`).
- **Cost of those.** About 11 broadcasts in 6 hours for each such closure or acknowledgement, and at most one a minute for each coordinator. A handheld with 0.4.0 lists the closure even if it never had the SOS, and ignores the reopening.
- **Follow-up: a named handheld** reopens the SOS at its next repetition (bug 20.40, `test_teammate_learns_of_a_reopening_that_nobody_has_acknowledged`).
- **Still open.** Until a person acknowledges the reopened SOS, it stays closed at the other handhelds, which get no repetition (`unacknowledged_reopening`). Each coordinator derives the reopening from its log, and nobody writes it. Telling the field at once needs a new kind of notice, which earlier releases would reject. An automatic acknowledgement was rejected, because it would tell the casualty that a person has answered. A broadcast of the SOS by a coordinator was rejected, because each handheld with an earlier release would raise it as that coordinator's own.

The sender first built a new record for each repetition of a closure, and coordinators kept different ones. Seed 14 of `test_equal_logs_give_equal_views` showed it. It now repeats one record until it restarts.
