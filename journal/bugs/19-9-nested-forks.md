# `publish` undid only one of two nested forks

- **Found by** the tester of the operator's tools, a model, with random histories. The fixer of storage, a model, reproduced it on a real process.
- **Symptom.** After two merges, `publish` failed with "update is not this district's successor", and left the node on an abandoned roster.
- **Cause.** The first abandonment led back to a roster that a second one had abandoned.
- **Fix.** It applies abandonments until the node's roster is an ancestor of the update's, and decides from that roster whether the node must be stopped.
- **Test.** `test_publish_undoes_two_nested_forks` in `tests/node/updates/test_alerts_forks.py`.
- **Cost.** None.
- **Not changed.** Two authorities that each add a device under one call sign, and then merge each other's rosters, drop opposite devices, and a third merge revokes both.
  Each of the first two merges names its dropped device as no longer a member, and a revocation is permanent, so that result is the documented one.
