# An error dialog removed a word from the next text

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** One text timed out while the next was being typed. "Do not cross the bridge" arrived as "Do cross the bridge".

**Cause.** The dialog was modal. It took the focus and discarded the letters, and the next space pressed its Close button.

**Fix.** The dialog is not modal and leaves the focus where it is. The text that returns to the box must not disturb typing either, so the caret keeps its position in the typed text, and a returned text ends with a line break. Without that, the next letters would extend it.

**Cost.** Space and Enter no longer close the dialog; Escape does. It stays open after a successful retry.

**Tests.** `test_failure_does_not_change_the_text_that_is_being_typed` in `tests/console/test_unconfirmed_text.py`.
