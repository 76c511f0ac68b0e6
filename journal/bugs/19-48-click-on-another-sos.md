# A click could acknowledge another SOS than the one that was read

- **Found by** the tester of the console, a model, as a lead. A model reproduced it in Chromium.
- **Symptom.** Another SOS took the position of a banner just before a click, which then acknowledged it unread, and removed its alarm.
- **Cause.** Alarms are listed oldest first, so a new one displaces none. But an older SOS can arrive later from the log or a gateway, and another coordinator can acknowledge the first one.
- **Fix.** For 0.8 s after an alarm has taken the position of another, its Acknowledge button ignores clicks.
- **Test.** `test_click_does_not_acknowledge_an_sos_that_has_just_taken_the_position_of_another` in `tests/console/test_emergencies.py`.
- **Cost.** Such a click must be repeated.
