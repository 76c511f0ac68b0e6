# An older fix became the newest, and a future fix froze the position

**Found by.** The testers of delivery and of the clients, both models, on real processes.

**Symptom.** After an idempotent retry or with an SOS, an older fix replaced the newest. After one future `fix_time_s`, no later fix moved
the member.

**Cause.** The retry reserved a key with no outbox row, so the look-up of the last fix's time found nothing. That time was the client's,
even if it was in the future. An SOS never compared.

**Fix.** One function assigns the keys of reports and alerts. It compares ages with the newest committed fix, whose time is never after its
submission. The API looks a repeated request up first.

**Test.** `tests/messaging/test_own_position.py`: `test_older_fix_never_becomes_the_newest` and
`test_future_fix_time_does_not_freeze_the_position`. Each fails at f8f1a7b.

**Cost.** None.

The tester of these fixes, a model, found a regression: after a short power cycle the last fix's age was unknown, so any older fix replaced
it. The comparison now uses the estimated age. The test is `test_older_fix_does_not_become_the_newest_after_a_short_power_cycle`.
