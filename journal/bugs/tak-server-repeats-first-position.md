# TAK Server would move an SOS back to its first position

**Cause.** By its source, the server keeps the first alert of a uid until that is cancelled, and repeats it every 3 s. The feed moved an SOS under one uid.

**Fix.** Over TCP and TLS, an alert that has moved by about 30 m is cancelled and raised again in one write. That cancellation has a marker, so that a coordinator without a hub does not take it for the end of the SOS.

**Rejected.** With a new uid for each position, a feed that stops between two events would leave an alert that nobody cancels.

**Cost.** A client may sound its alarm again at each move. No real server or client was run.

**Test.** `tests/daemon/feeds/test_alert_moves.py`.
