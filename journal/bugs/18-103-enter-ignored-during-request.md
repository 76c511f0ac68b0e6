# Enter was ignored while a text awaited its response

**Found by** the tester of the clients, a model, in Chromium on real processes.

**Symptom.** While the other coordinator was paused, the second of two texts was not sent, and no error appeared.

**Cause.** The composer emptied its box at once, but disabled its button until the response, which waits for a second copy.

**Fix.** The composer queues each text, stores it in the browser until it is confirmed, and shows "Sending N…" in the empty box. A request starts once the previous one has succeeded, or its text is the recipient's newest in the outbox. A first version used `unreplicated_entry_count` instead, but that stays above 0 at a coordinator with no peer. Starting all at once could reorder texts and use all 6 connections of the browser, so at most 3 are open. If one fails, the texts that wait behind it return to the box too.

**Cost.** A waiting text polls the outbox twice a second. It could overtake a stalled request with a repeated text, until [the poll used the key](19-82-repeated-text-is-overtaken.md).

**Tests.** `test_texts_that_are_entered_during_a_request_are_sent_in_order` and `test_text_does_not_wait_for_the_second_copy_of_the_previous_one` in `tests/console/test_unconfirmed_text.py`.
