# Teammates and neighbors missed the end of an SOS

- **Found by** the testers of command and of the console, models.
- **Symptom.** A closed SOS stayed open at teammates. A neighbor showed it as cancelled or, if it had been off, kept its alarm.
- **Cause.** A closure told only the sender, which broadcast three cancellations.
- **Fix.** The sender forwards the closure to each handheld that was sent the SOS, also after a restart, and broadcasts the real end for 6 hours. A copy that is still pending is not withdrawn, because no message may fail early; the closure follows it.
- **Test.** `test_teammate_learns_of_a_closure` in `tests/incident/test_sos_ends.py`.
- **Cost.** One message for each alerted teammate, and about 17 broadcasts instead of 3. Earlier releases ignore a forwarded closure.
- **Follow-up.** The tester of this change, a model, found that the closure of a destroyed radio's SOS never reaches its teammates, because only the sender forwards it. The coordinator now also sends the closure to each team that the sender may have had since the SOS, with the sender's call sign as its text (`test_teammate_learns_of_the_closure_of_a_destroyed_radios_sos`). On real processes, the teammate stayed open with 0.3.0, and closed with the fix. That costs up to 12 routine messages for each such team, also to members that never had the SOS.
- **Still open.** A neighbor or named handheld outside the team learns of the closure only from the sender (`test_handheld_of_another_team_learns_of_the_closure_of_a_destroyed_radios_sos`). Nobody knows who heard a broadcast, so that needs a query by the recipient or a broadcast to the district. If a closure fails and the SOS reopens at `command`, it stays closed at the teammates.

The sender first built a new record for each repetition of a closure, and coordinators kept different ones. Seed 14 of `test_equal_logs_give_equal_views` showed it. It now repeats one record until it restarts.
