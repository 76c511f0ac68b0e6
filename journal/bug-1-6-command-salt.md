# A message from an abandoned fork was shown, but failed

**Found by.** The developer of `command`, a model, who recorded it in `command.md`.

**Symptom.** A sender that restarted after a merge never accepted the proof of a message to `command` from before it.

**Cause.** The salt of the id was not stored, and the merged roster no longer had the key that it came from.

**Fix.** The outbox stores the salt. A message that was already pending at the upgrade still searches the roster's keys.

**Test.** `tests/messaging/delivery/test_roster_changes.py::test_message_under_the_command_key_of_an_abandoned_fork_is_delivered`, which
fails at f8f1a7b. It was not shown on real processes.

**Cost.** 32 bytes on disk for each message to `command`.
