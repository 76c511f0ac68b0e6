# A team read as just heard when another handheld brought its old message

**Symptom.** A carrier returned with a text of 38 minutes before. Its sender's silence became zero, which postponed the overdue alarm. A carried proof did the same.

**Cause.** Every inbox row and every proof set the time of contact to that of its reception.

**Fix.** A bundle shows only that its source was there at some earlier time, so contact is the earliest such time.
For a message, that is its writing, by the sender's clock and at most two days ago. For a proof, it is the submission of the proven message.
A message whose source is in reach of the uploading handheld counts as contact now, on the gateway's first attempt.

Both log entries carry the fact, so that coordinators agree. A longer array would be opaque to a peer with an earlier build, which would hide the message.
The carried age is therefore a negative `expiry_s`, and a carried proof has the signed bytes `c`. Earlier builds read neither field of these entries.

| Rejected | Reason |
| --- | --- |
| Treating every delayed message as carried, with a contact entry for the direct ones | An overload would double the log's entries. |
| Deriving the age from the bundle's lifetime | The recipient does not know the original expiry. |

**Cost.** Errors are now toward a false alarm. A slow clock makes a carried message or a forwarded SOS look older, and the forwarded proof of an old order is no recent contact.

**Test.** `tests/custody/test_contacts.py`.
