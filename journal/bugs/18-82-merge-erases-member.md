# A merge erased a member that the abandoned history had added and revoked

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** Its track left the map and the export, its SOS could not be closed, and another coordinator showed an order that it had proven as pending.
- **Cause.** `merge_rosters` copied neither revoked members nor those whose call sign both histories had issued.
- **Fix.** For each such handheld or coordinator, it signs the addition, the proof key and the revocation in a row, before the new keys. The tester's script passes.
- **Test.** `test_merge_keeps_the_record_and_proof_key_of_a_revoked_or_dropped_member` in `tests/crypto/test_roster.py`.
- **Cost.** Three updates for each. Between them a node accepts the device, and would grant it the key from before the merge, as a fork's nodes already do for a device that only the other history has revoked.
  A single change that adds a revoked member would avoid that, but earlier releases could not apply it. A device that lost its call sign now needs a new key.
