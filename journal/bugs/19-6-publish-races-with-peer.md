# `publish` failed while the node fetched the same update from a peer

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A long update was published at two coordinators within seconds. The second command failed with an error that reads like a fork.
- **Cause.** It read the node's roster number once, and the node refused an update that it already had.
- **Fix.** After a refusal, it continues if the node now has that roster or a later one of the same history.
- **Test.** `test_publish_continues_after_a_peer_has_supplied_the_same_update` in `tests/provisioning/test_commands.py`, on a real process.
- **Cost.** None.
