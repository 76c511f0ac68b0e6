# A cancellation's event seemed to have no row

- **Found by** a tester's checker, a model's, on real processes.
- **Symptom.** No inbox row had the `message_id` of a `shown` event for a cancellation, or of one for a long SOS.
- **Cause.** Nothing was lost. The record has a second event with the same `row_id`, and the final inbox has the cancellation's row. The copy to `command` had completed the private one, and the full text the truncated one, which gives the row the later copy's id. The API reference did not say so.
- **Fix.** The reference now states it. The row must take the id, because that is its key in the incident log.
- **Test.** `test_copies_of_an_sos_make_one_complete_row_in_any_order` covers the completion.
