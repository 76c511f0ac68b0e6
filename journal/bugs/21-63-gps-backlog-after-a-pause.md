# 21.63: after a pause of the node, old fixes from gpsd counted as current

**Found by** the tester of the clients, a model, on real processes. Release 0.5.0 has it too.

**How it showed.** The node was stopped for 120 s while gpsd kept sending. If it had had no fix before, an SOS stated a fix age of 2 s instead of 118 s.
With a receiver that sends no date, the next report had the oldest buffered position and the present time.

**Cause.** The tracker found a report's delay by comparing its time with that of the previous one. A first fix has no predecessor, and an undated one has no time, so both counted as just received.

**Fix.** The tracker notices when its process has not run for over 10 s. Such a fix that it reads within 3 s of resuming is dated to the start of the pause, and is not reported.

**Cost.** That age is an upper bound, until the next live fix (`21-91-pause-ages-current-fix.md`). A pause of up to 10 s goes unnoticed. A node with gpsd has one more timer a second.

**Test.** `test_fix_without_a_measurable_delay_is_as_old_as_the_pause` in `tests/daemon/devices/test_gpsd.py` fails without the fix. Both of the finder's scripts pass on real processes.
