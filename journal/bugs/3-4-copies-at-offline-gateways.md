# SOS copies went to gateways that were off

- **Found by** the tester of command, a model.
- **Symptom.** With one of 12 gateways running, most alerts had no copy.
- **Cause.** The notice id selected three gateways of the roster.
- **Fix.** Every gateway gets every copy. Choosing live gateways was rejected, because one that has just stopped still looks live.
- **Test.** `test_each_sos_has_a_copy_at_the_only_gateway_that_is_online` in `tests/incident/test_sos_ends.py`.
- **Cost.** With 12 gateways, four times the backbone datagrams. At most 120 alerts have copies.
