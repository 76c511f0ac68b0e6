# An open team editor erased another coordinator's order

**Found by** the tester of the console, a model, in Chromium.

**Symptom.** One coordinator saved "STOP, avalanche risk, return". Another, whose editor was already open, added a member, and the old assignment returned everywhere.

**Cause.** The editor posted all its fields, as they were when it opened.

**Fix.** It reads the team again when it saves. It omits an assignment that was not edited, and applies only its own additions and removals to the present members.
It asks before it replaces a newer assignment, which it quotes, or forms a disbanded team again.

**Tests.** `test_team_editor_keeps_the_changes_of_another_coordinator` and `test_team_editor_asks_before_it_replaces_a_newer_assignment` in `tests/console/test_concurrent_use.py`, on real processes.

**Cost.** Two more requests to the node for each save.

**Limit.** A change that has not reached this coordinator yet, as in a partition, cannot be merged. The later save wins.
