# 20.4: the handover presented old history as current

**Found by** the tester of the handover, a model, on real processes, before any release had the fix of 19.112.

**Symptom.** After a revocation, an emergency text of 30 days earlier sounded the alarm, a clue of that day was on the map, and both entered a new incident's timeline. A position of 400 days earlier had the age 0.

**Cause.** The handover had no age limit, and a recipient dates all of these by their reception.

**Fix.** A message that is over 72 hours old is not sent again. That is the age at which an emergency from the log sounds no alarm, and a marker leaves the map.

**Test.** `test_history_of_an_earlier_search_sounds_no_alarm` in `tests/incident/test_handover.py`.

**Cost.** Such a message stays only on its sender and the revoked device, as with 0.5.0 (`late_revocation`, a strict expected failure). Sending it with its first reception time would need a new field and a change to every recipient, for which no time was left.

**Open.** The same tester found two remainders, which are strict expected failures. A younger message still has the time of its second reception, so it can enter a later incident's timeline (`later_timeline`).
An emergency among them sounds the alarm at the successor, as it does after a fetch of the log. A clock that was over 72 hours slow, and is corrected across a reboot, makes the earlier messages look too old (`slow_clock_before_a_handover`).
The steady clock alone cannot replace it, because it omits the weeks in which a handheld is off.
