# An SOS at the end of a pause overstates the age of an undated fix (open)

- **Found by** the tester of the tools, a model, on real processes with a mock server. It came with the fix of `21-63-gps-backlog-after-a-pause.md`.
- **Symptom.** The receiver sent no date, and the node was paused for 60 s. An SOS at the resumption had the current position and an age of 60 s.
- **Cause.** Every undated fix that is read within 3 s of a resumption is dated to the start of the pause, also the last of the backlog.
- **Not fixed.** The last fix of a backlog is current only if gpsd kept sending until the end. The same bytes arrive if a faster receiver was unplugged early in the pause. The next live fix settles it, but an SOS must not wait for that.
- **Why the earlier fix stays.** The old bug presented a position of two minutes ago as current, in an SOS and in reports, which can send a team to the wrong point. Now the position is right, and its age errs on the cautious side, for about 3 s after a pause of over 10 s.
- **Test.** `test_undated_fix_from_the_end_of_a_pause_is_current` in `tests/daemon/devices/test_gpsd.py`, an expected failure.
