# A message with only unsupported fields was proven and shown blank

**Found by.** The tester of the gateway leads, a model, on real processes with a stock client.

**Symptom.** The outsider saw `delivered`, and the inbox had an empty text.

**Cause.** `has_attachment` knew only fields 5 to 7.

**Fix.** Fields 1, 3 and 9, and any field in a message with no text or position, are shown as `[unsupported attachment]` and get no proof.

**Test.** `tests/messaging/lxmf/test_changing_peers.py`: `test_message_with_only_an_unsupported_field_is_marked_and_not_proven`, simulated.
Each fails at f8f1a7b.

**Cost.** None.
