# An SOS view that opened while the node was down sent a day-old position

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** The node was stopped, the SOS view was opened, and Send SOS was pressed 4 s later. After the node's restart, the SOS had its position of the previous day, although the browser had a fix.

**Cause.** The view asked the browser only after `GET /positions` had succeeded. Until then it also withheld a fix of the browser that was over a minute old.

**Fix.** A handheld's SOS view asks the browser as soon as it opens, and shows the position without the node. It sends an old fix too, with its time, and the node takes the newer of that and its own.

**Cost.** The browser can ask for the permission even if the node has a GPS receiver.

**Tests.** `test_sos_has_the_browser_fix_if_its_view_opens_without_the_node` in `tests/console/test_own_position.py`. No real phone was tested.
