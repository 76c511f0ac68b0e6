# A marker got the position of the previous marker

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** "My position" gave a second marker the point of the first, 110 m away and 45 s earlier. This was a regression of 0.4.0.

**Cause.** The page keeps the browser's fix across views for an SOS, which carries the fix's age. The marker form took that fix too if it was under a minute old, although a marker has no age.

**Fix.** Each tap on "My position" starts a new watch, and the form accepts only a fix from that watch.

**Cost.** Each tap waits for the browser.

**Tests.** `test_marker_has_a_fix_from_after_the_tap` in `tests/console/test_own_position.py`. No real phone was tested.
