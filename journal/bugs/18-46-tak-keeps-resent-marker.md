# TAK kept a removed marker that another coordinator had resent

- **Found by** the tester of the clients, a model.
- **Symptom.** The deletion named a `uid` that TAK never got.
- **Cause.** A resend has another marker id, and the feed deleted only the id in the removal.
- **Fix.** It deletes every id of the marker.
- **Test.** `test_tak_gets_the_removal_of_a_marker_that_another_coordinator_resent`.
- **Cost.** One more event for each resender.
