# After a clock step, a queued SOS got an older position

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** An SOS with a fresh fix of the browser waited for its node, which restarted with its clock 2 hours later. The SOS went out with the node's position of 30 minutes before. This was a regression of 0.4.0.

**Cause.** The request dated its fix by the node's old clock. The node corrected its own fix for the step, but not that of the request, which then seemed 2 hours old.

**Fix.** The page dates a fix by the uptime of the node's host (`fix_age`). After a reboot of that host, the node uses the age by the browser's clock, which the page renews at each attempt. That age alone was rejected: it omits the time for which a request waits at a paused node, and a browser on the node's host sees the same step. The node's steady clock was rejected because it omits the time without power.

The page now sends the browser's fix even if it shows the node's, since a restart takes the GPS fix from the node. The node prefers its own if that is newer or under a minute old.

**Cost.** The status has `boot_id` and `host_uptime_s`, and `POST /sos` has one more field. If the browser's own clock is wrong after a reboot of the node's host, no clock knows the age.

**Tests.** `test_queued_sos_keeps_its_fix_and_age_across_a_clock_step` and `test_age_of_a_fix_includes_the_delay_of_its_request` in `tests/console/test_own_position.py`. The reboot is a changed boot id.
