# A returned text was sent as routine while the form showed Emergency

**Found by** the tester of the console fixes, a model, in Chromium on real processes.

**Symptom.** Emergency and 24 hours were chosen while a request waited. It failed, and its text returned to the box. Send then posted it as routine, for 1 hour.

**Cause.** A returned text kept the options of its first request, so that its key stayed valid. The form showed a mixture of those and the later choices.

**Fix.** Every request takes its options from the form. If no text in the box has those options yet, they were chosen for the returned texts, which become new messages. Otherwise they belong to another text in the box, and a returned text keeps its key: the node either saves it with the visible options, or refuses the key because it has the text already. The page confirms the latter by a lookup. Giving a new key in every case was rejected, since a routine text with a lost response would be repeated whenever an emergency followed it.

The options of a text that returned to a reopened view were set but hidden. They are now shown.

**Cost.** Texts that return together share one set of options, so a routine one can go as an emergency, as the form then shows. A refused key does not wait for a coordinator's second copy.

**Tests.** `test_returned_text_is_sent_with_the_options_that_the_form_shows` and `test_options_of_a_text_that_returns_to_a_reopened_view_are_visible` in `tests/console/test_unconfirmed_text.py`.
