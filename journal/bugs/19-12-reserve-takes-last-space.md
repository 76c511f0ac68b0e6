# The spare roster files took a relay's last free space

- **Found by** the tester of the gateways, a model, once on a real process.
- **Symptom.** `publish` could not save a roster that 0.4.0 would have saved. The roster was in force until a restart.
- **Cause.** The [reserve](17-25-full-disk-ignores-revocation.md) was made whenever it fitted.
- **Fix.** It is made only if a third roster of that size still fits.
- **Test.** `test_reserve_leaves_space_for_a_saved_roster` in `tests/node/updates/test_unsaved_revocation.py`, with a mocked amount of free space.
- **Cost.** A node that has never had that much space has no reserve.
