# A revoked gateway kept its handhelds

- **Found by** the tester of the operator's tools, a model.
- **Symptom.** An emergency order to its handheld took 8 to 10 minutes, beside a healthy gateway.
- **Cause.** Only endpoints acted on their own revocation. The gateway went on advertising an uplink that every peer refused.
- **Fix.** A revoked relay or gateway handles no more frames or timers, and closes its uplink.
- **Test.** `test_handheld_leaves_a_router_that_knows_of_its_revocation`, simulated, in `tests/node/updates/test_large_updates.py`.
- **Cost.** It no longer carries texts between handhelds that have not heard of the revocation.
