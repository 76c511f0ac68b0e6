# A reload discarded the browser's fix

**Found by** the tester of the console fixes, a model, by reading the code. The test reproduced it on real processes.

**Symptom.** If the browser got no further fix after a reload, an SOS carried the node's position of the previous day.

**Cause.** The page kept the fix only in memory.

**Fix.** The browser stores its last fix with its timestamp, and an SOS from any tab sends it with its age. A marker never uses it. A first version used it after a reboot of the node's host too. On a host whose clock stops without power, last week's fix would then have looked new.

**Cost.** The last position stays in the browser's storage, like the drafts and the token. A reload after a reboot still discards it.

**Tests.** `test_sos_has_the_fix_from_before_a_reload_unless_its_age_is_unknown` in `tests/console/test_own_position.py`.
