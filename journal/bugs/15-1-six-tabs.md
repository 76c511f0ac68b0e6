# Six tabs of a console blocked each other

**Found by** the tester of the console, a model, in Chromium.

**Symptom.** With six tabs of one console open, none showed an SOS or could send one.

**Cause.** Each tab's event stream held one of the browser's six connections to the node.

**Fix.** One tab holds the stream and notifies the others over a broadcast channel (`events.js`). Another takes over when it closes, freezes or is silent for 40 s.
Closing the streams of hidden tabs was rejected, since a hidden tab must still sound its alarm. Web Locks do not exist on a plain HTTP page.

**Test.** `test_eight_tabs_send_and_show_an_sos` in `tests/console/test_concurrent_use.py`, on real processes.

**Cost.** If the holder crashes, the others only poll, every 3 s, for up to 40 s.
