# Reply to a private SOS opened the shared conversation

- **Found by** the tester of the console, a model, as a lead. A model reproduced it in Chromium.
- **Symptom.** The conversation lacked the SOS, and the reply went to the incident log.
- **Cause.** The link used only the sender's address, because an alert did not say whether it is private.
- **Fix.** An alert has `is_private`, which selects the conversation.
- **Test.** `test_reply_to_an_sos_for_this_coordinator_opens_the_private_conversation` in `tests/console/test_emergencies.py`.
- **Cost.** None.

The same lead named two further cases. The resend of a removed marker is refused, which `test_removed_marker_cannot_be_resent` now tests. Two tabs on one draft are bug 19.86.
