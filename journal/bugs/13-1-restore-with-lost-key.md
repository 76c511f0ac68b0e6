# `restore` refused a node with a lost key or roster

**Found by.** The tester of operations, a model, on real processes.

**Symptom.** The documented remedy exited with the error that it should have repaired.

**Cause.** `restore_node` loaded the node first.

**Fix.** It replaces each provisioned file that does not parse, and keeps the others. Without its identity key, the node is recognized by its API token.

**Test.** `tests/node/test_restore.py::test_restore_replaces_a_corrupt_file`.

**Cost.** None.

**Later.** The tester of storage, a model, then found on real processes that an empty `config.toml` was not replaced, because it was only read and not parsed. Any invalid one is now replaced, and kept in
`state.replaced-N`. The test is `test_restore_replaces_an_empty_configuration`.
