# A second tab erased an unconfirmed text

**Found by** the tester of the console fixes, a model, by reading the code. The test reproduced it on real processes.

**Symptom.** One tab was closed while its text had no response. A key press in another tab of that conversation then removed the only stored copy. In a related case, two texts whose requests failed in reverse order returned to the box in that order.

**Cause.** Each tab replaced the stored list of unconfirmed texts with its own. A returned text was placed by the time of its failure.

**Fix.** A tab adds to the list, and removes a text only once it is confirmed, edited or sent again. Each text has a sequence number, by which it returns.

**Cost.** Of two tabs' drafts that were never sent, the browser still stores only the one edited last.

**Tests.** `test_typing_in_another_tab_does_not_erase_an_unconfirmed_text` and `test_texts_return_in_the_order_in_which_they_were_sent` in `tests/console/test_unconfirmed_text.py`.
