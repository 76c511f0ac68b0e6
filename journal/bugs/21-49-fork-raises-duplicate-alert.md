# 21.49 (open): after a roster fork, `duplicate_device` names a gateway that has no copy

**Found by** the tester of the operator's tools, a model, on real processes. 0.5.0 has it too.

**Symptom.** Each history added a gateway, and the two ran in radio range of each other. Nodes told the operator to revoke one, which is permanent, and still did so after the merge.

**Cause.** Both got the same short address and the same district key. A radio frame names its sender only by short address, so each took the other's frames for those of its own copy.
The alert also holds only the short address, and lasts six hours.

**Not fixed.** Suppressing the alert during a fork would hide a real copy, and the frames can arrive before the fork is detected. Ending it at a merge needs the roster number in the entry,
as `forked_roster` has. Its value field is 0 today and is part of the entry's key, so that changes what nodes of different releases replicate. Neither was tried.
The troubleshooting guide now says to merge first.

**Test.** `test_gateways_of_two_histories_are_no_duplicate_device` in `tests/node/updates/test_alerts_forks.py`, simulated. The forked case is a strict expected failure. It shows the false alert, but not that it survives the merge.
