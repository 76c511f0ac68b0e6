# Two returned texts with different options were both sent twice

**Found by** the second tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** One order had 24 hours, and the next was an emergency. The node saved both, the page was reloaded before their confirmation, and Send repeated both. This was a regression of [an earlier fix](19-83-returned-text-ignores-options.md).

**Cause.** The form merged the two texts' options. No single text had that combination, so it counted as a person's new choice.

**Fix.** Each option is compared separately, and only a value that no text has is a new choice.

**Cost.** None.

**Tests.** `test_saved_texts_with_different_options_are_not_repeated` in `tests/console/test_unconfirmed_text.py`.
