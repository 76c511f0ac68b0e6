# 19.112: a revoked coordinator's messages never reach its peers (open)

**Found by** the tester of the last recorded history, a model, on real processes: 26 messages in two runs were proven by one coordinator and missing at the others.

**How it shows.** A coordinator proves a message for `command` while it is alone or partitioned, and is revoked before a peer has fetched that entry. The sender shows `delivered`, and only the revoked device has the message.

**Cause.** Coordinators exchange no log entries with a revoked one, and a sender stops once it holds a proof.

**Not fixed,** as time ran out; nothing was tried. Fetching from the revoked device would trust it. A sender that learns of the revocation could instead send again what that coordinator proved for `command`.

**Test.** `revoked_before_the_handover` in `tests/incident/test_second_copy.py` is a strict expected failure, in the simulator. Its control without the revocation passes.
