# One recipient's removal left a marker at another

- **Found by** the tester of the clients, a model.
- **Symptom.** The marker left its sender's map, stayed at the second recipient, and could not be removed again.
- **Cause.** A recipient tells only the sender, which did not pass that on.
- **Fix.** A node that receives a removal forwards it wherever it sent the marker.
- **Test.** `test_sender_forwards_one_recipients_removal_to_the_others`.
- **Cost.** One message for each other recipient, from each online coordinator.
