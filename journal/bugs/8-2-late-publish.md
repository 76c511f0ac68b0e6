# A late `publish` cut a node off

- **Found by** the tester of operations, a model.
- **Symptom.** A node that got the update file after the old key's retirement sent with that key for 30 minutes, so its SOS was refused.
- **Cause.** The file's grant has the age 0, and nodes with equal versions never compared ages.
- **Fix.** Advertisements carry the phase. A node that is behind in phase requests a grant, which raises its ages.
- **Test.** `test_late_publication_at_a_node_that_was_off_does_not_cut_it_off`, simulated, in `tests/node/updates/test_key_convergence.py`.
- **Cost.** One request and one grant for each such node. Relays also restart their advertisements at each change of phase.
