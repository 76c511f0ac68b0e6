# A message from an abandoned fork was shown, but failed

**Found by.** The developer of `command`, a model, who recorded it in `command.md`.

**Symptom.** A sender that restarted after a merge never accepted the proof of a message to `command` from before it.

**Cause.** The salt of the id was not stored, and the merged roster no longer had the key that it came from.

**Fix.** The outbox stores the salt. For a message from release 0.2.0, the first start finds it among the roster's keys and stores it. If the merge has already removed that key,
a handheld takes the current salt, and accepts an Ed25519 proof of the id that follows from it. The recipient recognizes an earlier copy of a text by its time and order key, as it does for a resend.
A coordinator replaces no salt, because its peers accept only a proof of the logged id.

**Test.** `test_message_under_the_command_key_of_an_abandoned_fork_is_delivered` and `test_message_without_a_stored_salt_survives_an_abandoned_fork` in
`tests/messaging/delivery/test_roster_changes.py`. It was not shown on real processes.

**Cost.** 32 bytes on disk for each message to `command`. With a replaced salt, a position whose first proof was lost can be saved twice.
